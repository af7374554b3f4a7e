//! What a node says about itself: to monitoring, to tools and to other nodes.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures_util::stream::{FuturesUnordered, StreamExt};
use serde::{Deserialize, Serialize};
use tidepool_base::Shortcuts;
use tidepool_net::{Link, now};
use tidepool_node::{LiveShard, Wait};
use tidepool_pgwire::{Activity, Delivery, Signal};

use super::hub::Hub;
use super::state::Process;
use super::tally::{COUNTERS, Cause, GAUGES, Metric, Tally};
use crate::admin::{self, ForNode, Question};
use crate::http::Monitored;
use crate::metrics::Exposition;
use crate::program::Readiness;
use crate::{NodeStatus, process};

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
            ForNode::Drain => admin::answer(link, &self.drain_if_another_stays().await).await,
            ForNode::TurnShortcuts(changes) => {
                let turned = Shortcuts::turn_for_process(&changes).map(|it| it.to_string());
                if !changes.is_empty() {
                    tracing::info!(?turned, "asked to turn shortcuts");
                }
                admin::answer(link, &turned.map_err(|error| error.to_string())).await;
            }
            ForNode::Expect(build) => {
                let found = self.options.programs.find_and_rehearse(build).await;
                admin::answer(link, &Readiness::of(&found)).await;
            }
            ForNode::HurryCheckpoints => admin::answer(link, &self.hurry_checkpoints()).await,
            ForNode::IsStaying => admin::answer(link, &self.is_staying()).await,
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

    pub(super) fn sessions(&self) -> Sessions {
        let idle = |activity| Session { activity, wait: None };
        let mut sessions: Vec<_> =
            self.clients.sessions().activities().into_iter().map(idle).collect();
        for hub in &self.hubs {
            let (core, now) = (hub.core.lock(), now());
            for Session { activity, wait } in &mut sessions {
                if let Some((cause, since)) =
                    activity.transaction.and_then(|it| core.request_of(it))
                    && !activity.transaction.is_some_and(|it| core.shard.may_be_sent_back(it))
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
        let (mut sent, mut borrowed_rounds) = (self.shared.outbox.counters(), 0);
        for hub in &self.hubs {
            let core = &mut *hub.core.lock();
            core.tally.collect(&mut core.shard);
            tally.add(&core.tally);
            all_metrics.extend(core.shard.live().map(LiveShard::metrics));
            sent.writes += core.writes;
            borrowed_rounds += core.borrowed_rounds;
        }
        let earlier = tally.earlier.iter().copied().chain(std::iter::repeat(0));
        let sum = |(&(name, help, read), earlier): (&Metric, u64)| {
            (name, help, earlier + all_metrics.iter().map(read).sum::<u64>())
        };
        let mut numbers: Numbers = COUNTERS.iter().chain(GAUGES).zip(earlier).map(sum).collect();
        let view = self.view();
        let admissions = self.hubs.iter().map(|hub| *hub.vitals.demand.lock());
        let (queued, queueing, given_up) = admissions.fold((0, 0, 0), |sum, it| {
            (sum.0 + it.queued as u64, sum.1 + it.waited.as_micros() as u64, sum.2 + it.given_up)
        });
        let is_demoted = self.supervisor.lock().is_demoted(now());
        let prepared = *self.prepared.lock();
        let stopped_ways_back = self.ways_back.lock().stopped;
        let way_back_lag = self.ways_back.lock().lag_seconds();
        let spool = *self.spool.lock();
        numbers.extend([
            (
                crate::status::SPOOL_BYTES,
                "Commits that wait for a backup, in one copy.",
                spool.bytes,
            ),
            (crate::status::SPOOL_PERCENT, "Of the budget for those.", spool.percent),
            (
                crate::status::SPOOL_STANDSTILL,
                "How long an archive has not moved.",
                spool.standstill_seconds,
            ),
            (crate::status::ARCHIVE_GAPS, "Archives whose commits have been given up.", spool.gaps),
            (
                crate::status::SITE_CLOSED,
                "1 while a paired first site takes no writes.",
                self.is_site_closed().into(),
            ),
            ("queued_transactions", "Transactions that overload keeps from beginning.", queued),
            ("admission_wait_microseconds_total", "Transactions' waits to begin.", queueing),
            (
                "admission_given_up_total",
                "Transactions whose clients gave up while they waited to begin.",
                given_up,
            ),
            ("borrowed_rounds_total", "Rounds that siblings made.", borrowed_rounds),
            ("peer_sent_bytes_total", "Bytes sent to other nodes.", sent.peer_bytes),
            ("peer_sent_frames_total", "Frames sent to other nodes.", sent.peer_frames),
            ("link_writes_total", "Writes to peers and stores, each a batch.", sent.writes),
            ("relayed_frames_total", "Frames sent by way of the relay.", sent.relayed_frames),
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
            (
                "demoted",
                "Whether it has lost its share, for being slow or for flapping.",
                is_demoted.into(),
            ),
            (
                "prepared_transactions",
                "In the cluster, as its coordinator counts them.",
                prepared.count,
            ),
            (
                crate::status::OLDEST_PREPARED,
                "The age of the oldest of those.",
                prepared.oldest_seconds,
            ),
            (
                crate::status::STOPPED_WAYS_BACK,
                "Those whose slot is lost, gone, or not read.",
                stopped_ways_back,
            ),
            (crate::status::WAY_BACK_LAG, "How far the hindmost way back is behind.", way_back_lag),
            ("members", "Nodes in the cluster.", view.members.len() as u64),
        ]);
        (numbers, tally)
    }

    fn status(&self) -> NodeStatus {
        let ((mut numbers, tally), view) = (self.numbers(), self.view());
        numbers.push((crate::status::RELOAD_FAILED, "", self.has_reload_failed().into()));
        let mut sent_bytes = Vec::from_iter(self.shared.outbox.counters().sent_bytes);
        sent_bytes.sort_unstable();
        let statuses = self.ask_each(|node| node.status(now()));
        let missed_by = |hub: &Arc<Hub>| hub.input(|core, now| core.shard.missed_stores(now));
        NodeStatus {
            name: self.options.name.clone(),
            peers: self.shared.outbox.peer_reports(),
            build: crate::this_build(),
            newest_format: tidepool_base::Format::NEWEST,
            incarnation: self.ask_each(|node| node.incarnation()).into_iter().min(),
            epoch: view.epoch,
            obstacle: self.obstacle(),
            is_coordinator: statuses.iter().any(|status| status.is_coordinator),
            lease_left: statuses.iter().map(|status| status.lease_left).min().unwrap_or_default(),
            zone: self.options.zone.clone(),
            uptime: self.started.elapsed(),
            processor_time: process::processor_time(),
            time_without_a_core: process::time_without_a_core(),
            threads: self.hubs.len(),
            metrics: numbers.into_iter().map(|(name, _, value)| (name.to_owned(), value)).collect(),
            waits: Cause::NAMES.map(str::to_owned).into_iter().zip(tally.waits).collect(),
            lock_waits: self.ask_each(|node| node.waits().to_vec()).concat(),
            sent_bytes,
            missed_stores: self.hubs.iter().flat_map(missed_by).collect(),
        }
    }
}

impl Monitored for Process {
    fn obstacle(&self) -> Option<String> {
        if self.is_draining.load(Ordering::Relaxed) {
            return Some("it is shutting down".to_owned());
        }
        let of_lease = self.supervisor.lock().obstacle(now());
        let of_shard = |hub: &Arc<Hub>| hub.input(|core, now| core.shard.obstacle(now));
        let demotion = self.supervisor.lock().demotion();
        of_lease.or(demotion).or_else(|| self.hubs.iter().find_map(of_shard))
    }

    fn is_winding_down(&self) -> bool {
        let supervisor = self.supervisor.lock();
        supervisor.obstacle(now()).is_none()
            && (self.is_draining.load(Ordering::Relaxed) || supervisor.demotion().is_some())
    }

    fn is_changing_programs(&self) -> bool {
        !*self.door_is_open.borrow() && self.is_staying()
    }

    fn has_reload_failed(&self) -> bool {
        tidepool_net::has_reload_of_secrets_failed() || self.clients.has_reload_failed()
    }

    fn export(&self, metrics: &mut Exposition) {
        let (numbers, mut tally) = self.numbers();
        // An alert goes by its increase, which the first sample of a series does not have.
        tally.errors.entry("08007").or_default();
        for (name, help, value) in numbers {
            match name.ends_with("_total") {
                true => metrics.counter(name, help, value),
                false => metrics.gauge(name, help, value),
            }
        }
        let errors = tally.errors.into_iter().map(|(code, count)| (("sqlstate", code), count));
        metrics.counters("engine_errors_total", "Requests of SQL that the engine failed.", errors);
        let expiries = self.clients.expiries().map(|(of, time)| (("of", of), time.as_secs()));
        let help = "When the first of the certificates or revocation lists in use expires.";
        metrics.gauges("certificate_expiry_timestamp_seconds", help, expiries);
        let causes = Cause::NAMES.map(|cause| ("cause", cause));
        let help = "How long SQL waited for the engine, by what it had asked for.";
        metrics.histograms("wait_seconds", help, causes.into_iter().zip(tally.waits));
    }
}
