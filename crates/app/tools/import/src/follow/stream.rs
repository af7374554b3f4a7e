//! Reading the source's changes, and applying them a batch at a time. The next is read while one is applied.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::{Duration, Instant};

use postgres::Client;
use postgres::types::PgLsn;

use super::batch::{Batch, Replicas};
use super::lanes::{self, Lanes};
use super::pgoutput::{Message, Relation, decode};
use super::progress::Progress;
use super::walsender::{Event, Lsn, WalSender};
use crate::Error;
use crate::address::Address;

const BATCH_TIME: Duration = Duration::from_millis(200);
const BATCH_BYTES: usize = 16 << 20;

pub(super) struct Stream<'a> {
    collector: Collector<'a>,
    lanes: Lanes<'a>,
    /// It was sent before any position that the caller learns of afterwards, so it lies before any later end.
    ahead: Option<Collected>,
    /// Whether a step has failed, and its batch with it.
    has_gap: bool,
    /// How old the last transaction that was applied was by then. Zero if there was none.
    pub lag: Duration,
}

struct Collector<'a> {
    sender: WalSender,
    replicas: &'a Replicas,
    /// Everything before this has been collected.
    reached: Lsn,
    /// The commit of a transaction that has begun to arrive, and was beyond the end of the last batch.
    put_off: Option<Lsn>,
    /// The tables of which the log does not say, at this place, which rows change.
    unidentified: BTreeSet<Relation>,
}

struct Collected {
    batch: Batch,
    reached: Lsn,
    /// How old its last transaction was when the source sent it, and when that was.
    last: Option<(Duration, Instant)>,
}

impl<'a> Stream<'a> {
    pub fn open(
        source: &Address,
        reader: &mut Client,
        replicas: &'a Replicas,
        progress: &Progress,
        lanes: Lanes<'a>,
    ) -> Result<Stream<'a>, Error> {
        let mut sender = WalSender::connect(source)?;
        sender.start(&progress.name, progress.applied)?;
        // The source starts at its slot's position if that is later, without a word. No one can move
        // the slot now that it is in use.
        let sql = "SELECT confirmed_flush_lsn, pg_current_wal_lsn() FROM pg_replication_slots
                   WHERE slot_name = $1";
        let slot = reader.query_one(sql, &[&progress.name])?;
        let (kept, end, applied) = (slot.get(0), slot.get(1), PgLsn::from(progress.applied));
        if !(kept..=end).contains(&applied) {
            return Err(Error::Unfit(format!(
                "the target has the source's changes up to {applied}, but the source can only go on from \
                between {kept} and {end}. A side was restored, or the slot was moved; start again"
            )));
        }
        let collector = Collector {
            sender,
            replicas,
            reached: progress.applied,
            put_off: None,
            unidentified: BTreeSet::new(),
        };
        Ok(Stream { collector, lanes, ahead: None, has_gap: false, lag: Duration::ZERO })
    }

    /// Answers the source during other work, since it ends a stream whose reader is silent.
    pub fn keep_alive<T>(&mut self, applied: Lsn, work: impl FnOnce() -> T) -> T {
        let (sender, (working, ended)) = (&mut self.collector.sender, mpsc::channel::<()>());
        std::thread::scope(|scope| {
            // The stream's next use meets any error again.
            scope.spawn(move || {
                while ended.recv_timeout(BATCH_TIME) == Err(RecvTimeoutError::Timeout)
                    && sender.confirm(applied, false).is_ok()
                {}
            });
            let _working = working;
            work()
        })
    }

    /// Applies exactly what committed before `end`.
    pub fn apply_until(
        &mut self,
        end: Lsn,
        mut point: Option<&mut Client>,
        target: &mut Client,
        progress: &mut Progress,
    ) -> Result<(), Error> {
        while progress.applied < end {
            self.step(end, point.as_deref_mut(), target, progress)?;
        }
        Ok(())
    }

    /// The stream can't go on afterwards.
    pub fn has_changes_before(mut self, end: Lsn, progress: &Progress) -> Result<bool, Error> {
        loop {
            let Collected { batch, reached, .. } = self.next(end, progress)?;
            if !batch.is_empty() || reached >= end {
                return Ok(!batch.is_empty());
            }
        }
    }

    fn next(&mut self, end: Lsn, progress: &Progress) -> Result<Collected, Error> {
        let ahead = self.ahead.take();
        ahead.map_or_else(|| self.collector.collect(end, progress.applied, &true.into()), Ok)
    }

    /// Applies one batch, of transactions that committed before `end`. For `point`, see [`Batch::begin`].
    pub fn step(
        &mut self,
        end: Lsn,
        point: Option<&mut Client>,
        target: &mut Client,
        progress: &mut Progress,
    ) -> Result<(), Error> {
        if std::mem::replace(&mut self.has_gap, true) {
            return Err(std::io::Error::other("the last changes could not be applied").into());
        }
        let Collected { batch, reached, last } = self.next(end, progress)?;
        let Stream { collector, lanes, .. } = self;
        let (replicas, applied, is_wanted) = (collector.replicas, progress.applied, false.into());
        self.ahead = std::thread::scope(|scope| {
            let collect = || collector.collect(end, applied, &is_wanted);
            let ahead = (reached < end && !batch.is_empty()).then(|| scope.spawn(collect));
            let outcome = apply((batch, reached), replicas, point, lanes, target, progress);
            is_wanted.store(true, Relaxed);
            outcome.and(ahead.map(|it| it.join().expect("the collector panicked")).transpose())
        })?;
        self.lag = last.map_or(Duration::ZERO, |(age, sent)| age + sent.elapsed());
        self.has_gap = false;
        Ok(())
    }
}

fn apply(
    (batch, reached): (Batch, Lsn),
    replicas: &Replicas,
    point: Option<&mut Client>,
    lanes: &mut Lanes<'_>,
    target: &mut Client,
    progress: &mut Progress,
) -> Result<(), Error> {
    let (mut transaction, mut prepared) = (target.transaction()?, Vec::new());
    if !batch.is_empty() {
        // Neither triggers nor foreign keys act: the source has logged their effects.
        transaction.batch_execute("SET LOCAL session_replication_role = replica")?;
        let truncates = batch.truncates();
        let writes = batch.begin(replicas, progress, point, &mut transaction)?;
        match truncates {
            true => lanes::apply(&Vec::from_iter(&writes), &mut transaction)?,
            false => {
                prepared = lanes.prepare(&writes, (&progress.name, reached), &mut transaction)?
            }
        }
    }
    progress.applied = reached;
    progress.store(&mut transaction)?;
    transaction.commit()?;
    lanes.commit(&prepared)
}

impl Collector<'_> {
    /// Takes whole transactions, for a moment at least, and then until they are wanted or are many.
    fn collect(
        &mut self,
        end: Lsn,
        applied: Lsn,
        is_wanted: &AtomicBool,
    ) -> Result<Collected, Error> {
        let (mut batch, mut reached, mut open) =
            (Batch::default(), self.reached, self.put_off.take());
        let (began, mut confirmed, mut age) = (Instant::now(), None::<Instant>, None);
        loop {
            crate::interruption::check()?;
            let now = Instant::now();
            let is_due = now - began >= BATCH_TIME && is_wanted.load(Relaxed);
            if open.is_none() && (reached >= end || is_due || batch.bytes >= BATCH_BYTES) {
                self.reached = reached.min(end);
                return Ok(Collected { batch, reached: self.reached, last: age.zip(Some(now)) });
            }
            if confirmed.is_none_or(|then| now - then >= BATCH_TIME) {
                self.sender.confirm(applied, true)?;
                confirmed = Some(now);
            }
            let (data, sent) = match self.sender.next()? {
                Some(Event::Data(data, sent)) => (data, sent),
                Some(Event::Reached(position)) if open.is_none() => {
                    reached = reached.max(position);
                    continue;
                }
                _ => continue,
            };
            // A table without a key has what committed before its copy already.
            let is_news =
                |relation| self.replicas.get(&relation).filter(|it| Some(it.copied_at) <= open);
            match decode(data).ok_or(Error::Malformed)? {
                Message::Begin { commit } if commit >= end => {
                    (reached, self.put_off) = (end, Some(commit))
                }
                Message::Begin { commit } => open = Some(commit),
                Message::Commit { end, time } => {
                    (reached, open) = (reached.max(end), None);
                    age = Some(Duration::from_micros((sent - time).max(0) as u64));
                }
                Message::Relation { relation, columns } => {
                    let Some(replica) = self.replicas.get(&relation) else { continue };
                    let (names, identity): (Vec<_>, Vec<_>) =
                        replica.without_generated(columns).into_iter().unzip();
                    if !replica.columns.iter().map(|column| &column.name).eq(&names) {
                        return Err(super::schema_changed());
                    } else if replica.is_identified_by(&identity) {
                        self.unidentified.remove(&relation);
                    } else {
                        self.unidentified.insert(relation);
                    }
                }
                Message::Change { relation, old, new, is_insert } => {
                    if let Some(replica) = is_news(relation) {
                        if !is_insert && self.unidentified.contains(&relation) {
                            return Err(Error::Unfit(format!(
                                "rows of {} changed under another REPLICA IDENTITY, so the source's log does not say which; start again",
                                replica.table.quoted_name
                            )));
                        }
                        let rows = [old, new].map(|it| it.map(|it| replica.without_generated(it)));
                        batch.change(replica, rows, is_insert);
                    }
                }
                Message::Truncate(relations) => {
                    relations
                        .into_iter()
                        .filter_map(is_news)
                        .for_each(|it| batch.truncate(it.table.relation));
                }
                Message::Other => {}
            }
        }
    }
}
