//! Views of the whole cluster for SQL. Reading one asks every process, as `tidepool status` does;
//! one that doesn't answer has no rows, or nulls.

mod locks;

use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use tidepool_base::TreeId;
use tidepool_base::control::Member;
use tidepool_catalog::{Catalog, Column, ObjectId, Viewer, VirtualSource, VirtualTable};
use tidepool_node::{HotPage, QueuedRow};
use tidepool_pgwire::Activity;
use tidepool_store::PageCounts;
use tidepool_store_client::Lane;
use tidepool_types::{Context, KeyOrder, Type, Value};

pub(super) use self::locks::Locks;
use self::locks::{lock_waits, postgres_locks};
use super::report::{Session, Sessions};
use super::state::Process;
use crate::NodeStatus;
use crate::admin::{ForNode, ForStore, ask_nodes, ask_store};
use crate::status::Reached;

/// Between the ids of `information_schema` and those of users' objects.
const FIRST_ID: u32 = 16000;

type Rows = Vec<Vec<Value>>;

macro_rules! row {
    ($($value:expr),* $(,)?) => { vec![$(Value::from($value)),*] };
}

use row;

macro_rules! view {
    ($name:literal, $rows:ident, $($column:ident: $type:ident),* $(,)?) => {
        Definition {
            name: $name,
            columns: vec![$(Column::new(stringify!($column).to_owned(), Type::$type)),*],
            rows: |process, viewer| Box::pin(async move { Ok($rows(&process, &viewer).await) }),
        }
    };
}

struct Definition {
    name: &'static str,
    columns: Vec<Column>,
    rows: fn(Arc<Process>, Viewer) -> tidepool_catalog::PendingRows,
}

pub(super) fn all(process: &Arc<Process>) -> Vec<VirtualSource> {
    let definitions = [
        view!("tidepool_members", members, name: Text, incarnation: Int8, epoch: Int8, state: Text,
            serves_timestamps: Bool, lease_left_ms: Float8, connections: Int8, commits: Int8,
            owned_pages: Int8, cache_bytes: Int8, sql_address: Text, peer_address: Text),
        view!("tidepool_stores", stores, store: Int8, address: Text, state: Text,
            leads_control_plane: Bool, log_bytes: Int8, page_bytes: Int8, pages: Int8),
        view!("tidepool_hot_pages", hot_pages, table_name: Text, index_name: Text, first_key: Text,
            end_key: Text, page: Text, owner: Text, operations_per_second: Int8,
            writes_per_second: Int8, transfers_per_second: Int8, lock_wait_ms: Float8),
        view!("tidepool_waits", waits, node: Text, cause: Text, waits: Int8, total_ms: Float8,
            mean_ms: Float8),
        view!("tidepool_activity", activity, node: Text, pid: Int4, user_name: Name,
            application: Text, client: Text, state: Text, transaction: Text,
            transaction_start: TIMESTAMPTZ, query_start: TIMESTAMPTZ, waits_for: Text,
            waited_ms: Float8, query: Text),
        view!("tidepool_lock_waits", lock_waits, transaction: Text, node: Text, pid: Int4,
            query: Text, waited_ms: Float8, blocker_transaction: Text, blocker_node: Text,
            blocker_pid: Int4, blocker_query: Text, blocker_state: Text),
        view!("pg_stat_activity", postgres_activity, datid: Oid, datname: Name, pid: Int4, usesysid: Oid,
            usename: Name, application_name: Text, client_addr: Text, client_port: Int4,
            backend_start: TIMESTAMPTZ, xact_start: TIMESTAMPTZ, query_start: TIMESTAMPTZ,
            wait_event_type: Text, wait_event: Text, state: Text, query: Text, backend_type: Text,
            state_change: TIMESTAMPTZ, leader_pid: Int4, backend_xid: Xid,
            backend_xmin: Xid, client_hostname: Text, query_id: Int8),
        view!("pg_locks", postgres_locks, locktype: Text, database: Oid, relation: Oid, page: Int4,
            tuple: Int2, virtualxid: Text, transactionid: Xid, classid: Oid, objid: Oid,
            objsubid: Int2, virtualtransaction: Text, pid: Int4, mode: Text, granted: Bool,
            fastpath: Bool, waitstart: TIMESTAMPTZ),
        view!("pg_stat_progress_copy", copy_progress, pid: Int4, datid: Oid, datname: Name, relid: Oid,
            command: Text, type: Text, bytes_processed: Int8, bytes_total: Int8, tuples_processed: Int8,
            tuples_excluded: Int8),
        view!("pg_stat_progress_create_index", index_progress, pid: Int4, datid: Oid, datname: Name,
            relid: Oid, index_relid: Oid, command: Text, phase: Text, lockers_total: Int8,
            lockers_done: Int8, current_locker_pid: Int8, blocks_total: Int8, blocks_done: Int8,
            tuples_total: Int8, tuples_done: Int8, partitions_total: Int8, partitions_done: Int8),
        view!("tidepool_queued_rows", queued_rows, table_name: Text, index_name: Text, key: Text,
            owner: Text, holders: Int8, waiters: Int8, reason: Text),
        view!("pg_stat_ssl", encryption, pid: Int4, ssl: Bool, version: Text, cipher: Text, bits: Int4,
            client_dn: Text, client_serial: NUMERIC, issuer_dn: Text),
    ];
    let define = |(id, Definition { name, columns, rows })| {
        let process = process.clone();
        let rows = move |viewer| rows(process.clone(), viewer);
        let (id, schema) = (ObjectId(id), ObjectId::SYSTEM_SCHEMA);
        VirtualTable { id, schema, name: name.to_owned(), columns, shows_catalog: false }
            .with_rows(rows)
    };
    (FIRST_ID..).zip(definitions).map(define).collect()
}

pub(super) async fn ask_members<Answer: serde::de::DeserializeOwned>(
    process: &Process,
    question: impl Fn() -> ForNode,
) -> impl Iterator<Item = (Member, Result<Answer, String>)> {
    let members = process.view().members;
    let answers = ask_nodes(&members, &process.secret, question).await;
    members.into_iter().zip(answers.into_iter().map(|answer| answer.status))
}

async fn members(process: &Process, _: &Viewer) -> Rows {
    let make = |(member, status): (Member, Result<NodeStatus, String>)| {
        let state = state(&status, |status| status.obstacle.clone());
        let status = status.as_ref().ok();
        let metric = |name: &str| status.and_then(|it| it.metrics.get(name)).map(|&it| it as i64);
        row![
            member.name,
            member.incarnation.0,
            status.map(|status| status.epoch.0),
            state,
            status.map(|status| status.is_coordinator),
            status.map(|status| milliseconds(status.lease_left)),
            metric("connections"),
            metric("commits_total"),
            metric("owned_pages"),
            metric("cache_bytes"),
            member.sql_address,
            member.peer_address,
        ]
    };
    ask_members(process, || ForNode::Status).await.map(make).collect()
}

async fn stores(process: &Process, _: &Viewer) -> Rows {
    let stores = process.options.cluster.book().ask_all(&process.secret).await;
    let make = |(tidepool_base::StoreId(id), Reached { address, status })| {
        let state = state(&status, crate::StoreStatus::obstacle);
        let status = status.as_ref().ok();
        row![
            i64::from(id),
            address,
            state,
            status.map(|it| it.control.as_ref().is_some_and(|control| control.leases.is_some())),
            status.map(|status| status.data.logs.file_bytes as i64),
            status.map(|status| status.data.pages.file_bytes as i64),
            status.map(|status| status.data.pages.items as i64),
        ]
    };
    stores.unwrap_or_default().into_iter().map(make).collect()
}

fn state<Status>(
    status: &Result<Status, String>,
    obstacle: fn(&Status) -> Option<String>,
) -> String {
    match status.as_ref().map(obstacle) {
        Ok(None) => "serving".to_owned(),
        Ok(Some(obstacle)) => format!("not serving: {obstacle}"),
        Err(error) => format!("unreachable: {error}"),
    }
}

async fn waits(process: &Process, _: &Viewer) -> Rows {
    let mut rows = Vec::new();
    for (member, status) in ask_members::<NodeStatus>(process, || ForNode::Status).await {
        for (cause, waits) in status.map(|status| status.waits).unwrap_or_default() {
            let (count, total) = (waits.count(), milliseconds(waits.sum()));
            let mean = (count > 0).then(|| total / count as f64);
            rows.push(row![member.name.clone(), cause, count as i64, total, mean]);
        }
    }
    rows
}

/// As in PostgreSQL, a query's text is for its own role, for monitoring and for superusers.
fn query(viewer: &Viewer, activity: &Activity) -> String {
    match viewer.may_watch(activity.role) {
        true => activity.query.clone(),
        false => "<insufficient privilege>".to_owned(),
    }
}

/// Where a session comes from and what it is doing are as private as its query.
fn private(viewer: &Viewer, activity: &Activity, mut values: Vec<Value>) -> Vec<Value> {
    if !viewer.may_watch(activity.role) {
        values.fill(Value::Null);
    }
    values
}

async fn activity(process: &Process, viewer: &Viewer) -> Rows {
    let mut rows = Vec::new();
    for (member, answer) in ask_members::<Sessions>(process, || ForNode::Sessions).await {
        for Session { activity, wait } in answer.unwrap_or_default().sessions {
            let (cause, waited) = wait.unzip();
            let who = row![
                &member.name,
                activity.process_id,
                viewer.catalog.name_of(activity.role),
                &activity.application
            ];
            let work = row![
                activity.address.map(|address| address.to_string()),
                activity.state(),
                activity.transaction.map(|transaction| transaction.to_string()),
                activity.transaction_began.map(Value::TimestampTz),
                activity.query_began.map(Value::TimestampTz),
                cause,
                waited.map(milliseconds),
            ];
            rows.push(
                [who, private(viewer, &activity, work), row![query(viewer, &activity)]].concat(),
            );
        }
    }
    rows
}

async fn postgres_activity(process: &Process, viewer: &Viewer) -> Rows {
    let make = |Session { activity, wait }| {
        let wants_advisory = activity.advisory_locks.iter().any(|lock| !lock.is_granted);
        let cause = wants_advisory.then(|| "advisory".to_owned()).or(wait.map(|(cause, _)| cause));
        let is_lock = |cause: &str| matches!(cause, "lock" | "table_lock" | "advisory");
        let who = row![
            activity.database.0,
            viewer.catalog.name_of(activity.database),
            activity.process_id,
            activity.role.0,
            viewer.catalog.name_of(activity.role),
            &activity.application
        ];
        let work = row![
            activity.address.map(|address| address.ip().to_string()),
            activity.address.map(|address| i32::from(address.port())),
            Value::TimestampTz(activity.connected),
            activity.transaction_began.map(Value::TimestampTz),
            activity.query_began.map(Value::TimestampTz),
            cause.as_deref().map(|cause| if is_lock(cause) { "Lock" } else { "IPC" }),
            cause,
            activity.state(),
        ];
        let kind = row!["client backend", Value::TimestampTz(activity.state_changed), Value::Null];
        let rest =
            row![activity.transaction.map(locks::xid), Value::Null, Value::Null, Value::Null];
        let [work, kind] = [work, kind].map(|values| private(viewer, &activity, values));
        [who, work, row![query(viewer, &activity)], kind, rest].concat()
    };
    let answers = ask_members::<Sessions>(process, || ForNode::Sessions).await;
    answers.flat_map(|(_, answer)| answer.unwrap_or_default().sessions).map(make).collect()
}

async fn encryption(process: &Process, viewer: &Viewer) -> Rows {
    let make = |Session { activity, .. }| {
        let tls = activity.encryption.as_deref();
        let certificate = tls.and_then(|it| it.certificate.as_ref());
        let details = row![
            tls.is_some(),
            tls.map(|it| &it.version),
            tls.map(|it| &it.cipher),
            tls.map(|it| it.bits),
            certificate.map(|it| &it.subject),
            certificate.and_then(|it| Value::parse(
                &it.serial_number,
                &Type::NUMERIC,
                &Context::default()
            )
            .ok()),
            certificate.map(|it| &it.issuer),
        ];
        [row![activity.process_id], private(viewer, &activity, details)].concat()
    };
    let answers = ask_members::<Sessions>(process, || ForNode::Sessions).await;
    answers.flat_map(|(_, answer)| answer.unwrap_or_default().sessions).map(make).collect()
}

fn progress_row(viewer: &Viewer, activity: &Activity, work: Vec<Value>) -> Vec<Value> {
    let who =
        row![activity.process_id, activity.database, viewer.catalog.name_of(activity.database)];
    [who, private(viewer, activity, work)].concat()
}

async fn copy_progress(process: &Process, viewer: &Viewer) -> Rows {
    let answers = ask_members::<Sessions>(process, || ForNode::Sessions).await;
    let make = |Session { activity, .. }| {
        let progress = activity.copy_progress?;
        Some(progress_row(
            viewer,
            &activity,
            row![
                progress.table,
                "COPY FROM",
                "PIPE",
                progress.bytes as i64,
                0,
                progress.rows as i64,
                progress.excluded_rows as i64,
            ],
        ))
    };
    answers.flat_map(|(_, it)| it.unwrap_or_default().sessions).filter_map(make).collect()
}

/// Blocks are reckoned from the bytes of the rows read, so they fall short by the pages' free space.
async fn index_progress(process: &Process, viewer: &Viewer) -> Rows {
    let (answers, mut rows) =
        (ask_members::<Sessions>(process, || ForNode::Sessions).await, Vec::new());
    for Session { activity, .. } in answers.flat_map(|(_, it)| it.unwrap_or_default().sessions) {
        let Some(progress) = activity.index_progress else { continue };
        let tree = viewer.catalog.table(progress.table).map(|table| table.tree);
        let stored = stored_pages(process, tree.as_slice()).await;
        let blocks_done = progress.bytes / 8192;
        let blocks = blocks_done.max(stored.and_then(|it| it.first().copied()).unwrap_or(0));
        let phase = match (progress.is_waiting, progress.rows) {
            (true, 0) => "waiting for writers before build",
            (true, _) => "waiting for readers before marking valid",
            (false, _) => "building index: scanning table",
        };
        rows.push(progress_row(
            viewer,
            &activity,
            row![
                progress.table,
                progress.index,
                if progress.is_online { "CREATE INDEX CONCURRENTLY" } else { "CREATE INDEX" },
                phase,
                0,
                0,
                0,
                blocks as i64,
                blocks_done as i64,
                0,
                progress.rows as i64,
                0,
                0
            ],
        ));
    }
    rows
}

/// The busiest first. Keys are row data, so only those who may read the table see them.
async fn hot_pages(process: &Process, viewer: &Viewer) -> Rows {
    let mut pages = Vec::new();
    for (owner, owned) in ask_members::<Vec<HotPage>>(process, || ForNode::HotPages).await {
        pages.extend(owned.unwrap_or_default().into_iter().map(|page| (owner.name.clone(), page)));
    }
    pages.sort_by_key(|(_, page)| std::cmp::Reverse(page.operations));
    let make = |(owner, page): (String, HotPage)| {
        let tree = Tree::find(&viewer.catalog, page.page.tree);
        let show = |key: &[u8]| tree.as_ref()?.show_to(viewer, key);
        row![
            tree.as_ref().map(|tree| viewer.catalog.name_of(tree.table).to_owned()),
            tree.as_ref().and_then(|tree| tree.index.clone()),
            show(&page.range.start),
            page.range.end.as_deref().and_then(show),
            page.page.to_string(),
            owner,
            page.operations,
            page.writes,
            page.transfers,
            milliseconds(page.lock_wait),
        ]
    };
    pages.into_iter().map(make).collect()
}

async fn queued_rows(process: &Process, viewer: &Viewer) -> Rows {
    let mut queued = Vec::new();
    for (owner, rows) in ask_members::<Vec<QueuedRow>>(process, || ForNode::QueuedRows).await {
        queued.extend(rows.unwrap_or_default().into_iter().map(|row| (owner.name.clone(), row)));
    }
    queued.sort_by_key(|(_, row)| std::cmp::Reverse(row.waiters));
    let make = |(owner, queued): (String, QueuedRow)| {
        let tree = Tree::find(&viewer.catalog, queued.tree)?;
        Some(row![
            viewer.catalog.name_of(tree.table).to_owned(),
            tree.index.clone(),
            tree.show_to(viewer, &queued.key),
            owner,
            queued.holders,
            queued.waiters,
            queued.obstacle.describe().to_owned(),
        ])
    };
    queued.into_iter().filter_map(make).collect()
}

/// A table or an index, and the parts of its keys.
struct Tree {
    table: ObjectId,
    index: Option<String>,
    parts: Vec<(Type, KeyOrder)>,
}

impl Tree {
    fn find(catalog: &Catalog, tree: TreeId) -> Option<Tree> {
        let table = catalog.tables().find(|table| table.trees().any(|it| it == tree))?;
        let index = table.indexes.iter().find(|index| index.tree == tree);
        let of_key = |&column: &u16| (table.column(column).data_type.clone(), KeyOrder::ASCENDING);
        let parts = match index {
            Some(index) => {
                index.parts.iter().map(|it| (it.data_type.clone(), it.order())).collect()
            }
            None => table.key_columns().iter().map(of_key).collect(),
        };
        Some(Tree { table: table.id, index: index.map(|index| index.name.clone()), parts })
    }

    /// Keys are data.
    fn show_to(&self, viewer: &Viewer, key: &[u8]) -> Option<String> {
        viewer.catalog.may_read_every_row(viewer.role, self.table).then(|| self.show(key))?
    }

    /// A page's bound may be cut short, in the middle of a value. Then the rest is in hexadecimal.
    fn show(&self, mut key: &[u8]) -> Option<String> {
        let mut shown = Vec::new();
        for (data_type, order) in &self.parts {
            let mut rest = key;
            let Ok(value) = Value::read_key(&mut rest, data_type, *order) else { break };
            shown.push(if value.is_null() {
                "null".into()
            } else {
                value.to_text(&Context::default())
            });
            key = rest;
        }
        if shown.len() < self.parts.len().max(1) && !key.is_empty() {
            shown.push(format!("\\x{}", hex::encode(key)));
        }
        (!shown.is_empty()).then(|| format!("({})", shown.join(", ")))
    }
}

fn milliseconds(duration: Duration) -> f64 {
    duration.as_micros() as f64 / 1000.0
}

/// The holders of a slice have the same pages, but one may be behind.
pub(super) async fn stored_pages(process: &Process, trees: &[TreeId]) -> Option<Vec<u64>> {
    let book = process.options.cluster.book();
    let addresses = Vec::from_iter(book.addresses().all().into_values());
    let ask = |address| ask_store(address, &process.secret, ForStore::CountPages(trees.to_vec()));
    let answers: Vec<Result<Option<PageCounts>, _>> =
        join_all(addresses.iter().map(String::as_str).map(ask)).await;
    let slices = book.map().placements(Lane::Page).len();
    let of_tree = |position: usize| {
        let of_slice = |slice: usize| {
            let counts = answers.iter().flatten().flatten().filter(|counts| counts.len() == slices);
            counts.filter_map(|counts| counts[slice].as_ref()?.get(position).copied()).max()
        };
        (0..slices).map(of_slice).sum()
    };
    (0..trees.len()).map(of_tree).collect()
}
