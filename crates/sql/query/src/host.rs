//! What a statement needs from the connection that runs it.

use std::any::Any;
use std::pin::Pin;
use std::rc::Rc;
use std::sync::Arc;
use std::task::Poll;

use tidepool_catalog::{
    CatalogSession, Event, Function, ObjectId, Table, Trigger, Viewer, VirtualTable,
};
use tidepool_txn::Transaction;
use tidepool_types::{Context, Result, Type, Value, Volatility};

use crate::{Confinement, IdleRuns, Reading, WorkSpace};

pub type Pending<'a, T> = Pin<Box<dyn Future<Output = Result<T>> + 'a>>;

/// The host's leave to go on, which waits for any records of the audit trail. Mostly it is given at once.
#[must_use]
pub struct Clearance<'a>(Option<Pending<'a, ()>>);

impl<'a> Clearance<'a> {
    pub const GIVEN: Self = Clearance(None);

    pub fn after(wait: impl Future<Output = Result<()>> + 'a) -> Self {
        Clearance(Some(Box::pin(wait)))
    }

    pub fn refused(error: tidepool_types::SqlError) -> Self {
        Clearance::after(std::future::ready(Err(error)))
    }
}

impl Future for Clearance<'_> {
    type Output = Result<()>;

    #[inline]
    fn poll(mut self: Pin<&mut Self>, context: &mut std::task::Context<'_>) -> Poll<Result<()>> {
        self.0.as_mut().map_or(Poll::Ready(Ok(())), |wait| wait.as_mut().poll(context))
    }
}

/// What names mean to the binder. A plan is good for as long as all of this stays the same.
#[derive(Clone)]
pub struct Environment {
    pub viewer: Viewer,
    pub host_functions: Rc<[HostFunction]>,
    /// Without it, a date or time that depends on the settings is read each time that it is used.
    pub reading: Option<Rc<Reading>>,
    pub confinement: Confinement,
    pub outliner: Option<crate::Outliner>,
}

/// A built-in that needs the connection or the catalog, such as `current_setting`,
/// `pg_advisory_lock` or `format_type`. The binder resolves it, and the [`Host`] runs it.
///
/// `current_user`, `session_user`, `current_schema` and `current_database` are looked up by these
/// names too, when they are written as keywords.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct HostFunction {
    pub name: &'static str,
    /// As [`tidepool_types::Signature::declare`] reads it: `"text, bool -> text"`. If the result is
    /// `setof`, the host gives an array of the rows.
    pub signature: &'static str,
    pub volatility: Volatility,
    /// A NULL argument gives NULL without a call.
    pub strict: bool,
    /// For one call: the author of the confined code that makes it.
    pub author: Option<ObjectId>,
}

impl HostFunction {
    /// Whether no one else can notice its call.
    pub fn only_reads(&self) -> bool {
        self.volatility != Volatility::Volatile
            || self.name.ends_with("_size")
            || matches!(self.name, "pg_is_in_recovery" | "pg_blocking_pids")
            || matches!(self.name, "pg_xact_status" | "txid_status")
    }

    /// Those that go only by the role and the settings, and so give a worker the same.
    const PORTABLE: [&str; 5] =
        ["current_setting", "current_user", "session_user", "current_schema", "current_database"];

    pub fn can_travel(&self) -> bool {
        Self::PORTABLE.contains(&self.name)
    }
}

impl serde::Serialize for HostFunction {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let place = Self::PORTABLE.iter().position(|name| *name == self.name);
        let place = place.ok_or_else(|| serde::ser::Error::custom("it needs the connection"))?;
        (place, self.volatility, self.strict, self.author).serialize(serializer)
    }
}

impl<'de> serde::Deserialize<'de> for HostFunction {
    fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let (place, volatility, strict, author): (usize, _, _, _) =
            serde::Deserialize::deserialize(deserializer)?;
        let name = Self::PORTABLE
            .get(place)
            .ok_or_else(|| serde::de::Error::custom("no such function"))?;
        // Only the binder reads a signature.
        Ok(HostFunction { name, signature: "", volatility, strict, author })
    }
}

/// Given a cursor, a table and a position: what [`crate::Execution::locked_value`] has there.
pub const CURRENT_OF: HostFunction = HostFunction {
    name: "current of",
    signature: "refcursor, oid, int4 -> any",
    volatility: Volatility::Stable,
    strict: true,
    author: None,
};

/// Given a view and its old and new rows: fires its triggers, and returns the row that they do.
pub const INSTEAD_OF: HostFunction = HostFunction {
    name: "instead of",
    signature: "oid, record, record -> record",
    volatility: Volatility::Volatile,
    strict: false,
    author: None,
};

/// The variables of a procedure, which its statements read as parameters.
pub trait Variables {
    /// The parameter, from 0, and the type of `name` or `label.name`. The binder tries the longest
    /// prefix of a dotted name first, and takes the rest as fields of a record.
    fn resolve(&self, name: &[&str]) -> Option<(usize, Type)>;

    fn precedence(&self) -> Precedence;

    /// Told of each `record.field` that is read. The type that it must still have, if it has another.
    fn former_type(&self, _parameter: usize, _field: &str, _present: &Type) -> Option<Type> {
        None
    }

    /// Of a parameter that is text, if it is not the default.
    fn collation(&self, _parameter: usize) -> Option<tidepool_catalog::Collation> {
        None
    }

    fn domain(&self, _parameter: usize) -> Option<ObjectId> {
        None
    }

    /// Not if the statement is bound only to be kept. It may then rely on an index that comes later, as
    /// indexes do in a dump.
    fn will_run(&self) -> bool {
        true
    }

    /// If the statement is stored SQL, its [`tidepool_catalog::StoredSql::uses`].
    fn stored_uses(&self) -> Option<&[ObjectId]> {
        None
    }
}

/// Which is meant by a name that both a column and a variable have.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Precedence {
    /// An error, as in PL/pgSQL by default.
    Neither,
    /// As in an SQL function.
    Column,
    Variable,
}

/// One firing of a trigger. Rows are records of the table's live columns, or else NULL. A trigger with
/// transition tables gets arrays of them.
pub struct TriggerCall<'a> {
    pub table: &'a Arc<Table>,
    pub trigger: &'a Trigger,
    pub event: Event,
    pub old: Value,
    pub new: Value,
}

/// What a function that returns a set has come back with.
pub enum SetRows {
    /// An array of them all.
    Made(Value),
    Suspended(Box<dyn SuspendedCall>),
}

/// The host's own record of where a function has stopped.
pub trait SuspendedCall: Any {
    fn size_bytes(&self) -> usize;
}

/// How far an index build has come.
#[derive(Clone, Copy, Debug, serde::Serialize, serde::Deserialize)]
pub struct IndexProgress {
    pub table: ObjectId,
    /// Zero until it has an id.
    pub index: ObjectId,
    pub is_online: bool,
    /// It waits for the table's users, before it reads the rows or after.
    pub is_waiting: bool,
    pub rows: u64,
    /// Of those rows' keys and fields.
    pub bytes: u64,
}

impl IndexProgress {
    pub fn start(table: ObjectId, index: ObjectId, is_online: bool) -> IndexProgress {
        IndexProgress { table, index, is_online, is_waiting: false, rows: 0, bytes: 0 }
    }

    pub fn waiting(self) -> IndexProgress {
        IndexProgress { is_waiting: true, ..self }
    }
}

/// How far a COPY FROM has come.
#[derive(Clone, Copy, Debug, Default, serde::Serialize, serde::Deserialize)]
pub struct CopyProgress {
    pub table: ObjectId,
    pub bytes: u64,
    pub rows: u64,
    /// By its WHERE.
    pub excluded_rows: u64,
}

/// What code that runs as another role may leave behind.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Acting {
    /// All that a SECURITY DEFINER function may.
    Freely,
    /// Nothing in the connection, whose own role would later come upon it: no setting, temporary
    /// object, prepared statement or work for the commit. This is for maintenance.
    Restricted,
}

/// A connection, lent to a statement for one step at a time.
pub trait Host {
    /// The host has begun the statement, and entered the table locks of its plan.
    fn transaction(&self) -> &Transaction;

    fn catalog_session(&self) -> &Rc<CatalogSession>;

    fn environment(&self) -> Environment;

    fn context(&self) -> &Context;

    /// The most that one statement may hold in sorts, hash tables and the like.
    fn memory_limit_bytes(&self) -> usize;

    fn work_space(&self) -> &Arc<WorkSpace>;

    fn idle_runs(&self) -> &IdleRuns;

    /// Without one, it has no workers.
    fn post_office(&self) -> Option<&Rc<crate::workers::PostOffice>> {
        None
    }

    fn parallelism(&self) -> crate::workers::Parallelism {
        Default::default()
    }

    fn preferences(&self) -> crate::Preferences {
        Default::default()
    }

    /// For a plan that was chosen for one run, in place of the one that was admitted.
    fn note_plan(&self, _plan: &Arc<crate::Plan>) {}

    /// Takes those of the first advisory locks that are free, given the arguments of calls that are sure to come.
    fn lock_advisory_ahead<'a>(
        &'a mut self,
        _function: &'a HostFunction,
        _calls: Vec<Vec<Value>>,
    ) -> Pending<'a, ()> {
        Box::pin(async { Ok(()) })
    }

    /// What makes a worker's host act like this one: its role, settings and clock. No two teams have one number.
    fn credentials(&self, _team: u64) -> Vec<u8> {
        Vec::new()
    }

    fn call_host_function<'a>(
        &'a mut self,
        function: &'a HostFunction,
        arguments: Vec<Value>,
    ) -> Pending<'a, Value>;

    /// Runs a function of the catalog, given one argument for each input. A row comes back as a
    /// record, and a set as an array of its rows.
    fn call_function<'a>(
        &'a mut self,
        function: &'a Arc<Function>,
        arguments: Vec<Value>,
    ) -> Pending<'a, Value>;

    /// The same for a function in SQL that returns a set, which may make its rows only as they are asked for.
    fn open_set<'a>(
        &'a mut self,
        function: &'a Arc<Function>,
        arguments: Vec<Value>,
    ) -> Pending<'a, SetRows> {
        Box::pin(async { self.call_function(function, arguments).await.map(SetRows::Made) })
    }

    /// The next row of a [`SetRows::Suspended`].
    fn resume_set<'a>(&'a mut self, _call: &'a mut dyn Any) -> Pending<'a, Option<Value>> {
        Box::pin(async { Ok(None) })
    }

    /// Until [`Host::resume_own_role`], all is bound and run as within a SECURITY DEFINER of `role`.
    fn act_as(&mut self, _role: ObjectId, _acting: Acting) {}

    fn resume_own_role(&mut self) {}

    /// A foreign key's action is a trigger in PostgreSQL, so it counts in `pg_trigger_depth()` until [`Host::leave_action`].
    fn enter_action(&mut self) {}

    fn leave_action(&mut self) {}

    /// Fails during [`Acting::Restricted`]. `deed` is something that would outlast it.
    fn require_unrestricted(&self, _deed: &str) -> Result<()> {
        Ok(())
    }

    /// Whether `tidepool.confine_code` is on.
    fn confines_code(&self) -> bool {
        false
    }

    /// Comes before any stored code of `author`'s, and decides whose rights that has. If it returns true,
    /// [`Host::resume_own_role`] must follow the code.
    fn confine(&mut self, _author: ObjectId) -> bool {
        false
    }

    /// The role that SESSION_USER stands for.
    fn session_role(&self) -> ObjectId {
        self.environment().viewer.role
    }

    /// Comes before each run of a plan, whoever starts it. Fails if it may not run in this transaction.
    fn admit(&mut self, _plan: &crate::Plan, _parameters: &[Value]) -> Clearance<'_> {
        Clearance::GIVEN
    }

    /// How many of the plans admitted so far [hide rows](crate::Plan::hides_rows).
    fn runs_over_hidden_rows(&self) -> u64 {
        0
    }

    /// Comes before a statement uses tables that no plan lists, once it knows which they are.
    fn audit(&mut self, _reach: crate::Reach, _uses: &[crate::RelationUse]) -> Clearance<'_> {
        Clearance::GIVEN
    }

    /// Tells a client whose `client_min_messages` is `debug`.
    fn debug(&self, _message: std::fmt::Arguments<'_>) {}

    /// Others see it until the statement ends.
    fn show_progress(&self, _progress: IndexProgress) {}

    fn show_copy_progress(&self, _progress: CopyProgress) {}

    /// Whether the end of the transaction is of no concern to the connection, so that a statement
    /// which is all of it may commit by itself, and try again if that fails.
    fn awaits_no_commit(&self) -> bool {
        true
    }

    fn is_read_only(&self) -> bool {
        false
    }

    fn is_in_trigger(&self) -> bool {
        false
    }

    /// Whether `session_replication_role` says that no trigger fires and no foreign key is checked.
    fn is_replica(&self) -> bool {
        false
    }

    /// Whether each call of a function is recorded, so that none may be left out.
    fn audits_calls(&self) -> bool {
        false
    }

    /// A setting's value, as SHOW gives it.
    fn current_setting(&self, name: &str) -> Result<String> {
        Err(tidepool_types::SqlError::unsupported(format_args!("reading {name} here")))
    }

    /// Fails if a function's SET clause is one that the role may not write, or that no server takes.
    fn check_setting(&self, _name: &str, _value: &str) -> Result<()> {
        Ok(())
    }

    /// The rows of a virtual table that describes the connection itself, if this is one.
    fn own_rows(&self, _table: &VirtualTable) -> Option<Vec<Vec<Value>>> {
        None
    }

    /// Checks the body of a function that has just been put in the catalog.
    fn check_function(&mut self, _function: &Arc<Function>) -> Result<()> {
        Ok(())
    }

    /// Runs a trigger's function, and returns the record or NULL that it returned.
    fn fire_trigger<'a>(&'a mut self, call: TriggerCall<'a>) -> Pending<'a, Value>;
}

/// Does `work`, which is stored code if it has an `author`.
pub async fn as_code_of<H: Host + ?Sized, T>(
    author: Option<ObjectId>,
    host: &mut H,
    work: impl AsyncFnOnce(&mut H) -> T,
) -> T {
    let is_confined = author.is_some_and(|author| host.confine(author));
    let outcome = work(host).await;
    if is_confined {
        host.resume_own_role();
    }
    outcome
}

/// The name of the variable that holds a transition table's rows. No identifier has a NUL.
pub fn transition_variable(table: &str) -> String {
    format!("\0{table}")
}
