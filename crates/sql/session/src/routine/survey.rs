//! `tidepool_check_function`: what a function's body needs that tidepool lacks.
//!
//! A body's SQL is bound when it is first reached, which for a rare branch may be months after an
//! application has moved. So this binds all of it now, and runs none. A statement that can't be
//! bound yet, say because it reads a record that an earlier one fills, still has its calls checked.

use std::collections::BTreeSet;
use std::rc::Rc;

use tidepool_catalog::{Function, ObjectId};
use tidepool_query::ast::Token;
use tidepool_query::{Expression, Host};
use tidepool_types::{Result, SqlError, SqlState, Value};

use super::frame::Frame;
use super::program::{Expr, Operation, Query, Sql};
use crate::Session;

impl Session {
    /// The messages of the 0A000 errors that the function could meet.
    pub(crate) fn survey(&mut self, id: ObjectId) -> Result<Value> {
        let catalog = self.catalog.last_seen();
        let Some(function) = catalog.function(id) else { return Ok(Value::Null) };
        if function.aggregation.is_some() {
            return Ok(Value::array(Vec::new()));
        }
        let table =
            catalog.tables().find(|table| table.triggers.iter().any(|it| it.function == id));
        let settings = self.settings.layers.clone();
        let mut settle = function.settings.iter();
        let mut errors =
            match settle.try_for_each(|(name, value)| self.set(name, Some(value), true)) {
                Ok(()) => self.binding_errors(function, table.map(|table| table.id)),
                Err(error) => vec![error],
            };
        errors.extend(self.missing_calls(&function.body));
        self.undo_set_clauses(&function.settings, settings);
        errors.retain(|error| error.state == SqlState::FEATURE_NOT_SUPPORTED);
        let messages: BTreeSet<_> = errors.into_iter().map(|error| error.message.clone()).collect();
        Ok(Value::array(messages.into_iter().map(Value::from).collect()))
    }

    fn binding_errors(&mut self, function: &Function, table: Option<ObjectId>) -> Vec<SqlError> {
        let routine = match super::compile(
            function,
            table.map(|table| super::Firing { table, naming: None }),
            &self.environment(),
        ) {
            Ok(routine) => routine,
            Err(error) => return vec![error],
        };
        let values = vec![Value::Null; routine.variables.len()];
        let (frame, mut errors) = (Frame::new(&routine, self, values), Vec::new());
        for (statement, expressions) in
            routine.instructions.iter().map(|it| fragments(&it.operation))
        {
            errors.extend(statement.and_then(|sql| {
                frame
                    .bind(sql, |session, environment, types, variables| {
                        session.binder.bind_statement(
                            &sql.syntax,
                            environment,
                            types,
                            Some(variables),
                        )
                    })
                    .err()
            }));
            errors.extend(expressions.into_iter().filter_map(|expr| {
                frame
                    .bind(expr, |_, environment, types, variables| {
                        Expression::new(&expr.syntax.0, environment, types, Some(variables), None)
                            .map(Rc::new)
                    })
                    .err()
            }));
        }
        errors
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
        names
            .filter(|name| !is_known(name))
            .filter_map(|name| tidepool_types::Function::resolve(&name, &[]).err())
            .collect()
    }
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
