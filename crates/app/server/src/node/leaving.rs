//! How a node leaves the cluster when it is told to stop.

use std::pin::pin;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures_util::stream::{FuturesUnordered, StreamExt};
use tidepool_base::control::Member;
use tidepool_net::now;
use tokio::time::{sleep, timeout};

use super::state::Process;
use crate::StopSignals;
use crate::admin::{ForNode, ask_node};

const POLL: Duration = Duration::from_millis(5);
/// How long a leaving node goes on without a lease, or without any page having been handed over.
const LEASE_PATIENCE: Duration = Duration::from_millis(500);
const HANDOVER_PATIENCE: Duration = Duration::from_secs(15);
/// How long a node that quits waits to hear that the others need not wait out its lease.
const FAREWELL: Duration = Duration::from_millis(300);
/// Less than the command waits for its answer.
const HEIR_PATIENCE: Duration = Duration::from_secs(1);
/// How long a balancer has to see `/ready` fail before logins do. The shipped HAProxy file asks every 250 ms.
const NOTICE: Duration = Duration::from_secs(1);

impl Process {
    /// It stops counting as staying before it asks the others. So of two that ask each other, at most one leaves.
    pub(super) async fn drain_if_another_stays(&self) -> bool {
        self.pending_drains.fetch_add(1, Ordering::SeqCst);
        if self.another_stays().await == Some(true) {
            self.is_draining.store(true, Ordering::SeqCst);
            self.drain_requested.notify_one();
        }
        self.pending_drains.fetch_sub(1, Ordering::SeqCst);
        self.is_draining.load(Ordering::SeqCst)
    }

    /// `None` if some have not answered in time.
    async fn another_stays(&self) -> Option<bool> {
        let members = self.view().members;
        let others = members.iter().filter(|member| member.name != self.options.name);
        let answers = FuturesUnordered::from_iter(
            others.map(|it| ask_node::<bool>(&it.peer_address, &self.secret, ForNode::IsStaying)),
        );
        let has_heir = answers.any(|answer| std::future::ready(matches!(answer, Ok(true))));
        timeout(HEIR_PATIENCE, has_heir).await.ok()
    }

    /// Serves on while pools move to other nodes, unless the whole cluster stops. Then lets open transactions finish.
    async fn part_with_clients(&self) {
        let seconds = |count: u16| Duration::from_secs(count.into());
        let until_none_stays = async {
            while self.another_stays().await != Some(false) {
                sleep(HEIR_PATIENCE / 4).await;
            }
        };
        let retiring = async {
            sleep(NOTICE).await;
            self.clients.retire(seconds(self.options.retire_seconds)).await;
        };
        tokio::select! {
            () = retiring => {}
            () = until_none_stays => {}
        }
        if let connections @ 1.. = self.clients.connections() {
            tracing::info!(connections, "closing the connections that no pool has retired");
        }
        self.clients.drain(seconds(self.options.drain_seconds)).await;
    }

    pub(super) fn is_staying(&self) -> bool {
        self.pending_drains.load(Ordering::SeqCst) == 0 && !self.is_draining.load(Ordering::SeqCst)
    }

    /// Lets open transactions finish and backups store them, and then hands the pages over. After another signal
    /// it only waits for the backups, and after a third for nothing.
    pub(super) async fn stop(&self, signals: &mut StopSignals) {
        tracing::info!(connections = self.clients.connections(), "draining");
        self.is_draining.store(true, Ordering::Relaxed);
        let is_hurried = tokio::select! {
            () = self.part_with_clients() => false,
            () = signals.next() => true,
        };
        let mut finishing = pin!(async {
            if is_hurried {
                self.clients.drain(Duration::ZERO).await;
            }
            self.await_backups().await;
        });
        let is_finished = !is_hurried
            && tokio::select! {
                () = &mut finishing => true,
                () = signals.next() => false,
            };
        if is_finished {
            tokio::select! {
                () = self.leave() => return,
                () = signals.next() => {}
            }
        }
        tracing::warn!("told again to stop, so not handing over");
        tokio::select! {
            () = finishing, if !is_finished => {}
            () = signals.next(), if !is_finished => tracing::warn!("not waiting for any backup"),
            else => {}
        }
    }

    async fn leave(&self) {
        match self.hand_over().await {
            Ok(()) => tracing::info!("left the cluster"),
            Err(trouble) => tracing::info!(
                "stopping without handing over, because {trouble}; its log has every commit"
            ),
        }
    }

    /// Goes on for as long as it gets anywhere. The error says why it didn't.
    async fn hand_over(&self) -> Result<(), &'static str> {
        self.supervisor.lock().start_leaving();
        let is_heir = |member: &Member| member.name != self.options.name && !member.is_leaving();
        let (mut fewest_pages, mut progressed, mut leased) = (u64::MAX, now(), now());
        loop {
            sleep(POLL).await;
            let pages = self.ask_each(|node| node.metrics().cache.owned_pages).into_iter().sum();
            let (supervisor, now) = (self.supervisor.lock(), now());
            if pages < fewest_pages {
                (fewest_pages, progressed) = (pages, now);
            }
            if supervisor.obstacle(now).is_none() {
                leased = now;
            }
            if supervisor.incarnation().is_none() && !supervisor.is_joining() {
                return Ok(());
            } else if !supervisor.cluster().view.members.iter().any(is_heir) {
                return Err("no other node is staying");
            } else if now - leased > LEASE_PATIENCE {
                return Err("the stores do not answer");
            } else if now - progressed > HANDOVER_PATIENCE {
                return Err("the other nodes are not taking its pages");
            }
        }
    }

    /// Leaves without handing over. The others recover as from a crash, only without the wait.
    pub(super) async fn quit(&self) {
        self.supervisor.lock().start_leaving();
        self.supervisor.lock().surrender(now());
        wait_at_most(FAREWELL, || self.supervisor.lock().has_left()).await;
    }
}

pub(super) async fn wait_at_most(patience: Duration, is_over: impl Fn() -> bool) {
    let deadline = tokio::time::Instant::now() + patience;
    while !is_over() && tokio::time::Instant::now() < deadline {
        tokio::time::sleep(POLL).await;
    }
}
