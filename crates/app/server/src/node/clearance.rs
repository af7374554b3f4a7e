//! Keeping a paired site closed after a full stop, in which the other site may have taken over.
//!
//! **Invariant:** a node of a paired first site takes writes only once a peer or a predecessor that takes them, an operator, or a backup
//! which has added to the place since the node joined, has cleared it.

use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use tidepool_base::Epoch;
use tidepool_catalog::{Errand, pairing_row, standby_mark};
use tidepool_pgwire::Clearance;
use tidepool_txn::{Engine, closed_mark};
use tokio::time::{Instant, sleep};

use super::standby::end_stale_sessions;
use super::state::Process;
use crate::admin::ask_member;
use crate::error::Outcome;
use crate::task::Task;

const RETRY: Duration = Duration::from_millis(5);
const ASKING_INTERVAL: Duration = Duration::from_millis(100);
const PEER_PATIENCE: Duration = Duration::from_millis(500);
/// Logins wait for this long, in which a backup that runs will have spoken.
const LOGIN_PATIENCE: Duration = Duration::from_secs(5);

/// Runs once, as the process starts.
pub(super) async fn obtain(process: Arc<Process>, engine: Rc<dyn Engine>) {
    if process.clients.sessions().clearance() == Clearance::Given {
        return;
    }
    let joined = loop {
        match epoch_in_doubt(&engine).await {
            Ok(epoch) => break epoch,
            Err(_) => sleep(RETRY).await,
        }
    };
    let (sessions, began) = (process.clients.sessions(), Instant::now());
    while joined > *process.cleared_through.lock() && !process.has_cleared_peer().await {
        if began.elapsed() > LOGIN_PATIENCE && sessions.clearance() == Clearance::Awaited {
            tracing::error!(
                "taking no writes until the backup has seen that no other site has taken over"
            );
            sessions.set_clearance(Clearance::Withheld);
        }
        sleep(ASKING_INTERVAL).await;
    }
    let was_withheld = sessions.clearance() == Clearance::Withheld;
    sessions.set_clearance(Clearance::Given);
    let review = async || end_stale_sessions(&process, Errand::begin(&engine)?).await;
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

    async fn has_cleared_peer(&self) -> bool {
        let members = self.view().members;
        let peers = members.iter().filter(|it| it.name != self.options.name);
        let answers =
            join_all(peers.map(|it| ask_member(it, &self.secret, Task::IsCleared, PEER_PATIENCE)));
        answers.await.into_iter().any(|it| matches!(it, Ok(Ok::<_, String>(true))))
    }
}
