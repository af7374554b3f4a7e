//! [`Request::LetGo`]: waiting until the owners have freed a transaction's locks.
//!
//! A transaction's end is decided on its own shard, and its releases are messages. Whoever waits for a
//! lock can't tell that they come later. But a try-lock, NOWAIT or SKIP LOCKED could overtake them.
//! So each is sent once more, to be answered, before the client hears of the end.
//!
//! A row that was written needs none of this, since a statement reads a row before it tries its lock,
//! and a read waits for the install. The exception is the head of a queue, which is not read first. A taker waits for
//! no other taker, so one waits for the install of any row that it held and has left there.
//!
//! A taker that does not commit leaves all its rows there, and so first *owns up* to them: it has their owners make later takers ask it.
//! Until they have, it frees nothing, or whoever got one of its rows could go on to find another busy.
//!
//! [`Request::LetGo`]: tidepool_protocol::Request::LetGo

use std::ops::Range;
use std::time::Duration;

use tidepool_base::{Moment, TransactionId, planted};
use tidepool_cache::{Action, Location, Locks, Ticket};
use tidepool_protocol::{EngineError, Reply, RowKey};

use crate::services::Services;
use crate::transactions::commit::Stage;
use crate::transactions::overdue::PAGE_PATIENCE_FACTOR;
use crate::transactions::{COMMIT_IS_OVER, Transaction, Work, ticket_at};

#[derive(Default)]
pub struct Parting {
    /// The releases to repeat.
    releases: Vec<(RowKey, Location, Locks)>,
    /// Their tickets, once they are under way. A commit that outlasts its client takes later ones.
    tickets: Option<Range<Ticket>>,
    /// The tickets with which it owns up, until all are answered.
    owning_up: Option<Range<Ticket>>,
    outstanding: usize,
}

impl Parting {
    /// Gives up locks at the end of a transaction.
    pub fn release(
        &mut self,
        shard: &mut Services,
        id: TransactionId,
        row: RowKey,
        location: Location,
        locks: Locks,
    ) {
        let is_local = shard.cache.is_lock_local(id, &row, location);
        let release = Action::Release { key: row.key.clone(), locks };
        shard.cache.submit(id, Ticket::NONE, row.tree, Some(location), release);
        if !is_local {
            self.releases.push((row, location, locks));
        }
    }

    /// Only its install may free a written row. This releases nothing, and just comes behind that.
    pub fn note_install(&mut self, row: &RowKey, location: Location) {
        self.releases.push((row.clone(), location, Locks::One(Ticket::NONE)));
    }

    pub fn has_begun(&self) -> bool {
        self.tickets.is_some()
    }

    pub fn is_owning_up(&self) -> bool {
        self.owning_up.is_some()
    }

    pub fn owns_up_with(&self, ticket: Ticket) -> bool {
        self.owning_up.as_ref().is_some_and(|tickets| tickets.contains(&ticket))
    }

    pub fn awaits(&self, ticket: Ticket) -> bool {
        self.tickets.as_ref().is_some_and(|tickets| tickets.contains(&ticket))
    }
}

impl Transaction {
    /// For one that ends without a commit. Says whether it must keep its locks for now.
    pub fn own_up(&mut self, shard: &mut Services) -> bool {
        // A recovery takes locks again as ordinary ones.
        if self.queue.take().is_some()
            && !planted!(failed_taker_lets_go_at_once)
            && shard.standing.is_open()
            && !self.parting.is_owning_up()
        {
            let taken = Vec::from_iter(self.held.iter().filter(|(_, held)| held.is_taken));
            let first = self.tickets.take(taken.len());
            for (index, (row, held)) in taken.iter().enumerate() {
                let release =
                    Action::Release { key: row.key.clone(), locks: Locks::TakersPrivilege };
                let ticket = ticket_at(first, index);
                shard.cache.submit(self.id, ticket, row.tree, Some(held.location), release);
            }
            if !taken.is_empty() {
                self.failure.get_or_insert(COMMIT_IS_OVER);
                self.parting.owning_up = Some(first..ticket_at(first, taken.len()));
                self.parting.outstanding = taken.len();
            }
        }
        self.parting.is_owning_up()
    }

    pub fn handle_owned_up(&mut self, shard: &mut Services) {
        self.parting.outstanding -= 1;
        if self.parting.outstanding == 0 {
            self.finish_owning_up(shard);
        }
    }

    fn finish_owning_up(&mut self, shard: &mut Services) {
        (self.parting.owning_up, self.parting.outstanding) = (None, 0);
        match self.asked_at {
            // It has failed, so any other request was answered at once.
            Some(asked_at) => self.let_go(shard, asked_at),
            None => self.conclude(shard),
        }
    }

    pub fn let_go(&mut self, shard: &mut Services, now: Moment) {
        self.asked_at = Some(now);
        if !matches!(self.work, Work::Committing(_)) {
            self.failure.get_or_insert(EngineError::Cancelled);
            if self.own_up(shard) && !shard.standing.is_abandoned {
                return;
            }
            (self.parting.owning_up, self.parting.outstanding) = (None, 0);
            if self.tables.has_closed_any() {
                self.parting.outstanding = shard.standing.view.shards().count();
            }
            self.release_rows(shard);
            self.tables.reopen_all(shard, self.id.number, true);
        }
        let releases = std::mem::take(&mut self.parting.releases);
        let first = self.tickets.take(releases.len());
        self.parting.tickets = Some(first..ticket_at(first, releases.len()));
        self.parting.outstanding += releases.len();
        // An evicted shard hears no more.
        if self.parting.outstanding == 0 || shard.standing.is_abandoned {
            return self.stop_parting(shard);
        }
        for (index, (RowKey { tree, key }, location, locks)) in releases.into_iter().enumerate() {
            let release = Action::Release { key, locks };
            shard.cache.submit(self.id, ticket_at(first, index), tree, Some(location), release);
        }
    }

    /// For each owner's answer, and each shard's that a table lock is open.
    pub fn handle_parted(&mut self, shard: &mut Services) {
        match self.parting.outstanding {
            0 => {}
            1 => self.stop_parting(shard),
            _ => self.parting.outstanding -= 1,
        }
    }

    /// The outcome is settled, so a page that can't be reached must not keep it from the client for ever.
    pub fn has_parted_for_too_long(&self, now: Moment, patience: Duration) -> bool {
        let limit = patience * PAGE_PATIENCE_FACTOR;
        self.parting.outstanding > 0 && self.asked_at.is_some_and(|at| now - at > limit)
    }

    /// Whether it is over, and has sent the releases of all its locks.
    pub fn has_let_go(&self) -> bool {
        self.failure.is_some() && self.held.is_empty() && matches!(self.work, Work::Idle)
    }

    pub fn may_have_committed(&self) -> bool {
        matches!(&self.work, Work::Committing(it) if it.stage >= Stage::Forwarded)
    }

    /// Also for a new era, in which none of the old locks stands.
    pub fn stop_parting(&mut self, shard: &mut Services) {
        if self.parting.is_owning_up() {
            self.finish_owning_up(shard);
        }
        (self.parting.releases, self.parting.outstanding) = (Vec::new(), 0);
        if self.parting.tickets.is_some() {
            self.reply(shard, Ok(Reply::Released));
        }
    }
}
