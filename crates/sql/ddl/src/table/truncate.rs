//! TRUNCATE: the table gets new, empty trees, and the commit frees the old ones.

use tidepool_catalog::{ObjectId, Privileges, SequencePosition, Table, Truncation};
use tidepool_query::{NodeEnum, Reach, RelationUse, ast};
use tidepool_types::{Result, sql_error};

use crate::context::{ANY_RELATION, Ddl, Found};
use crate::syntax::{cascades, each};
use crate::trigger::pending_triggers;

impl Ddl<'_> {
    pub async fn truncate(&mut self, statement: &ast::TruncateStmt) -> Result<()> {
        let (mut tables, mut named) = (Vec::new(), Vec::new());
        for relation in each!(statement.relations, RangeVar) {
            let name = NodeEnum::RangeVar(relation.clone());
            let found = self.close_if(ANY_RELATION, &name, Ddl::require_truncatable).await?;
            if !relation.inh && self.table(found.id)?.partitioning.is_some() {
                return Err(sql_error!(
                    WRONG_OBJECT_TYPE,
                    "cannot truncate only a partitioned table"
                ));
            }
            named.push(truncation_of(found.id));
            let children =
                if relation.inh { self.close_children(found.id).await? } else { Vec::new() };
            for id in [found.id]
                .into_iter()
                .chain(self.close_descendants(found.id).await?)
                .chain(children)
            {
                if !tables.contains(&id) {
                    tables.push(id);
                }
            }
        }
        self.host.audit(Reach::Named, &named).await?;
        self.include_children(&mut tables, cascades(statement.behavior())).await?;
        for &id in &tables {
            if self.session.has_events_on(id) {
                return Err(pending_triggers("TRUNCATE", &self.table(id)?.name));
            }
            self.fire_truncate_triggers(id, true).await?;
        }
        let old: Result<Vec<_>> = tables.iter().map(|&id| self.table(id)).collect();
        let truncation = Truncation {
            cascades: cascades(statement.behavior()),
            restarts_sequences: statement.restart_seqs,
        };
        self.session.record_truncation(&self.transaction, &old?, truncation).await?;
        for &id in &tables {
            let mut table = Table::clone(&*self.table(id)?);
            self.renew_trees(&mut table)?;
            self.session.put(table);
            if statement.restart_seqs {
                self.restart_sequences_of(id).await?;
            }
        }
        for &id in &tables {
            self.fire_truncate_triggers(id, false).await?;
        }
        Ok(())
    }

    fn require_truncatable(&self, found: Found) -> Result<()> {
        if found.id != found.holder || found.id < ObjectId::FIRST_UNRESERVED {
            self.require_owner(found)?;
            return Err(sql_error!(WRONG_OBJECT_TYPE, "only a table can be truncated"));
        }
        self.catalog().require(self.role, self.plain_table(found.id)?.id, Privileges::TRUNCATE)
    }

    async fn include_children(&mut self, tables: &mut Vec<ObjectId>, cascades: bool) -> Result<()> {
        let mut next = 0;
        while let Some(&parent) = tables.get(next) {
            let catalog = self.catalog();
            for (child, _) in catalog.references_into(parent) {
                if tables.contains(&child.id) {
                    continue;
                }
                let (child_name, parent_name) = (&child.name, catalog.name_of(parent));
                if !cascades {
                    return Err(sql_error!(FEATURE_NOT_SUPPORTED, "cannot truncate a table referenced in a foreign key constraint")
                        .with_detail(format!("Table \"{child_name}\" references \"{parent_name}\"."))
                        .with_hint(format!("Truncate table \"{child_name}\" at the same time, or use TRUNCATE ... CASCADE.")));
                }
                catalog.require(self.role, child.id, Privileges::TRUNCATE)?;
                self.close(child.id).await?;
                self.host.audit(Reach::Cascade, &[truncation_of(child.id)]).await?;
                self.notify(format!("truncate cascades to table \"{child_name}\""));
                tables.push(child.id);
            }
            next += 1;
        }
        Ok(())
    }

    pub fn renew_trees(&self, table: &mut Table) -> Result<()> {
        table.old_indexes = Some(Vec::new());
        table.old_calls = Default::default();
        for tree in table.trees_mut() {
            *tree = self.session.new_tree()?;
        }
        Ok(())
    }

    async fn restart_sequences_of(&self, table: ObjectId) -> Result<()> {
        for owned in self.catalog().sequences_owned_by(table) {
            self.require_owner(Found { id: owned.id, holder: owned.id })?;
            let mut sequence = self.reopen_sequence(owned.id).await?;
            sequence.origin = SequencePosition { last_value: sequence.start, is_called: false };
            self.session.put(sequence);
        }
        Ok(())
    }

    async fn fire_truncate_triggers(&mut self, id: ObjectId, before: bool) -> Result<()> {
        let (table, is_replica) = (self.table(id)?, self.host.is_replica());
        for trigger in table
            .triggers
            .iter()
            .filter(|it| it.on_truncate && it.fires(is_replica) && it.before == before)
        {
            let (old, new) = Default::default();
            let call = tidepool_query::TriggerCall {
                table: &table,
                trigger,
                event: tidepool_query::Event::Truncate,
                old,
                new,
            };
            self.host.fire_trigger(call).await?;
        }
        Ok(())
    }
}

fn truncation_of(relation: ObjectId) -> RelationUse {
    RelationUse { relation, privilege: Privileges::DELETE | Privileges::TRUNCATE, columns: None }
}
