//! Which collation an expression has, and ordering by it.
//!
//! Values, indexes and sorts know only the order of bytes. That serves every collation for
//! equality. Where order matters, a text with an ICU collation is replaced by its sort key.

use pg_query::NodeEnum;
use pg_query::protobuf as ast;
use tidepool_catalog::Collation;
use tidepool_types::{Result, SqlError, Type, Value, bail, sql_error};

use super::syntax::{self, required};
use super::{Binder, Typed};
use crate::expr::Expr;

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
        collation.map_or(Derivation::Default, Derivation::Implicit)
    }

    pub fn collation(self) -> Option<Collation> {
        match self {
            Derivation::Implicit(it) | Derivation::Explicit(it) if it != Collation::DEFAULT => {
                Some(it)
            }
            _ => None,
        }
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
            (Explicit(left), Explicit(right)) => bail!(
                COLLATION_MISMATCH,
                "collation mismatch between explicit collations \"{}\" and \"{}\"",
                left.name(),
                right.name()
            ),
            (it @ Explicit(_), _) | (_, it @ Explicit(_)) | (it, Default) | (Default, it) => it,
            _ => Indeterminate,
        })
    }

    pub fn common(values: &[Typed]) -> Result<Derivation> {
        values.iter().map(|it| it.collation).try_fold(Derivation::Default, Derivation::merged)
    }

    fn locale(self, default: Collation) -> Result<Option<&'static str>> {
        if self == Derivation::Indeterminate {
            return Err(sql_error!(
                INDETERMINATE_COLLATION,
                "could not determine which collation to use for string comparison"
            )
            .with_hint("Use the COLLATE clause to set the collation explicitly."));
        }
        Ok(self.collation().unwrap_or(default).locale())
    }
}

fn is_collatable(of: &Type) -> bool {
    *of == Type::Unknown || of.element().unwrap_or(of).is_string()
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
        if self.depth > self.level().depth + 1 {
            self.collation = siblings.merged(value.collation)?;
        }
        Ok(value)
    }

    pub(super) fn collate(&mut self, collate: &ast::CollateClause) -> Result<Typed> {
        let value = self.expression(required(&collate.arg)?)?;
        if !is_collatable(&value.data_type) {
            bail!(DATATYPE_MISMATCH, "collations are not supported by type {}", value.data_type);
        }
        let collation = Collation::named(syntax::qualified_name(&collate.collname)?.1)?;
        Ok(Typed { collation: Derivation::Explicit(collation), ..value })
    }

    /// A routine's variables have the collation of the arguments that it was called with.
    pub(super) fn variable(&self, index: usize, of: Type) -> Typed {
        let collation = self.variables.and_then(|it| it.collation()).filter(|_| is_collatable(&of));
        Typed { collation: Derivation::of_column(collation), ..Expr::Parameter(index).typed(of) }
    }

    /// The collation of values that name none.
    fn default_for(&self, values: &[Typed]) -> Collation {
        // The catalogs' names sort by their bytes in any database.
        let has_default = |it: &Typed| {
            is_collatable(&it.data_type) && !matches!(it.data_type, Type::Name | Type::Char)
        };
        if values.iter().all(has_default) {
            self.catalog.default_collation()
        } else {
            Collation::DEFAULT
        }
    }

    /// Turkish pairs `I` with `ı`, and `İ` with `i`. This changes the case of those letters ahead
    /// of the function or operator `name`, which knows only the pairs of other languages.
    pub(super) fn prepare_case(&mut self, name: &str, values: &mut [Typed]) -> Result<()> {
        let letters = match name {
            "lower" | "initcap" | "~~*" | "!~~*" => ["Iİ", "ıi"],
            "upper" => ["i", "İ"],
            _ => return Ok(()),
        };
        let collation = Derivation::common(values)?.collation().unwrap_or(self.default_for(values));
        if !matches!(collation.locale(), Some("tr" | "tr-TR"))
            || !values.iter().all(|it| it.data_type.is_string() || it.data_type == Type::Unknown)
        {
            return Ok(());
        }
        if name == "initcap" {
            return Err(SqlError::unsupported("initcap with a Turkish collation"));
        }
        for value in values {
            let [from, to] = letters.map(|it| Expr::Constant(Value::text(it)).typed(Type::Text));
            *value = self.call_named("translate", vec![value.clone(), from, to])?;
        }
        Ok(())
    }

    /// If the values have an ICU collation, replaces each by its sort key and returns true.
    pub(super) fn use_sort_keys(&mut self, values: &mut [Typed]) -> Result<bool> {
        let default = self.default_for(values);
        let Some(locale) = Derivation::common(values)?.locale(default)? else { return Ok(false) };
        for value in values {
            if value.data_type.element().is_some() {
                return Err(SqlError::unsupported("ordering arrays by an ICU collation"));
            }
            let locale = Expr::Constant(Value::text(locale)).typed(Type::Text);
            *value = self.call_named("tidepool_sort_key", vec![value.clone(), locale])?;
        }
        Ok(true)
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

    /// Gives `min` and `max` sort keys, if their argument has an ICU collation.
    pub(super) fn begin_extreme(
        &mut self,
        call: &ast::FuncCall,
        arguments: &mut [Typed],
    ) -> Result<()> {
        let name = syntax::qualified_name(&call.funcname)?;
        let is_extreme = matches!(name, (None | Some("pg_catalog"), "min" | "max"));
        if is_extreme && arguments.len() == 1 && self.use_sort_keys(arguments)? {
            self.extremes_of_keys.push(call.location);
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
