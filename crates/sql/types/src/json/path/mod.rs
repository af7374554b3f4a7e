//! SQL/JSON paths, such as `$.legs[*] ? (@.amount > 100)`: their syntax, and their normal form.

mod evaluate;
mod parse;

use std::fmt::{self, Formatter};

pub(crate) use evaluate::{Query, failure};

use super::Json;
use crate::{Comparison, Text};

#[derive(Debug)]
pub(crate) struct Path {
    /// In lax mode, arrays are entered and a missing member is no error.
    pub is_strict: bool,
    pub root: Node,
}

#[derive(Debug)]
pub(crate) enum Node {
    Literal(Json),
    /// `$`, `@`, `last` and `$name`.
    Document,
    Current,
    Last,
    Variable(Text),
    Access(Box<Node>, Step),
    /// `+` or `-`.
    Sign(char, Box<Node>),
    Arithmetic(char, Box<Node>, Box<Node>),
    Test(Box<Predicate>),
}

#[derive(Debug)]
pub(crate) enum Step {
    Member(Text),
    EveryMember,
    EveryElement,
    /// Subscripts, and ranges of them.
    Elements(Vec<(Node, Option<Node>)>),
    /// `.**{from to through}`, in which `last` is the greatest number.
    Descendants(u32, u32),
    Filter(Box<Predicate>),
    Method(&'static str),
}

#[derive(Debug)]
pub(crate) enum Predicate {
    Compare(Comparison, Node, Node),
    StartsWith(Node, Node),
    /// With a pattern and its flags.
    LikeRegex(Node, Text, Text),
    Exists(Node),
    And(Box<Predicate>, Box<Predicate>),
    Or(Box<Predicate>, Box<Predicate>),
    Not(Box<Predicate>),
    IsUnknown(Box<Predicate>),
}

const COMPARISONS: [(&str, Comparison); 7] = [
    ("==", Comparison::Equal),
    ("!=", Comparison::NotEqual),
    ("<>", Comparison::NotEqual),
    ("<=", Comparison::LessOrEqual),
    (">=", Comparison::GreaterOrEqual),
    ("<", Comparison::Less),
    (">", Comparison::Greater),
];

/// How tightly what has no operator binds. An operand is bracketed unless it binds more tightly
/// than its operator.
const TIGHTEST: u8 = 6;

impl fmt::Display for Path {
    fn fmt(&self, output: &mut Formatter<'_>) -> fmt::Result {
        output.write_str(if self.is_strict { "strict " } else { "" })?;
        self.root.write_under(TIGHTEST - 1, output)
    }
}

fn quoted(text: &Text) -> Json {
    Json::String(text.clone())
}

impl Node {
    fn priority(&self) -> u8 {
        match self {
            Node::Test(predicate) => predicate.priority(),
            Node::Arithmetic('+' | '-', ..) => 3,
            Node::Arithmetic(..) => 4,
            Node::Sign(..) => 5,
            _ => TIGHTEST,
        }
    }

    fn write_under(&self, outer: u8, output: &mut Formatter<'_>) -> fmt::Result {
        if self.priority() <= outer { write!(output, "({self})") } else { write!(output, "{self}") }
    }
}

impl fmt::Display for Node {
    fn fmt(&self, output: &mut Formatter<'_>) -> fmt::Result {
        match self {
            Node::Literal(value) => write!(output, "{value}"),
            Node::Document => output.write_str("$"),
            Node::Current => output.write_str("@"),
            Node::Last => output.write_str("last"),
            Node::Variable(name) => write!(output, "${}", quoted(name)),
            Node::Access(from, step)
                if matches!(**from, Node::Literal(Json::Number(_)) | Node::Test(_)) =>
            {
                write!(output, "({from}){step}")
            }
            Node::Access(from, step) => {
                from.write_under(TIGHTEST - 1, output).and_then(|()| step.fmt(output))
            }
            Node::Sign(sign, operand) => {
                write!(output, "{sign}").and_then(|()| operand.write_under(self.priority(), output))
            }
            Node::Arithmetic(operator, left, right) => {
                left.write_under(self.priority(), output)?;
                write!(output, " {operator} ")?;
                right.write_under(self.priority(), output)
            }
            Node::Test(predicate) => predicate.fmt(output),
        }
    }
}

impl fmt::Display for Step {
    fn fmt(&self, output: &mut Formatter<'_>) -> fmt::Result {
        let level =
            |level: &u32| if *level == u32::MAX { "last".to_owned() } else { level.to_string() };
        match self {
            Step::Member(name) => write!(output, ".{}", quoted(name)),
            Step::EveryMember => output.write_str(".*"),
            Step::EveryElement => output.write_str("[*]"),
            Step::Elements(ranges) => {
                let ranges = ranges.iter().map(|range| match range {
                    (from, Some(through)) => format!("{from} to {through}"),
                    (only, None) => only.to_string(),
                });
                write!(output, "[{}]", ranges.collect::<Vec<_>>().join(","))
            }
            Step::Descendants(0, u32::MAX) => output.write_str(".**"),
            Step::Descendants(from, through) if from == through => {
                write!(output, ".**{{{}}}", level(from))
            }
            Step::Descendants(from, through) => {
                write!(output, ".**{{{} to {}}}", level(from), level(through))
            }
            Step::Filter(predicate) => write!(output, "?({predicate})"),
            Step::Method(name) => write!(output, ".{name}()"),
        }
    }
}

impl Predicate {
    fn priority(&self) -> u8 {
        match self {
            Predicate::Or(..) => 0,
            Predicate::And(..) => 1,
            Predicate::Compare(..) | Predicate::StartsWith(..) | Predicate::LikeRegex(..) => 2,
            _ => TIGHTEST,
        }
    }
}

impl fmt::Display for Predicate {
    fn fmt(&self, output: &mut Formatter<'_>) -> fmt::Result {
        let mut infix = |left: &Node, operator: &str, right: &Node| {
            left.write_under(self.priority(), output)?;
            write!(output, " {operator} ")?;
            right.write_under(self.priority(), output)
        };
        let part = |part: &Predicate| {
            if part.priority() <= self.priority() { format!("({part})") } else { part.to_string() }
        };
        match self {
            Predicate::Compare(test, left, right) => infix(
                left,
                COMPARISONS.iter().find(|it| it.1 == *test).map_or("", |it| it.0),
                right,
            ),
            Predicate::StartsWith(whole, start) => infix(whole, "starts with", start),
            Predicate::LikeRegex(text, pattern, flags) => {
                infix(text, "like_regex", &Node::Literal(quoted(pattern)))?;
                if flags.is_empty() { Ok(()) } else { write!(output, " flag {}", quoted(flags)) }
            }
            Predicate::Exists(path) => write!(output, "exists ({path})"),
            Predicate::And(left, right) => write!(output, "{} && {}", part(left), part(right)),
            Predicate::Or(left, right) => write!(output, "{} || {}", part(left), part(right)),
            Predicate::Not(inner) => write!(output, "!({inner})"),
            Predicate::IsUnknown(inner) => write!(output, "({inner}) is unknown"),
        }
    }
}
