//! Turning a *window* of commits into records: as many as one reading of their incremented rows serves.
//!
//! Each such row is read once, as of just before the first commit, and the writes are then made to that copy in turn.
//! The next windows' rows are on their way meanwhile.
//!
//! A commit whose rows don't fit in memory is gone through twice: for its width, which comes first in the stream, and for its records.

use std::borrow::Cow;
use std::collections::VecDeque;

use rustc_hash::{FxHashMap, FxHashSet};
use tidepool_base::{Change, Row, Timestamp, TreeId, is_intent};
use tidepool_catalog::OBJECTS;
use tidepool_txn::intent::{Step, Undone};
use tidepool_txn::{EventBlock, RowKey};
use tidepool_types::Result;

use super::{Capture, Cluster, LoggedChange, MOST_UNSTORED_BYTES, commits_in};
use crate::event::{Descriptions, Event, edited};
use crate::record::Record;

const MOST_EVENTS: usize = 1 << 15;
const MOST_BYTES: usize = 16 << 20;
/// Busy shards take longer to answer than one window takes to work through.
const WINDOWS_AT_ONCE: usize = 3;

struct Commit<'a> {
    writes: &'a [LoggedChange],
    /// But for those that were spilled.
    events: Vec<Event>,
}

/// Incremented rows, as they are before the next commit.
#[derive(Default)]
struct Copies<'a> {
    rows: FxHashMap<RowKey, Option<Cow<'a, Row>>>,
    read_bytes: usize,
}

impl Capture {
    /// Takes in those of the first commits that are recorded, and returns how many writes they have.
    pub(super) async fn take_recorded(
        &mut self,
        cluster: &impl Cluster,
        writes: &[LoggedChange],
    ) -> Result<usize> {
        let count = commits_in(writes).take_while(|it| self.is_recorded(it)).map(<[_]>::len).sum();
        let (mut rest, mut windows) = (&writes[..count], VecDeque::new());
        loop {
            while windows.len() < WINDOWS_AT_ONCE && !rest.is_empty() {
                let before = rest[0].0.previous();
                let commits = first_window(&mut rest)?;
                let events = &mut commits.iter().flat_map(|it| &it.events);
                let reading = Copies::default().ask(cluster, events, before);
                windows.push_back((commits, reading));
            }
            let Some((commits, reading)) = windows.pop_front() else { return Ok(count) };
            let (mut commits, mut copies) = (commits.into_iter(), Copies::default());
            copies.keep(reading.await?);
            while let Some(mut commit) = commits.next() {
                let width = copies.measure(cluster, &mut commit, commits.as_slice()).await?;
                self.take_commit(cluster, &commit, width, &mut copies).await?;
                copies.pass(&commit)?;
                if self.output.unstored_bytes() > MOST_UNSTORED_BYTES {
                    self.output.store(cluster, commit.writes[0].0).await?;
                }
            }
        }
    }

    async fn take_commit(
        &mut self,
        cluster: &impl Cluster,
        commit: &Commit<'_>,
        events_width: u64,
        copies: &mut Copies<'_>,
    ) -> Result<()> {
        self.tables.follow(commit.writes, &[])?;
        for (key, block) in blocks_in(commit.writes) {
            if let Some((first, writer)) = EventBlock::spilled_at(key) {
                self.output.add_block(cluster, writer, first, block)?;
            }
        }
        let ended = self.output.take_ended_spill(commit.writes);
        let (recording, spilled_bytes) = ended
            .as_ref()
            .and_then(|(spill, undone)| {
                let part =
                    spill.parts.get(&TreeId::EVENTS).filter(|_| *undone != Undone::everything())?;
                Some((Record::Recording { tree: spill.tree, undone: undone.clone() }, part.bytes))
            })
            .unzip();
        // What a large transaction has left for its commit are increments, from before it dealt out any steps to workers.
        let play_before = |number: usize| {
            let played = commit.events[..number].last().map_or(0, |event| event.step);
            spilled_bytes.map(|width| match commit.events.get(number) {
                Some(event) => Record::Play { below: event.step, width: event.step - played },
                None => Record::Play { below: Step::MAX, width },
            })
        };
        let count = commit.events.len();
        if count > 0 || recording.is_some() {
            let plays = (0..=count).filter_map(play_before).map(|play| play.width());
            let width =
                events_width + recording.iter().map(Record::width).chain(plays).sum::<u64>();
            self.output.begin(commit.writes[0].0, cluster.now(), width);
            recording.into_iter().chain(play_before(0)).for_each(|it| self.output.add(it));
            for (number, event) in commit.events.iter().enumerate() {
                let update = copies.resolve(cluster, commit, number, &[]).await?;
                self.output.add(update.as_ref().unwrap_or(event).to_record()?);
                play_before(number + 1).into_iter().for_each(|it| self.output.add(it));
                self.output.make_room(cluster).await?;
            }
            self.output.add(Record::Commit);
        }
        if let Some((spill, _)) = ended {
            self.output.finish_spill(spill, spilled_bytes.is_some());
        }
        Ok(())
    }
}

/// Takes it off `rest`.
fn first_window<'a>(rest: &mut &'a [LoggedChange]) -> Result<Vec<Commit<'a>>> {
    let (mut commits, mut count, mut bytes) = (Vec::new(), 0, 0);
    let mut tables = Descriptions::default();
    for writes in commits_in(rest) {
        let mut events = Vec::new();
        for (_, block) in blocks_in(writes).filter(|it| EventBlock::spilled_at(it.0).is_none()) {
            Event::decode(block, &mut tables, &mut events)?;
            bytes += EventBlock::from_row(block).map_or(0, |block| block.length);
        }
        count += events.len().max(1);
        commits.push(Commit { writes, events });
        *rest = &rest[writes.len()..];
        // One that changes definitions, or makes intents count, changes rows in a way that its writes don't show.
        let is_last = writes.iter().any(|it| [OBJECTS, TreeId::OUTCOMES].contains(&it.1.tree));
        if is_last || count >= MOST_EVENTS || bytes >= MOST_BYTES {
            break;
        }
    }
    Ok(commits)
}

/// With their keys.
fn blocks_in(writes: &[LoggedChange]) -> impl Iterator<Item = (&[u8], &Row)> {
    writes.iter().filter_map(|(_, at, change)| match change {
        Change::Put(block) if at.tree == TreeId::EVENTS => Some((&at.key[..], block)),
        _ => None,
    })
}

impl<'a> Copies<'a> {
    /// The width of the commit's events. Its first increments keep their rows.
    async fn measure(
        &mut self,
        cluster: &impl Cluster,
        commit: &mut Commit<'_>,
        later: &[Commit<'_>],
    ) -> Result<u64> {
        let mut width = 0;
        for number in 0..commit.events.len() {
            let update = self.resolve(cluster, commit, number, later).await?;
            width += update.as_ref().unwrap_or(&commit.events[number]).to_record()?.width();
            if let Some(update) = update.filter(|_| width <= MOST_BYTES as u64) {
                commit.events[number] = update;
            }
        }
        Ok(width)
    }

    /// The update that one of the commit's events stands for, if that is an increment.
    async fn resolve(
        &mut self,
        cluster: &impl Cluster,
        commit: &Commit<'_>,
        number: usize,
        later: &[Commit<'_>],
    ) -> Result<Option<Event>> {
        let Some(at) = commit.events[number].awaited_row() else { return Ok(None) };
        if !self.rows.contains_key(at) {
            let later = later.iter().flat_map(|it| &it.events);
            let rest = &mut commit.events[number..].iter().chain(later);
            if self.read_bytes > MOST_BYTES {
                *self = Copies::default();
            }
            self.keep(self.ask(cluster, rest, commit.writes[0].0.previous()).await?);
        }
        commit.events[number].resolved(self.rows[at].as_deref().map(|row| &row[..])).map(Some)
    }

    fn pass(&mut self, commit: &Commit<'a>) -> Result<()> {
        for (_, at, change) in commit.writes {
            let Some(row) = self.rows.get_mut(at) else { continue };
            match change {
                Change::Put(new) if is_intent(new) => {}
                Change::Put(new) => *row = Some(Cow::Borrowed(new)),
                Change::Delete => *row = None,
                Change::Edit(edits) => {
                    *row = Some(Cow::Owned(edited(row.as_deref().map(|row| &row[..]), edits)?))
                }
            }
        }
        Ok(())
    }

    /// Asks for the rows that it lacks of the first events, or at least of one.
    fn ask<C: Cluster>(
        &self,
        cluster: &C,
        events: &mut dyn Iterator<Item = &Event>,
        snapshot: Timestamp,
    ) -> impl Future<Output = Result<Vec<(RowKey, Option<Row>)>>> + use<C> {
        let mut asked = FxHashSet::default();
        let keys = events.take(MOST_EVENTS).filter_map(Event::awaited_row);
        let keys =
            Vec::from_iter(keys.filter(|at| !self.rows.contains_key(*at) && asked.insert(*at)));
        let reading = cluster.read(&keys, snapshot);
        let keys = Vec::from_iter(keys.into_iter().cloned());
        async { Ok(keys.into_iter().zip(reading.await?).collect()) }
    }

    fn keep(&mut self, rows: Vec<(RowKey, Option<Row>)>) {
        self.rows.reserve(rows.len());
        for (at, row) in rows {
            self.read_bytes += row.as_ref().map_or(0, |row| row.len());
            self.rows.insert(at, row.map(Cow::Owned));
        }
    }
}
