//! Checks a password with an LDAP server, over TLS.
//!
//! **Invariant: a login succeeds only if the directory has just accepted its password.** Nothing is remembered, so a person who is
//! disabled there is refused by every node at once.

use std::io;
use std::sync::Arc;
use std::time::Duration;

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
/// A directory that hangs must not use up the descriptors that other logins need.
const MAX_CONNECTIONS: usize = 64;
/// The results that say nothing of the password: busy, unavailable and other.
const TROUBLES: [u32; 3] = [51, 52, 80];

type Client = Conversation<TlsStream<TcpStream>>;

/// What a node needs of its own to ask any directory.
pub struct Directory {
    tls: TlsConnector,
    /// For a rule's `ldapbinddn`.
    readers_password: Option<String>,
    connections: Semaphore,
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
        Directory {
            tls: Arc::new(tls).into(),
            readers_password,
            connections: Semaphore::new(MAX_CONNECTIONS),
        }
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
        let _place = timeout(ANSWER_TIMEOUT, self.connections.acquire()).await?;
        let mut failures = Vec::new();
        for (host, port) in &rule.servers {
            let asking = async {
                let client =
                    &mut timeout(CONNECT_TIMEOUT, self.connect(rule, host, *port)).await??;
                timeout(ANSWER_TIMEOUT, self.bind(client, &rule.naming, user, password)).await?
            };
            match asking.await {
                Err(DirectoryError::Unavailable(cause)) => {
                    failures.push(format!("{}:{port}: {cause}", host.to_str()))
                }
                verdict => return verdict,
            }
        }
        Err(DirectoryError::Unavailable(failures.join("; ")))
    }

    async fn connect(
        &self,
        rule: &Ldap,
        host: &ServerName<'static>,
        port: u16,
    ) -> io::Result<Client> {
        let mut stream = TcpStream::connect((&*host.to_str(), port)).await?;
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

/// The distinguished name of the only entry that matches.
async fn find(client: &mut Client, base: &str, filter: &str) -> Result<String, DirectoryError> {
    match client.search(base, filter).await? {
        Found { count: 1, last_name } if !last_name.is_empty() => Ok(last_name),
        Found { count, .. } => {
            Err(DirectoryError::Refused(format!("the search {filter} found {count} entries")))
        }
    }
}
