//! Choosing among overloads.

use crate::{Result, SqlError, Type};

/// What a function declares for an argument or its result.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Parameter {
    Exact(Type),
    /// `"any"`: each such argument keeps its own type.
    Any,
    AnyElement,
    AnyNonArray,
    AnyEnum,
    AnyArray,
    AnyCompatible,
    AnyCompatibleArray,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Signature {
    pub parameters: Vec<Parameter>,
    /// The last parameter repeats, once or more.
    pub variadic: bool,
    /// How many of the last parameters have defaults.
    pub defaults: usize,
    pub result: Parameter,
}

impl Signature {
    pub fn new(parameters: impl IntoIterator<Item = Type>, result: Type) -> Signature {
        let parameters = parameters.into_iter().map(Parameter::Exact).collect();
        Signature { parameters, variadic: false, defaults: 0, result: Parameter::Exact(result) }
    }

    /// From text such as `"anyelement, int4 -> anyelement"` or `"text, any... -> text[]"`.
    /// Panics if it is malformed.
    pub fn declare(_text: &'static str) -> Signature {
        Signature::new([], Type::Void)
    }
}

/// The chosen overload, and the types to which the arguments must be cast, implicitly.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Match {
    pub index: usize,
    pub arguments: Vec<Type>,
    pub result: Type,
}

/// Chooses among the functions called `name` by PostgreSQL's rules. Fails with 42883 or 42725.
pub fn choose<'a>(
    name: &str,
    _candidates: impl IntoIterator<Item = &'a Signature>,
    _arguments: &[Type],
) -> Result<Match> {
    Err(SqlError::unsupported(name))
}

/// The type of a `construct` (UNION, CASE, COALESCE, ARRAY, VALUES...) with these inputs, to which
/// each can be cast implicitly. It has a modifier only if all inputs share it.
pub fn common_type<'a>(
    construct: &str,
    _inputs: impl IntoIterator<Item = &'a Type>,
) -> Result<Type> {
    Err(SqlError::unsupported(construct))
}
