//! How a connection becomes a link.
//!
//! ```text
//! caller -> opening, greeting       opening  = "tidepool" formats:[u8; 2] encrypt:u8 nonce:[u8; 32]
//! callee -> opening                 greeting = length:u8 postcard
//! caller -> proof                   proof    = HMAC(secret, role, all of the above)
//! callee -> proof, or zeros
//! both      TLS, if either asked
//! ```
//!
//! The caller proves itself first, so a stranger who connects gets nothing to guess the secret
//! against. Every field has a fixed or tiny size, so a stranger can't make us allocate either.

use std::time::Duration;

use ring::rand::{SecureRandom, SystemRandom};
use serde::{Deserialize, Serialize};
use tidepool_base::{ClusterId, Format, Incarnation, StoreId};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::encryption::{self, Role};
use crate::{Key, Link, NetError, Secret};

const MAGIC: &[u8; 8] = b"tidepool";
const LONGEST_GRACE: Duration = Duration::from_secs(10);

/// What a link was made with. It ends once that secret is no longer valid, so that a leaked one opens nothing.
/// It also ends once the cluster is in a format that the other end does not know.
#[derive(Clone)]
pub(crate) struct Admission {
    key: Key,
    /// It differs from link to link, so that a process never loses all of them at once.
    grace: Duration,
    secret: Secret,
    their_newest: Format,
}

impl Admission {
    /// Why it has ended, if it has.
    pub fn end(&self) -> Option<&'static str> {
        if self.their_newest < *self.secret.formats().start() {
            return Some("the other end does not know the cluster's format");
        }
        self.key.has_been_retired_for(self.grace).then_some("its secret is no longer valid")
    }
}

/// What a link is for, which decides what its frames mean.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Service {
    /// Between two nodes: pages, locks and timestamps.
    Peer,
    /// To a store, from a node or another store: the logs.
    Log,
    /// The same for pages, kept apart so that no commit waits behind them.
    Page,
    /// From a node to a store: membership and leases.
    Lease,
    /// Between two stores: the control plane's consensus.
    Consensus,
    /// From anyone to a node or a store: questions and an operator's commands.
    Admin,
    /// From a node to the one that passes on small frames for all.
    Relay,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Party {
    Node(Incarnation),
    Store(StoreId),
    /// A tool, a node that has not joined yet, or whoever listens at an address.
    Anyone,
    /// All the shards of this node. Each frame, either way, starts with the one that it concerns.
    Shards(Incarnation),
}

/// Who calls whom, and why. It is for the callee to drop a link that is meant for another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Greeting {
    pub service: Service,
    pub caller: Party,
    pub callee: Party,
    /// The caller's cluster, if it knows.
    pub cluster: Option<ClusterId>,
}

impl Greeting {
    /// For a caller with no identity, who will talk to whichever process answers.
    pub fn anonymous(service: Service) -> Greeting {
        Greeting { service, caller: Party::Anyone, callee: Party::Anyone, cluster: None }
    }
}

pub(crate) async fn call(
    stream: TcpStream,
    secret: &Secret,
    key: Key,
    greeting: Greeting,
) -> Result<Link, NetError> {
    let mut handshake = Handshake::new(stream, secret)?;
    let encoded = postcard::to_stdvec(&greeting).expect("a greeting can be encoded");
    let length = u8::try_from(encoded.len()).expect("a greeting is short");
    let opening = [handshake.opening(), vec![length], encoded].concat();
    handshake.write(&opening).await?;
    handshake.read_opening().await?;

    let proof = key.derive("caller", &handshake.transcript);
    handshake.stream.write_all(&proof).await?;
    let key = handshake.read_proof("callee", vec![key]).await?.ok_or(NetError::WrongSecret)?;
    handshake.finish(Role::Caller, key, greeting).await
}

pub(crate) async fn answer(stream: TcpStream, secret: &Secret) -> Result<Link, NetError> {
    let mut handshake = Handshake::new(stream, secret)?;
    if let Err(error) = handshake.read_opening().await {
        // Our opening lets a caller of another version report the mismatch too.
        handshake.write(&handshake.opening()).await?;
        return Err(error);
    }
    let length = handshake.read(1).await?[0];
    let encoded = handshake.read(length.into()).await?.to_vec();
    handshake.write(&handshake.opening()).await?;

    let Some(key) = handshake.read_proof("caller", secret.keys()).await? else {
        handshake.stream.write_all(&[0; 32]).await?;
        return Err(NetError::WrongSecret);
    };
    let greeting = postcard::from_bytes(&encoded).map_err(|_| NetError::Malformed)?;
    let proof = key.derive("callee", &handshake.transcript);
    handshake.stream.write_all(&proof).await?;
    handshake.finish(Role::Callee, key, greeting).await
}

struct Handshake<'secret> {
    stream: TcpStream,
    secret: &'secret Secret,
    /// Everything said before the proofs.
    transcript: Vec<u8>,
    encrypt: bool,
    their_newest: Format,
}

impl<'secret> Handshake<'secret> {
    fn new(stream: TcpStream, secret: &'secret Secret) -> Result<Self, NetError> {
        stream.set_nodelay(true)?;
        crate::loss::shorten_timeout(&stream);
        let on_loopback = stream.peer_addr()?.ip().to_canonical().is_loopback();
        if on_loopback {
            // No link is congested here, and the cleverer algorithms cost CPU on every frame.
            _ = socket2::SockRef::from(&stream).set_tcp_congestion(b"reno");
        }
        let encrypt = secret.encrypt_loopback || !on_loopback;
        let (transcript, their_newest) = Default::default();
        Ok(Handshake { stream, secret, transcript, encrypt, their_newest })
    }

    fn opening(&self) -> Vec<u8> {
        let mut nonce = [0; 32];
        SystemRandom::new().fill(&mut nonce).expect("the system has randomness");
        let (least, newest) = self.secret.formats().into_inner();
        [&MAGIC[..], &[least.0, newest.0, self.encrypt.into()], &nonce].concat()
    }

    async fn read_opening(&mut self) -> Result<(), NetError> {
        if self.read(MAGIC.len()).await? != MAGIC {
            return Err(NetError::NotTidepool);
        }
        let (least, newest) = self.secret.formats().into_inner();
        let theirs = self.read(2).await?;
        let (their_least, their_newest) = (Format(theirs[0]), Format(theirs[1]));
        if their_least > newest {
            return Err(NetError::WeAreTooOld { needed: their_least, known: newest });
        } else if their_newest < least {
            return Err(NetError::TheyAreTooOld { needed: least, known: their_newest });
        }
        self.their_newest = their_newest;
        self.encrypt |= self.read(1 + 32).await?[0] != 0;
        Ok(())
    }

    /// The key that it was made with.
    async fn read_proof(&mut self, role: &str, keys: Vec<Key>) -> Result<Option<Key>, NetError> {
        let mut proof = [0; 32];
        self.stream.read_exact(&mut proof).await?;
        Ok(keys.into_iter().find(|key| key.verify(role, &self.transcript, &proof)))
    }

    async fn read(&mut self, bytes: usize) -> Result<&[u8], NetError> {
        let start = self.transcript.len();
        self.transcript.resize(start + bytes, 0);
        self.stream.read_exact(&mut self.transcript[start..]).await?;
        Ok(&self.transcript[start..])
    }

    async fn write(&mut self, bytes: &[u8]) -> Result<(), NetError> {
        self.transcript.extend_from_slice(bytes);
        Ok(self.stream.write_all(bytes).await?)
    }

    async fn finish(mut self, role: Role, key: Key, greeting: Greeting) -> Result<Link, NetError> {
        let mut session = None;
        if self.encrypt {
            let seed = key.derive("encryption", &self.transcript);
            session = Some(encryption::establish(&mut self.stream, role, &seed).await?);
        }
        let fraction = f64::from(key.derive("grace", &self.transcript)[0]) / 256.0;
        let grace = LONGEST_GRACE.mul_f64(fraction);
        let (secret, their_newest) = (self.secret.clone(), self.their_newest);
        let admission = Admission { key, grace, secret, their_newest };
        Ok(Link::start(self.stream, session, greeting, admission))
    }
}
