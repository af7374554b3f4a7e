//! Checks a password with an LDAP server, over TLS.
//!
//! **Invariant: a login succeeds only if the directory has just accepted its password.** Nothing is remembered, so a person who is
//! disabled there is refused by every node at once.

use std::collections::{HashMap, VecDeque};
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustls::ClientConfig;
use rustls::pki_types::ServerName;
use tidepool_net::authorities::refusal_of_certificate;
use tokio::net::TcpStream;
use tokio::sync::Semaphore;
use tokio::time::{error::Elapsed, timeout};
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;

use crate::Ldap;
use crate::conversation::{Conversation, Found};
use crate::ldap_options::{Naming, filter_for};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
const ANSWER_TIMEOUT: Duration = Duration::from_secs(5);
/// To each server. One that hangs must not use up the descriptors that other logins need.
const MAX_CONNECTIONS: usize = 64;
/// For how long a server that has kept a login waiting in vain is asked last.
const DISTRUST: Duration = Duration::from_secs(30);
/// The results that say nothing of the password: busy, unavailable and other.
const TROUBLES: [u32; 3] = [51, 52, 80];

type Client = Conversation<TlsStream<TcpStream>>;

/// What a node needs of its own to ask any directory.
pub struct Directory {
    tls: TlsConnector,
    /// For a rule's `ldapbinddn`.
    readers_password: Option<String>,
    servers: Mutex<HashMap<(ServerName<'static>, u16), Arc<Server>>>,
}

struct Server {
    connections: Semaphore,
    failed_at: Mutex<Option<Instant>>,
}

impl Default for Server {
    fn default() -> Server {
        Server { connections: Semaphore::new(MAX_CONNECTIONS), failed_at: Mutex::default() }
    }
}

impl Server {
    fn has_failed_since(&self, moment: Instant) -> bool {
        *self.failed_at.lock() > Some(moment)
    }

    fn is_distrusted(&self) -> bool {
        self.failed_at.lock().is_some_and(|it| it.elapsed() < DISTRUST)
    }
}

#[derive(Debug, thiserror::Error)]
pub enum DirectoryError {
    #[error("{0}")]
    Refused(String),
    /// No server gave a verdict.
    #[error("{0}")]
    Unavailable(String),
}

impl From<io::Error> for DirectoryError {
    fn from(error: io::Error) -> DirectoryError {
        DirectoryError::Unavailable(match refusal_of_certificate(&error, "--ldap-ca") {
            Some(refusal) => format!("its certificate was refused: {refusal}"),
            None => error.to_string(),
        })
    }
}

impl From<Elapsed> for DirectoryError {
    fn from(_: Elapsed) -> DirectoryError {
        DirectoryError::Unavailable("it did not answer in time".to_owned())
    }
}

impl Directory {
    pub fn new(tls: ClientConfig, readers_password: Option<String>) -> Directory {
        let readers_password = readers_password.filter(|it| !it.is_empty());
        Directory { tls: Arc::new(tls).into(), readers_password, servers: Mutex::default() }
    }

    pub async fn check(
        &self,
        rule: &Ldap,
        user: &str,
        password: &str,
    ) -> Result<(), DirectoryError> {
        // A bind without a password succeeds, as an anonymous one.
        if password.is_empty() {
            return Err(DirectoryError::Refused("the password is empty".to_owned()));
        }
        let known = |address: &(ServerName<'static>, u16)| {
            self.servers.lock().entry(address.clone()).or_default().clone()
        };
        let mut servers = Vec::from_iter(rule.servers.iter().map(|it| (it, known(it))));
        servers.sort_by_cached_key(|it| it.1.is_distrusted());
        let mut turns = VecDeque::from_iter(servers.iter().map(|it| (it, false)));
        let mut failures = Vec::new();
        while let Some((entry @ ((host, port), server), is_postponed)) = turns.pop_front() {
            let (began, may_postpone) = (Instant::now(), !is_postponed && !turns.is_empty());
            let mut is_passed_over = false;
            let asking = async {
                let addresses = addresses_of(host, *port).await?;
                let _place = timeout(ANSWER_TIMEOUT, server.connections.acquire()).await?;
                if may_postpone && server.has_failed_since(began) {
                    is_passed_over = true;
                    return Err(DirectoryError::Unavailable(
                        "it has just failed another login".into(),
                    ));
                }
                let connecting = self.connect(rule, host, &addresses);
                let client = &mut timeout(CONNECT_TIMEOUT, connecting).await??;
                timeout(ANSWER_TIMEOUT, self.bind(client, &rule.naming, user, password)).await?
            };
            match asking.await {
                Err(DirectoryError::Unavailable(cause)) => {
                    if began.elapsed() >= CONNECT_TIMEOUT {
                        *server.failed_at.lock() = Some(Instant::now());
                    }
                    if is_passed_over {
                        turns.push_back((entry, true));
                    } else {
                        failures.push(format!("{}:{port}: {cause}", host.to_str()));
                    }
                }
                verdict => {
                    *server.failed_at.lock() = None;
                    return verdict;
                }
            }
        }
        Err(DirectoryError::Unavailable(failures.join("; ")))
    }

    async fn connect(
        &self,
        rule: &Ldap,
        host: &ServerName<'static>,
        addresses: &[SocketAddr],
    ) -> io::Result<Client> {
        let mut stream = TcpStream::connect(addresses).await?;
        stream.set_nodelay(true)?;
        if rule.starts_in_cleartext {
            Conversation::new(&mut stream).start_tls().await?;
        }
        self.tls.connect(host.clone(), stream).await.map(Conversation::new)
    }

    async fn bind(
        &self,
        client: &mut Client,
        naming: &Naming,
        user: &str,
        password: &str,
    ) -> Result<(), DirectoryError> {
        let name = match naming {
            Naming::Pattern { prefix, suffix } => {
                format!("{prefix}{}{suffix}", ldap3::dn_escape(user))
            }
            Naming::Search { base, filter, reader } => {
                if let Some(reader) = reader {
                    self.bind_as_reader(client, reader).await?;
                }
                find(client, base, &filter_for(filter, user)).await?
            }
        };
        let outcome = client.bind(&name, password).await?;
        let cause = || format!("the bind as {name} failed: {outcome}");
        match outcome.code {
            0 => Ok(()),
            code if TROUBLES.contains(&code) => Err(DirectoryError::Unavailable(cause())),
            _ => Err(DirectoryError::Refused(cause())),
        }
    }

    async fn bind_as_reader(
        &self,
        client: &mut Client,
        reader: &str,
    ) -> Result<(), DirectoryError> {
        let failed = |cause: String| {
            DirectoryError::Unavailable(format!("the bind as ldapbinddn failed: {cause}"))
        };
        let Some(password) = &self.readers_password else {
            return Err(failed("this node has no --ldap-password-file".to_owned()));
        };
        client.bind(reader, password).await?.success().map_err(|it| failed(it.to_string()))
    }
}

/// A slow name server must cost neither the time for connecting nor the threads that SQL needs.
async fn addresses_of(host: &ServerName<'_>, port: u16) -> io::Result<Vec<SocketAddr>> {
    match host {
        ServerName::IpAddress(ip) => Ok(vec![(IpAddr::from(*ip), port).into()]),
        name => tidepool_net::resolve(&format!("{}:{port}", name.to_str())).await,
    }
}

/// The distinguished name of the only entry that matches.
async fn find(client: &mut Client, base: &str, filter: &str) -> Result<String, DirectoryError> {
    match client.search(base, filter).await? {
        Found { count: 1, last_name } if !last_name.is_empty() => Ok(last_name),
        Found { count, .. } => {
            Err(DirectoryError::Refused(format!("the search {filter} found {count} entries")))
        }
    }
}
