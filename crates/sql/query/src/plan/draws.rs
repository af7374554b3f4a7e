//! Deciding whether an INSERT may draw from sequences for rows that it has yet to reach.
//!
//! A value that is drawn after the wait for an earlier row's key is later than those of the key's last holder.

use super::effects::effects_in;
use crate::expr::{Expr, Slots};
use crate::node::{Action, Kind, Modify, Node};

/// For an INSERT whose only effects are so many draws, all of which make its rows.
pub(super) fn keep_draws_behind_waits(modify: &mut Modify, input: &mut Node, draws: usize) {
    let Action::Insert { values, .. } = &modify.action else { return };
    if matches!(input.kind, Kind::Unit) || !may_wait_for_key(modify, values, input) {
        return;
    }
    let Action::Insert { values, .. } = &mut modify.action else { return };
    // Several would change their order.
    if draws == 1 {
        take_over_draw(values, input);
    }
    // The rest of a row can be made ahead only if its draws need nothing of the input.
    let separable = values.iter().filter(|it| needs_no_input(it));
    modify.may_read_ahead = separable.map(effects_in).sum::<usize>() == draws;
    modify.draws_in_turn = true;
}

/// Moves the draw of `INSERT ... SELECT nextval(...), ...` from the query's last step to the value that reads it.
fn take_over_draw(values: &mut [Expr], input: &mut Node) {
    let Kind::Project(computed) = &mut input.kind else { return };
    let is_separable = |it: &Expr| it.has_effects() && needs_no_input(it);
    let Some(position) = computed.iter().position(|it| is_separable(&it.1)) else { return };
    let (drawn, mut readers) = (Expr::Slot(computed[position].0), 0);
    values.iter().for_each(|it| it.for_each(&mut |part| readers += usize::from(*part == drawn)));
    if readers == 1 && !computed.iter().any(|it| it.1.any(&mut |part| *part == drawn)) {
        let draw = std::mem::replace(&mut computed[position].1, Expr::NULL);
        values
            .iter_mut()
            .for_each(|it| it.replace(&mut |part| (*part == drawn).then(|| draw.clone())));
    }
}

fn needs_no_input(expr: &Expr) -> bool {
    !expr.reads(|_| true) && !expr.has_subquery()
}

/// No one else has a key with a value that has just been drawn.
fn may_wait_for_key(modify: &Modify, values: &[Expr], input: &Node) -> bool {
    let drawn = drawn_slots(input);
    let is_drawn = |&column: &u16| {
        values.get(usize::from(column)).is_some_and(|value| {
            let mut read = Slots::new();
            value.add_slots_to(&mut read);
            value.has_effects() || !read.is_disjoint(&drawn)
        })
    };
    modify.layouts().map(|it| &it.table).filter(|it| !it.is_temporary()).any(|table| {
        let unique = table.indexes.iter().filter(|it| it.unique).map(|it| &it.reads[..]);
        let mut keys = unique.chain(table.primary_key.as_ref().map(|it| &it.columns[..]));
        !table.exclusions.is_empty() || keys.any(|key| !key.iter().any(is_drawn))
    })
}

fn drawn_slots(input: &Node) -> Slots {
    let mut drawn = Slots::new();
    input.for_each(&mut |node| match &node.kind {
        Kind::Project(computed) => {
            drawn.extend(computed.iter().filter(|it| it.1.has_effects()).map(|it| it.0));
        }
        Kind::Values { rows, outputs } => {
            let is_drawn = |&at: &usize| rows.iter().all(|row| row[at].has_effects());
            drawn.extend((0..outputs.len()).filter(is_drawn).map(|at| outputs[at]));
        }
        _ => {}
    });
    drawn
}
