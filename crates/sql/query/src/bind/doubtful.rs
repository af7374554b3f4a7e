//! What an earlier release may have computed otherwise.
//!
//! Two kinds of expression have changed their answers: a regular expression under COLLATE "C", and the
//! order of `jsonb` under ICU. An old index, generated column or partition key that has one is *doubtful*.
//! The upgrade computes those again (`ddl/src/old_answers.rs`). That can't be done on a standby, or where
//! the new answers break a constraint. So until then no query reads such an index, it vouches for no
//! constraint, and a table with such a column or key is refused.
//!
//! An index with some calls of users' functions is doubtful too: see `catalog/src/old_calls.rs`.

use std::collections::BTreeSet;
use std::sync::Arc;

use tidepool_catalog::{
    Answers, Catalog, Collation, ColumnDefault, Function, IndexSource, Object, Table,
};
use tidepool_types::{IN_ASCII, Result, Type, Value, sql_error};

use super::Binder;
use crate::expr::{Deferred, Expr, Operation};

impl Binder<'_> {
    /// The generated columns whose expressions have changed their answers.
    pub(crate) fn changed_columns(&self, table: &Table) -> Result<Vec<u16>> {
        let mut changed = Vec::new();
        for (position, column) in table.live_columns() {
            if let Some(ColumnDefault::Generated(text)) = &column.default
                && has_changed(self.catalog, &self.row_expression(text, table, &column.data_type)?)
            {
                changed.push(position);
            }
        }
        Ok(changed)
    }

    pub(crate) fn has_doubtful_rows(&self, table: &Table) -> Result<bool> {
        if table.answers == Answers::Current {
            return Ok(false);
        }
        for part in table.partitioning.iter().flat_map(|it| &it.key) {
            if let IndexSource::Expression(text) = &part.source
                && has_changed(self.catalog, &self.row_expression(text, table, &part.data_type)?)
            {
                return Ok(true);
            }
        }
        Ok(!self.changed_columns(table)?.is_empty())
    }

    pub(super) fn refuse_doubtful_rows(&self, table: &Arc<Table>) -> Result<()> {
        let above = self.catalog.ancestors_of(table.id).chain([table]);
        for each in above.chain(self.catalog.descendants_of(table.id)) {
            if self.has_doubtful_rows(each)? {
                let name = &each.name;
                let error = sql_error!(
                    OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "table \"{name}\" has rows from an earlier release, whose expressions gave other answers"
                );
                return Err(match &each.answers {
                    Answers::Stuck(reason) => error
                        .with_detail(format!("They could not be computed again: {reason}."))
                        .with_hint("Remove the cause, run REINDEX TABLE on it, and connect again."),
                    _ => {
                        error.with_hint("Connect again. A standby must be promoted or built anew.")
                    }
                });
            }
        }
        Ok(())
    }
}

pub(super) fn has_changed(catalog: &Catalog, expr: &Expr) -> bool {
    expr.any(&mut |part| match part {
        Expr::Constant(Value::Array(patterns)) => patterns.elements.iter().any(is_in_ascii),
        Expr::Constant(pattern) => is_in_ascii(pattern),
        Expr::Apply(Operation::Function(function), _) => {
            function.name == "tidepool_patterns_in_ascii"
                || function.name.ends_with("sort_key") && function.result == Type::Jsonb
        }
        Expr::Apply(Operation::Deferred(Deferred::Function(function)), _) => {
            may_have_changed(catalog, function)
        }
        _ => false,
    })
}

fn is_in_ascii(pattern: &Value) -> bool {
    pattern.as_str().is_ok_and(|it| it.starts_with(IN_ASCII))
}

/// A body is bound only when it runs, so this goes by its words, and by those of all that it may call.
fn may_have_changed(catalog: &Catalog, function: &Function) -> bool {
    let (mut text, mut seen) = (function.definition.to_lowercase(), BTreeSet::from([function.id]));
    while let Some(callee) = catalog.objects().find_map(|object| match object {
        Object::Function(it) if text.contains(&it.name.to_lowercase()) && seen.insert(it.id) => {
            Some(it)
        }
        _ => None,
    }) {
        text += &callee.definition.to_lowercase();
    }
    let (default, has) = (catalog.default_collation(), |word: &str| text.contains(word));
    let is_plain = |it: Collation| it == Collation::DEFAULT || catalog.locale_of(it).is_some();
    let may_be_c = has("collate") || !is_plain(function.collation.unwrap_or(default));
    may_be_c && ["~", "regexp_", "substring", "similar"].into_iter().any(has)
        || catalog.locale_of(default).is_some() && has("jsonb")
}
