//! Making links: calling, calling again, and answering.

use std::collections::VecDeque;
use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use tidepool_base::StoreId;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::mpsc;
use tokio::task::{JoinHandle, JoinSet};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::{
    Addresses, Greeting, Key, Link, NetError, Party, Receiver, Secret, Sender, handshake, resolve,
};

/// Just under the kernel's first retransmission, after which it would back off for ever longer.
const CONNECT_TIMEOUT: Duration = Duration::from_millis(900);
/// How long one of a name's addresses is tried alone.
const HEAD_START: Duration = Duration::from_millis(50);
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(3);
/// How many callers may be connected without having proved themselves.
const MAX_STRANGERS: usize = 512;
const MIN_REDIAL: Duration = Duration::from_millis(10);
const MAX_REDIAL: Duration = Duration::from_millis(100);
const COMPLAINT_INTERVAL: Duration = Duration::from_secs(10);

/// Calls `address` (host:port) once, or during a rotation once for each secret.
pub async fn connect(address: &str, secret: &Secret, greeting: Greeting) -> Result<Link, NetError> {
    // The address may have gone to another cluster with the same secret.
    let greeting = Greeting { cluster: greeting.cluster.or(secret.cluster()), ..greeting };
    for key in secret.keys() {
        match connect_with(address, secret, key, greeting).await {
            Err(NetError::WrongSecret) => {}
            outcome => return outcome,
        }
    }
    Err(NetError::WrongSecret)
}

async fn connect_with(
    address: &str,
    secret: &Secret,
    key: Key,
    greeting: Greeting,
) -> Result<Link, NetError> {
    let addresses = resolve(address).await?;
    let connecting = timeout(CONNECT_TIMEOUT, connect_to_any(&addresses));
    let stream = connecting.await.map_err(|_| NetError::Timeout)??;
    // A call to a free port of this machine can, rarely, be answered by itself.
    if stream.local_addr()? == stream.peer_addr()? {
        return Err(NetError::Closed("no one listens there"));
    }
    let handshake = timeout(HANDSHAKE_TIMEOUT, handshake::call(stream, secret, key, greeting));
    handshake.await.map_err(|_| NetError::Timeout)?
}

/// A silent address must not use up the time of the next, so they race, as in RFC 8305. If all fail,
/// the error is a refusal if any was, since that says the most.
async fn connect_to_any(addresses: &[SocketAddr]) -> io::Result<TcpStream> {
    if let [only] = addresses {
        return TcpStream::connect(only).await;
    }
    let (mut calls, mut waiting) = (JoinSet::new(), addresses.iter());
    let mut failure = io::Error::from(ErrorKind::AddrNotAvailable);
    loop {
        calls.extend(waiting.next().copied().map(TcpStream::connect));
        match timeout(HEAD_START, calls.join_next()).await {
            Ok(Some(outcome)) => match outcome? {
                Ok(stream) => return Ok(stream),
                Err(_) if failure.kind() == ErrorKind::ConnectionRefused => {}
                Err(error) => failure = error,
            },
            Ok(None) => return Err(failure),
            Err(_) => {}
        }
    }
}

enum Target {
    Address(String),
    Store(Addresses, StoreId),
}

/// Makes one link after another to the same address, or to the same store wherever it is.
pub struct Dialer {
    target: Target,
    secret: Secret,
    greeting: Greeting,
    last_attempt: Option<Instant>,
    pause: Duration,
    complaints: Complaints,
}

impl Dialer {
    pub fn new(address: impl Into<String>, secret: Secret, greeting: Greeting) -> Dialer {
        Dialer::to(Target::Address(address.into()), secret, greeting)
    }

    /// It names the store as the greeting's callee.
    pub fn to_store(
        addresses: &Addresses,
        store: StoreId,
        secret: Secret,
        greeting: Greeting,
    ) -> Dialer {
        let greeting = Greeting { callee: Party::Store(store), ..greeting };
        Dialer::to(Target::Store(addresses.clone(), store), secret, greeting)
    }

    fn to(target: Target, secret: Secret, greeting: Greeting) -> Dialer {
        let complaints = Complaints::default();
        Dialer { target, secret, greeting, last_attempt: None, pause: MIN_REDIAL, complaints }
    }

    /// Calls until someone answers. Calls in quick succession are spaced out, also those that
    /// succeeded: the other end may be hanging up on each.
    pub async fn dial(&mut self) -> Link {
        self.dial_noting_refusals(|| {}).await
    }

    /// Keeps a link up for ever. `connected` gets each new one, and `received` is called whenever it has frames.
    pub async fn stay_connected(
        mut self,
        connected: impl Fn(Sender),
        received: impl Fn(&mut Receiver),
    ) {
        loop {
            let Link { sender, mut receiver, .. } = self.dial().await;
            connected(sender);
            while receiver.receive().await.is_ok() {
                received(&mut receiver);
            }
        }
    }

    /// Calls `refused` each time that the machine is there and nothing listens on the port. That
    /// is a sign of a dead process, which silence is not.
    pub async fn dial_noting_refusals(&mut self, refused: impl Fn()) -> Link {
        loop {
            if let Some(last_attempt) = self.last_attempt {
                let lasted = last_attempt.elapsed() > 2 * MAX_REDIAL;
                self.pause = if lasted { MIN_REDIAL } else { (2 * self.pause).min(MAX_REDIAL) };
                sleep_until(last_attempt + self.pause).await;
            }
            let address = match &self.target {
                Target::Address(address) => address.clone(),
                Target::Store(addresses, store) => addresses.wait_for(*store).await,
            };
            self.last_attempt = Some(Instant::now());
            match connect(&address, &self.secret, self.greeting).await {
                Ok(link) => return link,
                Err(NetError::Io(error)) if error.kind() == ErrorKind::ConnectionRefused => {
                    refused();
                }
                Err(error) if error.is_misconfiguration() && self.complaints.is_due() => {
                    tracing::error!(address, %error, "could not connect");
                }
                Err(error) => tracing::debug!(address, %error, "could not connect"),
            }
        }
    }
}

/// Answers calls, and yields the links of those who know the secret.
pub struct Listener {
    address: SocketAddr,
    links: mpsc::Receiver<Link>,
    answering: JoinHandle<()>,
}

impl Listener {
    /// Links are driven by the runtime that this is called on.
    pub async fn bind(address: &str, secret: Secret) -> Result<Listener, NetError> {
        let failed = |source| NetError::Listen { address: address.to_owned(), source };
        let listener = crate::listen(address).await.map_err(failed)?;
        let address = listener.local_addr()?;
        let (admitted, links) = mpsc::channel(MAX_STRANGERS);
        Ok(Listener { address, links, answering: tokio::spawn(answer(listener, secret, admitted)) })
    }

    pub fn address(&self) -> SocketAddr {
        self.address
    }

    pub async fn accept(&mut self) -> Link {
        match self.links.recv().await {
            Some(link) => link,
            // The runtime is shutting down, and will drop our caller too.
            None => std::future::pending().await,
        }
    }
}

impl Drop for Listener {
    fn drop(&mut self) {
        self.answering.abort();
    }
}

/// How many callers one port may have that no one vouches for: `most`, if descriptors are plenty.
pub fn room_for_strangers(most: usize) -> usize {
    let descriptors = rustix::process::getrlimit(rustix::process::Resource::Nofile).current;
    descriptors.map_or(most, |count| (count as usize / 16).clamp(1, most))
}

async fn answer(listener: TcpListener, secret: Secret, admitted: mpsc::Sender<Link>) {
    let (mut strangers, room) =
        (VecDeque::<JoinHandle<()>>::new(), room_for_strangers(MAX_STRANGERS));
    let complaints = Arc::new(parking_lot::Mutex::new(Complaints::default()));
    loop {
        let (stream, caller) = match listener.accept().await {
            Ok(accepted) => accepted,
            Err(error) => {
                tracing::warn!(%error, "could not accept a connection");
                sleep(MAX_REDIAL).await;
                continue;
            }
        };
        // The oldest makes room, so callers who say nothing can't keep the cluster's own out.
        strangers.retain(|stranger| !stranger.is_finished());
        if strangers.len() == room {
            strangers.pop_front().expect("they were counted").abort();
        }
        let (secret, admitted, complaints) = (secret.clone(), admitted.clone(), complaints.clone());
        strangers.push_back(tokio::spawn(async move {
            let handshake = timeout(HANDSHAKE_TIMEOUT, handshake::answer(stream, &secret));
            match handshake.await.unwrap_or(Err(NetError::Timeout)) {
                Ok(link) => drop(admitted.send(link).await),
                Err(error) if error.is_misconfiguration() && complaints.lock().is_due() => {
                    tracing::warn!(%caller, %error, "refused a connection");
                }
                Err(error) => tracing::debug!(%caller, %error, "refused a connection"),
            }
        }));
    }
}

/// Keeps an error that repeats from flooding the log.
#[derive(Default)]
struct Complaints {
    last: Option<Instant>,
}

impl Complaints {
    fn is_due(&mut self) -> bool {
        let due = self.last.is_none_or(|last| last.elapsed() > COMPLAINT_INTERVAL);
        if due {
            self.last = Some(Instant::now());
        }
        due
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_silent_address_does_not_hide_the_next() {
        // The kernel ignores callers once a listener's queue is full.
        let socket = tokio::net::TcpSocket::new_v4().unwrap();
        socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
        let silent = socket.listen(0).unwrap();
        let _queued = TcpStream::connect(silent.local_addr().unwrap()).await.unwrap();
        let live = TcpListener::bind("127.0.0.1:0").await.unwrap();

        let addresses = [silent.local_addr().unwrap(), live.local_addr().unwrap()];
        let stream = timeout(10 * CONNECT_TIMEOUT, connect_to_any(&addresses)).await;
        assert_eq!(stream.unwrap().unwrap().peer_addr().unwrap(), addresses[1]);
    }
}
