//! A large INSERT, UPDATE, DELETE or MERGE, whose rows are locked and written on every shard.
//!
//! The leader goes on running the *source*: all below the write and its lock. It cuts the source's rows into *pieces*, and a
//! worker runs the write on each, as a delegate of the leader's transaction (`txn/src/transaction/spill/README.md`).
//!
//! **Invariant.** The statement does what it would have done alone. Pieces count in the source's order, and nothing that goes
//! wrong in a worker is shown: the leader undoes that piece and all after it, and does it again itself.

mod crew;
mod piece;
mod suitability;
mod worker;

use std::collections::VecDeque;

use rustc_hash::FxHashSet;
use tidepool_base::{Key, mark};
use tidepool_types::{Result, SqlError, Value};

use self::crew::{Crew, News};
pub use self::piece::{Fed, Piece};
pub use self::suitability::{
    is_fed_whole_rows, may_be_large, source_of, suits_tables, with_present_partitions,
};
pub use self::worker::write_pieces;
use super::modify::Writing;
use super::operator::Cursor;
use super::run::Run;
use super::wait::{Halt, Step};
use crate::Host;
use crate::expr::Slot;
use crate::node::{Action, Kind, Modify, Node};
use crate::redo::Redo;
use crate::workers::{Parallelism, decode};

/// Fewer rows take less time than it does to hire workers and to spill.
const LEAST_ROWS: usize = 2048;
/// Pieces grow with the statement, so that a short one has work for all.
const PIECE_ROWS: std::ops::RangeInclusive<usize> = 256..=2048;
const FORCED_PIECE_ROWS: usize = 2;
const PIECE_BYTES: usize = 256 << 10;
/// A piece with a wider row would not fit into a packet.
const LARGEST_SENT_BYTES: usize = 2 << 20;
const MOST_HELD_BYTES: usize = 16 << 20;
const MOST_REMEMBERED_CHECKS: usize = 200_000;
/// Each team that fails early has the leader do this many times as many pieces before it hires the next.
const BACKOFF: usize = 4;

pub struct Delegating<'p> {
    node: &'p Node,
    modify: &'p Modify,
    source: Cursor<'p>,
    /// How the source has ended, if it has. Its error comes after those of the rows before.
    ending: Option<Result<(), SqlError>>,
    /// What a piece has of each row.
    fed: Vec<Slot>,
    /// All that a write overwrites, as the source last left it.
    overwritten: (Vec<Slot>, Vec<Value>),
    read_rows: usize,
    /// Those that no worker has, in order.
    waiting: VecDeque<Piece>,
    crew: Option<Crew>,
    /// How many pieces the leader is to do itself now, and after the next failure.
    own_turns: usize,
    next_own_turns: usize,
    own: Cursor<'p>,
    /// What a worker's piece has returned, and is yet to be passed on.
    returned: Piece,
    /// Most rows have the same parents as earlier ones.
    checked: FxHashSet<Key>,
}

impl<'p> Delegating<'p> {
    pub fn suits(node: &Node, run: &Run<'_>, host: &dyn Host) -> bool {
        // Even with no workers, a MERGE locks its rows together only if they come in pieces.
        let merges =
            matches!(&node.kind, Kind::Modify(it) if matches!(it.action, Action::Merge(_)));
        (host.parallelism().workers > 1 || merges) && suitability::suits(node, run, host)
    }

    /// Takes over from a [`Writing`] that has dealt with all the rows that its source has given.
    pub fn new(node: &'p Node, source: Cursor<'p>, run: &Run<'p>) -> Self {
        let Kind::Modify(modify) = &node.kind else { unreachable!("it writes") };
        let mut slots =
            Vec::from_iter(modify.of.all().chain(source_of(node).carried.iter().copied()));
        if let Kind::Lock(lock) = &node.inputs[0].kind {
            slots.extend(lock.redo.iter().flat_map(Redo::filled));
        }
        let values = run.read(&slots).collect();
        Delegating {
            node,
            modify,
            source,
            ending: None,
            fed: suitability::fed_slots(node),
            overwritten: (slots, values),
            read_rows: 0,
            waiting: VecDeque::new(),
            crew: None,
            own_turns: 0,
            next_own_turns: 1,
            own: Writing::of_pieces(node),
            returned: Piece::default(),
            checked: FxHashSet::default(),
        }
    }

    pub fn held_bytes(&self) -> usize {
        self.source.held_bytes() + self.piece_bytes() + self.returned.size_bytes()
    }

    fn piece_bytes(&self) -> usize {
        self.waiting.iter().map(Piece::size_bytes).sum::<usize>()
            + self.crew.as_ref().map_or(0, Crew::held_bytes)
    }

    /// As [`super::operator::Operator::next`]. Its errand is [`Self::advance`].
    pub fn next(&mut self, run: &mut Run<'p>, host: &dyn Host) -> Step {
        if self.own.next(run, host)? || self.returned.pop_into(&self.node.carried, run)? {
            return Ok(true);
        }
        match self.ending.take_if(|_| self.waiting.is_empty() && self.crew.is_none()) {
            Some(ending) => Ok(ending.map(|()| false)?),
            None => Err(Halt::Errand),
        }
    }

    /// Goes on until the next piece has been accepted, or is the leader's to do, or there is none.
    pub async fn advance(&mut self, run: &mut Run<'p>, host: &mut dyn Host) -> Result<()> {
        loop {
            let Some(crew) = &mut self.crew else {
                if !self.hire(run, host).await? {
                    if let Some(piece) = self.waiting.pop_front() {
                        (run.piece, self.own_turns) =
                            (Some(Box::new(piece)), self.own_turns.saturating_sub(1));
                        self.own.open(run);
                    }
                    return Ok(());
                }
                continue;
            };
            if !crew.records_what_is_followed(host).await? {
                self.take_back().await;
                continue;
            }
            while let Some(piece) = self
                .waiting
                .pop_front_if(|it| crew.has_room() && it.size_bytes() <= LARGEST_SENT_BYTES)
            {
                crew.deal(piece, self.next_own_turns <= BACKOFF, host)?;
            }
            let may_read = self.ending.is_none()
                && self.waiting.is_empty()
                && crew.held_bytes() < MOST_HELD_BYTES;
            match crew.news(!may_read).await? {
                News::Accepted(done) => {
                    self.returned = done.returned;
                    let agenda = run.agenda.get_or_insert_default().clone();
                    if self.checked.len() > MOST_REMEMBERED_CHECKS {
                        self.checked.clear();
                    }
                    let new = done.checks.into_iter().filter(|it| self.checked.insert(it.clone()));
                    let checks = new.map(|it| decode(&it)).collect::<Result<_>>()?;
                    return agenda.adopt_checks(host, checks).await;
                }
                News::Nothing if may_read => self.read_piece(run, host).await,
                News::Nothing => self.crew = None,
                News::Failure => self.take_back().await,
            }
        }
    }

    /// Reads far enough ahead to tell whether workers are worth having. Returns whether it has some.
    async fn hire(&mut self, run: &mut Run<'p>, host: &mut dyn Host) -> Result<bool> {
        let least = if self.own_turns > 0 || host.parallelism().is_forced { 1 } else { LEAST_ROWS };
        let is_enough = |it: &Self| {
            it.waiting.iter().map(Piece::len).sum::<usize>() >= least
                || it.piece_bytes() >= MOST_HELD_BYTES / 4
        };
        while self.ending.is_none() && !is_enough(self) {
            self.read_piece(run, host).await;
        }
        if self.own_turns == 0
            && is_enough(self)
            && self.waiting[0].size_bytes() <= LARGEST_SENT_BYTES
        {
            let allowed = host.parallelism();
            if allowed.workers > 1
                && (allowed.is_forced || host.post_office().is_some_and(|it| !it.is_busy()))
            {
                self.crew = Crew::hire(self.node, self.modify, run, host).await?;
            }
            self.own_turns = if self.crew.is_some() { 0 } else { usize::MAX };
        }
        Ok(self.crew.is_some())
    }

    async fn take_back(&mut self) {
        mark!(leader_takes_pieces_back);
        let crew = self.crew.take().expect("it has failed");
        self.own_turns = if crew.has_been_of_use() { 1 } else { self.next_own_turns };
        self.next_own_turns = self.own_turns.saturating_mul(BACKOFF);
        let later = std::mem::replace(&mut self.waiting, crew.withdraw().await);
        self.waiting.extend(later);
    }

    async fn read_piece(&mut self, run: &mut Run<'p>, host: &mut dyn Host) {
        let most_rows = rows_of_next_piece(self.read_rows, host.parallelism());
        let made = match &self.modify.action {
            Action::Insert { values, .. } if suitability::is_fed_whole_rows(self.modify) => {
                Some(values)
            }
            _ => None,
        };
        let (mut piece, mut row) = (Piece::default(), vec![Value::Null; self.fed.len()]);
        let (slots, newest) = &mut self.overwritten;
        run.write(slots, newest);
        let fill = |run: &mut Run<'p>, host: &dyn Host| {
            while piece.len() < most_rows && piece.size_bytes() < PIECE_BYTES {
                if !self.source.peek(run, host)? {
                    return Ok(false);
                }
                match made {
                    Some(values) => {
                        run.evaluate_each(host, values, &mut row)?;
                        piece.push(&row)?
                    }
                    None => piece.push(self.fed.iter().map(|slot| &run.slots[slot.0]))?,
                }
                self.source.consume();
            }
            Ok(true)
        };
        match run.complete(host, fill).await {
            Ok(true) => {}
            ending => self.ending = Some(ending.map(drop)),
        }
        *newest = run.read(slots).collect();
        self.read_rows += piece.len();
        self.waiting.extend(Some(piece).filter(|it| it.len() > 0));
    }
}

fn rows_of_next_piece(read_rows: usize, allowed: Parallelism) -> usize {
    let rows = match allowed.is_forced {
        true => FORCED_PIECE_ROWS + read_rows / 16,
        // A node that has been evicted is allowed no workers.
        false => (read_rows / allowed.workers.max(1)).max(*PIECE_ROWS.start()),
    };
    rows.min(*PIECE_ROWS.end())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pieces_have_a_size_when_no_shard_is_left() {
        assert_eq!(rows_of_next_piece(1000, Parallelism::default()), 1000);
    }
}
