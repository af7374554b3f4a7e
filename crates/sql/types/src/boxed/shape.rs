//! The geometric types. Each is a short list of numbers.

use std::fmt::{self, Write};

use serde::{Deserialize, Serialize};

use crate::format::binary::{take, take_word};
use crate::format::{invalid_syntax, is_space};
use crate::value::float_order;
use crate::{Result, SqlError, Type, Value, bail, float};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum ShapeKind {
    Point,
    /// `{A,B,C}`, for `Ax + By + C = 0`.
    Line,
    Segment,
    /// Its upper right corner, and then its lower left.
    Box,
    Path,
    Polygon,
    /// Its centre, and then its radius.
    Circle,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Shape {
    pub(crate) kind: ShapeKind,
    /// `x` and `y` of each point in turn.
    pub(crate) numbers: Vec<f64>,
    /// Of a path.
    pub(crate) is_open: bool,
}

/// Coordinates that differ by no more than this are equal.
pub(crate) const EPSILON: f64 = 1e-6;

impl Shape {
    pub(crate) fn new(kind: ShapeKind, mut numbers: Vec<f64>) -> Shape {
        for axis in (0..2).filter(|_| kind == ShapeKind::Box) {
            if float_order(numbers[axis]) < float_order(numbers[axis + 2]) {
                numbers.swap(axis, axis + 2);
            }
        }
        Shape { kind, numbers, is_open: false }
    }

    pub(crate) fn parse(text: &str, kind: ShapeKind) -> Result<Shape> {
        use ShapeKind::*;
        let invalid = || invalid_syntax(&Type::Shape(kind), text);
        Value::check_size(8 * text.len())?;
        // The outline is the text with `n` for each number: `(n,n)`.
        let (mut outline, mut numbers) = (String::new(), Vec::new());
        for piece in text.split_inclusive(|it| "()[]<>{},".contains(it)) {
            let number = piece.trim_end_matches(|it| "()[]<>{},".contains(it));
            if !number.trim_matches(is_space).is_empty() {
                numbers.push(float::parse::<f64>(number, &Type::Float8)?);
                outline.push('n');
            }
            outline.push_str(&piece[number.len()..]);
        }
        let points = outline.replace("(n,n)", "p").replace("n,n", "p");
        // The comma between a box's corners may be left out.
        let points = if kind == Box { points.replace("pp", "p,p") } else { points };
        let inside = |open, close| points.strip_prefix(open)?.strip_suffix(close);
        let may_be_open = matches!(kind, Segment | Line | Path);
        let list = inside('(', ')').or(inside('[', ']').filter(|_| may_be_open)).unwrap_or(&points);
        let count = list.split(',').all(|it| it == "p").then(|| list.len().div_ceil(2));
        let is_valid = match kind {
            Point => points == "p",
            Line if outline == "{n,n,n}" => true,
            Line | Segment | Box => count == Some(2),
            Path | Polygon => count.is_some(),
            Circle => {
                inside('<', '>').unwrap_or(list) == "p,n"
                    && (numbers[2] >= 0.0 || numbers[2].is_nan())
            }
        };
        if !is_valid {
            return Err(invalid());
        }
        if kind == Line {
            numbers = line_of(&numbers)?;
        }
        Ok(Shape { is_open: kind == Path && outline.starts_with('['), ..Shape::new(kind, numbers) })
    }

    pub(crate) fn from_binary(input: &mut &[u8], kind: ShapeKind) -> Result<Shape> {
        let is_open = kind == ShapeKind::Path && take(input)? == [0];
        let count = match kind {
            ShapeKind::Point => 2,
            ShapeKind::Line | ShapeKind::Circle => 3,
            ShapeKind::Segment | ShapeKind::Box => 4,
            ShapeKind::Path | ShapeKind::Polygon => 2 * i64::from(take_word(input)?),
        };
        if count <= 0 {
            bail!(INVALID_BINARY_REPRESENTATION, "invalid number of points in external value");
        }
        let numbers = (0..count).map(|_| take(input).map(f64::from_be_bytes));
        Ok(Shape { is_open, ..Shape::new(kind, numbers.collect::<Result<_>>()?) })
    }

    pub(crate) fn to_binary(&self) -> Vec<u8> {
        let mut bytes =
            Vec::from_iter((self.kind == ShapeKind::Path).then_some(u8::from(!self.is_open)));
        if let ShapeKind::Path | ShapeKind::Polygon = self.kind {
            bytes.extend((self.numbers.len() as u32 / 2).to_be_bytes());
        }
        bytes.extend(self.numbers.iter().flat_map(|number| number.to_be_bytes()));
        bytes
    }
}

/// The coefficients of a line that is given by them, or by two points.
fn line_of(numbers: &[f64]) -> Result<Vec<f64>> {
    let is_near = |left: f64, right: f64| left == right || (left - right).abs() <= EPSILON;
    Ok(match *numbers {
        [a, b, _] if is_near(a, 0.0) && is_near(b, 0.0) => {
            return Err(bad_line("A and B cannot both be zero"));
        }
        [x1, y1, x2, y2] if is_near(x1, x2) && is_near(y1, y2) => {
            return Err(bad_line("must be two distinct points"));
        }
        [x1, _, x2, _] if is_near(x1, x2) => vec![-1.0, 0.0, x1],
        [_, y1, _, y2] if is_near(y1, y2) => vec![0.0, -1.0, y1],
        [x1, y1, x2, y2] => {
            let slope = float::divide(y1 - y2, x1 - x2)?;
            vec![slope, -1.0, y1 - float::multiply(slope, x1)? + 0.0]
        }
        _ => numbers.to_vec(),
    })
}

fn bad_line(reason: &str) -> SqlError {
    crate::sql_error!(INVALID_TEXT_REPRESENTATION, "invalid line specification: {reason}")
}

impl fmt::Display for Shape {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (open, close) = match self.kind {
            ShapeKind::Point | ShapeKind::Box => ("", ""),
            ShapeKind::Line => ("{", "}"),
            ShapeKind::Circle => ("<", ">"),
            _ if self.is_open || self.kind == ShapeKind::Segment => ("[", "]"),
            _ => ("(", ")"),
        };
        formatter.write_str(open)?;
        let size = if self.kind == ShapeKind::Line { 1 } else { 2 };
        for (index, group) in self.numbers.chunks(size).enumerate() {
            formatter.write_str(if index == 0 { "" } else { "," })?;
            let is_point = group.len() == 2;
            formatter.write_str(if is_point { "(" } else { "" })?;
            float::write(formatter, group[0], f64::DIGITS as i32)?;
            if is_point {
                formatter.write_char(',')?;
                float::write(formatter, group[1], f64::DIGITS as i32)?;
                formatter.write_char(')')?;
            }
        }
        formatter.write_str(close)
    }
}
