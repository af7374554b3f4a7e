//! Rates, and what limits them, from two readings of the cluster's counters.

use std::collections::BTreeMap;
use std::time::{Duration, SystemTime};

use serde::Serialize;
use tidepool_base::StoreId;
use tidepool_base::control::Member;
use tidepool_server::{
    ClusterOptions, ClusterStatus, Health, Lane, Milestone, NodeStatus, Operator, Reached,
    ServerError, StoreStatus, cluster_status,
};

const DEAD: &str = "dead";
pub(crate) const DEMOTED: &str = "demoted";
const INTERVAL: Duration = Duration::from_secs(1);
/// A node that uses this share of its threads' time has no more to give.
const BUSY: f64 = 0.85;
const CROWDED: f64 = 0.15;
/// Several times what a sync and a round trip should take.
const SLOW_LOG_MS: f64 = 8.0;
/// A row is the limit if so many wait for it, and they are this share of all who wait for anything.
const LONG_QUEUE: (u32, f64) = (3, 0.25);

/// A node is named as the limit if its answers take this long, and so many times as long as the fastest one's.
const SLOW_NODE_MS: f64 = 10.0;
const SLOW_NODE_RATIO: f64 = 4.0;

/// All rates are for a second.
#[derive(Debug, Serialize)]
pub struct Overview {
    /// In milliseconds since 1970.
    pub time: u64,
    pub cluster: Option<String>,
    pub format: Option<u8>,
    /// That of the nodes.
    pub build: Option<String>,
    /// The processes that know a newer one, and that `tidepool upgrade` therefore does not wait for.
    pub ready_to_upgrade: Vec<String>,
    pub epoch: u32,
    /// The last epoch that began with a recovery.
    pub era: u32,
    #[serde(flatten)]
    pub health: Health,
    pub commits: f64,
    pub commit_p50_ms: f64,
    pub commit_p99_ms: f64,
    /// How many transactions were waiting on average, by what for.
    pub waiting: BTreeMap<String, f64>,
    pub limit: String,
    /// How old the newest moment is that can be restored from a backup, in seconds.
    pub restorable_age: Option<f64>,
    /// How far behind the first site it is, in seconds, if it is a standby.
    pub standby_lag: Option<f64>,
    /// The nodes that let clients on other machines log in without TLS.
    pub admit_cleartext: Vec<String>,
    pub nodes: Vec<Node>,
    pub stores: Vec<Store>,
}

#[derive(Debug, Default, Serialize)]
pub struct Node {
    pub name: String,
    pub incarnation: u32,
    pub sql: String,
    pub http: String,
    pub state: &'static str,
    #[serde(skip)]
    pub(crate) is_evicted: bool,
    pub serves_timestamps: bool,
    pub connections: u64,
    pub commits: f64,
    pub commit_p99_ms: f64,
    /// How long most other nodes wait for its answers.
    pub round_trip_ms: f64,
    /// How many of its commits were waiting for the stores to sync them, on average.
    pub waiting_for_log: f64,
    /// The share of its threads' time.
    pub processor: f64,
    /// The share of that time in which they were ready to run, but had no core.
    pub without_a_core: f64,
    pub cache_bytes: u64,
    pub cache_limit_bytes: u64,
    pub page_transfers: f64,
    pub store_reads: f64,
    pub lock_waits: usize,
    /// Whether the log of one of its threads is no longer being trimmed.
    pub has_stuck_log: bool,
    /// To each node, in the order of the overview's.
    pub sent_bytes: Vec<f64>,
}

#[derive(Debug, Default, Serialize)]
pub struct Store {
    pub name: String,
    pub address: String,
    pub zone: Option<String>,
    pub state: &'static str,
    pub leads: bool,
    pub votes: bool,
    /// How many the map gives it.
    pub log_slices: usize,
    pub page_slices: usize,
    /// In cores.
    pub processor: f64,
    pub disk_bytes: u64,
    pub free_bytes: u64,
    pub written_bytes: f64,
    pub log_syncs: f64,
}

/// One process's two readings. There is none for a process that restarted between them.
struct Readings<'a, Status> {
    before: &'a Status,
    after: &'a Status,
    seconds: f64,
}

impl<'a, Status> Readings<'a, Status> {
    fn of(
        earlier: impl IntoIterator<Item = &'a Reached<Status>>,
        later: &'a Reached<Status>,
        uptime: fn(&Status) -> Duration,
    ) -> Option<Self> {
        let before =
            earlier.into_iter().find(|it| it.address == later.address)?.status.as_ref().ok()?;
        let after = later.status.as_ref().ok()?;
        let seconds = uptime(after).checked_sub(uptime(before))?.as_secs_f64();
        Some(Readings { before, after, seconds })
    }

    fn rate(&self, count: impl Fn(&Status) -> f64) -> f64 {
        (count(self.after) - count(self.before)).max(0.0) / self.seconds
    }
}

/// How many commits took up to each number of milliseconds, and more than the one before.
#[derive(Default)]
struct CommitTimes(BTreeMap<Duration, u64>);

impl CommitTimes {
    fn add(&mut self, node: &Readings<'_, NodeStatus>) {
        let [before, after] = [node.before, node.after].map(|it| it.waits["commit"].buckets());
        for ((bound, before), (_, after)) in before.zip(after) {
            *self.0.entry(bound.unwrap_or(Duration::from_secs(60))).or_default() +=
                after.saturating_sub(before);
        }
    }

    /// Interpolated within its bucket, as Prometheus does.
    fn milliseconds(&self, quantile: f64) -> f64 {
        let mut wanted = quantile * self.0.values().sum::<u64>() as f64;
        let mut lower = Duration::ZERO;
        for (&upper, &count) in &self.0 {
            if count > 0 && wanted <= count as f64 {
                return (lower + (upper - lower).mul_f64(wanted / count as f64)).as_secs_f64()
                    * 1e3;
            }
            (wanted, lower) = (wanted - count as f64, upper);
        }
        0.0
    }
}

impl Overview {
    /// Takes a second, and longer if some process does not answer.
    pub async fn take(options: &ClusterOptions) -> Result<Overview, ServerError> {
        let later = async {
            tokio::time::sleep(INTERVAL).await;
            cluster_status(options).await
        };
        let (before, after) = tokio::try_join!(cluster_status(options), later)?;
        let mut overview = Overview::between(&before, &after);
        // Each of these makes queues for rows too.
        let is_ailing = overview.has_stuck_log()
            || overview.has_slow_log()
            || !overview.slow_nodes().is_empty();
        if overview.health.is_up && !is_ailing {
            // It takes a read of the catalog, and the rest of the report must not depend on that.
            let found = tokio::time::timeout(INTERVAL, overview.find_hot_row(options)).await;
            overview.limit = found.ok().flatten().unwrap_or(overview.limit);
        }
        Ok(overview)
    }

    async fn find_hot_row(&self, options: &ClusterOptions) -> Option<String> {
        let (operator, (least, share)) = (Operator::new(options.clone()).ok()?, LONG_QUEUE);
        let least = least.max((share * self.waiting.values().sum::<f64>()) as u32);
        let row = operator.longest_queue().await.ok()?.filter(|row| row.waiters >= least)?;
        let names = operator.inventory().await.ok()?.names;
        let (name, why) = (names.get(&row.tree)?.escape_debug(), row.obstacle.describe());
        Some(format!("a hot row of {name}, for which {} transactions wait: {why}", row.waiters))
    }

    fn slow_nodes(&self) -> Vec<String> {
        let timed = || self.nodes.iter().filter(|it| it.state != DEMOTED && it.round_trip_ms > 0.0);
        let fastest_ms = timed().map(|it| it.round_trip_ms).fold(f64::MAX, f64::min);
        let slow =
            timed().filter(|it| it.round_trip_ms >= SLOW_NODE_MS.max(SLOW_NODE_RATIO * fastest_ms));
        Vec::from_iter(slow.map(|it| format!("{} ({:.0} ms)", it.name, it.round_trip_ms)))
    }

    fn has_stuck_log(&self) -> bool {
        self.nodes.iter().any(|it| it.has_stuck_log)
    }

    /// How many commits were waiting for the log, and how many milliseconds each did.
    fn waits_for_log(&self) -> (f64, f64) {
        let count = self.nodes.iter().map(|node| node.waiting_for_log).sum::<f64>();
        (count, 1e3 * count / self.commits.max(1.0))
    }

    fn has_slow_log(&self) -> bool {
        let (count, log_ms) = self.waits_for_log();
        log_ms >= SLOW_LOG_MS && count > self.waiting.values().sum::<f64>() / 2.0
    }

    pub(crate) fn between(before: &ClusterStatus, after: &ClusterStatus) -> Overview {
        let (mut times, mut waiting) = (CommitTimes::default(), BTreeMap::new());
        let mut nodes = Vec::new();
        for (member, reached) in after.view.members.iter().zip(&after.nodes) {
            let mut node = Node {
                state: match &reached.status {
                    _ if member.is_demoted() => DEMOTED,
                    Err(_) => "unreachable",
                    Ok(_) if member.is_leaving() => "leaving",
                    Ok(status) if status.obstacle.is_some() => "not serving",
                    Ok(_) => "serving",
                },
                round_trip_ms: round_trip_ms(member, after),
                ..Node::of(member)
            };
            if let Some(readings) = Readings::of(&before.nodes, reached, |status| status.uptime) {
                node.measure(&readings, after);
                times.add(&readings);
                for cause in readings.after.waits.keys() {
                    *waiting.entry(cause.clone()).or_default() += readings.rate(|status| {
                        status.waits.get(cause).map_or(0.0, |it| it.sum().as_secs_f64())
                    });
                }
            }
            nodes.push(node);
        }
        nodes.extend(after.dead.iter().map(|member| {
            let is_running = after.on_probation.iter().any(|it| it.name == member.name);
            Node {
                state: if is_running { DEMOTED } else { DEAD },
                is_evicted: true,
                ..Node::of(member)
            }
        }));
        let mut overview = Overview {
            time: SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64,
            cluster: after.cluster.map(|cluster| cluster.to_string()),
            format: after.format.map(|format| format.0),
            build: after.build.map(|build| build.to_string()),
            // Until there is a leader, a store that has restarted knows only the format of its last snapshot.
            ready_to_upgrade: (after.newest_formats().filter(|_| after.leader.is_some()))
                .filter_map(|(name, known)| (known? > after.format?).then_some(name))
                .collect(),
            epoch: after.view.epoch.0,
            era: after.view.era.0,
            health: after.health.clone(),
            commits: nodes.iter().fold(0.0, |sum, node| sum + node.commits),
            commit_p50_ms: times.milliseconds(0.5),
            commit_p99_ms: times.milliseconds(0.99),
            waiting,
            limit: String::new(),
            restorable_age: after.age_of(Milestone::Restorable).map(|age| age.as_secs_f64()),
            standby_lag: after.age_of(Milestone::Standby).map(|age| age.as_secs_f64()),
            admit_cleartext: (after.nodes.iter().flat_map(|node| &node.status))
                .filter(|node| node.metrics.get("admits_cleartext") == Some(&1))
                .map(|node| node.name.clone())
                .collect(),
            nodes,
            stores: after.stores.keys().map(|id| Store::between(before, after, *id)).collect(),
        };
        overview.sort_nodes();
        overview.limit = overview.find_limit();
        overview
    }

    /// By name, with `node10` after `node9`.
    fn sort_nodes(&mut self) {
        let mut order: Vec<_> = (0..self.nodes.len()).collect();
        order.sort_by_key(|&index| (self.nodes[index].name.len(), &self.nodes[index].name));
        let sorted = order.iter().map(|&index| {
            let node = std::mem::take(&mut self.nodes[index]);
            let sent_to = |&peer: &usize| node.sent_bytes.get(peer).copied().unwrap_or_default();
            Node { sent_bytes: order.iter().map(sent_to).collect(), ..node }
        });
        self.nodes = sorted.collect();
    }

    /// The first of the usual suspects that fits, in the order in which they hide each other.
    fn find_limit(&self) -> String {
        let sum = |of: fn(&Node) -> f64| self.nodes.iter().map(of).sum::<f64>();
        let busiest = self.nodes.iter().max_by(|a, b| a.processor.total_cmp(&b.processor));
        let longest = self.waiting.iter().max_by(|a, b| a.1.total_cmp(b.1));
        let (waiting, locked) =
            (self.waiting.values().sum::<f64>(), sum(|it| it.lock_waits as f64));
        let (reads, transfers) = (sum(|it| it.store_reads), sum(|it| it.page_transfers));
        let slow = self.slow_nodes();
        match (busiest, longest) {
            _ if self.health.is_read_only => "the stores are full".into(),
            _ if !self.health.is_up => "it is not serving".into(),
            _ if self.has_stuck_log() => {
                "logs that are not being trimmed, and stop commits when they are full: a page is \
                 not being written, or a backup is not moving on"
                    .into()
            }
            (Some(node), _) if node.processor >= BUSY => {
                format!(
                    "the processor of {}, which is {:.0}% busy",
                    node.name,
                    node.processor * 100.0
                )
            }
            (Some(node), _) if node.without_a_core >= CROWDED => {
                let percent = node.without_a_core * 100.0;
                format!(
                    "the machine of {}, which waits for a core {percent:.0}% of the time",
                    node.name
                )
            }
            _ if !slow.is_empty() => format!("the slow answers of {}", slow.join(" and ")),

            _ if self.has_slow_log() => {
                let (_, log_ms) = self.waits_for_log();

                format!("the stores' disks or network: a commit waits {log_ms:.0} ms for its log")
            }
            _ if locked > waiting / 4.0 => {
                format!(
                    "locks: {locked} lasting waits; see the views tidepool_lock_waits and tidepool_hot_pages"
                )
            }
            _ if waiting < 0.5 => "nothing: its clients are not asking for more".into(),
            _ if reads > self.commits.max(200.0) / 2.0 => {
                format!("cold or small caches: {reads:.0} pages a second are read from the stores")
            }
            _ if transfers > self.commits.max(200.0) / 2.0 => {
                format!("pages that travel: {transfers:.0} a second change hands")
            }
            (_, Some((cause, count))) => {
                format!("round trips: {count:.0} transactions at a time wait for a {cause}")
            }
            (_, None) => unreachable!("some are waiting"),
        }
    }
}

fn round_trip_ms(member: &Member, cluster: &ClusterStatus) -> f64 {
    let reports = cluster.nodes.iter().flat_map(|it| &it.status).flat_map(|it| &it.peers);
    let about_it = reports.filter(|it| it.peer == member.incarnation);
    let mut times = Vec::from_iter(about_it.filter_map(|it| it.round_trip));
    times.sort_unstable();
    times.get(times.len().saturating_sub(1) / 2).map_or(0.0, |it| it.as_secs_f64() * 1e3)
}

impl Node {
    fn of(member: &Member) -> Node {
        Node {
            name: member.name.clone(),
            incarnation: member.incarnation.0,
            sql: member.sql_address.clone(),
            http: member.http_address.clone(),
            ..Node::default()
        }
    }

    fn measure(&mut self, readings: &Readings<'_, NodeStatus>, cluster: &ClusterStatus) {
        let status = readings.after;
        let counter = |name: &str| readings.rate(|status| status.metrics[name] as f64);
        let mut times = CommitTimes::default();
        times.add(readings);
        self.serves_timestamps = status.is_coordinator;
        self.connections = status.metrics["connections"];
        self.commits = counter("commits_total");
        self.waiting_for_log = counter("log_wait_microseconds_total") / 1e6;
        self.commit_p99_ms = times.milliseconds(0.99);
        self.processor =
            readings.rate(|it| it.processor_time.as_secs_f64()) / status.threads as f64;
        self.without_a_core =
            readings.rate(|it| it.time_without_a_core.as_secs_f64()) / status.threads as f64;
        self.cache_bytes = status.metrics["cache_bytes"];
        self.cache_limit_bytes = status.metrics["cache_limit_bytes"];
        self.page_transfers = counter("page_transfers_total");
        self.store_reads = counter("page_reads_total");
        self.has_stuck_log = status.metrics["stuck_logs"] > 0;
        self.lock_waits = status.lock_waits.len();
        for peer in &cluster.view.members {
            self.sent_bytes.push(readings.rate(|status| {
                let sent = status.sent_bytes.iter().find(|(to, _)| *to == peer.incarnation);
                sent.map_or(0.0, |&(_, bytes)| bytes as f64)
            }));
        }
    }
}

impl Store {
    fn between(before: &ClusterStatus, after: &ClusterStatus, id: StoreId) -> Store {
        let reached = &after.stores[&id];
        let mut store = Store {
            name: format!("store {id}"),
            zone: after.map.store(id).and_then(|entry| entry.zone.clone()),
            address: reached.address.clone(),
            state: match &reached.status {
                Err(_) => "unreachable",
                Ok(status) if status.data.is_full() => "disk full",
                Ok(status) if status.obstacle().is_some() => "not ready",
                Ok(_) => "serving",
            },
            leads: after.leader == Some(id),
            votes: after.voters.as_ref().is_some_and(|voters| voters.contains(&id)),
            log_slices: after.map.seats_of(Lane::Log, id).count(),
            page_slices: after.map.seats_of(Lane::Page, id).count(),
            ..Store::default()
        };
        if let Some(readings) =
            Readings::of(before.stores.values(), reached, |status| status.uptime)
        {
            let data = &readings.after.data;
            store.processor = readings.rate(|status| status.processor_time.as_secs_f64());
            store.disk_bytes = data.logs.file_bytes + data.pages.file_bytes;
            store.free_bytes = readings.after.free_bytes;
            store.written_bytes = readings.rate(|StoreStatus { data, .. }| {
                (data.logs.counters.written_bytes + data.pages.counters.written_bytes) as f64
            });
            store.log_syncs = readings.rate(|status| status.data.logs.counters.syncs as f64);
        }
        store
    }
}
