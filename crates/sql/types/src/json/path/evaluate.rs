//! Running a JSON path. Each node turns a sequence of items into another.

use std::borrow::Cow;

use super::{Node, Path, Predicate, Step};
use crate::numeric::Rounding;
use crate::{
    Comparison, Context, Json, Numeric, Result, SqlError, SqlState, Type, Value, bail,
    check_interrupt, sql_error,
};

type Item<'a> = Cow<'a, Json>;
type Items<'a> = Vec<Item<'a>>;

/// `$.**.**.**` multiplies them.
const MAX_ITEMS: usize = 1 << 20;

#[derive(Clone, Copy)]
pub(crate) struct Query<'a> {
    document: &'a Json,
    variables: Option<&'a Json>,
    context: &'a Context,
    is_strict: bool,
    /// `@`, and `last`.
    current: &'a Json,
    last: i64,
}

impl<'a> Query<'a> {
    pub fn new(
        path: &Path,
        document: &'a Json,
        variables: Option<&'a Json>,
        context: &'a Context,
    ) -> Result<Self> {
        if variables.is_some_and(|it| !matches!(it, Json::Object(_))) {
            bail!(INVALID_PARAMETER_VALUE, "\"vars\" argument is not an object");
        }
        Ok(Query {
            document,
            variables,
            context,
            is_strict: path.is_strict,
            current: document,
            last: 0,
        })
    }

    /// Whether it comes of the document's shape or values, so that `silent` and filters hide it.
    pub fn can_hide(error: &SqlError) -> bool {
        error.state.as_str().starts_with("22")
            && ![SqlState::INVALID_PARAMETER_VALUE, SqlState::INVALID_REGULAR_EXPRESSION]
                .contains(&error.state)
    }

    /// In lax mode the first item settles it, and an error that would come later doesn't count.
    pub fn exists(self, node: &'a Node) -> Result<bool> {
        if let (Node::Sign(_, operand), false) = (node, self.is_strict) {
            return Ok(self.unwrapped(operand)?.iter().any(|it| matches!(**it, Json::Number(_))));
        }
        let mut found = Vec::new();
        match self.gather(node, &mut found) {
            Err(error) if self.is_strict || found.is_empty() || !Query::can_hide(&error) => {
                Err(error)
            }
            _ => Ok(!found.is_empty()),
        }
    }

    fn items(self, node: &'a Node) -> Result<Items<'a>> {
        let mut found = Vec::new();
        self.gather(node, &mut found).map(|()| found)
    }

    /// After an error, `found` has the items that came before it, which a silent query returns.
    pub fn gather(self, node: &'a Node, found: &mut Items<'a>) -> Result<()> {
        let number = |number: Numeric| Cow::Owned(Json::Number(number));
        *found = match node {
            Node::Literal(value) => vec![Cow::Borrowed(value)],
            Node::Document => vec![Cow::Borrowed(self.document)],
            Node::Current => vec![Cow::Borrowed(self.current)],
            Node::Last => vec![number(self.last.into())],
            Node::Variable(name) => match self.variables.and_then(|all| all.member(name)) {
                Some(value) => vec![Cow::Borrowed(value)],
                None => bail!(UNDEFINED_OBJECT, "could not find jsonpath variable \"{name}\""),
            },
            Node::Test(predicate) => {
                vec![Cow::Owned(self.test(predicate)?.map_or(Json::Null, Json::Bool))]
            }
            Node::Access(from, step) => {
                let (is_lenient, mut sources) =
                    (!self.is_strict || follows_descendants(from), Vec::new());
                let outcome = self.gather(from, &mut sources);
                if outcome.as_ref().is_err_and(|error| !Query::can_hide(error)) {
                    return outcome;
                }
                if takes_single_items(step) {
                    sources = self.unwrap_arrays(sources);
                }
                for item in sources {
                    check_interrupt()?;
                    match item {
                        Cow::Borrowed(item) => found.extend(self.step(step, item, is_lenient)?),
                        Cow::Owned(item) => {
                            let parts = self.step(step, &item, is_lenient)?;
                            found.extend(
                                parts.into_iter().map(|part| Cow::Owned(part.into_owned())),
                            );
                        }
                    }
                    if found.len() > MAX_ITEMS {
                        bail!(
                            PROGRAM_LIMIT_EXCEEDED,
                            "a JSON path may find at most {MAX_ITEMS} items"
                        );
                    }
                }
                return outcome;
            }
            Node::Sign(sign, operand) => {
                let signed = self.unwrapped(operand)?.into_iter().map(|item| match &*item {
                    Json::Number(value) => {
                        Ok(number(if *sign == '-' { value.negated() } else { value.clone() }))
                    }
                    _ => Err(failure(
                        "2203B",
                        format!("operand of unary jsonpath operator {sign} is not a numeric value"),
                    )),
                });
                for item in signed {
                    found.push(item?);
                }
                return Ok(());
            }
            Node::Arithmetic(operator, left, right) => {
                let operand = |side: &str, items: Items<'_>| match &items[..] {
                    [only] if let Json::Number(value) = &**only => Ok(value.clone()),
                    _ => Err(failure(
                        "22038",
                        format!(
                            "{side} operand of jsonpath operator {operator} is not a single numeric value"
                        ),
                    )),
                };
                let (left, right) = (self.unwrapped(left)?, self.unwrapped(right)?);
                let (left, right) = (operand("left", left)?, operand("right", right)?);
                vec![number(match operator {
                    '+' => left.add(&right),
                    '-' => left.subtract(&right),
                    '*' => left.multiply(&right),
                    '/' => left.divide(&right),
                    _ => left.remainder(&right),
                }?)]
            }
        };
        Ok(())
    }

    fn unwrapped(self, node: &'a Node) -> Result<Items<'a>> {
        Ok(self.unwrap_arrays(self.items(node)?))
    }

    /// In lax mode, puts each array's elements in its place.
    fn unwrap_arrays(self, items: Items<'a>) -> Items<'a> {
        let unwrap = |item: Item<'a>| match item {
            Cow::Borrowed(Json::Array(elements)) if !self.is_strict => {
                elements.iter().map(Cow::Borrowed).collect()
            }
            Cow::Owned(Json::Array(elements)) if !self.is_strict => {
                elements.into_iter().map(Cow::Owned).collect()
            }
            other => vec![other],
        };
        items.into_iter().flat_map(unwrap).collect()
    }

    /// If it `is_lenient`, an item of the wrong shape gives nothing instead of an error.
    fn step(self, step: &'a Step, item: &'a Json, is_lenient: bool) -> Result<Items<'a>> {
        let misfit = |code, what: &str| {
            if is_lenient { Ok(Vec::new()) } else { Err(failure(code, what.to_owned())) }
        };
        let elements = match item {
            Json::Array(elements) => Some(&elements[..]),
            _ => (!self.is_strict).then_some(std::slice::from_ref(item)),
        };
        match (step, item) {
            (Step::Method("type"), _) => Ok(vec![Cow::Owned(Json::String(item.kind().into()))]),
            (Step::Method("size"), _) => match elements {
                Some(elements) => {
                    Ok(vec![Cow::Owned(Json::Number((elements.len() as i64).into()))])
                }
                None => {
                    misfit("22039", "jsonpath item method .size() can only be applied to an array")
                }
            },
            (Step::EveryElement, _) => match elements {
                Some(elements) => Ok(elements.iter().map(Cow::Borrowed).collect()),
                None => misfit(
                    "22039",
                    "jsonpath wildcard array accessor can only be applied to an array",
                ),
            },
            (Step::Elements(ranges), _) => match elements {
                Some(elements) => self.subscripted(ranges, elements, is_lenient),
                None => misfit("22039", "jsonpath array accessor can only be applied to an array"),
            },
            (Step::Descendants(from, through), _) => {
                let mut found = Vec::new();
                descend(item, 0, (*from, *through), &mut found);
                Ok(found)
            }
            (Step::Member(name), Json::Object(_)) => match item.member(name) {
                Some(value) => Ok(vec![Cow::Borrowed(value)]),
                None => misfit("2203A", &format!("JSON object does not contain key \"{name}\"")),
            },
            (Step::Member(_), _) => {
                misfit("2203A", "jsonpath member accessor can only be applied to an object")
            }
            (Step::EveryMember, Json::Object(members)) => {
                Ok(members.iter().map(|it| Cow::Borrowed(&it.1)).collect())
            }
            (Step::EveryMember, _) => misfit(
                "2203C",
                "jsonpath wildcard member accessor can only be applied to an object",
            ),
            (Step::Filter(predicate), _) => {
                let passes = Query { current: item, ..self }.test(predicate)? == Some(true);
                Ok(passes.then_some(Cow::Borrowed(item)).into_iter().collect())
            }
            (Step::Method("keyvalue"), _) => self.pairs(item),
            (Step::Method(name), _) => {
                Ok(vec![Cow::Owned(Json::Number(self.numeric_method(name, item)?))])
            }
        }
    }

    fn subscripted(
        self,
        ranges: &'a [(Node, Option<Node>)],
        elements: &'a [Json],
        is_lenient: bool,
    ) -> Result<Items<'a>> {
        let (last, mut found) = (elements.len() as i64 - 1, Vec::new());
        let subscript = |node| match &(Query { last, ..self }).items(node)?[..] {
            [only] if let Json::Number(number) = &**only => {
                (number.rescaled(0, Rounding::TowardZero)?.to_integer(&Type::Int4)).map_err(|_| {
                    failure("22033", "jsonpath array subscript is out of integer range".to_owned())
                })
            }
            _ => Err(failure(
                "22033",
                "jsonpath array subscript is not a single numeric value".to_owned(),
            )),
        };
        for (from, through) in ranges {
            let from = subscript(from)?;
            let through = through.as_ref().map_or(Ok(from), subscript)?;
            if !is_lenient && (from < 0 || from > through || through > last) {
                return Err(failure(
                    "22033",
                    "jsonpath array subscript is out of bounds".to_owned(),
                ));
            }
            found.extend(
                (from.max(0)..=through.min(last))
                    .map(|at| Cow::Borrowed(&elements[at as usize]))
                    .take(MAX_ITEMS + 1 - found.len()),
            );
        }
        Ok(found)
    }

    fn pairs(self, item: &Json) -> Result<Items<'a>> {
        let Json::Object(members) = item else {
            return Err(failure(
                "2203C",
                "jsonpath item method .keyvalue() can only be applied to an object".to_owned(),
            ));
        };
        // Its id is where the object lies in PostgreSQL's own format, which only for the root is plain.
        if !std::ptr::eq(item, self.document) {
            return Err(SqlError::unsupported("keyvalue() below the root of a document"));
        }
        let pair = |(key, value): &(crate::Text, Json)| {
            Cow::Owned(Json::object(vec![
                ("id".into(), Json::Number(0.into())),
                ("key".into(), Json::String(key.clone())),
                ("value".into(), value.clone()),
            ]))
        };
        Ok(members.iter().map(pair).collect())
    }

    fn numeric_method(self, name: &str, item: &Json) -> Result<Numeric> {
        let misfit = || {
            failure(
                "22036",
                format!("jsonpath item method .{name}() cannot be applied to this value"),
            )
        };
        match (name, item) {
            ("abs", Json::Number(number)) => Ok(number.abs()),
            ("floor", Json::Number(number)) => number.rescaled(0, Rounding::Down),
            ("ceiling", Json::Number(number)) => number.rescaled(0, Rounding::Up),
            ("double", Json::Number(number)) => {
                Some(number.clone()).filter(|it| it.to_f64().is_finite()).ok_or_else(misfit)
            }
            ("double", Json::String(text)) => {
                let number =
                    Value::parse(text, &Type::Float8, self.context).and_then(|it| it.as_float());
                Numeric::from_float(
                    number.ok().filter(|it| it.is_finite()).ok_or_else(misfit)?,
                    f64::DIGITS as usize,
                )
            }
            _ => Err(misfit()),
        }
    }

    /// `None` is unknown.
    fn test(self, predicate: &'a Predicate) -> Result<Option<bool>> {
        let hidden = |items: Result<Items<'a>>| match items {
            Err(error) if Query::can_hide(&error) => Ok(None),
            items => items.map(Some),
        };
        let pairs = |left: &'a Node,
                     right: Result<Items<'a>>,
                     holds: &dyn Fn(&Json, &Json) -> Result<Option<bool>>| {
            let (Some(left), Some(right)) = (hidden(self.unwrapped(left))?, hidden(right)?) else {
                return Ok(None);
            };
            let (mut is_found, mut is_unknown) = (false, false);
            for (left, right) in
                left.iter().flat_map(|left| right.iter().map(move |right| (left, right)))
            {
                check_interrupt()?;
                let outcome = holds(left, right)?;
                (is_found, is_unknown) =
                    (is_found || outcome == Some(true), is_unknown || outcome.is_none());
            }
            Ok((!is_unknown || (is_found && !self.is_strict)).then_some(is_found))
        };
        match predicate {
            Predicate::Compare(test, left, right) => {
                pairs(left, self.unwrapped(right), &|left, right| Ok(compare(*test, left, right)))
            }
            Predicate::StartsWith(whole, start) => {
                pairs(whole, self.items(start), &|whole, start| match (whole, start) {
                    (Json::String(whole), Json::String(start)) => {
                        Ok(Some(whole.starts_with(start.as_str())))
                    }
                    _ => Ok(None),
                })
            }
            Predicate::LikeRegex(text, pattern, flags) => {
                let pattern = self.context.patterns.compile(pattern, &regex_flags(flags)?)?;
                pairs(text, Ok(vec![Cow::Owned(Json::Null)]), &|text, _| match text {
                    Json::String(text) => pattern.is_match(text).map(Some),
                    _ => Ok(None),
                })
            }
            Predicate::Exists(path) => match self.exists(path) {
                Err(error) if Query::can_hide(&error) => Ok(None),
                outcome => outcome.map(Some),
            },
            Predicate::Not(inner) => Ok(self.test(inner)?.map(|truth| !truth)),
            Predicate::IsUnknown(inner) => Ok(Some(self.test(inner)?.is_none())),
            Predicate::And(left, right) | Predicate::Or(left, right) => {
                let decisive = Some(matches!(predicate, Predicate::Or(..)));
                let left = self.test(left)?;
                let right = if left == decisive { left } else { self.test(right)? };
                Ok(if right == decisive { right } else { left.and(right) })
            }
        }
    }
}

pub(crate) fn failure(code: &str, message: String) -> SqlError {
    let mut error = sql_error!(INVALID_PARAMETER_VALUE, "{message}");
    error.state = SqlState::parse(code).unwrap_or(error.state);
    error
}

/// Whether lax mode applies the step to an array's elements instead of the array.
fn takes_single_items(step: &Step) -> bool {
    !matches!(
        step,
        Step::Method("type" | "size")
            | Step::EveryElement
            | Step::Elements(_)
            | Step::Descendants(..)
    )
}

/// `.**` gives items of every shape, so what follows it passes over those that don't fit.
fn follows_descendants(node: &Node) -> bool {
    matches!(node, Node::Access(from, step) if matches!(step, Step::Descendants(..)) || follows_descendants(from))
}

fn descend<'a>(item: &'a Json, level: u32, (from, through): (u32, u32), found: &mut Items<'a>) {
    let wants_leaves = from == u32::MAX && through == u32::MAX;
    if level >= from || (wants_leaves && level > 0 && item.is_scalar()) {
        found.push(Cow::Borrowed(item));
    }
    let mut visit = |child| descend(child, level + 1, (from, through), found);
    match item {
        Json::Array(elements) if level < through => elements.iter().for_each(visit),
        Json::Object(members) if level < through => members.iter().for_each(|it| visit(&it.1)),
        _ => {}
    }
}

fn compare(test: Comparison, left: &Json, right: &Json) -> Option<bool> {
    Some(test.holds(match (left, right) {
        (Json::Null, Json::Null) => std::cmp::Ordering::Equal,
        (Json::Null, _) | (_, Json::Null) => return Some(test == Comparison::NotEqual),
        (Json::Bool(left), Json::Bool(right)) => left.cmp(right),
        (Json::Number(left), Json::Number(right)) => left.cmp(right),
        (Json::String(left), Json::String(right)) => left.cmp(right),
        _ => return None,
    }))
}

/// From XQuery's flags to PostgreSQL's.
pub(super) fn regex_flags(flags: &str) -> Result<String> {
    if flags.contains('x') && !flags.contains('q') {
        return Err(SqlError::unsupported("XQuery's flag \"x\""));
    }
    let lines = match (flags.contains('q'), flags.contains('s'), flags.contains('m')) {
        (true, ..) => "q",
        (_, false, false) => "p",
        (_, false, true) => "n",
        (_, true, false) => "s",
        (_, true, true) => "w",
    };
    Ok(format!("{lines}{}", if flags.contains('i') { "i" } else { "" }))
}
