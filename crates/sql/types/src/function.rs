//! Built-in functions, operators and aggregates, resolved to plain function pointers.

use serde::{Deserialize, Serialize};

use crate::resolve::choose_operator;
use crate::{Accumulator, Cast, Context, Result, SqlError, Type, Value, builtin, choose};

pub type ScalarFn = fn(&[Value], &Context) -> Result<Value>;
pub type SetFn = fn(&[Value], &Context) -> Result<Rows>;
/// Made lazily. A function of several columns gives records, and its result type names them.
pub type Rows = Box<dyn Iterator<Item = Result<Value>>>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Volatility {
    Immutable,
    Stable,
    Volatile,
}

#[derive(Clone, Copy, Debug)]
pub enum Implementation {
    Scalar(ScalarFn),
    Set(SetFn),
    Aggregate(fn() -> Accumulator),
}

/// An operator that is exactly `Value`'s own order on two values that are not NULL, so indexes,
/// sorts and hash tables can stand in for it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Comparison {
    Equal,
    NotEqual,
    Less,
    LessOrEqual,
    Greater,
    GreaterOrEqual,
}

impl Comparison {
    #[inline]
    pub fn holds(self, ordering: std::cmp::Ordering) -> bool {
        match self {
            Comparison::Equal => ordering.is_eq(),
            Comparison::NotEqual => ordering.is_ne(),
            Comparison::Less => ordering.is_lt(),
            Comparison::LessOrEqual => ordering.is_le(),
            Comparison::Greater => ordering.is_gt(),
            Comparison::GreaterOrEqual => ordering.is_ge(),
        }
    }

    /// The test that holds of two values where this one does not.
    pub fn negated(self) -> Comparison {
        match self {
            Comparison::Equal => Comparison::NotEqual,
            Comparison::NotEqual => Comparison::Equal,
            Comparison::Less => Comparison::GreaterOrEqual,
            Comparison::LessOrEqual => Comparison::Greater,
            Comparison::Greater => Comparison::LessOrEqual,
            Comparison::GreaterOrEqual => Comparison::Less,
        }
    }

    /// The same test with its operands swapped.
    pub fn commuted(self) -> Comparison {
        match self {
            Comparison::Less => Comparison::Greater,
            Comparison::LessOrEqual => Comparison::GreaterOrEqual,
            Comparison::Greater => Comparison::Less,
            Comparison::GreaterOrEqual => Comparison::LessOrEqual,
            Comparison::Equal | Comparison::NotEqual => self,
        }
    }
}

/// A built-in, bound to the types of one call. It can be serialized, to run on another node.
#[derive(Clone, Debug)]
pub struct Function {
    /// The function's name or the operator's symbol.
    pub name: &'static str,
    /// The caller casts each argument to its type here, implicitly.
    pub arguments: Vec<Type>,
    pub result: Type,
    pub implementation: Implementation,
    pub volatility: Volatility,
    /// A NULL argument gives NULL, or no rows. `call` and `call_set` see to that.
    pub strict: bool,
    pub comparison: Option<Comparison>,
}

impl Function {
    /// Whether there is a built-in function or aggregate of this name.
    pub fn exists(name: &str) -> bool {
        builtin::overloads(name).is_some()
    }

    /// Whether PostgreSQL has had a function of this name only since version 16 or later.
    pub fn is_newer(name: &str) -> bool {
        builtin::is_newer(name)
    }

    /// Whether another node would make the very same of it.
    pub fn can_travel(&self) -> bool {
        let whole = |it: &Function| format!("{it:?}");
        Function::resolve(self.name, &self.arguments).is_ok_and(|it| whole(&it) == whole(self))
    }

    /// The extension that has a function of this name. It resolves as `extension.name`.
    pub fn extension_of(name: &str) -> Option<&'static str> {
        let has = |functions: &str| functions.split(' ').any(|known| known == name);
        builtin::EXTENSIONS.iter().find(|extension| has(extension.1)).map(|extension| extension.0)
    }

    /// Those among which [`Self::resolve`] would choose.
    pub fn signatures(name: &str, arguments: &[Type]) -> Vec<crate::Signature> {
        let overloads = builtin::candidates(name, arguments).into_iter();
        let operator = builtin::operator_called(name).filter(|_| !Function::exists(name));
        let operator = operator.map(|(_, operands)| crate::Signature::new(operands, Type::Void));
        overloads.map(|overload| overload.signature.clone()).chain(operator).collect()
    }

    /// A function or aggregate, by its name in `pg_catalog`. `count(*)` has no arguments. Fails
    /// with 42883 or 42725, or with 0A000 if PostgreSQL has the function and we don't.
    pub fn resolve(name: &str, arguments: &[Type]) -> Result<Function> {
        if !Function::exists(name)
            && let Some((symbol, operands)) = builtin::operator_called(name)
        {
            choose(name, [&crate::Signature::new(operands.clone(), Type::Void)], arguments)?;
            return Function::operator(symbol, Some(&operands[0]), &operands[1]);
        }
        if !Function::exists(name) && (builtin::is_missing(name) || Type::from_name(name).is_err())
        {
            let error = SqlError::unsupported(format_args!("function {name}"));
            let is_of_large_objects =
                name.starts_with("lo_") || matches!(name, "loread" | "lowrite");
            return Err(if is_of_large_objects { error.about_large_objects() } else { error });
        }
        let overloads = builtin::candidates(name, arguments);
        let chosen = choose(name, overloads.iter().map(|overload| &overload.signature), arguments);
        let chosen = chosen.map_err(|error| or_missing(error, name, arguments))?;
        overloads[chosen.index].bind(chosen)
    }

    /// An operator; a prefix operator has no `left`. LIKE is `~~`, as the grammar spells it.
    pub fn operator(symbol: &str, left: Option<&Type>, right: &Type) -> Result<Function> {
        if !Function::exists(symbol) && builtin::is_missing(symbol) {
            return Err(SqlError::unsupported(format_args!("operator {symbol}")));
        }
        let operands: Vec<Type> = left.into_iter().chain([right]).cloned().collect();
        let overloads = builtin::candidates(symbol, &operands);
        let signatures = overloads.iter().map(|overload| &overload.signature);
        let chosen = choose_operator(symbol, signatures, &operands)
            .map_err(|error| or_missing(error, symbol, &operands))?;
        overloads[chosen.index].bind(chosen)
    }

    #[inline]
    pub fn call(&self, arguments: &[Value], context: &Context) -> Result<Value> {
        match self.implementation {
            _ if self.strict && arguments.iter().any(Value::is_null) => Ok(Value::Null),
            Implementation::Scalar(function) => {
                context.admit_call(arguments)?;
                function(arguments, context).and_then(Value::not_too_long)
            }
            _ => Err(SqlError::internal(format_args!("{} is not a scalar function", self.name))),
        }
    }

    pub fn call_set(&self, arguments: &[Value], context: &Context) -> Result<Rows> {
        match self.implementation {
            Implementation::Set(_) if self.strict && arguments.iter().any(Value::is_null) => {
                Ok(Box::new(std::iter::empty()))
            }
            Implementation::Set(function) => function(arguments, context),
            _ => Ok(Box::new(std::iter::once(self.call(arguments, context)))),
        }
    }

    /// The state of an aggregate over no rows, or `None` if this is not an aggregate.
    pub fn accumulator(&self) -> Option<Accumulator> {
        if let Implementation::Aggregate(start) = self.implementation {
            Some(start())
        } else {
            None
        }
    }

    /// The cast that `||` makes of an operand that is no text.
    pub fn inner_cast(&self) -> Option<Cast> {
        let other = self.arguments.iter().find(|it| **it != Type::Text)?;
        (matches!(self.name, "||" | "quote_literal" | "quote_nullable")
            && self.result == Type::Text)
            .then(|| Cast::between(other, &Type::Text))
    }

    /// See [`Cast::is_stable_in_postgresql`].
    pub fn is_stable_in_postgresql(&self) -> bool {
        self.name.starts_with("jsonb_path_") && self.name.ends_with("_tz")
            || self.inner_cast().is_some_and(|cast| cast.is_stable_in_postgresql())
    }

    /// The extension in whose schema PostgreSQL has this, if its name is also that of a built-in.
    pub fn extension(&self) -> Option<&'static str> {
        if self.comparison.is_some() || matches!(self.name, "min" | "max") {
            return self.arguments.first().filter(|it| it.element().is_none())?.extension();
        }
        let overloads = builtin::overloads(self.name).filter(|_| !self.name.contains('.'))?;
        let takes = |overload: &&builtin::Overload| {
            let declared = overload.signature.parameters.iter().map(|it| it.declared_type());
            declared.take(self.arguments.len()).eq(self.arguments.iter().cloned())
        };
        overloads.iter().filter(takes).find_map(|overload| overload.extension)
    }

    pub fn is_variadic(&self) -> bool {
        builtin::overloads(self.name).unwrap_or_default().iter().any(|it| it.signature.variadic)
    }

    pub fn is_aggregate(&self) -> bool {
        matches!(self.implementation, Implementation::Aggregate(_))
    }

    pub fn reads_clock(&self) -> bool {
        let name = self.name.trim_start_matches("uuid-ossp.");
        matches!(name, "clock_timestamp" | "uuidv7" | "uuid_generate_v1" | "uuid_generate_v1mc")
    }

    pub fn returns_set(&self) -> bool {
        matches!(self.implementation, Implementation::Set(_))
    }
}

/// We have only some of the overloads that take or make shapes, so one that is not found may exist.
fn or_missing(error: SqlError, name: &str, arguments: &[Type]) -> SqlError {
    let is_shape = |of: &Type| matches!(of, Type::Shape(_));
    let makes_shape = matches!(Type::from_name(name), Ok(Some(Type::Shape(_))));
    if !builtin::is_missing(name) || !(makes_shape || arguments.iter().any(is_shape)) {
        return error;
    }
    let types: Vec<String> = arguments.iter().map(Type::to_string).collect();
    SqlError::unsupported(format_args!("{name}({})", types.join(", ")))
}

impl PartialEq for Function {
    fn eq(&self, other: &Function) -> bool {
        self.name == other.name && self.arguments == other.arguments
    }
}

impl Eq for Function {}

/// Travels as its name and argument types, which resolve to it again.
impl Serialize for Function {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        (self.name, &self.arguments).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Function {
    fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Function, D::Error> {
        let (name, arguments) = <(String, Vec<Type>)>::deserialize(deserializer)?;
        Function::resolve(&name, &arguments).map_err(serde::de::Error::custom)
    }
}
