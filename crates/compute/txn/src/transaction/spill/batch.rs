//! One batch of slots on its way to becoming intents.

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::pin::Pin;
use std::rc::Rc;

use tidepool_base::{Change, Key, KeyRange, TransactionId, TreeId};

use super::intent::{Intent, Undone, WriterId};
use super::sweep::unswept;
use crate::transaction::buffer::{Evicted, Step};
use crate::transaction::{Isolation, Result, Transaction};
use crate::{
    Claim, Commit, Engine, LockMode, LockedRow, Reply, Request, RowKey, WaitPolicy, Write,
};

pub struct Batch {
    /// The keys that it covers in each tree.
    ranges: BTreeMap<TreeId, KeyRange>,
    pub work: Pin<Box<dyn Future<Output = Result<()>>>>,
}

impl Batch {
    pub fn may_have(&self, row: &RowKey) -> bool {
        self.ranges.get(&row.tree).is_some_and(|range| range.contains(&row.key))
    }
}

/// All that a batch needs of its transaction, which goes on meanwhile.
pub struct Outgoing {
    pub writer: WriterId,
    pub number: u64,
    pub main: TransactionId,
    pub engine: Rc<dyn Engine>,
    pub locker: Option<Transaction>,
    pub turn: Rc<tokio::sync::Mutex<()>>,
    pub undone: Undone,
    /// The steps of the views and savepoints, in order.
    pub cuts: Vec<Step>,
}

impl Outgoing {
    /// `slots` are in key order.
    pub fn start(self, slots: Vec<Evicted>) -> Batch {
        let (mut ranges, mut locked, mut blind) = (BTreeMap::new(), Vec::new(), Vec::new());
        for (slot, marks) in slots {
            let range = ranges.entry(slot.row.tree);
            widen(range.or_insert_with(|| KeyRange::only(slot.row.key.clone())), &slot.row.key);
            let is_locked = slot.is_locked_for_spilling();
            let (row, intent) = slot.into_intent(self.writer, marks);
            match is_locked {
                true => locked.push(write_of(row, &intent, Claim::Held)),
                false => blind.push((row, intent)),
            }
        }
        let notes =
            ranges.iter().map(|(&tree, range)| unswept(self.writer, tree, self.number, range));
        let notes = notes.collect();
        let work = Box::pin(self.run(notes, locked, blind));
        Batch { ranges, work }
    }

    /// The first commit says where the intents are, so that they are swept whatever happens.
    async fn run(
        mut self,
        mut notes: Vec<Write>,
        mut locked: Vec<Write>,
        blind: Vec<(RowKey, Intent)>,
    ) -> Result<()> {
        if let Some(locker) = self.locker.take().filter(|_| !locked.is_empty()) {
            locked.append(&mut notes);
            commit(&locker, locked).await?;
        }
        if blind.is_empty() {
            return Ok(());
        }
        let _turn = self.turn.lock().await;
        // Most blind writes are inserts, and a run of those is claimed in one message.
        let (inserts, mut others): (Vec<_>, Vec<_>) =
            blind.into_iter().partition(|(_, intent)| intent.mode < LockMode::Update);
        let claims =
            inserts.iter().map(|(row, intent)| write_of(row.clone(), intent, Claim::Absent));
        let writes: Vec<Write> = claims.chain(notes.iter().cloned()).collect();
        match inserts.is_empty() || !commit(&self.errand().await?, writes).await? {
            true => others.extend(inserts),
            false => notes.clear(),
        }
        if others.is_empty() {
            return Ok(());
        }
        let errand = self.errand().await?;
        while !others.is_empty() {
            let rows = others.iter().map(|(row, _)| row.clone()).collect();
            let lock = Request::Lock { rows, mode: LockMode::NoKeyUpdate, wait: WaitPolicy::Wait };
            let Reply::Locked(answers) = ask(&errand, lock).await? else { unreachable!() };
            for ((row, mut intent), found) in std::mem::take(&mut others).into_iter().zip(answers) {
                let Some(found) = found else {
                    others.push((row, intent));
                    continue;
                };
                self.lay_over(&mut intent, found, &errand).await?;
                notes.push(write_of(row, &intent, Claim::Held));
            }
        }
        commit(&errand, notes).await.map(drop)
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
                intent.marks.sort_unstable();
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
            // No other transaction may be writing a key that this one writes blindly.
            Some(other) => {
                let outcome = errand.outcome_at(other.writer, None).await?;
                intent.base = LockedRow { row: other.into_row(outcome.as_deref()), ..found };
            }
        }
        Ok(())
    }

    async fn errand(&self) -> Result<Transaction> {
        let errand = Transaction::begin(self.engine.clone(), Isolation::ReadCommitted)?;
        ask(&errand, Request::Accompany(self.main)).await?;
        Ok(errand)
    }
}

fn write_of(row: RowKey, intent: &Intent, claim: Claim) -> Write {
    Write { row, change: Change::Put(intent.encode()), claim }
}

/// Says whether the claims held.
pub async fn commit(errand: &Transaction, writes: Vec<Write>) -> Result<bool> {
    let reply = ask(errand, Request::Commit(Commit { writes, ..Commit::default() })).await?;
    Ok(reply == Reply::Committed)
}

/// A request that no interrupt stops.
async fn ask(errand: &Transaction, request: Request) -> Result<Reply> {
    errand.engine().submit(errand.id(), request);
    poll_fn(|context| errand.engine().poll_reply(errand.id(), context)).await
}

/// Makes a range, which has an end, include a key.
pub fn widen(range: &mut KeyRange, key: &Key) {
    if *key < range.start {
        range.start = key.clone();
    } else if !range.ends_after(key) {
        range.end = Some(key.successor());
    }
}
