//! Advisory locks, as row locks on the keys of a tree that never has rows.
//!
//! A transaction's locks are taken by that transaction. A session's are taken by a transaction of
//! their own, the *holder*, which stays open until the last is released. It *accompanies* each
//! of the session's transactions, so that deadlocks through both are found. Its node's eviction takes the
//! holder's locks away. The session finds that out before it next answers or commits, or
//! within a second if it is silent, and ends, as a session of PostgreSQL does when it loses its locks.
//!
//! **Invariant: no session hears that it has a lock while its last holder is still connected to a running node.** That holder is
//! ended only some time after the lease, which may merely have lapsed. So after an eviction its successors wait as long.

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use tidepool_base::{Incarnation, Key, TreeId, planted};
use tidepool_catalog::ObjectId;
use tidepool_txn::{EngineError, LockMode, RowKey, Transaction, Verified, WaitPolicy};
use tidepool_types::{Result, SqlError, Value};

use crate::activity::{Activity, AdvisoryLock};
use crate::restore::Restore;
use crate::vouching::Sentry;

/// For how long a holder outlasts its node's lease.
const PATIENCE: Duration = Duration::from_millis(500);
/// By then its sentry has looked, however slow its clock.
const TIME_TO_END_HOLDERS: Duration = Duration::from_millis(700);

/// What a function of the family asks for.
pub(crate) struct Call {
    key: RowKey,
    pub mode: LockMode,
    pub wait: WaitPolicy,
    shown: AdvisoryLock,
}

impl Call {
    /// The function's name describes it.
    pub fn new(name: &str, arguments: &[Value], database: ObjectId) -> Result<Call> {
        let mut key = Key::new();
        for argument in arguments {
            key.extend_from_slice(&argument.as_int()?.to_be_bytes());
        }
        // Each database has its own. One number is 8 bytes and two are 16, so the length tells.
        if database != ObjectId::FIRST_DATABASE {
            key.extend_from_slice(&database.0.to_be_bytes());
        }
        let key = RowKey { tree: TreeId::ADVISORY_LOCKS, key };
        let mode = if name.ends_with("_shared") { LockMode::Share } else { LockMode::Update };
        let wait = if name.contains("_try_") { WaitPolicy::Skip } else { WaitPolicy::Wait };
        let is_for_transaction = name.contains("_xact_");
        let mut numbers = arguments.iter().filter_map(|argument| argument.as_int().ok());
        let shown = AdvisoryLock {
            key: (numbers.next().unwrap_or(0), numbers.next()),
            is_shared: mode == LockMode::Share,
            is_for_transaction,
            is_granted: true,
        };
        Ok(Call { key, mode, wait, shown })
    }
}

pub(crate) struct AdvisoryLocks {
    /// Where they are shown.
    activity: Arc<Mutex<Activity>>,
    holder: Option<Transaction>,
    /// There is one for as long as there is a holder.
    sentry: Option<Sentry>,
    /// The holder's node, for [`Tenure`].
    keeper: Arc<Mutex<Option<Incarnation>>>,
    /// How often the holder has locked each key, in each mode.
    held: BTreeMap<(RowKey, LockMode), u32>,
    /// Those taken for the open transaction, which would otherwise wait for the holder for ever.
    lent: Vec<(RowKey, LockMode)>,
    /// How the open transaction's locks are shown, in the order in which it first took them.
    shown: Vec<AdvisoryLock>,
}

/// How many locks a transaction had at a savepoint.
#[derive(Clone, Copy, Default)]
pub(crate) struct Mark {
    lent: usize,
    shown: usize,
}

impl AdvisoryLocks {
    pub fn new(activity: Arc<Mutex<Activity>>) -> AdvisoryLocks {
        AdvisoryLocks {
            activity,
            holder: None,
            sentry: None,
            keeper: Arc::default(),
            held: BTreeMap::new(),
            lent: Vec::new(),
            shown: Vec::new(),
        }
    }

    pub fn tenure(&self) -> Tenure {
        Tenure(Arc::downgrade(&self.keeper))
    }

    pub fn holds_any(&self) -> bool {
        self.holder.is_some()
    }

    /// Whether the session and its open transaction have both locked some key.
    pub fn shares_any_with(&self, transaction: &Transaction) -> bool {
        !self.lent.is_empty()
            || self.held.keys().any(|(key, _)| transaction.lock_held(key).is_some())
    }

    pub fn count_held(&self) -> usize {
        self.activity.lock().advisory_locks.len() + self.lent.len()
    }

    /// Fails if the locks are lost. If they are held after a transaction's last statement, any
    /// eviction that takes them also ends the transaction, and so keeps it from committing.
    pub fn vouch(&self) -> Result<()> {
        if planted!(sql_advisory_lock_lost) || planted!(sql_advisory_lock_never_missed) {
            return Ok(());
        }
        self.holder.as_ref().map_or(Ok(()), |holder| holder.vouch().map_err(lost))
    }

    /// Call it after a transaction has begun.
    pub async fn accompany(&self, transaction: &Transaction) -> Result<()> {
        match &self.holder {
            Some(holder) => match holder.accompany(transaction).await {
                Err(_) if planted!(sql_advisory_lock_never_missed) => Ok(()),
                result => result.map_err(lost),
            },
            None => Ok(()),
        }
    }

    pub async fn end_transaction(&mut self) {
        self.roll_back_to(Mark::default()).await;
    }

    /// For [`Self::roll_back_to`].
    pub fn mark(&self) -> Mark {
        Mark { lent: self.lent.len(), shown: self.shown.len() }
    }

    pub async fn roll_back_to(&mut self, mark: Mark) {
        for lock in self.shown.drain(mark.shown..) {
            self.activity.lock().advisory_locks.remove(&lock);
        }
        while self.lent.len() > mark.lent
            && let Some((key, mode)) = self.lent.pop()
        {
            // If the holder has failed, the next transaction will find out.
            _ = Box::pin(self.release(key, mode)).await;
        }
    }

    async fn release(&mut self, key: RowKey, mode: LockMode) -> Result<()> {
        let (Some(holder), lock) = (&self.holder, (key, mode)) else { return Ok(()) };
        match self.held.get_mut(&lock) {
            Some(count @ 2..) => *count -= 1,
            _ => drop(self.held.remove(&lock)),
        }
        let is_held = |mode| self.held.contains_key(&(lock.0.clone(), mode));
        // A session may let go of its modes in any order, so only its own counts tell what is left.
        match (is_held(LockMode::Update), is_held(LockMode::Share)) {
            (false, false) => {
                holder.unlock(&lock.0).await.map_err(lost)?;
                holder.forget_unless_locked(&lock.0).await.map_err(lost)?;
            }
            (false, true) if mode == LockMode::Update => {
                holder.weaken(&lock.0, LockMode::Share).await.map_err(lost)?;
            }
            _ => {}
        }
        if self.held.is_empty() {
            (self.holder, self.sentry) = (None, None);
            *self.keeper.lock() = None;
        }
        Ok(())
    }

    /// How many times the session itself holds a lock.
    fn count(&self, lock: &(RowKey, LockMode)) -> usize {
        let lent = self.lent.iter().filter(|lent| *lent == lock).count();
        self.held.get(lock).map_or(0, |&count| count as usize - lent)
    }

    async fn release_all(&mut self) -> Result<()> {
        let mut own = self.held.clone();
        self.lent
            .iter()
            .for_each(|lent| _ = own.entry(lent.clone()).and_modify(|count| *count -= 1));
        for (lock, count) in own {
            for _ in 0..count {
                self.release(lock.0.clone(), lock.1).await?;
            }
        }
        Ok(())
    }

    /// Whether the call concerns the holder, whose work no rollback undoes.
    fn needs_holder(&self, call: &Call) -> bool {
        let is_held = |mode| self.held.contains_key(&(call.key.clone(), mode));
        !call.shown.is_for_transaction || is_held(LockMode::Share) || is_held(LockMode::Update)
    }

    /// For calls of one function that are about to be made in this order.
    pub async fn lock_ahead(&self, transaction: &Transaction, calls: Vec<Call>) -> Result<()> {
        let Some(mode) = calls.first().map(|call| call.mode) else { return Ok(()) };
        let own =
            calls.into_iter().take_while(|call| call.mode == mode && !self.needs_holder(call));
        Ok(transaction.lock_leading(&Vec::from_iter(own.map(|call| call.key)), mode).await?)
    }

    /// Returns whether it has the lock, which it always has if it may wait.
    pub async fn lock(&mut self, transaction: &Transaction, call: Call) -> Result<bool> {
        let needs_holder = self.needs_holder(&call);
        let Call { key, mode, wait, shown } = call;
        let wanted = AdvisoryLock { is_granted: false, ..shown };
        self.activity.lock().advisory_locks.insert(wanted);
        let locking = async {
            match needs_holder {
                true => self.lock_in_holder(transaction, &key, mode, wait).await,
                false => {
                    Ok(transaction.latest_view().lock_for_client(&key, mode, wait).await?.is_some())
                }
            }
        };
        let outcome = locking.await;
        self.activity.lock().advisory_locks.remove(&wanted);
        let is_locked = outcome?;
        if is_locked {
            if self.activity.lock().advisory_locks.insert(shown) && shown.is_for_transaction {
                self.shown.push(shown);
            }
            if needs_holder && shown.is_for_transaction {
                self.lent.push((key, mode));
            }
        }
        Ok(is_locked)
    }

    async fn lock_in_holder(
        &mut self,
        transaction: &Transaction,
        key: &RowKey,
        mode: LockMode,
        wait: WaitPolicy,
    ) -> Result<bool> {
        if transaction.lock_held(key).is_some_and(|held| held.conflicts_with(mode)) {
            let feature = "taking an advisory lock for the session while its transaction holds it";
            return Err(SqlError::unsupported(feature));
        }
        transaction.make_final().await?;
        let holder = match &self.holder {
            Some(holder) => holder.clone(),
            None => {
                let holder = transaction.begin_separate()?;
                holder.accompany(transaction).await?;
                holder
            }
        };
        self.activity.lock().lock_holder = Some(holder.id());
        let locked = holder.view().lock_for_client(key, mode, wait).await;
        let forgotten = holder.forget_unless_locked(key).await;
        let is_locked = locked?.is_some();
        forgotten?;
        if is_locked {
            self.sentry.get_or_insert_with(|| {
                let interrupt = holder.interrupt().clone();
                let end_session = move || interrupt.raise(EngineError::Terminated);
                Sentry::post(holder.engine().clone(), Some(holder.id()), PATIENCE, end_session)
            });
            self.holder = Some(holder.clone());
            *self.keeper.lock() = Some(holder.id().node);
            let count = self.held.entry((key.clone(), mode)).or_default();
            *count += 1;
            if *count == 1
                && let Err(interruption) = outwait_evicted_holders(&holder).await
            {
                self.release(key.clone(), mode).await?;
                return Err(interruption.into());
            }
        }
        Ok(is_locked)
    }

    pub async fn unlock_all(&mut self, _: &Verified) -> Result<()> {
        self.activity.lock().advisory_locks.retain(|lock| lock.is_for_transaction);
        self.release_all().await
    }

    /// Returns whether the session had the lock.
    pub async fn unlock(
        &mut self,
        Call { key, mode, shown, .. }: Call,
        _: &Verified,
    ) -> Result<bool> {
        match self.count(&(key.clone(), mode)) {
            0 => return Ok(false),
            1 => _ = self.activity.lock().advisory_locks.remove(&shown),
            _ => {}
        }
        self.release(key, mode).await.map(|()| true)
    }
}

/// Tells any thread whether a session holds advisory locks of its own.
pub struct Tenure(Weak<Mutex<Option<Incarnation>>>);

impl Tenure {
    /// The incarnation on whose lease the locks depend, if there are any.
    pub fn keeper(&self) -> Option<Incarnation> {
        *self.0.upgrade()?.lock()
    }
}

async fn outwait_evicted_holders(holder: &Transaction) -> Result<(), EngineError> {
    let left = TIME_TO_END_HOLDERS.saturating_sub(holder.engine().since_eviction());
    if left.is_zero() || planted!(sql_advisory_lock_moves_early) {
        return Ok(());
    }
    let mut timer = Box::pin(tokio::time::sleep(left));
    poll_fn(|context| {
        holder.interrupt().watch(context.waker())?;
        timer.as_mut().poll(context).map(Ok)
    })
    .await
}

pub(crate) fn lost(cause: impl std::fmt::Display) -> SqlError {
    let mut error = SqlError::from(EngineError::Terminated);
    error.message = "terminating connection because its advisory locks were lost".to_owned();
    error.with_detail(format!("The cause: {cause}."))
}

/// Whatever concerns the holder has made the attempt final.
impl Restore for AdvisoryLocks {
    type Mark = Mark;

    fn mark(&mut self) -> Mark {
        AdvisoryLocks::mark(self)
    }

    async fn restore(&mut self, mark: &Mark) {
        self.roll_back_to(*mark).await;
    }
}
