//! A page must fit into a frame, however many versions of a big row it is asked to keep.

use std::time::Duration;

use bytes::Bytes;
use tidepool_base::control::{ControlEvent, Member, View};
use tidepool_base::storage::{PageWrite, StorageCommand, StorageEvent, StoredPage};
use tidepool_base::{
    Change, Epoch, Field, Incarnation, Moment, PageId, Row, Timestamp, TransactionId, TreeId,
};
use tidepool_node::{Config, LiveShard};
use tidepool_protocol::{Commit, EngineError, Premise, Reply, Request, RowKey, Write};

use crate::cluster::NoPrograms;

const MAX_PAGE_BYTES: usize = 100_000;
const ROW_BYTES: usize = 30_000;
const TICK: Duration = Duration::from_millis(5);

/// The only member of a cluster, on stores that have no pages.
struct Alone {
    node: LiveShard,
    now: Moment,
    log: Vec<Bytes>,
    /// The log of the member before, which is read back at an entry a tick.
    former_log: Vec<Bytes>,
    pages_written: usize,
    /// By how much an image may exceed the limit.
    spare_bytes: usize,
    /// While it is `Some`, the stores put off refusing the deltas that they get.
    stalled_deltas: Option<Vec<PageId>>,
}

impl Alone {
    fn start(number: u32, former_log: Vec<Bytes>) -> Alone {
        let mut config = Config::default();
        (config.cache.max_page_bytes, config.cache.checkpoint_lag) = (MAX_PAGE_BYTES, TICK);
        let (incarnation, now) = (Incarnation(number), Moment::ZERO);
        let mut node = LiveShard::new(config, incarnation, Box::new(NoPrograms), now);
        let member = Member { incarnation, ..Member::default() };
        let (epoch, former) = (Epoch(number), (1..number).map(Incarnation).collect());
        let view = View { epoch, era: epoch, members: vec![member], former };
        node.handle_control(now, ControlEvent::Lease { until: now + Duration::from_secs(3600) });
        node.handle_control(now, ControlEvent::View(view));
        Alone {
            node,
            now,
            log: Vec::new(),
            former_log,
            pages_written: 0,
            spare_bytes: 0,
            stalled_deltas: None,
        }
    }

    fn tick(&mut self) {
        self.now += TICK;
        self.node.handle_tick(self.now);
        for command in Vec::from_iter(std::iter::from_fn(|| self.node.poll_storage())) {
            let event = match command {
                StorageCommand::Append { index, entry } => {
                    self.log.push(entry);
                    StorageEvent::Durable { end: index + 1 }
                }
                StorageCommand::Seal { log } => StorageEvent::Sealed { log },
                StorageCommand::ReadLog { log, from } => {
                    let next = Some(from + 1).filter(|&next| next < self.former_log.len() as u64);
                    let entries = vec![self.former_log[from as usize].clone()];
                    StorageEvent::LogRead { log, entries, next }
                }
                StorageCommand::ReadPage { page } => {
                    StorageEvent::PageRead { page, stored: StoredPage::Absent }
                }
                StorageCommand::WritePage { page, write: PageWrite::Delta { .. }, .. }
                    if self.stalled_deltas.is_some() =>
                {
                    self.stalled_deltas.iter_mut().for_each(|pages| pages.push(page));
                    continue;
                }
                StorageCommand::WritePage { page, write, .. } => {
                    let (PageWrite::Image(bytes) | PageWrite::Delta { bytes, .. }) = write;
                    let most = MAX_PAGE_BYTES + self.spare_bytes;
                    assert!(bytes.len() <= most, "a page of {} bytes", bytes.len());
                    self.pages_written += 1;
                    StorageEvent::PageWritten { page }
                }
                _ => continue,
            };
            self.node.handle_storage(self.now, event);
        }
    }

    fn ask(&mut self, transaction: TransactionId, request: Request) -> Result<Reply, EngineError> {
        self.node.submit(self.now, transaction, request);
        loop {
            self.tick();
            if let Some(reply) = self.node.take_reply(self.now, transaction) {
                return reply;
            }
        }
    }

    fn ask_once(&mut self, request: Request) -> Reply {
        let transaction = self.node.begin(self.now).unwrap();
        let reply = self.ask(transaction, request).unwrap();
        self.node.end(self.now, transaction);
        reply
    }

    fn put(&mut self, version: u8) {
        let write = Write { row: key(), change: Change::Put(row(version)), claim: Premise::Any };
        let commit = Commit { writes: vec![write], ..Commit::default() };
        assert_eq!(self.ask_once(Request::Commit(commit)), Reply::Committed);
    }

    fn hold_snapshot(&mut self) -> (TransactionId, Timestamp) {
        let transaction = self.node.begin(self.now).unwrap();
        let Ok(Reply::Snapshot(snapshot)) = self.ask(transaction, Request::Snapshot) else {
            panic!("no snapshot");
        };
        (transaction, snapshot)
    }

    /// Until snapshots have grown old, and the log has been trimmed.
    fn rest(&mut self) {
        (0..200).for_each(|_| self.tick());
        assert_eq!(self.node.metrics().untrimmed_log_bytes, 0);
    }
}

fn key() -> RowKey {
    RowKey { tree: TreeId(1), key: b"big"[..].into() }
}

fn row(version: u8) -> Row {
    Row::from_iter([Field::Bytes(&[version; ROW_BYTES])])
}

#[test]
fn old_snapshots_give_way_to_a_page_that_cannot_keep_their_versions() {
    let mut alone = Alone::start(1, Vec::new());
    let mut readers = Vec::new();
    for version in 0..8 {
        alone.put(version);
        readers.push((version, alone.hold_snapshot()));
        alone.rest();
    }
    for (version, (transaction, snapshot)) in readers {
        match alone.ask(transaction, Request::Read { rows: vec![key()], snapshot, is_guess: false })
        {
            Ok(reply) => assert_eq!(reply, Reply::Rows(vec![Some(row(version))])),
            Err(error) => assert!(error == EngineError::SnapshotTooOld && version < 7),
        }
    }
}

/// Nothing is pruned during a replay. A node that died of this page would die of it again.
#[test]
fn a_page_that_a_replay_has_bloated_is_written_only_afterwards() {
    let mut dead = Alone::start(1, Vec::new());
    (0..40).for_each(|version| dead.put(version));

    let mut heir = Alone::start(2, dead.log);
    assert_eq!(heir.ask_once(Request::ReadLatest(key())), Reply::Rows(vec![Some(row(39))]));
    heir.pages_written = 0;
    heir.rest();
    assert!(heir.pages_written > 0);
}

#[test]
fn a_page_stops_growing_while_the_stores_may_ask_for_its_image() {
    let mut alone = Alone::start(1, Vec::new());
    let commit = |row| {
        let write = Write { row: key(), change: Change::Put(row), claim: Premise::Any };
        Request::Commit(Commit { writes: vec![write], ..Commit::default() })
    };
    alone.ask_once(commit(Row::new()));
    alone.rest();
    (alone.stalled_deltas, alone.spare_bytes) = (Some(Vec::new()), 2 * ROW_BYTES);
    alone.ask_once(commit(Row::new()));
    (0..20).for_each(|_| alone.tick());

    for version in 0..12 {
        let transaction = alone.node.begin(alone.now).unwrap();
        alone.node.submit(alone.now, transaction, commit(row(version)));
        (0..3).for_each(|_| alone.tick());
    }
    let [page] = alone.stalled_deltas.take().unwrap()[..] else { panic!("one delta is stalled") };
    alone.node.handle_storage(alone.now, StorageEvent::PageNeedsImage { page });
    alone.rest();
    assert_eq!(alone.ask_once(Request::ReadLatest(key())), Reply::Rows(vec![Some(row(11))]));
}
