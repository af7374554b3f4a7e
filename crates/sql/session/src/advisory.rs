//! Advisory locks, as row locks on the keys of a tree that never has rows.
//!
//! A transaction's locks are taken by that transaction. A session's are taken by a transaction of
//! their own, the *holder*, which stays open until the last is released. It *accompanies* each
//! of the session's transactions, so that deadlocks through both are found. Its node's eviction takes the
//! holder's locks away. The session finds that out before it next answers or commits, and
//! ends, as a session of PostgreSQL does when it loses its locks.

use std::collections::BTreeMap;

use tidepool_base::{Key, TreeId};
use tidepool_query::Host;
use tidepool_txn::{EngineError, LockMode, RowKey, Transaction, WaitPolicy};
use tidepool_types::{Result, SqlError, Value, sql_error};

use crate::{AdvisoryLock, Session, Severity};

const LOCKS: TreeId = TreeId(17);

#[derive(Default)]
pub(crate) struct AdvisoryLocks {
    holder: Option<Transaction>,
    /// How often the holder has locked each key, in each mode.
    held: BTreeMap<(RowKey, LockMode), u32>,
    /// Those taken for the open transaction, which would otherwise wait for the holder for ever.
    lent: Vec<(RowKey, LockMode)>,
}

impl AdvisoryLocks {
    pub fn holds_any(&self) -> bool {
        self.holder.is_some()
    }

    /// Fails if the locks are lost. If they are held after a transaction's last statement, any
    /// eviction that takes them also ends the transaction, and so keeps it from committing.
    pub fn vouch(&self) -> Result<()> {
        self.holder.as_ref().map_or(Ok(()), |holder| holder.vouch().map_err(lost))
    }

    /// Call it after a transaction has begun.
    pub async fn accompany(&self, transaction: &Transaction) -> Result<()> {
        match &self.holder {
            Some(holder) => holder.accompany(transaction).await.map_err(lost),
            None => Ok(()),
        }
    }

    pub async fn end_transaction(&mut self) {
        while let Some((key, mode)) = self.lent.pop() {
            // If the holder has failed, the next transaction will find out.
            _ = Box::pin(self.release(key, mode)).await;
        }
    }

    async fn release(&mut self, key: RowKey, mode: LockMode) -> Result<()> {
        let (Some(holder), lock) = (&self.holder, (key, mode)) else { return Ok(()) };
        holder.unlock_unused(&lock.0).await.map_err(lost)?;
        match self.held.get_mut(&lock) {
            Some(count @ 2..) => *count -= 1,
            _ => drop(self.held.remove(&lock)),
        }
        self.holder.take_if(|_| self.held.is_empty());
        Ok(())
    }

    /// How many times the session itself holds a lock.
    fn count(&self, lock: &(RowKey, LockMode)) -> usize {
        let lent = self.lent.iter().filter(|lent| *lent == lock).count();
        self.held.get(lock).map_or(0, |&count| count as usize - lent)
    }

    async fn release_all(&mut self) -> Result<()> {
        for lock in self.held.keys().cloned().collect::<Vec<_>>() {
            for _ in 0..self.count(&lock) {
                self.release(lock.0.clone(), lock.1).await?;
            }
        }
        Ok(())
    }
}

impl Session {
    /// Runs any function of the family, which its name describes.
    pub(crate) async fn advisory_function(
        &mut self,
        name: &str,
        arguments: &[Value],
    ) -> Result<Value> {
        let mut key = Key::new();
        for argument in arguments {
            key.extend_from_slice(&argument.as_int()?.to_be_bytes());
        }
        // Each database has its own. One number is 8 bytes and two are 16, so the length tells.
        if self.database != tidepool_catalog::ObjectId::FIRST_DATABASE {
            key.extend_from_slice(&self.database.0.to_be_bytes());
        }
        let key = RowKey { tree: LOCKS, key };
        let mode = if name.ends_with("_shared") { LockMode::Share } else { LockMode::Update };
        let wait = if name.contains("_try_") { WaitPolicy::Skip } else { WaitPolicy::Wait };
        let is_for_transaction = name.contains("_xact_");
        let modes = [LockMode::Share, LockMode::Update];
        let is_in_holder =
            modes.iter().any(|&mode| self.advisory.held.contains_key(&(key.clone(), mode)));

        let mut numbers = arguments.iter().filter_map(|argument| argument.as_int().ok());
        let shown = AdvisoryLock {
            key: (numbers.next().unwrap_or(0), numbers.next()),
            is_shared: mode == LockMode::Share,
            is_for_transaction,
            is_granted: true,
        };
        let needs_holder = !is_for_transaction || is_in_holder;
        if needs_holder {
            self.give_up_rerun().await?;
        }
        if name.ends_with("unlock_all") {
            return self.unlock_all().await.map(|()| Value::Void);
        } else if name.contains("unlock") {
            return self.unlock(shown, key, mode).await;
        }

        let wanted = AdvisoryLock { is_granted: false, ..shown };
        self.activity.lock().advisory_locks.insert(wanted);
        let locking = async {
            match needs_holder {
                true => self.lock_in_holder(&key, mode, wait).await,
                false => {
                    Ok(self.transaction().latest_view().lock(&key, mode, wait).await?.is_some())
                }
            }
        };
        let outcome = locking.await;
        self.activity.lock().advisory_locks.remove(&wanted);
        let is_locked = outcome?;
        if is_locked {
            self.activity.lock().advisory_locks.insert(shown);
            if needs_holder && is_for_transaction {
                self.advisory.lent.push((key, mode));
            }
        }
        Ok(if wait == WaitPolicy::Skip { is_locked.into() } else { Value::Void })
    }

    async fn lock_in_holder(
        &mut self,
        key: &RowKey,
        mode: LockMode,
        wait: WaitPolicy,
    ) -> Result<bool> {
        if self.transaction().lock_held(key).is_some_and(|held| held.conflicts_with(mode)) {
            let feature = "taking an advisory lock for the session while its transaction holds it";
            return Err(SqlError::unsupported(feature));
        }
        let holder = match &self.advisory.holder {
            Some(holder) => holder.clone(),
            None => {
                let holder = self.transaction().begin_separate()?;
                holder.accompany(self.transaction()).await?;
                holder
            }
        };
        self.activity.lock().lock_holder = Some(holder.id());
        let is_locked = holder.view().lock(key, mode, wait).await?.is_some();
        if is_locked {
            self.advisory.holder = Some(holder);
            *self.advisory.held.entry((key.clone(), mode)).or_default() += 1;
        }
        Ok(is_locked)
    }

    pub(crate) async fn unlock_all(&mut self) -> Result<()> {
        self.activity.lock().advisory_locks.retain(|lock| lock.is_for_transaction);
        self.advisory.release_all().await
    }

    async fn unlock(&mut self, shown: AdvisoryLock, key: RowKey, mode: LockMode) -> Result<Value> {
        let count = self.advisory.count(&(key.clone(), mode));
        if count == 1 {
            self.activity.lock().advisory_locks.remove(&shown);
        } else if count == 0 {
            let kind = if mode == LockMode::Share { "ShareLock" } else { "ExclusiveLock" };
            self.notice(
                Severity::Warning,
                &sql_error!(WARNING, "you don't own a lock of type {kind}"),
            );
            return Ok(false.into());
        }
        self.advisory.release(key, mode).await.map(|()| true.into())
    }
}

fn lost(cause: EngineError) -> SqlError {
    let mut error = SqlError::from(EngineError::Terminated);
    error.message = "terminating connection because its advisory locks were lost".to_owned();
    error.with_detail(format!("The cause: {cause}."))
}
