//! Telling the planner what a trigger's function does, so that an UPDATE need not read its row for it.

use std::rc::Rc;

use tidepool_catalog::{Function, Language, SearchPath, Table, Trigger};
use tidepool_query::{
    Confinement, Environment, Event, Expression, Reading, TriggerOutline, TriggerStep,
};
use tidepool_types::{Context, Type};

use super::frame::bind_alone;
use super::program::{Expr, Operation, Routine, Target};
use super::tokens::Tokens;
use super::{Firing, compile, trigger_variables};

/// A [`tidepool_query::Outliner`].
pub(crate) fn outline(
    caller: &Environment,
    table: &Table,
    trigger: &Trigger,
) -> Option<TriggerOutline> {
    let catalog = &caller.viewer.catalog;
    let function = catalog.function(trigger.function)?;
    if function.language == Language::Sql || caller.confinement != Confinement::Off {
        return None;
    }
    let steps = environment_in(function, caller).and_then(|environment| {
        let firing = Firing { table: table.id, trigger: Some(trigger.id) };
        let routine = compile(function, Some(firing), &environment).ok()?;
        let binder = StepBinder { function, routine: &routine, table, environment };
        let steps = routine.instructions.iter().map(|it| binder.step(&it.operation));
        Some(steps.map(|it| it.unwrap_or(TriggerStep::Other)).collect())
    });
    Some(TriggerOutline {
        function: function.clone(),
        steps: steps.unwrap_or_default(),
        constants: trigger_variables(catalog, table, trigger, Event::Update).into(),
        columns: named_columns(&function.body, table),
    })
}

/// `None` if it has settings that could change the value of an expression.
fn environment_in(function: &Function, caller: &Environment) -> Option<Environment> {
    let mut environment = caller.clone();
    let viewer = &mut environment.viewer;
    for (name, value) in &function.settings {
        viewer.path = name.eq_ignore_ascii_case("search_path").then(|| SearchPath::parse(value))?;
    }
    if function.security_definer {
        viewer.role = function.access.owner;
    }
    viewer.path = viewer.path.clone().for_role(viewer.role);
    Some(environment)
}

struct StepBinder<'a> {
    function: &'a Function,
    routine: &'a Routine,
    table: &'a Table,
    environment: Environment,
}

impl StepBinder<'_> {
    fn step(&self, operation: &Operation) -> Option<TriggerStep<Expression>> {
        Some(match operation {
            Operation::Assign {
                target: Target { slot, field: Some(name), subscript: None },
                value: Some(value),
            } if *slot == self.routine.trigger_rows[0] => {
                let (position, column) = self.table.column_named(name)?;
                TriggerStep::Assign(position, self.bind(value, Some(&column.data_type))?)
            }
            Operation::Jump { to, .. } => TriggerStep::Jump(*to),
            Operation::JumpUnless { condition, to } => {
                TriggerStep::JumpUnless(self.bind(condition, condition.syntax.1.as_ref())?, *to)
            }
            Operation::Return(Some(value)) => TriggerStep::Return(self.bind(value, None)?),
            _ => return None,
        })
    }

    fn bind(&self, expr: &Expr, target: Option<&Type>) -> Option<Expression> {
        // Each session keeps its own first reading of a date or a time.
        let reading = Rc::new(Reading::for_now(&Context::default()));
        let environment =
            Environment { reading: Some(reading.clone()), ..self.environment.clone() };
        let expression = bind_alone(self.routine, expr, &environment, target).ok()?;
        let has_own_scope = self.function.security_definer || !self.function.settings.is_empty();
        let is_alike = !reading.was_used()
            && !expression.has_subquery()
            && (!has_own_scope || expression.needs_no_scope());
        is_alike.then_some(expression)
    }
}

/// Those that follow NEW or OLD anywhere in the body. `None` if it has any other use for either but to return it.
fn named_columns(body: &str, table: &Table) -> Option<Vec<u16>> {
    let (mut tokens, mut columns) = (Tokens::new(body).ok()?, Vec::new());
    while !tokens.is_at_end() {
        let is_row = |ahead| matches!(tokens.peek_name(ahead).as_deref(), Some("new" | "old"));
        let text = tokens.peek(0).as_bytes();
        // A number or an escape could name them too.
        if matches!(text, [b'$', b'0'..=b'9', ..] | [b'u' | b'U', b'&', b'"', ..]) {
            return None;
        } else if tokens.is("return") && is_row(1) && tokens.peek(2) == ";" {
            tokens.position += 1;
        } else if is_row(0) {
            let name = tokens.peek_name(2).filter(|_| tokens.peek(1) == ".")?;
            columns.push(table.column_named(&name)?.0);
        }
        tokens.position += 1;
    }
    columns.sort_unstable();
    columns.dedup();
    Some(columns)
}
