//! One batch of slots on its way to becoming intents.

use std::collections::{BTreeMap, VecDeque};
use std::future::poll_fn;
use std::pin::Pin;
use std::rc::Rc;
use std::task::Context;

use tidepool_base::{Change, Key, KeyRange, TransactionId, TreeId, planted};

use super::locking::into_locked;
use super::notes::Lane;
use crate::intent::{Intent, Undone, WriterId};
use crate::transaction::buffer::{Evicted, Step};
use crate::transaction::{Isolation, Result, Transaction};
use crate::{
    Commit, Engine, EngineError, LockMode, LockedRow, MAX_TRANSACTION_BYTES, Premise, Reply,
    Request, RowKey, WaitPolicy, Write,
};

const MAX_BLIND_LOCKS: usize = 4096;
/// What one commit rewrites of stored rows and intents, whose size is not known before they are found.
pub const MAX_FOUND_BYTES: usize = 4 << 20;

type Work = Pin<Box<dyn Future<Output = Result<()>>>>;

pub struct Batch {
    pub lane: Lane,
    /// The keys that it covers in each tree.
    ranges: BTreeMap<TreeId, KeyRange>,
    /// The locker's commit, until that is over.
    hand_over: Option<Work>,
    blind_writes: Work,
}

/// Lets the batches take their next steps, and drops those that have landed. Lockers commit side by
/// side, since no two hold one key. But a batch's blind writes start only once all before them have landed:
/// an earlier batch may have the same keys, or the locks of their rows.
pub fn advance(in_flight: &mut VecDeque<Batch>, context: &mut Context<'_>) -> Result<()> {
    for batch in in_flight.iter_mut() {
        if let Some(work) = &mut batch.hand_over
            && work.as_mut().poll(context)?.is_ready()
        {
            batch.hand_over = None;
        }
    }
    if planted!(spill_batch_overtakes) {
        for index in (0..in_flight.len()).rev() {
            if let Batch { hand_over: None, blind_writes, .. } = &mut in_flight[index]
                && blind_writes.as_mut().poll(context)?.is_ready()
            {
                in_flight.remove(index);
            }
        }
        return Ok(());
    }
    while let Some(Batch { hand_over: None, blind_writes, .. }) = in_flight.front_mut()
        && blind_writes.as_mut().poll(context)?.is_ready()
    {
        in_flight.pop_front();
    }
    Ok(())
}

impl Batch {
    pub fn may_have(&self, row: &RowKey) -> bool {
        self.ranges.get(&row.tree).is_some_and(|range| range.contains(&row.key))
    }
}

/// The intents whose keys the locker does not hold, and whose bases are yet to be found.
#[derive(Default)]
struct Blind {
    /// These probably have none, and no one asks when their keys were last written.
    inserts: Vec<(RowKey, Intent)>,
    others: Vec<(RowKey, Intent)>,
}

/// All that a batch needs of its transaction, which goes on meanwhile.
pub struct Outgoing {
    pub writer: WriterId,
    pub lane: Lane,
    pub main: TransactionId,
    pub engine: Rc<dyn Engine>,
    pub locker: Option<Transaction>,
    pub undone: Undone,
    /// The steps of the views and savepoints, in order.
    pub cuts: Vec<Step>,
}

impl Outgoing {
    /// `slots` are in key order. The first commit has the `notes`, so that the intents are swept whatever happens.
    pub fn start(
        mut self,
        slots: Vec<Evicted>,
        ranges: BTreeMap<TreeId, KeyRange>,
        mut notes: Vec<Write>,
    ) -> Result<Batch> {
        let (mut locked, mut blind) = (Vec::new(), Blind::default());
        for (slot, marks) in slots {
            let (is_locked, was_never_locked) =
                (slot.is_locked_for_spilling(), slot.mode.is_none());
            let (row, intent) = slot.into_intent(self.writer, marks);
            match is_locked {
                true => locked.push(write_of(row, &intent, Premise::Held)?),
                false if was_never_locked && intent.mode < LockMode::Update => {
                    blind.inserts.push((row, intent))
                }
                false => blind.others.push((row, intent)),
            }
        }
        let hand_over = self.locker.take().filter(|_| !locked.is_empty()).map(|locker| -> Work {
            locked.append(&mut notes);
            Box::pin(async move {
                commit(&locker, locked).await?;
                // Takers don't wait for a deleter's installs, and its intents may stand for new rows.
                locker.await_releases().await;
                Ok(())
            })
        });
        let lane = self.lane;
        Ok(Batch {
            lane,
            ranges,
            hand_over,
            blind_writes: Box::pin(self.write_blindly(notes, blind)),
        })
    }

    async fn write_blindly(self, mut notes: Vec<Write>, blind: Blind) -> Result<()> {
        // Most blind writes are inserts, and a run of those is claimed in one message.
        let Blind { inserts, mut others } = blind;
        let claims =
            inserts.iter().map(|(row, intent)| write_of(row.clone(), intent, Premise::Absent));
        let writes = claims.chain(notes.iter().cloned().map(Ok)).collect::<Result<_>>()?;
        match inserts.is_empty() || !commit(&self.errand().await?, writes).await? {
            true => others.extend(inserts),
            false => notes.clear(),
        }
        let (mut others, mut most) = (VecDeque::from(others), MAX_BLIND_LOCKS);
        while !others.is_empty() {
            let (errand, mut writes) = (self.errand().await?, std::mem::take(&mut notes));
            let rows = others.iter().take(most).map(|(row, _)| row.clone()).collect();
            let lock = Request::Lock { rows, mode: LockMode::NoKeyUpdate, wait: WaitPolicy::Wait };
            let Reply::Locked(answers) = ask(&errand, lock).await? else { unreachable!() };
            let mut bytes = 0;
            for (count, found) in (1..).zip(answers.into_iter().map_while(|answer| answer)) {
                let (row, mut intent) = others.pop_front().expect("it was asked for");
                bytes += found.row.as_ref().map_or(0, |row| row.len());
                self.lay_over(&mut intent, found, &errand).await?;
                writes.push(write_of(row, &intent, Premise::Held)?);
                if bytes >= MAX_FOUND_BYTES {
                    most = count;
                    break;
                }
            }
            commit(&errand, writes).await?;
        }
        Ok(())
    }

    /// Completes a blind write's intent with what is stored at its key.
    async fn lay_over(
        &self,
        intent: &mut Intent,
        found: LockedRow,
        errand: &Transaction,
    ) -> Result<()> {
        match found.row.as_deref().and_then(Intent::decode) {
            None => intent.base = found,
            Some(mut earlier) if earlier.writer == self.writer => {
                earlier.forget(&self.undone);
                (intent.base, intent.mode) = (earlier.base, intent.mode.max(earlier.mode));
                intent.marks.extend(earlier.marks);
                intent.versions.extend(earlier.versions);
                intent.marks.sort_unstable_by_key(|&(step, mark)| (mark, step));
                intent.marks.dedup_by_key(|(_, mark)| *mark);
                intent.versions.sort_by_key(|(step, _)| *step);
                let cuts_through = |step: Step| self.cuts.partition_point(|&cut| cut <= step);
                intent.versions.dedup_by(|newer, older| {
                    let is_hidden = cuts_through(older.0) == cuts_through(newer.0);
                    if is_hidden {
                        std::mem::swap(newer, older);
                    }
                    is_hidden
                });
            }
            // While this one has the row's lock, the other has ended or has undone its writes here.
            Some(other) => {
                crate::despite_lapse(&*self.engine, || self.engine.vouch(Some(self.main))).await?;
                let ending = errand.ending_of(other.writer, WaitPolicy::Skip).await?;
                intent.base = into_locked(other, ending.as_ref());
            }
        }
        Ok(())
    }

    async fn errand(&self) -> Result<Transaction> {
        let errand = Transaction::begin(self.engine.clone(), Isolation::ReadCommitted)?;
        ask(&errand, Request::LockFor(self.main)).await?;
        Ok(errand)
    }
}

/// A page must be able to hold an intent and its replacement, so none is larger than a commit may be.
pub fn write_of(row: RowKey, intent: &Intent, claim: Premise) -> Result<Write> {
    let stored = intent.encode();
    if row.key.len() + stored.len() > MAX_TRANSACTION_BYTES {
        return Err(EngineError::TooLarge);
    }
    Ok(Write { row, change: Change::Put(stored), claim })
}

/// Says whether the claims held.
async fn commit(errand: &Transaction, writes: Vec<Write>) -> Result<bool> {
    let reply = ask(errand, Request::Commit(Commit { writes, ..Commit::default() })).await?;
    Ok(reply == Reply::Committed)
}

/// A request that no interrupt stops.
async fn ask(errand: &Transaction, request: Request) -> Result<Reply> {
    errand.engine().submit(errand.id(), request);
    poll_fn(|context| errand.engine().poll_reply(errand.id(), context)).await
}

/// The keys that these rows span in each tree.
pub fn ranges_of<'a>(rows: impl Iterator<Item = &'a RowKey>) -> BTreeMap<TreeId, KeyRange> {
    let mut ranges = BTreeMap::new();
    for RowKey { tree, key } in rows {
        widen(ranges.entry(*tree).or_insert_with(|| KeyRange::only(key.clone())), key);
    }
    ranges
}

/// Makes a range, which has an end, include a key.
pub fn widen(range: &mut KeyRange, key: &Key) {
    if *key < range.start {
        range.start = key.clone();
    } else if !range.ends_after(key) {
        range.end = Some(key.successor());
    }
}
