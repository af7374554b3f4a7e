//! The functions and views that say what is slow, big or in the way, across the cluster.

use std::rc::Rc;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tidepool_base::{KeyRange, TreeId};
use tidepool_catalog::usage::{self, RelationUsage};
use tidepool_catalog::{Column, Object, ObjectId, Relation, Viewer, VirtualSource, VirtualTable};
use tidepool_query::Host;
use tidepool_types::{Result, Type, Value, bail, sql_error};

use crate::{Courier, Delivery, Inquiry, NodeSessions, Session, Severity, Signal, StatementUsage};

const STATEMENTS: ObjectId = ObjectId(15903);
const RELATIONS: ObjectId = ObjectId(15904);
const PAGE_BYTES: u64 = 8192;
/// The stores hear of new pages only at a checkpoint. So a tree up to this size is read instead.
const SMALL_TREE_BYTES: u64 = 256 << 10;

/// The columns of PostgreSQL's view that count what is not done or not counted here. They are null.
const UNKNOWN_COUNTS: [&str; 13] = [
    "plans",
    "shared_blks_hit",
    "shared_blks_read",
    "shared_blks_dirtied",
    "shared_blks_written",
    "local_blks_hit",
    "local_blks_read",
    "local_blks_dirtied",
    "local_blks_written",
    "temp_blks_read",
    "temp_blks_written",
    "wal_records",
    "wal_bytes",
];
const UNKNOWN_TIMES: [&str; 4] =
    ["total_plan_time", "mean_plan_time", "blk_read_time", "blk_write_time"];

pub(crate) fn statements_view(
    node: Arc<NodeSessions>,
    courier: Option<Rc<dyn Courier>>,
) -> VirtualSource {
    let known = [
        ("userid", Type::Oid),
        ("dbid", Type::Oid),
        ("toplevel", Type::Bool),
        ("queryid", Type::Int8),
        ("query", Type::Text),
        ("calls", Type::Int8),
        ("total_exec_time", Type::Float8),
        ("min_exec_time", Type::Float8),
        ("max_exec_time", Type::Float8),
        ("mean_exec_time", Type::Float8),
        ("stddev_exec_time", Type::Float8),
        ("rows", Type::Int8),
    ];
    let unknown = (UNKNOWN_COUNTS.map(|name| (name, Type::Int8)).into_iter())
        .chain(UNKNOWN_TIMES.map(|name| (name, Type::Float8)));
    let columns = known.into_iter().chain(unknown);
    VirtualTable {
        id: STATEMENTS,
        schema: ObjectId::SYSTEM_SCHEMA,
        name: "pg_stat_statements".to_owned(),
        columns: columns.map(|(name, of)| Column::new(name.to_owned(), of)).collect(),
        shows_catalog: false,
    }
    .with_rows(move |viewer| {
        let findings = node.inquire(courier.as_deref(), Inquiry::Statements);
        Box::pin(async move {
            let all = findings.await.into_iter().flat_map(|finding| finding.statements);
            Ok(StatementUsage::sum(all).into_iter().map(|it| row_of(&viewer, it)).collect())
        })
    })
}

/// What `pg_stat_all_tables` and its kin count.
pub(crate) fn relations_view(
    node: Arc<NodeSessions>,
    courier: Option<Rc<dyn Courier>>,
) -> VirtualSource {
    let counts =
        ["scans", "rows_read", "inserted", "updated", "deleted"].map(|name| (name, Type::Int8));
    let columns = [("relid", Type::Oid)].into_iter().chain(counts);
    VirtualTable {
        id: RELATIONS,
        schema: ObjectId::SYSTEM_SCHEMA,
        name: "tidepool_relation_usage".to_owned(),
        columns: columns.map(|(name, of)| Column::new(name.to_owned(), of)).collect(),
        shows_catalog: false,
    }
    .with_rows(move |viewer| {
        let findings = node.inquire(courier.as_deref(), Inquiry::Relations);
        Box::pin(async move {
            let all = usage::sum(findings.await.into_iter().flat_map(|finding| finding.relations));
            let row = |(id, it): (ObjectId, RelationUsage)| {
                let is_shown = match viewer.catalog.relation(id)? {
                    Relation::Table(table) | Relation::Index(table, _) => {
                        viewer.may_count_rows_read(table)
                    }
                    _ => true,
                };
                let rows_read = if is_shown { it.rows_read } else { 0 };
                let counts = [it.scans, rows_read, it.inserted, it.updated, it.deleted];
                Some(
                    [id.into()].into_iter().chain(counts.map(|it| Value::Int(it as i64))).collect(),
                )
            };
            Ok(all.into_iter().filter_map(row).collect())
        })
    })
}

fn row_of(viewer: &Viewer, statement: StatementUsage) -> Vec<Value> {
    let StatementUsage { role, database, query_id, query, usage } = statement;
    let may_watch = viewer.may_watch(role);
    let mut row = vec![
        role.into(),
        database.into(),
        true.into(),
        may_watch.then_some(query_id).into(),
        if may_watch { query.into() } else { "<insufficient privilege>".into() },
        (usage.calls as i64).into(),
    ];
    let counted = [usage.total_micros, usage.least_micros, usage.most_micros].map(|it| it as f64);
    let times = counted.into_iter().chain([usage.mean_micros(), usage.deviation_micros()]);
    row.extend(times.map(|micros| Value::from(micros / 1e3)));
    row.push((usage.rows as i64).into());
    row.resize(row.len() + UNKNOWN_COUNTS.len() + UNKNOWN_TIMES.len(), Value::Null);
    row
}

impl Session {
    pub(crate) async fn reset_statistics(
        &mut self,
        function: &str,
        inquiry: Inquiry,
    ) -> Result<Value> {
        if !self.catalog.last_seen().is_superuser(self.binder.role()) {
            bail!(INSUFFICIENT_PRIVILEGE, "permission denied for function {function}");
        }
        self.thread.inquire(inquiry).await;
        Ok(Value::Void)
    }

    /// One statement asks the cluster once, since it usually calls this for every session.
    pub(crate) async fn blocking_pids(&mut self, process_id: i32) -> Value {
        let (statement, is_in_routine) = (self.statement_began, self.calls.routine_depth > 0);
        if (self.lock_waits.0 != statement || is_in_routine)
            && let Some(courier) = &self.thread.courier
        {
            self.lock_waits = (statement, courier.lock_waits().await);
        }
        let own = self.lock_waits.1.iter().filter(|wait| wait.0 == process_id);
        Value::array(own.map(|wait| wait.1.into()).collect())
    }

    /// `pg_relation_size` and its kin, by name. Null if there is no such relation.
    pub(crate) async fn size(&mut self, function: &str, arguments: &[Value]) -> Result<Value> {
        let catalog = self.catalog.last_seen();
        if function == "pg_database_size" {
            let database = match &arguments[0] {
                Value::Text(name) => catalog.database_named(name)?.id,
                oid => ObjectId(oid.as_int()? as u32),
            };
            if catalog.database(database).is_none() {
                return Ok(Value::Null);
            }
            if !catalog.acts_as(self.binder.role(), ObjectId::READ_ALL_STATISTICS) {
                catalog.require(
                    self.binder.role(),
                    database,
                    tidepool_catalog::Privileges::CONNECT,
                )?;
            }
            let objects = self.catalog.cache().objects_of(database).await?;
            let tables = objects.iter().filter(|object| matches!(object, Object::Table(_)));
            return self.size_of(tables.flat_map(Object::trees).collect()).await;
        }
        let trees = match (catalog.relation(ObjectId(arguments[0].as_int()? as u32)), function) {
            (None, _) => return Ok(Value::Null),
            // The other forks are PostgreSQL's maps of a table's pages.
            _ if arguments.get(1).is_some_and(|fork| *fork != "main".into()) => Vec::new(),
            (Some(Relation::Table(table)), "pg_total_relation_size") => table.trees().collect(),
            (Some(Relation::Table(table)), "pg_indexes_size") => table.trees().skip(1).collect(),
            (_, "pg_indexes_size") => Vec::new(),
            (Some(Relation::Table(table)), _) => vec![table.tree],
            // The rows lie in the primary key's tree, which counts as the table.
            (Some(Relation::Index(table, id)), _) => {
                table.index(id).map(|it| it.tree).into_iter().collect()
            }
            _ => Vec::new(),
        };
        self.size_of(trees).await
    }

    async fn size_of(&mut self, trees: Vec<TreeId>) -> Result<Value> {
        let (mut total, mut big_trees) = (0, Vec::new());
        for tree in trees {
            let view = self.transaction().latest_view();
            let (mut rows, mut bytes) = (view.scan(tree, KeyRange::default(), false), 0);
            while bytes <= SMALL_TREE_BYTES
                && let Some(batch) = match rows.next_batch(128).await {
                    // No table lock is held, so that DDL delays no monitoring.
                    Err(tidepool_txn::EngineError::TreeDropped) => None,
                    batch => batch?,
                }
            {
                bytes += batch.size_bytes() as u64;
            }
            match bytes.div_ceil(PAGE_BYTES) {
                pages if bytes > SMALL_TREE_BYTES => big_trees.push((tree, pages)),
                pages => total += pages,
            }
        }
        let (trees, least): (Vec<_>, Vec<_>) = big_trees.into_iter().unzip();
        let stored = match &self.thread.courier {
            Some(courier) if !trees.is_empty() => courier.stored_pages(trees).await,
            _ => Some(least.clone()),
        };
        let sum = |stored: Vec<u64>| stored.into_iter().zip(least).map(|(a, b)| a.max(b)).sum();
        Ok(stored.map(sum).map(|pages: u64| ((total + pages) * PAGE_BYTES) as i64).into())
    }

    /// Ends a session, and waits until it has gone.
    pub(crate) async fn terminate_within(
        &mut self,
        process_id: i32,
        milliseconds: i64,
    ) -> Result<Value> {
        let Ok(patience) = u64::try_from(milliseconds).map(Duration::from_millis) else {
            bail!(NUMERIC_VALUE_OUT_OF_RANGE, "\"timeout\" must not be negative");
        };
        let (start, was_found) = (Instant::now(), self.signal(process_id, true).await?);
        let probe = Signal::probe(process_id);
        while milliseconds > 0 && self.thread.send(probe.clone()).await != Delivery::NoSuchSession {
            if start.elapsed() >= patience {
                let warning = sql_error!(
                    WARNING,
                    "backend with PID {process_id} did not terminate within {milliseconds} milliseconds"
                );
                self.notice(Severity::Warning, &warning);
                return Ok(false.into());
            }
            self.sleep(0.01).await?;
        }
        Ok(was_found)
    }

    /// `pg_cancel_backend` and `pg_terminate_backend`.
    pub(crate) async fn signal(&mut self, process_id: i32, terminates: bool) -> Result<Value> {
        let signal =
            Signal::by(&self.catalog.last_seen(), self.binder.role(), process_id, terminates);
        let delivery = self.thread.send(signal).await;
        match delivery {
            Delivery::NoSuchSession => {
                let warning = sql_error!(WARNING, "PID {process_id} is not a backend process");
                self.notice(Severity::Warning, &warning);
            }
            Delivery::Forbidden => bail!(
                INSUFFICIENT_PRIVILEGE,
                "must be a member of the role whose process is being signaled"
            ),
            Delivery::Done => self.interrupt().check()?,
        }
        Ok((delivery == Delivery::Done).into())
    }
}
