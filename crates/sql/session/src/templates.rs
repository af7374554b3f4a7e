//! Statements whose text changes each time, by a literal or a tracer's comment, share a template.
//!
//! They thus share its syntax, its plan, and all that has been learnt of those. Whatever goes wrong with a template,
//! the statement is then parsed as it was written, so every error is the original's.

use std::rc::Rc;

use smallvec::SmallVec;
use tidepool_query::Reading;
use tidepool_txn::Interrupt;
use tidepool_types::{Result, Type, Value};

use crate::literals::{self, Lifting, Literal, Literals};
use crate::statement::{Action, Parsed, Statement, StatementCache};
use crate::{Prepared, Session};

pub(crate) const MAX_TEXT_BYTES: usize = StatementCache::MAX_TEXT_BYTES / 4;

/// In the extended protocol, so many texts of one template are kept as they are. A text that never changes is then
/// found without being read.
const TEXTS_KEPT_APART: u8 = 8;

/// How a client wrote a statement of the extended protocol for which a template stands.
pub(crate) struct Wording {
    pub template: Rc<Prepared>,
    pub text: Box<str>,
    /// The template's arguments after the client's own.
    pub literals: Vec<Value>,
}

/// The template for a Parse, before it is bound.
pub(crate) struct Found {
    pub statement: Rc<Statement>,
    literals: Literals,
    own_parameters: usize,
}

impl Session {
    pub(crate) fn cached_statement(&self, text: &str) -> Option<Rc<Statement>> {
        let mut cache = self.thread.statements.borrow_mut();
        cache.get(text).unwrap_or_else(|| {
            let all = Interrupt::govern(None, || tidepool_query::parse(text));
            let only = all.ok().filter(|all| all.len() == 1).and_then(|mut all| all.pop());
            let statement = only.and_then(|only| {
                let statement =
                    Statement::new(Parsed::new(text.into(), only.span, Some(only.node)));
                cache.offer(&statement).then_some(statement)
            });
            if statement.is_none() {
                cache.insert(text.into(), None);
            }
            statement
        })
    }

    /// For a Parse whose text is not in the cache.
    pub(crate) fn find_template(&self, text: &str, mut lifting: Lifting) -> Option<Found> {
        if text.len() > MAX_TEXT_BYTES || !starts_common_statement(literals::after_comments(text)) {
            return None;
        }
        let (mut template, mut literals) = (String::with_capacity(text.len()), Literals::new());
        let end = literals::lift(text, 0, &mut lifting, &mut template, &mut literals)?;
        // Without literals, the second look finds the same.
        let is_other = match lifting {
            Lifting::Nothing => template != text.trim_end_matches(';'),
            Lifting::Literals | Lifting::LiteralsAfter(_) => !literals.is_empty(),
        };
        if !is_other || !literals::after_comments(&text[end..]).is_empty() {
            return None;
        }
        let statement = self.cached_statement(&template)?;
        let earlier = statement.texts.replace(statement.texts.get().saturating_add(1));
        let own_parameters = if let Lifting::LiteralsAfter(own) = lifting { own } else { 0 };
        (earlier >= TEXTS_KEPT_APART).then_some(Found { statement, literals, own_parameters })
    }

    /// What a Parse of `text` prepares, if the template can stand for it.
    pub(crate) async fn enter_found(
        &mut self,
        Found { statement, literals, own_parameters }: &Found,
        text: &str,
        declared: &[Type],
        reading: &Reading,
    ) -> Result<Option<Rc<Prepared>>> {
        let (mut types, mut values) = (SmallVec::<[Type; 8]>::from(declared), Vec::new());
        types.resize(declared.len().max(*own_parameters), Type::Unknown);
        let template =
            self.enter_template(statement, &types, reading, literals, text, &mut values).await?;
        Ok(template.map(|template| {
            Prepared::worded(Wording { template, text: text.into(), literals: values }, reading)
        }))
    }

    /// The template, entered, with the values of its literals in `arguments`. `None` if it can't stand for
    /// the statement, which includes every case where that has an error to report.
    pub(crate) async fn enter_template(
        &mut self,
        statement: &Statement,
        own_types: &[Type],
        reading: &Reading,
        literals: &Literals,
        text: &str,
        arguments: &mut Vec<Value>,
    ) -> Result<Option<Rc<Prepared>>> {
        let is_unsuited = || {
            !statement.parsed.needs_binding()
                || statement.unsuited_at.get() == Some(self.binder.last_basis())
        };
        if !literals.is_empty() && is_unsuited() {
            return Ok(None);
        }
        let lifted_types = literals.iter().map(|literal| match literal {
            Literal::Int4(_) => Type::Int4,
            Literal::Int8(_) => Type::Int8,
            Literal::Numeric(_) => Type::NUMERIC,
            Literal::String(_) => Type::Unknown,
        });
        let types: SmallVec<[Type; 8]> = own_types.iter().cloned().chain(lifted_types).collect();
        let prepared = match self.enter_with_reading(statement, &types, reading).await {
            Ok(prepared) if literals.is_empty() => return Ok(Some(prepared)),
            Ok(prepared) => prepared,
            Err(error) if error.engine.is_some() || !self.can_outlive(&error) => return Err(error),
            Err(_) => {
                statement.unsuited_at.set(Some(self.binder.last_basis()));
                return Ok(None);
            }
        };
        if !prepared.suits_literals() {
            statement.unsuited_at.set(Some(prepared.basis));
            return Ok(None);
        }
        // A null for each of the client's own lets all that is computed only of literals be tried.
        arguments.resize(own_types.len(), Value::Null);
        for (literal, of) in literals.iter().zip(&prepared.parameters()[own_types.len()..]) {
            let value = match literal {
                Literal::Int4(number) => Ok(Value::from(*number)),
                Literal::Int8(number) => Ok(Value::from(*number)),
                Literal::Numeric(span) | Literal::String(span) => {
                    Value::parse(&literals::unquote(&text[span.clone()]), of, self.context())
                }
            };
            arguments.extend(value);
        }
        if arguments.len() < types.len()
            || matches!(&prepared.action, Action::Query(plan) if !plan.would_fold(arguments, self.context()))
        {
            arguments.clear();
            return Ok(None);
        }
        arguments.drain(..own_types.len());
        Ok(Some(prepared))
    }
}

pub(crate) fn starts_common_statement(text: &str) -> bool {
    const WORDS: &[&str] = &[
        "update",
        "insert",
        "select",
        "begin",
        "commit",
        "end",
        "delete",
        "with",
        "call",
        "start",
        "rollback",
        "savepoint",
        "release",
        "set",
        "discard",
        "merge",
    ];
    WORDS.iter().any(|word| text.get(..word.len()).is_some_and(|it| it.eq_ignore_ascii_case(word)))
}
