//! Cutting segments into a standby's turns, which many nodes work on at once.
//!
//! Most of a turn's work is locking its rows and installing them. So each goes to another node, and locks ahead, while the turns
//! before it are still under way. It commits only right after the one before, so readers see what they would if the turns went one by one.
//! `hazards.rs` says what it may lock ahead.

use std::collections::BTreeSet;

use tidepool_base::{Change, Row, TreeId};
use tidepool_catalog::{LiveTrees, TRANSACTION_NUMBERS, garbage_entry};
use tidepool_server::{Overlap, Turn, side_by_side};
use tidepool_txn::RowKey;

use crate::Error;
use crate::archive::{File, Segment, Series};
use crate::changes::{Changes, Senseless, size_bytes};
use crate::hazards::{Hazards, Trace};
use crate::history::Note;
use crate::large::intent_of;
use crate::target::{Position, Stage, State};

pub(crate) const TURNS_AT_ONCE: usize = 4;
/// Larger ones merge more and wait less, but hold up their shard for longer.
const BYTES_PER_TURN: usize = 8 << 20;

/// Where a standby is after some turn.
#[derive(Clone)]
pub(crate) struct Cursor {
    pub turn: u64,
    pub position: Position,
    pub trees: LiveTrees,
}

impl Cursor {
    fn after_turn(&mut self) -> Cursor {
        self.turn += 1;
        self.position.listed.clone_from(&self.trees.listed);
        self.clone()
    }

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
    /// The segment after its end, if that has been read meanwhile.
    pub spare: Option<Segment>,
    /// Names the last wave, if that takes more turns.
    open_wave: Option<u64>,
    hazards: Hazards,
}

/// The commits of one turn, yet to be merged.
#[derive(Default)]
struct Draft {
    merged: Changes,
    /// These come after those.
    unmerged: Vec<(RowKey, Change)>,
    bytes: usize,
    has_intents: bool,
    /// The trees that its commits have freed.
    dead: BTreeSet<TreeId>,
}

/// A turn's net changes, in the order of their keys.
struct Net {
    changes: Vec<(RowKey, Change)>,
    traces: Vec<Trace>,
    goes_alone: bool,
}

/// Leaves a tree to the cluster's own garbage collector.
pub(crate) fn garbage(tree: TreeId) -> (RowKey, Change) {
    (garbage_entry(tree), Change::Put(Row::new()))
}

impl Draft {
    fn merge(&mut self) -> Result<(), Senseless> {
        self.unmerged.drain(..).try_for_each(|(row, change)| self.merged.add(row, change))
    }

    /// Only intents call for a look at the keys.
    fn has_room_for(&mut self, commit: &[(RowKey, Change)]) -> Result<bool, Senseless> {
        if !self.has_intents && !has_intents(commit) {
            return Ok(true);
        }
        self.merge()?;
        Ok(commit.iter().all(|(row, change)| self.merged.has_room_for(row, change)))
    }

    fn into_net(mut self, trees: &LiveTrees) -> Result<Net, Senseless> {
        let mut changes = Vec::with_capacity(self.unmerged.len());
        self.merge()?;
        let kept = self.merged.by_key.into_iter().filter(|(row, _)| trees.is_kept(row.tree));
        changes.extend(kept.chain(self.dead.into_iter().map(garbage)));
        // Definitions, intents and outcomes bear on other keys than their own.
        let is_reserved = |tree| tree < TreeId::FIRST_UNRESERVED && tree != TRANSACTION_NUMBERS;
        let goes_alone = has_intents(&changes) || changes.iter().any(|it| is_reserved(it.0.tree));
        Ok(Net { traces: changes.iter().map(Trace::of).collect(), changes, goes_alone })
    }
}

fn has_intents(changes: &[(RowKey, Change)]) -> bool {
    changes.iter().any(|(_, change)| intent_of(change).is_some())
}

impl Schedule {
    pub fn new(start: Cursor) -> Schedule {
        let hazards = Hazards::default();
        Schedule { waves: Vec::new(), end: start, spare: None, open_wave: None, hazards }
    }

    pub fn followed_by(self, spare: Segment) -> Schedule {
        Schedule { spare: Some(spare), ..self }
    }

    /// Whether the wait at its end, when ever fewer turns are under way, would matter little.
    pub fn is_long(&self) -> bool {
        self.waves.iter().map(Vec::len).sum::<usize>() >= 5 * TURNS_AT_ONCE
    }

    pub fn with(mut self, segment: Segment, series: &Series) -> Result<Schedule, Error> {
        let (number, note) = (self.end.position.next_segment, segment.note);
        let senseless = |error: Senseless| error.in_segment(series, number);
        self.end.check_next(&segment, series)?;
        let drafts = self.cut(segment, &senseless)?;
        let nets = side_by_side(drafts, |(draft, end)| (draft.into_net(&end.trees), end));
        for (net, end) in nets {
            self.add_turn(net.map_err(senseless)?, end, note);
        }
        Ok(self)
    }

    /// Moves its end past the segment. Returns each turn's commits, and where they lead.
    fn cut(
        &mut self,
        segment: Segment,
        senseless: &impl Fn(Senseless) -> Error,
    ) -> Result<Vec<(Draft, Cursor)>, Error> {
        let (applied, end) = (self.end.position.through, &mut self.end);
        end.position.until = segment.until;
        end.position.newest_incarnation =
            end.position.newest_incarnation.max(segment.newest_incarnation);
        let mut writes = segment.writes.into_iter().filter(|write| write.0 > applied).peekable();
        let (mut drafts, mut draft, mut commit) = (Vec::new(), Draft::default(), Vec::new());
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
                || !draft.has_room_for(&commit).map_err(senseless)?;
            if draft.bytes > 0 && must_wait {
                drafts.push((std::mem::take(&mut draft), end.after_turn()));
            }
            let freed = end.trees.follow(commit.iter().map(|(row, change)| (row, change)));
            draft.dead.extend(freed.map_err(Error::of_catalog)?);
            commit.retain(|(row, change)| end.trees.keeps(row, change));
            draft.bytes +=
                commit.iter().map(|(row, change)| size_bytes(row, change)).sum::<usize>();
            draft.has_intents |= has_intents(&commit);
            draft.unmerged.append(&mut commit);
            end.position.through = timestamp;
        }
        (end.position.through, end.position.time) = (segment.through, segment.time);
        end.position.next_segment += 1;
        drafts.push((draft, end.after_turn()));
        Ok(drafts)
    }

    fn add_turn(&mut self, net: Net, end: Cursor, note: Option<Note>) {
        let (Net { mut changes, traces, goes_alone }, Cursor { turn, position, trees }) =
            (net, end);
        let continued = self.open_wave.filter(|_| !goes_alone);
        let wave = continued.unwrap_or_else(rand::random);
        self.open_wave = (!goes_alone).then_some(wave);
        if continued.is_none() || self.waves.is_empty() {
            self.waves.push(Vec::new());
        }
        let ahead = self.hazards.put_late_ones_last(turn, &mut changes, &traces, &trees);
        changes.extend(note.map(|note| note.kept_at(&position)));
        let overlap = Overlap { wave, ahead: continued.map(|_| ahead) };
        let state = State { turn, stage: Stage::Following(position) };
        let turns = self.waves.last_mut().expect("one has been begun");
        turns.push(Turn { overlap, ..state.into_turn(changes) });
    }
}
