//! What the sessions of a node share, and what those of one thread do.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicI32, AtomicU64};
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tidepool_base::Incarnation;
use tidepool_catalog::{Catalog, CatalogCache, ObjectId, Role, SearchPath};
use tidepool_query::HostFunction;
use tidepool_txn::{EngineError, Interrupt};
use tidepool_types::{Result, SqlError, bail};
use tokio::sync::Semaphore;

use crate::memory::Gauge;
use crate::notify::inbox::Inbox;
use crate::notify::listeners::Listeners;
use crate::routine::cache::RoutineCache;
use crate::statement::{ScopeId, StatementCache};
use crate::{Activity, Courier, statistics};

/// The low bits of a process id. The others stand for the node.
const OWN_ID_BITS: u32 = 20;
const MAX_SIGNALS_IN_FLIGHT: usize = 16;
/// Of the limit on connections, so that an operator gets in when an application has taken all it can.
const PLACES_FOR_SUPERUSERS: usize = 3;

pub struct NodeSessions {
    pub(crate) work_space: Arc<tidepool_query::WorkSpace>,
    pub(crate) limit: usize,
    pub(crate) gauge: Arc<Gauge>,
    pub(crate) inbox: Arc<Inbox>,
    /// By process id.
    /// Those of the workers, which have no process ids.
    workers: Mutex<Vec<Weak<Interrupt>>>,
    pub(crate) registered: Mutex<BTreeMap<i32, Registered>>,
    /// Counts the calls of [`Self::end_stale`].
    pub(crate) standby_reviews: AtomicU64,
    /// Counts the calls of [`Self::doubt_role`].
    pub(crate) role_doubts: AtomicU64,
    pub(crate) clearance: Mutex<crate::Clearance>,
    first_process_id: AtomicI32,
    pub(crate) signals_in_flight: Semaphore,
    /// How many more transactions it may prepare before it counts those of the cluster again.
    pub(crate) preparing_credit: AtomicI32,
    pub(crate) blocked_upgrades: crate::upgrade::BlockedSteps,
    /// Their names, as of the last login.
    superusers: Mutex<Vec<String>>,
    /// Each thread's.
    pub(crate) statistics: Mutex<Vec<Arc<statistics::Table>>>,
}

#[derive(Clone)]
pub(crate) struct Registered {
    pub role: ObjectId,
    pub cancel_secret: Vec<u8>,
    /// `None` until it has looked.
    pub is_standby: Option<bool>,
    pub interrupt: Arc<Interrupt>,
    pub activity: Arc<Mutex<Activity>>,
}

impl NodeSessions {
    pub fn new(limit: usize) -> Arc<NodeSessions> {
        Arc::new(NodeSessions {
            work_space: Arc::default(),
            limit,
            registered: Mutex::default(),
            workers: Mutex::default(),
            standby_reviews: AtomicU64::new(0),
            role_doubts: AtomicU64::new(0),
            clearance: Mutex::default(),
            gauge: Arc::default(),
            inbox: Arc::default(),
            preparing_credit: AtomicI32::new(0),
            first_process_id: AtomicI32::new(1 << OWN_ID_BITS),
            signals_in_flight: Semaphore::new(MAX_SIGNALS_IN_FLIGHT),
            blocked_upgrades: Default::default(),
            superusers: Mutex::new(vec![tidepool_catalog::DATABASE.to_owned()]),
            statistics: Mutex::default(),
        })
    }

    pub fn count(&self) -> usize {
        self.registered.lock().len()
    }

    /// It may be out of date, and so is good only for deciding who waits for whom.
    pub fn is_known_superuser(&self, name: &str) -> bool {
        self.superusers.lock().iter().any(|it| it == name)
    }

    pub(crate) fn count_of(&self, role: ObjectId) -> usize {
        self.registered.lock().values().filter(|session| session.role == role).count()
    }

    pub fn each_interrupt(&self, visit: impl Fn(&Interrupt)) {
        self.registered.lock().values().for_each(|session| visit(&session.interrupt));
        self.worker_interrupts().iter().for_each(|interrupt| visit(interrupt));
    }

    pub(crate) fn register_worker(&self, interrupt: &Arc<Interrupt>) {
        let mut workers = self.workers.lock();
        workers.retain(|it| it.strong_count() > 0);
        workers.push(Arc::downgrade(interrupt));
    }

    fn worker_interrupts(&self) -> Vec<Arc<Interrupt>> {
        self.workers.lock().iter().filter_map(Weak::upgrade).collect()
    }

    pub fn activities(&self) -> Vec<Activity> {
        let registered = self.registered.lock();
        registered.values().map(|session| session.activity.lock().for_others()).collect()
    }

    /// Fails the statements of transactions that are at least `age` old, and all workers. Returns how many.
    pub fn stop_for_memory(&self, age: Duration) -> usize {
        let latest = crate::clock::now() - age.as_micros() as i64;
        let (workers, registered) = (self.worker_interrupts(), self.registered.lock());
        let long = registered.values().filter(|session| {
            let activity = session.activity.lock();
            activity.rests.is_none() && activity.transaction_began.is_some_and(|it| it <= latest)
        });
        let interrupts = long.map(|session| &session.interrupt).chain(&workers);
        interrupts.map(|it| it.raise(EngineError::OutOfMemory)).count()
    }

    /// Keeps the process ids given from now on apart from those of other nodes.
    pub fn set_incarnation(&self, incarnation: Incarnation) {
        let prefix = incarnation.0 % (i32::MAX >> OWN_ID_BITS) as u32 + 1;
        self.first_process_id.store((prefix as i32) << OWN_ID_BITS, Relaxed);
    }

    pub(crate) fn find(&self, process_id: i32) -> Option<Registered> {
        self.registered.lock().get(&process_id).cloned()
    }

    /// Gives the session a process id. Random wishes make it unlikely that one is soon used again.
    pub(crate) fn register(
        &self,
        wish: u32,
        session: Registered,
        is_superuser: bool,
    ) -> Result<i32> {
        let mut registered = self.registered.lock();
        let (first, count) = (self.first_process_id.load(Relaxed), 1 << OWN_ID_BITS);
        let mut ids = (0..count).map(|tries| first + (wish.wrapping_add(tries) % count) as i32);
        let free = ids.find(|id| !registered.contains_key(id));
        let Some(process_id) = free.filter(|_| registered.len() < self.limit) else {
            bail!(TOO_MANY_CONNECTIONS, "sorry, too many clients already");
        };
        if !is_superuser
            && registered.len() + PLACES_FOR_SUPERUSERS.min(self.limit / 4) >= self.limit
        {
            bail!(TOO_MANY_CONNECTIONS, "remaining connection slots are reserved for superusers");
        }
        session.activity.lock().process_id = process_id;
        registered.insert(process_id, session);
        Ok(process_id)
    }

    pub(crate) fn unregister(&self, process_id: i32) {
        self.registered.lock().remove(&process_id);
    }
}

pub struct ThreadSessions {
    pub(crate) node: Arc<NodeSessions>,
    /// A handle of its own, since every statement counts a reference to it.
    pub(crate) work_space: Arc<tidepool_query::WorkSpace>,
    /// The first database's, which also tells the roles and the other databases.
    pub(crate) catalog: Rc<CatalogCache>,
    pub(crate) other_catalogs: RefCell<FxHashMap<ObjectId, Rc<CatalogCache>>>,
    pub(crate) listeners: Listeners,
    pub(crate) host_functions: Rc<[HostFunction]>,
    pub(crate) statements: RefCell<StatementCache>,
    pub(crate) routines: RefCell<RoutineCache>,
    pub(crate) courier: Option<Rc<dyn Courier>>,
    pub(crate) statistics: Arc<statistics::Table>,
    pub(crate) scopes: RefCell<Scopes>,
    /// The node's count of them when this thread last dropped its cached plans.
    pub(crate) purges: Cell<u64>,
    pub(crate) idle_runs: tidepool_query::IdleRuns,
    pub(crate) office: Rc<tidepool_query::workers::PostOffice>,
}

#[derive(Default)]
pub(crate) struct Scopes {
    known: FxHashMap<(ObjectId, SearchPath, [bool; 4]), ScopeId>,
    last: u64,
}

impl ThreadSessions {
    /// A node without a lease may have missed DDL, and so can neither admit a login nor turn one down.
    pub async fn catalog_for_login(&self) -> Result<Arc<Catalog>> {
        let engine = self.catalog.engine();
        tidepool_txn::despite_lapse(&**engine, || engine.vouch(None)).await?;
        despite_recovery(async || self.catalog.current().await).await
    }

    pub async fn role_for_login(&self, name: &str) -> Result<Option<Arc<Role>>> {
        Ok(self.catalog_for_login().await?.role_named(name).cloned())
    }

    /// The database that a role asks to log in to, if it may.
    pub async fn database_for_login(&self, name: &str, role: &Role) -> Result<ObjectId> {
        let catalog = self.catalog_for_login().await?;
        let superusers = catalog.roles().filter(|it| it.superuser);
        *self.node.superusers.lock() = superusers.map(|it| it.name.clone()).collect();
        let database = catalog.database_named(name)?;
        if !database.allows_connections {
            bail!(
                OBJECT_NOT_IN_PREREQUISITE_STATE,
                "database \"{name}\" is not currently accepting connections"
            );
        }
        catalog.require(role.id, database.id, tidepool_catalog::Privileges::CONNECT)?;
        self.other_catalogs.borrow_mut().retain(|&id, _| catalog.database(id).is_some());
        Ok(database.id)
    }

    pub(crate) fn catalog_of(&self, database: ObjectId) -> Rc<CatalogCache> {
        if database == ObjectId::FIRST_DATABASE {
            return self.catalog.clone();
        }
        let others = &mut *self.other_catalogs.borrow_mut();
        others.entry(database).or_insert_with(|| self.catalog.for_database(database)).clone()
    }

    pub(crate) fn drop_cached_plans(&self) {
        self.statements.take();
        self.routines.take();
        self.idle_runs.clear();
        self.scopes.borrow_mut().known.clear();
    }

    pub fn may_monitor(&self, role: &Role) -> bool {
        self.catalog.last_seen().acts_as(role.id, ObjectId::READ_ALL_STATISTICS)
    }

    pub(crate) fn scope_id(
        &self,
        role: ObjectId,
        path: &SearchPath,
        switches: [bool; 4],
    ) -> ScopeId {
        let Scopes { known, last } = &mut *self.scopes.borrow_mut();
        // Ids are never reused, so forgetting them costs only plans.
        if known.len() >= 4096 {
            known.clear();
        }
        *known.entry((role, path.clone(), switches)).or_insert_with(|| {
            *last += 1;
            ScopeId(*last)
        })
    }
}

/// Runs a read that belongs to no transaction of the client's, so that no one else can retry it.
pub(crate) async fn despite_recovery<T>(read: impl AsyncFn() -> Result<T>) -> Result<T> {
    for _ in 0..5 {
        match read().await {
            Err(error) if error.engine == Some(EngineError::Recovery) => {
                tokio::time::sleep(Duration::from_millis(20)).await;
            }
            outcome => return outcome,
        }
    }
    Err(SqlError::from(EngineError::NotServing("the cluster is recovering from a failure")))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn workers_are_stopped_for_memory() {
        let (sessions, worker) = (NodeSessions::new(1), Arc::default());
        sessions.register_worker(&worker);
        sessions.register_worker(&Arc::default());
        assert_eq!(sessions.stop_for_memory(Duration::from_secs(1)), 1);
        assert_eq!(worker.check(), Err(EngineError::OutOfMemory));
    }
}
