//! VACUUM and ANALYZE.

use tidepool_catalog::{Excluded, ObjectId, Table};
use tidepool_query::{NodeEnum, ast};
use tidepool_txn::EngineError;
use tidepool_types::{Result, bail, sql_error};

use crate::bulk::TreeRows;
use crate::context::{ANY_RELATION, Ddl, Found};
use crate::syntax::{each, required, strings};
use crate::table::position_of;

const MOST_COUNTED_ROWS: u32 = 30_000;

impl Ddl<'_> {
    /// Pages drop old rows by themselves, so VACUUM only checks its names. ANALYZE has every node
    /// sample its tables anew.
    pub async fn vacuum(&mut self, statement: &ast::VacuumStmt, is_alone: bool) -> Result<()> {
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
        let (catalog, skips_locked) = (self.catalog(), is_on("skip_locked")? == Some(true));
        let is_first = is_alone
            && !self.transaction.has_closed_table_lock()
            && self.transaction.written_bytes() == 0;
        // A partitioned table comes after its partitions, whose rows are its own.
        let family = |id| catalog.descendants_of(id).into_iter().rev().chain(catalog.table(id));
        let mut seen = std::collections::BTreeSet::new();
        for table in tables.into_iter().flat_map(family).filter(|it| seen.insert(it.id)) {
            // Like PostgreSQL, it skips what the role does not own.
            let is_owned = self.require_owner(Found { id: table.id, holder: table.id }).is_ok();
            if !analyzes || !is_owned || self.host.is_read_only() {
                continue;
            }
            // If it kept the locks of earlier tables, a wait could close a circle with anyone's DDL.
            match is_first && !table.is_temporary() {
                true => self.step(async |ddl| ddl.analyze(table.id, skips_locked).await).await?,
                false => self.analyze(table.id, skips_locked).await?,
            }
        }
        Ok(())
    }

    /// The table's users don't wait for this.
    async fn analyze(&mut self, id: ObjectId, skips_locked: bool) -> Result<()> {
        let locking =
            self.session.lock_alone(&self.transaction, id, Excluded::OtherDdl, !skips_locked);
        let catalog = match locking.await {
            Err(error) if skips_locked && error.engine == Some(EngineError::WouldWait) => {
                let name = self.catalog().name_of(id).to_owned();
                let warning = sql_error!(
                    LOCK_NOT_AVAILABLE,
                    "skipping analyze of \"{name}\" --- lock not available"
                );
                self.notices.push(warning);
                return Ok(());
            }
            locked => locked?,
        };
        let Some(mut table) = catalog.table(id).map(|it| Table::clone(it)) else { return Ok(()) };
        table.annotations.rows = Some(match table.partitioning {
            Some(_) => catalog
                .partitions_of(id)
                .filter_map(|it| it.annotations.rows)
                .fold(0.0, |sum, it| sum + it),
            None => self.estimate_rows(&table).await?,
        });
        table.annotations.analyses = table.annotations.analyses.wrapping_add(1).max(1);
        self.session.put(table);
        Ok(())
    }

    /// A sample has only what is committed, so a table that the transaction has written is counted, if it is small.
    async fn estimate_rows(&self, table: &Table) -> Result<f32> {
        let mut counted = 0;
        if self.transaction.has_touched(table.tree) {
            let mut rows = TreeRows::new(self, table.tree);
            while counted < MOST_COUNTED_ROWS {
                if rows.next().await?.is_none() {
                    return Ok(counted as f32);
                }
                counted += 1;
            }
        }
        Ok(self.session.cache().sample(table).await?.rows.round().max(counted.into()) as f32)
    }
}
