//! What a lock works out again from a row that has changed since the snapshot.
//!
//! As in PostgreSQL's EvalPlanQual, no other table is read again. Each keeps the row that it had beside the old
//! version, or its lack of one, and so does a function or a subquery that groups, sorts or limits. What is computed
//! from those rows is computed again, and an outer join whose condition now fails gives NULLs.

use serde::{Deserialize, Serialize};
use tidepool_types::{Result, bail};

use crate::expr::{Expr, Slot, Slots};
use crate::node::{JoinKind, Kind, Lock, Node};
use crate::parse::with_room;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Redo {
    /// Fails if all these are NULL: an outer join has found no row of their source.
    Keep(Vec<Slot>),
    Compute(Slot, Expr),
    Check(Expr),
    /// Ends the statement with 40001: this was read by a lateral union, and no one knows which arm gave the row.
    Conflict(Expr),
    /// The nullable side of an outer join, with its conditions. If a step fails, the slots become NULL.
    Outer {
        steps: Vec<Redo>,
        slots: Vec<Slot>,
    },
}

/// Defines a visit of every expression of some steps, by shared or by mutable reference.
macro_rules! each_expr {
    ($name:ident $(, $mutable:tt)?) => {
        pub fn $name(steps: &$($mutable)? [Redo], visit: &mut dyn FnMut(&$($mutable)? Expr)) {
            for step in steps {
                match step {
                    Redo::Keep(_) => {}
                    Redo::Compute(_, expr) | Redo::Check(expr) | Redo::Conflict(expr) => visit(expr),
                    Redo::Outer { steps, .. } => Redo::$name(steps, visit),
                }
            }
        }
    };
}

impl Redo {
    each_expr!(each_expr);
    each_expr!(each_expr_mut, mut);

    /// The slots that it reads outside its expressions.
    pub fn add_kept_to(&self, kept: &mut Slots) {
        match self {
            Redo::Keep(slots) => kept.extend(slots),
            Redo::Outer { steps, .. } => steps.iter().for_each(|step| step.add_kept_to(kept)),
            _ => {}
        }
    }

    pub fn filled(&self) -> &[Slot] {
        match self {
            Redo::Compute(slot, _) => std::slice::from_ref(slot),
            Redo::Outer { slots, .. } => slots,
            _ => &[],
        }
    }

    /// Drops the steps whose results are not `needed`, and adds what the others read to that.
    pub fn prune(steps: &mut Vec<Redo>, needed: &mut Slots) {
        steps.reverse();
        steps.retain_mut(|step| {
            let is_needed = step.filled().iter().any(|slot| needed.contains(slot));
            match step {
                Redo::Compute(..) | Redo::Outer { .. } if !is_needed => return false,
                Redo::Compute(_, expr) | Redo::Check(expr) | Redo::Conflict(expr) => {
                    expr.add_slots_to(needed)
                }
                Redo::Outer { steps, .. } => Redo::prune(steps, needed),
                Redo::Keep(slots) => needed.extend(&*slots),
            }
            true
        });
        steps.reverse();
    }
}

impl Lock {
    fn is_derived(&self, slot: Slot) -> bool {
        self.redo.iter().any(|step| step.filled().contains(&slot))
    }

    fn may_change(&self, slot: Slot) -> bool {
        self.targets.iter().any(|target| target.of.contains(slot)) || self.is_derived(slot)
    }

    /// Adds a step that its input takes, if a newer row could give another result.
    pub fn repeat(&mut self, step: Redo) {
        let (mut may_differ, mut reads_derived) = (false, false);
        Redo::each_expr(std::slice::from_ref(&step), &mut |expr| {
            may_differ |= expr.reads(|slot| self.may_change(slot));
            reads_derived |= expr.reads(|slot| self.is_derived(slot));
        });
        match step {
            _ if !may_differ => {}
            Redo::Check(condition) if !reads_derived => self.recheck.push(condition),
            step => self.redo.push(step),
        }
    }

    /// The same for all the steps of a FROM clause and its conditions.
    pub fn repeat_all(&mut self, input: &Node) -> Result<()> {
        let (locked, mut steps) =
            (self.targets.iter().flat_map(|it| it.of.all()).collect(), Vec::new());
        gather(input, &locked, &mut steps)?;
        steps.into_iter().for_each(|step| self.repeat(step));
        Ok(())
    }
}

/// Lists the steps that make a row of `node`, in their order.
fn gather(node: &Node, locked: &Slots, steps: &mut Vec<Redo>) -> Result<()> {
    let checks = |conditions: &[Expr]| Vec::from_iter(conditions.iter().cloned().map(Redo::Check));
    let of_input = |at: usize, steps: &mut _| with_room(|| gather(&node.inputs[at], locked, steps));
    match &node.kind {
        Kind::Unit => {}
        Kind::Barrier => of_input(0, steps)?,
        Kind::Filter(conditions) => {
            of_input(0, steps)?;
            steps.extend(checks(conditions));
        }
        Kind::Project(columns) if presence_of(node).is_none() || is_flat(&node.inputs[0]) => {
            of_input(0, steps)?;
            steps.extend(columns.iter().map(|(slot, expr)| Redo::Compute(*slot, expr.clone())));
        }
        Kind::Values { rows, outputs } if rows.len() == 1 => {
            steps.extend(
                outputs.iter().zip(&rows[0]).map(|(slot, expr)| Redo::Compute(*slot, expr.clone())),
            );
        }
        Kind::Join(join) if join.kind == JoinKind::Inner => {
            of_input(0, steps)?;
            of_input(1, steps)?;
            steps.extend(checks(&join.conditions));
        }
        Kind::Join(join) => {
            let nullable =
                if join.kind == JoinKind::Left { node.inputs[1].filled() } else { node.filled() };
            if !nullable.is_disjoint(locked) {
                bail!(
                    FEATURE_NOT_SUPPORTED,
                    "FOR UPDATE cannot be applied to the nullable side of an outer join"
                );
            } else if join.kind != JoinKind::Left {
                steps.push(Redo::Keep(signs_of_a_row(node)));
                return Ok(());
            }
            let mut right = Vec::new();
            of_input(0, steps)?;
            of_input(1, &mut right)?;
            right.extend(checks(&join.conditions));
            steps.push(Redo::Outer { steps: right, slots: Vec::from_iter(nullable) });
        }
        _ => {
            steps.push(Redo::Keep(signs_of_a_row(node)));
            let mut has_union = false;
            node.for_each(&mut |it| has_union |= matches!(it.kind, Kind::Append));
            if has_union {
                steps.extend(
                    node.outer_slots().into_iter().map(|it| Redo::Conflict(Expr::Slot(it))),
                );
            }
        }
    }
    Ok(())
}

/// If the node stands for a subquery in FROM: the slot that is NULL only where that has no row.
fn presence_of(node: &Node) -> Option<Slot> {
    match &node.kind {
        Kind::Project(columns) if let [(slot, value)] = &columns[..] => {
            (*value == Expr::TRUE).then_some(*slot)
        }
        _ => None,
    }
}

/// Whether a subquery only joins, filters and computes, so that PostgreSQL would merge it into its query.
fn is_flat(node: &Node) -> bool {
    let is_flat = |input: &Node| presence_of(input).is_some() || with_room(|| is_flat(input));
    match &node.kind {
        Kind::Project(columns) if columns.iter().any(|it| it.1.is_volatile()) => false,
        Kind::Project(_) | Kind::Filter(_) | Kind::Barrier | Kind::Join(_) => {
            node.inputs.iter().all(is_flat)
        }
        _ => node.inputs.is_empty(),
    }
}

/// Slots that an outer join makes NULL, and of which a row of `node` has a value in at least one.
fn signs_of_a_row(node: &Node) -> Vec<Slot> {
    match (&node.kind, presence_of(node)) {
        (_, Some(presence)) => vec![presence],
        (Kind::Scan(scan), _) => vec![scan.of.key()],
        (Kind::Join(_), _) => {
            node.inputs.iter().flat_map(|it| with_room(|| signs_of_a_row(it))).collect()
        }
        _ => Vec::from_iter(node.filled()),
    }
}
