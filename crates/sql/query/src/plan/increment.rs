//! Finding increments in ordinary UPDATEs, and the guards under which they may commute.
//!
//! The owner of a row admits an increment only if its guards hold of the row afterwards. If they
//! don't, the statement runs again with an ordinary lock. So guards may refuse too much, but must
//! never admit an update that would have failed or matched no row: they must imply the WHERE,
//! every CHECK that the update could break, and that no step of the arithmetic overflows or rounds.
//!
//! The statement may also set other columns to values that don't depend on the row, and may name the
//! row by any unique key. That key is then one more guard.
//!
//! An owner adds to no NULL, so `COALESCE(column, ...)` counts as the column. Of a CASE, the parameters choose a branch, and
//! what that branch asks of the row is one more guard.

use std::sync::Arc;

use smallvec::SmallVec;
use tidepool_base::{Amount, Edit, Guard, Increment, Row, Shortcut, mark};
use tidepool_catalog::Table;
use tidepool_txn::RowKey;
use tidepool_types::{Comparison, Context, Result, Type, Value};

use super::branches::{Branch, branches, chooses};
use super::row_update::RowUpdate;
use crate::evaluate::Inputs;
use crate::expr::{Arithmetic, Expr, Operation};
use crate::node::{Lock, Modify, TableSlots};
use crate::{Duty, Event, Host};

/// A leaf doesn't count an edit towards its size until it is pruned.
pub(super) const MAX_SET_BYTES: usize = 256;
const UNITS_IN_ONE: i128 = 10_i128.pow(Amount::MAX_SCALE as u32);

#[derive(Debug)]
pub struct IncrementPlan {
    table: Arc<Table>,
    /// For each column, the first whose fixed conditions hold is made.
    additions: Vec<Vec<Addition>>,
    assignments: Vec<(u16, Expr)>,
    conditions: Vec<Condition>,
    /// See [`RowUpdate::changing`].
    changing: Vec<u16>,
    has_choices: bool,
}

#[derive(Debug)]
struct Addition {
    conditions: Vec<Condition>,
    sum: Sum,
}

/// `column ± term ± term ...`, from left to right.
#[derive(Debug)]
struct Sum {
    column: u16,
    terms: Vec<Term>,
}

#[derive(Debug)]
struct Term {
    value: Expr,
    subtracted: bool,
    /// In units: what the sum so far must lie within, once this term is in it.
    range: Option<(i128, i128)>,
}

#[derive(Debug)]
enum Condition {
    /// `sum test bound`, of the row before the update, or else after it.
    Compared { sum: Sum, test: Comparison, bound: Expr, before: bool },
    /// Of a column that is not a number. NULL counts as a value only if `or_null`.
    Equals { column: u16, value: Expr, or_null: bool },
    /// It reads no column.
    Fixed(Expr),
    /// The second need not hold if the first does, which reads no column.
    Either(Expr, Box<Condition>),
}

impl IncrementPlan {
    /// What an increment does when it stands in for the UPDATE. Its guards are the checks.
    pub fn does(duty: Duty) -> bool {
        matches!(
            duty,
            Duty::Checks
                | Duty::FeedEvents
                | Duty::OwnSession
                | Duty::GeneratedColumns { changes: false }
                | Duty::Trigger { fires: false, .. }
                | Duty::Routing { changes: false }
                | Duty::Bounds { changes: false }
                | Duty::Key { changes: false }
                | Duty::DeferrableKey { changes: false }
                | Duty::Exclusion { changes: false }
                | Duty::Parents { changes: false, .. }
                | Duty::Children { changes: false }
        )
    }

    /// The same, for an update that stands in for its triggers too.
    pub(super) fn does_beside_triggers(duty: Duty) -> bool {
        Self::does(duty) || matches!(duty, Duty::Trigger { .. })
    }

    /// As a lock's forecast it leaves the writing to the operators, so it need only be right about the new row.
    pub fn forecast(modify: &Modify, lock: &Lock) -> Option<IncrementPlan> {
        let mut update = RowUpdate::find(modify, lock)?;
        // Its tests must stay, since they keep it from waiting for a row that it does not match.
        update.checks.retain(|it| is_guard(it, &modify.of));
        let foresees =
            |duty| Self::does_beside_triggers(duty) || matches!(duty, Duty::ReplicaIdentity);
        modify.layout.is_served_by(&[Event::Update], &update.assigned(), foresees).then_some(())?;
        IncrementPlan::new(&update)
    }

    /// For a row that has been found by its key.
    pub fn new(update: &RowUpdate) -> Option<IncrementPlan> {
        let RowUpdate { of, assignments, tests, checks, changing, after_triggers: _ } = update;
        let (fixed, sums): (Vec<_>, Vec<_>) =
            assignments.iter().cloned().partition(|(_, expr)| is_fixed(expr));
        let additions = sums.iter().map(|(column, expr)| Addition::each_of(*column, expr, of));
        let additions: Vec<_> = additions.collect::<Option<_>>()?;
        let has_choices = sums.iter().map(|it| &it.1).chain(tests).any(chooses);
        let all = tests.iter().map(|it| (it, true)).chain(checks.iter().map(|it| (it, false)));
        let conditions: Vec<_> =
            all.map(|(it, before)| Condition::of(it, of, before)).collect::<Option<_>>()?;
        let is_set = |column: u16| fixed.iter().any(|assignment| assignment.0 == column);
        let of_branches = additions.iter().flatten().flat_map(|it| &it.conditions);
        if conditions.iter().chain(of_branches).filter_map(Condition::column).any(is_set) {
            return None;
        }
        Some(IncrementPlan {
            table: of.table.clone(),
            additions,
            assignments: fixed,
            conditions,
            changing: changing.clone(),
            has_choices,
        })
    }

    /// If not, it only sets columns, and so has nothing to gain by overlapping with others.
    pub fn adds(&self) -> bool {
        !self.additions.is_empty()
    }

    /// `None` if, with these parameters, only an ordinary update can tell what happens.
    pub fn prepare(&self, parameters: &[Value], context: &Context) -> Option<Increment> {
        let inputs = Inputs::new(&[], parameters, context);
        if self.has_choices && !Shortcut::OtherIncrements.is_on() {
            return None;
        }
        let (mut increment, mut chosen) = (Increment::default(), SmallVec::<[&Addition; 4]>::new());
        for choices in &self.additions {
            chosen.push(choices.iter().find(|it| it.applies(&inputs))?);
        }
        for Addition { sum, .. } in &chosen {
            let amount = sum.total(&inputs)?;
            let scale = match self.table.column(sum.column).data_type {
                Type::Numeric(typmod) => typmod.precision_and_scale().map_or(i32::MAX, |it| it.1),
                _ => 0,
            };
            if i32::from(amount.scale()) > scale
                || amount.digits() == 0 && self.changing.contains(&sum.column)
            {
                return None;
            }
            increment.edits.push(Edit::Add { column: sum.column, amount });
        }
        for (column, expr) in &self.assignments {
            let (value, mut field) = (inputs.value(expr).ok()?, Row::new());
            value.write_field(&mut field);
            if field.len() > MAX_SET_BYTES || value.is_null() && self.table.column(*column).not_null
            {
                return None;
            }
            increment.edits.push(Edit::Set { column: *column, value: field });
        }
        let Increment { edits, guards } = &mut increment;
        let added = |column| {
            edits
                .iter()
                .find(|it| it.column() == column)
                .and_then(Edit::amount)
                .map_or(0, Amount::units)
        };
        let sums = chosen.iter().map(|it| &it.sum);
        for sum in sums.filter(|sum| sum.terms.iter().any(|it| it.range.is_some())) {
            sum.guard_steps(-added(sum.column), &inputs, guards)?;
        }
        for condition in self.conditions.iter().chain(chosen.iter().flat_map(|it| &it.conditions)) {
            let condition = match condition {
                Condition::Either(excuse, _) if inputs.value(excuse).ok()?.is_true() => continue,
                Condition::Either(_, other) => other,
                other => other,
            };
            match condition {
                Condition::Either(..) => return None,
                Condition::Fixed(expr) => {
                    inputs.value(expr).ok().filter(Value::is_true).map(drop)?
                }
                Condition::Equals { column, value, or_null } => {
                    let value =
                        inputs.value(value).ok().filter(|value| *or_null || !value.is_null())?;
                    guard_equal(*column, &value, guards);
                }
                Condition::Compared { sum, test, bound, before } => {
                    let start = if *before { -added(sum.column) } else { 0 };
                    let offset = sum.guard_steps(start, &inputs, guards)?;
                    let units = amount_of(bound, false, &inputs)?.units() - offset;
                    let (least, most) = match test {
                        Comparison::Equal => (Some(units), Some(units)),
                        Comparison::Greater => (Some(units + 1), None),
                        Comparison::GreaterOrEqual => (Some(units), None),
                        Comparison::Less => (None, Some(units - 1)),
                        Comparison::LessOrEqual => (None, Some(units)),
                        Comparison::NotEqual => return None,
                    };
                    guard_range(sum.column, least, most, guards);
                }
            }
        }
        Some(increment)
    }

    /// [`tidepool_catalog::CatalogSession::increment`], which also counts it.
    pub async fn make(
        host: &dyn Host,
        table: &Arc<Table>,
        at: &RowKey,
        increment: Increment,
        is_deferred: bool,
    ) -> Result<bool> {
        let (session, transaction) = (host.catalog_session(), host.transaction());
        let is_made = session.increment(transaction, table, at, increment, is_deferred).await?;
        mark!(statement_increments, is_made);
        if is_made {
            tidepool_catalog::usage::count_write(transaction, table, crate::Event::Update);
        }
        Ok(is_made)
    }
}

impl Addition {
    /// For the branches of an assignment that are sums.
    fn each_of(column: u16, expr: &Expr, of: &TableSlots) -> Option<Vec<Addition>> {
        let is_null_test = |test: &Expr| match test {
            Expr::Apply(Operation::IsNull, inner) => inner[0].as_slot() == Some(of.column(column)),
            _ => false,
        };
        let addition = |Branch { conditions, value }| {
            // The row can't be asked which branch it wants, so one that the row chooses must add.
            let may_add_nothing = !conditions.is_empty() && conditions.iter().all(is_fixed);
            let sum = assigned_sum(column, &value, of, may_add_nothing)?;
            let is_implied = |test: &&Expr| matches!(test, Expr::Apply(Operation::Not, inner) if is_null_test(&inner[0]));
            let tests = conditions.iter().filter(|test| !is_implied(test));
            let conditions = tests.map(|it| Condition::of(it, of, true)).collect::<Option<_>>()?;
            Some(Addition { conditions, sum })
        };
        Some(Vec::from_iter(branches(expr).into_iter().filter_map(addition)))
            .filter(|it| !it.is_empty())
    }

    fn applies(&self, inputs: &Inputs<'_>) -> bool {
        self.conditions.iter().all(|condition| match condition {
            Condition::Fixed(expr) => inputs.value(expr).is_ok_and(|it| it.is_true()),
            _ => true,
        })
    }
}

/// The sum that is assigned to a column, with the column's own range as its last.
fn assigned_sum(column: u16, expr: &Expr, of: &TableSlots, may_add_nothing: bool) -> Option<Sum> {
    let target = &of.table.column(column).data_type;
    let uncast = match expr {
        // Only the column's own cast may be left to the guards. Any other rounds or fails in its own way.
        Expr::Apply(Operation::Cast(cast), value)
            if cast.to == *target && cast.from.is_integer() == target.is_integer() =>
        {
            &value[0]
        }
        other => other,
    };
    let mut sum = Sum::of(uncast, of, false).filter(|sum| sum.column == column)?;
    if sum.terms.is_empty() && may_add_nothing {
        sum.terms.push(Term {
            value: Expr::Constant(Value::Int(0)),
            subtracted: false,
            range: None,
        });
    }
    let own = match target {
        Type::Numeric(typmod) => match typmod.precision_and_scale() {
            Some((_, ..0)) => return None,
            Some((precision, scale)) => {
                let digits =
                    u32::try_from(precision - scale + i32::from(Amount::MAX_SCALE)).ok()?;
                10_i128.checked_pow(digits).map(|limit| (1 - limit, limit - 1))
            }
            None => None,
        },
        integer => range_in_units(integer),
    };
    // No operator's type is narrower than its column's, and owners guard `bigint` unasked.
    let last = sum.terms.last_mut()?;
    last.range = own.filter(|_| *target != Type::Int8);
    Some(sum)
}

fn range_in_units(of: &Type) -> Option<(i128, i128)> {
    of.integer_range()
        .map(|(least, most)| (i128::from(least) * UNITS_IN_ONE, i128::from(most) * UNITS_IN_ONE))
}

impl Sum {
    /// With `may_widen`, an integer may be cast to numeric on the way.
    fn of(expr: &Expr, of: &TableSlots, may_widen: bool) -> Option<Sum> {
        let (subtracted, range, sides) = match expr {
            Expr::Slot(slot) => {
                let column = slot.0.checked_sub(of.first.0)?;
                let data_type = &of.table.columns.get(column)?.data_type;
                let is_exact = data_type.is_integer() || matches!(data_type, Type::Numeric(_));
                return is_exact.then(|| Sum { column: column as u16, terms: Vec::new() });
            }
            Expr::Apply(Operation::Coalesce, values) if expr.is_plain() => {
                return Sum::of(&values[0], of, may_widen);
            }
            Expr::Apply(Operation::Cast(cast), value)
                if may_widen && cast.from.is_integer() && cast.to == Type::NUMERIC =>
            {
                return Sum::of(&value[0], of, may_widen);
            }
            Expr::Apply(
                Operation::Integer(kind @ (Arithmetic::Add | Arithmetic::Subtract), function),
                sides,
            ) => (*kind == Arithmetic::Subtract, range_in_units(&function.result), sides),
            Expr::Apply(Operation::Function(function), sides)
                if matches!(function.name, "+" | "-")
                    && matches!(function.arguments[..], [Type::Numeric(_), Type::Numeric(_)]) =>
            {
                (function.name == "-", None, sides)
            }
            _ => return None,
        };
        let (rest, value) = match &sides[..] {
            [rest, value] if is_fixed(value) => (rest, value),
            [value, rest] if is_fixed(value) && !subtracted => (rest, value),
            _ => return None,
        };
        let mut sum = Sum::of(rest, of, may_widen)?;
        sum.terms.push(Term { value: value.clone(), subtracted, range });
        Some(sum)
    }

    fn total(&self, inputs: &Inputs<'_>) -> Option<Amount> {
        let mut amounts =
            self.terms.iter().map(|term| amount_of(&term.value, term.subtracted, inputs));
        let first = amounts.next()??;
        amounts.try_fold(first, |total, amount| total.checked_add(amount?))
    }

    /// Guards each step against overflow. The sum starts at the column's new value plus `offset`,
    /// and ends at its new value plus what this returns.
    fn guard_steps(
        &self,
        mut offset: i128,
        inputs: &Inputs<'_>,
        guards: &mut Vec<Guard>,
    ) -> Option<i128> {
        for term in &self.terms {
            offset =
                offset.checked_add(amount_of(&term.value, term.subtracted, inputs)?.units())?;
            if let Some((least, most)) = term.range {
                guard_range(
                    self.column,
                    Some(least.checked_sub(offset)?),
                    Some(most.checked_sub(offset)?),
                    guards,
                );
            }
        }
        Some(offset)
    }
}

/// Whether it has one value for the statement, whatever the row.
pub(super) fn is_fixed(expr: &Expr) -> bool {
    expr.is_plain() && expr.slots().is_empty()
}

/// Whether a row's owner can judge the condition as it stands.
pub(super) fn is_guard(condition: &Expr, of: &TableSlots) -> bool {
    Condition::of(condition, of, true).is_some()
}

impl Condition {
    fn column(&self) -> Option<u16> {
        match self {
            Condition::Compared { sum: Sum { column, .. }, .. }
            | Condition::Equals { column, .. } => Some(*column),
            Condition::Either(_, other) => other.column(),
            Condition::Fixed(_) => None,
        }
    }

    fn of(condition: &Expr, of: &TableSlots, before: bool) -> Option<Condition> {
        let column_of = |expr: &Expr| {
            let column = expr.as_slot().filter(|slot| *slot != of.key())?.0 - of.first.0;
            Some(column as u16)
        };
        let equals = |column: &Expr, value: Expr, or_null| {
            Some(Condition::Equals { column: column_of(column)?, value, or_null })
        };
        match condition {
            _ if is_fixed(condition) => Some(Condition::Fixed(condition.clone())),
            Expr::Apply(Operation::Or, parts) => {
                let (fixed, others): (Vec<_>, Vec<_>) = parts.iter().cloned().partition(is_fixed);
                let [other] = &others[..] else { return None };
                Some(Condition::Either(
                    Operation::Or.of(fixed),
                    Condition::of(other, of, before)?.into(),
                ))
            }
            Expr::Slot(_) => equals(condition, Expr::TRUE, false),
            Expr::Apply(Operation::Not, inner) => {
                equals(&inner[0], Expr::Constant(false.into()), false)
            }
            Expr::Apply(Operation::IsNull, inner) => equals(&inner[0], Expr::NULL, true),
            _ => {
                let (left, test, bound) = condition.comparisons().find(|it| is_fixed(it.2))?;
                match (Sum::of(left, of, true), test) {
                    (_, Comparison::NotEqual) => None,
                    (Some(sum), _) => {
                        Some(Condition::Compared { sum, test, bound: bound.clone(), before })
                    }
                    (None, Comparison::Equal) => equals(left, bound.clone(), false),
                    (None, _) => None,
                }
            }
        }
    }
}

fn amount_of(expr: &Expr, negated: bool, inputs: &Inputs<'_>) -> Option<Amount> {
    match inputs.value(expr).ok()? {
        Value::Int(number) if negated => number.checked_neg().map(Amount::from),
        Value::Int(number) => Some(number.into()),
        other if negated => other.to_amount().map(Amount::negated),
        other => other.to_amount(),
    }
}

fn guard_range(column: u16, least: Option<i128>, most: Option<i128>, guards: &mut Vec<Guard>) {
    guards.extend(least.map(|units| Guard::AtLeast { column, units }));
    guards.extend(most.map(|units| Guard::AtMost { column, units }));
}

/// Equal fields hold equal values, though the reverse is not always so.
pub(super) fn guard_equal(column: u16, value: &Value, guards: &mut Vec<Guard>) {
    let mut stored = Row::new();
    value.write_field(&mut stored);
    match stored.fields().next().and_then(Amount::of).map(Amount::units) {
        Some(units) => guard_range(column, Some(units), Some(units), guards),
        None => guards.push(Guard::Equals { column, value: stored }),
    }
}
