//! Casts.

use serde::{Deserialize, Serialize};

use crate::{Context, Result, SqlError, Type, Value, Volatility};

/// Where a cast is wanted. Each allows all that the ones before it do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum CastContext {
    Implicit,
    Assignment,
    /// PL/pgSQL's assignment, which goes through text if there is no assignment cast.
    Procedural,
    Explicit,
}

/// Converts values of one type to another, and fits them to its modifier.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cast {
    pub from: Type,
    pub to: Type,
    pub context: CastContext,
}

impl Cast {
    /// From [`Type::Unknown`], whose values are text, there is a cast to every type.
    pub fn find(from: &Type, to: &Type, context: CastContext) -> Option<Cast> {
        Some(Cast { from: from.clone(), to: to.clone(), context })
    }

    /// Whether it returns every value as it is, as `int4` to `int8` and `varchar` to `text` do.
    pub fn is_identity(&self) -> bool {
        self.from == self.to
    }

    pub fn volatility(&self) -> Volatility {
        Volatility::Stable
    }

    pub fn apply(&self, _value: Value, _context: &Context) -> Result<Value> {
        Err(SqlError::unsupported("a cast"))
    }
}
