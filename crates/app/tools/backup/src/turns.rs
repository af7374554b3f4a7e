//! Cutting segments into a standby's turns, which many nodes work on at once.
//!
//! Most of a turn's work is locking its rows and installing them. So each goes to another node, and locks ahead (`overlap.rs`), while the turns
//! before it are still under way. It commits only right after the one before, so readers see what they would if the turns went one by one.

use std::collections::BTreeSet;

use tidepool_base::{Change, Row, TreeId};
use tidepool_catalog::{TRANSACTION_NUMBERS, garbage_entry};
use tidepool_server::{Overlap, Turn};
use tidepool_txn::RowKey;

use crate::Error;
use crate::archive::{File, Segment, Series};
use crate::changes::{Draft, Senseless, size_bytes, writes_intent};
use crate::overlap::Overlaps;
use crate::target::{Position, Stage, State};
use crate::trees::Trees;

const BYTES_PER_TURN: usize = 4 << 20;

/// Where a standby is after some turn.
#[derive(Clone)]
pub(crate) struct Cursor {
    pub turn: u64,
    pub position: Position,
    trees: Trees,
    /// Names that turn's wave, unless it takes no more.
    wave: Option<u64>,
    overlaps: Overlaps,
}

impl Cursor {
    pub fn new(turn: u64, position: Position, trees: Trees) -> Cursor {
        Cursor { turn, position, trees, wave: None, overlaps: Overlaps::default() }
    }
}

pub(crate) struct Schedule {
    /// The turns of each may overlap. The next begins when all have ended.
    pub groups: Vec<Vec<Turn>>,
    pub end: Cursor,
}

/// Leaves a tree to the cluster's own garbage collector.
pub(crate) fn garbage(tree: TreeId) -> (RowKey, Change) {
    (garbage_entry(tree), Change::Put(Row::new()))
}

impl Schedule {
    pub fn new(start: Cursor) -> Schedule {
        Schedule { groups: Vec::new(), end: start }
    }

    pub fn turns(&self) -> usize {
        self.groups.iter().map(Vec::len).sum()
    }

    pub fn with(self, segment: Segment, series: &Series) -> Result<Schedule, Error> {
        let (number, applied) = (self.end.position.next_segment, self.end.position.through);
        if !(segment.after..=segment.through).contains(&applied) {
            return Err(series.damaged(File::Log(number), "does not follow the one before"));
        }
        let mut it = self;
        let damaged = |error: Senseless| error.in_segment(series, number);
        let position = &mut it.end.position;
        position.until = segment.until;
        position.newest_incarnation = position.newest_incarnation.max(segment.newest_incarnation);
        let mut writes = segment.writes.into_iter().filter(|write| write.0 > applied).peekable();
        let (mut draft, mut dead, mut commit) = (Draft::default(), Vec::new(), Vec::new());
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
                || draft.bytes + bytes > BYTES_PER_TURN
                || !commit.iter().all(|(row, change)| draft.has_room_for(row, change));
            if draft.bytes > 0 && must_wait {
                it.add_turn(draft.take_net().map_err(damaged)?, std::mem::take(&mut dead));
            }
            dead.extend(it.end.trees.follow(commit.iter().map(|(row, change)| (row, change)))?);
            for (row, change) in
                commit.drain(..).filter(|write| it.end.trees.keeps(&write.0, &write.1))
            {
                draft.add(row, change);
            }
            it.end.position.through = timestamp;
        }
        (it.end.position.through, it.end.position.time) = (segment.through, segment.time);
        it.end.position.next_segment += 1;
        it.add_turn(draft.take_net().map_err(damaged)?, dead);
        Ok(it)
    }

    /// No turn of the next begins before all of its own have ended.
    pub fn finished(mut self) -> Schedule {
        self.end.overlaps.forget_locks();
        self
    }

    fn add_turn(&mut self, mut changes: Vec<(RowKey, Change)>, dead: Vec<TreeId>) {
        let Cursor { turn: number, position, trees, wave, overlaps } = &mut self.end;
        position.listed.clone_from(&trees.listed);
        *number += 1;
        changes.retain(|(row, _)| trees.is_kept(row.tree));
        changes.extend(BTreeSet::from_iter(dead).into_iter().map(garbage));

        // Definitions, intents and outcomes bear on other keys than their own.
        let goes_alone = changes.iter().any(|(row, change)| {
            row.tree < TreeId::FIRST_UNRESERVED && row.tree != TRANSACTION_NUMBERS
                || writes_intent(change)
        });
        // So does a wave's first, whose claims the locks of the next would get in the way of.
        let overlap = match wave.filter(|_| !goes_alone) {
            Some(wave) => {
                let ahead;
                (changes, ahead) = overlaps.arrange(*number, changes, |tree| trees.is_named(tree));
                Overlap { wave, ahead: Some(ahead) }
            }
            None => {
                overlaps.forget_locks();
                Overlap { wave: rand::random(), ahead: None }
            }
        };
        *wave = (!goes_alone).then_some(overlap.wave);
        let state = State { turn: *number, stage: Stage::Following(position.clone()) };
        let turn = Turn { overlap, ..state.into_turn(changes) };
        match self.groups.last_mut() {
            Some(last) if last[0].overlap.ahead.and(turn.overlap.ahead).is_some() => {
                last.push(turn)
            }
            _ => self.groups.push(vec![turn]),
        }
    }
}
