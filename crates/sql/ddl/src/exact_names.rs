//! Prints definitions so that they mean the same when they are read anew, as a dump's are.
//!
//! A kept text is bound only to the functions that it had then ([`tidepool_catalog::StoredSql`]). Its printed form has no such
//! list, so where a later overload would take a call over, it gets the casts that PostgreSQL prints. They are not kept,
//! since a written cast cuts a string that the call turns down as too long.

use tidepool_catalog::{Catalog, Object, ObjectId};
use tidepool_query::meaning::Meaning;
use tidepool_types::{Result, SqlError, quote_identifier};

use crate::context::Ddl;
use crate::follow::Setting;
use crate::settle::{Form, call_edits};
use crate::text;

impl Ddl<'_> {
    pub fn with_exact_names(&self, holder: &Object) -> Result<Object> {
        let (catalog, mut spelled) = (self.catalog(), holder.clone());
        if !holder.texts().iter().any(|it| may_change(&catalog, it.1, it.2)) {
            return Ok(spelled);
        }
        let environment = &self.trusted_environment();
        for (place, text, uses) in spelled.texts_mut() {
            let setting = Setting { holder, place, environment };
            if !may_change(&catalog, text, uses) {
                continue;
            }
            let Some(meaning) = setting.meaning_of(text)? else { continue };
            let all = Vec::from_iter(uses.iter().copied().chain(rivals_of(&catalog, uses)));
            let calls_alike = |text: &str| -> Result<bool> {
                Ok(setting
                    .meaning_among(text, &all)?
                    .is_some_and(|it| it.calls().eq(meaning.calls())))
            };
            let mut edits = table_oid_edits(&meaning);
            if !calls_alike(text)? {
                let tokens = tidepool_query::scan_tokens(text).map_err(SqlError::internal)?;
                let mut calls = Vec::from_iter(meaning.resolutions.iter().flat_map(|it| &it.calls));
                // As `settle` does, with the outer of two calls first, and each once.
                calls.sort_by_key(|call| call.location);
                calls.dedup_by_key(|call| call.location);
                for call in calls
                    .into_iter()
                    .filter(|it| rivals_of(&catalog, &[it.object]).next().is_some())
                {
                    let at = tokens.partition_point(|token| token.start < call.location);
                    call_edits(&catalog, call, Form::Printed, &tokens[at..], &mut edits);
                }
            }
            let proposal = text::apply(text, edits);
            // No cast makes a polymorphic function win over an exact one, in PostgreSQL either.
            if setting.meaning_among(&proposal, &all)?.is_some() {
                *text = proposal;
            }
        }
        Ok(spelled)
    }
}

fn may_change(catalog: &Catalog, text: &str, uses: &[ObjectId]) -> bool {
    text.contains("tableoid") || rivals_of(catalog, uses).next().is_some()
}

/// The other overloads of those that are functions.
fn rivals_of<'a>(
    catalog: &'a Catalog,
    uses: &'a [ObjectId],
) -> impl Iterator<Item = ObjectId> + 'a {
    uses.iter().filter_map(|&id| catalog.function(id)).flat_map(|own| {
        let all = catalog.functions_in(own.schema, &own.name).into_iter();
        all.map(|it| it.id).filter(|&id| id != own.id)
    })
}

fn table_oid_edits(meaning: &Meaning) -> Vec<text::Edit> {
    let mut edits =
        Vec::from_iter(meaning.old_table_oids.iter().map(|(at, item)| {
            (*at as usize..*at as usize, format!("{}.", quote_identifier(item)))
        }));
    edits.sort_by_key(|it| it.0.start);
    edits.dedup();
    edits
}
