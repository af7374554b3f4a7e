//! The draws of transactions whose clients hear each id, and which may therefore draw again at any time before their commit.
//!
//! **Invariant.** No rank draws from a sequence after a later rank on one of its rows has.
//!
//! [`Turn::is_overtaken`] alone keeps that, by refusing. The rest makes refusals rare: a draw waits until each earlier rank on its rows
//! has drawn from that sequence too, or has begun its commit. Such a wait has no bound, so the search for deadlocks hears of it.
//!
//! Two things can't be known, and go by what the sequence's users have just done. A rank's first draw passes those that have drawn only from
//! other sequences, unless these have been going on to this one. And a rank that has drawn is taken to have finished with the sequence, unless many draw twice.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Excluded, Included};
use std::time::Duration;

use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use tidepool_base::{Moment, TransactionId, TreeId, mark};
use tidepool_cache::{Ticket, Wait};
use tidepool_protocol::{Dispensed, Draw};

use crate::transactions::ranking::{RowTag, RowTags};

/// For how long a sequence's users are remembered.
const MEMORY: Duration = Duration::from_secs(1);
/// Of the last 32. With fewer, it is cheaper that those fail than that all wait.
const LEAST_REPEATERS: u32 = 4;

/// A row, and the one sequence whose users are meant, if any.
type Line = (usize, Option<TreeId>);

#[derive(Default)]
pub struct DrawsInRank {
    /// By rank, until it begins its commit or ends.
    drawers: FxHashMap<u64, Drawer>,
    /// Those ranks, on each of their rows and for each sequence that they have asked for.
    lines: BTreeSet<(Line, u64)>,
    /// The last rank that has drawn, for as long as the row has a drawer.
    newest: BTreeMap<(usize, TreeId), u64>,
    sequences: FxHashMap<TreeId, Usage>,
    /// The ranks whose draws may have stopped waiting.
    stirred: BTreeSet<u64>,
}

struct Drawer {
    transaction: TransactionId,
    rows: RowTags,
    /// The sequences that it has asked for, and how often it has had values of each.
    sequences: SmallVec<[(TreeId, u32); 2]>,
    repeats: Option<TreeId>,
    wish: Option<Wish>,
    /// What was drawn for it while it had no call here.
    ready: Option<(TreeId, Dispensed)>,
}

struct Wish {
    draw: Draw,
    /// None once its shard has been told to ask again.
    ticket: Option<Ticket>,
    rounds: u32,
}

struct Usage {
    /// A bit for each of its last users, which is set if that drew twice. At first, a single user decides.
    repeaters: u32,
    repeated_at: Option<Moment>,
    /// When it was last asked for after another sequence.
    followed_at: Option<Moment>,
}

impl Usage {
    const UNKNOWN: Usage =
        Usage { repeaters: !(u32::MAX >> LEAST_REPEATERS), repeated_at: None, followed_at: None };

    fn is_drawn_twice(&self, now: Moment) -> bool {
        self.repeaters.count_ones() >= LEAST_REPEATERS
            && self.repeated_at.is_none_or(|it| now - it < MEMORY)
    }

    fn follows_others(&self, now: Moment) -> bool {
        self.followed_at.is_some_and(|it| now - it < MEMORY)
    }
}

/// A draw that need wait no longer. It is to be [settled](DrawsInRank::settle) unless it is overtaken.
pub struct Turn {
    pub rank: u64,
    pub transaction: TransactionId,
    pub draw: Draw,
    pub ticket: Option<Ticket>,
    pub is_overtaken: bool,
}

impl Drawer {
    fn has_drawn(&self, sequence: TreeId) -> bool {
        self.sequences.iter().any(|&(it, draws)| it == sequence && draws > 0)
    }

    fn lines(&self) -> impl Iterator<Item = Line> {
        let kinds = || self.sequences.iter().map(|it| Some(it.0)).chain([None]);
        self.rows.iter().flat_map(move |row| kinds().map(|kind| (row.index(), kind)))
    }
}

impl DrawsInRank {
    pub fn join(&mut self, rank: u64, transaction: TransactionId, rows: RowTags) {
        let sequences = SmallVec::new();
        let drawer =
            Drawer { transaction, rows, sequences, repeats: None, wish: None, ready: None };
        self.lines.extend(drawer.lines().map(|line| (line, rank)));
        self.drawers.insert(rank, drawer);
    }

    /// What was drawn for it after [`Self::take_ticket`].
    pub fn take_ready(&mut self, rank: u64, sequence: TreeId) -> Option<Dispensed> {
        let (of, dispensed) = self.drawers.get_mut(&rank)?.ready.take()?;
        (of == sequence).then_some(dispensed)
    }

    /// Says whether the rank may still draw at all.
    pub fn ask(&mut self, rank: u64, draw: Draw, ticket: Ticket, now: Moment) -> bool {
        let Some(drawer) = self.drawers.get_mut(&rank) else { return false };
        let sequence = draw.sequence;
        let usage = self.sequences.entry(sequence).or_insert(Usage::UNKNOWN);
        if drawer.has_drawn(sequence) {
            (drawer.repeats, usage.repeated_at) = (Some(sequence), Some(now));
        } else if drawer.sequences.iter().all(|it| it.0 != sequence) {
            if !drawer.sequences.is_empty() {
                usage.followed_at = Some(now);
            }
            drawer.sequences.push((sequence, 0));
            self.lines.extend(drawer.rows.iter().map(|it| ((it.index(), Some(sequence)), rank)));
        }
        drawer.wish = Some(Wish { draw, ticket: Some(ticket), rounds: 0 });
        self.stirred.insert(rank);
        true
    }

    /// Of a draw that waits. It keeps its place.
    pub fn take_ticket(&mut self, rank: u64) -> Option<Ticket> {
        self.drawers.get_mut(&rank)?.wish.as_mut()?.ticket.take()
    }

    pub fn next_turn(&mut self, now: Moment) -> Option<Turn> {
        while let Some(rank) = self.stirred.pop_first() {
            if self.blockers(rank, now).next().is_some() {
                mark!(draw_waits_for_an_earlier_rank);
                continue;
            }
            let Some(drawer) = self.drawers.get_mut(&rank) else { continue };
            let Some(Wish { draw, ticket, .. }) = drawer.wish.take() else { continue };
            let newest = |row: &RowTag| self.newest.get(&(row.index(), draw.sequence));
            let is_overtaken = drawer.rows.iter().filter_map(newest).any(|&it| it > rank);
            return Some(Turn {
                rank,
                transaction: drawer.transaction,
                draw,
                ticket,
                is_overtaken,
            });
        }
        None
    }

    pub fn settle(&mut self, turn: &Turn, dispensed: Dispensed) {
        let (rank, sequence) = (turn.rank, turn.draw.sequence);
        let drawer = self.drawers.get_mut(&rank).expect("it has its turn");
        drawer.ready = turn.ticket.is_none().then_some((sequence, dispensed));
        if dispensed.values.count > 0 {
            drawer.sequences.iter_mut().filter(|it| it.0 == sequence).for_each(|it| it.1 += 1);
            self.newest.extend(drawer.rows.iter().map(|it| ((it.index(), sequence), rank)));
            self.stirred.extend(drawer.lines().filter_map(|line| after(&self.lines, line, rank)));
        }
    }

    /// For the newest rank, which has made all its draws at once.
    pub fn note_unheard(&mut self, rank: u64, rows: &[RowTag], sequence: TreeId) {
        let rows = rows.iter().map(|it| it.index());
        let shared = rows.filter(|&row| after(&self.lines, (row, None), 0).is_some());
        self.newest.extend(shared.map(|row| ((row, sequence), rank)));
    }

    /// For a rank that will draw no more.
    pub fn leave(&mut self, rank: u64, commits: bool) {
        let Some(drawer) = self.drawers.remove(&rank) else { return };
        for line @ (row, sequence) in drawer.lines() {
            self.lines.remove(&(line, rank));
            self.stirred.extend(after(&self.lines, line, rank));
            if sequence.is_none() && after(&self.lines, line, 0).is_none() {
                let of_row = (row, TreeId(0))..(row + 1, TreeId(0));
                self.newest.extract_if(of_row, |_, _| true).for_each(drop);
            }
        }
        for (sequence, draws) in drawer.sequences {
            let repeats = draws > 1 || drawer.repeats == Some(sequence);
            if let Some(usage) = self.sequences.get_mut(&sequence).filter(|_| commits || repeats) {
                usage.repeaters = usage.repeaters << 1 | u32::from(repeats);
            }
        }
    }

    /// For the end of the epoch, after which each asks again.
    pub fn forget_wishes(&mut self) {
        self.drawers.values_mut().for_each(|it| it.wish = None);
    }

    /// To be called in each round. Time alone may end one of these waits.
    pub fn waits(&mut self, now: Moment) -> Vec<Wait> {
        let mut waiting = Vec::new();
        for (&rank, drawer) in &mut self.drawers {
            if let Some(wish) = &mut drawer.wish {
                wish.rounds += 1;
                self.stirred.insert(rank);
                waiting.extend(wish.ticket.map(|it| (rank, drawer.transaction, it, wish.rounds)));
            }
        }
        waiting.sort_unstable_by_key(|it| it.0);
        let waits_of = |(rank, waiter, ticket, age)| {
            let wait = move |it: &Drawer| {
                let blocker = it.transaction;
                Wait { waiter, ticket, blocker, age, behind: None, is_for_booking: false }
            };
            self.blockers(rank, now).map(wait)
        };
        waiting.into_iter().flat_map(waits_of).collect()
    }

    /// Only the last before it on each line, since that one has waited for the others.
    fn blockers(&self, rank: u64, now: Moment) -> impl Iterator<Item = &Drawer> {
        let wishing = self.drawers.get(&rank).and_then(|it| Some((it, it.wish.as_ref()?.draw)));
        wishing.into_iter().flat_map(move |(drawer, Draw { sequence, .. })| {
            let usage = &self.sequences[&sequence];
            let awaits_all = drawer.sequences.len() > 1 || usage.follows_others(now);
            let kinds = [Some(sequence)].into_iter().chain(awaits_all.then_some(None));
            let lines = kinds.flat_map(|kind| drawer.rows.iter().map(move |it| (it.index(), kind)));
            let last = move |line| self.lines.range((line, 0)..(line, rank)).next_back();
            lines.filter_map(last).map(|it| &self.drawers[&it.1]).filter(move |it| {
                !it.has_drawn(sequence) || it.repeats == Some(sequence) || usage.is_drawn_twice(now)
            })
        })
    }
}

fn after(lines: &BTreeSet<(Line, u64)>, line: Line, rank: u64) -> Option<u64> {
    Some(lines.range((Excluded((line, rank)), Included((line, u64::MAX)))).next()?.1)
}

#[cfg(test)]
mod tests {
    use tidepool_base::{Incarnation, Key};
    use tidepool_protocol::{RowKey, Values};

    use super::*;

    const FIRST: TreeId = TreeId(3000);
    const SECOND: TreeId = TreeId(3001);

    fn join(draws: &mut DrawsInRank, rank: u64, row: i64) {
        let row = RowTag::of(&RowKey { tree: TreeId(2000), key: Key::of_integer(row) });
        draws.join(
            rank,
            TransactionId { node: Incarnation(1), number: rank },
            [row].as_slice().into(),
        );
    }

    /// The ranks that are served, and negated those that are overtaken.
    fn turns(draws: &mut DrawsInRank, now: Moment) -> Vec<i64> {
        let values = Values { next: 1, step: 1, count: 1 };
        let serve = || {
            let turn = draws.next_turn(now)?;
            if turn.is_overtaken {
                return Some(-(turn.rank as i64));
            }
            draws.settle(&turn, Dispensed { values, ..Dispensed::NOTHING });
            Some(turn.rank as i64)
        };
        std::iter::from_fn(serve).collect()
    }

    fn ask(draws: &mut DrawsInRank, rank: u64, sequence: TreeId) -> Vec<i64> {
        assert!(draws.ask(rank, Draw { sequence, most: 1 }, Ticket(1), Moment::ZERO));
        turns(draws, Moment::ZERO)
    }

    fn commit(draws: &mut DrawsInRank, rank: u64) -> Vec<i64> {
        draws.leave(rank, true);
        turns(draws, Moment::ZERO)
    }

    /// Ranks 2 to 5 on one row, which have drawn from a sequence that is known to be drawn from once.
    fn four_drawers() -> DrawsInRank {
        let mut draws = DrawsInRank::default();
        for rank in 1..=5 {
            join(&mut draws, rank, 1);
            assert_eq!(ask(&mut draws, rank, FIRST), &[1][..usize::from(rank == 1)]);
        }
        assert_eq!(commit(&mut draws, 1), [2, 3, 4, 5]);
        draws
    }

    #[test]
    fn a_draw_from_another_sequence_waits_only_for_the_earlier_ranks_of_its_rows() {
        let draws = &mut four_drawers();
        join(draws, 6, 2);
        assert_eq!((ask(draws, 6, SECOND), commit(draws, 6)), (vec![6], vec![]));
        assert_eq!([ask(draws, 5, SECOND), ask(draws, 4, SECOND)], [[]; 2]);
        let blockers = draws.waits(Moment::ZERO).into_iter().map(|it| it.blocker.number);
        assert_eq!(BTreeSet::from_iter(blockers), [3, 4].into());
        assert_eq!(ask(draws, 2, SECOND), [2]);
        assert_eq!(commit(draws, 3), [4, 5]);
        [2, 4, 5].into_iter().for_each(|rank| draws.leave(rank, false));
        assert!(draws.lines.is_empty() && draws.newest.is_empty());
    }

    #[test]
    fn a_second_value_is_refused_behind_a_later_rank_and_many_make_the_next_wait_for_a_while() {
        let draws = &mut four_drawers();
        for rank in 2..=5 {
            assert_eq!(ask(draws, rank, FIRST), [rank as i64 * if rank < 5 { -1 } else { 1 }]);
            draws.leave(rank, false);
        }
        [6, 7].into_iter().for_each(|rank| join(draws, rank, 1));
        assert_eq!((ask(draws, 6, FIRST), ask(draws, 7, FIRST)), (vec![6], vec![]));
        draws.waits(Moment::ZERO + MEMORY);
        assert_eq!(turns(draws, Moment::ZERO + MEMORY), [7]);
    }

    #[test]
    fn an_unheard_rank_overtakes_too() {
        let draws = &mut four_drawers();
        let rows = draws.drawers[&2].rows.clone();
        draws.note_unheard(6, &rows, SECOND);
        assert_eq!(ask(draws, 2, SECOND), [-2]);
    }
}
