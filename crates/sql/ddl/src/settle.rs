//! Turns the SQL of a new definition into [`StoredSql`], which keeps its meaning.
//!
//! The binder says what each call and each literal came to. The text is then edited to say just
//! that: `norm(email) < 'today'` becomes `bank.norm((email)::text) < '2027-01-01'`.

use std::collections::BTreeSet;
use std::ops::Range;
use std::rc::Rc;

use tidepool_base::planted;
use tidepool_catalog::{Catalog, SearchPath, StoredSql};
use tidepool_query::ast::{ScanToken, Token};
use tidepool_query::{ArgumentCasts, Resolution, ResolvedCall};
use tidepool_types::{
    Cast, CastContext, Context, Result, SqlError, Type, Value, bail, quote_identifier,
    quote_literal,
};

use crate::context::Ddl;
use crate::text::{self, Edit};

/// Finding the names in a text can't be stopped, and takes kilobytes for each token.
const MAX_TOKENS: usize = 100_000;

#[derive(Clone, Copy)]
pub enum Form {
    Expression,
    /// An expression whose text ATTACH PARTITION compares with others, which an earlier release may have written.
    Compared,
    Statement,
    /// Either, as it is printed and not kept.
    Printed,
}

impl Ddl<'_> {
    /// `resolve` binds a text of this form, as the definition's author.
    pub async fn settle(
        &self,
        written: &str,
        form: Form,
        resolve: impl Fn(&str) -> Result<Resolution>,
    ) -> Result<StoredSql> {
        let mut entered = BTreeSet::new();
        // What a name means may change until the table lock of what it finds has been entered.
        let resolution = loop {
            let found = resolve(written).map_err(|mut error| {
                // The text is not the statement's own.
                error.position = None;
                error
            })?;
            let mut grounds = self.catalog().grounds_of(found.dependencies.iter().copied());
            grounds.extend(found.dependencies.iter().filter(|&&id| self.is_index(id)));
            grounds.retain(|&id| entered.insert(id));
            if grounds.is_empty() {
                break found;
            }
            self.rely_on(&Vec::from_iter(grounds)).await?;
        };
        let (catalog, tokens) =
            (self.catalog(), tidepool_query::scan_tokens(written).map_err(SqlError::internal)?);
        if tokens.len() > MAX_TOKENS {
            bail!(PROGRAM_LIMIT_EXCEEDED, "a definition may have at most {MAX_TOKENS} tokens");
        }
        let mut edits = if planted!(sql_literal_follows_time_zone) {
            Vec::new()
        } else {
            self.literal_edits(written, &tokens, &resolution, resolve)?
        };
        for (at, token) in
            tokens.iter().enumerate().filter(|_| !planted!(sql_overload_defeats_check))
        {
            tidepool_types::check_interrupt()?;
            if let Some(call) = resolution.calls.iter().find(|call| call.location == token.start) {
                call_edits(&catalog, call, form, &tokens[at..], &mut edits);
            }
        }
        let text = text::apply(written, edits);
        let qualify = text::qualifier(&catalog, &self.path);
        let text = match form {
            Form::Expression | Form::Compared => text::edit_expression(&text, qualify)?,
            Form::Statement | Form::Printed => text::edit_query(&text, qualify)?,
        };

        let mut uses = resolution.dependencies;
        uses.extend(BTreeSet::from_iter(resolution.keys));
        Ok(StoredSql { text, uses })
    }

    /// Spells out literals such as `'today'`, or a time with no zone, as they are read now.
    fn literal_edits(
        &self,
        text: &str,
        tokens: &[ScanToken],
        resolution: &Resolution,
        resolve: impl Fn(&str) -> Result<Resolution>,
    ) -> Result<Vec<Edit>> {
        let mut edits = Vec::new();
        for (at, token) in tokens.iter().enumerate().filter(|it| it.1.token() == Token::Sconst) {
            tidepool_types::check_interrupt()?;
            let written = &text[span_of(token)];
            let uses_in = |resolution: &Resolution| -> Vec<(Value, Type)> {
                let is_written =
                    |literal: &Value| literal.as_str().is_ok_and(|it| quote_literal(it) == written);
                resolution.unsettled.iter().filter(|it| is_written(&it.0)).cloned().collect()
            };
            let mut uses = uses_in(resolution);
            // The same letters may be a time in one place and a string in another. Without this
            // place, the uses that are missing are its own.
            if !uses.is_empty()
                && tokens.iter().filter(|it| text[span_of(it)] == *written).count() > 1
            {
                let mut without = text.to_owned();
                without.replace_range(span_of(token), "NULL");
                for other in resolve(&without).iter().flat_map(uses_in) {
                    uses.iter().position(|it| *it == other).map(|same| uses.remove(same));
                }
            }
            let Some((literal, of)) = uses.first() else { continue };
            if uses.iter().any(|(_, other)| !other.same_as(of)) {
                let error = SqlError::unsupported(format_args!(
                    "keeping {written} as both {of} and another type"
                ));
                return Err(error.with_hint("Write the time in full, with its zone."));
            }
            let mut settled = quote_literal(&self.settled(literal.as_str()?, of)?);
            // As PostgreSQL prints it.
            if *of == Type::RegClass
                && tokens
                    .get(at + 1)
                    .is_none_or(|next| ![Token::Typecast, Token::As].contains(&next.token()))
                && at.checked_sub(1).is_none_or(|before| tokens[before].token() != Token::Ident)
            {
                settled.push_str("::regclass");
            }
            edits.push((span_of(token), settled));
        }
        Ok(edits)
    }

    /// A literal, in a form that is read alike under any settings.
    fn settled(&self, literal: &str, of: &Type) -> Result<String> {
        let own = self.host.context();
        let mut value = Value::parse(literal, &of.without_typmod(), own)?;
        let mut viewer = self.environment().viewer;
        viewer.path = SearchPath::stored();
        let neutral = Context {
            time_zone: own.time_zone.clone(),
            names: Some(Rc::new(viewer)),
            ..Context::default()
        };
        if of.element().unwrap_or(of).is_object_name() {
            let numbers = if of.element().is_some() { Type::Oid.array() } else { Type::Oid };
            for cast in [(of, &numbers), (&numbers, of)]
                .iter()
                .filter_map(|(from, to)| Cast::find(from, to, CastContext::Explicit))
            {
                value = cast.apply(value, &neutral)?;
            }
        }
        Ok(value.to_text(&neutral))
    }
}

/// Gives a call its schema, and writes out the casts of its arguments, so that it also resolves
/// alike when a dump is restored. `tokens` start at its name.
pub fn call_edits(
    catalog: &Catalog,
    call: &ResolvedCall,
    form: Form,
    tokens: &[ScanToken],
    edits: &mut Vec<Edit>,
) {
    let Some(open) = tokens.iter().position(|it| it.token() == Token::Ascii40) else { return };
    let insert = |at: i32, text: String| (at as usize..at as usize, text);
    if let Some(schema) = catalog.object(call.object).and_then(|object| object.schema()) {
        let before_name = tokens[0].start as usize..tokens[open.max(1) - 1].start as usize;
        edits.push((before_name, format!("{}.", quote_identifier(catalog.name_of(schema)))));
    }
    let given = Vec::from_iter(arguments(&tokens[open + 1..]).into_iter().zip(&call.casts));
    let gathered = given.iter().filter(|it| it.1.is_gathered && matches!(form, Form::Printed));
    let gathered = Vec::from_iter(gathered.flat_map(|it| it.0));
    edits.extend(gathered.first().map(|it| insert(it.start, "VARIADIC ARRAY[".to_owned())));
    for (argument, casts) in given {
        let names = type_names(catalog, casts, form).join("::");
        let Some((first, last)) =
            argument.first().zip(argument.last()).filter(|_| !names.is_empty())
        else {
            continue;
        };
        if argument.len() == 1 && first.token() == Token::Sconst {
            edits.push(insert(last.end, format!("::{names}")));
        } else {
            edits.extend([
                insert(first.start, "(".to_owned()),
                insert(last.end, format!(")::{names}")),
            ]);
        }
    }
    edits.extend(gathered.last().map(|it| insert(it.end, "]".to_owned())));
}

/// Earlier releases wrote no casts for domains.
fn type_names(catalog: &Catalog, casts: &ArgumentCasts, form: Form) -> Vec<String> {
    let tells_domains = match form {
        Form::Compared => false,
        Form::Expression | Form::Statement => !casts.may_differ,
        Form::Printed => true,
    };
    let to_base = casts.to_base.as_ref().filter(|_| tells_domains);
    let to_type = casts.to_type.as_ref().or(to_base).map(|it| catalog.full_type_name(it));
    let domain = casts.to_domain.filter(|_| tells_domains).and_then(|id| catalog.domain(id));
    let to_domain = domain.map(|it| text::dotted([catalog.name_of(it.schema), &it.name]));
    to_type.into_iter().chain(to_domain).collect()
}

/// The expression of each argument, given the tokens after a call's opening bracket.
fn arguments(tokens: &[ScanToken]) -> Vec<&[ScanToken]> {
    let (mut arguments, mut start, mut depth) = (Vec::new(), 0, 0);
    for (at, token) in tokens.iter().enumerate() {
        match token.token() {
            Token::Ascii40 | Token::Ascii91 => depth += 1,
            Token::Ascii41 | Token::Ascii93 if depth > 0 => depth -= 1,
            _ if depth > 0 => {}
            Token::Variadic | Token::Distinct if at == start => start += 1,
            Token::EqualsGreater | Token::ColonEquals => start = at + 1,
            Token::Ascii44 => arguments.push(&tokens[std::mem::replace(&mut start, at + 1)..at]),
            Token::Ascii41 | Token::Order => {
                arguments.push(&tokens[start..at]);
                break;
            }
            _ => {}
        }
    }
    arguments
}

fn span_of(token: &ScanToken) -> Range<usize> {
    token.start as usize..token.end as usize
}
