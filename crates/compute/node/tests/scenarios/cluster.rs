//! A few nodes that move in lockstep, on perfect stores. In one *step* every message makes one hop
//! and every storage command is carried out, so a count of steps is a count of waits in a row.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use bytes::Bytes;
use tidepool_base::control::{ControlEvent, Duty, Member, Slowness, View};
use tidepool_base::storage::{
    PageVersion, PageWrite, StorageCommand, StorageEvent, StoredPage, Urgency,
};
use tidepool_base::{
    Change, Epoch, Field, Fields, Incarnation, KeyRange, Moment, PageId, Row, RowBatch, Timestamp,
    TransactionId, TreeId,
};
use tidepool_btree::{FIRST_LEAF, Page};
use tidepool_node::{Config, Frame, LiveShard, Metrics, Posted};
use tidepool_protocol::{
    Commit, EngineError, LockMode, Premise, Pushdown, Reply, Request, RowKey, Scan, WaitPolicy,
    Write,
};

pub const TREE: TreeId = TreeId(1);
pub const LEASE: Duration = Duration::from_secs(1 << 20);
const STEP: Duration = Duration::from_millis(1);
const MOST_STEPS_PER_REQUEST: u64 = 10_000;

pub type Answer = Result<Reply, EngineError>;

pub struct Cluster {
    config: Config,
    nodes: BTreeMap<Incarnation, LiveShard>,
    pub view: View,
    /// Whether the nodes get names, from the next view on. Without, the last is home to all pages.
    pub spreads_homes: bool,
    pub now: Moment,
    pub steps: u64,
    pub step_time: Duration,
    logs: BTreeMap<Incarnation, BTreeMap<u64, Bytes>>,
    /// By all replays so far.
    pub entries_read: usize,
    pages: BTreeMap<PageId, (PageVersion, Vec<u8>, u32)>,
    dropped: BTreeSet<TreeId>,
    /// These nodes' appends are kept waiting.
    pub stalled_logs: Vec<u32>,
    /// So are the reads of this tree, and the writes of pages until they are as urgent as this.
    pub unreadable: Option<TreeId>,
    pub least_urgency: Urgency,
    /// Its reads are kept waiting too, and their nodes are told why.
    pub lost: Option<PageId>,
    hastened: BTreeMap<PageId, Urgency>,
    /// What the nodes are told.
    pub stores_are_full: bool,
    held_commands: Vec<(Incarnation, StorageCommand)>,
    /// Frames for these nodes are kept waiting.
    pub deaf: Vec<u32>,
    held_frames: Vec<Frame>,
    /// So are those from the one node to the other.
    pub slow_link: Option<(u32, u32)>,
    slow_frames: Vec<Frame>,
    /// Every write of a page, in order, with its size.
    pub page_writes: Vec<(PageId, usize)>,
    /// The real time that steps have spent there, for `benches/coordinator.rs`.
    pub time_in_first_node: Duration,
}

impl Cluster {
    /// Nodes are numbered from 1, and the first is the coordinator.
    pub fn start(count: u32, configure: impl FnOnce(&mut Config)) -> Cluster {
        let mut config = Config::default();
        config.cache.checkpoint_lag = 20 * STEP;
        configure(&mut config);
        let mut cluster = Cluster {
            config,
            nodes: BTreeMap::new(),
            view: View::default(),
            spreads_homes: false,
            now: Moment::ZERO,
            steps: 0,
            step_time: STEP,
            logs: BTreeMap::new(),
            entries_read: 0,
            pages: BTreeMap::new(),
            dropped: BTreeSet::new(),
            stalled_logs: Vec::new(),
            unreadable: None,
            lost: None,
            least_urgency: Urgency::Routine,
            hastened: BTreeMap::new(),
            stores_are_full: false,
            held_commands: Vec::new(),
            deaf: Vec::new(),
            held_frames: Vec::new(),
            slow_link: None,
            slow_frames: Vec::new(),
            page_writes: Vec::new(),
            time_in_first_node: Duration::ZERO,
        };
        cluster.replace(&[], 1..=count);
        cluster
    }

    /// Kills some nodes and starts others, and waits for the recovery.
    pub fn replace(&mut self, dead: &[u32], born: impl IntoIterator<Item = u32>) {
        self.start_replacing(dead, born);
        self.step_until(|cluster| {
            cluster.nodes.values_mut().all(|node| node.status(cluster.now).waiting_for.is_none())
        });
    }

    pub fn start_replacing(&mut self, dead: &[u32], born: impl IntoIterator<Item = u32>) {
        for number in dead.iter().copied().map(Incarnation) {
            self.nodes.remove(&number);
            self.view.former.push(number);
            self.held_commands.retain(|(from, it)| {
                use StorageCommand::{ReadPage, WritePage};
                *from != number || !matches!(it, WritePage { .. } | ReadPage { .. })
            });
        }
        born.into_iter().for_each(|number| self.add_node(Incarnation(number)));
        self.view.epoch = Epoch(self.view.epoch.0 + 1);
        self.view.era = self.view.epoch;
        self.view.members = self.nodes.keys().copied().map(member).collect();
        for member in self.view.members.iter_mut().filter(|_| self.spreads_homes) {
            member.name = member.incarnation.to_string();
        }
        for node in self.nodes.values_mut() {
            node.handle_control(self.now, ControlEvent::View(self.view.clone()));
        }
    }

    /// Without a recovery.
    pub fn join(&mut self, number: u32) {
        self.add_node(Incarnation(number));
        self.view.members.push(member(Incarnation(number)));
        self.start_epoch();
        self.rest();
    }

    fn add_node(&mut self, number: Incarnation) {
        let mut node = LiveShard::new(self.config.clone(), number, Box::new(NoPrograms), self.now);
        node.handle_control(self.now, ControlEvent::Lease { until: self.now + LEASE });
        self.nodes.insert(number, node);
    }

    /// Begins another epoch of the same era, as a node does that joins or leaves.
    pub fn start_epoch(&mut self) {
        self.view.epoch = Epoch(self.view.epoch.0 + 1);
        for node in self.nodes.values_mut() {
            node.handle_control(self.now, ControlEvent::View(self.view.clone()));
        }
    }

    pub fn demote(&mut self, number: u32) {
        self.assign(number, Duty::Demoted(Slowness::Delay { millis: 50 }));
    }

    pub fn assign(&mut self, number: u32, duty: Duty) {
        let member = self.view.members.iter_mut().find(|it| it.incarnation.0 == number);
        member.expect("it is a member").duty = duty;
        self.start_epoch();
    }

    pub fn node(&mut self, number: u32) -> &mut LiveShard {
        self.nodes.get_mut(&Incarnation(number)).expect("the node runs")
    }

    /// A counter, summed over the nodes.
    pub fn count(&self, counter: impl Fn(Metrics) -> u64) -> u64 {
        self.nodes.values().map(LiveShard::metrics).map(counter).sum()
    }

    pub fn owner_of_first_leaf(&self) -> u32 {
        self.owner_of(FIRST_LEAF).expect("the page is cached")
    }

    pub fn owner_of(&self, number: u64) -> Option<u32> {
        let page = PageId { tree: TREE, number };
        let owns =
            |node: &&LiveShard| node.held_pages().any(|held| held.page == page && !held.is_copy);
        Some(self.nodes.values().find(owns)?.incarnation().0)
    }

    pub fn stored_leaves_and_bequests(&self) -> (usize, usize) {
        let pages = || self.pages.values().map(|(_, bytes, _)| Page::from_stored(bytes).unwrap());
        let leaves = pages().filter(|page| page.leaf().is_some()).count();
        (leaves, pages().filter(|page| page.bequest().is_some()).count())
    }

    pub fn has_locks(&self) -> bool {
        self.nodes.values().flat_map(LiveShard::held_pages).any(|held| held.has_locks)
    }

    /// The others go on sending to it, until [`Self::replace`] tells them.
    pub fn kill_unnoticed(&mut self, number: u32) {
        self.nodes.remove(&Incarnation(number));
    }

    pub fn step(&mut self) {
        (self.now, self.steps) = (self.now + self.step_time, self.steps + 1);
        let mut frames = std::mem::take(&mut self.held_frames);
        frames.extend(self.slow_frames.extract_if(.., |_| self.slow_link.is_none()));
        let mut commands = std::mem::take(&mut self.held_commands);
        for (&from, node) in &mut self.nodes {
            let began = Instant::now();
            node.note_space(!self.stores_are_full);
            node.note_lost_pages(self.lost.into_iter());
            node.handle_tick(self.now);
            node.switch().transmit(self.now, |frame| {
                match self.slow_link == Some((from.0, frame.to.0)) {
                    true => self.slow_frames.push(frame),
                    false => frames.push(frame),
                }
            });
            commands.extend(std::iter::from_fn(|| Some((from, node.poll_storage()?))));
            while node.poll_ready().is_some() || node.poll_control().is_some() {}
            self.time_in_first_node += began.elapsed() * u32::from(from.0 == 1);
        }
        for frame in frames {
            if self.deaf.contains(&frame.to.0) {
                self.held_frames.push(frame);
            } else if let Some(node) = self.nodes.get_mut(&frame.to) {
                let began = Instant::now();
                node.switch().receive(self.now, &frame.bytes, &mut Posted::default());
                node.take_mail(self.now);
                self.time_in_first_node += began.elapsed() * u32::from(frame.to.0 == 1);
            }
        }
        for (from, command) in commands {
            if self.keeps_waiting(from, &command) {
                self.held_commands.push((from, command));
            } else if let Some(event) = self.store(from, command) {
                let (now, began) = (self.now, Instant::now());
                self.node(from.0).handle_storage(now, event);
                self.time_in_first_node += began.elapsed() * u32::from(from.0 == 1);
            }
        }
    }

    fn keeps_waiting(&mut self, from: Incarnation, command: &StorageCommand) -> bool {
        match command {
            StorageCommand::Append { .. } | StorageCommand::SetAside { .. } => {
                self.stalled_logs.contains(&from.0)
            }
            StorageCommand::ReadPage { page } => {
                self.unreadable == Some(page.tree) || self.lost == Some(*page)
            }
            StorageCommand::WritePage { page, .. } => {
                self.hastened.remove(page).unwrap_or_default() < self.least_urgency
            }
            StorageCommand::Hasten { pages } => {
                self.hastened.extend(pages);
                false
            }
            _ => false,
        }
    }

    pub fn step_until(&mut self, mut is_done: impl FnMut(&mut Cluster) -> bool) {
        let limit = self.steps + MOST_STEPS_PER_REQUEST;
        while !is_done(self) {
            assert!(self.steps < limit, "it never happened");
            self.step();
        }
    }

    /// Long enough for snapshots to grow old, pages to be written and logs to be trimmed.
    pub fn rest(&mut self) {
        (0..500).for_each(|_| self.step());
    }

    fn store(&mut self, from: Incarnation, command: StorageCommand) -> Option<StorageEvent> {
        Some(match command {
            StorageCommand::Append { index, entry } => {
                self.logs.entry(from).or_default().insert(index, entry);
                StorageEvent::Durable { end: index + 1 }
            }
            StorageCommand::Seal { log } => StorageEvent::Sealed { log },
            StorageCommand::SetAside { .. } => StorageEvent::SetAside { is_granted: true },
            StorageCommand::ReadLog { log, from } => {
                let entries = self.logs.entry(log).or_default().range(from..);
                let entries = Vec::from_iter(entries.map(|it| it.1.clone()));
                self.entries_read += entries.len();
                StorageEvent::LogRead { log, entries, next: None }
            }
            StorageCommand::Trim { before } => {
                self.logs.entry(from).or_default().retain(|&index, _| index >= before);
                return None;
            }
            StorageCommand::DropTree { tree } => {
                self.dropped.insert(tree);
                return None;
            }
            StorageCommand::ReadPage { page } if self.dropped.contains(&page.tree) => {
                StorageEvent::PageRead { page, stored: StoredPage::Dropped }
            }
            StorageCommand::ReadPage { page } => {
                let present = |(version, bytes, deltas): (_, Vec<u8>, _)| StoredPage::Present {
                    version,
                    bytes: bytes.into(),
                    deltas,
                };
                let stored = self.pages.get(&page).cloned().map_or(StoredPage::Absent, present);
                StorageEvent::PageRead { page, stored }
            }
            StorageCommand::WritePage { page, version, write } => {
                let (_, old, deltas) = self.pages.remove(&page).unwrap_or_default();
                let (old, new, deltas) = match write {
                    PageWrite::Image(bytes) => (Vec::new(), bytes, 0),
                    PageWrite::Delta { bytes, .. } => (old, bytes, deltas + 1),
                };
                self.page_writes.push((page, new.len()));
                self.pages.insert(page, (version, [&old[..], &new].concat(), deltas));
                StorageEvent::PageWritten { page }
            }
            _ => return None,
        })
    }

    pub fn begin(&mut self, node: u32) -> TransactionId {
        let now = self.now;
        self.node(node).begin(now).expect("the node serves")
    }

    pub fn end(&mut self, transaction: TransactionId) {
        let now = self.now;
        self.node(transaction.node.0).end(now, transaction);
    }

    pub fn submit(&mut self, transaction: TransactionId, request: Request) {
        let now = self.now;
        self.node(transaction.node.0).submit(now, transaction, request);
    }

    pub fn answer(&mut self, transaction: TransactionId) -> Answer {
        let mut answer = None;
        self.step_until(|cluster| {
            let now = cluster.now;
            answer = cluster.node(transaction.node.0).take_reply(now, transaction);
            answer.is_some()
        });
        answer.expect("it has come")
    }

    pub fn ask(&mut self, transaction: TransactionId, request: Request) -> Answer {
        self.submit(transaction, request);
        self.answer(transaction)
    }

    /// As a transaction of its own.
    pub fn commit(&mut self, node: u32, writes: impl IntoIterator<Item = Write>) {
        let transaction = self.begin(node);
        assert_eq!(self.ask(transaction, commit(writes)), Ok(Reply::Committed));
        self.end(transaction);
    }

    pub fn snapshot(&mut self, transaction: TransactionId) -> Timestamp {
        match self.ask(transaction, Request::Snapshot) {
            Ok(Reply::Snapshot(snapshot)) => snapshot,
            other => panic!("{other:?} to a snapshot"),
        }
    }

    pub fn read(
        &mut self,
        transaction: TransactionId,
        number: u32,
        snapshot: Timestamp,
    ) -> Result<Option<i64>, EngineError> {
        match self.ask(
            transaction,
            Request::Read { rows: vec![key(number)], snapshot, is_guess: false },
        )? {
            Reply::Rows(rows) => Ok(rows[0].as_deref().map(value_of)),
            other => panic!("{other:?} to a read"),
        }
    }

    /// As a transaction of its own.
    pub fn read_latest(&mut self, node: u32, number: u32) -> Option<i64> {
        let transaction = self.begin(node);
        let answer = self.ask(transaction, Request::ReadLatest(key(number)));
        self.end(transaction);
        let Ok(Reply::Rows(rows)) = answer else { panic!("{answer:?} to a read") };
        rows[0].as_deref().map(value_of)
    }

    /// The values of all rows, as a transaction of its own sees them.
    pub fn scan(&mut self, node: u32) -> Vec<i64> {
        let transaction = self.begin(node);
        let (snapshot, mut values) = (self.snapshot(transaction), Vec::new());
        let mut unread = Some(KeyRange::default());
        while let Some(range) = unread.take() {
            let answer = self.ask(transaction, Request::Scan(scan(range, snapshot)));
            let Ok(Reply::Scanned { rows, rest }) = answer else { panic!("{answer:?} to a scan") };
            values.extend(rows.iter().map(|(_, row)| value_of(row)));
            unread = rest;
        }
        self.end(transaction);
        values
    }
}

pub fn key(number: u32) -> RowKey {
    RowKey { tree: TREE, key: number.to_be_bytes()[..].into() }
}

pub fn put(number: u32, value: i64) -> Write {
    let change = Change::Put(Row::from_iter([Field::Integer(value)]));
    Write { row: key(number), change, claim: Premise::Any }
}

pub fn delete(number: u32) -> Write {
    Write { row: key(number), change: Change::Delete, claim: Premise::Any }
}

pub fn commit(writes: impl IntoIterator<Item = Write>) -> Request {
    Request::Commit(Commit { writes: writes.into_iter().collect(), ..Commit::default() })
}

pub fn lock(number: u32, mode: LockMode, wait: WaitPolicy) -> Request {
    Request::Lock { rows: vec![key(number)], mode, wait }
}

pub fn scan(range: KeyRange, snapshot: Timestamp) -> Scan {
    Scan::plain(TREE, range, snapshot, 10_000)
}

pub fn value_of(row: &[u8]) -> i64 {
    match Fields::of(row).next() {
        Some(Field::Integer(value)) => value,
        other => panic!("no one wrote {other:?}"),
    }
}

fn member(incarnation: Incarnation) -> Member {
    let none = String::new;
    Member {
        shards: 1,
        incarnation,
        name: none(),
        peer_address: none(),
        sql_address: none(),
        http_address: none(),
        duty: Duty::Full,
    }
}

pub struct NoPrograms;

impl Pushdown for NoPrograms {
    fn run(&mut self, _: &[u8], _: &[(&[u8], &[u8])], _: &mut RowBatch) -> Duration {
        Duration::ZERO
    }
}
