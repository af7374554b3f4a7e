//! CREATE SCHEMA, and the statements that look after the database as a whole.

use tidepool_catalog::{Grantable, ObjectId, Privileges, Schema};
use tidepool_query::{NodeEnum, ast};
use tidepool_txn::{EngineError, TableLockMode};
use tidepool_types::{Result, bail, sql_error};

use crate::context::{ANY_RELATION, Ddl};
use crate::syntax::{each, refuse, required, strings};
use crate::table::position_of;

impl Ddl<'_> {
    pub async fn create_schema(&mut self, statement: &ast::CreateSchemaStmt) -> Result<()> {
        let owner = match &statement.authrole {
            Some(role) => self.role_for(role).await?,
            None => self.role,
        };
        let catalog = self.catalog();
        catalog.require(self.role, catalog.own_database(), Privileges::CREATE)?;
        if !catalog.is_superuser(self.role) && !catalog.is_member(self.role, owner) {
            bail!(INSUFFICIENT_PRIVILEGE, "must be member of role \"{}\"", catalog.name_of(owner));
        }
        let name = if statement.schemaname.is_empty() {
            catalog.name_of(owner)
        } else {
            &statement.schemaname
        };
        if self.take_schema_name(name, statement.if_not_exists).await? {
            let (id, access) = (
                self.session.new_id().await?,
                self.first_access(owner, Grantable::Schema, None).await?,
            );
            self.session.put(Schema { id, name: name.to_owned(), access, comment: None });
        }
        let path = self.path.starting_with(name).for_role(owner);
        let own =
            (std::mem::replace(&mut self.path, path), std::mem::replace(&mut self.role, owner));
        let outcome = self
            .acting_as(owner, tidepool_query::Acting::Freely, async |ddl| {
                ddl.create_elements(name, &statement.schema_elts).await
            })
            .await;
        (self.path, self.role) = own;
        outcome
    }

    /// They may be written in any order, so they are made by kind.
    async fn create_elements(&mut self, schema: &str, elements: &[ast::Node]) -> Result<()> {
        let mut sorted = Vec::new();
        for element in elements.iter().filter_map(|element| element.node.as_ref()) {
            let (rank, name) = match element {
                NodeEnum::CreateSeqStmt(it) => (0, &it.sequence),
                NodeEnum::CreateStmt(it) => (1, &it.relation),
                NodeEnum::ViewStmt(it) => (2, &it.view),
                NodeEnum::IndexStmt(it) => (3, &it.relation),
                NodeEnum::CreateTrigStmt(it) => (4, &it.relation),
                _ => (5, &None),
            };
            if let Some(other) = name
                .as_ref()
                .map(|it| it.schemaname.as_str())
                .filter(|it| !["", schema].contains(it))
            {
                bail!(
                    INVALID_SCHEMA_DEFINITION,
                    "CREATE specifies a schema ({other}) different from the one being created ({schema})"
                );
            }
            if name.as_ref().is_some_and(|it| it.relpersistence == "t") {
                bail!(
                    INVALID_TABLE_DEFINITION,
                    "cannot create temporary relation in non-temporary schema"
                );
            }
            sorted.push((rank, element));
        }
        sorted.sort_by_key(|element| element.0);
        for (_, element) in sorted {
            Box::pin(crate::dispatch(self, element, "", false)).await?;
        }
        Ok(())
    }

    pub async fn take_schema_name(&mut self, name: &str, is_excused: bool) -> Result<bool> {
        let is_taken =
            self.close_name(ObjectId::default(), name).await?.schema_named(name).is_some();
        if name.starts_with("pg_") {
            return Err(sql_error!(RESERVED_NAME, "unacceptable schema name \"{name}\"")
                .with_detail("The prefix \"pg_\" is reserved for system schemas."));
        }
        if is_taken {
            self.fail_unless(
                is_excused,
                sql_error!(DUPLICATE_SCHEMA, "schema \"{name}\" already exists"),
            )?;
        }
        Ok(!is_taken)
    }

    /// Pages drop old rows by themselves, so VACUUM only checks its names. ANALYZE has every node
    /// sample its tables anew.
    pub async fn vacuum(&self, statement: &ast::VacuumStmt, is_alone: bool) -> Result<()> {
        if statement.is_vacuumcmd && !is_alone {
            bail!(ACTIVE_SQL_TRANSACTION, "VACUUM cannot run inside a transaction block");
        }
        let is_on = |name: &str| -> Result<Option<bool>> {
            let option = each!(statement.options, DefElem).rfind(|it| it.defname == name);
            option.map(|it| crate::syntax::option_boolean(it)).transpose()
        };
        let analyzes = !statement.is_vacuumcmd || is_on("analyze")? == Some(true);
        if is_on("full")? == Some(true) && is_on("process_toast")? == Some(false) {
            bail!(FEATURE_NOT_SUPPORTED, "PROCESS_TOAST required with VACUUM FULL");
        }
        let everything = self.catalog().tables().map(|table| table.id).collect();
        let mut tables: Vec<_> = if statement.rels.is_empty() { everything } else { Vec::new() };
        for named in each!(statement.rels, VacuumRelation) {
            let found =
                self.find(ANY_RELATION, &NodeEnum::RangeVar(required(&named.relation)?.clone()))?;
            let columns = strings(&named.va_cols);
            if !analyzes && !columns.is_empty() {
                bail!(
                    FEATURE_NOT_SUPPORTED,
                    "ANALYZE option must be specified when a column list is provided"
                );
            }
            for (at, column) in columns.iter().enumerate() {
                let table = self.table(found.id)?;
                position_of(&table, column)?;
                if columns[..at].contains(column) {
                    bail!(
                        DUPLICATE_COLUMN,
                        "column \"{column}\" of relation \"{}\" appears more than once",
                        table.name
                    );
                }
            }
            tables.push(found.id);
        }
        if analyzes {
            tables.sort_unstable();
            for id in tables {
                self.analyze(id, is_alone && statement.rels.is_empty()).await?;
            }
        }
        Ok(())
    }

    /// The table's users don't wait for this. Like PostgreSQL, it skips what the role does not own.
    async fn analyze(&self, id: ObjectId, skips_locked: bool) -> Result<()> {
        let is_owned = self.require_owner(crate::context::Found { id, holder: id }).is_ok();
        if !is_owned || self.catalog().table(id).is_none() || self.host.is_read_only() {
            return Ok(());
        }
        // It keeps the locks of all earlier tables, so a wait could close a circle with anyone's DDL.
        if skips_locked {
            for (lock, mode) in [
                (id.table_lock(), TableLockMode::Shared),
                (id.definition_lock(), TableLockMode::Exclusive),
            ] {
                match self.transaction.hold_table_lock(lock, mode, false).await {
                    Err(EngineError::WouldWait) => return Ok(()),
                    outcome => _ = outcome?,
                }
            }
        }
        self.transaction.enter(id.table_lock()).await?;
        self.session.close_definition(&self.transaction, id).await?;
        let Ok(mut table) = self.table(id).map(std::sync::Arc::unwrap_or_clone) else {
            return Ok(());
        };
        table.annotations.rows =
            Some(self.session.cache().sample(&table).await?.rows.round() as f32);
        table.annotations.analyses = table.annotations.analyses.wrapping_add(1);
        self.session.put(table);
        Ok(())
    }

    /// LOCK TABLE. A table lock has two modes, so every lock that would keep writers out closes it.
    pub async fn lock_tables(&mut self, statement: &ast::LockStmt, is_alone: bool) -> Result<()> {
        const ACCESS_SHARE: i32 = 1;
        const ROW_EXCLUSIVE: i32 = 3;
        const SHARE_UPDATE_EXCLUSIVE: i32 = 4;
        if is_alone {
            bail!(NO_ACTIVE_SQL_TRANSACTION, "LOCK TABLE can only be used in transaction blocks");
        }
        let writing = Privileges::UPDATE | Privileges::DELETE | Privileges::TRUNCATE;
        let (mode, enough) = match statement.mode {
            ACCESS_SHARE => (TableLockMode::Shared, Privileges::SELECT),
            ..=ROW_EXCLUSIVE => (TableLockMode::Shared, writing | Privileges::INSERT),
            SHARE_UPDATE_EXCLUSIVE if !statement.nowait => (TableLockMode::Shared, writing),
            _ => (TableLockMode::Exclusive, writing),
        };
        for relation in each!(statement.relations, RangeVar) {
            let (name, mut locked) = (NodeEnum::RangeVar(relation.clone()), Vec::new());
            loop {
                let id = self.find(ANY_RELATION, &name)?.id;
                // While it waits, the name may pass to another table, and that may get other relatives.
                let family = self.family_of(id, relation.inh);
                if std::mem::replace(&mut locked, family) == locked {
                    break;
                }
                refuse(self.catalog().view(id).is_some(), "LOCK TABLE of a view")?;
                self.plain_table(id)?;
                if !self.catalog().privileges(self.role, self.table(id)?.id).intersects(enough) {
                    return Err(self.catalog().permission_denied(id));
                }
                for &each in &locked {
                    let wait = !statement.nowait;
                    self.transaction.hold_table_lock(each.table_lock(), mode, wait).await?;
                    // Or it could be given a partition, which anyone may write to.
                    if mode == TableLockMode::Exclusive
                        && self.catalog().table(each).is_some_and(|it| it.partitioning.is_some())
                    {
                        self.transaction
                            .hold_table_lock(each.definition_lock(), mode, wait)
                            .await?;
                    }
                }
                if (statement.mode, mode) == (SHARE_UPDATE_EXCLUSIVE, TableLockMode::Shared) {
                    self.session.close_definition(&self.transaction, id).await?;
                }
                self.session.current().await?;
            }
        }
        Ok(())
    }

    /// All the tables by which someone may reach the rows that a table shows.
    fn family_of(&self, id: ObjectId, with_children: bool) -> Vec<ObjectId> {
        let catalog = self.catalog();
        let (mut family, mut next) = (catalog.lineage(id), 0);
        while let Some(table) = family.get(next).filter(|_| with_children) {
            let children = catalog.table(*table).into_iter().flat_map(|it| catalog.children_of(it));
            family.extend(children.map(|child| child.id).collect::<Vec<_>>());
            next += 1;
        }
        family
    }
}
