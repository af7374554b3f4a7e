//! Work that one session does for many, while the others wait.

use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use tidepool_txn::EngineError;
use tidepool_types::SqlError;
use tokio::sync::{Mutex, MutexGuard};

use crate::unless_interrupted;

/// A mutex whose waiters fail with a holder to which the cluster has not answered. Each would
/// otherwise wait as long again, one after another.
#[derive(Default)]
pub struct Turns<T> {
    state: Mutex<T>,
    unanswered: AtomicU64,
}

impl<T> Turns<T> {
    pub async fn take<R, E>(&self, work: impl AsyncFnOnce(&mut T) -> Result<R, E>) -> Result<R, E>
    where
        E: Clone + From<EngineError> + Into<SqlError>,
    {
        let unanswered = self.unanswered.load(SeqCst);
        let mut state = unless_interrupted(self.state.lock()).await?;
        if self.unanswered.load(SeqCst) != unanswered {
            return Err(EngineError::NO_ANSWER.into());
        }
        work(&mut state).await.inspect_err(|error| {
            let error: SqlError = error.clone().into();
            self.unanswered
                .fetch_add(u64::from(error.engine == Some(EngineError::NO_ANSWER)), SeqCst);
        })
    }

    /// For background work, which no client waits for.
    pub async fn lock(&self) -> MutexGuard<'_, T> {
        self.state.lock().await
    }

    pub fn try_lock(&self) -> Option<MutexGuard<'_, T>> {
        self.state.try_lock().ok()
    }
}

#[cfg(test)]
mod tests {
    use futures_util::future::join;

    use super::*;

    #[tokio::test]
    async fn waiters_share_only_a_lack_of_answers_and_a_latecomer_tries_again() {
        for (error, is_shared) in [(EngineError::NO_ANSWER, true), (EngineError::Cancelled, false)]
        {
            let turns = Turns::<()>::default();
            let try_again = || turns.take(async |()| Ok::<_, EngineError>(()));
            let holder = turns.take::<(), _>(async |()| {
                tokio::task::yield_now().await;
                Err(error)
            });
            let (_, waiter) = join(holder, try_again()).await;
            assert_eq!(waiter.is_err(), is_shared);
            assert!(try_again().await.is_ok());
        }
    }
}
