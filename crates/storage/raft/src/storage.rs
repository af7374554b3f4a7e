//! openraft's log and state machine, over one [`Record`] in memory and its copy on the [`Disk`].

use std::fmt::Debug;
use std::io;
use std::ops::RangeBounds;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;

use futures_util::{Stream, TryStreamExt};
use openraft::alias::{EntryOf, LogIdOf, SnapshotMetaOf, SnapshotOf, StoredMembershipOf, VoteOf};
use openraft::storage::{EntryResponder, IOFlushed, RaftLogStorage, RaftStateMachine};
use openraft::{EntryPayload, LogState, RaftLogReader, RaftSnapshotBuilder, StoredMembership};
use parking_lot::Mutex;
use tidepool_membership::State;
use tokio::sync::watch;

use crate::Types;
use crate::disk::{self, Disk, Record};

#[derive(Clone)]
pub(crate) struct Log {
    record: Arc<Mutex<Record>>,
    changes: Arc<AtomicU64>,
    /// `None` after a failure.
    disk: Arc<Mutex<Option<Disk>>>,
}

impl Log {
    pub fn new(disk: Disk, record: Record) -> Log {
        Log {
            record: Arc::new(Mutex::new(record)),
            changes: Arc::default(),
            disk: Arc::new(Mutex::new(Some(disk))),
        }
    }

    /// With the changes that are still on their way to the disk.
    pub fn record(&self) -> Record {
        self.record.lock().clone()
    }

    /// Rises after each change, and before Raft hears that it was made.
    pub fn changes(&self) -> u64 {
        self.changes.load(SeqCst)
    }

    /// Makes the change at once. The result resolves when it, and all before it, are durable.
    pub fn change<F: FnOnce(&mut Record)>(
        &self,
        change: F,
    ) -> impl Future<Output = io::Result<()>> + use<F> {
        change(&mut self.record.lock());
        self.changes.fetch_add(1, SeqCst);
        let log = self.clone();
        let saving = tokio::task::spawn_blocking(move || {
            let mut slot = log.disk.lock();
            let mut disk =
                slot.take().ok_or_else(|| io::Error::other("an earlier write failed"))?;
            disk.write(&log.record()).map_err(io::Error::other)?;
            *slot = Some(disk);
            Ok(())
        });
        async { saving.await? }
    }
}

impl RaftLogReader<Types> for Log {
    async fn try_get_log_entries<Range: RangeBounds<u64> + Clone + Debug + Send>(
        &mut self,
        range: Range,
    ) -> io::Result<Vec<EntryOf<Types>>> {
        let entries = &self.record.lock().entries;
        Ok(entries.iter().filter(|entry| range.contains(&entry.log_id.index)).cloned().collect())
    }

    async fn read_vote(&mut self) -> io::Result<Option<VoteOf<Types>>> {
        Ok(self.record.lock().vote)
    }
}

impl RaftLogStorage<Types> for Log {
    type LogReader = Log;

    async fn get_log_state(&mut self) -> io::Result<LogState<Types>> {
        let record = self.record.lock();
        let last_log_id = record.entries.last().map(|entry| entry.log_id).or(record.purged);
        Ok(LogState { last_purged_log_id: record.purged, last_log_id })
    }

    async fn get_log_reader(&mut self) -> Log {
        self.clone()
    }

    async fn save_vote(&mut self, vote: &VoteOf<Types>) -> io::Result<()> {
        self.change(|record| record.vote = Some(*vote)).await
    }

    async fn append<I>(&mut self, entries: I, callback: IOFlushed<Types>) -> io::Result<()>
    where
        I: IntoIterator<Item = EntryOf<Types>> + Send,
    {
        let entries: Vec<_> = entries.into_iter().collect();
        let durable = self.change(append(entries));
        // Raft goes on meanwhile, so a slow disk doesn't hold up heartbeats.
        tokio::spawn(async move { callback.io_completed(durable.await) });
        Ok(())
    }

    async fn truncate_after(&mut self, last: Option<LogIdOf<Types>>) -> io::Result<()> {
        let last = last.map(|id| id.index);
        self.change(|record| record.entries.retain(|entry| Some(entry.log_id.index) <= last)).await
    }

    async fn purge(&mut self, through: LogIdOf<Types>) -> io::Result<()> {
        // What is dropped need not stay dropped, so there is no need to wait for the disk.
        let mut record = self.record.lock();
        record.entries.retain(|entry| entry.log_id.index > through.index);
        record.purged = Some(through);
        Ok(())
    }
}

fn append(entries: Vec<EntryOf<Types>>) -> impl FnOnce(&mut Record) {
    move |record| record.entries.extend(entries)
}

/// Holds the applied state, and publishes it to whoever watches.
///
/// **Invariant: it publishes no state that is older than one that was committed before this boot.** The snapshot and
/// the entries after it are the cluster's past, and whoever acted on them would undo what has been done since.
#[derive(Clone)]
pub(crate) struct Machine {
    log: Log,
    applied: SnapshotMetaOf<Types>,
    state: State,
    /// The end of the recovered log, which has all that was committed. If it is never committed, a later leader's first entry passes it.
    recovered: Option<LogIdOf<Types>>,
    published: watch::Sender<State>,
}

impl Machine {
    pub fn new(log: Log, published: watch::Sender<State>) -> Machine {
        let record = log.record();
        let recovered = record.last_log_id();
        let (applied, state) = record.snapshot.unwrap_or_default();
        let machine = Machine { log, applied, state, recovered, published };
        machine.publish();
        machine
    }

    fn publish(&self) {
        if self.applied.last_log_id >= self.recovered {
            self.published.send_replace(self.state.clone());
        }
    }

    async fn save(&self) -> io::Result<()> {
        let snapshot = (self.applied.clone(), self.state.clone());
        let saved = self.log.change(|record| {
            // One that was built slowly may have been overtaken by one from the leader.
            let newest = record.snapshot.as_ref().and_then(|(meta, _)| meta.last_log_id);
            if snapshot.0.last_log_id >= newest {
                record.snapshot = Some(snapshot);
            }
        });
        saved.await
    }
}

impl RaftSnapshotBuilder<Types> for Machine {
    type SnapshotData = State;

    async fn build_snapshot(&mut self) -> io::Result<SnapshotOf<Types, State>> {
        self.save().await?;
        Ok(openraft::Snapshot { meta: self.applied.clone(), snapshot: self.state.clone() })
    }
}

impl RaftStateMachine<Types> for Machine {
    type SnapshotData = State;
    type SnapshotBuilder = Machine;

    async fn applied_state(
        &mut self,
    ) -> io::Result<(Option<LogIdOf<Types>>, StoredMembershipOf<Types>)> {
        Ok((self.applied.last_log_id, self.applied.last_membership.clone()))
    }

    async fn apply<Entries>(&mut self, mut entries: Entries) -> io::Result<()>
    where
        Entries: Stream<Item = io::Result<EntryResponder<Types>>> + Unpin + Send,
    {
        while let Some((entry, responder)) = entries.try_next().await? {
            self.applied.last_log_id = Some(entry.log_id);
            disk::apply(&mut self.state, &entry);
            if let EntryPayload::Membership(voters) = entry.payload {
                self.applied.last_membership = StoredMembership::new(Some(entry.log_id), voters);
            }
            self.publish();
            if let Some(responder) = responder {
                responder.send(());
            }
        }
        Ok(())
    }

    async fn get_snapshot_builder(&mut self) -> Machine {
        self.clone()
    }

    async fn install_snapshot(
        &mut self,
        meta: &SnapshotMetaOf<Types>,
        state: State,
    ) -> io::Result<()> {
        (self.applied, self.state) = (meta.clone(), state);
        self.publish();
        self.save().await
    }

    async fn get_current_snapshot(&mut self) -> io::Result<Option<SnapshotOf<Types, State>>> {
        Ok(self.log.record().snapshot.map(|(meta, snapshot)| openraft::Snapshot { meta, snapshot }))
    }
}
