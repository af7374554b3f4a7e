//! Making shapes, taking them apart, and the simplest tests on them. Any other call with a shape
//! is refused: see [`crate::Function::resolve`].

use super::{Builtin, scalar, value};
use crate::boxed::shape::{EPSILON, Shape};
use crate::{Boxed, Result, ShapeKind, Value, float};

pub(super) const TABLE: &[Builtin] = &[
    scalar("point", "float8, float8 -> point", |args, _| assembled(ShapeKind::Point, args)),
    scalar("box", "point, point -> box", |args, _| assembled(ShapeKind::Box, args)),
    scalar("lseg", "point, point -> lseg", |args, _| assembled(ShapeKind::Segment, args)),
    scalar("circle", "point, float8 -> circle", |args, _| assembled(ShapeKind::Circle, args)),
    // For `point[0]` and `point[1]`.
    scalar("point.coordinate", "point, int4 -> float8", |args, _| {
        let numbers = numbers(&args[0])?;
        value(numbers.get(args[1].as_int()? as usize).copied())
    }),
    scalar("radius", "circle -> float8", |args, _| value(numbers(&args[0])?[2])),
    scalar("npoints", "path -> int4; polygon -> int4", |args, _| {
        value(numbers(&args[0])?.len() as i64 / 2)
    }),
    scalar("isopen", "path -> bool", |args, _| value(args[0].as_shape()?.is_open)),
    scalar("isclosed", "path -> bool", |args, _| value(!args[0].as_shape()?.is_open)),
    scalar("<->", "point, point -> float8", |args, _| value(distance(&args[0], &args[1])?)),
    scalar("~=", "point, point -> bool", |args, _| value(is_same(args)?)),
    scalar("<>", "point, point -> bool", |args, _| value(!is_same(args)?)),
    scalar("@>", "box, point -> bool; circle, point -> bool", |args, _| {
        contains(&args[0], &args[1])
    }),
    scalar("<@", "point, box -> bool; point, circle -> bool", |args, _| {
        contains(&args[1], &args[0])
    }),
    scalar("&&", "box, box -> bool", |args, _| {
        let (one, other) = (numbers(&args[0])?, numbers(&args[1])?);
        value(
            (0..2)
                .all(|at| one[at + 2] <= other[at] + EPSILON && other[at + 2] <= one[at] + EPSILON),
        )
    }),
    scalar("&&", "circle, circle -> bool", |args, _| {
        value(
            distance(&args[0], &args[1])?
                <= numbers(&args[0])?[2] + numbers(&args[1])?[2] + EPSILON,
        )
    }),
];

fn numbers(shape: &Value) -> Result<&[f64]> {
    Ok(&shape.as_shape()?.numbers)
}

/// From points and numbers, in order.
fn assembled(kind: ShapeKind, parts: &[Value]) -> Result<Value> {
    let mut all = Vec::new();
    for part in parts {
        match part {
            Value::Float8(number) => all.push(*number),
            point => all.extend(numbers(point)?),
        }
    }
    value(Boxed::Shape(Shape::new(kind, all)))
}

/// Between the first points of two shapes. It is rounded as PostgreSQL's is, which `hypot` is not.
fn distance(from: &Value, to: &Value) -> Result<f64> {
    let (from, to) = (numbers(from)?, numbers(to)?);
    let (x, y) = (float::subtract(from[0], to[0])?.abs(), float::subtract(from[1], to[1])?.abs());
    let (long, short) = if x < y { (y, x) } else { (x, y) };
    Ok(match short {
        _ if x.is_infinite() || y.is_infinite() => f64::INFINITY,
        0.0 => long,
        _ => float::checked(long * (1.0 + (short / long).powi(2)).sqrt(), false, false)?,
    })
}

fn is_same(points: &[Value]) -> Result<bool> {
    let mut pairs = numbers(&points[0])?.iter().zip(numbers(&points[1])?);
    Ok(pairs.all(|(one, other)| {
        Value::Float8(*one) == Value::Float8(*other) || (one - other).abs() <= EPSILON
    }))
}

fn contains(shape: &Value, point: &Value) -> Result<Value> {
    let place = numbers(point)?;
    value(match numbers(shape)? {
        [_, _, radius] => distance(shape, point)? <= *radius,
        corners => (0..2).all(|at| (corners[at + 2]..=corners[at]).contains(&place[at])),
    })
}
