//! Keeping a paired site closed while the other site may have taken over.
//!
//! **Invariant:** a node of a paired first site takes writes only if it has been cleared since its last [`Doubt`]: by a peer or a
//! predecessor that takes them, by an operator, or by a backup that has added to the place since. None of this needs a write.

use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use tidepool_base::{Epoch, Moment};
use tidepool_catalog::{Errand, pairing_row, standby_mark};
use tidepool_net::now;
use tidepool_node::Supervisor;
use tidepool_pgwire::Clearance;
use tidepool_txn::{Engine, closed_mark};
use tokio::time::{Instant, sleep, timeout};

use super::standby::end_stale_sessions;
use super::state::Process;
use crate::admin::ask_member;
use crate::error::Outcome;
use crate::task::Task;

const RETRY: Duration = Duration::from_millis(5);
const ASKING_INTERVAL: Duration = Duration::from_millis(100);
const PEER_PATIENCE: Duration = Duration::from_millis(500);
/// Sessions wait for this long, in which a backup that runs will have spoken.
const LOGIN_PATIENCE: Duration = Duration::from_secs(5);
/// A clearance outlasts this long without a lease: more than an election or a store's restart takes.
const STANDSTILL: Duration = Duration::from_secs(3);
/// The same for each of the two programs in a rollout, between which no node has a lease.
const ROLLOUT_STANDSTILL: Duration = Duration::from_secs(20);

#[derive(Clone, Copy)]
pub(super) enum Doubt {
    Start,
    /// The node has long had no lease, since some time in that epoch.
    Standstill(Epoch),
    /// A tool has seen another site's claim. A peer that is still cleared has only missed that.
    Claim,
}

/// What a node's [`Clearance`] rests on. That is changed only while this is locked.
pub(super) struct Standing {
    doubt: Doubt,
    /// Tells whether another has come meanwhile.
    doubts: u64,
    /// No other site had taken over when this epoch began.
    cleared_through: Option<Epoch>,
    /// Unless the node gets a lease before.
    lapses_at: Moment,
    longest_standstill: Duration,
    last_leased: Epoch,
}

impl Standing {
    pub fn new() -> Standing {
        Standing {
            doubt: Doubt::Start,
            doubts: 0,
            cleared_through: None,
            lapses_at: now() + ROLLOUT_STANDSTILL,
            longest_standstill: STANDSTILL,
            last_leased: Epoch::default(),
        }
    }

    pub fn clear(&mut self, epoch: Epoch) {
        self.cleared_through = self.cleared_through.max(Some(epoch));
    }

    pub fn expect_rollout(&mut self) {
        self.longest_standstill = ROLLOUT_STANDSTILL;
    }
}

/// Runs for ever.
pub(super) async fn keep(process: Arc<Process>, engine: Rc<dyn Engine>) {
    loop {
        match process.clients.sessions().clearance() {
            Clearance::Given => process.doubted.notified().await,
            _ => settle(&process, &engine).await,
        }
    }
}

/// Returns once the node is cleared, or has another doubt.
async fn settle(process: &Process, engine: &Rc<dyn Engine>) {
    let Standing { doubt, doubts, .. } = *process.standing.lock();
    let present = loop {
        match epoch_in_doubt(engine).await {
            Ok(epoch) => break epoch,
            Err(_) => sleep(RETRY).await,
        }
    };
    // A word about an epoch that began before the standstill may be as old as that.
    let mut spent = match doubt {
        Doubt::Standstill(last) => present.filter(|&it| it <= last),
        _ => None,
    };
    let needed = spent.map(|it| Epoch(it.0 + 1)).or(present);
    let (sessions, began) = (process.clients.sessions(), Instant::now());
    let was_withheld = loop {
        let is_cleared = needed <= process.standing.lock().cleared_through
            || !matches!(doubt, Doubt::Claim) && process.has_cleared_peer().await;
        {
            let (standing, before) = (process.standing.lock(), sessions.clearance());
            if standing.doubts != doubts {
                return;
            } else if is_cleared {
                sessions.set_clearance(Clearance::Given);
                break before == Clearance::Withheld;
            } else if began.elapsed() > LOGIN_PATIENCE && before == Clearance::Awaited {
                process.withhold();
            }
        }
        if let Some(epoch) = spent
            && let Ok(Ok(())) = timeout(PEER_PATIENCE, process.operator().skip_epochs(epoch)).await
        {
            spent = None;
        }
        sleep(ASKING_INTERVAL).await;
    };
    let review = async || end_stale_sessions(process, Errand::begin(engine)?).await;
    while was_withheld && review().await.is_err() {
        sleep(RETRY).await;
    }
}

/// `None` unless it is a paired site that would take writes.
async fn epoch_in_doubt(engine: &Rc<dyn Engine>) -> Outcome<Option<Epoch>> {
    let errand = Errand::begin(engine)?;
    if errand.read(pairing_row(), None).await?.is_none() {
        return Ok(None);
    }
    let mark = errand.read(standby_mark(), None).await?;
    let is_standby = mark.is_some_and(|it| it != closed_mark());
    Ok(Some(errand.snapshot().await?.epoch()).filter(|_| !is_standby))
}

impl Process {
    pub(super) fn is_site_closed(&self) -> bool {
        *self.is_closed.lock() || self.clients.sessions().clearance() == Clearance::Withheld
    }

    pub(super) fn is_cleared(&self) -> bool {
        let standing = self.standing.lock();
        now() <= standing.lapses_at && self.clients.sessions().clearance() == Clearance::Given
    }

    /// Comes before the shards hear of a lease.
    pub(super) fn note_lease(&self, supervisor: &Supervisor) {
        let (now, until) = (now(), supervisor.lease_until());
        if now < until {
            let standing = &mut *self.standing.lock();
            if now > standing.lapses_at {
                self.take_doubt(standing, Doubt::Standstill(standing.last_leased));
            }
            standing.lapses_at = until + standing.longest_standstill;
            standing.last_leased = supervisor.cluster().view.epoch;
        }
    }

    pub(super) fn hear_of_claim(&self) {
        self.take_doubt(&mut self.standing.lock(), Doubt::Claim);
    }

    fn take_doubt(&self, standing: &mut Standing, doubt: Doubt) {
        (standing.doubt, standing.cleared_through) = (doubt, None);
        standing.doubts += 1;
        let sessions = self.clients.sessions();
        match (sessions.clearance(), doubt) {
            (Clearance::Withheld, _) => {}
            (_, Doubt::Claim) => self.withhold(),
            _ => sessions.set_clearance(Clearance::Awaited),
        }
        sessions.doubt_role();
        self.doubted.notify_one();
    }

    fn withhold(&self) {
        tracing::error!(
            "taking no writes until the backup has seen that no other site has taken over"
        );
        self.clients.sessions().set_clearance(Clearance::Withheld);
        self.clients.sessions().end_stale(true);
    }

    async fn has_cleared_peer(&self) -> bool {
        let members = self.view().members;
        let peers = members.iter().filter(|it| it.name != self.options.name);
        let answers =
            join_all(peers.map(|it| ask_member(it, &self.secret, Task::IsCleared, PEER_PATIENCE)));
        answers.await.into_iter().any(|it| matches!(it, Ok(Ok::<_, String>(true))))
    }
}
