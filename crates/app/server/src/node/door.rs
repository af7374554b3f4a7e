//! The thread that takes new sockets. It runs no SQL, so a cancel request never waits for a statement.

use std::cell::RefCell;
use std::future::poll_fn;
use std::pin::pin;
use std::rc::Rc;
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use tidepool_base::Incarnation;
use tidepool_base::control::View;
use tidepool_net::now;
use tidepool_pgwire::Arrival;
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::{Builder, LocalOptions};
use tokio::task::spawn_local;

use super::courier::Calls;
use super::event_loop::Inbox;
use super::logins::{Conditions, Cost, Logins};
use super::state::Process;

const PAUSE_AFTER_FAILURE: Duration = Duration::from_millis(100);
/// With fewer transactions than this on average, one slow step could make a thread look busy.
const LEAST_RUNNING: f64 = 2.0;
const MOST_WAITING_LOGINS: usize = 16;
/// Threads of the node, and shards of the cluster. In the first case the siblings hardly notice the coordinator's
/// clients. In the second its roles can fill a thread.
const ENOUGH_TO_SPARE_ONE: [(u16, usize); 2] = [(8, 12), (2, 48)];

struct Door {
    calls: Calls,
    /// One for each shard.
    inboxes: Vec<Inbox>,
    logins: Logins,
    greeting_cost: RefCell<Cost>,
}

pub(super) fn start(
    process: Arc<Process>,
    listener: TcpListener,
    inboxes: Vec<Inbox>,
) -> std::io::Result<()> {
    let listener = listener.into_std()?;
    thread::Builder::new().name("door".to_owned()).spawn(move || {
        let event_loop =
            Builder::new_current_thread().enable_all().build_local(LocalOptions::default());
        event_loop.expect("the door needs an event loop").block_on(async {
            let listener = TcpListener::from_std(listener).expect("it was a listener before");
            let (logins, greeting_cost) = Default::default();
            let door = Rc::new(Door { calls: Calls(process), inboxes, logins, greeting_cost });
            let calling = door.logins.keep_calling(|| door.conditions());
            tokio::join!(calling, door.clone().keep_accepting(listener));
        })
    })?;
    Ok(())
}

impl Door {
    async fn keep_accepting(self: Rc<Self>, listener: TcpListener) {
        let mut is_open = self.calls.0.door_is_open.subscribe();
        loop {
            is_open.wait_for(|is_open| *is_open).await.expect("the process has the sender");
            let accepted = tokio::select! {
                biased;
                _ = is_open.changed() => continue,
                accepted = listener.accept() => accepted,
            };
            match accepted {
                Ok((stream, _)) => drop(spawn_local(self.clone().let_in(stream))),
                Err(error) => {
                    tracing::warn!(%error, "could not accept a client");
                    tokio::time::sleep(PAUSE_AFTER_FAILURE).await;
                }
            }
        }
    }

    /// Each goes to the first of the least loaded threads. So clients that come one after another meet
    /// the same shard, with its pages and its block of ids. A thread that is stuck in a statement comes
    /// last, since the newcomer may be here to end that.
    async fn let_in(self: Rc<Self>, stream: TcpStream) {
        let Process { clients, hubs, shared, .. } = &*self.calls.0;
        if let Some(arrival) = self.timed(clients.greet(stream, Some(&self.calls))).await
            && (arrival.goes_ahead || arrival.wait_for(self.logins.wait_for_turn()).await.is_some())
        {
            let threads = hubs.iter().zip(&self.inboxes);
            let membership = shared.switch.membership();
            let spared = membership.and_then(|(me, view)| thread_to_spare(me, &view));
            let best = threads.min_by_key(|(hub, inbox)| {
                (hub.vitals.is_stuck(), Some(hub.index) == spared, inbox.load())
            });
            best.expect("there is a thread").1.send(arrival).await;
        }
    }

    /// Counts what this thread spends on a login, which is mostly TLS.
    async fn timed(&self, greeting: impl Future<Output = Option<Arrival>>) -> Option<Arrival> {
        let (mut greeting, mut spent) = (pin!(greeting), Duration::ZERO);
        let arrival = poll_fn(|context| {
            let began = now();
            let progress = greeting.as_mut().poll(context);
            spent += now() - began;
            progress
        });
        let (arrival, mut cost) = (arrival.await?, self.greeting_cost.borrow_mut());
        cost.count();
        cost.add(spent);
        Some(arrival)
    }

    fn conditions(&self) -> Conditions {
        let demands = Vec::from_iter(self.calls.0.hubs.iter().map(|hub| *hub.vitals.demand.lock()));
        let busy = demands.iter().filter(|it| it.running >= LEAST_RUNNING);
        let on_threads =
            demands.iter().map(|it| it.login_cost).sum::<Duration>() / demands.len() as u32;
        Conditions {
            threads: demands.len(),
            share_of_regulars: busy.map(|it| it.share_of_regulars).sum::<f64>()
                / demands.len() as f64,
            login_cost: self.greeting_cost.borrow().each() + on_threads,
            is_backed_up: demands.iter().all(|it| it.waiting_logins > MOST_WAITING_LOGINS),
        }
    }
}

/// Every commit of the cluster waits for the coordinator's thread. So that gets no clients, if the node can afford it.
fn thread_to_spare(me: Incarnation, view: &View) -> Option<usize> {
    let (threads, shards) = (view.member_with(me)?.shards, view.shard_count());
    let can_afford_it =
        ENOUGH_TO_SPARE_ONE.iter().any(|least| threads >= least.0 && shards >= least.1);
    (can_afford_it && view.staying_shards().next() == Some(me)).then_some(0)
}

#[cfg(test)]
mod tests {
    use tidepool_base::control::Member;

    use super::*;

    #[test]
    fn only_the_coordinator_of_a_large_cluster_is_spared() {
        let spared = |(nodes, shards): (u16, u16)| {
            let first_shards = (0..nodes).map(|node| Incarnation((1 + node * shards).into()));
            let member = |incarnation| Member { incarnation, shards, ..Member::default() };
            let view =
                View { members: first_shards.clone().map(member).collect(), ..View::default() };
            Vec::from_iter(first_shards.filter_map(|me| Some((me.0, thread_to_spare(me, &view)?))))
        };
        assert!([(1, 8), (6, 4), (60, 1)].map(spared).iter().all(Vec::is_empty));
        assert_eq!([(1, 24), (3, 8), (24, 4)].map(spared), [[(1, 0)]; 3]);
    }
}
