//! [`Session`]: one client's state, and what it lends to a running statement.

use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tidepool_base::{keep_room_warm, keep_warm};
use tidepool_catalog::{CatalogSession, Function, ObjectId, Role, VirtualTable};
use tidepool_query::Acting;
use tidepool_query::{
    Clearance, Environment, Host, HostFunction, Pending, Reach, RelationUse, TriggerCall,
};
use tidepool_txn::{Gate, Interrupt, Source, Transaction};
use tidepool_types::{Context, Result, SqlError, Value};

use crate::activity::Activity;
use crate::advisory::AdvisoryLocks;
use crate::alarm::Alarm;
use crate::attempt::Attempt;
use crate::binder::Binder;
use crate::block::{Block, Phase};
use crate::client::{Client, Severity, Status};
use crate::clock::now;
use crate::login::{Identity, Login};
use crate::notify::{Notification, Notifications};
use crate::portals::Portals;
use crate::prepared::PreparedStatements;
use crate::restore::{Restore, restorable};
use crate::samples::Samples;
use crate::settings::{Layers, Settings};
use crate::shared::{Registered, ThreadSessions};
use crate::subtransaction::Subtransaction;

restorable! {
    /// After any of its methods fails, call [`Session::fail`] before anything else.
    pub struct Session, marked by RerunPoint {
        restored {
            block: Block,
            /// With the view of its statement.
            copy_in: Option<(Box<tidepool_ddl::CopyIn>, tidepool_txn::View)>,
            portals: Portals,
            statements: PreparedStatements,
            subtransactions: Vec<Subtransaction>,
            /// Begun by the block's first statement that needs it.
            transaction: Option<Transaction>,
            catalog: Rc<CatalogSession>,
            advisory: AdvisoryLocks,
            notifications: Notifications,
            settings: Settings,
            context: Context,
            samples: Samples,
            trail: crate::audit::Trail,
            client: Rc<dyn Client>,
        }
        kept {
            thread: Rc<ThreadSessions>,
            login: Login,
            /// How many doubts its node had had when it last read whether this is a standby. A worker goes by its leader.
            settled_doubts: std::cell::Cell<Option<u64>>,
            gate: Rc<Gate>,
            attempt: Attempt,
            /// A second run is for the same.
            request: crate::request::Request,
            alarm: Rc<Alarm>,
            /// What other threads may see it doing, which a second run shows anew.
            activity: Arc<Mutex<Activity>>,
            /// It follows the settings.
            binder: Binder,
            /// An error has unwound them by the time of a rerun.
            calls: Calls,
            /// An empty vector whose allocation the next Bind can use.
            spare_arguments: Vec<Value>,
            /// The same, for a result's only row.
            spare_row: Vec<Value>,
            /// When the running statement began. What SQL sees is when its message did.
            statement_began: i64,
            /// For `pg_blocking_pids`: when a statement began, and what it found.
            lock_waits: (i64, Vec<(i32, i32)>),
            /// The attempt is made final before it is touched.
            replication: crate::replication::Replication,
        }
    }
}

impl Restore for Option<(Box<tidepool_ddl::CopyIn>, tidepool_txn::View)> {
    type Mark = ();

    fn can_mark(&self, _is_midway: bool) -> bool {
        self.is_none()
    }

    fn mark(&mut self) {}

    async fn restore(&mut self, (): &()) {
        *self = None;
    }
}

/// The routines that are running, as far as that changes what a statement may do.
#[derive(Default)]
pub(crate) struct Calls {
    pub routine_depth: u32,
    pub trigger_depth: u32,
    /// Of the actions of foreign keys.
    pub action_depth: u32,
    pub constants: crate::routine::Constants,
    pub readings: crate::routine::Readings,
    pub field_types: crate::routine::FieldTypes,
    pub loops: crate::routine::LentLoops,
    /// The owner of the innermost function that is SECURITY DEFINER.
    pub definer: Option<ObjectId>,
    /// The running code may have no effect but its value.
    pub is_sealed: bool,
    pub runs_over_hidden_rows: u64,
    /// It is a worker that leaves questions about names to its leader, in whatever role it acts.
    pub knows_no_names: bool,
    /// If it is a worker: what it shows in place of its own.
    pub leaders_modes: Option<crate::block::Modes>,
    /// What [`Host::act_as`] has put aside: the definer, and the settings if they are to come back.
    own_roles: Vec<(Option<ObjectId>, Option<SavedSettings>)>,
}

impl Calls {
    pub fn is_restricted(&self) -> bool {
        self.own_roles.iter().any(|(_, settings)| settings.is_some())
    }

    /// The role that the outermost restriction began with.
    pub fn restricted_to(&self) -> Option<ObjectId> {
        let outermost = self.own_roles.iter().position(|(_, settings)| settings.is_some())?;
        self.own_roles.get(outermost + 1).map_or(self.definer, |next| next.0)
    }
}

struct SavedSettings {
    layers: Layers,
    read_only: bool,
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
        let activity = Arc::new(Mutex::new(Activity::new(role.id, database, address, now())));
        let registered = Registered {
            role: role.id,
            cancel_secret,
            is_standby: None,
            interrupt: alarm.interrupt.clone(),
            activity: activity.clone(),
        };
        let wish = u32::from_be_bytes([seed[0], seed[1], seed[2], seed[3]]);
        let process_id = thread.node.register(wish, registered, role.superuser)?;
        let login = Login { role, database, address, process_id };
        let mut session = Session::assemble(thread, client, login, alarm, activity, seed);
        session.check_connection_limit().await?;
        session.load_settings(settings).await?;
        Ok(session)
    }

    pub(crate) fn assemble(
        thread: &Rc<ThreadSessions>,
        client: Rc<dyn Client>,
        login: Login,
        alarm: Rc<Alarm>,
        activity: Arc<Mutex<Activity>>,
        seed: [u8; 32],
    ) -> Session {
        let catalog = CatalogSession::new(thread.catalog_of(login.database));
        let gate = crate::gate::gate_for(&catalog);
        let (clock, on_clock) = (Some(now as fn() -> i64), Some(crate::gate::clock_hook(&gate)));
        let engine = thread.catalog.engine().clone();
        let order_time = Some(Rc::new(move |reading| engine.order_time(reading)) as _);
        let context =
            Context { random_seed: seed, clock, on_clock, order_time, ..Context::default() };
        Session {
            thread: thread.clone(),
            client,
            settings: Settings::new(catalog.clone(), &login.role, thread.node.limit),
            login,
            settled_doubts: None.into(),
            alarm,
            advisory: AdvisoryLocks::new(activity.clone()),
            activity,
            context,
            binder: Binder::new(thread.clone(), catalog.clone()),
            calls: Calls::default(),
            block: Block::default(),
            transaction: None,
            catalog,
            subtransactions: Vec::new(),
            gate,
            attempt: Attempt::default(),
            request: Default::default(),
            notifications: Notifications::default(),
            statements: PreparedStatements::default(),
            portals: Portals::default(),
            spare_arguments: Vec::new(),
            spare_row: Vec::new(),
            copy_in: None,
            samples: Samples::new(thread.statistics.clone()),
            trail: Default::default(),
            statement_began: 0,
            lock_waits: Default::default(),
            replication: Default::default(),
        }
    }

    /// The session is registered first. So of two that log in at once on different nodes, at least
    /// one counts the other.
    async fn check_connection_limit(&self) -> Result<()> {
        let Role { id, ref name, superuser, connection_limit, .. } = *self.login.role;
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

    /// The role that stored code of `author`'s must be confined to, unless it may run as things stand.
    pub(crate) fn confined_role(&self, author: ObjectId) -> Option<ObjectId> {
        if !self.settings.confines_code {
            return None;
        }
        let (catalog, caller) = (self.catalog.last_seen(), self.binder.role());
        let role = tidepool_query::confined_role(&catalog, caller, author);
        let has_nothing_to_gain =
            role == caller && (author == self.login.role.id || self.calls.is_restricted());
        (!has_nothing_to_gain && !catalog.is_superuser(author)).then_some(role)
    }

    pub fn process_id(&self) -> i32 {
        self.login.process_id
    }

    pub fn interrupt(&self) -> &Arc<Interrupt> {
        &self.alarm.interrupt
    }

    pub fn context(&self) -> &Context {
        &self.context
    }

    pub fn status(&self) -> Status {
        self.block.status()
    }

    /// Whether no one can be waiting for it: it is between transactions, and has no advisory lock.
    pub fn holds_nothing(&self) -> bool {
        self.status() == Status::Idle && !self.advisory.holds_any()
    }

    pub fn tenure(&self) -> crate::Tenure {
        self.advisory.tenure()
    }

    /// How long the client may now stay silent.
    pub fn idle_limit(&self) -> Option<Duration> {
        match self.status() {
            Status::Idle => self.settings.idle_session_timeout,
            _ => self.settings.idle_in_transaction_timeout,
        }
    }

    /// How much longer the open transaction may last.
    pub fn time_left(&self) -> Option<Duration> {
        self.alarm.transaction_time_left()
    }

    /// If this fails, the connection must end.
    pub fn check_time_left(&self) -> Result<()> {
        if self.time_left() == Some(Duration::ZERO) {
            tidepool_types::bail!(
                TRANSACTION_TIMEOUT,
                "terminating connection due to transaction timeout"
            );
        }
        Ok(())
    }

    /// Names what every transaction touches.
    pub fn keep_warm(&self) {
        keep_warm(&*self.alarm);
        keep_warm(&*self.alarm.interrupt);
        keep_warm(&*self.gate);
        keep_warm(&*self.activity);
        self.activity.lock().keep_warm();
        self.catalog.keep_warm();
        self.samples.keep_warm();
        keep_room_warm(self.spare_arguments.as_ptr(), self.spare_arguments.capacity());
    }

    /// Call this when input arrives after a wait. A cancel request that came meanwhile found
    /// nothing to cancel.
    pub fn note_arrival(&self) {
        self.alarm.restart(self.settings.statement_timeout);
        self.alarm.interrupt.clear();
        self.note_input();
    }

    /// Waits for its `turn` to begin a transaction. That counts toward `statement_timeout`, until [`Self::forget_queue`].
    pub async fn wait_in_queue<T>(&self, turn: impl Future<Output = T>) -> T {
        let since = tokio::time::Instant::now();
        self.alarm.restart(self.settings.statement_timeout);
        let end = self.alarm.watch(std::pin::pin!(turn)).await;
        self.alarm.queued_for.set(since.elapsed());
        end
    }

    /// Later statements have their full time.
    pub fn forget_queue(&self) {
        self.alarm.queued_for.set(Duration::ZERO);
    }

    /// Call this whenever more is read from the client, which may have seen others commit meanwhile.
    pub fn note_input(&self) {
        self.transaction.iter().for_each(|it| it.observe_now(Source::Client));
    }

    /// What SQL sees as the start of a statement or transaction, for a reading of this machine's clock. It is not
    /// before any time that the session has been given.
    pub(crate) fn start_time(&self, reading: i64) -> i64 {
        let engine = self.thread.catalog.engine();
        let time = engine.follow_time(reading);
        // A clock that waits for another stands still, but a session's transactions must not share a time.
        let last = self.context.statement_time.max(self.context.transaction_time);
        if time > reading && time == last { engine.order_time(time + 1) } else { time }
    }

    /// Durations go by this machine's clock, which a rehearsal's time may be ahead of.
    fn note_statement_start(&mut self) {
        self.statement_began = now().min(self.attempt.rehearsed_at.take().unwrap_or(i64::MAX));
    }

    /// Begins work on a statement of the client's: binding it, or running it.
    pub(crate) fn start_statement(&mut self) {
        let rehearsed_at = self.attempt.rehearsed_at;
        self.note_statement_start();
        self.context.statement_time =
            rehearsed_at.unwrap_or_else(|| self.start_time(self.statement_began));
        self.transaction.iter().for_each(Transaction::start_statement);
        self.restart_timeout();
        self.open_block();
    }

    /// The same for a later statement of a query string. As in PostgreSQL, it has the time of the first.
    pub(crate) fn start_later_statement(&mut self) {
        self.note_statement_start();
        self.restart_timeout();
        self.open_block();
    }

    /// A statement that runs again on its own keeps the deadline of its first run.
    pub fn restart_timeout(&self) {
        if !self.attempt.keeps_deadline() {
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
        let verified = self.make_final().await?;
        if let Err(error) = self.patiently(Session::vouch).await {
            self.client.retract_statement();
            return Err(error);
        }
        self.client.flush(verified).await
    }

    pub(crate) fn show_working(&self, query: &str) {
        self.activity.lock().show_working(&self.context, query);
    }

    /// Call this when the client is told that it may send its next query.
    pub fn show_resting(&self) {
        self.activity.lock().show_resting(self.status(), self.samples.worked_until());
    }

    /// Whether notifications may be due: the session listens, and is between transactions.
    #[inline]
    pub fn awaits_notifications(&self) -> bool {
        self.notifications.is_listening() && self.status() == Status::Idle && !self.can_rerun()
    }

    /// Call this before ReadyForQuery. Between transactions there is nothing to run again.
    pub fn come_to_rest(&mut self) {
        self.forget_queue();
        self.request.end();
        if self.block.phase == Phase::Idle && self.notifications.is_listening() {
            self.end_attempt();
        }
    }

    /// Fetches every notification that has been acknowledged so far, such as the session's own.
    pub async fn fetch_notifications(&self) {
        // After a failure they come a little later.
        _ = self.thread.node.inbox.read(self.thread.catalog.engine()).await;
    }

    /// When one arrives, whoever watches the session's interrupt is woken.
    pub fn next_notification(&self) -> Option<Arc<Notification>> {
        self.notifications.take_next()
    }
}

impl Drop for Session {
    fn drop(&mut self) {
        self.abort();
        self.count_samples();
        self.thread.node.unregister(self.login.process_id);
    }
}

impl Host for Session {
    fn transaction(&self) -> &Transaction {
        self.transaction.as_ref().expect("a statement runs in a transaction")
    }

    fn catalog_session(&self) -> &Rc<CatalogSession> {
        &self.catalog
    }

    fn act_as(&mut self, role: ObjectId, acting: Acting) {
        let settings = (acting == Acting::Restricted).then(|| SavedSettings {
            layers: self.settings.layers.clone(),
            read_only: self.block.modes.read_only,
        });
        self.calls.own_roles.push((self.calls.definer.replace(role), settings));
        self.apply_role();
    }

    fn require_unrestricted(&self, deed: &str) -> Result<()> {
        if self.calls.is_restricted() {
            tidepool_types::bail!(
                INSUFFICIENT_PRIVILEGE,
                "cannot {deed} within security-restricted operation"
            );
        }
        Ok(())
    }

    fn confines_code(&self) -> bool {
        self.settings.confines_code
    }

    fn confine(&mut self, author: ObjectId) -> bool {
        self.confined_role(author).inspect(|&role| self.act_as(role, Acting::Restricted)).is_some()
    }

    fn session_role(&self) -> ObjectId {
        self.settings.session_role()
    }

    fn resume_own_role(&mut self) {
        let (definer, settings) = self.calls.own_roles.pop().expect("it was acting as another");
        self.calls.definer = definer;
        if let Some(SavedSettings { layers, read_only }) = settings {
            self.restore_settings(layers);
            self.block.modes.read_only = read_only;
        }
        self.apply_role();
    }

    fn environment(&self) -> Environment {
        self.binder.environment()
    }

    fn context(&self) -> &Context {
        &self.context
    }

    fn idle_runs(&self) -> &tidepool_query::IdleRuns {
        &self.thread.idle_runs
    }

    fn post_office(&self) -> Option<&Rc<tidepool_query::workers::PostOffice>> {
        Some(&self.thread.office)
    }

    fn parallelism(&self) -> tidepool_query::workers::Parallelism {
        match self.login.is_worker() {
            true => Default::default(),
            false => self.allowed_workers(),
        }
    }

    fn preferences(&self) -> tidepool_query::Preferences {
        self.settings.preferences
    }

    fn note_plan(&self, plan: &Arc<tidepool_query::Plan>) {
        if self.settings.slow_statement_micros.is_some() {
            self.samples.note_plan(plan, self.statement_began);
        }
    }

    fn lock_advisory_ahead<'a>(
        &'a mut self,
        function: &'a HostFunction,
        calls: Vec<Vec<Value>>,
    ) -> Pending<'a, ()> {
        Box::pin(async move {
            let call = |arguments: &Vec<Value>| {
                crate::advisory::Call::new(function.name, arguments, self.login.database)
            };
            let calls = calls.iter().map(call).collect::<Result<_>>()?;
            self.advisory.lock_ahead(self.transaction(), calls).await
        })
    }

    fn credentials(&self, team: u64) -> Vec<u8> {
        self.credentials_for(team)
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
        Box::pin(tidepool_query::as_code_of(function.author, self, async move |session| {
            session.call_built_in(function, arguments).await
        }))
    }

    fn call_function<'a>(
        &'a mut self,
        function: &'a Arc<Function>,
        arguments: Vec<Value>,
    ) -> Pending<'a, Value> {
        Box::pin(self.call(function, arguments, None, false))
    }

    fn open_set<'a>(
        &'a mut self,
        function: &'a Arc<Function>,
        arguments: Vec<Value>,
    ) -> Pending<'a, tidepool_query::SetRows> {
        Box::pin(self.start_set(function, arguments))
    }

    fn resume_set<'a>(&'a mut self, call: &'a mut dyn std::any::Any) -> Pending<'a, Option<Value>> {
        let call = call.downcast_mut::<crate::routine::Suspended>().expect("`open_set` made it");
        Box::pin(self.next_of_set(call))
    }

    fn admit(&mut self, plan: &tidepool_query::Plan, parameters: &[Value]) -> Clearance<'_> {
        if self.calls.is_sealed && plan.writes() {
            return Clearance::refused(tidepool_query::sealed(format_args!("write or lock rows")));
        }
        self.block.has_writer |= plan.writes();
        self.calls.runs_over_hidden_rows += u64::from(plan.hides_rows());
        if plan.writes_lasting() {
            let command = crate::dispatch::writing_command(plan);
            let allowed = self.block.refuse_if_read_only(command);
            if let Err(error) = allowed.and_then(|()| self.refuse_if_fenced_off(command)) {
                return Clearance::refused(error);
            }
        }
        self.audit_plan(plan, parameters)
    }

    fn runs_over_hidden_rows(&self) -> u64 {
        self.calls.runs_over_hidden_rows
    }

    fn audit(&mut self, reach: Reach, uses: &[RelationUse]) -> Clearance<'_> {
        self.audit_uses(reach, uses)
    }

    fn debug(&self, message: std::fmt::Arguments<'_>) {
        self.notice(
            Severity::Debug,
            &tidepool_types::sql_error!(SUCCESSFUL_COMPLETION, "{message}"),
        );
    }

    fn show_copy_progress(&self, progress: tidepool_query::CopyProgress) {
        self.activity.lock().copy_progress = Some(progress);
    }

    fn show_progress(&self, progress: tidepool_query::IndexProgress) {
        self.activity.lock().index_progress = Some(progress);
    }

    fn awaits_no_commit(&self) -> bool {
        self.catalog.is_blank()
            && !self.catalog.has_temporary()
            && self.portals.named().is_empty()
            && self.notifications.mark() == 0
            && !self.advisory.holds_any()
    }

    fn is_read_only(&self) -> bool {
        self.block.modes.read_only || self.calls.is_sealed || self.is_fenced_off()
    }

    fn current_setting(&self, name: &str) -> Result<String> {
        Ok(self.setting(name)?.1)
    }

    fn check_setting(&self, name: &str, value: &str) -> Result<()> {
        self.check_clause(name, value)
    }

    fn enter_action(&mut self) {
        self.calls.action_depth += 1;
    }

    fn leave_action(&mut self) {
        self.calls.action_depth -= 1;
    }

    fn is_in_trigger(&self) -> bool {
        self.calls.trigger_depth > 0
    }

    fn audits_calls(&self) -> bool {
        self.settings.audit.as_ref().is_some_and(|it| it.logs_functions())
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
