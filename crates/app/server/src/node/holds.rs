//! A node that joins takes over its peers' holds on the logs. So the nodes can all restart in turn before a backup next asks them.

use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use tidepool_base::control::Member;
use tidepool_base::{Incarnation, Moment};
use tidepool_catalog::Errand;
use tidepool_node::{HoldReport, Holds};
use tidepool_txn::Engine;
use tokio::time::sleep;

use super::Process;
use crate::admin::ask_member;
use crate::operator::Task;

const RETRY: Duration = Duration::from_millis(5);
const PATIENCE: Duration = Duration::from_secs(2);
/// The oldest have held the logs for longest.
const ASKED_PEERS: usize = 3;

pub(super) async fn inherit_at_each_join(process: Arc<Process>, engine: Rc<dyn Engine>) {
    let mut incarnations = process.watched.subscribe();
    let is_open = async || Errand::begin(&engine).ok()?.snapshot().await.ok();
    while incarnations.changed().await.is_ok() {
        // Until then, the rounds may not be counting this node.
        while is_open().await.is_none() {
            sleep(RETRY).await;
        }
        let Some(me) = process.supervisor.lock().incarnation() else { continue };
        let members = process.view().members;
        let peers = members.iter().filter(|it| it.incarnation != me && !it.is_leaving());
        join_all(peers.take(ASKED_PEERS).map(|peer| process.inherit_holds(me, peer))).await;
        *process.heir_of_holds.lock() = Some(me);
    }
}

impl Process {
    async fn inherit_holds(&self, me: Incarnation, peer: &Member) -> Option<()> {
        let ask = async || {
            let answer: Result<Vec<HoldReport>, String> =
                ask_member(peer, &self.secret, Task::Holds, PATIENCE).await.ok()?;
            answer.ok().filter(|holds| !holds.is_empty())
        };
        let before = ask().await?;
        let copies = self.with_holds(me, |holds, now| {
            Vec::from_iter(before.iter().map(|it| (it, holds.copy(now, it))))
        })?;
        let still = ask().await?;
        self.with_holds(me, |holds, _| {
            for (earlier, own_since) in copies {
                if let Some(unbroken) = still.iter().find(|it| it.continues(earlier)) {
                    holds.inherit(unbroken, own_since);
                }
            }
        })
    }

    fn with_holds<T>(
        &self,
        me: Incarnation,
        work: impl FnOnce(&mut Holds, Moment) -> T,
    ) -> Option<T> {
        self.hubs[0].input(|core, now| {
            let shard = core.shard.live_mut().filter(|shard| shard.incarnation() == me)?;
            Some(work(shard.counted_holds(now)?, now))
        })
    }

    pub(super) fn obstacle_of_holds(&self) -> Option<String> {
        let me = self.supervisor.lock().incarnation();
        (*self.heir_of_holds.lock() != me).then(|| "it is learning what backups need".to_owned())
    }
}
