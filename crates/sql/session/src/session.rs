//! [`Session`]: one client's state, and what it lends to a running statement.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::rc::Rc;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use parking_lot::Mutex;
use tidepool_base::{KeyMap, prefetch};
use tidepool_catalog::{
    CatalogSession, Function, ObjectId, Role, SearchPath, Viewer, VirtualTable,
};
use tidepool_query::{Environment, Host, HostFunction, Pending, TriggerCall};
use tidepool_txn::{Interrupt, Transaction};
use tidepool_types::{
    Context, ObjectNames, Oid, Result, SqlError, Text, Type, Value, timestamp_from_unix_micros,
};

use crate::advisory::AdvisoryLocks;
use crate::alarm::Alarm;
use crate::control::{Block, Phase, Subtransaction};
use crate::portal::Portal;
use crate::settings::Settings;
use crate::shared::{Registered, ScopeId};
use crate::speculation::Speculation;
use crate::{Activity, Client, Prepared, Severity, Status, ThreadSessions};

/// Who has logged in.
pub struct Identity {
    pub role: Arc<Role>,
    pub database: ObjectId,
    pub address: Option<SocketAddr>,
    pub cancel_secret: [u8; 4],
    /// Secret randomness, for `random()` and `gen_random_uuid()`.
    pub seed: [u8; 32],
}

/// After any of its methods fails, call [`Session::fail`] before anything else.
pub struct Session {
    pub(crate) thread: Rc<ThreadSessions>,
    pub(crate) client: Rc<dyn Client>,
    pub(crate) login: Arc<Role>,
    pub(crate) database: ObjectId,
    pub(crate) address: Option<SocketAddr>,
    pub(crate) process_id: i32,
    pub(crate) alarm: Rc<Alarm>,
    pub(crate) activity: Arc<Mutex<Activity>>,
    pub(crate) context: Context,
    pub(crate) settings: Settings,
    pub(crate) scope: Scope,
    /// The owner of the innermost running function that is SECURITY DEFINER.
    pub(crate) definer: Option<ObjectId>,
    /// What [`Host::act_as`] has put aside.
    own_roles: Vec<(Option<ObjectId>, crate::settings::Layers)>,

    pub(crate) block: Block,
    /// Begun by the block's first statement that needs it.
    pub(crate) transaction: Option<Transaction>,
    pub(crate) catalog: Rc<CatalogSession>,
    pub(crate) subtransactions: Vec<Subtransaction>,
    pub(crate) speculation: Speculation,
    pub(crate) advisory: AdvisoryLocks,
    pub(crate) notifications: crate::notify::Notifications,

    pub(crate) unnamed_statement: Option<Rc<Prepared>>,
    pub(crate) statements: KeyMap<Rc<Prepared>>,
    pub(crate) unnamed_portal: Option<Portal>,
    pub(crate) portals: BTreeMap<String, Portal>,
    /// How many portals have been made.
    pub(crate) portal_count: u64,
    /// An empty vector whose allocation the next Bind can use.
    pub(crate) spare_arguments: Vec<Value>,
    pub(crate) copy_in: Option<Box<tidepool_ddl::CopyIn>>,
    pub(crate) routine_depth: u32,
    pub(crate) trigger_depth: u32,

    pub(crate) samples: Vec<crate::statistics::Sample>,
    /// When the last statement ended.
    pub(crate) worked_until: i64,
    /// For `pg_blocking_pids`: when a statement began, and what it found.
    pub(crate) lock_waits: (i64, Vec<(i32, i32)>),
}

/// What decides, along with the catalog, what names mean and what is allowed.
#[derive(Clone, Default)]
pub(crate) struct Scope {
    pub id: ScopeId,
    pub role: ObjectId,
    pub path: SearchPath,
    pub accepts_policies: bool,
    pub has_standard_intervals: bool,
}

impl Session {
    /// `settings` are those of the startup packet.
    pub async fn start(
        thread: &Rc<ThreadSessions>,
        client: Rc<dyn Client>,
        Identity { role, database, address, cancel_secret, seed }: Identity,
        settings: &[(String, String)],
    ) -> Result<Session> {
        let alarm = Rc::<Alarm>::default();
        let context = Context { random_seed: seed, clock: Some(now), ..Context::default() };
        let activity = Arc::new(Mutex::new(Activity::new(role.id, database, address, now())));
        let registered = Registered {
            role: role.id,
            cancel_secret,
            interrupt: alarm.interrupt.clone(),
            activity: activity.clone(),
        };
        let wish = u32::from_be_bytes([seed[0], seed[1], seed[2], seed[3]]);
        let mut session = Session {
            process_id: thread.node.register(wish, registered)?,
            catalog: CatalogSession::new(thread.catalog_of(database)),
            database,
            notifications: Default::default(),
            thread: thread.clone(),
            client,
            login: role,
            address,
            alarm,
            activity,
            context,
            settings: Settings::default(),
            scope: Scope::default(),
            definer: None,
            own_roles: Vec::new(),
            block: Block::default(),
            transaction: None,
            subtransactions: Vec::new(),
            speculation: Speculation::default(),
            advisory: AdvisoryLocks::default(),
            unnamed_statement: None,
            statements: KeyMap::default(),
            unnamed_portal: None,
            portals: BTreeMap::new(),
            portal_count: 0,
            spare_arguments: Vec::new(),
            copy_in: None,
            routine_depth: 0,
            trigger_depth: 0,
            samples: Vec::new(),
            worked_until: now(),
            lock_waits: Default::default(),
        };
        session.check_connection_limit().await?;
        session.load_settings(settings).await?;
        Ok(session)
    }

    /// The session is registered first. So of two that log in at once on different nodes, at least
    /// one counts the other.
    async fn check_connection_limit(&self) -> Result<()> {
        let Role { id, ref name, superuser, connection_limit, .. } = *self.login;
        if let Some(limit) = connection_limit.filter(|_| !superuser) {
            let findings = self.thread.inquire(crate::Inquiry::Logins(id)).await;
            if findings.iter().map(|it| it.logins).sum::<usize>().max(1) > limit as usize {
                tidepool_types::bail!(
                    TOO_MANY_CONNECTIONS,
                    "too many connections for role \"{name}\""
                );
            }
        }
        Ok(())
    }

    pub fn process_id(&self) -> i32 {
        self.process_id
    }

    pub fn interrupt(&self) -> &Arc<Interrupt> {
        &self.alarm.interrupt
    }

    pub fn context(&self) -> &Context {
        &self.context
    }

    pub fn status(&self) -> Status {
        match self.block.phase {
            Phase::Idle | Phase::Implicit => Status::Idle,
            Phase::Explicit => Status::InTransaction,
            Phase::Failed => Status::Failed,
        }
    }

    /// How long the client may now stay silent.
    pub fn idle_limit(&self) -> Option<Duration> {
        match self.status() {
            Status::Idle => self.settings.idle_session_timeout,
            _ => self.settings.idle_in_transaction_timeout,
        }
    }

    /// Starts to load what the next transaction will touch. After a wait all of it is cold.
    pub fn prefetch(&self) {
        prefetch(&*self.alarm);
        prefetch(&*self.activity);
        prefetch(&*self.catalog);
        self.statements.prefetch();
    }

    /// Call this when input arrives after a wait. A cancel request that came meanwhile found
    /// nothing to cancel.
    pub fn note_arrival(&self) {
        self.alarm.restart(self.settings.statement_timeout);
        self.alarm.interrupt.clear();
    }

    /// Begins work on a statement of the client's: binding it, or running it.
    pub(crate) fn start_statement(&mut self) {
        self.context.statement_time = now();
        self.restart_timeout();
        self.open_block();
    }

    /// A transaction that runs again keeps the deadline of its first run.
    pub fn restart_timeout(&self) {
        if !self.speculation.is_rerun() {
            self.alarm.restart(self.settings.statement_timeout);
        }
    }

    pub(crate) fn notice(&self, severity: Severity, notice: &SqlError) {
        if severity >= self.settings.least_severity {
            self.client.notice(severity, notice);
        }
    }

    /// Sends the output so far, and waits for the client to take it.
    pub(crate) async fn flush(&mut self) -> Result<()> {
        self.give_up_rerun().await?;
        if let Err(error) = self.vouch() {
            self.client.retract_statement();
            return Err(error);
        }
        self.client.flush().await
    }

    pub(crate) fn set_scope(&mut self, role: ObjectId, path: SearchPath) {
        let accepts_policies = self.settings.get("row_security") == "on";
        let has_standard_intervals = self.settings.get("intervalstyle") == "sql_standard";
        let id = self.thread.scope_id(role, &path, [accepts_policies, has_standard_intervals]);
        if id != self.scope.id {
            self.scope = Scope { id, role, path, accepts_policies, has_standard_intervals };
            self.catalog.set_listener(role);
            let names = Names { catalog: self.catalog.clone(), scope: self.scope.clone() };
            self.context.names = Some(Rc::new(names));
        }
    }
}

impl Drop for Session {
    fn drop(&mut self) {
        self.abort();
        self.count_samples();
        self.thread.node.unregister(self.process_id);
    }
}

impl Host for Session {
    fn transaction(&self) -> &Transaction {
        self.transaction.as_ref().expect("a statement runs in a transaction")
    }

    fn catalog_session(&self) -> &Rc<CatalogSession> {
        &self.catalog
    }

    fn act_as(&mut self, role: ObjectId) {
        self.own_roles.push((self.definer.replace(role), self.settings.layers.clone()));
        self.apply_role();
    }

    fn is_acting(&self) -> bool {
        !self.own_roles.is_empty()
    }

    fn resume_own_role(&mut self) {
        let (definer, settings) = self.own_roles.pop().expect("it was acting as another");
        self.definer = definer;
        self.restore_settings(settings);
        self.apply_role();
    }

    fn environment(&self) -> Environment {
        let host_functions = self.thread.host_functions.clone();
        Environment { viewer: self.scope.viewer(&self.catalog), host_functions }
    }

    fn context(&self) -> &Context {
        &self.context
    }

    fn work_space(&self) -> &Arc<tidepool_query::WorkSpace> {
        &self.thread.work_space
    }

    fn memory_limit_bytes(&self) -> usize {
        self.settings.memory_limit_bytes
    }

    fn call_host_function<'a>(
        &'a mut self,
        function: &'a HostFunction,
        arguments: Vec<Value>,
    ) -> Pending<'a, Value> {
        Box::pin(self.call_built_in(function, arguments))
    }

    fn call_function<'a>(
        &'a mut self,
        function: &'a Arc<Function>,
        arguments: Vec<Value>,
    ) -> Pending<'a, Value> {
        Box::pin(self.call(function, arguments, None, false))
    }

    fn show_progress(&self, progress: tidepool_query::IndexProgress) {
        self.activity.lock().index_progress = Some(progress);
    }

    fn is_read_only(&self) -> bool {
        self.block.modes.read_only
    }

    fn current_setting(&self, name: &str) -> Result<String> {
        Ok(self.setting(name)?.1)
    }

    fn is_replica(&self) -> bool {
        self.settings.is_replica
    }

    fn own_rows(&self, table: &VirtualTable) -> Option<Vec<Vec<Value>>> {
        self.view_rows(table.id)
    }

    fn check_function(&mut self, function: &Arc<Function>) -> Result<()> {
        self.validate(function)
    }

    fn fire_trigger<'a>(&'a mut self, call: TriggerCall<'a>) -> Pending<'a, Value> {
        Box::pin(self.fire(call))
    }
}

impl Scope {
    fn viewer(&self, catalog: &CatalogSession) -> Viewer {
        Viewer {
            catalog: catalog.last_seen(),
            role: self.role,
            path: self.path.clone(),
            accepts_policies: self.accepts_policies,
            has_standard_intervals: self.has_standard_intervals,
        }
    }
}

/// Looks names up in whichever catalog is current when a cast asks.
struct Names {
    catalog: Rc<CatalogSession>,
    scope: Scope,
}

impl ObjectNames for Names {
    fn lineage_of(&self, relation: Oid) -> Vec<Value> {
        self.scope.viewer(&self.catalog).lineage_of(relation)
    }

    fn oid_of(&self, kind: &Type, name: &str) -> Result<Oid> {
        self.scope.viewer(&self.catalog).oid_of(kind, name)
    }

    fn name_of(&self, kind: &Type, oid: Oid) -> Option<Text> {
        self.scope.viewer(&self.catalog).name_of(kind, oid)
    }
}

pub(crate) fn now() -> i64 {
    let since_1970 = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    timestamp_from_unix_micros(since_1970.as_micros() as i64)
}
