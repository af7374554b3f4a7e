//! Checks a password with an LDAP server, over TLS.
//!
//! **Invariant: a login succeeds only if the directory has just accepted its password.** Nothing is remembered, so a person who is
//! disabled there is refused by every node at once.

use std::io;
use std::os::unix::net::UnixStream as StdUnixStream;
use std::sync::Arc;
use std::time::Duration;

use ldap3::exop::Exop;
use ldap3::{
    LdapConnAsync, LdapConnSettings, LdapError, LdapResult, Scope, SearchEntry, StdStream,
};
use rustls::ClientConfig;
use rustls::pki_types::ServerName;
use tokio::net::{TcpStream, UnixStream};
use tokio::sync::Semaphore;
use tokio::time::{error::Elapsed, timeout};
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;

use crate::Ldap;
use crate::ldap_options::{Naming, filter_for};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
const ANSWER_TIMEOUT: Duration = Duration::from_secs(5);
/// A directory that hangs must not use up the descriptors that other logins need.
const MAX_CONNECTIONS: usize = 64;
const START_TLS: &str = "1.3.6.1.4.1.1466.20037";
/// The results that say nothing of the password: busy, unavailable and other.
const TROUBLES: [u32; 3] = [51, 52, 80];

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
        DirectoryError::Unavailable(error.to_string())
    }
}

impl From<LdapError> for DirectoryError {
    fn from(error: LdapError) -> DirectoryError {
        DirectoryError::Unavailable(error.to_string())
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
                let stream = timeout(CONNECT_TIMEOUT, self.connect(rule, host, *port)).await??;
                let binding =
                    async |client: &mut _| self.bind(client, &rule.naming, user, password).await;
                timeout(ANSWER_TIMEOUT, converse(stream, binding)).await?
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
    ) -> Result<TlsStream<TcpStream>, DirectoryError> {
        let mut stream = TcpStream::connect((&*host.to_str(), port)).await?;
        stream.set_nodelay(true)?;
        if rule.starts_in_cleartext {
            let request = Exop { name: Some(START_TLS.to_owned()), val: None };
            converse(&mut stream, async |client| Ok(client.extended(request).await?.success()?))
                .await?;
        }
        Ok(self.tls.connect(host.clone(), stream).await?)
    }

    async fn bind(
        &self,
        client: &mut ldap3::Ldap,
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
        match client.simple_bind(&name, password).await? {
            LdapResult { rc: 0, .. } => Ok(()),
            result if TROUBLES.contains(&result.rc) => Err(LdapError::from(result).into()),
            result => Err(DirectoryError::Refused(format!("the bind as {name} failed: {result}"))),
        }
    }

    async fn bind_as_reader(
        &self,
        client: &mut ldap3::Ldap,
        reader: &str,
    ) -> Result<(), DirectoryError> {
        let failed = |cause: String| {
            DirectoryError::Unavailable(format!("the bind as ldapbinddn failed: {cause}"))
        };
        let Some(password) = &self.readers_password else {
            return Err(failed("this node has no --ldap-password-file".to_owned()));
        };
        client
            .simple_bind(reader, password)
            .await?
            .success()
            .map(drop)
            .map_err(|it| failed(it.to_string()))
    }
}

/// The distinguished name of the only entry that matches.
async fn find(
    client: &mut ldap3::Ldap,
    base: &str,
    filter: &str,
) -> Result<String, DirectoryError> {
    const NO_ATTRIBUTES: [&str; 1] = ["1.1"];
    let (entries, _) =
        client.search(base, Scope::Subtree, filter, NO_ATTRIBUTES).await?.success()?;
    let count = entries.len();
    let only = <[_; 1]>::try_from(entries).ok().map(|[it]| SearchEntry::construct(it).dn);
    let refused = || DirectoryError::Refused(format!("the search {filter} found {count} entries"));
    only.filter(|name| !name.is_empty()).ok_or_else(refused)
}

/// Speaks LDAP over any stream. The crate takes only sockets, and its own TLS would bring a second parser of certificates.
async fn converse<T>(
    mut stream: impl tokio::io::AsyncRead + tokio::io::AsyncWrite + Unpin,
    work: impl AsyncFnOnce(&mut ldap3::Ldap) -> Result<T, DirectoryError>,
) -> Result<T, DirectoryError> {
    let (near, far) = StdUnixStream::pair()?;
    far.set_nonblocking(true)?;
    let mut far = UnixStream::from_std(far)?;
    let settings = LdapConnSettings::new().set_std_stream(StdStream::Unix(near));
    let (connection, mut client) = LdapConnAsync::with_settings(settings, "ldapi:///").await?;
    let carrying = async {
        // An answer that came just before the end is still to be read.
        _ = tokio::io::copy_bidirectional(&mut stream, &mut far).await;
        drop(far);
        std::future::pending().await
    };
    let driving = async {
        _ = connection.drive().await;
        std::future::pending().await
    };
    // When either has ended, the client's calls fail.
    tokio::select! {
        outcome = work(&mut client) => outcome,
        never = carrying => never,
        never = driving => never,
    }
}
