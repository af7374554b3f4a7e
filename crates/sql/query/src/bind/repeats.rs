//! Whether a key of ORDER BY or DISTINCT ON repeats a column of the output.
//!
//! Each volatile aggregate and window function in the text is computed by itself, and so has a slot of its own. But a key
//! that is spelled like a whole column is that column.

use std::collections::BTreeMap;

use super::Typed;
use super::scope::{Column, Level};
use crate::expr::{Expr, Slot};
use crate::node::{AggregateCall, Kind, Window, WindowCall};
use crate::parse::with_room;

enum Call<'a> {
    Aggregate(&'a AggregateCall),
    Window(&'a Window, &'a WindowCall),
    Set(&'a Expr),
}

struct Calls<'a>(BTreeMap<Slot, Call<'a>>);

impl Level {
    /// The position of the column that `key` repeats. The key's own calls, whose slots begin at `first`, are then forgotten.
    pub(super) fn take_repeated(
        &mut self,
        key: &Typed,
        first: Slot,
        targets: &[Column],
    ) -> Option<usize> {
        let calls = Calls::of(self);
        let position = targets.iter().position(|it| {
            it.value.collation == key.collation && calls.are_alike(&it.value.expr, &key.expr)
        })?;
        self.aggregates.retain(|it| it.output < first);
        self.set_calls.retain(|it| it.outputs[0] < first);
        self.windows.iter_mut().for_each(|window| window.calls.retain(|it| it.output < first));
        self.windows.retain(|window| !window.calls.is_empty());
        self.window_keys.retain(|it| !it.1.expr.reads(|slot| slot >= first));
        Some(position)
    }
}

impl<'a> Calls<'a> {
    fn of(level: &'a Level) -> Calls<'a> {
        let aggregates = level.aggregates.iter().map(|it| (it.output, Call::Aggregate(it)));
        let sets = level.set_calls.iter().map(|it| (it.outputs[0], Call::Set(&it.call)));
        let windows = (level.windows.iter())
            .flat_map(|window| window.calls.iter().map(|it| (it.output, Call::Window(window, it))));
        Calls(aggregates.chain(sets).chain(windows).collect())
    }

    fn are_alike(&self, one: &Expr, other: &Expr) -> bool {
        match (one, other) {
            (Expr::Apply(operation, own), Expr::Apply(its, others)) => {
                operation == its && self.are_all_alike(own, others)
            }
            (Expr::Slot(one), Expr::Slot(other)) if one != other => {
                self.0.get(one).zip(self.0.get(other)).is_some_and(|it| self.are_one(it.0, it.1))
            }
            _ => one == other,
        }
    }

    fn are_all_alike(&self, own: &[Expr], others: &[Expr]) -> bool {
        own.len() == others.len()
            && with_room(|| own.iter().zip(others).all(|it| self.are_alike(it.0, it.1)))
    }

    fn are_one(&self, one: &Call, other: &Call) -> bool {
        match (one, other) {
            (Call::Aggregate(one), Call::Aggregate(other)) => {
                one.arguments == other.arguments
                    && **one == AggregateCall { output: one.output, ..(*other).clone() }
            }
            (Call::Window(window, one), Call::Window(its, other)) => {
                let [one, other] = [taken_apart(window, one), taken_apart(its, other)];
                one.0 == other.0 && self.are_all_alike(&one.1, &other.1)
            }
            (Call::Set(one), Call::Set(other)) => self.are_alike(one, other),
            _ => false,
        }
    }
}

/// A call with its window but without their expressions, and those.
fn taken_apart(window: &Window, call: &WindowCall) -> (Box<Window>, Vec<Expr>) {
    let mut alone = Kind::Window(Box::new(Window {
        partition: window.partition.clone(),
        order: window.order.clone(),
        calls: vec![WindowCall { output: Slot(0), ..call.clone() }],
    }));
    let mut parts = Vec::new();
    alone.each_expr_mut(&mut |part| parts.push(std::mem::take(part)));
    let Kind::Window(alone) = alone else { unreachable!("it was made as one") };
    (alone, parts)
}
