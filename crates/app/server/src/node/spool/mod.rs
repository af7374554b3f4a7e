//! The scribe's work for the [`Spool`]: it holds the logs, moves them into reels when a backup is behind, and keeps the budget.

mod filling;
mod pace;
mod ticks;

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use tidepool_base::{Change, Timestamp};
use tidepool_catalog::{Errand, FEED_ANNOUNCEMENT, FeedKey, FeedRow, standby_mark};
use tidepool_node::{FeedInquiry, Pressure};
use tidepool_txn::{
    Engine, EngineError, LockMode, Premise, RowKey, WaitPolicy, Write, closed_mark,
};
use tokio::time::{Instant, sleep};

use self::filling::{Completion, Failure};
use self::pace::{Seen, Since};
pub(super) use self::ticks::tick_now;
use super::state::{Gauges, Process};
use crate::error::Outcome;
use crate::{Amendment, Operator, Spool};

const LOOK_INTERVAL: Duration = Duration::from_millis(50);
const TIDY_INTERVAL: Duration = Duration::from_millis(500);
const OUTAGE: Duration = Duration::from_secs(2);
/// How long a backup may be silent, or the stores without room, before that counts as lasting.
const PATIENCE: Duration = Duration::from_secs(30);

fn decode(row: Option<tidepool_base::Row>) -> Outcome<Spool> {
    Ok(row.map_or(Ok(Spool::default()), |row| Spool::from_row(&row))?)
}

pub(super) async fn read(errand: Errand) -> Outcome<Spool> {
    decode(errand.read(Spool::key(), None).await?)
}

/// Says whether all were accepted, and what the spool is then. Without `changes` it is one write, which full logs and full stores take.
pub(super) async fn amend(
    errand: Errand,
    amendments: Vec<Amendment>,
    changes: Vec<(RowKey, Change)>,
) -> Outcome<(bool, Spool)> {
    let leaves_as_is = |spool: &Spool| {
        amendments.iter().cloned().try_fold(spool.clone(), Spool::amended).as_ref() == Some(spool)
    };
    if matches!(amendments[..], [Amendment::Fill { .. }])
        && leaves_as_is(&decode(errand.read(Spool::key(), None).await?)?)
    {
        return add_rows(errand, leaves_as_is, changes).await;
    }
    let before = decode(errand.lock(Spool::key()).await?)?;
    let inherits = matches!(amendments[..], [Amendment::Inherit { .. }]);
    // A cursor that began after the promotion would miss commits.
    if inherits && errand.read(standby_mark(), None).await?.is_none_or(|it| it == closed_mark()) {
        return Ok((false, before));
    }
    let (mut spool, begins) =
        (before.clone(), inherits || matches!(amendments[..], [Amendment::Begin { .. }]));
    if spool.has_new_cursor() {
        spool.start_new_cursors(errand.snapshot().await?);
    }
    let Some(spool) = amendments.into_iter().try_fold(spool, Spool::amended) else {
        return Ok((false, before));
    };
    if begins {
        errand.close(FEED_ANNOUNCEMENT, true).await?;
    }
    let own =
        Write { row: Spool::key(), change: Change::Put(spool.to_row()), claim: Premise::Held };
    commit(errand, own, changes).await.map(|()| (true, spool))
}

/// Many can do so at once. Their shared lock keeps the reel from being dropped meanwhile.
async fn add_rows(
    errand: Errand,
    is_open: impl Fn(&Spool) -> bool,
    changes: Vec<(RowKey, Change)>,
) -> Outcome<(bool, Spool)> {
    let locked = errand.lock_all(vec![Spool::key()], LockMode::Share, WaitPolicy::Wait).await?;
    let spool = decode(locked.into_iter().flatten().next().and_then(|it| it.row))?;
    let Some((first, _)) = changes.first().filter(|_| is_open(&spool)) else {
        return Ok((false, spool));
    };
    // There is no such row. It keeps the commit out of archives and feeds.
    let mark =
        Write { row: FeedKey::Spool.of(&first.key), change: Change::Delete, claim: Premise::Any };
    commit(errand, mark, changes).await.map(|()| (true, spool))
}

async fn commit(errand: Errand, first: Write, changes: Vec<(RowKey, Change)>) -> Outcome<()> {
    let others =
        changes.into_iter().map(|(row, change)| Write { row, change, claim: Premise::Any });
    match errand.commit_history([first].into_iter().chain(others).collect()).await? {
        true => Ok(()),
        false => Err("the spool's row was lost".into()),
    }
}

/// Runs for ever, on the first shard of every node.
pub(super) async fn keep(process: Arc<Process>, engine: Rc<dyn Engine>) {
    let (spool, pressure, seen) = Default::default();
    let operator = Arc::new(process.operator());
    let scribe = Scribe {
        process,
        operator,
        engine,
        spool,
        pressure,
        looked: Cell::new(Instant::now()),
        seen,
    };
    tokio::join!(
        scribe.keep_holding(),
        scribe.keep_filling(),
        scribe.keep_tidying(),
        scribe.keep_ticking()
    );
}

struct Scribe {
    process: Arc<Process>,
    operator: Arc<Operator>,
    engine: Rc<dyn Engine>,
    /// As it was last read, while this node is the scribe.
    spool: RefCell<Option<Spool>>,
    pressure: Cell<Pressure>,
    looked: Cell<Instant>,
    /// By cursor.
    seen: RefCell<BTreeMap<u32, Seen>>,
}

impl Scribe {
    async fn amend(&self, amendment: Amendment) -> Outcome<bool> {
        Ok(amend(Errand::begin(&self.engine)?, vec![amendment], Vec::new()).await?.0)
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
                let seen = seen.entry(tag).or_insert_with(|| Seen::of(cursor));
                seen.update(cursor);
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
            match self.fill().await {
                Ok(()) => full_since = None,
                Err(Failure::DiskFull) => {
                    if full_since.get_or_insert_with(Instant::now).elapsed() > PATIENCE {
                        self.give_up_hindmost(&spool, "the stores were full").await;
                        full_since = None;
                    }
                }
                Err(Failure::Passing(error)) => {
                    tracing::debug!(error, "no batch was spooled")
                }
            }
            floor.1 = Instant::now();
        }
    }

    /// Adds one batch, or more while the logs have a backlog.
    async fn fill(&self) -> Result<(), Failure> {
        let mut completions = filling::start(self.process.clone(), self.operator.clone());
        while let Some(completion) = completions.recv().await {
            let Completion { amendments, header, go_on } = completion?;
            let completing = async {
                amend(Errand::begin(&self.engine)?, amendments, Vec::from_iter(header)).await
            };
            let outcome = completing.await;
            self.seen.borrow_mut().values_mut().for_each(Seen::note_batch);
            match outcome {
                Ok((true, spool)) if self.is_batch_due(&spool, Duration::MAX) => {
                    _ = go_on.send(spool)
                }
                Ok((true, _)) => {}
                Ok((false, _)) => return Err(Failure::overtaken()),
                Err(error) if matches!(error.downcast_ref(), Some(EngineError::DiskFull)) => {
                    return Err(Failure::DiskFull);
                }
                Err(error) => return Err(Failure::Passing(error.to_string())),
            }
        }
        Ok(())
    }

    fn is_batch_due(&self, spool: &Spool, standstill: Duration) -> bool {
        let is_scribe = self.spool.borrow().is_some();
        is_scribe
            && pace::delay(spool, &self.seen.borrow(), self.pressure.get())
                .is_some_and(|delay| standstill >= delay)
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
