//! Choosing among overloads, and finding the type of a UNION or CASE: the chapter "Type
//! Conversion" of PostgreSQL's manual, step by step.

use crate::{
    CastContext, Category, RangeType, RecordType, Result, SqlError, SqlState, Type, bail, cast,
    sql_error,
};

/// What a function declares for an argument or its result.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Parameter {
    Exact(Type),
    /// `"any"`: each such argument keeps its own type.
    Any,
    /// `anyelement` or one of its kin.
    Polymorphic(Type),
    /// A domain, by its oid and its base. It takes what that does, but is neither the same type nor a preferred one.
    Domain(u32, Type),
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
        let parameters = parameters.into_iter().map(Parameter::from).collect();
        Signature { parameters, variadic: false, defaults: 0, result: result.into() }
    }

    /// From text such as `"anyelement, int4 -> anyelement"` or `"text, any... -> text[]"`.
    /// A record's fields go in parentheses: `"json -> (key text, value json)"`. Optional
    /// parameters end in `?`. Panics if it is malformed.
    pub fn declare(text: &'static str) -> Signature {
        let (parameters, result) = text.split_once("->").expect("a signature has an arrow");
        let names = parameters.split(',').map(str::trim).filter(|name| !name.is_empty());
        Signature {
            parameters: names
                .map(|name| Parameter::declare(name.trim_end_matches(['.', '?'])))
                .collect(),
            variadic: parameters.contains("..."),
            defaults: parameters.matches('?').count(),
            result: Parameter::declare(result.trim().trim_start_matches("setof ")),
        }
    }

    /// Whether the two want the same of a call with so many arguments.
    pub fn wants_the_same(&self, other: &Signature, count: usize) -> bool {
        let is_same = |position| match (self.parameter(position), other.parameter(position)) {
            (own, Parameter::Exact(theirs)) => own.is(theirs),
            (own, theirs) => own == theirs,
        };
        self.takes(count) && other.takes(count) && (0..count).all(is_same)
    }

    /// Whether it declares just these types, or just these domains over them.
    pub fn declares(&self, arguments: &[Type], domains: &[Option<u32>]) -> bool {
        self.takes(arguments.len())
            && self.pair(arguments).zip(domains).all(|((parameter, argument), domain)| match domain
            {
                Some(oid) => matches!(parameter, Parameter::Domain(own, _) if own == oid),
                None => parameter.is(argument),
            })
    }

    fn takes(&self, count: usize) -> bool {
        let declared = self.parameters.len();
        count + self.defaults >= declared && (count <= declared || self.variadic && declared > 0)
    }

    fn parameter(&self, position: usize) -> &Parameter {
        &self.parameters[position.min(self.parameters.len() - 1)]
    }

    fn pair<'a>(
        &'a self,
        arguments: &'a [Type],
    ) -> impl Iterator<Item = (&'a Parameter, &'a Type)> {
        arguments
            .iter()
            .enumerate()
            .map(|(position, argument)| (self.parameter(position), argument))
    }

    fn is_exactly(&self, arguments: &[Type]) -> bool {
        self.pair(arguments).all(|(parameter, argument)| parameter.is(argument))
    }

    fn accepts(&self, arguments: &[Type]) -> bool {
        self.pair(arguments).all(|(parameter, argument)| match parameter {
            Parameter::Exact(wanted) | Parameter::Domain(_, wanted) => {
                cast::exists(argument, wanted, CastContext::Implicit)
            }
            _ => true,
        }) && self.unify(arguments).is_some()
    }

    /// What the polymorphic parameters stand for in this call, if the arguments agree on that.
    fn unify(&self, arguments: &[Type]) -> Option<[Family; 2]> {
        let (mut given, mut families) = ([Vec::new(), Vec::new()], <[Family; 2]>::default());
        for (parameter, argument) in self.pair(arguments).filter(|pair| *pair.1 != Type::Unknown) {
            let Parameter::Polymorphic(declared) = parameter else { continue };
            let at = usize::from(declared.is_any_compatible());
            given[at].push(declared.element_in(argument)?);
            if let Some(range) = argument.range_type().filter(|_| declared.is_any_range())
                && families[at].range.get_or_insert_with(|| range.clone()) != range
            {
                return None;
            }
        }
        let [same, compatible] = given;
        let common = common_type("", &compatible).ok()?.without_typmod();
        let declares = |wanted: Type| self.parameters.contains(&Parameter::Polymorphic(wanted));
        let is_refused = same.iter().any(|element| !element.same_as(&same[0]))
            || declares(Type::AnyEnum) && !matches!(same.first(), Some(Type::Enum(_)))
            || declares(Type::AnyNonArray) && same.first().is_some_and(|it| it.element().is_some())
            || declares(Type::AnyCompatibleNonArray) && common.element().is_some()
            || families[1].range.as_ref().is_some_and(|range| !range.subtype().same_as(&common));
        (families[0].element, families[1].element) =
            (same.first().map(Type::without_typmod), Some(common));
        (!is_refused).then_some(families)
    }

    fn bind(&self, index: usize, arguments: &[Type]) -> Result<Match> {
        let families = self
            .unify(arguments)
            .ok_or_else(|| SqlError::internal("the chosen overload does not fit"))?;
        let mut arrays = self.pair(arguments).filter(|pair| {
            matches!(pair.0, Parameter::Polymorphic(Type::AnyArray)) && *pair.1 != Type::Unknown
        });
        let vector = arrays.next().map(|pair| pair.1).filter(|first| {
            !matches!(first, Type::Array(_)) && arrays.all(|other| other.1 == *first)
        });
        let concrete = |parameter: &Parameter, argument: &Type| match parameter {
            Parameter::Exact(Type::Record(None)) | Parameter::Any if *argument != Type::Unknown => {
                Ok(argument.clone())
            }
            Parameter::Exact(declared) | Parameter::Domain(_, declared) => Ok(declared.clone()),
            Parameter::Any => Ok(Type::Text),
            Parameter::Polymorphic(Type::AnyArray) if let Some(vector) = vector => {
                Ok(vector.clone())
            }
            Parameter::Polymorphic(declared) => {
                families[usize::from(declared.is_any_compatible())].type_for(declared)
            }
        };
        let arguments =
            self.pair(arguments).map(|(parameter, argument)| concrete(parameter, argument));
        Ok(Match {
            index,
            arguments: arguments.collect::<Result<_>>()?,
            result: concrete(&self.result, &Type::Unknown)?,
        })
    }
}

/// What one family of polymorphic types stands for in a call.
#[derive(Clone, Default)]
pub struct Family {
    pub element: Option<Type>,
    pub range: Option<RangeType>,
}

impl Family {
    pub fn type_for(&self, declared: &Type) -> Result<Type> {
        Ok(match (declared, self.element.clone(), self.range.clone()) {
            (Type::AnyArray | Type::AnyCompatibleArray, Some(element), _) => match element
                .array_oid()
            {
                0 => bail!(UNDEFINED_OBJECT, "could not find array type for data type {element}"),
                _ => element.array(),
            },
            (Type::AnyRange | Type::AnyCompatibleRange, _, Some(range)) => Type::Range(range),
            (Type::AnyMultirange | Type::AnyCompatibleMultirange, _, Some(range)) => {
                Type::Multirange(range)
            }
            (_, Some(element), _) if !declared.is_any_range() => element,
            _ => bail!(
                DATATYPE_MISMATCH,
                "could not determine polymorphic type because input has type unknown"
            ),
        })
    }
}

impl Type {
    /// Whether it is `anyrange`, `anymultirange`, or the like of `anycompatible`.
    pub fn is_any_range(&self) -> bool {
        use Type::*;
        matches!(self, AnyRange | AnyMultirange | AnyCompatibleRange | AnyCompatibleMultirange)
    }

    /// What its family's element is, if this polymorphic type is given `actual`.
    pub fn element_in(&self, actual: &Type) -> Option<Type> {
        match self {
            Type::AnyArray | Type::AnyCompatibleArray => actual.element().cloned(),
            _ if self.is_any_range() => {
                actual.range_type().filter(|_| self.stands_for(actual)).map(RangeType::subtype)
            }
            _ => Some(actual.clone()),
        }
    }
}

impl From<Type> for Parameter {
    fn from(declared: Type) -> Parameter {
        if declared.is_polymorphic() {
            Parameter::Polymorphic(declared)
        } else {
            Parameter::Exact(declared)
        }
    }
}

impl Parameter {
    fn declare(name: &str) -> Parameter {
        let exact = |name: &str| match name {
            "char" => Type::Char,
            "char[]" => Type::Char.array(),
            "ltree[]" => Type::Ltree.array(),
            "lquery" => Type::Lquery,
            "lquery[]" => Type::Lquery.array(),
            _ => Type::from_sql(name)
                .or(Type::of_extension(name).next())
                .unwrap_or_else(|| panic!("a signature names type {name}")),
        };
        match name {
            "any" => Parameter::Any,

            _ if name.starts_with('(') => {
                let fields = name
                    .trim_matches(['(', ')'])
                    .split(", ")
                    .filter_map(|field| field.split_once(' '));
                let fields = fields.map(|(name, of)| (name.into(), exact(of))).collect();
                Parameter::Exact(Type::Record(Some(RecordType::anonymous(fields))))
            }
            _ => exact(name).into(),
        }
    }

    fn is(&self, argument: &Type) -> bool {
        matches!(self, Parameter::Exact(declared) if declared.same_as(argument))
    }

    fn category(&self) -> Category {
        match self {
            Parameter::Exact(declared) | Parameter::Domain(_, declared) => declared.category(),
            Parameter::Any | Parameter::Polymorphic(_) => Category::Pseudo,
        }
    }

    fn is_preferred_in(&self, category: Category) -> bool {
        self.category() == category && matches!(self, Parameter::Exact(of) if of.is_preferred())
    }
}

/// The chosen overload, and the types to which the arguments must be cast, implicitly.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Match {
    pub index: usize,
    pub arguments: Vec<Type>,
    pub result: Type,
}

type Candidate<'a> = (usize, &'a Signature);

/// Chooses among the functions called `name` by PostgreSQL's rules. Fails with 42883 or 42725.
pub fn choose<'a>(
    name: &str,
    candidates: impl IntoIterator<Item = &'a Signature>,
    arguments: &[Type],
) -> Result<Match> {
    let call = || {
        let types: Vec<String> = arguments.iter().map(Type::to_string).collect();
        format!("function {name}({})", types.join(", "))
    };
    match best(candidates, arguments, arguments)[..] {
        [(index, signature)] => signature.bind(index, arguments),
        [] => Err(hinted(sql_error!(UNDEFINED_FUNCTION, "{} does not exist", call()), "function")),
        _ => Err(hinted(sql_error!(AMBIGUOUS_FUNCTION, "{} is not unique", call()), "function")),
    }
}

/// As [`choose`], except that a lone unknown operand is first taken for the other's type.
pub(crate) fn choose_operator<'a>(
    symbol: &str,
    candidates: impl IntoIterator<Item = &'a Signature>,
    operands: &[Type],
) -> Result<Match> {
    let assumed = match operands {
        [Type::Unknown, known] | [known, Type::Unknown] => &[known.clone(), known.clone()],
        _ => operands,
    };
    let call = || match operands {
        [left, right] => format!("{left} {symbol} {right}"),
        _ => operands.iter().map(|operand| format!("{symbol} {operand}")).collect(),
    };
    let error = match best(candidates, operands, assumed)[..] {
        [(index, signature)] => return signature.bind(index, operands),
        [] => sql_error!(UNDEFINED_FUNCTION, "operator does not exist: {}", call()),
        _ => sql_error!(AMBIGUOUS_FUNCTION, "operator is not unique: {}", call()),
    };
    Err(hinted(error, "operator"))
}

fn hinted(error: SqlError, kind: &str) -> SqlError {
    let reason = match error.state {
        SqlState::AMBIGUOUS_FUNCTION => format!("Could not choose a best candidate {kind}."),
        _ => format!("No {kind} matches the given name and argument types."),
    };
    error.with_hint(reason + " You might need to add explicit type casts.")
}

/// The candidates that no rule tells apart. One that takes exactly `exact` wins at once.
fn best<'a>(
    candidates: impl IntoIterator<Item = &'a Signature>,
    arguments: &[Type],
    exact: &[Type],
) -> Vec<Candidate<'a>> {
    let candidates = candidates.into_iter().enumerate();
    let mut left: Vec<Candidate> =
        candidates.filter(|(_, signature)| signature.takes(arguments.len())).collect();
    if !narrow(&mut left, |signature| signature.is_exactly(exact)) {
        left.retain(|(_, signature)| signature.accepts(arguments));
        keep_most(&mut left, arguments, Parameter::is);
        keep_most(&mut left, arguments, |parameter, argument| {
            parameter.is(argument) || parameter.is_preferred_in(argument.category())
        });
        if left.len() > 1 && arguments.contains(&Type::Unknown) {
            narrow_by_category(&mut left, arguments);
            narrow_by_known_type(&mut left, arguments);
        }
    }
    // Of those that come to the same parameters, one that spells them out beats a variadic one.
    if left.windows(2).all(|pair| pair[0].1.pair(arguments).eq(pair[1].1.pair(arguments))) {
        narrow(&mut left, |signature| !signature.variadic);
    }
    left
}

/// Keeps those that pass, unless none does.
fn narrow(left: &mut Vec<Candidate>, passes: impl Fn(&Signature) -> bool) -> bool {
    let any = left.iter().any(|(_, signature)| passes(signature));
    left.retain(|(_, signature)| !any || passes(signature));
    any
}

fn keep_most(left: &mut Vec<Candidate>, arguments: &[Type], suits: fn(&Parameter, &Type) -> bool) {
    let score = |signature: &Signature| {
        signature.pair(arguments).filter(|(parameter, argument)| suits(parameter, argument)).count()
    };
    let most = left.iter().map(|(_, signature)| score(signature)).max();
    left.retain(|(_, signature)| Some(score(signature)) == most);
}

/// An unknown argument is a string if any candidate takes one there, or else of the category
/// that all of them take, and of its preferred type if any takes that.
fn narrow_by_category(left: &mut Vec<Candidate>, arguments: &[Type]) {
    let mut wanted = Vec::new();
    for position in (0..arguments.len()).filter(|&position| arguments[position] == Type::Unknown) {
        let offered = || left.iter().map(|(_, signature)| signature.parameter(position));
        let first = left[0].1.parameter(position).category();
        let category = if offered().any(|parameter| parameter.category() == Category::String) {
            Category::String
        } else if offered().all(|parameter| parameter.category() == first) {
            first
        } else {
            return;
        };
        wanted.push((
            position,
            category,
            offered().any(|parameter| parameter.is_preferred_in(category)),
        ));
    }
    narrow(left, |signature| {
        wanted.iter().all(|&(position, category, preferred)| {
            let parameter = signature.parameter(position);
            parameter.category() == category && (!preferred || parameter.is_preferred_in(category))
        })
    });
}

/// The last resort: if all known arguments have one type, so may the unknown ones.
fn narrow_by_known_type(left: &mut Vec<Candidate>, arguments: &[Type]) {
    let mut known = arguments.iter().filter(|argument| **argument != Type::Unknown);
    if let Some(first) = known.next()
        && known.all(|other| other.same_as(first))
    {
        let assumed = vec![first.clone(); arguments.len()];
        narrow(left, |signature| signature.accepts(&assumed));
    }
}

/// The type of a `construct` (UNION, CASE, COALESCE, ARRAY, VALUES...) with these inputs, to which
/// each can be cast implicitly. It has a modifier only if all inputs share it.
pub fn common_type<'a>(
    construct: &str,
    inputs: impl IntoIterator<Item = &'a Type>,
) -> Result<Type> {
    let inputs: Vec<&Type> = inputs.into_iter().collect();
    let converts = |from: &Type, to: &Type| cast::exists(from, to, CastContext::Implicit);
    let mut known = inputs.iter().copied().filter(|input| **input != Type::Unknown);
    let Some(mut common) = known.next() else { return Ok(Type::Text) };
    for input in known {
        if input.category() != common.category() {
            bail!(DATATYPE_MISMATCH, "{construct} types {common} and {input} cannot be matched");
        }
        if !common.is_preferred() && converts(common, input) && !converts(input, common) {
            common = input;
        }
    }
    if let Some(misfit) = inputs.iter().find(|input| !converts(input, common)) {
        bail!(CANNOT_COERCE, "{construct} could not convert type {misfit} to {common}");
    }
    Ok(match common {
        _ if inputs.iter().all(|input| *input == common) => common.clone(),
        // Rows of different shapes stay as they are.
        Type::Record(Some(record))
            if record.is_anonymous()
                && inputs.iter().any(|input| **input != Type::Unknown && *input != common) =>
        {
            let mut rows = inputs.iter().filter(|input| ***input != Type::Unknown);
            rows.try_fold(common.clone(), |all, row| with_shared_domains(&all, row))
                .unwrap_or(Type::RECORD)
        }
        _ => common.without_typmod(),
    })
}

/// If two types differ only in the domains of anonymous rows' fields: the one with those that both have.
pub fn with_shared_domains(left: &Type, right: &Type) -> Option<Type> {
    match (left, right) {
        _ if left == right => Some(left.clone()),
        (Type::Array(left), Type::Array(right)) => Some(with_shared_domains(left, right)?.array()),
        (Type::Record(Some(left)), Type::Record(Some(right)))
            if left.is_anonymous()
                && right.is_anonymous()
                && left.fields.len() == right.fields.len()
                && left.collations == right.collations =>
        {
            let fields = left.fields.iter().zip(&right.fields).map(|(own, other)| {
                let name = (own.0 == other.0).then(|| own.0.clone())?;
                Some((name, with_shared_domains(&own.1, &other.1)?))
            });
            let domains = (0..left.fields.len()).map(|at| {
                left.domain_of_field(at).filter(|it| right.domain_of_field(at) == Some(*it))
            });
            let row = crate::RecordType::collated(
                fields.collect::<Option<_>>()?,
                left.collations.clone(),
            );
            Some(Type::Record(Some(row.with_domains(domains.collect()))))
        }
        _ => None,
    }
}

impl Parameter {
    /// For the catalogs.
    pub fn declared_type(&self) -> Type {
        if let Parameter::Exact(of) | Parameter::Polymorphic(of) = self {
            of.clone()
        } else {
            Type::Unknown
        }
    }
}
