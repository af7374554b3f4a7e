//! From the startup packet to a session: its parameters, and the password.

use std::net::SocketAddr;
use std::rc::Rc;
use std::sync::Arc;

use tidepool_catalog::{MAX_NAME_BYTES, VerifierParts};
use tidepool_logins::{Applicant, DirectoryError, Ldap};
use tidepool_session::{Identity, Session};
use tidepool_types::{Result, SqlError, SqlState, bail, checked_utf8, sql_error};

use crate::Worker;
use crate::backend::{Authentication, Output, lost};
use crate::demands::Demand;
use crate::door::read_packet;
use crate::frontend::Reader;
use crate::scram::{self, Challenge};
use crate::server::random_bytes;
use crate::socket::Input;
use crate::tls::Offer;

/// It differs from 3.0 only in its longer cancel keys.
const VERSION_3_2: u32 = 3 << 16 | 2;

pub struct Login<'a> {
    pub worker: &'a Worker,
    pub input: &'a mut Input,
    pub output: &'a Rc<Output>,
    pub address: SocketAddr,
    pub offer: Arc<Offer>,
}

#[derive(Default)]
struct Startup {
    version: u32,
    user: String,
    database: String,
    settings: Vec<(String, String)>,
    replicates: bool,
}

impl Login<'_> {
    /// `None` if the client went away.
    pub async fn run(mut self, startup_packet: &[u8]) -> Result<Option<Session>> {
        let mut user = String::new();
        let outcome = async {
            let startup = self.parameters(Reader(startup_packet))?;
            user.clone_from(&startup.user);
            self.admit(startup).await
        }
        .await;
        let (client, tls) = (self.address, self.output.socket.is_encrypted());
        match &outcome {
            Ok(_) => tracing::info!(?user, %client, tls, "login"),
            // Health checks and psql's password prompt both hang up half way.
            Err(error) if error.state == SqlState::CONNECTION_FAILURE => return Ok(None),
            Err(error) => {
                tracing::warn!(?user, %client, tls, reason = ?error.message, "login failed")
            }
        }
        outcome.map(Some)
    }

    fn parameters(&self, mut packet: Reader<'_>) -> Result<Startup> {
        let version = u32::from_be_bytes(packet.array()?);
        let (mut startup, mut unknown_options) =
            (Startup { version: version.min(VERSION_3_2), ..Startup::default() }, Vec::new());
        loop {
            let name = packet.string()?;
            if name.is_empty() {
                break packet.end()?;
            }
            match (name, packet.string()?) {
                ("user", user) => {
                    user[..user.floor_char_boundary(MAX_NAME_BYTES)].clone_into(&mut startup.user)
                }
                ("database", database) => database.clone_into(&mut startup.database),
                ("options", options) => drop(startup.settings.splice(..0, command_line(options)?)),
                ("replication", "false" | "off" | "no" | "0") => {}
                ("replication", "database") => startup.replicates = true,
                ("replication", _) => return Err(SqlError::unsupported("physical replication")),
                _ if name.starts_with("_pq_.") => unknown_options.push(name),
                (_, value) => startup.settings.push((name.to_owned(), value.to_owned())),
            }
        }
        if version != startup.version || !unknown_options.is_empty() {
            self.output.negotiate_version(startup.version, &unknown_options);
        }
        if startup.user.is_empty() {
            bail!(
                INVALID_AUTHORIZATION_SPECIFICATION,
                "no PostgreSQL user name specified in startup packet"
            );
        }
        Ok(startup)
    }

    async fn admit(&mut self, startup: Startup) -> Result<Session> {
        let Startup { version, user, database, settings, replicates } = startup;
        let Worker { server, sessions, .. } = self.worker;
        if server.options.requires_tls_of(self.address.ip()) && !self.output.socket.is_encrypted() {
            let error = sql_error!(INVALID_AUTHORIZATION_SPECIFICATION, "this server requires TLS");
            return Err(error.with_hint("Connect with sslmode=require or stricter."));
        }
        if server.departure().is_some() {
            bail!(CANNOT_CONNECT_NOW, "the database system is shutting down");
        }
        server.refuse_if_demoted()?;
        let Some(first_verifier) = server.first_verifier.lock().clone() else {
            bail!(CANNOT_CONNECT_NOW, "the database system is starting up");
        };
        let database = if database.is_empty() { &user } else { &database };
        let (address, is_encrypted) = (self.address.ip(), self.output.socket.is_encrypted());
        let applicant = Applicant { user: &user, database, address, is_encrypted };
        let is_certified = self.output.socket.certified_name().is_some_and(|name| name == user);
        let look = async || {
            let catalog = sessions.catalog_for_login().await?;
            let demand = server.demand_of(&catalog, applicant, is_certified)?;
            Ok::<_, SqlError>((catalog.role_named(&user).cloned(), demand))
        };
        let (role, demand) = look().await?;
        match &demand {
            Demand::Nothing => {}
            Demand::Password => {
                let verifier = role.as_ref().and_then(|role| server.verifier_of(role)?.parts());
                let decoy = || scram::decoy(&user, first_verifier.as_bytes());
                self.authenticate(&user, verifier.unwrap_or_else(decoy)).await?;
            }
            Demand::Directory(ldap) => self.ask_directory(&user, ldap).await?,
        }
        // The client chose how long that took, and the role may have been locked out meanwhile.
        let (role_now, demand_now) = look().await?;
        if demand_now != demand {
            bail!(CANNOT_CONNECT_NOW, "the login rules have just changed");
        }
        let is_same = |now: &Arc<tidepool_catalog::Role>| {
            let has_password = |then| {
                demand != Demand::Password || server.verifier_of(now) == server.verifier_of(then)
            };
            role.as_ref().is_some_and(|then| then.id == now.id && has_password(then))
        };
        let Some(role) = role_now.filter(is_same) else {
            bail!(INVALID_AUTHORIZATION_SPECIFICATION, "role \"{user}\" does not exist");
        };
        if !role.can_login {
            bail!(
                INVALID_AUTHORIZATION_SPECIFICATION,
                "role \"{user}\" is not permitted to log in"
            );
        }
        let database = sessions.database_for_login(database, &role).await?;
        let cancel_secret = &random_bytes::<32>()[..if version == VERSION_3_2 { 32 } else { 4 }];
        let identity = Identity {
            role,
            database,
            address: Some(self.address),
            cancel_secret: cancel_secret.to_vec(),
            seed: random_bytes(),
        };
        let mut session =
            Session::start(sessions, self.output.clone(), identity, &settings).await?;
        session.show_encryption(self.output.socket.encryption());
        if replicates {
            session.enable_replication()?;
        }
        self.output.authentication(Authentication::Done, &[]);
        session.warn_of_stale_settings();
        self.output.cancel_key(session.process_id(), cancel_secret);
        Ok(session)
    }

    async fn authenticate(&mut self, user: &str, verifier: VerifierParts) -> Result<()> {
        let offer = self.offer.clone();
        let binding = offer.binding.as_deref().filter(|_| self.output.socket.is_encrypted());
        let first = self.ask(Authentication::Mechanisms, &scram::mechanisms(binding)).await?;
        let mut first = Reader(&first);
        let (mechanism, message) = (first.string()?, first.value()?.unwrap_or_default());
        let (message, nonce) = (checked_utf8(message)?, random_bytes::<18>());
        let challenge = Challenge::new(verifier, mechanism, message, binding, &nonce)?;
        let last = self.ask(Authentication::Challenge, &challenge.message).await?;
        let proof = challenge.check(checked_utf8(&last)?)?;
        self.delay_a_guesser(user, proof.is_some()).await;
        let Some(proof) = proof else {
            bail!(INVALID_PASSWORD, "password authentication failed for user \"{user}\"");
        };
        self.output.authentication(Authentication::Proof, proof.as_bytes());
        Ok(())
    }

    /// Only the log says what the directory answered.
    async fn ask_directory(&mut self, user: &str, ldap: &Ldap) -> Result<()> {
        let Some(directory) = self.worker.server.directory.lock().clone() else {
            bail!(CANNOT_CONNECT_NOW, "this node has no --ldap-ca, and so can't ask the directory");
        };
        let answer = self.ask(Authentication::Cleartext, "").await?;
        // An error would quote the bytes that are no UTF-8.
        let password = Reader(&answer).string().unwrap_or_default();
        let verdict = directory.check(ldap, user, password).await;
        if let Err(cause) = &verdict {
            tracing::warn!(?user, cause = ?cause.to_string(), "the directory admitted no login");
        }
        if let Err(DirectoryError::Unavailable(_)) = verdict {
            bail!(
                CANNOT_CONNECT_NOW,
                "the directory could not check the password of user \"{user}\""
            );
        }
        self.delay_a_guesser(user, verdict.is_ok()).await;
        verdict.map_err(|_| {
            sql_error!(
                INVALID_AUTHORIZATION_SPECIFICATION,
                "LDAP authentication failed for user \"{user}\""
            )
        })
    }

    async fn delay_a_guesser(&self, user: &str, is_right: bool) {
        let (throttle, now) = (&self.worker.server.throttle, std::time::Instant::now());
        let pause = throttle.judge(now, self.address.ip(), user, is_right);
        if !pause.is_zero() {
            tokio::time::sleep(pause).await;
        }
    }

    async fn ask(&mut self, step: Authentication, question: &str) -> Result<Vec<u8>> {
        self.output.authentication(step, question.as_bytes());
        self.output.send_challenge().await?;
        self.input.expect(&self.output.socket, 1).await.map_err(lost)?;
        match self.input.take(1)[0] {
            b'p' => read_packet(&self.output.socket, self.input).await,
            b'X' => Err(lost(std::io::ErrorKind::UnexpectedEof.into())),
            kind => bail!(PROTOCOL_VIOLATION, "expected SASL response, got message type {kind}"),
        }
    }
}

/// The settings in `options`: `-c name=value` or `--name=value`, with `\` to escape a space.
fn command_line(options: &str) -> Result<Vec<(String, String)>> {
    let mut words = vec![String::new()];
    let mut letters = options.chars();
    while let Some(letter) = letters.next() {
        let word = words.last_mut().expect("there is always a word");
        match letter {
            '\\' => word.extend(letters.next()),
            _ if !letter.is_whitespace() => word.push(letter),
            _ if word != "-c" => words.push(String::new()),
            _ => {}
        }
    }
    let setting = |word: &String| {
        let assignment = word.strip_prefix("-c").or(word.strip_prefix("--"));
        let (name, value) = assignment.and_then(|it| it.split_once('=')).ok_or_else(|| {
            sql_error!(SYNTAX_ERROR, "invalid command-line argument for server process: {word}")
        })?;
        Ok((name.replace('-', "_"), value.to_owned()))
    };
    words.iter().filter(|word| !word.is_empty()).map(setting).collect()
}
