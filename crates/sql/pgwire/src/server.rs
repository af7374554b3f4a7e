//! What all connections of a process share, and what those of one thread do.

use std::net::IpAddr;
use std::path::PathBuf;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::{Duration, SystemTime};

use parking_lot::Mutex;
use ring::rand::{SystemRandom, generate};
use tidepool_catalog::{NodeCatalog, ObjectId, Role, Verifier, VirtualSource};
use tidepool_logins::Directory;
use tidepool_session::{NodeSessions, Session, ThreadSessions};
use tidepool_txn::panics::{Critical, Panic, contain_future};
use tidepool_txn::{Engine, EngineError};
use tidepool_types::{SqlError, timestamp_from_unix_micros};
use tokio::io::DuplexStream;
use tokio::net::TcpStream;
use tokio::time::{Instant, sleep, timeout_at};

use crate::backend::Output;
use crate::confirmation::Confirmation;
use crate::connection::Connection;
use crate::demands::{ParsedRules, read_directory};
use crate::door::{Arrival, too_slow};
use crate::internal::first_role;
use crate::keepalive::Watch;
use crate::lobby::Lobby;
use crate::login::Login;
use crate::socket::{Input, InputBudget, Socket, Stream};
use crate::throttle::Throttle;
use crate::tls::Tls;
use crate::turnstile::Turnstile;

/// How a node treats SQL clients.
#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "SQL clients")]
pub struct ClientOptions {
    /// The certificate chain to show to clients, in PEM. SIGHUP has this and the other files read again
    /// [default: a new self-signed one]
    #[arg(long, value_name = "FILE", env = "TIDEPOOL_TLS_CERTIFICATE", requires = "tls_key")]
    pub tls_certificate: Option<PathBuf>,
    /// The certificate's private key, in PEM
    #[arg(long, value_name = "FILE", env = "TIDEPOOL_TLS_KEY", requires = "tls_certificate")]
    pub tls_key: Option<PathBuf>,
    /// Which clients must use TLS [default: remote]
    #[arg(long, value_name = "WHEN", env = "TIDEPOOL_REQUIRE_TLS")]
    #[arg(num_args = 0..=1, default_missing_value = "always")]
    pub require_tls: Option<TlsRequirement>,
    /// The authorities whose certificates clients may show, in PEM. The common name is the user
    #[arg(long, value_name = "FILE", env = "TIDEPOOL_TLS_CLIENT_CA")]
    pub tls_client_ca: Option<PathBuf>,
    /// Those authorities' lists of revoked certificates, in PEM. It is read again when it changes
    #[arg(long, value_name = "FILE", env = "TIDEPOOL_TLS_CLIENT_CRL", requires = "tls_client_ca")]
    pub tls_client_crl: Option<PathBuf>,
    /// What a login needs, given --tls-client-ca [default: or-password]
    #[arg(long, value_name = "RULE", env = "TIDEPOOL_CLIENT_CERTIFICATE")]
    #[arg(requires = "tls_client_ca")]
    pub client_certificate: Option<ClientCertificates>,
    /// The authorities for the certificates of the servers that `ldap` login rules name, in PEM
    #[arg(long, value_name = "FILE", env = "TIDEPOOL_LDAP_CA")]
    pub ldap_ca: Option<PathBuf>,
    /// A file with the password of those rules' `ldapbinddn`, with mode 0600 or 0640
    #[arg(long, value_name = "FILE", env = "TIDEPOOL_LDAP_PASSWORD_FILE", requires = "ldap_ca")]
    pub ldap_password_file: Option<PathBuf>,
    /// Let superusers log in by loopback as if there were no login rules, to mend rules that keep them out
    #[arg(long, env = "TIDEPOOL_ADMIT_LOCAL_SUPERUSERS")]
    pub admit_local_superusers: bool,
    /// The most clients that may be logged in to this node; the last three places are for superusers
    #[arg(long, value_name = "N", env = "TIDEPOOL_MAX_CONNECTIONS")]
    #[arg(default_value_t = Self::default().max_connections)]
    pub max_connections: usize,
    /// The memory that this node's connections may use between them to receive long messages. It is at most
    /// half of what --memory-mib leaves beside the cache
    #[arg(long, value_name = "N", env = "TIDEPOOL_INPUT_MEMORY_MIB")]
    #[arg(default_value_t = Self::default().input_memory_mib)]
    pub input_memory_mib: usize,
    /// How long a client may take to log in
    #[arg(long, value_name = "N", env = "TIDEPOOL_LOGIN_TIMEOUT_SECONDS")]
    #[arg(default_value_t = Self::default().login_timeout_seconds)]
    pub login_timeout_seconds: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum TlsRequirement {
    #[value(alias = "true")]
    Always,
    /// Unless they come by loopback
    Remote,
    #[value(alias = "false")]
    Never,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, clap::ValueEnum)]
pub enum ClientCertificates {
    /// The user's certificate, or else the password
    #[default]
    OrPassword,
    /// The user's certificate
    Alone,
    /// Both
    AndPassword,
}

impl ClientOptions {
    pub fn tls_requirement(&self) -> TlsRequirement {
        self.require_tls.unwrap_or(TlsRequirement::Remote)
    }

    pub fn requires_tls_of(&self, client: IpAddr) -> bool {
        match self.tls_requirement() {
            TlsRequirement::Always => true,
            TlsRequirement::Remote => !client.to_canonical().is_loopback(),
            TlsRequirement::Never => false,
        }
    }
}

impl Default for ClientOptions {
    fn default() -> ClientOptions {
        ClientOptions {
            tls_certificate: None,
            tls_key: None,
            require_tls: None,
            tls_client_ca: None,
            tls_client_crl: None,
            client_certificate: None,
            ldap_ca: None,
            ldap_password_file: None,
            admit_local_superusers: false,
            max_connections: 10_000,
            input_memory_mib: 1024,
            login_timeout_seconds: 60,
        }
    }
}

#[derive(Debug, thiserror::Error)]
pub enum SetupError {
    #[error("could not use {}: {cause}", path.display())]
    Unreadable { path: PathBuf, cause: String },
    #[error("the TLS certificate and key cannot be used: {0}")]
    Unusable(#[from] rustls::Error),
    #[error("{} has a list of revoked certificates that is damaged: {cause}", path.display())]
    Revocations { path: PathBuf, cause: String },
    #[error(transparent)]
    Password(#[from] tidepool_net::SecretError),
    #[error("could not make a TLS certificate: {0}")]
    SelfSigned(#[from] rcgen::Error),
}

pub struct Server {
    pub(crate) options: ClientOptions,
    pub(crate) tls: Arc<Tls>,
    pub(crate) rules: ParsedRules,
    pub(crate) directory: Mutex<Option<Arc<Directory>>>,
    has_reload_failed: AtomicBool,
    pub(crate) sessions: Arc<NodeSessions>,
    pub(crate) first_verifier: Mutex<Option<String>>,
    pub(crate) throttle: Throttle,
    pub(crate) lobby: Arc<Lobby>,
    pub(crate) input_budget: Arc<InputBudget>,
    retiring: AtomicBool,
    draining: AtomicBool,
    demoted: AtomicBool,
    panics: AtomicU64,
}

impl Server {
    pub fn new(options: &ClientOptions) -> Result<Arc<Server>, SetupError> {
        if options.admit_local_superusers {
            tracing::warn!("superusers on loopback are exempt from the login rules");
        }
        let lobby = Lobby::new(options.max_connections);
        Ok(Arc::new(Server {
            options: options.clone(),
            tls: Tls::new(options)?,
            rules: ParsedRules::default(),
            directory: Mutex::new(read_directory(options)?),
            has_reload_failed: AtomicBool::new(false),
            throttle: Throttle::default(),
            sessions: NodeSessions::new(options.max_connections.min(lobby.max_logins())),
            first_verifier: Mutex::new(None),
            lobby,
            input_budget: InputBudget::new(options.input_memory_mib.saturating_mul(1 << 20)),
            retiring: AtomicBool::new(false),
            draining: AtomicBool::new(false),
            demoted: AtomicBool::new(false),
            panics: AtomicU64::new(0),
        }))
    }

    /// Gives the [`crate::scram_verifier`] of the password that the cluster was created with.
    /// Until then no one can log in.
    pub fn set_first_verifier(&self, verifier: String) {
        *self.first_verifier.lock() = Some(verifier);
    }

    /// A password that has expired is as good as none.
    pub(crate) fn verifier_of(&self, role: &Role) -> Option<Verifier> {
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as i64;
        if role.valid_until.is_some_and(|end| end < timestamp_from_unix_micros(now)) {
            return None;
        }
        let is_first = role.id == ObjectId::FIRST_ROLE;
        role.password
            .clone()
            .or_else(|| self.first_verifier.lock().clone().filter(|_| is_first).map(Verifier))
    }

    /// With the certificate that clients see. It asks for none of theirs.
    pub fn tls(&self) -> Result<rustls::ServerConfig, SetupError> {
        self.tls.for_browsers()
    }

    /// Reads the certificates again, for new connections. What can't be used is logged, and stays as it was.
    pub fn reload(&self) {
        let directory = read_directory(&self.options).map(|it| *self.directory.lock() = it);
        if let Err(error) = &directory {
            tracing::error!(%error, "kept the earlier files for the directory");
        }
        let is_whole = self.tls.reload(&self.options) && directory.is_ok();
        self.has_reload_failed.store(!is_whole, Ordering::Relaxed);
        if is_whole {
            tracing::info!("read the certificates again");
        }
    }

    pub fn has_reload_failed(&self) -> bool {
        self.has_reload_failed.load(Ordering::Relaxed)
    }

    /// For each kind of certificate or list that is in use, when the first expires, since 1970.
    pub fn expiries(&self) -> impl Iterator<Item = (&'static str, Duration)> {
        let of_clients = ("client", self.sessions.first_certificate_expiry());
        self.tls
            .expiries()
            .into_iter()
            .chain([of_clients])
            .filter_map(|(kind, time)| Some((kind, time?)))
    }

    /// How many clients are logged in.
    pub fn connections(&self) -> usize {
        self.sessions.count()
    }

    pub fn sessions(&self) -> &NodeSessions {
        &self.sessions
    }

    /// How many sessions a bug has ended.
    pub fn panics(&self) -> u64 {
        self.panics.load(Ordering::Relaxed)
    }

    /// Notes a panic that ends a session, and gives the error that its client is to get.
    pub(crate) fn report(&self, panic: Panic) -> SqlError {
        self.panics.fetch_add(1, Ordering::Relaxed);
        tracing::error!(%panic, "a bug ended a session");
        SqlError::internal(panic)
    }

    /// Times out the statements that compute for too long without yielding. Run it on a thread
    /// that runs no SQL.
    pub async fn keep_time(self: Arc<Self>) {
        loop {
            sleep(Duration::from_millis(100)).await;
            let now = Instant::now();
            self.sessions.each_interrupt(|interrupt| interrupt.expire(now));
        }
    }

    /// While the node is demoted, no one logs in or begins a transaction.
    pub fn set_demoted(&self, is_demoted: bool) {
        if self.demoted.load(Ordering::Relaxed) != is_demoted {
            self.demoted.store(is_demoted, Ordering::Relaxed);
        }
    }

    /// Its clients would hold rows that others need for as long as it takes.
    pub(crate) fn refuse_if_demoted(&self) -> Result<(), EngineError> {
        match self.demoted.load(Ordering::Relaxed) {
            true => Err(EngineError::NotServing("it was demoted for being slow or unreliable")),
            false => Ok(()),
        }
    }

    /// Why no transaction may begin, if none may.
    pub(crate) fn refusal(&self) -> Option<EngineError> {
        if self.is_draining() { Some(SHUTTING_DOWN) } else { self.refuse_if_demoted().err() }
    }

    /// Why no one may log in, and each connection is to end when its pool will not notice.
    pub(crate) fn departure(&self) -> Option<EngineError> {
        self.retiring.load(Ordering::Relaxed).then_some(SHUTTING_DOWN)
    }

    /// Refuses new logins, and serves on until pools have given up their connections, or for `patience`.
    pub async fn retire(&self, patience: Duration) {
        self.retiring.store(true, Ordering::Relaxed);
        self.sessions.each_interrupt(|interrupt| interrupt.wake());
        self.wait_until_empty(patience).await;
    }

    pub(crate) fn is_draining(&self) -> bool {
        self.draining.load(Ordering::Relaxed)
    }

    /// Refuses new logins, and closes each connection once it is outside a transaction. After
    /// `grace` it rolls back the transactions that are still open.
    pub async fn drain(&self, grace: Duration) {
        self.retiring.store(true, Ordering::Relaxed);
        self.draining.store(true, Ordering::Relaxed);
        self.sessions.each_interrupt(|interrupt| interrupt.wake());
        self.wait_until_empty(grace).await;
        self.sessions.each_interrupt(|interrupt| interrupt.raise(EngineError::Terminated));
        self.wait_until_empty(Duration::from_secs(1)).await;
    }

    async fn wait_until_empty(&self, patience: Duration) {
        let deadline = Instant::now() + patience;
        while self.connections() > 0 && Instant::now() < deadline {
            sleep(Duration::from_millis(5)).await;
        }
    }
}

pub(crate) const SHUTTING_DOWN: EngineError = EngineError::NotServing("it is shutting down");

/// Serves clients on one thread, within a [`tokio::task::LocalSet`].
pub struct Worker {
    pub(crate) server: Arc<Server>,
    pub(crate) sessions: Rc<ThreadSessions>,
    engine: Rc<dyn Engine>,
}

impl Worker {
    /// Workers share a `catalog` if their engines lead to the same member of the cluster. `views`
    /// are the server's own virtual tables.
    pub fn new(
        server: Arc<Server>,
        engine: Rc<dyn Engine>,
        catalog: Arc<NodeCatalog>,
        views: Vec<VirtualSource>,
        courier: Option<Rc<dyn crate::Courier>>,
    ) -> Rc<Worker> {
        let engine = Rc::new(Critical(engine));
        let sessions =
            ThreadSessions::new(server.sessions.clone(), engine.clone(), catalog, views, courier);
        Rc::new(Worker { server, sessions, engine })
    }

    /// Serves one client until either side ends the connection, all on this thread.
    pub async fn serve(self: Rc<Self>, stream: TcpStream, turnstile: Option<&dyn Turnstile>) {
        if let Some(arrival) = self.server.greet(stream, None).await {
            self.serve_arrival(arrival, turnstile).await;
        }
    }

    /// The same for a client that [`Server::greet`] has met on any thread.
    ///
    /// The future is boxed so that this crate compiles it, and not each that awaits it.
    #[inline(never)]
    pub fn serve_arrival(
        self: Rc<Self>,
        arrival: Arrival,
        turnstile: Option<&dyn Turnstile>,
    ) -> std::pin::Pin<Box<dyn Future<Output = ()> + '_>> {
        // Every step passes through this future, so all that only the login needs is boxed.
        let arrival = Box::new(arrival);
        Box::pin(async move {
            let conversation = Box::pin(self.log_in(*arrival, turnstile)).await;
            if let Some(conversation) = conversation {
                conversation.await;
            }
        })
    }

    async fn log_in<'a>(
        &'a self,
        arrival: Arrival,
        turnstile: Option<&'a dyn Turnstile>,
    ) -> Option<impl Future<Output = ()> + use<'a>> {
        let Arrival { socket, mut input, startup_packet, address, offer, place, deadline, .. } =
            arrival;
        let output = match socket.attach() {
            Ok(socket) => self.output_to(socket),
            Err(error) => {
                tracing::warn!(%error, "could not take a client");
                return None;
            }
        };
        let login = Login { worker: self, input: &mut input, output: &output, address, offer };
        let mut login = Box::pin(place.keep_for(timeout_at(deadline, login.run(&startup_packet))));
        let outcome = match contain_future(login.as_mut()).await {
            Ok(Some(outcome)) => outcome.unwrap_or_else(|_| Err(too_slow())),
            Ok(None) => return None,
            Err(panic) => Err(self.server.report(panic)),
        };
        drop(login);
        drop(startup_packet);
        place.settle();
        Some(self.converse(outcome, input, output, turnstile))
    }

    /// Serves a client in this process, as the first role and without a login. The simulator uses
    /// it, and so the session's randomness is given.
    pub async fn serve_in_memory(
        self: Rc<Self>,
        stream: DuplexStream,
        seed: [u8; 32],
        turnstile: Option<&dyn Turnstile>,
    ) {
        let input = Input::new(self.server.input_budget.clone());
        let output = self.output_to(Socket::new(Stream::Right(stream)));
        let session = Session::start(&self.sessions, output.clone(), first_role(seed), &[]).await;
        self.converse(session.map(Some), input, output, turnstile).await;
    }

    fn output_to(&self, socket: Socket) -> Rc<Output> {
        socket.confirmation.get_or_init(|| self.confirmation());
        Rc::new(Output::new(socket, self.server.sessions.clone()))
    }

    /// For a request that has just come.
    pub(crate) fn confirmation(&self) -> Confirmation {
        Confirmation::new(self.engine.clone())
    }

    fn converse<'a>(
        &'a self,
        login: Result<Option<Session>, SqlError>,
        input: Input,
        output: Rc<Output>,
        turnstile: Option<&'a dyn Turnstile>,
    ) -> impl Future<Output = ()> + use<'a> {
        let login = login.map(|session| session.map(Box::new));
        async move {
            let farewell = match login {
                Ok(Some(session)) => {
                    let _watch = Watch::start(&output, session.interrupt());
                    let mut connection =
                        Box::new(Connection::new(&self.server, *{ session }, input, &output));
                    connection.turnstile = turnstile;
                    connection.serve().await
                }
                Ok(None) => None,
                Err(refusal) => Some(refusal),
            };
            if let Some(error) = farewell {
                Box::pin(output.close_with(&error)).await;
            }
        }
    }
}

pub(crate) fn random_bytes<const COUNT: usize>() -> [u8; COUNT] {
    generate(&SystemRandom::new()).expect("the system has randomness").expose()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_with_a_certificate_requires_tls_off_loopback() {
        let options = ClientOptions { tls_certificate: Some("a.crt".into()), ..Default::default() };
        let requires = |client: &str| options.requires_tls_of(client.parse().unwrap());
        assert_eq!(
            ["10.0.0.1", "127.0.0.1", "::ffff:127.0.0.1"].map(requires),
            [true, false, false]
        );
    }
}
