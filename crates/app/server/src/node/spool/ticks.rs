//! Noting the time of day in the logs, so that a moment can be restored at which no backup ran.

use std::time::{Duration, UNIX_EPOCH};

use tidepool_base::{Change, Timestamp};
use tidepool_catalog::{Errand, FeedKey, FeedRow};
use tidepool_txn::{Premise, Write};
use tokio::time::sleep;

use super::Scribe;
use crate::error::Outcome;
use crate::{Sighting, Tick};

const INTERVAL: Duration = Duration::from_millis(20);
/// So a power cut takes the times of at most the last fifth of a second.
const SIGHTINGS_PER_TICK: usize = 10;
/// While ticks fail or wait, no one else commits much either.
const MOST_SIGHTINGS: usize = 512;

fn clock() -> i64 {
    UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as i64
}

impl Scribe {
    pub(super) async fn keep_ticking(&self) {
        tokio::join!(self.keep_sighting(), self.note_each_join());
    }

    async fn keep_sighting(&self) {
        let (mut sightings, mut fresh) = (Vec::new(), 0);
        loop {
            sleep(INTERVAL).await;
            let is_followed = |it: &crate::Spool| it.unbroken().any(|it| it.1.terms.is_followed);
            let (is_wanted, asked) =
                (self.spool.borrow().as_ref().is_some_and(is_followed), clock());
            if is_wanted && let Ok(snapshot) = self.snapshot().await {
                sightings.push(Sighting { asked, answered: clock(), snapshot });
                fresh += 1;
            }
            if fresh >= SIGHTINGS_PER_TICK || fresh > 0 && !is_wanted {
                let kept =
                    if self.tick(sightings.clone()).await.is_ok() { 0 } else { MOST_SIGHTINGS };
                sightings.drain(..sightings.len().saturating_sub(kept));
                fresh = 0;
            }
        }
    }

    /// No epoch opens before all its members are there. So while a node is away, nothing is committed in the first that it will
    /// be in, or in a later one. After a full stop, that tells until when the cluster stood still.
    async fn note_each_join(&self) {
        let mut away_at = Some(clock());
        loop {
            let now = clock();
            match (self.process.with_first_shard(|shard| shard.view().epoch), away_at) {
                (None, _) => away_at = Some(now),
                (Some(epoch), Some(asked)) => {
                    if self.note_join(asked, Timestamp::start_of(epoch)).await.is_ok() {
                        away_at = None;
                    }
                }
                (Some(_), None) => {}
            }
            sleep(INTERVAL).await;
        }
    }

    async fn note_join(&self, asked: i64, snapshot: Timestamp) -> Outcome<()> {
        if super::read(Errand::begin(&self.engine)?).await?.floor().is_some() {
            // Full stores refuse it, and then nothing else has committed either.
            _ = self.tick(vec![Sighting { asked, answered: clock(), snapshot }]).await;
        }
        Ok(())
    }

    async fn snapshot(&self) -> Outcome<Timestamp> {
        Ok(Errand::begin(&self.engine)?.snapshot().await?)
    }

    async fn tick(&self, sightings: Vec<Sighting>) -> Outcome<()> {
        commit(Errand::begin(&self.engine)?, sightings).await
    }
}

/// For a node that is stopping, whose clients have gone. It tells since when a cluster stood still.
pub(in crate::node) async fn tick_now(errand: Errand) -> Outcome<()> {
    let (asked, snapshot) = (clock(), errand.snapshot().await?);
    commit(errand, vec![Sighting { asked, answered: clock(), snapshot }]).await
}

async fn commit(errand: Errand, sightings: Vec<Sighting>) -> Outcome<()> {
    let change = Change::Put(Tick(sightings).to_row());
    errand.commit(vec![Write { row: FeedKey::Tick.of(&[]), change, claim: Premise::Any }]).await?;
    Ok(())
}
