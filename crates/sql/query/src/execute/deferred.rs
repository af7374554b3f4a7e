//! The operations that the evaluator leaves to the host: sequences and functions.

use std::cell::RefCell;

use tidepool_catalog::{ObjectId, Privileges, SequencePosition};
use tidepool_types::{Result, SqlError, Value, bail, sql_error};

use crate::evaluate::{Answers, Inputs, Stop};
use crate::expr::{Deferred, Expr, Fold};
use crate::{Host, as_code_of};

/// Evaluates an expression that has no subqueries.
pub async fn evaluate_alone(
    expr: &Expr,
    slots: &[Value],
    parameters: &[Value],
    host: &mut dyn Host,
) -> Result<Value> {
    if let Expr::Apply(crate::expr::Operation::Deferred(Deferred::NextValue(sequence)), _) = expr
        && !host.is_read_only()
        && let Some(number) = host.catalog_session().try_next_value(host.transaction(), sequence)
    {
        return Ok(number.into());
    }
    let mut answers = RefCell::new(Answers::default());
    loop {
        let inputs = Inputs::new(slots, parameters, host.context());
        let deferred = match inputs.with_answers(&answers).evaluate(expr) {
            Ok(value) => return Ok(value),
            Err(Stop::Failed(error)) => return Err(error),
            Err(Stop::Needs(deferred)) => deferred,
        };
        let answer = Box::pin(call(host, deferred, answers.get_mut().take_arguments())).await?;
        answers.get_mut().record(deferred, answer);
    }
}

/// Runs anything but a subquery.
pub async fn call(
    host: &mut dyn Host,
    deferred: &Deferred,
    arguments: Vec<Value>,
) -> Result<Value> {
    let has_null = arguments.iter().any(Value::is_null);
    match deferred {
        Deferred::Function(function) if function.strict && has_null => Ok(Value::Null),
        Deferred::Function(function) => host.call_function(function, arguments).await,
        Deferred::Host(function) if function.strict && has_null => Ok(Value::Null),
        Deferred::Host(function) => host.call_host_function(function, arguments).await,
        Deferred::NextValue(sequence)
            if host.is_read_only() && sequence.schema != ObjectId::TEMPORARY_SCHEMA =>
        {
            Err(read_only("nextval"))
        }
        Deferred::NextValue(sequence) => {
            host.catalog_session().next_value(host.transaction(), sequence).await.map(Value::Int)
        }
        Deferred::Fold(fold) => Box::pin(fold_rows(host, fold, &arguments[0])).await,
        Deferred::Sequence(..) if has_null => Ok(Value::Null),
        Deferred::Sequence(name, author) => Box::pin(as_code_of(*author, host, async |host| {
            sequence_function(host, name, &arguments).await
        }))
        .await
        .map(Value::Int),
        Deferred::Subquery { .. } => Err(SqlError::unsupported("a subquery in this place")),
    }
}

async fn fold_rows(host: &mut dyn Host, fold: &Fold, rows: &Value) -> Result<Value> {
    let mut inputs = vec![evaluate_alone(&fold.initial, &[], &[], host).await?];
    let mut awaits_first = fold.is_strict && inputs[0].is_null();
    for row in rows.as_array().map_or(&[][..], |rows| &rows.elements) {
        host.transaction().breathe().await?;
        inputs.truncate(1);
        inputs.extend_from_slice(&row.as_record()?.values);
        if fold.is_strict && inputs[1..].iter().any(Value::is_null) {
            continue;
        }
        inputs[0] = match std::mem::take(&mut awaits_first) {
            true => inputs.get(1).cloned().into(),
            false => evaluate_alone(&fold.transition, &[], &inputs, host).await?,
        };
    }
    evaluate_alone(&fold.finish, &[], &inputs[..1], host).await
}

async fn sequence_function(host: &mut dyn Host, name: &str, arguments: &[Value]) -> Result<i64> {
    let (session, transaction) = (host.catalog_session(), host.transaction());
    let Some(id) = arguments.first() else { return session.last_value(&host.environment().viewer) };
    let (id, viewer) = (ObjectId(id.as_int()? as u32), host.environment().viewer);
    let Some(sequence) = viewer.catalog.sequence(id) else {
        match viewer.catalog.relation(id) {
            Some(other) => bail!(WRONG_OBJECT_TYPE, "\"{}\" is not a sequence", other.name()),
            None => bail!(UNDEFINED_TABLE, "could not open relation with OID {id}"),
        }
    };
    let sufficient = match name {
        "nextval" => Privileges::USAGE | Privileges::UPDATE,
        "currval" => Privileges::USAGE | Privileges::SELECT,
        _ => Privileges::UPDATE,
    };
    if !viewer.catalog.privileges(viewer.role, id).intersects(sufficient) {
        return Err(viewer.catalog.permission_denied(id));
    }
    match (name, arguments) {
        ("nextval" | "setval", _)
            if host.is_read_only()
                && !viewer.catalog.object(id).is_some_and(|it| it.is_temporary()) =>
        {
            Err(read_only(name))
        }
        ("setval", [_, value, called @ ..]) => {
            let (last_value, is_called) = (value.as_int()?, called.iter().all(Value::is_true));
            let position = SequencePosition { last_value, is_called };
            host.catalog_session().set_value(host.transaction(), sequence, position).await?;
            Ok(last_value)
        }
        ("currval", _) => session.current_value(sequence),
        _ => session.next_value(transaction, sequence).await,
    }
}

fn read_only(function: &str) -> SqlError {
    sql_error!(READ_ONLY_SQL_TRANSACTION, "cannot execute {function}() in a read-only transaction")
}
