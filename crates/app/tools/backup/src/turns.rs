//! Cutting segments into a standby's turns, which many nodes work on at once.
//!
//! Most of a turn's work is locking its rows and installing them. So each goes to another node, and locks ahead, while the turns
//! before it are still under way. It commits only right after the one before, so readers see what they would if the turns went one by one.
//!
//! **Invariant:** a turn locks ahead no key that an unfinished earlier turn writes. So none waits for a later one, and each
//! increment is reserved on the row that it will be added to.

use std::collections::{BTreeSet, HashMap};
use std::hash::BuildHasher;

use rustc_hash::FxBuildHasher;
use tidepool_base::{Change, Row, TreeId};
use tidepool_catalog::{LiveTrees, TRANSACTION_NUMBERS, garbage_entry};
use tidepool_server::{Overlap, Turn};
use tidepool_txn::RowKey;

use crate::Error;
use crate::archive::{File, Segment, Series};
use crate::changes::{Changes, size_bytes};
use crate::history::Note;
use crate::large::intent_of;
use crate::target::{Position, Stage, State};

pub(crate) const TURNS_AT_ONCE: usize = 4;
const BYTES_PER_TURN: usize = 4 << 20;

/// Where a standby is after some turn.
#[derive(Clone)]
pub(crate) struct Cursor {
    pub turn: u64,
    pub position: Position,
    pub trees: LiveTrees,
}

impl Cursor {
    pub fn check_next(&self, segment: &Segment, series: &Series) -> Result<(), Error> {
        let Position { next_segment, through, .. } = self.position;
        match (segment.after..=segment.through).contains(&through) {
            true => Ok(()),
            false => Err(series.damaged(File::Log(next_segment), "does not follow the one before")),
        }
    }
}

pub(crate) struct Schedule {
    /// The turns of each wave may overlap. The next wave begins when all have ended.
    pub waves: Vec<Vec<Turn>>,
    pub end: Cursor,
    /// Names the last wave.
    wave: u64,
    /// Whether the last wave takes no more.
    is_closed: bool,
    /// By a key's hash, the last turn that writes it.
    writers: HashMap<u64, u64, FxBuildHasher>,
}

/// Leaves a tree to the cluster's own garbage collector.
pub(crate) fn garbage(tree: TreeId) -> (RowKey, Change) {
    (garbage_entry(tree), Change::Put(Row::new()))
}

impl Schedule {
    pub fn new(start: Cursor) -> Schedule {
        Schedule {
            waves: Vec::new(),
            end: start,
            wave: 0,
            is_closed: true,
            writers: HashMap::default(),
        }
    }

    /// Whether the wait at its end, when ever fewer turns are under way, would matter little.
    pub fn is_long(&self) -> bool {
        self.waves.iter().map(Vec::len).sum::<usize>() >= 5 * TURNS_AT_ONCE
    }

    pub fn with(self, segment: Segment, series: &Series) -> Result<Schedule, Error> {
        let (number, applied) = (self.end.position.next_segment, self.end.position.through);
        self.end.check_next(&segment, series)?;
        let mut it = self;
        it.writers.reserve(segment.writes.len());
        let position = &mut it.end.position;
        position.until = segment.until;
        position.newest_incarnation = position.newest_incarnation.max(segment.newest_incarnation);
        let mut writes = segment.writes.into_iter().filter(|write| write.0 > applied).peekable();
        let (mut changes, mut dead, mut commit) = (Changes::default(), Vec::new(), Vec::new());
        let mut follows_outcome = false;
        while let Some(&(timestamp, ..)) = writes.peek() {
            let of_commit = std::iter::from_fn(|| writes.next_if(|write| write.0 == timestamp));
            commit.extend(of_commit.map(|(_, row, change)| (row, change)));
            // A large commit goes alone: beside others it might not fit into a record.
            let bytes: usize = commit.iter().map(|(row, change)| size_bytes(row, change)).sum();
            // So does an outcome: its intents must be in their pages before, and their rows must be older than the next.
            let is_outcome = commit.iter().any(|(row, _)| row.tree == TreeId::OUTCOMES);
            let must_wait = std::mem::replace(&mut follows_outcome, is_outcome)
                || is_outcome
                || changes.added_bytes + bytes > BYTES_PER_TURN
                || !commit.iter().all(|(row, change)| changes.has_room_for(row, change));
            if changes.added_bytes > 0 && must_wait {
                it.add_turn(std::mem::take(&mut changes), std::mem::take(&mut dead), segment.note);
            }
            let freed = it.end.trees.follow(commit.iter().map(|(row, change)| (row, change)));
            dead.extend(freed.map_err(Error::of_catalog)?);
            for (row, change) in
                commit.drain(..).filter(|write| it.end.trees.keeps(&write.0, &write.1))
            {
                changes.add(row, change).map_err(|error| error.in_segment(series, number))?;
            }
            it.end.position.through = timestamp;
        }
        (it.end.position.through, it.end.position.time) = (segment.through, segment.time);
        it.end.position.next_segment += 1;
        it.add_turn(changes, dead, segment.note);
        Ok(it)
    }

    fn add_turn(&mut self, changes: Changes, dead: Vec<TreeId>, note: Option<Note>) {
        let Cursor { turn: number, position, trees } = &mut self.end;
        position.listed.clone_from(&trees.listed);
        *number += 1;
        let kept = changes.by_key.into_iter().filter(|(row, _)| trees.is_kept(row.tree));
        let mut changes =
            Vec::from_iter(kept.chain(BTreeSet::from_iter(dead).into_iter().map(garbage)));

        // Definitions, intents and outcomes bear on other keys than their own.
        let goes_alone = changes.iter().any(|(row, change)| {
            row.tree < TreeId::FIRST_UNRESERVED && row.tree != TRANSACTION_NUMBERS
                || intent_of(change).is_some()
        });
        let is_first = std::mem::replace(&mut self.is_closed, goes_alone) || goes_alone;
        if is_first {
            self.waves.push(Vec::new());
            self.wave = rand::random();
        }
        // A load's rows are left to the commit too, which claims whole gaps for them.
        let is_late = |(row, _): &mut (RowKey, Change)| {
            let last = self.writers.insert(FxBuildHasher.hash_one(&*row), *number);
            last.is_some_and(|last| *number - last < TURNS_AT_ONCE as u64)
                || !trees.is_named(row.tree)
        };
        let mut late = Vec::from_iter(changes.extract_if(.., is_late));
        let overlap = Overlap { wave: self.wave, ahead: (!is_first).then_some(changes.len()) };
        changes.append(&mut late);
        changes.extend(note.map(|note| note.kept_at(position)));
        let state = State { turn: *number, stage: Stage::Following(position.clone()) };
        self.waves
            .last_mut()
            .expect("one has been begun")
            .push(Turn { overlap, ..state.into_turn(changes) });
    }
}
