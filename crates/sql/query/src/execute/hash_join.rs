//! The join that keeps its right side in a hash table.
//!
//! If that doesn't fit, both sides are dealt onto tapes by a hash of their keys, as in the Grace join, and
//! each pair of tapes is joined in its turn. Where a few keys have too many rows, no hash can part them. Their
//! right rows are then taken a part at a time, and the left ones pass each part.
//!
//! Dealing loses the order of the left rows. If the plan relies on that, they are numbered, and the result is sorted.

use tidepool_types::{KeyOrder, Result, Value};

use super::join_table::JoinTable;
use super::operator::{Cursor, Operator};
use super::permutation::Order;
use super::rows::{KeyTable, blank, recycle, weigh};
use super::run::Run;
use super::sorter::Sorter;
use super::tape::{Split, Tape};
use super::wait::{Errand, Halt, Step};
use crate::Host;
use crate::expr::{Expr, Slot};
use crate::node::{Join, JoinKind, JoinMethod, Node};

const MAX_DEPTH: usize = 8;

pub struct HashJoin<'p> {
    node: &'p Node,
    join: &'p Join,
    keys: &'p [(Expr, Expr)],
    left: Cursor<'p>,
    right: Cursor<'p>,
    stage: Stage,
    table: JoinTable,
    /// Whether no more right rows follow those in the table.
    is_last_part: bool,
    /// For a FULL join, which of those have matched.
    matched: Vec<bool>,
    /// While there is a left row: the next right row to try, and whether any has matched.
    probe: Option<(Option<usize>, bool)>,
    key: Vec<Value>,
    spill: Option<Box<Spill>>,
}

enum Stage {
    Beginning,
    Building,
    /// The left and the right tapes, and the key and the row of the table that go next.
    Dealing(Box<[Split; 2]>, usize, Option<usize>),
    Probing,
    /// A FULL join looks for right rows that nothing has matched, from this one on.
    Sweeping(usize),
    /// With both sides, or with a pair of tapes.
    Done,
}

#[derive(Default)]
struct Spill {
    /// Each left and right tape, with how often their rows have been dealt.
    pairs: Vec<([Tape; 2], usize)>,
    /// Of the present pair.
    depth: usize,
    left_tape: Option<Tape>,
    /// Whether that is being written, as the left rows pass the first part.
    is_recording: bool,
    /// If it takes several parts: which of its left rows have matched so far, and the next of them.
    matched: Vec<bool>,
    position: usize,
    /// The left side's, after one for the row's number if the result is to be sorted.
    left_slots: Vec<Slot>,
    numbered: i64,
    sorter: Option<Sorter>,
}

impl<'p> HashJoin<'p> {
    pub fn new(node: &'p Node, join: &'p Join, keys: &'p [(Expr, Expr)], run: &Run<'p>) -> Self {
        let width = node.inputs[1].carried.len();
        HashJoin {
            node,
            join,
            keys,
            left: Cursor::new(&node.inputs[0]),
            right: Cursor::new(&node.inputs[1]),
            stage: Stage::Done,
            table: JoinTable::new(KeyTable::new(keys.len()), width, run.reservation()),
            is_last_part: true,
            matched: Vec::new(),
            probe: None,
            key: vec![Value::Null; keys.len()],
            spill: None,
        }
    }

    fn right_slots(&self) -> &'p [Slot] {
        &self.node.inputs[1].carried
    }

    fn filters_left(&self) -> bool {
        self.spill.is_none()
            && matches!(self.join.method, JoinMethod::Hash { filters_left: true, .. })
    }

    pub async fn filter_left(&mut self, run: &mut Run<'p>) -> Result<()> {
        let key = self.keys.iter().map(|pair| &pair.0);
        run.add_filters(self.node, &self.node.inputs[0], key, &self.table.keys).await
    }

    /// Fills the table. Returns whether the right side has ended.
    fn build(&mut self, run: &mut Run<'p>, host: &dyn Host) -> Step {
        let one_is_enough = !self.join.kind.wants_every_match() && self.join.conditions.is_empty();
        while self.right.peek(run, host)? {
            run.evaluate_each(host, self.keys.iter().map(|pair| &pair.1), &mut self.key)?;
            self.right.consume();
            let (key, is_new) = self.table.intern(&self.key)?;
            if is_new || !one_is_enough {
                self.table.push(key, run.read(self.right_slots()))?;
                if self.table.rows.is_crowded() {
                    return Ok(false);
                }
            }
        }
        Ok(true)
    }

    /// Finds the next row of the result, until the left side ends.
    #[inline]
    fn probe(&mut self, run: &mut Run<'p>, host: &dyn Host) -> Step {
        let (Join { kind, conditions, .. }, right_slots) = (self.join, self.right_slots());
        loop {
            let (next, matched) = match &mut self.probe {
                Some(probe) => probe,
                unbegun => {
                    if !self.left.peek(run, host)? {
                        return Ok(false);
                    }
                    run.evaluate_each(host, self.keys.iter().map(|pair| &pair.0), &mut self.key)?;
                    self.left.consume();
                    if let Some(Spill {
                        is_recording: true,
                        left_tape: Some(tape),
                        left_slots,
                        ..
                    }) = self.spill.as_deref_mut()
                    {
                        tape.push(run.read(left_slots))?;
                    }
                    let matched = (self.spill.as_ref())
                        .is_some_and(|spill| spill.matched.get(spill.position) == Some(&true));
                    let may_match = !self.key.iter().any(Value::is_null)
                        && (!matched || kind.wants_every_match());
                    let key = self.table.keys.find(&self.key).filter(|_| may_match);
                    unbegun.insert((key.and_then(|key| self.table.first_of(key)), matched))
                }
            };
            while let Some(row) = *next {
                run.write(right_slots, self.table.rows.row(row));
                let matches = run.all_hold(host, conditions)?;
                *next = self.table.after(row).filter(|_| !matches || kind.wants_every_match());
                *matched |= matches;
                if let Some(noted) = self.matched.get_mut(row) {
                    *noted |= matches;
                }
                if matches && *kind != JoinKind::Anti {
                    return Ok(true);
                }
                run.breathe()?;
            }
            let matched = *matched;
            self.probe = None;
            if let Some(spill) = &mut self.spill {
                match spill.matched.get_mut(spill.position) {
                    Some(noted) => *noted = matched,
                    None if self.is_last_part => {}
                    None => spill.matched.push(matched),
                }
                spill.position += 1;
            }
            if !matched && kind.keeps_unmatched() && self.is_last_part {
                run.clear(right_slots);
                return Ok(true);
            }
        }
    }

    fn begin_spilling(&mut self, run: &mut Run<'p>) {
        let keeps_order = matches!(self.join.method, JoinMethod::Hash { keeps_order: true, .. });
        let mut left_slots = Vec::from_iter(keeps_order.then(|| run.new_slot()));
        left_slots.extend(&self.node.inputs[0].carried);
        let (order, width) = (Order::from_iter([KeyOrder::ASCENDING]), left_slots.len());
        let sorter = keeps_order
            .then(|| Sorter::new(order, width + self.right_slots().len(), run.reservation()));
        let is_recording = !keeps_order && !self.has_many_keys();
        let left_tape = is_recording.then(|| Tape::new(width, run.reservation()));
        self.spill = Some(Box::new(Spill {
            left_tape,
            is_recording,
            left_slots,
            sorter,
            ..Spill::default()
        }));
    }

    fn has_many_keys(&self) -> bool {
        self.table.keys.len() > Split::TAPES
    }

    fn begin_dealing(&self, spill: &Spill) -> Stage {
        let right_width = self.right_slots().len();
        let split = |width| Split::new(width, spill.depth, &self.table.rows.memory);
        Stage::Dealing(Box::new([spill.left_slots.len(), right_width].map(split)), 0, Some(0))
    }

    /// Puts the table's rows on tapes, and then the rest of both sides.
    fn deal(&mut self, run: &mut Run<'p>, host: &dyn Host) -> Step<()> {
        let right_slots = self.right_slots();
        let (Stage::Dealing(splits, key, next), Some(spill)) = (&mut self.stage, &mut self.spill)
        else {
            unreachable!("it has begun to deal")
        };
        let ([left, right], table) = (&mut **splits, &mut self.table);
        while let Some(row) = *next {
            right.tape_for(table.keys.key(*key)).push(table.rows.row(row).iter().cloned())?;
            *next = table.after(row).or_else(|| {
                *key += 1;
                table.first_of(Some(*key).filter(|key| *key < table.keys.len())?)
            });
            run.breathe()?;
        }
        table.recycle();
        while self.right.peek(run, host)? {
            run.evaluate_each(host, self.keys.iter().map(|pair| &pair.1), &mut self.key)?;
            self.right.consume();
            right.tape_for(&self.key).push(run.read(right_slots))?;
        }
        while self.left.peek(run, host)? {
            run.evaluate_each(host, self.keys.iter().map(|pair| &pair.0), &mut self.key)?;
            self.left.consume();
            if spill.sorter.is_some() && spill.depth == 0 {
                spill.numbered += 1;
                run.slots[spill.left_slots[0].0] = Value::Int(spill.numbered);
            }
            left.tape_for(&self.key).push(run.read(&spill.left_slots))?;
        }
        if let Stage::Dealing(splits, ..) = std::mem::replace(&mut self.stage, Stage::Done) {
            let [left, right] = splits.map(Split::finish);
            let pairs = left?.into_iter().zip(right?);
            spill.pairs.extend(pairs.map(|pair| (pair.into(), spill.depth + 1)));
        }
        Ok(())
    }

    /// The next row of the result, in no order if it has spilled.
    fn join(&mut self, run: &mut Run<'p>, host: &dyn Host) -> Step {
        let kind = self.join.kind;
        loop {
            self.stage = match self.stage {
                Stage::Probing => match self.probe(run, host)? {
                    true => return Ok(true),
                    false => Stage::Sweeping(0),
                },
                // The left goes first if it can, so that an empty one saves reading the right.
                Stage::Beginning => {
                    match self.filters_left()
                        || self.left.peek(run, host)?
                        || kind == JoinKind::Full
                    {
                        true => Stage::Building,
                        false => Stage::Done,
                    }
                }
                Stage::Building => {
                    self.is_last_part = self.build(run, host)?;
                    self.after_building(run)?
                }
                Stage::Dealing(..) => self.deal(run, host).map(|()| Stage::Done)?,
                Stage::Sweeping(first) => {
                    match (first..self.matched.len()).find(|&row| !self.matched[row]) {
                        Some(row) => {
                            run.clear(
                                self.spill
                                    .as_ref()
                                    .map_or(&self.node.inputs[0].carried, |it| &it.left_slots),
                            );
                            run.write(self.right_slots(), self.table.rows.row(row));
                            self.stage = Stage::Sweeping(row + 1);
                            return Ok(true);
                        }
                        None => self.after_part(run)?,
                    }
                }
                Stage::Done => {
                    let Some(spill) = &mut self.spill else { return Ok(false) };
                    self.table.recycle();
                    let Some(([left, right], depth)) = spill.pairs.pop() else { return Ok(false) };
                    self.left = left.play(&spill.left_slots);
                    (spill.left_tape, spill.depth) = (Some(left), depth);
                    (spill.matched, spill.position) = (Vec::new(), 0);
                    self.right = right.play(self.right_slots());
                    Stage::Beginning
                }
            };
        }
    }

    fn after_building(&mut self, run: &mut Run<'p>) -> Step<Stage> {
        if !self.is_last_part && self.spill.is_none() {
            self.begin_spilling(run);
        }
        if let Some(spill) = self.spill.as_ref().filter(|_| !self.is_last_part)
            && (spill.left_tape.is_none()
                || spill.matched.is_empty() && spill.depth < MAX_DEPTH && self.has_many_keys())
        {
            return Ok(self.begin_dealing(spill));
        }
        let (kind, count) = (self.join.kind, self.table.rows.len());
        self.matched.clear();
        self.matched.resize(if kind == JoinKind::Full { count } else { 0 }, false);
        if count == 0 && !kind.keeps_unmatched() {
            Ok(Stage::Done)
        } else if self.filters_left() {
            self.stage = Stage::Probing;
            Err(Halt::Errand)
        } else {
            Ok(Stage::Probing)
        }
    }

    fn after_part(&mut self, run: &mut Run<'p>) -> Result<Stage> {
        let (right_slots, rows) = (self.right_slots(), &self.table.rows);
        let spill = self.spill.as_deref_mut().filter(|_| !self.is_last_part);
        let Some(Spill { left_tape: Some(tape), is_recording, left_slots, position, .. }) = spill
        else {
            return Ok(Stage::Done);
        };
        tape.rewind()?;
        (self.left, *position, *is_recording) = (tape.play(left_slots), 0, false);
        run.write(right_slots, rows.row(rows.len() - 1));
        self.table.recycle();
        Ok(Stage::Building)
    }

    fn sorter(&mut self) -> Option<(&mut Sorter, &[Slot])> {
        let spill = self.spill.as_deref_mut()?;
        Some((spill.sorter.as_mut()?, &spill.left_slots))
    }
}

impl<'p> Operator<'p> for HashJoin<'p> {
    fn open(&mut self, run: &mut Run<'p>) {
        run.drop_filters(self.node);
        self.left.open(run);
        self.right.open(run);
        (self.stage, self.probe) = (Stage::Beginning, None);
    }

    fn next(&mut self, run: &mut Run<'p>, host: &dyn Host) -> Step {
        let right_slots = self.right_slots();
        loop {
            self.sorter().map_or(Ok(()), |(sorter, _)| sorter.make_room(run))?;
            let is_found = self.join(run, host)?;
            let Some((sorter, left_slots)) = self.sorter() else { return Ok(is_found) };
            if is_found {
                sorter.push(run.read(left_slots).chain(run.read(right_slots)))?;
            } else if sorter.next(run)? {
                run.write(left_slots, sorter.current());
                run.write(right_slots, &sorter.current()[left_slots.len()..]);
                return Ok(true);
            } else {
                return Ok(false);
            }
        }
    }

    fn errand(&mut self) -> Errand<'_, 'p> {
        Errand::JoinFilters(self)
    }

    fn close(&mut self) -> bool {
        self.left.close();
        self.right.close();
        self.table.recycle();
        recycle(&mut self.matched);
        blank(&mut self.key);
        self.spill.is_none()
    }

    fn held_bytes(&self) -> usize {
        self.left.held_bytes() + self.right.held_bytes() + weigh(&self.key)
    }
}
