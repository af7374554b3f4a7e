//! Reading the source's changes, and applying them a batch at a time.

use std::time::{Duration, Instant};

use postgres::Client;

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
    /// Neither triggers nor foreign keys act on what these write: the source has logged their effects.
    writers: Vec<Client>,
    /// The commit of a transaction that has begun to arrive, and was beyond the end of the last batch.
    put_off: Option<Lsn>,
    /// How old the last transaction that was applied was when the source sent it. Zero if there was none.
    pub lag: Duration,
}

impl<'a> Stream<'a> {
    pub fn open(
        source: &Address,
        target: &Address,
        replicas: &'a Replicas,
        progress: &Progress,
        jobs: usize,
    ) -> Result<Stream<'a>, Error> {
        let connect = |_| {
            let mut writer = target.connect()?;
            writer.batch_execute("SET session_replication_role = replica")?;
            Ok::<_, Error>(writer)
        };
        let (writers, mut sender) =
            ((0..jobs).map(connect).collect::<Result<_, _>>()?, WalSender::connect(source)?);
        sender.start(&progress.name, progress.applied)?;
        Ok(Stream { sender, replicas, writers, put_off: None, lag: Duration::ZERO })
    }

    /// Applies exactly what committed before `end`.
    pub fn apply_until(
        &mut self,
        end: Lsn,
        source: &mut Client,
        progress: &mut Progress,
    ) -> Result<(), Error> {
        while progress.applied < end {
            self.step(end, source, progress)?;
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

    /// Applies one batch, of transactions that committed before `end`.
    pub fn step(
        &mut self,
        end: Lsn,
        source: &mut Client,
        progress: &mut Progress,
    ) -> Result<(), Error> {
        let began = Instant::now();
        let (mut batch, reached) = self.collect(end, progress)?;
        if !batch.is_empty() {
            progress.begun = reached;
            progress.store(&mut self.writers[0])?;
            batch.apply_keyed(self.replicas, source, &mut self.writers)?;
            self.lag += began.elapsed().saturating_sub(BATCH_TIME);
        }
        let mut transaction = self.writers[0].transaction()?;
        batch.apply_keyless(self.replicas, &mut transaction)?;
        progress.applied = reached;
        progress.store(&mut transaction)?;
        Ok(transaction.commit()?)
    }

    /// Whole transactions, and at least those of a batch that was interrupted. Rows of that one may be on
    /// the target, and older rows could collide with them.
    fn collect(&mut self, end: Lsn, progress: &Progress) -> Result<(Batch, Lsn), Error> {
        let (mut batch, mut reached, mut open) =
            (Batch::default(), progress.applied, self.put_off.take());
        let (began, mut confirmed) = (Instant::now(), None::<Instant>);
        self.lag = Duration::ZERO;
        loop {
            let is_enough = batch.bytes >= BATCH_BYTES || began.elapsed() >= BATCH_TIME;
            if open.is_none() && (reached >= end || (is_enough && reached >= progress.begun)) {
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
                        && !replica.columns.iter().map(|column| &column.name).eq(&columns)
                    {
                        return Err(super::schema_changed());
                    }
                }
                Message::Change { relation, old, new } => {
                    if let Some(replica) = is_news(relation) {
                        batch.change(replica, old, new);
                    }
                }
                Message::Truncate(relations) => {
                    relations
                        .into_iter()
                        .filter_map(is_news)
                        .for_each(|it| batch.truncate(it.relation));
                }
                Message::Other => {}
            }
        }
    }
}
