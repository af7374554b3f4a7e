//! The thread that takes new sockets. It runs no SQL, so a cancel request never waits for a statement.

use std::cell::{LazyCell, RefCell};
use std::rc::Rc;
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use tidepool_base::Moment;
use tidepool_net::now;
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::{Builder, LocalOptions};
use tokio::task::spawn_local;

use super::Process;
use super::courier::Calls;
use super::event_loop::Inbox;
use super::logins::Logins;

const PAUSE_AFTER_FAILURE: Duration = Duration::from_millis(100);

struct Door {
    calls: Calls,
    /// One for each shard.
    inboxes: Vec<Inbox>,
    logins: RefCell<Logins>,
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
            Rc::new(Door { calls: Calls(process), inboxes, logins: RefCell::default() })
                .keep_accepting(listener)
                .await
        })
    })?;
    Ok(())
}

impl Door {
    async fn keep_accepting(self: Rc<Self>, listener: TcpListener) {
        loop {
            match listener.accept().await {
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
        let Process { clients, hubs, .. } = &*self.calls.0;
        // Only a socket that goes on to TLS or to a login takes a turn.
        let turn = LazyCell::new(|| {
            let share = hubs.iter().map(|hub| hub.vitals.demand.lock().share_of_regulars).sum();
            self.logins.borrow_mut().take_turn(now(), hubs.len(), share)
        });
        let before_tls = async || wait_until(turn.handshake).await;
        if let Some(arrival) = clients.greet(stream, Some(&self.calls), before_tls).await
            && arrival.wait_for(wait_until(turn.login)).await.is_some()
        {
            let threads = hubs.iter().zip(&self.inboxes);
            let best = threads.min_by_key(|(hub, inbox)| (hub.vitals.is_stuck(), inbox.load()));
            best.expect("there is a thread").1.send(arrival).await;
        }
    }
}

async fn wait_until(moment: Moment) {
    if moment > now() {
        tokio::time::sleep(moment - now()).await;
    }
}
