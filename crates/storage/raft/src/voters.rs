//! Taking a dead voter out of Raft's configuration, and putting it back when it returns.
//!
//! A voter that boots must hear every other that it may have made a quorum with. Once the dead one
//! is out, that is only the third, so one store's death and another's restart don't stop the
//! cluster. Two voters need each other whether or not a dead third is listed, so nothing is given up.
//! That holds only of a dead one. So a voter that the third store reaches stays, or is put back.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use openraft::ServerState;
use openraft::async_runtime::WatchReceiver;
use tokio::time::{sleep, timeout};

use crate::Raft;
use crate::peers::{Call, Peers};

const POLL: Duration = Duration::from_millis(20);
const PATIENCE: Duration = Duration::from_secs(1);
/// A voter that has answered within a few heartbeats is there.
const RECENTLY: Duration = Duration::from_millis(200);
/// One that is only paused or cut off would be missed if another died just as it came back. So
/// silence counts for death only after as long as it does for logs and pages.
const SILENCE_LIMIT: Duration = Duration::from_secs(5);

pub(crate) async fn follow_attendance(raft: Raft, me: u16, peers: Peers) {
    let mut leads_since = Instant::now();
    loop {
        sleep(POLL).await;
        if raft.metrics().borrow_watched().state != ServerState::Leader {
            leads_since = Instant::now();
        } else if let Some(wanted) = wanted_voters(me, &peers, leads_since).await
            && settled_voters(&raft).as_ref() != Some(&wanted)
        {
            tracing::info!(voters = ?wanted, "changing the control plane's voters");
            timeout(PATIENCE, raft.change_membership(wanted, true)).await.ok();
        }
    }
}

/// `None` before `init`, and while they change.
pub(crate) fn settled_voters(raft: &Raft) -> Option<BTreeSet<u16>> {
    let metrics = raft.metrics();
    match &metrics.borrow_watched().membership_config.membership().get_joint_config()[..] {
        [voters] => Some(voters.clone()),
        _ => None,
    }
}

/// Those that answer someone, if they are a majority and it is clear of each whether it does.
async fn wanted_voters(me: u16, peers: &Peers, leads_since: Instant) -> Option<BTreeSet<u16>> {
    let mut wanted = BTreeSet::from([me]);
    for (store, peer) in &peers.0 {
        let (last_answer, refuses_calls) = peer.attendance();
        let silence = last_answer.map_or(leads_since, |at| at.max(leads_since)).elapsed();
        if refuses_calls || silence >= SILENCE_LIMIT {
            let (_, third) = peers.0.iter().find(|(third, _)| *third != store)?;
            if !third.call::<bool>(Call::Reaches(*store)).await.ok()? {
                continue;
            }
        } else {
            last_answer.filter(|at| at.elapsed() < RECENTLY)?;
        }
        wanted.insert(store.0);
    }
    (wanted.len() >= 2).then_some(wanted)
}
