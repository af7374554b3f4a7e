//! Works out which locks a write's next rows will need, so that each does not cost round trips of its own.
//!
//! No answer depends on it: the locks are only *foreseen* (`txn/src/transaction/foresight.rs`), and errors are left for each row's turn.

use std::sync::Arc;

use tidepool_catalog::Index;
use tidepool_txn::{LockMode, RowKey};
use tidepool_types::{Result, Value};

use super::lock::{current_key, load};
use super::operator::{Cursor, Visitor};
use super::rows::weigh;
use super::run::Run;
use crate::expr::{Expr, Slot};
use crate::node::{Action, Conflict, Merge, Modify};
use crate::{Host, TableLayout, TableWriter};

const ROWS: std::ops::RangeInclusive<usize> = 8..=1024;
const MOST_BYTES: usize = 2 << 20;

/// What one write has foreseen.
#[derive(Default)]
pub struct Foresight {
    keys: Vec<RowKey>,
    /// How many rows those are for, and how many have come since.
    rows: usize,
    rows_done: usize,
    in_hand: usize,
    setbacks: u32,
}

/// A write that is expected.
struct Change {
    old: Option<(Arc<TableLayout>, RowKey, Vec<Value>)>,
    new: Option<Vec<Value>>,
    /// The columns whose new values are unknown. They are NULL in `new`.
    unknown: Vec<u16>,
}

/// An action, with what its assignments share.
type Chosen<'p> = (&'p Action, &'p [(Slot, Expr)]);

/// Whether any row may need more than the lock that it comes with.
pub fn is_worthwhile(modify: &Modify) -> bool {
    let assigned = || modify.action.parts().flat_map(Action::assignments).map(|it| it.0);
    let mut layouts = modify.layout.leaves.values().chain([&modify.layout]);
    match &modify.action {
        Action::Insert { conflict, .. } => conflict.is_some(),
        Action::Merge(_) => true,
        Action::Delete => layouts.any(|it| it.table.indexes.iter().any(|index| index.unique)),
        Action::Update(_) => layouts.any(|it| assigned().any(|column| it.is_in_unique_key(column))),
    }
}

impl Foresight {
    /// Call it before each row, with how many more have been read. If it is time to look ahead, it says for how many.
    pub fn rows_due(&mut self, in_hand: usize, host: &dyn Host) -> Option<usize> {
        let is_new_batch = in_hand >= std::mem::replace(&mut self.in_hand, in_hand);
        let (done, setbacks) = (self.rows_done, host.transaction().foresight_setbacks());
        self.rows_done += 1;
        // After a setback it looks less far, or a statement that often waits would mostly lock in vain.
        let rows = match setbacks == self.setbacks {
            _ if is_new_batch => *ROWS.end(),
            true if done >= self.rows => 4 * done,
            false if done >= self.rows.min(*ROWS.start()) => 2 * done,
            _ => return None,
        };
        Some(rows.clamp(*ROWS.start(), *ROWS.end()))
    }

    /// For the row of an UPDATE, DELETE or MERGE that is in the slots, and those that `input` has in hand.
    pub async fn look_at_input<'p>(
        &mut self,
        (modify, writer): (&'p Modify, &mut TableWriter),
        (input, most_rows): (&Cursor<'p>, usize),
        run: &mut Run<'p>,
        host: &mut dyn Host,
    ) -> Result<()> {
        host.transaction().give_back_foreseen(&std::mem::take(&mut self.keys)).await?;
        let each_row = |run: &mut Run<'p>, visit: &mut Visitor<'_, 'p>| {
            let (slots, mut rows) = (run.slots.clone(), 0);
            let mut counted = |run: &mut Run<'p>| {
                rows += 1;
                visit(run) && rows < most_rows
            };
            if counted(run) {
                run.slots[..slots.len()].clone_from_slice(&slots);
                input.show_rows_in_hand(run, &mut counted);
            }
            run.slots[..slots.len()].clone_from_slice(&slots);
            rows
        };
        if let Action::Merge(merge) = &modify.action {
            // These are waited for, so each must be sure, and they must keep the source's order.
            let mut matched = Vec::new();
            each_row(run, &mut |run| {
                let Some(chosen) = choose(modify, merge, run, host) else { return false };
                if let Some((Action::Update(_) | Action::Delete, _)) = chosen {
                    matched.extend(current_key(&modify.of, run));
                }
                true
            });
            host.transaction().make_room().await?;
            host.transaction().lock_ahead(&matched, LockMode::NoKeyUpdate).await?;
        }
        let (mut changes, mut bytes) = (Vec::new(), 0);
        let rows = each_row(run, &mut |run| {
            let chosen = match &modify.action {
                Action::Merge(merge) => choose(modify, merge, run, host).flatten(),
                action => Some((action, &[][..])),
            };
            if let Some(change) = chosen.and_then(|it| expect(modify, it, run, host)) {
                bytes += change.size_bytes();
                changes.push(change);
            }
            bytes < MOST_BYTES
        });
        self.lock_for(rows, changes, writer, host).await
    }

    /// For the next rows of an INSERT with ON CONFLICT.
    pub async fn look_at_proposals<'p, 'r>(
        &mut self,
        (modify, writer): (&'p Modify, &mut TableWriter),
        (conflict, rows): (&'p Conflict, impl ExactSizeIterator<Item = &'r [Value]>),
        run: &mut Run<'p>,
        host: &mut dyn Host,
    ) -> Result<()> {
        let (transaction, count) = (host.transaction().clone(), rows.len());
        transaction.give_back_foreseen(&std::mem::take(&mut self.keys)).await?;
        let (mut proposals, mut keys) = (Vec::with_capacity(count), Vec::new());
        for row in rows {
            let Some(layout) = writer.destination(host, row).await? else { continue };
            let (Ok(arbiters), first) = (writer.arbiters_in(&layout, conflict), keys.len()) else {
                continue;
            };
            layout.add_unique_keys(host, row, |it| arbiters.contains(&it), &mut keys).await;
            proposals.push((row, layout, first..keys.len()));
        }
        self.lock(&keys, LockMode::NoKeyUpdate, host).await?;

        let (mut changes, mut updates) = (Vec::new(), Vec::new());
        for (row, layout, arbiters) in proposals {
            let tree = layout.table.tree;
            let taken = keys[arbiters].iter().find_map(|at| {
                let found = transaction.locked_row(at)??;
                match at.tree == tree {
                    true => Some(at.clone()),
                    false => Some(RowKey {
                        tree,
                        key: Index::table_key_of(&at.key, &found).ok()?.into(),
                    }),
                }
            });
            match taken {
                Some(at) => {
                    updates.extend(conflict.update.as_ref().map(|it| (it, row, layout, at)))
                }
                None if layout.table.indexes.iter().any(|it| it.unique) => {
                    changes.push(Change { old: None, new: Some(row.to_vec()), unknown: Vec::new() })
                }
                None => {}
            }
        }
        let targets = Vec::from_iter(updates.iter().map(|(.., at)| at.clone()));
        self.lock(&targets, LockMode::NoKeyUpdate, host).await?;

        let slots = run.slots.clone();
        for (update, row, layout, at) in updates {
            run.slots[update.excluded.columns()].clone_from_slice(row);
            let settings = (&update.shared[..], &update.assignments[..]);
            let change = expect_update(modify, (layout, at), settings, run, host);
            changes.extend(change.filter(|_| holds(&update.condition, run, host) != Some(false)));
        }
        run.slots[..slots.len()].clone_from_slice(&slots);
        self.lock_for(count, changes, writer, host).await
    }

    async fn lock_for(
        &mut self,
        rows: usize,
        changes: Vec<Change>,
        writer: &mut TableWriter,
        host: &mut dyn Host,
    ) -> Result<()> {
        let [mut taken, mut given_up, mut before, mut after] = <[Vec<RowKey>; 4]>::default();
        for Change { old, new, unknown } in changes {
            if let Some(new) = &new
                && let Some(layout) = writer.destination(host, new).await?
            {
                layout.add_unique_keys(host, new, |_| true, &mut after).await;
            }
            if let Some((layout, at, old)) = old {
                layout.add_unique_keys(host, &old, |_| true, &mut before).await;
                let is_rekeyed =
                    before != after || unknown.iter().any(|&it| layout.is_in_unique_key(it));
                // A row that leaves its key has all its entries made anew.
                let stays = !before.contains(&at) || after.contains(&at);
                let gone = before.iter().filter(|it| !(stays && after.contains(it)));
                given_up.extend(gone.cloned());
                given_up.extend((is_rekeyed || new.is_none()).then_some(at));
            }
            taken.extend(after.drain(..).filter(|it| !before.contains(it)));
            before.clear();
        }
        self.lock(&given_up, LockMode::Delete, host).await?;
        self.lock(&taken, LockMode::NoKeyUpdate, host).await?;
        (self.rows, self.rows_done, self.setbacks) =
            (rows, 1, host.transaction().foresight_setbacks());
        Ok(())
    }

    async fn lock(&mut self, keys: &[RowKey], mode: LockMode, host: &dyn Host) -> Result<()> {
        self.keys.extend_from_slice(keys);
        Ok(host.transaction().lock_foreseen(keys, mode).await?)
    }
}

impl Change {
    fn size_bytes(&self) -> usize {
        self.old.iter().map(|it| &it.2).chain(&self.new).map(|it| weigh(it)).sum()
    }
}

fn value(expr: &Expr, run: &Run<'_>, host: &dyn Host) -> Option<Value> {
    expr.is_plain().then(|| run.inputs(host).evaluate(expr).ok()).flatten()
}

fn holds(conditions: &[Expr], run: &Run<'_>, host: &dyn Host) -> Option<bool> {
    conditions.iter().try_fold(true, |all, it| Some(all && value(it, run, host)?.is_true()))
}

/// What a MERGE will do for the row in the slots, if anything. `None` if that can't be told.
fn choose<'p>(
    modify: &Modify,
    merge: &'p Merge,
    run: &Run<'_>,
    host: &dyn Host,
) -> Option<Option<Chosen<'p>>> {
    let is_matched = !run.slots[modify.of.key().0].is_null();
    for clause in merge.clauses.iter().filter(|it| it.matched == is_matched) {
        if holds(&clause.conditions, run, host)? {
            return Some(clause.action.as_ref().map(|action| (action, &clause.shared[..])));
        }
    }
    Some(None)
}

/// For the row in the slots, which it overwrites.
fn expect(
    modify: &Modify,
    (action, shared): Chosen<'_>,
    run: &mut Run<'_>,
    host: &dyn Host,
) -> Option<Change> {
    if let Action::Insert { values, .. } = action {
        let new = values.iter().map(|it| value(it, run, host).unwrap_or_default()).collect();
        return Some(Change { old: None, new: Some(new), unknown: Vec::new() });
    }
    let layout = modify.layout.leaves.get(&run.holder(&modify.of).id).unwrap_or(&modify.layout);
    let (layout, at) = (layout.clone(), current_key(&modify.of, run).ok()?);
    if let Action::Update(assignments) = action {
        return expect_update(modify, (layout, at), (shared, assignments), run, host);
    }
    let old = load_locked(modify, &at, run)?;
    Some(Change { old: Some((layout, at, old)), new: None, unknown: Vec::new() })
}

type Settings<'p> = (&'p [(Slot, Expr)], &'p [(u16, Expr)]);

fn expect_update(
    modify: &Modify,
    (layout, at): (Arc<TableLayout>, RowKey),
    (shared, assignments): Settings<'_>,
    run: &mut Run<'_>,
    host: &dyn Host,
) -> Option<Change> {
    let is_planned =
        modify.of.partitions.as_ref().is_none_or(|it| it.leaves.contains_key(&layout.table.id));
    if !is_planned || !assignments.iter().any(|it| layout.is_in_unique_key(it.0)) {
        return None;
    }
    run.note_partition(&modify.of, layout.table.id);
    let old = load_locked(modify, &at, run)?;
    for (slot, expr) in shared {
        run.slots[slot.0] = value(expr, run, host)?;
    }
    let (mut new, mut unknown) = (old.clone(), Vec::new());
    for (column, expr) in assignments {
        let value = value(expr, run, host);
        unknown.extend(value.is_none().then_some(*column));
        new[usize::from(*column)] = value.unwrap_or_default();
    }
    Some(Change { old: Some((layout, at, old)), new: Some(new), unknown })
}

fn load_locked(Modify { of, .. }: &Modify, at: &RowKey, run: &mut Run<'_>) -> Option<Vec<Value>> {
    let row = run.view().transaction().locked_row(at)??;
    load(of, 0..of.table.columns.len(), &row, run).ok()?;
    Some(run.slots[of.columns()].to_vec())
}
