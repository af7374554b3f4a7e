//! Which collation an expression has, and ordering by it.
//!
//! Values, indexes and sorts know only the order of bytes. That serves every collation for
//! equality. Where order matters, a text with an ICU collation is replaced by its sort key.

use pg_query::NodeEnum;
use pg_query::protobuf as ast;
use tidepool_catalog::{Catalog, Collation, ObjectId, Relation};
use tidepool_types::{Function, Result, SqlError, Type, Value, bail, sql_error};

use super::syntax::{self, required};
use super::{Binder, Typed};
use crate::expr::{Expr, Operation};

const NO_COLLATION: u32 = 0;
/// The built-ins that need a collation to tell whether texts are equal, besides the comparisons.
const COMPARE_TEXTS: &[&str] = &[
    "@>",
    "<@",
    "&&",
    "^@",
    "array_position",
    "array_positions",
    "array_remove",
    "array_replace",
    "hashtext",
    "hashtextextended",
    "position",
    "replace",
    "split_part",
    "starts_with",
    "string_to_array",
    "string_to_table",
    "strpos",
];

/// An expression's collation, and where that came from, in the words of PostgreSQL's manual.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Derivation {
    #[default]
    Default,
    /// From a column.
    Implicit(Collation),
    /// From two columns that disagree. That is an error only where it matters.
    Indeterminate,
    /// From COLLATE.
    Explicit(Collation),
}

impl Derivation {
    pub fn of_column(collation: Option<Collation>) -> Derivation {
        let own = collation.filter(|it| *it != Collation::DEFAULT);
        own.map_or(Derivation::Default, Derivation::Implicit)
    }

    pub fn collation(self) -> Option<Collation> {
        match self {
            Derivation::Implicit(it) | Derivation::Explicit(it) if it != Collation::DEFAULT => {
                Some(it)
            }
            _ => None,
        }
    }

    /// A table's row has its columns' collations, and any other row those that it was made with.
    pub fn of_field(catalog: &Catalog, row: &Type, index: usize) -> Derivation {
        let Type::Record(Some(row)) = row else { return Derivation::Default };
        let columns = match catalog.relation(ObjectId(row.oid)) {
            Some(Relation::Table(table)) => &table.columns,
            Some(Relation::View(view)) => &view.columns,
            _ => {
                return match row.collations.get(index).copied().flatten() {
                    Some(NO_COLLATION) => Derivation::Indeterminate,
                    oid => Derivation::of_column(oid.map(Collation)),
                };
            }
        };
        let column = columns.iter().filter(|column| !column.dropped).nth(index);
        Derivation::of_column(column.and_then(|column| column.collation))
    }

    /// For [`tidepool_types::RecordType::collations`].
    pub fn oid(self) -> Option<u32> {
        let own = self.collation().map(|collation| collation.0);
        own.or((self == Derivation::Indeterminate).then_some(NO_COLLATION))
    }

    /// As a query that reads it from a subquery sees it.
    pub fn weakened(self) -> Derivation {
        match self {
            Derivation::Explicit(_) => Derivation::of_column(self.collation()),
            other => other,
        }
    }

    pub fn merged(self, other: Derivation) -> Result<Derivation> {
        use Derivation::*;
        Ok(match (self, other) {
            (left, right) if left == right => left,
            (Explicit(_), Explicit(_)) => {
                bail!(COLLATION_MISMATCH, "collation mismatch between explicit collations")
            }
            (it @ Explicit(_), _) | (_, it @ Explicit(_)) | (it, Default) | (Default, it) => it,
            _ => Indeterminate,
        })
    }

    pub fn common(values: &[Typed]) -> Result<Derivation> {
        values.iter().map(|it| it.collation).try_fold(Derivation::Default, Derivation::merged)
    }

    /// The one to use for `purpose`.
    pub(super) fn settled(self, default: Collation, purpose: &str) -> Result<Collation> {
        if self == Derivation::Indeterminate {
            return Err(sql_error!(
                INDETERMINATE_COLLATION,
                "could not determine which collation to use for {purpose}"
            )
            .with_hint("Use the COLLATE clause to set the collation explicitly."));
        }
        Ok(self.collation().unwrap_or(default))
    }
}

pub fn is_collatable(of: &Type) -> bool {
    *of == Type::Unknown || of.is_collatable()
}

/// The strings in a `jsonb` are ordered by the database's collation.
fn has_jsonb(of: &Type) -> bool {
    *of.element().unwrap_or(of) == Type::Jsonb
}

impl Binder<'_> {
    /// Binds an expression, and gives it the collation of its parts unless it has its own.
    pub(super) fn deriving_collation(
        &mut self,
        node: &NodeEnum,
        bind: impl FnOnce(&mut Self) -> Result<Typed>,
    ) -> Result<Typed> {
        let siblings = std::mem::take(&mut self.collation);
        let value = bind(self);
        let parts = std::mem::replace(&mut self.collation, siblings);
        let mut value = value?;
        if !is_collatable(&value.data_type) {
            value.collation = Derivation::Default;
        } else if !matches!(node, NodeEnum::CollateClause(_) | NodeEnum::SubLink(_))
            && value.collation == Derivation::Default
        {
            value.collation = parts;
        }
        // Those at the top of a clause are no one's parts.
        if self.depth > self.level().depth + 2 {
            self.collation = siblings.merged(value.collation)?;
        }
        Ok(value)
    }

    pub(super) fn collate(&mut self, collate: &ast::CollateClause) -> Result<Typed> {
        let value = self.expression(required(&collate.arg)?)?;
        if !is_collatable(&value.data_type) {
            bail!(DATATYPE_MISMATCH, "collations are not supported by type {}", value.data_type);
        }
        let (schema, name) = syntax::qualified_name(&collate.collname)?;
        let collation = self.catalog.resolve_collation(self.path(), schema, name)?;
        if let Some(defined) = self.catalog.collation(collation.id()) {
            self.depend_on(defined.id);
        }
        self.note_disguised(&value.expr);
        Ok(Typed { collation: Derivation::Explicit(collation), ..value })
    }

    /// Releases before 0.6 stored definitions that fail this, and their tables must stay usable.
    pub(super) fn check_collation(&mut self, function: &Function, values: &[Typed]) -> Result<()> {
        let outcome = self.require_collation(function, values);
        if self.is_stored { Ok(()) } else { outcome }
    }

    /// Fails if the function compares texts, even if only for equality, and its arguments don't settle on a collation.
    pub(super) fn require_collation(
        &mut self,
        function: &Function,
        values: &[Typed],
    ) -> Result<()> {
        let is_text = |of: &Type| of.element().unwrap_or(of).is_string();
        let compares = function.comparison.is_some() || COMPARE_TEXTS.contains(&function.name);
        if !compares {
            return Ok(());
        }
        for value in values {
            self.check_collations_of_fields(&value.data_type)?;
        }
        if !function.arguments.first().is_some_and(is_text) {
            return Ok(());
        }
        let common = Derivation::common(values)?;
        common.settled(Collation::DEFAULT, "string comparison")?;
        let is_overruled =
            |it: &Typed| it.collation.collation() != common.collation() && it.expr.reads(|_| true);
        // In PostgreSQL a `name` brings the collation "C".
        let has = |test: fn(&Type) -> bool| {
            values.iter().any(|it| test(it.data_type.element().unwrap_or(&it.data_type)))
        };
        let is_mixed =
            has(|of| *of == Type::Name) && has(|of| !matches!(of, Type::Name | Type::Unknown));
        if is_mixed || values.iter().any(is_overruled) {
            values.iter().for_each(|it| self.note_disguised(&it.expr));
        }
        Ok(())
    }

    /// For a key of a sort or a group. PostgreSQL finds the conflict while parsing, unless a subquery hides it.
    pub(super) fn check_collation_of_key(&self, key: &Typed) -> Result<()> {
        if key.collation == Derivation::Indeterminate && key.expr.as_slot().is_none() {
            bail!(COLLATION_MISMATCH, "collation mismatch between implicit collations");
        }
        key.collation.settled(Collation::DEFAULT, "string comparison")?;
        self.check_collations_of_fields(&key.data_type)
    }

    fn check_collations_of_fields(&self, of: &Type) -> Result<()> {
        let row = of.element().unwrap_or(of);
        for (index, (_, field)) in row.fields().unwrap_or_default().iter().enumerate() {
            Derivation::of_field(self.catalog, row, index)
                .settled(Collation::DEFAULT, "string comparison")?;
            self.check_collations_of_fields(field)?;
        }
        Ok(())
    }

    pub(super) fn variable(&self, index: usize, of: Type) -> Typed {
        let collation =
            self.variables.and_then(|it| it.collation(index)).filter(|_| is_collatable(&of));
        Typed { collation: Derivation::of_column(collation), ..Expr::Parameter(index).typed(of) }
    }

    /// The collation of values that name none.
    fn default_for(&self, values: &[Typed]) -> Collation {
        // The catalogs' names sort by their bytes in any database.
        let has_default = |it: &Typed| {
            has_jsonb(&it.data_type)
                || is_collatable(&it.data_type) && !matches!(it.data_type, Type::Name | Type::Char)
        };
        if values.iter().all(has_default) {
            self.catalog.default_collation()
        } else {
            Collation::DEFAULT
        }
    }

    /// The collation that says what a letter is, unless it says the same as C.UTF-8.
    fn collation_of_letters(&self, values: &[Typed], purpose: &str) -> Result<Option<Collation>> {
        let derivation = Derivation::common(values)?;
        let is_by_name =
            derivation == Derivation::Default && values.iter().any(|it| it.data_type == Type::Name);
        let default = if is_by_name { Collation::C } else { self.catalog.default_collation() };
        let collation = derivation.settled(default, purpose)?;
        let is_like_default =
            self.catalog.collation(collation.id()).is_some_and(|it| it.locale.contains('.'));
        Ok((collation != Collation::DEFAULT && !is_like_default).then_some(collation))
    }

    /// Whether this is a search for a regular expression, and only ASCII has letters for it.
    pub(super) fn searches_in_ascii(&self, name: &str, values: &[Typed]) -> Result<bool> {
        let is_text = |it: &Typed| it.data_type.is_string() || it.data_type == Type::Unknown;
        let is_search =
            matches!((name, values.len()), ("~" | "~*" | "!~" | "!~*" | "substring", 2))
                || name.starts_with("regexp_");
        if !is_search || !values.iter().take(2).all(is_text) {
            return Ok(false);
        }
        let collation = self.collation_of_letters(values, "regular expression")?;
        Ok(collation.is_some_and(|it| self.catalog.locale_of(it).is_none()))
    }

    /// Tells such a search so, by way of its pattern.
    pub(super) fn mark_pattern(&mut self, name: &str, values: &mut [Typed]) -> Result<()> {
        if self.searches_in_ascii(name, values)? {
            let mark = Expr::Constant(tidepool_types::IN_ASCII.into()).typed(Type::Text);
            let pattern = self.coerce(values[1].clone(), &Type::Text)?.typed(Type::Text);
            values[1] = self.operator("||", Some(mark), pattern)?;
        }
        Ok(())
    }

    /// The same for the patterns of ANY or ALL.
    pub(super) fn mark_patterns(
        &mut self,
        name: &str,
        text: &Typed,
        array: Typed,
    ) -> Result<Typed> {
        let element =
            array.data_type.element().or(Some(&array.data_type).filter(|it| **it == Type::Unknown));
        let Some(data_type) = element.cloned() else { return Ok(array) };
        if !self.searches_in_ascii(name, &[text.clone(), Typed { data_type, ..array.clone() }])? {
            return Ok(array);
        }
        let texts = Type::Text.array();
        let patterns = self.coerce(array, &texts)?.typed(texts);
        self.call_named("tidepool_patterns_in_ascii", vec![patterns])
    }

    /// A function or operator that depends on the case of letters, if its collation has rules for
    /// that: under ICU `ß` is `SS` in capitals, and under "C" only ASCII has letters.
    pub(super) fn cased(&mut self, name: &str, values: &[Typed]) -> Result<Option<Typed>> {
        let is_text = |it: &Typed| it.data_type.is_string() || it.data_type == Type::Unknown;
        let is_test = matches!((name, values), ("~~*" | "!~~*", [_, _]));
        let is_change = matches!((name, values), ("lower" | "upper" | "initcap", [_]));
        if !(is_test || is_change) || !values.iter().all(is_text) {
            return Ok(None);
        }
        let purpose = if is_test { "ILIKE".to_owned() } else { format!("{name}() function") };
        let Some(collation) = self.collation_of_letters(values, &purpose)? else { return Ok(None) };
        let locale = Value::text(self.catalog.locale_of(collation).unwrap_or("C"));
        let change = |binder: &mut Self, name: &str, value: &Typed| {
            let locale = Expr::Constant(locale.clone()).typed(Type::Text);
            binder.call_named(&format!("tidepool_{name}"), vec![value.clone(), locale])
        };
        if is_change {
            return change(self, name, &values[0]).map(Some);
        }
        // A `character(n)` is matched with its padding, which a cast to text would take off.
        let padded = |binder: &mut Self, value: &Typed| match value.data_type {
            Type::Bpchar(_) => binder.call_named("tidepool_padded", vec![value.clone()]),
            _ => Ok(value.clone()),
        };
        let text = padded(self, &values[0])?;
        let (text, pattern) = (change(self, "lower", &text)?, change(self, "lower", &values[1])?);
        self.operator(name.trim_end_matches('*'), Some(text), pattern).map(Some)
    }

    /// Whether a row, or an array of rows, has a field that is not ordered by its bytes.
    fn has_collated_field(&self, of: &Type) -> bool {
        let row = of.element().unwrap_or(of);
        row.fields().unwrap_or_default().iter().enumerate().any(|(index, (_, field))| {
            let own = Derivation::of_field(self.catalog, row, index);
            let is_text = has_jsonb(field) || is_collatable(field) && *field != Type::Name;
            let default = if is_text { self.catalog.default_collation() } else { Collation::C };
            own.settled(default, "").map_or(true, |it| self.catalog.locale_of(it).is_some())
                || self.has_collated_field(field)
        })
    }

    /// A row with the sort key of each field.
    fn row_of_keys(&mut self, row: Typed) -> Result<Typed> {
        if row.data_type.element().is_some() {
            return Err(SqlError::unsupported("ordering arrays by an ICU collation"));
        }
        self.sharing(row, |binder, row| {
            let mut keys = super::scope::fields(binder.catalog, row.clone())?;
            for key in &mut keys {
                binder.use_sort_keys(std::slice::from_mut(&mut key.value))?;
                (key.value.collation, key.domain) = (Derivation::Explicit(Collation::C), None);
            }
            let of = super::scope::record_of(binder.catalog, &keys);
            let keys = Operation::Row(of.clone())
                .of(Vec::from_iter(keys.into_iter().map(|it| it.value.expr)));
            let keys = Operation::Case.of([row.expr.null_test(), Expr::NULL, keys]);
            Ok(keys.typed(Type::Record(Some(of))))
        })
    }

    /// If the values have an ICU collation, replaces each by its sort key and returns true.
    pub(super) fn use_sort_keys(&mut self, values: &mut [Typed]) -> Result<bool> {
        let default = self.default_for(values);
        if values.iter().any(|it| self.has_collated_field(&it.data_type)) {
            if !values.iter().all(|it| it.data_type == values[0].data_type) {
                return Err(SqlError::unsupported("ordering unlike rows by an ICU collation"));
            }
            for value in values {
                *value = self.row_of_keys(value.clone())?;
            }
            return Ok(true);
        }
        let collation = Derivation::common(values)?.settled(default, "string comparison")?;
        let Some(locale) = self.catalog.locale_of(collation) else { return Ok(false) };
        let has = |of: Type| values.iter().any(|it| it.data_type == of);
        let function = match () {
            () if has(Type::Jsonb) => "jsonb.sort_key",
            () if has(Type::Citext) && !has(Type::Text) => "citext.sort_key",
            () => "tidepool_sort_key",
        };
        for value in values {
            if value.data_type.element().is_some() {
                return Err(SqlError::unsupported("ordering arrays by an ICU collation"));
            }
            let locale = Expr::Constant(Value::text(locale)).typed(Type::Text);
            *value = self.call_named(function, vec![value.clone(), locale])?;
        }
        Ok(true)
    }

    /// The same, for a caller that will turn one of the keys back into its text.
    pub(super) fn use_reversible_keys(&mut self, values: &mut [Typed]) -> Result<bool> {
        let lost = values
            .iter()
            .map(|it| it.data_type.clone())
            .find(|of| matches!(of, Type::Citext | Type::Jsonb) || of.fields().is_some());
        match (self.use_sort_keys(values)?, lost) {
            (true, Some(of)) => Err(SqlError::unsupported(format_args!(
                "the least or greatest {of} by an ICU collation"
            ))),
            (are_keys, _) => Ok(are_keys),
        }
    }

    /// What to sort by, to sort by `value`.
    pub(super) fn sort_key(&mut self, value: Typed) -> Result<Expr> {
        let mut values = [value];
        self.use_sort_keys(&mut values)?;
        let [key] = values;
        Ok(key.expr)
    }

    pub(super) fn text_of_key(&mut self, key: Typed) -> Result<Typed> {
        self.call_named("tidepool_text_of_key", vec![key])
    }

    /// For the calls that order their arguments, if those have an ICU collation.
    pub(super) fn order_arguments(
        &mut self,
        call: &ast::FuncCall,
        arguments: &mut [Typed],
    ) -> Result<()> {
        let name = syntax::qualified_name(&call.funcname)?;
        let is_extreme = matches!(name, (None | Some("pg_catalog"), "min" | "max"));
        if is_extreme && arguments.len() == 1 && self.use_reversible_keys(arguments)? {
            self.extremes_of_keys.push(call.location);
        }
        if matches!(name, (None | Some("pg_catalog"), "width_bucket")) && arguments.len() == 2 {
            self.use_sort_keys(arguments)?;
        }
        if call.agg_distinct {
            arguments.iter().try_for_each(|it| self.check_collation_of_key(it))?;
        }
        // An aggregate gets its distinct values in order, and most can tell.
        if call.agg_distinct && !is_extreme && name.1 != "count" {
            let keys = arguments.iter().map(|it| self.sort_key(it.clone()));
            let keys = keys.collect::<Result<Vec<_>>>()?;
            if keys.iter().zip(&*arguments).any(|(key, it)| *key != it.expr) {
                let typed =
                    keys.into_iter().zip(&*arguments).filter(|it| it.1.data_type != Type::Unknown);
                self.distinct_keys.push((call.location, typed.map(|it| it.0).collect()));
            }
        }
        Ok(())
    }

    pub(super) fn finish_extreme(&mut self, call: &ast::FuncCall, result: Typed) -> Result<Typed> {
        match self.extremes_of_keys.pop_if(|location| *location == call.location) {
            Some(_) => self.text_of_key(result),
            None => Ok(result),
        }
    }
}

pub fn is_ordering(symbol: &str) -> bool {
    matches!(symbol, "<" | "<=" | ">" | ">=")
}
