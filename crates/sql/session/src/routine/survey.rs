//! `tidepool_check_function`: what a function's body needs that tidepool lacks.
//!
//! A body's SQL is bound when it is first reached, which for a rare branch may be months after an
//! application has moved. So this binds all of it now, and runs none. A statement that can't be
//! bound yet, say because it reads a table that an earlier one creates, still has its calls checked.
//!
//! Every error is reported, unless it may be gone when the function runs. What PostgreSQL has gained
//! since 15 fails with all kinds of errors, and not only with 0A000.

use std::collections::BTreeSet;
use std::rc::Rc;

use tidepool_catalog::{Function, ObjectId, Returns};
use tidepool_query::ast::Token;
use tidepool_query::{Expression, Host};
use tidepool_types::{Result, SqlError, SqlState, Type, Value};

use super::frame::{Frame, shape_of};
use super::program::{Expr, Operation, Query, Sql, Target};
use crate::Session;

impl Session {
    /// The messages of the errors that the function could meet.
    pub(crate) fn survey(&mut self, id: ObjectId) -> Result<Value> {
        let catalog = self.catalog.last_seen();
        let Some(function) = catalog.function(id) else { return Ok(Value::Null) };
        if function.aggregation.is_some() {
            return Ok(Value::array(Vec::new()));
        }
        let tables =
            catalog.tables().filter(|table| table.triggers.iter().any(|it| it.function == id));
        let settings = self.settings.layers.clone();
        let mut settle = function.settings.iter();
        let mut errors =
            match settle.try_for_each(|(name, value)| self.set(name, Some(value), true)) {
                Ok(()) => self.errors_on_all(function, tables.map(|table| table.id)),
                Err(error) => vec![error],
            };
        errors.extend(self.missing_calls(&function.body));
        self.undo_set_clauses(&function.settings, settings);
        let defines = defines_objects(&function.body);
        errors.retain(|error| !may_pass(error, function, defines));
        let messages: BTreeSet<_> = errors.into_iter().map(|error| error.message.clone()).collect();
        Ok(Value::array(messages.into_iter().map(Value::from).collect()))
    }

    /// A trigger's function may have a branch for each of its tables, which fits the columns of no other.
    fn errors_on_all(
        &mut self,
        function: &Function,
        mut tables: impl Iterator<Item = ObjectId>,
    ) -> Vec<SqlError> {
        let mut errors = self.binding_errors(function, tables.next());
        while errors.iter().any(|it| !it.is_empty())
            && let Some(table) = tables.next()
        {
            for (first, other) in errors.iter_mut().zip(self.binding_errors(function, Some(table)))
            {
                if other.is_empty() {
                    first.retain(|error| error.state == SqlState::FEATURE_NOT_SUPPORTED);
                }
            }
        }
        errors.into_iter().flatten().collect()
    }

    /// For each of its instructions.
    fn binding_errors(
        &mut self,
        function: &Function,
        table: Option<ObjectId>,
    ) -> Vec<Vec<SqlError>> {
        let routine = match super::compile(
            function,
            table.map(|table| super::Firing { table, trigger: None }),
            &self.environment(),
        ) {
            Ok(routine) => routine,
            Err(error) => return vec![vec![error]],
        };
        let values = vec![Value::Null; routine.variables.len()];
        let (mut frame, mut all) = (Frame::new(&routine, self, values), Vec::new());
        let (mut shape, mut earlier_records) = (None, Vec::<(usize, Value)>::new());
        for operation in routine.instructions.iter().map(|it| &it.operation) {
            let (statement, expressions) = fragments(operation);
            let bind = |frame: &mut Frame| {
                let bound = statement.map(|sql| {
                    frame.bind(sql, |session, environment, types, variables| {
                        session.binder.bind_statement(
                            &sql.syntax,
                            environment,
                            types,
                            Some(variables),
                        )
                    })
                });
                let shape =
                    bound.iter().flatten().find_map(|it| it.columns.as_deref()).map(shape_of);
                let mut errors = Vec::from_iter(bound.and_then(Result::err));
                errors.extend(expressions.iter().filter_map(|&expr| {
                    frame
                        .bind(expr, |_, environment, types, variables| {
                            Expression::new(
                                &expr.syntax.0,
                                environment,
                                types,
                                Some(variables),
                                None,
                            )
                            .map(Rc::new)
                        })
                        .err()
                }));
                (shape, errors)
            };
            let (mut new_shape, mut errors) = bind(&mut frame);
            // Another branch may have assigned a record, with fields of other types.
            for (slot, record) in &mut earlier_records {
                if errors.iter().all(|it| it.state == SqlState::FEATURE_NOT_SUPPORTED) {
                    break;
                }
                std::mem::swap(&mut frame.values[*slot], record);
                let other = bind(&mut frame);
                std::mem::swap(&mut frame.values[*slot], record);
                if other.1.is_empty() {
                    (new_shape, errors) = other;
                }
            }
            // A loop's variables are assigned by the instruction after its query's.
            if !matches!(operation, Operation::Next { .. }) {
                shape = new_shape;
            }
            all.push(errors);
            // A record gets the fields of its query, so that what reads it can be bound too.
            if let Operation::Run { into, .. }
            | Operation::Fetch { into, .. }
            | Operation::Next { targets: into, .. } = operation
                && let [Target { slot, field: None, .. }] = into[..]
                && routine.variables[slot].data_type == Type::RECORD
            {
                let record = shape.take().map_or(Value::Null, |of| {
                    let nulls = vec![Value::Null; of.fields.len()];
                    Value::record(of, nulls)
                });
                earlier_records.push((slot, std::mem::replace(&mut frame.values[slot], record)));
            }
        }
        all
    }

    /// An error for each name before a bracket that is a function only in PostgreSQL.
    fn missing_calls(&self, body: &str) -> Vec<SqlError> {
        let (catalog, tokens) =
            (self.catalog.last_seen(), tidepool_query::scan_tokens(body).unwrap_or_default());
        let calls = tokens.windows(3).filter(|it| {
            // Elsewhere it is a table or an alias with its columns.
            ![Token::Into, Token::As, Token::Ascii41, Token::With].contains(&it[0].token())
                && (it[1].token(), it[2].token()) == (Token::Ident, Token::Ascii40)
        });
        let names = calls.map(|it| body[it[1].start as usize..it[1].end as usize].to_lowercase());
        let is_known = |name: &str| {
            catalog.objects().any(|object| object.name() == name)
                || tidepool_query::is_built_in(name, &self.thread.host_functions)
        };
        let is_newer = |name: &str| {
            include_str!("newer_functions.txt").split_whitespace().any(|it| it == name)
        };
        let missing = |name: String| match is_newer(&name) {
            true => Some(SqlError::unsupported(format_args!("function {name}"))),
            // Any other word may be PL/pgSQL's, or a cursor's name.
            false => (tidepool_types::Function::resolve(&name, &[]).err())
                .filter(|error| error.state == SqlState::FEATURE_NOT_SUPPORTED),
        };
        names.filter(|name| !is_known(name)).filter_map(missing).collect()
    }
}

/// Whether the error may come only of binding the body now, and out of its order.
fn may_pass(error: &SqlError, function: &Function, defines_objects: bool) -> bool {
    let message = &error.message;
    match error.state {
        SqlState::FEATURE_NOT_SUPPORTED => false,
        // Its types are not known yet.
        _ if function.is_polymorphic() => true,
        // A record that is not assigned yet, or the rights of whoever asks.
        SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE | SqlState::INSUFFICIENT_PRIVILEGE => true,
        // Its caller may create a temporary table for it, but none of the system's.
        SqlState::UNDEFINED_TABLE => {
            let name = message.strip_prefix("relation \"");
            name.is_some_and(|it| !it.starts_with("pg_") || it.starts_with("pg_temp."))
        }
        // A record has other fields on another branch, or in a trigger on another table.
        SqlState::UNDEFINED_COLUMN if function.returns == Returns::Trigger => true,
        SqlState::UNDEFINED_COLUMN if message.contains("record") => true,
        SqlState::UNDEFINED_COLUMN
        | SqlState::UNDEFINED_FUNCTION
        | SqlState::UNDEFINED_OBJECT
        | SqlState::INVALID_SCHEMA_NAME => defines_objects,
        // Such as a division by zero, on a branch that is there to fail.
        _ => error.state.as_str().starts_with("22"),
    }
}

fn defines_objects(body: &str) -> bool {
    let tokens = tidepool_query::scan_tokens(body).unwrap_or_default();
    tokens.iter().any(|it| [Token::Create, Token::Alter].contains(&it.token()))
}

fn fragments(operation: &Operation) -> (Option<&Sql>, Vec<&Expr>) {
    use Operation::*;
    match operation {
        Run { query, .. } | StartRows(query) | ReturnQuery(query) | Open { query, .. } => {
            match query {
                Query::Static(sql) => (Some(sql), Vec::new()),
                Query::Dynamic { text, using } => (None, using.iter().chain([text]).collect()),
            }
        }
        Perform(sql) | Call { call: sql, .. } => (Some(sql), Vec::new()),
        Assign { value, .. } | Return(value) | ReturnNext(value) => (None, value.iter().collect()),
        AssignArguments(all) => (None, all.iter().map(|it| &it.1).collect()),
        JumpUnless { condition, .. } | StartElements(condition) | Assert { condition, .. } => {
            (None, vec![condition])
        }
        StartRange { from, through, .. } => (None, vec![from, through]),
        Raise(raise) => {
            (None, raise.arguments.iter().chain(raise.options.iter().map(|it| &it.1)).collect())
        }
        _ => (None, Vec::new()),
    }
}
