//! Who holds which locks, and who waits for whom, put together from what every node says.
//!
//! A wait appears once it has lasted for a round of the deadlock detector, about 50 ms.

use std::collections::{BTreeMap, BTreeSet};
use std::time::SystemTime;

use tidepool_base::TransactionId;
use tidepool_catalog::{ObjectId, Viewer};
use tidepool_node::TableLockUse;
use tidepool_pgwire::AdvisoryLock;
use tidepool_txn::TableLock;
use tidepool_types::{Value, timestamp_from_unix_micros};

use super::{Rows, ask_members, milliseconds, query, row};
use crate::admin::ForNode;
use crate::node::report::{Session, Sessions};
use crate::node::state::Process;

#[derive(Default)]
pub(crate) struct Locks {
    /// Each with the name of its node.
    sessions: Vec<(String, Session)>,
    /// The position of the session that each transaction works for.
    owners: BTreeMap<TransactionId, usize>,
    uses: Vec<TableLockUse>,
    /// Each waiter with a blocker.
    waits: BTreeSet<(TransactionId, TransactionId)>,
}

impl Locks {
    pub async fn gather(process: &Process) -> Locks {
        let mut locks = Locks::default();
        for (node, answer) in ask_members(process, || ForNode::Locks).await {
            let (Sessions { sessions, lock_waits }, uses): (_, Vec<_>) = answer.unwrap_or_default();
            locks.sessions.extend(sessions.into_iter().map(|it| (node.name.clone(), it)));
            locks.waits.extend(lock_waits.iter().map(|wait| (wait.waiter, wait.blocker)));
            locks.uses.extend(uses);
        }
        for (position, (_, Session { activity, .. })) in locks.sessions.iter().enumerate() {
            let own = activity.transaction.into_iter().chain(activity.lock_holder);
            locks.owners.extend(own.map(|transaction| (transaction, position)));
        }
        // Such as the steps of an index build.
        for TableLockUse { transaction, companion, .. } in &locks.uses {
            if let Some(&position) = companion.and_then(|it| locks.owners.get(&it)) {
                locks.owners.insert(*transaction, position);
            }
        }
        locks
    }

    fn session_of(&self, transaction: TransactionId) -> Option<&Session> {
        Some(&self.sessions[*self.owners.get(&transaction)?].1)
    }

    fn process_of(&self, transaction: TransactionId) -> Option<i32> {
        Some(self.session_of(transaction)?.activity.process_id)
    }

    pub fn waits_by_process(&self) -> Vec<(i32, i32)> {
        // As in PostgreSQL, a prepared transaction shows as process 0.
        let blocker = |it: TransactionId| self.process_of(it).or(it.is_prepared().then_some(0));
        let waits = self.waits.iter().map(|it| self.process_of(it.0).zip(blocker(it.1)));
        BTreeSet::from_iter(waits.flatten()).into_iter().collect()
    }
}

pub(super) async fn lock_waits(process: &Process, viewer: &Viewer) -> Rows {
    let locks = Locks::gather(process).await;
    let describe = |transaction: TransactionId| {
        let owner = locks.owners.get(&transaction).map(|&position| &locks.sessions[position]);
        row![
            transaction.to_string(),
            owner.map(|(node, _)| node),
            locks.process_of(transaction),
            owner.map(|(_, session)| query(viewer, &session.activity)),
        ]
    };
    let make = |&(waiter, blocker)| {
        let wait = locks.session_of(waiter).and_then(|session| session.wait.as_ref());
        let waited = row![wait.map(|(_, waited)| milliseconds(*waited))];
        let state = row![locks.session_of(blocker).map(|session| session.activity.state())];
        [describe(waiter), waited, describe(blocker), state].concat()
    };
    locks.waits.iter().map(make).collect()
}

/// What a row of `pg_locks` is about.
enum Target {
    Relation(ObjectId),
    Transaction(TransactionId),
    Advisory(AdvisoryLock),
}

/// As in PostgreSQL, locks on rows are not listed. Every transaction holds a lock on its own id, and
/// whoever waits for one of its rows is shown as wanting that.
pub(super) async fn postgres_locks(process: &Process, viewer: &Viewer) -> Rows {
    let (locks, mut rows) = (Locks::gather(process).await, Vec::new());
    // What this database does not have may be a table of another.
    let is_relation =
        |id| viewer.catalog.relation(id).is_some() || viewer.catalog.object(id).is_none();
    let relation = |table_lock: &TableLock| {
        let id = ObjectId(table_lock.id as u32);
        (id.table_lock() == *table_lock && is_relation(id)).then_some(id)
    };
    // Those whose wait has a row of another kind.
    let mut explained = BTreeSet::new();
    for TableLockUse { transaction, entered, closed, awaited, .. } in &locks.uses {
        let Some(session) = locks.session_of(*transaction) else { continue };
        let entering = awaited.iter().filter(|it| !closed.contains(it));
        let shared = entered.iter().map(|it| (it, "AccessShareLock", true));
        let wanted = entering.map(|it| (it, "AccessShareLock", false));
        let exclusive = closed.iter().map(|it| (it, "AccessExclusiveLock", Some(*it) != *awaited));
        for (table_lock, mode, is_granted) in shared.chain(wanted).chain(exclusive) {
            if let Some(id) = relation(table_lock) {
                rows.push(lock_row(session, Target::Relation(id), mode, is_granted));
                explained.extend((!is_granted).then_some(session.activity.process_id));
            }
        }
        rows.push(lock_row(session, Target::Transaction(*transaction), "ExclusiveLock", true));
    }
    for (_, session) in &locks.sessions {
        for &lock in &session.activity.advisory_locks {
            let mode = if lock.is_shared { "ShareLock" } else { "ExclusiveLock" };
            rows.push(lock_row(session, Target::Advisory(lock), mode, lock.is_granted));
            explained.extend((!lock.is_granted).then_some(session.activity.process_id));
        }
    }
    for &(waiter, blocker) in &locks.waits {
        let session = locks.session_of(waiter);
        if let Some(session) = session.filter(|it| !explained.contains(&it.activity.process_id)) {
            rows.push(lock_row(session, Target::Transaction(blocker), "ShareLock", false));
        }
    }
    rows
}

fn lock_row(session: &Session, target: Target, mode: &str, is_granted: bool) -> Vec<Value> {
    let (mut relation, mut transaction, mut key) = (None, None, None);
    let kind = match target {
        Target::Relation(id) => {
            relation = Some(id);
            "relation"
        }
        Target::Transaction(id) => {
            transaction = Some(xid(id));
            "transactionid"
        }
        Target::Advisory(lock) => {
            key = Some(match lock.key {
                (whole, None) => ((whole >> 32) as u32, whole as u32, 1),
                (first, Some(second)) => (first as u32, second as u32, 2),
            });
            "advisory"
        }
    };
    let waited = session.wait.as_ref().filter(|_| !is_granted);
    let since = waited
        .and_then(|wait| (SystemTime::now() - wait.1).duration_since(SystemTime::UNIX_EPOCH).ok());
    row![
        kind,
        transaction.is_none().then_some(session.activity.database),
        relation,
        Value::Null,
        Value::Null,
        Value::Null,
        transaction,
        key.map(|key| key.0),
        key.map(|key| key.1),
        key.map(|key| key.2),
        session.activity.transaction.map(|transaction| transaction.to_string()),
        session.activity.process_id,
        mode,
        is_granted,
        false,
        since.map(|it| Value::TimestampTz(timestamp_from_unix_micros(it.as_micros() as i64))),
    ]
}

/// 32 bits that tell open transactions apart, nearly always.
pub(super) fn xid(transaction: TransactionId) -> u32 {
    (transaction.node.0 << 22).wrapping_add(transaction.number as u32)
}
