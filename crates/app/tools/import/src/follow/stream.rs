//! Reading the source's changes, and applying them a batch at a time.

use std::time::{Duration, Instant};

use postgres::Client;
use postgres::types::PgLsn;

use super::batch::{Batch, Replicas};
use super::pgoutput::{Message, decode};
use super::progress::Progress;
use super::walsender::{Event, Lsn, WalSender};
use crate::Error;
use crate::address::Address;

const BATCH_TIME: Duration = Duration::from_millis(200);
const BATCH_BYTES: usize = 16 << 20;

pub(super) struct Stream<'a> {
    sender: WalSender,
    replicas: &'a Replicas,
    /// The commit of a transaction that has begun to arrive, and was beyond the end of the last batch.
    put_off: Option<Lsn>,
    /// How old the last transaction that was applied was when the source sent it. Zero if there was none.
    pub lag: Duration,
}

impl<'a> Stream<'a> {
    pub fn open(
        source: &Address,
        reader: &mut Client,
        replicas: &'a Replicas,
        progress: &Progress,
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
        Ok(Stream { sender, replicas, put_off: None, lag: Duration::ZERO })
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
            let (batch, reached) = self.collect(end, progress)?;
            if !batch.is_empty() || reached >= end {
                return Ok(!batch.is_empty());
            }
        }
    }

    /// Applies one batch, of transactions that committed before `end`. For `point`, see [`Batch::apply`].
    pub fn step(
        &mut self,
        end: Lsn,
        point: Option<&mut Client>,
        target: &mut Client,
        progress: &mut Progress,
    ) -> Result<(), Error> {
        let (batch, reached) = self.collect(end, progress)?;
        let (began, mut transaction) = (Instant::now(), target.transaction()?);
        if !batch.is_empty() {
            // Neither triggers nor foreign keys act: the source has logged their effects.
            transaction.batch_execute("SET LOCAL session_replication_role = replica")?;
            batch.apply(self.replicas, progress, point, &mut transaction)?;
            self.lag += began.elapsed();
        }
        progress.applied = reached;
        progress.store(&mut transaction)?;
        Ok(transaction.commit()?)
    }

    /// Takes whole transactions.
    fn collect(&mut self, end: Lsn, progress: &Progress) -> Result<(Batch, Lsn), Error> {
        let (mut batch, mut reached, mut open) =
            (Batch::default(), progress.applied, self.put_off.take());
        let (began, mut confirmed) = (Instant::now(), None::<Instant>);
        self.lag = Duration::ZERO;
        loop {
            let is_enough = batch.bytes >= BATCH_BYTES || began.elapsed() >= BATCH_TIME;
            if open.is_none() && (reached >= end || is_enough) {
                return Ok((batch, reached.min(end)));
            }
            if confirmed.is_none_or(|then| then.elapsed() >= BATCH_TIME) {
                self.sender.confirm(progress.applied)?;
                confirmed = Some(Instant::now());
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
                    self.lag = Duration::from_micros((sent - time).max(0) as u64);
                }
                Message::Relation { relation, columns } => {
                    if let Some(replica) = self.replicas.get(&relation)
                        && !replica
                            .columns
                            .iter()
                            .map(|column| &column.name)
                            .eq(&replica.without_generated(columns))
                    {
                        return Err(super::schema_changed());
                    }
                }
                Message::Change { relation, old, new } => {
                    if let Some(replica) = is_news(relation) {
                        let [old, new] =
                            [old, new].map(|it| it.map(|it| replica.without_generated(it)));
                        batch.change(replica, old, new);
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
