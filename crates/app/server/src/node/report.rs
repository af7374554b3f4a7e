//! What a node says about itself: to monitoring, to tools and to other nodes.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures_util::stream::{FuturesUnordered, StreamExt};
use serde::{Deserialize, Serialize};
use tidepool_base::Incarnation;
use tidepool_net::{Link, now};
use tidepool_node::Shard;
use tidepool_node::{LiveShard, Metrics, Wait};
use tidepool_pgwire::{Activity, Delivery, Signal};
use tidepool_txn::{EngineError, Request};

use super::Process;
use super::hub::Hub;
use super::outbox::Counters;
use crate::admin::{self, ForNode, Question};
use crate::http::Monitored;
use crate::metrics::Exposition;
use crate::{Histogram, NodeStatus, process};

type Metric = (&'static str, &'static str, fn(&Metrics) -> u64);

#[rustfmt::skip]
const COUNTERS: &[Metric] = &[
    ("commits_total", "Transactions that wrote and committed.", |it| it.commits),
    ("stamp_wait_microseconds_total", "Commits' waits for timestamps.", |it| it.stamping.as_micros() as u64),
    ("log_wait_microseconds_total", "Commits' waits for the log.", |it| it.logging.as_micros() as u64),
    ("deadlocks_total", "Transactions that lost a deadlock.", |it| it.deadlocks),
    ("handovers_total", "Hot rows taken over as their holders began to commit.", |it| it.handovers),
    ("early_commits_total", "Commits stamped beside their claims.", |it| it.early_commits),
    ("early_draws_total", "Ordered values drawn beside their locks.", |it| it.early_draws),
    ("withdrawals_total", "Commits that gave back their claims to wait.", |it| it.withdrawals),
    ("glimpses_total", "Rows read by transactions that were rehearsed for a crowded row.", |it| it.glimpses),
    ("followed_rows_total", "Rows taken from a writer that had yet to commit.", |it| it.followed_rows),
    ("forwarded_commits_total", "Commits that the sequencer logged.", |it| it.forwarded_commits),
    ("cascades_total", "Transactions that ran again because a predecessor failed.", |it| it.cascades),
    ("stalled_offers_total", "Transactions that kept a chain waiting too long.", |it| it.stalled_offers),
    ("local_operations_total", "Row operations that ran here.", |it| it.local_operations),
    ("remote_operations_total", "Row operations that ran at a peer.", |it| it.remote_operations),
    ("page_transfers_total", "Pages whose ownership went to a peer.", |it| it.cache.page_transfers),
    ("page_copies_total", "Read rights granted to peers.", |it| it.cache.copies_granted),
    ("page_reads_total", "Pages read from the stores.", |it| it.cache.store_reads),
    ("page_reads_spared_total", "Leaves written without a read.", |it| it.cache.reads_spared),
    ("page_evictions_total", "Pages dropped to make room.", |it| it.cache.evictions),
    ("page_splits_total", "Pages split.", |it| it.cache.splits),
    ("page_retirements_total", "Sparse leaves taken out of their trees.", |it| it.cache.leaves_retired),
    ("page_detours_total", "Operations that came to a retired leaf.", |it| it.cache.detours),
    ("page_images_total", "Whole pages written to the stores.", |it| it.cache.images_written),
    ("page_deltas_total", "Deltas appended to stored pages.", |it| it.cache.deltas_written),
    ("page_written_bytes_total", "Bytes of images and deltas.", |it| it.cache.page_bytes_written),
    ("log_appends_total", "Log entries, each a group of commits.", |it| it.log_appends),
    ("log_appended_bytes_total", "Bytes of log entries.", |it| it.log_appended_bytes),
    ("recoveries_total", "Recoveries that this node took part in.", |it| it.recoveries),
    ("replayed_writes_total", "Writes replayed from logs.", |it| it.replayed_writes),
    ("retaken_locks_total", "Locks that open transactions took again after a recovery.", |it| it.retaken_locks),
];

#[rustfmt::skip]
const GAUGES: &[Metric] = &[
    ("open_transactions", "Transactions that have not ended.", |it| it.open_transactions),
    ("untrimmed_log_bytes", "What a recovery would replay.", |it| it.untrimmed_log_bytes),
    ("stuck_logs", "Threads whose log has not been trimmed for 15 s.", |it| it.stuck_logs),
    ("owned_pages", "Pages that this node owns.", |it| it.cache.owned_pages),
    ("copied_pages", "Pages that it holds a read right to.", |it| it.cache.copied_pages),
    ("cache_bytes", "Memory taken by pages.", |it| it.cache.cache_bytes),
];

/// What SQL waits for the engine to do.
#[derive(Clone, Copy)]
pub(super) enum Cause {
    Snapshot,
    Read,
    Scan,
    Lock,
    TableLock,
    Commit,
    Sequence,
}

impl Cause {
    const NAMES: [&str; 7] =
        ["snapshot", "read", "scan", "lock", "table_lock", "commit", "sequence"];

    pub fn of(request: &Request) -> Cause {
        match request {
            Request::Snapshot => Cause::Snapshot,
            Request::Guess
            | Request::Sample { .. }
            | Request::Read { .. }
            | Request::ReadSome { .. }
            | Request::ReadLatest(_)
            | Request::Glance(_)
            | Request::Glimpse(_) => Cause::Read,
            Request::Scan(_) | Request::Attach(_) => Cause::Scan,
            Request::Lock { .. }
            | Request::LockFirst { .. }
            | Request::Unlock(_)
            | Request::Weaken(_)
            | Request::Reserve { .. }
            | Request::Acquire(_)
            | Request::LeaveChains
            | Request::Unfollow
            | Request::LetGo
            | Request::Accompany(_)
            | Request::LockFor(_) => Cause::Lock,
            Request::TableLock { .. } => Cause::TableLock,
            Request::Commit(_) => Cause::Commit,
            Request::DrawEarly(_) | Request::DiscardDraw | Request::Sequence(..) => Cause::Sequence,
        }
    }
}

/// What a shard counts across its incarnations.
#[derive(Clone, Default)]
pub(super) struct Tally {
    waits: [Histogram; Cause::NAMES.len()],
    errors: BTreeMap<&'static str, u64>,
    /// The sums of `COUNTERS` over incarnations that have ended.
    earlier: [u64; COUNTERS.len()],
    removals: u64,
}

impl Tally {
    pub fn record(&mut self, cause: Cause, waited: Duration, error: Option<&EngineError>) {
        self.waits[cause as usize].record(waited);
        if let Some(error) = error {
            *self.errors.entry(error.sqlstate()).or_default() += 1;
        }
    }

    fn add(&mut self, other: &Tally) {
        self.waits.iter_mut().zip(&other.waits).for_each(|(waits, more)| waits.add(more));
        for (code, count) in &other.errors {
            *self.errors.entry(code).or_default() += count;
        }
        self.earlier.iter_mut().zip(other.earlier).for_each(|(sum, more)| *sum += more);
        self.removals = self.removals.max(other.removals);
    }

    pub fn collect(&mut self, shard: &mut Shard) {
        if let Some(metrics) = shard.poll_final_metrics() {
            self.removals += 1;
            for (sum, (_, _, read)) in self.earlier.iter_mut().zip(COUNTERS) {
                *sum += read(&metrics);
            }
        }
    }
}

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Sessions {
    pub sessions: Vec<Session>,
    /// At this node's pages and table locks, whichever node the transactions run on.
    pub lock_waits: Vec<Wait>,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Session {
    pub activity: Activity,
    /// What it is waiting for the engine to do, and for how long so far.
    pub wait: Option<(String, Duration)>,
}

/// The name, help and value of each number without labels. Counters' names end in `_total`.
type Numbers = Vec<(&'static str, &'static str, u64)>;

impl Process {
    pub(super) async fn answer(self: Arc<Self>, mut link: Link) {
        let Ok(Question::Node(question)) = link.receiver.message().await else { return };
        match question {
            ForNode::Status => admin::answer(link, &self.status()).await,
            ForNode::HotPages => {
                let pages = self.ask_each(|node| node.hot_pages(now())).concat();
                admin::answer(link, &pages).await;
            }
            ForNode::QueuedRows => {
                admin::answer(link, &self.ask_each(|node| node.queued_rows()).concat()).await
            }
            ForNode::Sessions => admin::answer(link, &self.sessions()).await,
            ForNode::Signal(signal) => {
                admin::answer(link, &self.clients.sessions().deliver(&signal)).await;
            }
            ForNode::Inquiry(inquiry) => {
                admin::answer(link, &self.clients.sessions().answer(inquiry)).await;
            }
            ForNode::Locks => {
                let uses = self.ask_each(|node| node.table_lock_uses()).into_iter().flatten();
                admin::answer(link, &(self.sessions(), Vec::from_iter(uses))).await;
            }
            ForNode::Drain => {
                self.drain_requested.notify_one();
                admin::answer(link, &()).await;
            }
        }
    }

    /// Offers a signal to every member. Only one has the session, and silent ones don't delay it.
    pub(super) async fn carry_signal(self: Arc<Self>, signal: Signal) -> Delivery {
        let members = self.view().members;
        let offers = members.iter().map(|member| {
            admin::ask_node(&member.peer_address, &self.secret, ForNode::Signal(signal.clone()))
        });
        let mut answers: FuturesUnordered<_> = offers.collect();
        while let Some(answer) = answers.next().await {
            if let Ok(delivery @ (Delivery::Done | Delivery::Forbidden)) = answer {
                return delivery;
            }
        }
        Delivery::NoSuchSession
    }

    /// The answers of the shards that have joined.
    pub(super) fn ask_each<T>(&self, ask: impl Fn(&mut LiveShard) -> T) -> Vec<T> {
        let answers = self.hubs.iter().map(|hub| hub.core.lock().shard.live_mut().map(&ask));
        answers.flatten().collect()
    }

    pub(super) fn sessions(&self) -> Sessions {
        let idle = |activity| Session { activity, wait: None };
        let mut sessions: Vec<_> =
            self.clients.sessions().activities().into_iter().map(idle).collect();
        for hub in &self.hubs {
            let (core, now) = (hub.core.lock(), now());
            for Session { activity, wait } in &mut sessions {
                if let Some((cause, since)) =
                    activity.transaction.and_then(|it| core.request_of(it))
                {
                    *wait = Some((Cause::NAMES[cause as usize].to_owned(), now - since));
                }
            }
        }
        Sessions { sessions, lock_waits: self.ask_each(|node| node.waits().to_vec()).concat() }
    }

    /// Summed over the shards.
    fn numbers(&self) -> (Numbers, Tally) {
        let (mut tally, mut all_metrics) = (Tally::default(), Vec::new());
        let mut sent = Vec::new();
        for hub in &self.hubs {
            let core = &mut *hub.core.lock();
            core.tally.collect(&mut core.shard);
            tally.add(&core.tally);
            all_metrics.extend(core.shard.live().map(LiveShard::metrics));
            sent.push(core.outbox.counters);
        }
        let earlier = tally.earlier.into_iter().chain(std::iter::repeat(0));
        let sum = |(&(name, help, read), earlier): (&Metric, u64)| {
            (name, help, earlier + all_metrics.iter().map(read).sum::<u64>())
        };
        let mut numbers: Numbers = COUNTERS.iter().chain(GAUGES).zip(earlier).map(sum).collect();
        let view = self.view();
        let sent = |read: fn(&Counters) -> u64| sent.iter().map(read).sum();
        numbers.extend([
            ("borrowed_rounds_total", "Rounds that siblings made.", sent(|it| it.borrowed_rounds)),
            ("peer_sent_bytes_total", "Bytes sent to other nodes.", sent(|it| it.peer_bytes)),
            ("peer_sent_frames_total", "Frames sent to other nodes.", sent(|it| it.peer_frames)),
            ("sibling_frames_total", "Frames between its threads.", sent(|it| it.sibling_frames)),
            (
                "link_writes_total",
                "Writes to peers and stores, each a batch.",
                sent(|it| it.writes),
            ),
            (
                "relayed_frames_total",
                "Frames sent by way of the relay.",
                sent(|it| it.relayed_frames),
            ),
            ("removals_total", "Incarnations of this process that have ended.", tally.removals),
            ("connections", "SQL clients.", self.clients.connections() as u64),
            (
                "admits_cleartext",
                "Whether clients on other machines may log in without TLS.",
                self.admits_cleartext.load(Ordering::Relaxed).into(),
            ),
            ("cache_limit_bytes", "--cache-mib.", (self.options.cache_mib.get() as u64) << 20),
            ("epoch", "Rises with each change of members.", view.epoch.0.into()),
            ("era", "The last epoch that evicted a node.", view.era.0.into()),
            ("members", "Nodes in the cluster.", view.members.len() as u64),
        ]);
        (numbers, tally)
    }

    fn status(&self) -> NodeStatus {
        let ((numbers, tally), view) = (self.numbers(), self.view());
        let statuses = self.ask_each(|node| node.status(now()));
        NodeStatus {
            name: self.options.name.clone(),
            newest_format: *self.secret.formats().end(),
            incarnation: self.ask_each(|node| node.incarnation()).into_iter().min(),
            epoch: view.epoch,
            obstacle: self.obstacle(),
            is_coordinator: statuses.iter().any(|status| status.is_coordinator),
            lease_left: statuses.iter().map(|status| status.lease_left).min().unwrap_or_default(),
            stores: self.options.cluster.stores.len(),
            uptime: self.started.elapsed(),
            processor_time: process::processor_time(),
            time_without_a_core: process::time_without_a_core(),
            threads: self.hubs.len(),
            metrics: numbers.into_iter().map(|(name, _, value)| (name.to_owned(), value)).collect(),
            waits: Cause::NAMES.map(str::to_owned).into_iter().zip(tally.waits).collect(),
            lock_waits: self.ask_each(|node| node.waits().to_vec()).concat(),
            sent_bytes: self.sent_bytes(),
        }
    }

    fn sent_bytes(&self) -> Vec<(Incarnation, u64)> {
        let mut sent = BTreeMap::new();
        for (to, bytes) in self.hubs.iter().flat_map(|it| it.core.lock().outbox.sent_bytes.clone())
        {
            *sent.entry(to).or_default() += bytes;
        }
        sent.into_iter().collect()
    }
}

impl Monitored for Process {
    fn obstacle(&self) -> Option<String> {
        if self.is_draining.load(Ordering::Relaxed) {
            return Some("it is shutting down".to_owned());
        }
        let of_lease = self.supervisor.lock().obstacle(now());
        let of_shard = |hub: &Arc<Hub>| hub.input(|core, now| core.shard.obstacle(now));
        of_lease.or_else(|| self.hubs.iter().find_map(of_shard))
    }

    fn export(&self, metrics: &mut Exposition) {
        let (numbers, tally) = self.numbers();
        for (name, help, value) in numbers {
            match name.ends_with("_total") {
                true => metrics.counter(name, help, value),
                false => metrics.gauge(name, help, value),
            }
        }
        let errors = tally.errors.into_iter().map(|(code, count)| (("sqlstate", code), count));
        metrics.counters("engine_errors_total", "Requests of SQL that the engine failed.", errors);
        let causes = Cause::NAMES.map(|cause| ("cause", cause));
        let help = "How long SQL waited for the engine, by what it had asked for.";
        metrics.histograms("wait_seconds", help, causes.into_iter().zip(tally.waits));
    }
}
