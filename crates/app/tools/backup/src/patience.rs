//! How long a command bears with a cluster that can't answer.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use tokio::time::{Instant, sleep};

use crate::Error;

pub(crate) const USUAL_PATIENCE: Duration = Duration::from_secs(60);
/// Enough for a recovery, so that a backup which is stopped during one still archives its last segment.
const PATIENCE_WHEN_STOPPED: Duration = Duration::from_secs(10);
const RETRY_PAUSE: Duration = Duration::from_millis(100);
const COMPLAINT_INTERVAL: Duration = Duration::from_secs(5);

/// A minute, by default.
#[derive(Default)]
pub(crate) struct Patience {
    stop: Option<Rc<Cell<bool>>>,
    complained: Cell<Option<Instant>>,
}

impl Patience {
    /// For a command that follows. If it ended, its copy would lack every later commit.
    pub fn until(stop: &Rc<Cell<bool>>) -> Patience {
        Patience { stop: Some(stop.clone()), ..Patience::default() }
    }

    /// Repeats a question to the cluster through a recovery.
    pub async fn persist<T>(
        &self,
        mut ask: impl AsyncFnMut() -> Result<T, Error>,
    ) -> Result<T, Error> {
        let (began, mut first_failure) = (Instant::now(), None);
        loop {
            let error = match ask().await {
                Err(error @ Error::Cluster(_)) if error.may_pass() => error,
                outcome => return outcome,
            };
            let is_spent = match &self.stop {
                Some(stop) => stop.get() && began.elapsed() >= PATIENCE_WHEN_STOPPED,
                None => first_failure.get_or_insert_with(Instant::now).elapsed() >= USUAL_PATIENCE,
            };
            if is_spent {
                return Err(error);
            }
            if self.complained.get().map_or(began, |it| it.max(began)).elapsed()
                >= COMPLAINT_INTERVAL
            {
                self.complained.set(Some(Instant::now()));
                let behind_seconds = began.elapsed().as_secs();
                tracing::error!(%error, behind_seconds, "the cluster holds the copy up; trying again");
            }
            sleep(RETRY_PAUSE).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use tidepool_server::ServerError;

    use super::*;

    async fn outlasts(patience: &Patience, seconds: u64) -> bool {
        let back = Instant::now() + Duration::from_secs(seconds);
        let ask = async || match Instant::now() < back {
            true => Err(ServerError::Refused("no node is serving".into()).into()),
            false => Ok(()),
        };
        patience.persist(ask).await.is_ok()
    }

    #[tokio::test(start_paused = true)]
    async fn only_a_follower_waits_for_ever_and_only_until_it_is_stopped() {
        assert!(outlasts(&Patience::default(), 50).await);
        assert!(!outlasts(&Patience::default(), 70).await);
        let stop = Rc::default();
        assert!(outlasts(&Patience::until(&stop), 3600).await);
        stop.set(true);
        assert!(outlasts(&Patience::until(&stop), 3).await);
        assert!(!outlasts(&Patience::until(&stop), 20).await);
    }
}
