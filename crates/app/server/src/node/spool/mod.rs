//! The scribe's work for the [`Spool`]: it holds the logs, moves them into reels when a backup is behind, and keeps the budget.

mod filling;
mod ticks;

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use tidepool_base::{Change, Timestamp};
use tidepool_catalog::{Errand, FEED_ANNOUNCEMENT, FeedRow, standby_mark};
use tidepool_node::{FeedInquiry, Pressure};
use tidepool_txn::{Engine, Premise, RowKey, Write, closed_mark};
use tokio::time::{Instant, sleep};

pub(super) use self::ticks::tick_now;
use super::state::{Gauges, Process};
use crate::error::Outcome;
use crate::{Amendment, Spool};

const LOOK_INTERVAL: Duration = Duration::from_millis(50);
const TIDY_INTERVAL: Duration = Duration::from_millis(500);
/// A backup that keeps up moves the floor every second, and nothing is then copied.
const FIRST_BATCH_DELAY: Duration = Duration::from_secs(3);
const OUTAGE: Duration = Duration::from_secs(2);
const BATCH_INTERVAL: Duration = Duration::from_millis(500);
/// How long a backup may be silent, or the stores without room, before that counts as lasting.
const PATIENCE: Duration = Duration::from_secs(30);

fn decode(row: Option<tidepool_base::Row>) -> Outcome<Spool> {
    Ok(row.map_or(Ok(Spool::default()), |row| Spool::from_row(&row))?)
}

pub(super) async fn read(errand: Errand) -> Outcome<Spool> {
    decode(errand.read(Spool::key(), None).await?)
}

/// Says whether it was accepted, and what the spool is then. Without `changes` it is one write, which full logs and full stores take.
pub(super) async fn amend(
    errand: Errand,
    amendment: Amendment,
    changes: Vec<(RowKey, Change)>,
) -> Outcome<(bool, Spool)> {
    let before = decode(errand.lock(Spool::key()).await?)?;
    let inherits = matches!(amendment, Amendment::Inherit { .. });
    // A cursor that began after the promotion would miss commits.
    if inherits && errand.read(standby_mark(), None).await?.is_none_or(|it| it == closed_mark()) {
        return Ok((false, before));
    }
    let (mut spool, begins) =
        (before.clone(), inherits || matches!(amendment, Amendment::Begin { .. }));
    if spool.has_new_cursor() {
        spool.start_new_cursors(errand.snapshot().await?);
    }
    let Some(spool) = spool.amended(amendment) else { return Ok((false, before)) };
    if begins {
        errand.close(FEED_ANNOUNCEMENT, true).await?;
    }
    let own =
        Write { row: Spool::key(), change: Change::Put(spool.to_row()), claim: Premise::Held };
    let others =
        changes.into_iter().map(|(row, change)| Write { row, change, claim: Premise::Any });
    match errand.commit_history([own].into_iter().chain(others).collect()).await? {
        true => Ok((true, spool)),
        false => Err("the spool's row was lost".into()),
    }
}

/// Runs for ever, on the first shard of every node.
pub(super) async fn keep(process: Arc<Process>, engine: Rc<dyn Engine>) {
    let (spool, pressure, seen) = Default::default();
    let scribe =
        Scribe { process, engine, spool, pressure, looked: Cell::new(Instant::now()), seen };
    tokio::join!(
        scribe.keep_holding(),
        scribe.keep_filling(),
        scribe.keep_tidying(),
        scribe.keep_ticking()
    );
}

struct Scribe {
    process: Arc<Process>,
    engine: Rc<dyn Engine>,
    /// As it was last read, while this node is the scribe.
    spool: RefCell<Option<Spool>>,
    pressure: Cell<Pressure>,
    looked: Cell<Instant>,
    /// By cursor.
    seen: RefCell<BTreeMap<u32, Seen>>,
}

struct Seen {
    beats: Since<u64>,
    stored: Since<Timestamp>,
}

/// A value, and when it last changed.
struct Since<T>(T, Instant);

impl<T: PartialEq> Since<T> {
    fn now(value: T) -> Since<T> {
        Since(value, Instant::now())
    }

    fn update(&mut self, value: T) {
        if self.0 != value {
            *self = Since::now(value);
        }
    }
}

impl Scribe {
    async fn amend(&self, amendment: Amendment) -> Outcome<bool> {
        Ok(amend(Errand::begin(&self.engine)?, amendment, Vec::new()).await?.0)
    }

    async fn keep_holding(&self) {
        loop {
            let role =
                self.process.with_first_shard(|it| (it.is_feed_scribe(), it.spool_inquiry()));
            match role {
                Some((true, Some((inquiry, pressure)))) => _ = self.look(inquiry, pressure).await,
                Some((true, None)) if self.spool.borrow().as_ref().is_some_and(is_empty) => {}
                // Gaps and spent reels need no floor.
                Some((true, None)) => {
                    if let Ok(spool) = async { read(Errand::begin(&self.engine)?).await }.await {
                        self.adopt(Some(spool));
                    }
                }
                _ => self.adopt(None),
            }
            sleep(LOOK_INTERVAL).await;
        }
    }

    async fn look(&self, inquiry: FeedInquiry, pressure: Pressure) -> Outcome<()> {
        let spool = read(Errand::begin(&self.engine)?).await?;
        self.process.with_first_shard(|shard| shard.learn_of_spool(inquiry, spool.floor()));
        // Until the first look, the floor keeps everything.
        let was_known = self.spool.borrow().as_ref().is_some_and(|it| it.floor().is_some());
        self.pressure.set(if was_known { pressure } else { Pressure::None });
        self.adopt(Some(spool));
        Ok(())
    }

    fn adopt(&self, spool: Option<Spool>) {
        let (mut seen, mut gauges) = (self.seen.borrow_mut(), Gauges::default());
        // While the cluster can't answer, no backup can give a sign of life.
        if self.looked.replace(Instant::now()).elapsed() > OUTAGE {
            seen.values_mut().for_each(|it| it.beats.1 = Instant::now());
        }
        seen.retain(|tag, _| spool.as_ref().is_some_and(|it| it.cursors.contains_key(tag)));
        if let Some(spool) = &spool {
            gauges.bytes = spool.bytes_after(Timestamp::ZERO);
            for (&tag, cursor) in &spool.cursors {
                let (beats, stored) = (Since::now(cursor.beats), Since::now(cursor.stored));
                let seen = seen.entry(tag).or_insert(Seen { beats, stored });
                seen.beats.update(cursor.beats);
                seen.stored.update(cursor.stored);
                if cursor.gap.is_some() {
                    gauges.gaps += u64::from(!cursor.lapses());
                } else {
                    let bytes = spool.bytes_after(cursor.stored);
                    let percent = bytes * 100 / cursor.terms.budget_bytes.max(1);
                    gauges.percent = gauges.percent.max(percent);
                    let seconds =
                        if cursor.lapses() { 0 } else { seen.stored.1.elapsed().as_secs() };
                    gauges.standstill_seconds = gauges.standstill_seconds.max(seconds);
                }
            }
        }
        *self.process.spool.lock() = gauges;
        self.spool.replace(spool);
    }

    async fn keep_filling(&self) {
        let (mut floor, mut full_since) = (Since::now(None), None);
        loop {
            sleep(LOOK_INTERVAL).await;
            let spool = self.spool.borrow().clone().unwrap_or_default();
            floor.update(spool.floor());
            if !self.is_batch_due(&spool, floor.1.elapsed()) {
                continue;
            }
            match filling::add_batch_aside(self.process.clone()).await {
                Ok(()) => full_since = None,
                Err(filling::Failure::DiskFull) => {
                    if full_since.get_or_insert_with(Instant::now).elapsed() > PATIENCE {
                        self.give_up_hindmost(&spool, "the stores were full").await;
                        full_since = None;
                    }
                }
                Err(filling::Failure::Passing(error)) => {
                    tracing::debug!(error, "no batch was spooled")
                }
            }
            floor.1 = Instant::now();
        }
    }

    fn is_batch_due(&self, spool: &Spool, standstill: Duration) -> bool {
        let Some(floor) = spool.floor().filter(|_| !spool.has_new_cursor()) else {
            return false;
        };
        if self.pressure.get() != Pressure::None {
            return standstill >= BATCH_INTERVAL;
        }
        // A load waits for room in the logs, and so goes at the pace of a backup that runs, before it has used up the budget.
        let seen = self.seen.borrow();
        let is_moving = |tag| seen.get(&tag).is_some_and(|it| it.stored.1.elapsed() < PATIENCE);
        let is_pacing =
            spool.unbroken().filter(|it| it.1.stored <= spool.through).any(|(tag, it)| {
                it.runner.is_some()
                    && is_moving(tag)
                    && 2 * spool.bytes_after(it.stored) > it.terms.budget_bytes
            });
        let would_pass_one = spool.unbroken().any(|it| it.1.stored == floor);
        let delay = if would_pass_one { FIRST_BATCH_DELAY } else { BATCH_INTERVAL };
        !is_pacing && standstill >= delay
    }

    async fn keep_tidying(&self) {
        loop {
            sleep(TIDY_INTERVAL).await;
            let spool = self.spool.borrow().clone().unwrap_or_default();
            if let Err(error) = self.tidy(&spool).await {
                tracing::debug!(%error, "the spool was not tidied");
            }
        }
    }

    async fn tidy(&self, spool: &Spool) -> Outcome<()> {
        if !spool.spent.is_empty() {
            spool.spent.iter().for_each(|&tree| self.engine.drop_tree(tree));
            self.amend(Amendment::Forget(spool.spent.clone())).await?;
        }
        for (&tag, cursor) in &spool.cursors {
            let is_silent =
                self.seen.borrow().get(&tag).is_some_and(|it| it.beats.1.elapsed() > PATIENCE);
            if cursor.lapses() && is_silent && self.looked.get().elapsed() < OUTAGE {
                self.amend(Amendment::End { tag, beats: Some(cursor.beats) }).await?;
            } else if cursor.gap.is_none()
                && spool.bytes_after(cursor.stored) > cursor.terms.budget_bytes
            {
                self.give_up(tag, "the spool had used up its budget").await;
            }
        }
        let bytes = spool.bytes_after(Timestamp::ZERO);
        if self.pressure.get() == Pressure::Overflowing {
            self.give_up_hindmost(spool, "the logs grew faster than they could be spooled").await;
        } else if bytes > 0 && self.process.free_bytes().await.is_some_and(|free| bytes > free) {
            self.give_up_hindmost(spool, "the stores were running out of space").await;
        }
        Ok(())
    }

    async fn give_up_hindmost(&self, spool: &Spool, why: &str) {
        if let Some((tag, _)) = spool.unbroken().min_by_key(|it| it.1.stored) {
            self.give_up(tag, why).await;
        }
    }

    async fn give_up(&self, tag: u32, why: &str) {
        if self
            .amend(Amendment::Break { tag, why: why.to_owned() })
            .await
            .is_ok_and(|is_done| is_done)
        {
            tracing::error!("an archive has a gap from now on, because {why}");
        }
    }
}

fn is_empty(spool: &Spool) -> bool {
    spool.cursors.is_empty() && spool.spent.is_empty()
}
