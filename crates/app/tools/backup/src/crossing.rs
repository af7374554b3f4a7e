//! Taking a standby across a gap in the log, to a later base.
//!
//! It compares its rows with those of the goal, and writes the differences as one large transaction: intents in many turns, and
//! then one turn with their outcome, the catalog and the new position. So until that turn it shows what it did, and can be promoted.
//!
//! Of two intents on a key only one may count. So the first site's large transactions that have ended in the gap count as failed here,
//! and what they have committed is among the differences.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures_util::TryStreamExt;
use tidepool_base::{Change, Edit, Field, Incarnation, Key, KeyRange, Row, RowBatch, TreeId};
use tidepool_catalog::CATALOG_TREES;
use tidepool_server::Piece;
use tidepool_txn::intent::{Covered, Intent, Undone, WriterId};
use tidepool_txn::{LockMode, RowKey, note_key, noted_writer};

use crate::Error;
use crate::archive::File;
use crate::changes::{Changes, size_bytes};
use crate::large::{intent_of, with_intents};
use crate::plan::Plan;
use crate::target::{Position, Stage, State, Target};
use crate::turns::{Cursor, garbage};

const BYTES_PER_TURN: usize = 4 << 20;
/// Well within a frame.
const BYTES_OF_LAST_TURN: usize = 128 << 20;
/// The log is read once for each span of keys whose net changes take so much.
const BYTES_PER_SPAN: usize = 256 << 20;

pub(crate) struct Crossing<'a> {
    target: &'a Target,
    plan: &'a Plan,
    at: Cursor,
    writer: WriterId,
    /// The trees that have a note of this writer's, by which a promoted cluster cleans up after it.
    noted: BTreeSet<TreeId>,
    next_turn: Changes,
    last_turn: Changes,
}

/// The log's net changes to the keys from `start` up to `end`.
struct Span {
    start: RowKey,
    end: Option<RowKey>,
    committed: Changes,
    /// Of the writers that are still at work at the goal.
    intents: BTreeMap<RowKey, Vec<Row>>,
}

impl<'a> Crossing<'a> {
    pub fn new(target: &'a Target, plan: &'a Plan, at: Cursor) -> Crossing<'a> {
        // No node has that incarnation.
        let writer = WriterId(Incarnation(0).unique_number(rand::random::<u32>().into()));
        let (noted, next_turn, last_turn) = Default::default();
        Crossing { target, plan, at, writer, noted, next_turn, last_turn }
    }

    /// After [`Error::Outrun`], the standby's state tells whether it must be tried again.
    pub async fn run(mut self, patience_with_readers: Duration) -> Result<(), Error> {
        let mut next = Some(RowKey { tree: TreeId(0), key: Key::new() });
        while let Some(start) = next {
            let span = Span::read(self.plan, start).await?;
            self.compare_span(&span).await?;
            next = span.end;
        }
        self.write_ahead().await?;
        self.compare_catalog().await?;
        self.write_last(self.writer.outcome_key(), Change::Put(Undone::default().encode()))?;

        let mut changes = Vec::from_iter(std::mem::take(&mut self.last_turn.by_key));
        let trees = &mut self.at.trees;
        let mut dead = trees.unnamed();
        let freed = trees.follow(changes.iter().map(|(row, change)| (row, change)));
        dead.extend(freed.map_err(Error::of_catalog)?.into_iter().chain(self.noted.clone()));
        changes.extend(dead.into_iter().filter(|it| !self.plan.trees.is_kept(*it)).map(garbage));
        let (goal, note) = self.plan.position().await?;
        changes.extend(note);
        self.target.overriding_readers(patience_with_readers, self.advance(goal, changes)).await
    }

    async fn compare_span(&mut self, span: &Span) -> Result<(), Error> {
        let plan = self.plan;
        let is_wanted = |start: &RowKey| {
            plan.is_written_early(start.tree)
                && span.share_of(start.tree, &plan.piece_from(start)).is_some()
        };
        let files = plan.pieces.iter().filter(|it| is_wanted(it.0)).map(|it| *it.1);
        for number in BTreeSet::from_iter(files) {
            let file = File::Rows { base: plan.goal.manifest.base, number };
            for Piece { tree, start, next, rows, .. } in
                plan.series.read::<Vec<Piece>>(file).await?
            {
                if plan.is_written_early(tree) && next.as_ref() != Some(&start) {
                    let range = plan.piece_from(&RowKey { tree, key: start });
                    self.compare_range(span, tree, range, rows).await?;
                }
            }
        }
        let logged = span.committed.by_key.keys().chain(span.intents.keys());
        let mut younger = BTreeSet::from_iter(logged.map(|row| row.tree));
        plan.pieces.keys().for_each(|start| _ = younger.remove(&start.tree));
        for tree in younger {
            self.compare_range(span, tree, KeyRange::default(), RowBatch::default()).await?;
        }
        Ok(())
    }

    async fn compare_range(
        &mut self,
        span: &Span,
        tree: TreeId,
        range: KeyRange,
        of_base: RowBatch,
    ) -> Result<(), Error> {
        let Some(mut range) = span.share_of(tree, &range) else { return Ok(()) };
        let mut wanted = span.rows_at_goal(self.plan, tree, &range, &of_base)?;
        loop {
            let Target { operator, patience, .. } = self.target;
            let piece = patience.persist(async || Ok(operator.scan(tree, range.clone()).await?));
            let Some(Piece { rows, next, .. }) = piece.await? else {
                return Err(Error::FreedTree(tree));
            };
            let later = next.as_ref().map(|next| wanted.split_off(next)).unwrap_or_default();
            for (key, own) in rows.iter() {
                let row = RowKey { tree, key: key.into() };
                let wanted = wanted.remove(&row.key);
                if wanted.as_deref() != Some(own) {
                    self.mend(row, Some(own), wanted.as_deref()).await?;
                }
            }
            for (key, new) in std::mem::replace(&mut wanted, later) {
                self.mend(RowKey { tree, key }, None, Some(&new)).await?;
            }
            let Some(next) = next else { return Ok(()) };
            range.start = next;
        }
    }

    async fn mend(
        &mut self,
        row: RowKey,
        own: Option<&[u8]>,
        wanted: Option<&[u8]>,
    ) -> Result<(), Error> {
        let mut resolved = with_intents(own);
        resolved.intents.retain(|intent| !self.plan.outcomes.has(intent.writer));
        let Covered { row: committed, intents: mut missing } = self.plan.outcomes.settle(wanted);
        let has_intents = !missing.is_empty();
        missing.retain(|intent| !resolved.intents.contains(intent));
        let intent = match (committed == resolved.row, &missing[..]) {
            (true, []) => return Ok(()),
            (true, [only]) => only.clone(),
            (false, _) if !has_intents => Intent {
                writer: self.writer,
                mode: LockMode::Update,
                is_whole: true,
                versions: [(0, committed)].into(),
                marks: Default::default(),
            },
            // An intent is passed over if its key is written after it, so these can't go ahead.
            _ => return self.write_last(row, wanted.into()),
        };
        if self.noted.insert(row.tree) {
            let whole_tree = Row::from_iter([Field::Bytes(&[])]);
            self.next_turn.set(note_key(self.writer, row.tree, 1), Change::Put(whole_tree));
        }
        self.next_turn.set(row, Change::Put(intent.encode()));
        if self.next_turn.added_bytes >= BYTES_PER_TURN {
            self.write_ahead().await?;
        }
        Ok(())
    }

    async fn compare_catalog(&mut self) -> Result<(), Error> {
        let mut wanted = self.plan.catalog.by_key.clone();
        for tree in CATALOG_TREES {
            for (key, own) in self.target.read(tree, KeyRange::default()).await?.iter() {
                let row = RowKey { tree, key: key.into() };
                match wanted.remove(&row) {
                    Some(Change::Put(same)) if same[..] == *own => {}
                    // An earlier crossing has written it.
                    _ if tree == TreeId::OUTCOMES => {}
                    None if tree == TreeId::SPILLS => {
                        // Only a crossing's notes go before their writer has an outcome.
                        let outcome = noted_writer(key).map(WriterId::outcome_key);
                        let known = &self.plan.catalog.by_key;
                        if let Some(outcome) = outcome.filter(|it| !known.contains_key(it)) {
                            self.write_last(outcome, Change::Put(Undone::everything().encode()))?;
                        }
                        self.write_last(row, Change::Delete)?;
                    }
                    change => self.write_last(row, change.unwrap_or(Change::Delete))?,
                }
            }
        }
        wanted.into_iter().try_for_each(|(row, change)| match row.tree {
            TreeId::OUTCOMES => self.write_last(row, Change::Put(Undone::everything().encode())),
            _ => self.write_last(row, change),
        })
    }

    fn write_last(&mut self, row: RowKey, change: Change) -> Result<(), Error> {
        self.last_turn.set(row, change);
        if self.last_turn.added_bytes > BYTES_OF_LAST_TURN { Err(Error::TooFar) } else { Ok(()) }
    }

    async fn write_ahead(&mut self) -> Result<(), Error> {
        let changes = Vec::from_iter(std::mem::take(&mut self.next_turn).by_key);
        self.advance(self.at.position.clone(), changes).await
    }

    /// Intents may be repeated, and may mingle with another crossing's, for as long as the position stays.
    async fn advance(&mut self, to: Position, changes: Vec<(RowKey, Change)>) -> Result<(), Error> {
        loop {
            self.at.turn += 1;
            let state = State { turn: self.at.turn, stage: Stage::Following(to.clone()) };
            if self.target.advance(&state, changes.clone()).await? {
                return Ok(());
            }
            let from = &self.at.position;
            self.at.turn = match self.target.state().await? {
                Some(State { turn, stage: Stage::Following(now) })
                    if (&now.series, now.through) == (&from.series, from.through) =>
                {
                    turn
                }
                _ => return Err(Error::Outrun),
            };
        }
    }
}

impl Span {
    async fn read(plan: &Plan, start: RowKey) -> Result<Span, Error> {
        let (committed, intents) = Default::default();
        let mut span = Span { start, end: None, committed, intents };
        let (mut segments, mut bytes) = (Box::pin(plan.segments()), 0);
        while let Some((number, segment)) = segments.try_next().await? {
            for (row, change) in plan.writes(number, segment) {
                let is_within = span.start <= row && span.end.as_ref().is_none_or(|end| row < *end);
                if is_within && plan.is_written_early(row.tree) && plan.trees.keeps(&row, &change) {
                    bytes += size_bytes(&row, &change);
                    match intent_of(&change).map(|intent| intent.encode()) {
                        Some(intent) => span.intents.entry(row).or_default().push(intent),
                        None => {
                            let adding = span.committed.add(row, change);
                            adding.map_err(|it| it.in_segment(&plan.series, number))?;
                        }
                    }
                }
            }
            if bytes > BYTES_PER_SPAN {
                span.cut_short();
                bytes = 0;
            }
        }
        Ok(span)
    }

    fn cut_short(&mut self) {
        fn first_beyond<'a>(
            mut sizes: impl Iterator<Item = (&'a RowKey, usize)>,
        ) -> Option<RowKey> {
            let mut sum = 0;
            sizes.find(|(_, bytes)| {
                sum += bytes;
                sum > BYTES_PER_SPAN
            })?;
            sizes.next().map(|(row, _)| row.clone())
        }
        let committed = self.committed.by_key.iter().map(|(row, it)| (row, size_bytes(row, it)));
        let intents = self.intents.iter().map(|(row, all)| {
            (row, size_bytes(row, &Change::Delete) + all.iter().map(|it| it.len()).sum::<usize>())
        });
        if let Some(end) = first_beyond(committed).into_iter().chain(first_beyond(intents)).min() {
            self.committed.by_key.split_off(&end);
            self.intents.split_off(&end);
            self.end = Some(end);
        }
    }

    fn share_of(&self, tree: TreeId, range: &KeyRange) -> Option<KeyRange> {
        let key_in_tree = |row: &RowKey| (row.tree == tree).then(|| row.key.clone());
        let (start, end) = (key_in_tree(&self.start), self.end.as_ref().and_then(key_in_tree));
        let has_tree =
            self.start.tree <= tree && self.end.as_ref().is_none_or(|it| tree <= it.tree);
        let share = range.intersection(&KeyRange { start: start.unwrap_or_default(), end });
        (has_tree && !share.is_empty()).then_some(share)
    }

    /// Those with intents are [`Covered`].
    fn rows_at_goal(
        &self,
        plan: &Plan,
        tree: TreeId,
        range: &KeyRange,
        of_base: &RowBatch,
    ) -> Result<BTreeMap<Key, Row>, Error> {
        let first = RowKey { tree, key: range.start.clone() };
        let is_within = |row: &&RowKey| row.tree == tree && range.contains(&row.key);
        let committed = self.committed.by_key.range(&first..).map(|it| it.0).take_while(is_within);
        let intended = self.intents.range(&first..).map(|it| it.0).take_while(is_within);
        let mut stored = BTreeMap::from_iter(committed.chain(intended).map(|it| (&*it.key, None)));
        stored
            .extend(of_base.iter().filter(|it| range.contains(it.0)).map(|it| (it.0, Some(it.1))));

        let mut rows = BTreeMap::new();
        for (key, row) in stored {
            let (at, mut covered) = (RowKey { tree, key: key.into() }, plan.outcomes.settle(row));
            let committed = match self.committed.by_key.get(&at) {
                None => covered.row.map(Row::from),
                Some(Change::Delete) => None,
                Some(Change::Put(new)) => Some(new.clone()),
                Some(Change::Edit(edits)) => {
                    let edited = covered.row.and_then(|it| Edit::apply_all(edits, it));
                    let last = File::Log(plan.goal.last_segment);
                    Some(edited.ok_or_else(|| plan.series.damaged(last, "adds to a missing row"))?)
                }
            };
            let logged = self.intents.get(&at).into_iter().flatten();
            for mut intent in logged.filter_map(|it| Intent::decode(it)) {
                if let Some(earlier) =
                    covered.intents.iter().position(|it| it.writer == intent.writer)
                {
                    intent = covered.intents.remove(earlier).then(intent);
                }
                covered.intents.push(intent);
            }
            let row = match covered.intents.is_empty() {
                true => committed,
                false => {
                    let intents = covered.intents.iter().map(whole).collect();
                    Some(Covered { row: committed.as_deref(), intents }.encode())
                }
            };
            rows.extend(row.map(|row| (at.key, row)));
        }
        Ok(rows)
    }
}

/// One that takes the place of whatever the standby has of its writer's.
fn whole<'a>(intent: &'a Intent<'_>) -> Intent<'a> {
    let Intent { writer, mode, .. } = *intent;
    let (versions, marks) = (intent.versions.iter().copied().collect(), intent.marks.clone());
    Intent { writer, mode, is_whole: true, versions, marks }
}
