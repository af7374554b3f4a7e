//! Watchdogs for compute nodes: real quorum clients and links, and made-up bytes.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::rc::Rc;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use hdrhistogram::Histogram;
use parking_lot::Mutex;
use rand::{RngExt, random_range};
use tidepool_base::storage::{LogIndex, PageVersion, PageWrite, StorageCommand, StorageEvent};
use tidepool_base::{Epoch, Incarnation, Moment, PageId, StoreId, TreeId};
use tidepool_net::{Dialer, Greeting, Party, Sender, Service};
use tidepool_store_client::{Config, Lane, QuorumClient};
use tokio::task::{LocalSet, spawn_local};

use crate::{Options, secret};

const NODES_PER_THREAD: usize = 6;
/// As for a node.
const MAX_WRITES_IN_FLIGHT: u64 = 2048;
const WRITES_PER_IMAGE: u32 = 21;
const CHECKPOINT_INTERVAL: Duration = Duration::from_millis(5);
const LOG_KEPT_SECONDS: u64 = 3;

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum Phase {
    #[default]
    Loading,
    Steady,
    Reading,
}

/// Waits are in microseconds.
pub struct Measures {
    phase: Phase,
    pub finished_nodes: u32,
    second: Waits,
    overall: Waits,
}

#[derive(Clone)]
struct Waits {
    appends: Histogram<u64>,
    writes: Histogram<u64>,
    refused_deltas: u64,
}

impl Default for Measures {
    fn default() -> Measures {
        let empty = Histogram::new_with_max(600_000_000, 2).expect("these are valid bounds");
        let waits = Waits { appends: empty.clone(), writes: empty, refused_deltas: 0 };
        Measures {
            phase: Phase::default(),
            finished_nodes: 0,
            second: waits.clone(),
            overall: waits,
        }
    }
}

impl Measures {
    pub fn enter(&mut self, phase: Phase) {
        *self = Measures { phase, ..Measures::default() };
    }

    pub fn take_line(&mut self) -> String {
        let second = std::mem::replace(&mut self.second, Measures::default().second);
        self.overall.appends += &second.appends;
        self.overall.writes += &second.writes;
        self.overall.refused_deltas += second.refused_deltas;
        second.line()
    }

    pub fn overall(&self) -> String {
        self.overall.line()
    }
}

impl Waits {
    fn line(&self) -> String {
        let millis = |waits: &Histogram<u64>, share| waits.value_at_quantile(share) as f64 / 1e3;
        let [median, p99, longest] = [0.5, 0.99, 1.0].map(|share| millis(&self.appends, share));
        format!(
            "{:8} {median:7.2} {p99:7.2} {longest:7.1} | {:6} {:7.1} {:8}",
            self.appends.len(),
            self.writes.len(),
            millis(&self.writes, 0.99),
            self.refused_deltas,
        )
    }
}

#[derive(Clone, Copy, Default)]
struct Page {
    counter: u64,
    busy_since: Option<Instant>,
    takes_deltas: bool,
}

struct Node {
    me: Incarnation,
    options: Options,
    measures: Arc<Mutex<Measures>>,
    client: QuorumClient,
    /// By store, then by lane.
    senders: Vec<[Option<Sender>; 2]>,
    noise: Bytes,
    born: Instant,
    phase: Phase,
    phase_started: Instant,
    last_checkpoint: Instant,
    /// When each entry from `durable` on was appended.
    appended: VecDeque<Instant>,
    durable: LogIndex,
    pages: Vec<Page>,
    /// Page commands of this phase.
    issued: u64,
    in_flight: u64,
    has_finished: bool,
}

pub fn start_all(options: &Options, measures: &Arc<Mutex<Measures>>) {
    let noise: Bytes = rand::rng().random_iter().take(1 << 20).collect();
    for numbers in Vec::from_iter(1..=options.nodes).chunks(NODES_PER_THREAD) {
        let nodes = numbers.iter().map(|me| Node::new(Incarnation(*me), options, measures, &noise));
        let nodes: Vec<Node> = nodes.collect();
        std::thread::spawn(|| {
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
            let tasks = LocalSet::new();
            nodes.into_iter().for_each(|node| drop(tasks.spawn_local(node.run())));
            runtime.expect("a runtime can be made").block_on(tasks);
        });
    }
}

async fn keep_link(node: Rc<RefCell<Node>>, store: StoreId, lane: Lane, mut dialer: Dialer) {
    loop {
        let mut link = dialer.dial().await;
        node.borrow_mut().senders[usize::from(store.0)][lane as usize] = Some(link.sender);
        while link.receiver.receive().await.is_ok() {
            let mut node = node.borrow_mut();
            let now = node.now();
            while let Some(frame) = link.receiver.next_frame() {
                node.client.handle_frame(now, store, lane, frame);
            }
            node.pump();
        }
    }
}

impl Node {
    fn new(
        me: Incarnation,
        options: &Options,
        measures: &Arc<Mutex<Measures>>,
        noise: &Bytes,
    ) -> Node {
        Node {
            me,
            options: options.clone(),
            measures: measures.clone(),
            client: QuorumClient::new(Config::default(), me, Default::default(), Moment::ZERO),
            senders: vec![[None, None]; options.stores],
            noise: noise.clone(),
            born: Instant::now(),
            phase: Phase::Loading,
            phase_started: Instant::now(),
            last_checkpoint: Instant::now(),
            appended: VecDeque::new(),
            durable: 0,
            pages: vec![Page::default(); (options.pages / u64::from(options.nodes)) as usize],
            issued: 0,
            in_flight: 0,
            has_finished: false,
        }
    }

    async fn run(self) {
        let (caller, addresses) = (Party::Node(self.me), self.options.addresses.clone());
        let node = Rc::new(RefCell::new(self));
        for (store, address) in (0..).map(StoreId).zip(addresses) {
            for (lane, service) in [(Lane::Log, Service::Log), (Lane::Page, Service::Page)] {
                let greeting =
                    Greeting { service, caller, callee: Party::Store(store), cluster: None };
                spawn_local(keep_link(
                    node.clone(),
                    store,
                    lane,
                    Dialer::new(&address, secret(), greeting),
                ));
            }
        }
        let mut beats = tokio::time::interval(Duration::from_millis(1));
        loop {
            beats.tick().await;
            node.borrow_mut().beat();
        }
    }

    fn now(&self) -> Moment {
        Moment::ZERO + self.born.elapsed()
    }

    /// This node's share of a cluster-wide rate, since the phase began.
    fn due(&self, rate: u64) -> u64 {
        (self.phase_started.elapsed().as_secs_f64() * rate as f64) as u64
            / u64::from(self.options.nodes)
    }

    fn noise(&self, length: usize) -> Bytes {
        let start = random_range(0..self.noise.len() - length);
        self.noise.slice(start..start + length)
    }

    fn beat(&mut self) {
        let phase = self.measures.lock().phase;
        if phase != self.phase && self.in_flight == 0 {
            (self.phase, self.phase_started) = (phase, Instant::now());
            (self.issued, self.has_finished) = (0, false);
        }
        let is_checkpoint = self.last_checkpoint.elapsed() >= CHECKPOINT_INTERVAL;
        if is_checkpoint {
            self.last_checkpoint = Instant::now();
            self.client.handle_tick(self.now());
        }
        match self.phase {
            _ if phase != self.phase => {}
            Phase::Steady => {
                self.append();
                if is_checkpoint {
                    self.checkpoint();
                }
            }
            Phase::Loading | Phase::Reading => self.visit_pages(),
        }
        self.pump();
    }

    /// Each entry in a frame of its own, as a node's batches are.
    fn append(&mut self) {
        for index in self.durable + self.appended.len() as u64..self.due(self.options.entries) {
            self.appended.push_back(Instant::now());
            let entry = self.noise(1024);
            self.client.handle_command(self.now(), StorageCommand::Append { index, entry });
            if index % 256 == 0 {
                let kept = LOG_KEPT_SECONDS * self.options.entries / u64::from(self.options.nodes);
                let before = self.durable.saturating_sub(kept);
                self.client.handle_command(self.now(), StorageCommand::Trim { before });
            }
            self.pump();
        }
    }

    /// A page whose last write is unanswered is passed over, as a node would.
    fn checkpoint(&mut self) {
        for _ in self.issued..self.due(self.options.writes) {
            let number = random_range(0..self.pages.len());
            self.issued += 1;
            if self.pages[number].busy_since.is_none() && self.in_flight < MAX_WRITES_IN_FLIGHT {
                self.write(number);
            }
        }
    }

    fn visit_pages(&mut self) {
        while self.in_flight < 512 && self.issued < self.pages.len() as u64 {
            if self.phase == Phase::Loading {
                self.write(self.issued as usize);
            } else {
                let page = self.page(self.issued);
                self.client.handle_command(self.now(), StorageCommand::ReadPage { page });
                self.in_flight += 1;
            }
            self.issued += 1;
        }
        if self.in_flight == 0 && !std::mem::replace(&mut self.has_finished, true) {
            self.measures.lock().finished_nodes += 1;
        }
    }

    fn write(&mut self, number: usize) {
        let Page { counter, takes_deltas, .. } = self.pages[number];
        let version = |counter| PageVersion { epoch: Epoch(1), counter };
        let least = self.options.image_bytes;
        let write = match takes_deltas && !rand::random_ratio(1, WRITES_PER_IMAGE) {
            true => PageWrite::Delta {
                base: version(counter),
                bytes: self.noise(random_range(40..300)),
            },
            false => PageWrite::Image(self.noise(random_range(least..2 * least))),
        };
        self.pages[number] =
            Page { counter: counter + 1, busy_since: Some(Instant::now()), takes_deltas: true };
        self.in_flight += 1;
        let page = self.page(number as u64);
        let command = StorageCommand::WritePage { page, version: version(counter + 1), write };
        self.client.handle_command(self.now(), command);
    }

    /// Numbered as nodes do it, or each would have a section of the index to itself.
    fn page(&self, position: u64) -> PageId {
        PageId { tree: TreeId(self.me.0.into()), number: self.me.unique_number(position) }
    }

    fn pump(&mut self) {
        self.client.flush(self.now());
        while let Some((store, lane, frame)) = self.client.poll_frame() {
            let sender = &self.senders[usize::from(store.0)][lane as usize];
            sender.iter().for_each(|sender| sender.send(&frame));
        }
        let events: Vec<StorageEvent> = std::iter::from_fn(|| self.client.poll_event()).collect();
        if events.is_empty() {
            return;
        }
        let (now, waits) = (Instant::now(), &mut self.measures.lock().second);
        let micros = |since: Instant| (now - since).as_micros() as u64;
        for event in events {
            match event {
                StorageEvent::Durable { end } => {
                    let durable = self.appended.drain(..(end - self.durable) as usize);
                    durable.for_each(|since| waits.appends.saturating_record(micros(since)));
                    self.durable = end;
                    continue;
                }
                StorageEvent::PageWritten { page } => {
                    let since = self.pages[position_of(page)].busy_since.take();
                    waits.writes.saturating_record(micros(since.expect("it was being written")));
                }
                StorageEvent::PageNeedsImage { page } => {
                    let page = &mut self.pages[position_of(page)];
                    (page.busy_since, page.takes_deltas) = (None, false);
                    waits.refused_deltas += 1;
                }
                _ => {}
            }
            self.in_flight -= 1;
        }
    }
}

fn position_of(page: PageId) -> usize {
    (page.number >> Incarnation::BITS) as usize - 1
}
