//! Computing a volatile expression once, where the text has it once and the plan needs it in several places.

use std::collections::BTreeMap;

use tidepool_types::{CastContext, RecordType, Result, Text, Type};

use super::scope::Column;
use super::{Binder, Typed};
use crate::expr::{Expr, Operation, Slot};
use crate::node::{AggregateCall, FrameEdge, Kind, Node, Window};

impl Binder<'_> {
    /// Computes, over `input`, the volatile arguments that their aggregates also sort by.
    pub(super) fn with_sorted_arguments(
        &mut self,
        input: Node,
        calls: &mut [AggregateCall],
    ) -> Node {
        let (mut filters, mut values) = (Vec::new(), Vec::new());
        for AggregateCall { arguments, filter, order, .. } in calls {
            for key in order.iter_mut().map(|key| sorted_value(&mut key.expr)) {
                if key.is_volatile()
                    && let Some(argument) = written_argument(arguments, key)
                {
                    let slot = self.new_slot("key");
                    *argument = Expr::Slot(slot);
                    let mut value = std::mem::replace(key, Expr::Slot(slot));
                    if let Some(filter) = filter {
                        self.guard(&mut value, filter, &mut filters);
                    }
                    values.push((slot, value));
                }
            }
        }
        input.projected(filters).projected(values)
    }

    /// Keeps `value` from being computed for a row that fails the filter, which may move to `filters` for that.
    fn guard(&mut self, value: &mut Expr, filter: &mut Expr, filters: &mut Vec<(Slot, Expr)>) {
        if !filter.is_plain() {
            let passes = self.new_slot("filter");
            filters.push((passes, std::mem::replace(filter, Expr::Slot(passes))));
        }
        *value = Operation::Case.of([filter.clone(), std::mem::take(value), Expr::NULL]);
    }

    /// Computes the windows' volatile keys and filters over `input`. As in PostgreSQL, keys that are spelled
    /// alike are one, and so is the first such column of the output.
    pub(super) fn with_window_keys(
        &mut self,
        input: Node,
        windows: &mut [Kind],
        targets: &mut [Column],
    ) -> Node {
        let (mut keys, mut filters) = (Vec::new(), Vec::new());
        let slot_of = |keys: &[(Slot, Expr)], value: &Expr| {
            keys.iter().find(|key| key.1 == *value).map(|key| Expr::Slot(key.0))
        };
        for window in windows {
            let Kind::Window(window) = window else { continue };
            for key in keys_of(window).filter(|key| key.is_volatile()) {
                *key = slot_of(&keys, key).unwrap_or_else(|| {
                    let slot = self.new_slot("key");
                    keys.push((slot, key.clone()));
                    Expr::Slot(slot)
                });
            }
            for call in &mut window.calls {
                // A window works out all of a row's inputs before it looks at any.
                if let Some(filter) = &mut call.filter {
                    let computed =
                        call.arguments.iter_mut().filter(|it| matches!(it, Expr::Apply(..)));
                    computed.for_each(|argument| self.guard(argument, filter, &mut filters));
                }
                for edge in [&mut call.frame.start, &mut call.frame.end] {
                    if let FrameEdge::Value { key, boundary, .. } = edge {
                        key.replace(&mut |part| slot_of(&keys, part));
                        boundary.replace(&mut |part| slot_of(&keys, part));
                    }
                }
            }
        }
        for (slot, key) in &keys {
            if let Some(target) = targets.iter_mut().find(|it| it.value.expr == *key) {
                target.value.expr = Expr::Slot(*slot);
            }
        }
        input.projected(keys).projected(filters)
    }

    /// `left strict right`, or `rest` if the two are equal.
    pub(super) fn compare_once(
        &mut self,
        strict: &str,
        mut pair: [Typed; 2],
        rest: Expr,
    ) -> Result<Expr> {
        let (mut fields, mut values) = (Vec::new(), Vec::new());
        for side in pair.iter_mut().filter(|side| side.data_type != Type::Unknown) {
            let field = Operation::Field(values.len()).of([Expr::Operand]);
            values.push(std::mem::replace(&mut side.expr, field));
            fields.push((Text::default(), side.data_type.clone()));
        }
        let [left, right] = pair;
        // In a row, a verdict of NULL differs from none. So `rest` can stay outside the Let, and keep its own operand.
        let of = RecordType::anonymous(vec![(Text::default(), Type::Bool)]);
        let verdict = |truth| Operation::Row(of.clone()).of([truth]);
        let is_tied = self.test("=", left.clone(), right.clone())?;
        let own =
            Operation::Case.of([is_tied, Expr::NULL, verdict(self.test(strict, left, right)?)]);
        let own =
            Operation::Let.of([Operation::Row(RecordType::anonymous(fields)).of(values), own]);
        Ok(Operation::Field(0).of([Operation::Coalesce.of([own, verdict(rest)])]))
    }
}

/// A window's key that is spelled like a column of the output, or like an earlier key, has that one's volatile
/// aggregates. Removes the key's own from `calls`, and returns what fills their slots instead.
pub(super) fn take_repeated_aggregates(
    calls: &mut Vec<AggregateCall>,
    windows: &mut [Kind],
    targets: &[Column],
) -> Vec<(Slot, Expr)> {
    if windows.is_empty() {
        return Vec::new();
    }
    let mut first_alike = BTreeMap::new();
    for call in calls.iter() {
        let mut probe = call.clone();
        let first = calls.iter().find(|other| {
            probe.output = other.output;
            **other == probe
        });
        first_alike.insert(call.output, first.unwrap_or(call).output);
    }
    // What an expression has in common with those that are spelled alike, and the aggregates that it reads.
    let spelling = |expr: &Expr| {
        let (mut spelled, mut read) = (expr.clone(), Vec::new());
        spelled.replace(&mut |part| {
            let (own, first) = first_alike.get_key_value(&part.as_slot()?)?;
            read.push(*own);
            Some(Expr::Slot(*first))
        });
        (spelled, read)
    };
    let mut known = Vec::from_iter(targets.iter().map(|target| spelling(&target.value.expr)));
    let mut sources = BTreeMap::<Slot, Slot>::new();
    for window in windows {
        let Kind::Window(window) = window else { continue };
        for key in keys_of(window) {
            let (spelled, read) = spelling(key);
            let Some((_, shared)) = known.iter().find(|it| it.0 == spelled) else {
                known.push((spelled, read));
                continue;
            };
            for (own, shared) in read.iter().zip(shared) {
                let [own, shared] = [own, shared].map(|slot| *sources.get(slot).unwrap_or(slot));
                if own != shared {
                    sources.values_mut().filter(|it| **it == own).for_each(|it| *it = shared);
                    sources.insert(own, shared);
                }
            }
        }
    }
    calls.retain(|call| !sources.contains_key(&call.output));
    sources.into_iter().map(|(own, shared)| (own, Expr::Slot(shared))).collect()
}

fn keys_of(window: &mut Window) -> impl Iterator<Item = &mut Expr> {
    let order = window.order.iter_mut().map(|key| sorted_value(&mut key.expr));
    window.partition.iter_mut().chain(order)
}

/// A sort key, without what its collation has put around it.
pub(super) fn sorted_value(key: &mut Expr) -> &mut Expr {
    if is_collation_key(key) { &mut key.arguments_mut()[0] } else { key }
}

/// Whether [`Binder::sort_key`] has made it, from a text or from a row.
fn is_collation_key(key: &Expr) -> bool {
    match key {
        Expr::Apply(Operation::Function(function), _) => function.name.ends_with("sort_key"),
        Expr::Apply(Operation::Let, parts) => is_row_of_keys(&parts[1]),
        _ => false,
    }
}

fn is_row_of_keys(expr: &Expr) -> bool {
    let Expr::Apply(Operation::Case, arms) = expr else { return false };
    let [_, _, Expr::Apply(Operation::Row(_), fields)] = &arms[..] else { return false };
    fields.iter().any(|field| is_collation_key(field) || is_row_of_keys(field))
}

/// The first that is `wanted`, but for what the binder has put around it.
fn written_argument<'e>(arguments: &'e mut [Expr], wanted: &Expr) -> Option<&'e mut Expr> {
    arguments.iter_mut().find_map(|argument| {
        if argument == wanted {
            return Some(argument);
        }
        let is_added = match &*argument {
            Expr::Apply(Operation::Cast(cast), _) => cast.context == CastContext::Implicit,
            // An aggregate of the catalog gathers its arguments in a row whose fields have no names.
            Expr::Apply(Operation::Row(of), _) => of.fields.iter().all(|it| it.0.is_empty()),
            _ => false,
        };
        if is_added { written_argument(argument.arguments_mut(), wanted) } else { None }
    })
}
