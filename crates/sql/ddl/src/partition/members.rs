//! Passing a partitioned table's indexes, constraints and triggers down to its partitions.
//!
//! Each partition enforces a copy of its own, so a write needs to know only the partition. A copy
//! is made unless the partition has the like already. It goes when the original does (`drop.rs`).

use tidepool_catalog::{
    Check, Excluded, ForeignKey, Index, IndexPart, Inherited, ObjectId, PrimaryKey, Table, Trigger,
};
use tidepool_query::{NodeEnum, ast};
use tidepool_types::{Result, bail, sql_error};

use crate::context::Ddl;
use crate::drop::Part;
use crate::syntax::required;

/// An index, constraint or row trigger of a table.
#[derive(Clone, Copy, PartialEq)]
enum Member<'t> {
    PrimaryKey(&'t PrimaryKey),
    Index(&'t Index),
    Check(&'t Check),
    ForeignKey(&'t ForeignKey),
    Trigger(&'t Trigger),
}

impl<'t> Member<'t> {
    fn all(table: &'t Table) -> impl Iterator<Item = Member<'t>> {
        (table.primary_key.iter().map(Member::PrimaryKey))
            .chain(table.indexes.iter().map(Member::Index))
            .chain(table.checks.iter().map(Member::Check))
            .chain(table.foreign_keys.iter().map(Member::ForeignKey))
            .chain(table.triggers.iter().filter(|it| it.for_each_row).map(Member::Trigger))
    }

    fn id(self) -> ObjectId {
        match self {
            Member::PrimaryKey(it) => it.id,
            Member::Index(it) => it.id,
            Member::Check(it) => it.id,
            Member::ForeignKey(it) => it.id,
            Member::Trigger(it) => it.id,
        }
    }

    /// Whether the copies of this member would do for `new`, which is a later state of it.
    fn is_copied_like(self, new: Member<'_>) -> bool {
        matches!(self, Member::PrimaryKey(_) | Member::Index(_)) || self == new
    }

    /// Whether a partition's own member does all that this one asks for.
    fn is_met_by(self, own: Member<'_>) -> bool {
        match (self, own) {
            (Member::PrimaryKey(wanted), Member::PrimaryKey(own)) => wanted.columns == own.columns,
            (Member::Index(wanted), Member::Index(own)) => {
                let shape = |it: &Index| (it.unique, it.deferrable, it.nulls_distinct, it.method);
                (&wanted.parts, &wanted.predicate, &wanted.included, shape(wanted))
                    == (&own.parts, &own.predicate, &own.included, shape(own))
                    && own.ready
                    && (own.is_constraint || !wanted.is_constraint)
            }
            (Member::Check(wanted), Member::Check(own)) => {
                (&wanted.name, &wanted.expression) == (&own.name, &own.expression)
                    && own.validated >= wanted.validated
            }
            (Member::ForeignKey(wanted), Member::ForeignKey(own)) => {
                let (id, name, comment) = (own.id, own.name.clone(), own.comment.clone());
                *own == ForeignKey { id, name, comment, validated: own.validated, ..wanted.clone() }
            }
            _ => false,
        }
    }
}

impl Ddl<'_> {
    /// For a table that is to be attached.
    pub(super) async fn inherit_all(
        &mut self,
        parent: &Table,
        id: ObjectId,
    ) -> Result<Vec<Inherited>> {
        let (before, mut inherited) = (self.table(id)?, Vec::<Inherited>::new());
        for member in Member::all(parent) {
            let own = self.inherit(member, id, &inherited, true).await?;
            inherited.push(Inherited { own, from: member.id() });
        }
        self.pass_down(&before, false).await?;
        Ok(inherited)
    }

    /// After a table has been changed from `before`: does to its partitions what was done to it.
    /// ONLY leaves out new indexes, which are then attached one by one, as a dump does it.
    pub async fn pass_down(&mut self, before: &Table, is_only: bool) -> Result<()> {
        let parent = self.table(before.id)?;
        let is_unchanged =
            || *parent == Table { attachments: parent.attachments, ..before.clone() };
        if parent.partitioning.is_none()
            || (is_unchanged() && self.catalog().partitions_of(parent.id).next().is_some())
        {
            return Ok(());
        }
        check_unique_keys(&parent)?;
        let old = |member: Member<'_>| Member::all(before).find(|it| it.id() == member.id());
        let stays = |it: Member<'_>| match old(it) {
            Some(old) => old.is_copied_like(it),
            None => is_only && matches!(it, Member::PrimaryKey(_) | Member::Index(_)),
        };
        let is_kept = |old: Member<'_>| Member::all(&parent).any(|it| it.id() == old.id());
        if parent.columns.len() == before.columns.len()
            && Member::all(&parent).all(stays)
            && Member::all(before).all(is_kept)
        {
            return Ok(());
        }
        for id in self.close_partitions(parent.id).await? {
            let partition = self.table(id)?;
            // CREATE OR REPLACE TRIGGER leaves the old trigger's copies without an original.
            let is_orphan =
                |it: &&Inherited| Member::all(&parent).all(|member| member.id() != it.from);
            let orphans = links_of(&partition).iter().filter(is_orphan);
            self.drop_parts(orphans.map(|it| Part::Member(id, it.own)).collect(), false).await?;
            self.inherit_columns(&parent, id).await?;
            for member in Member::all(&parent) {
                match (old(member), partition.heir_of(member.id())) {
                    (None, None)
                        if is_only
                            && matches!(member, Member::PrimaryKey(_) | Member::Index(_)) => {}
                    (None, None) => {
                        let own =
                            self.inherit(member, id, links_of(&*self.table(id)?), false).await?;
                        self.link(id, Inherited { own, from: member.id() })?;
                    }
                    (Some(old), Some(own)) if old != member => {
                        self.update_copy(member, id, own).await?
                    }
                    _ => {}
                }
            }
            Box::pin(self.pass_down(&partition, false)).await?;
        }
        Ok(())
    }

    /// Finds or makes the partition's copy of a member. `taken` stand for others already. As in
    /// PostgreSQL, only ATTACH passes over an index that the partition's own partitions lack.
    async fn inherit(
        &mut self,
        member: Member<'_>,
        id: ObjectId,
        taken: &[Inherited],
        is_attached: bool,
    ) -> Result<ObjectId> {
        let old = self.table(id)?;
        let is_free = |own: &Member<'_>| taken.iter().all(|link| link.own != own.id());
        let catalog = self.catalog();
        let is_fit = |own: &Member<'_>| {
            let is_index = matches!(own, Member::PrimaryKey(_) | Member::Index(_));
            member.is_met_by(*own)
                && (!is_index || !is_attached || catalog.is_index_complete(id, own.id()))
        };
        if let Some(own) = Member::all(&old)
            .filter(is_free)
            .filter(|it| old.exclusion(it.id()).is_none())
            .find(is_fit)
        {
            // One that is NOT VALID will do, once it has been validated.
            if let (Member::ForeignKey(_), own) = (member, own.id()) {
                self.update_copy(member, id, own).await?;
            }
            return Ok(own.id());
        }
        let mut table = Table::clone(&old);
        match member {
            Member::PrimaryKey(key) => {
                self.add_primary_key(
                    id,
                    "",
                    key.columns.clone(),
                    key.included.clone(),
                    key.options.clone(),
                )
                .await?
            }
            Member::Index(index) => {
                self.add_index(id, Index { name: String::new(), comment: None, ..index.clone() })
                    .await?
            }
            Member::Check(Check { name, .. }) if table.has_constraint(name) => {
                return Err(crate::table::duplicate_constraint(&table, name));
            }
            Member::Check(check) => {
                let check =
                    Check { id: self.session.new_id().await?, comment: None, ..check.clone() };
                if check.validated {
                    self.validate_check(&table, &check).await?;
                }
                table.checks.push(check);
                table.checks.sort_by(|left, right| left.name.cmp(&right.name));
                self.session.put(table);
            }
            Member::ForeignKey(key) => {
                self.require_trust_for_actions(&table)?;
                let mut key =
                    ForeignKey { id: self.session.new_id().await?, comment: None, ..key.clone() };
                if table.has_constraint(&key.name) {
                    let columns = Vec::from_iter(
                        key.columns.iter().map(|&at| table.column(at).name.as_str()),
                    );
                    key.name = self.constraint_name(&table, "", &columns.join("_"), "fkey");
                }
                self.lock_table(key.parent, Excluded::Writers).await?;
                if key.validated {
                    self.validate_foreign_key(&table, &key).await?;
                }
                table.foreign_keys.push(key);
                self.session.put(table);
            }
            Member::Trigger(Trigger { name, .. })
                if table.triggers.iter().any(|it| it.name == *name) =>
            {
                bail!(
                    DUPLICATE_OBJECT,
                    "trigger \"{name}\" for relation \"{}\" already exists",
                    table.name
                )
            }
            Member::Trigger(trigger) => {
                catalog.require(self.role, id, tidepool_catalog::Privileges::TRIGGER)?;
                let id = self.session.new_id().await?;
                table.triggers.push(Trigger { id, comment: None, ..trigger.clone() });
                table.triggers.sort_by(|left, right| left.name.cmp(&right.name));
                self.session.put(table);
            }
        }
        let is_new = |id: &ObjectId| Member::all(&old).all(|it| it.id() != *id);
        let mut table = Table::clone(&*self.table(id)?);
        let copy = Member::all(&table).map(Member::id).find(is_new).expect("it was just made");
        let members: Vec<_> = Member::all(&table).map(Member::id).collect();
        table.copied_members.retain(|id| members.contains(id));
        table.copied_members.push(copy);
        self.session.put(table);
        Ok(copy)
    }

    /// Brings a copy into line with an original that has been validated, renamed or the like.
    async fn update_copy(&mut self, member: Member<'_>, id: ObjectId, own: ObjectId) -> Result<()> {
        let old = self.table(id)?;
        let mut table = Table::clone(&old);
        match member {
            Member::Check(original) => {
                for check in table.checks.iter_mut().filter(|check| check.id == own) {
                    if original.validated && !std::mem::replace(&mut check.validated, true) {
                        self.validate_old_check(&old, check).await?;
                    }
                    check.name.clone_from(&original.name);
                }
                table.checks.sort_by(|left, right| left.name.cmp(&right.name));
            }
            Member::ForeignKey(original) => {
                for key in table.foreign_keys.iter_mut().filter(|key| key.id == own) {
                    if original.validated && !std::mem::replace(&mut key.validated, true) {
                        self.validate_old_key(&old, key).await?;
                    }
                    key.deferrable = original.deferrable;
                    key.initially_deferred = original.initially_deferred;
                }
            }
            Member::Trigger(original) => {
                for trigger in table.triggers.iter_mut().filter(|trigger| trigger.id == own) {
                    trigger.name.clone_from(&original.name);
                }
                table.triggers.sort_by(|left, right| left.name.cmp(&right.name));
            }
            Member::PrimaryKey(_) | Member::Index(_) => {}
        }
        self.session.put(table);
        Ok(())
    }

    fn link(&self, id: ObjectId, link: Inherited) -> Result<()> {
        let mut table = Table::clone(&*self.table(id)?);
        table.partition.iter_mut().for_each(|partition| partition.inherited.push(link));
        self.session.put(table);
        Ok(())
    }

    /// ALTER INDEX ... ATTACH PARTITION.
    pub async fn attach_index(
        &mut self,
        from: ObjectId,
        holder: ObjectId,
        command: &ast::PartitionCmd,
    ) -> Result<()> {
        if command.bound.is_some() {
            return Err(sql_error!(
                INVALID_OBJECT_DEFINITION,
                "an index is not a partitioned table"
            ));
        }
        let name = NodeEnum::RangeVar(required(&command.name)?.clone());
        let own = self.close_named(ast::ObjectType::ObjectIndex, &name).await?;
        let (parent, table) = (self.table(holder)?, self.table(own.holder)?);
        if table.origin_of(own.id) == Some(from) {
            return Ok(());
        }
        let member = |table, id| Member::all(table).find(|it| it.id() == id);
        let is_alike =
            member(&parent, from).zip(member(&table, own.id)).is_some_and(|(a, b)| a.is_met_by(b));
        let is_free = table.partition.as_ref().is_some_and(|it| it.parent == holder)
            && table.origin_of(own.id).or(table.heir_of(from)).is_none();
        if is_free && is_alike {
            return self.link(table.id, Inherited { own: own.id, from });
        }
        let catalog = self.catalog();
        let [own, from] = [own.id, from].map(|id| catalog.relation(id).map_or("", |it| it.name()));
        let message = format!("cannot attach index \"{own}\" as a partition of index \"{from}\"");
        Err(match is_free {
            true => sql_error!(INVALID_OBJECT_DEFINITION, "{message}")
                .with_detail("The index definitions do not match."),
            false => sql_error!(OBJECT_NOT_IN_PREREQUISITE_STATE, "{message}"),
        })
    }
}

fn links_of(table: &Table) -> &[Inherited] {
    table.partition.as_ref().map_or(&[], |partition| &partition.inherited)
}

/// Each partition checks only its own rows, so rows that could collide must share a partition.
fn check_unique_keys(table: &Table) -> Result<()> {
    let unique = table.indexes.iter().filter(|index| index.is_declared_unique());
    let keys = (table.primary_key.iter().map(|key| key.columns.clone()))
        .chain(unique.map(|index| index.parts.iter().filter_map(IndexPart::column).collect()));
    let parts = table.partitioning.iter().flat_map(|partitioning| &partitioning.key);
    for key in keys {
        if !parts.clone().all(|part| part.column().is_some_and(|at| key.contains(&at))) {
            bail!(
                FEATURE_NOT_SUPPORTED,
                "unique constraint on partitioned table must include all partitioning columns"
            );
        }
    }
    Ok(())
}
