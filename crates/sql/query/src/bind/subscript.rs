//! Reading and assigning parts of values: `a[1][2]`, `a[1:2]`, `document['key']` and `row.field`.

use pg_query::NodeEnum;
use pg_query::protobuf as ast;
use tidepool_types::{Array, CastContext, Result, ShapeKind, SqlError, Type, bail};

use super::syntax::{inner, optional, required};
use super::{Binder, Typed, scope};
use crate::expr::{Expr, Operation};

/// Stands for a bound of a slice that was left out.
const OPEN: i64 = i64::MAX;

/// The subscripts at the start of a path, which apply together, and the steps after them.
fn split_subscripts(steps: &[ast::Node]) -> (Vec<&ast::AIndices>, &[ast::Node]) {
    let subscripts = steps.iter().map_while(|step| match &step.node {
        Some(NodeEnum::AIndices(indices)) => Some(&**indices),
        _ => None,
    });
    let subscripts: Vec<_> = subscripts.collect();
    let rest = &steps[subscripts.len()..];
    (subscripts, rest)
}

impl Binder<'_> {
    pub(super) fn part_of(&mut self, mut value: Typed, mut steps: &[ast::Node]) -> Result<Typed> {
        while let [step, after_field @ ..] = steps {
            let (subscripts, rest) = split_subscripts(steps);
            (value, steps) = match inner(step)? {
                NodeEnum::String(name) => {
                    self.note_field(&value.data_type, &name.sval);
                    let field = scope::field(self.catalog, value, &name.sval)?;
                    self.last_domain = field.domain;
                    (field.value, after_field)
                }
                NodeEnum::AIndices(_) => {
                    self.last_domain = None;
                    (self.subscripted(value, &subscripts)?, rest)
                }
                _ => return Err(SqlError::unsupported("row expansion via \"*\" in this place")),
            };
        }
        Ok(value)
    }

    fn subscripted(&mut self, container: Typed, subscripts: &[&ast::AIndices]) -> Result<Typed> {
        let (of, is_slice) = (container.data_type.clone(), subscripts.iter().any(|it| it.is_slice));
        match (&of, subscripts) {
            (Type::Jsonb, _) => {
                // Unlike `->`, a subscript is a step of a path: '0' can index an array.
                let steps = self.json_steps(subscripts)?.into_iter();
                let steps =
                    steps.map(|step| Ok(self.cast(step, &Type::Text, CastContext::Explicit)?.expr));
                let path = Operation::Array.of(steps.collect::<Result<Vec<_>>>()?);
                self.operator("#>", Some(container), path.typed(Type::Text.array()))
            }
            (Type::Hstore, _) => {
                let key = self.hstore_key(subscripts)?;
                self.operator("->", Some(container), key)
            }
            (Type::Name, [only]) if !is_slice => {
                // pg_dump tells array types by the first letter of their names. Letters count from 0.
                let index = self.array_index(&only.uidx)?;
                let one = || Expr::Constant(1.into()).typed(Type::Int4);
                let start = self.operator("+", Some(index), one())?;
                let letter = self.call_named("substr", vec![container, start, one()])?;
                self.cast(letter, &Type::Char, CastContext::Explicit)
            }
            (Type::Shape(ShapeKind::Point), [only]) if !is_slice => {
                let index = self.array_index(&only.uidx)?;
                self.call_named("point.coordinate", vec![container, index])
            }
            _ => {
                let (element, mut bounds) = (element_of(&of)?, self.bounds(subscripts)?);
                if let [only] = &mut bounds[..] {
                    let subscript = std::mem::take(&mut only.expr);
                    return Ok(Operation::Subscript.of([container.expr, subscript]).typed(element));
                }
                bounds.insert(0, container);
                let part = self
                    .call_named(if is_slice { "array.slice" } else { "array.element" }, bounds)?;
                Ok(part.expr.typed(if is_slice { element.array() } else { element }))
            }
        }
    }

    /// One value for each subscript, or two if any is a slice. There `[n]` means `[1:n]`.
    fn bounds(&mut self, subscripts: &[&ast::AIndices]) -> Result<Vec<Typed>> {
        Array::check_dimensions(subscripts.len())?;
        let (is_slice, mut bounds) = (subscripts.iter().any(|it| it.is_slice), Vec::new());
        for subscript in subscripts {
            match subscript.is_slice {
                true => bounds.push(self.array_index(&subscript.lidx)?),
                false => {
                    bounds.extend(is_slice.then(|| Expr::Constant(1.into()).typed(Type::Int4)))
                }
            }
            bounds.push(self.array_index(&subscript.uidx)?);
        }
        Ok(bounds)
    }

    fn array_index(&mut self, node: &Option<Box<ast::Node>>) -> Result<Typed> {
        let Some(node) = optional(node) else {
            return Ok(Expr::Constant(OPEN.into()).typed(Type::Int8));
        };
        let index = self.expression(node)?;
        match self.try_cast(index, &Type::Int4, CastContext::Assignment)? {
            Some(index) => Ok(index),
            None => bail!(DATATYPE_MISMATCH, "array subscript must have type integer"),
        }
    }

    fn json_steps(&mut self, subscripts: &[&ast::AIndices]) -> Result<Vec<Typed>> {
        let step = |subscript: &&ast::AIndices| {
            if subscript.is_slice {
                bail!(DATATYPE_MISMATCH, "jsonb subscript does not support slices");
            }
            let step = self.expression(required(&subscript.uidx)?)?;
            match &step.data_type {
                Type::Int2 | Type::Int4 => Ok(step),
                of if of.is_string() || *of == Type::Unknown => {
                    self.cast(step, &Type::Text, CastContext::Implicit)
                }
                of => bail!(DATATYPE_MISMATCH, "subscript type {of} is not supported"),
            }
        };
        subscripts.iter().map(step).collect()
    }

    fn hstore_key(&mut self, subscripts: &[&ast::AIndices]) -> Result<Typed> {
        let [ast::AIndices { is_slice: false, uidx, .. }] = subscripts else {
            bail!(FEATURE_NOT_SUPPORTED, "hstore allows only one subscript");
        };
        let key = self.expression(required(uidx)?)?;
        self.cast(key, &Type::Text, CastContext::Assignment)
    }

    /// What `old` becomes when `value` is assigned to the part of it that `steps` lead to.
    pub(super) fn with_part(
        &mut self,
        old: Typed,
        name: &str,
        steps: &[ast::Node],
        value: Typed,
    ) -> Result<Typed> {
        let (of, (subscripts, rest)) = (old.data_type.clone(), split_subscripts(steps));
        let [step, after_field @ ..] = steps else {
            return Ok(self.assign(value, name, &of)?.typed(of));
        };
        // The old value is repeated for each field and each step.
        if old.expr.size() > 10_000 {
            return Err(crate::parse::too_deep());
        }
        let changed = match (inner(step)?, &of) {
            (NodeEnum::String(field), Type::Record(Some(shape))) => {
                let Some(at) = shape.fields.iter().position(|it| it.0 == field.sval) else {
                    bail!(
                        UNDEFINED_COLUMN,
                        "cannot assign to field \"{}\" of column \"{name}\"",
                        field.sval
                    )
                };
                let mut fields = match old.expr {
                    Expr::Apply(Operation::Row(_), fields) => fields,
                    old => Vec::from_iter(
                        (0..shape.fields.len()).map(|at| Operation::Field(at).of([old.clone()])),
                    ),
                };
                let own = std::mem::take(&mut fields[at]).typed(shape.fields[at].1.clone());
                fields[at] =
                    self.nested(|it| it.with_part(own, &field.sval, after_field, value))?.expr;
                Operation::Row(shape.clone()).of(fields)
            }
            (NodeEnum::String(field), _) => bail!(
                DATATYPE_MISMATCH,
                "cannot assign to field \"{}\" of column \"{name}\" because its type {of} is not a composite type",
                field.sval
            ),
            (NodeEnum::AIndices(_), Type::Jsonb) if rest.is_empty() => {
                let (steps, new) = (self.json_steps(&subscripts)?, self.assign(value, name, &of)?);
                self.call_named(
                    "jsonb.assign",
                    [vec![old, new.typed(Type::Jsonb)], steps].concat(),
                )?
                .expr
            }
            (NodeEnum::AIndices(_), Type::Hstore) if rest.is_empty() => {
                let (key, new) =
                    (self.hstore_key(&subscripts)?, self.assign(value, name, &Type::Text)?);
                self.call_named("hstore.assign", vec![old, key, new.typed(Type::Text)])?.expr
            }
            (NodeEnum::AIndices(_), Type::Array(_)) => {
                let (bounds, part) =
                    (self.bounds(&subscripts)?, self.subscripted(old.clone(), &subscripts)?);
                let function = if bounds.len() > subscripts.len() {
                    "array.set_slice"
                } else {
                    "array.set_element"
                };
                let new = self.nested(|it| it.with_part(part, name, rest, value))?;
                self.call_named(function, [vec![old, new], bounds].concat())?.expr
            }
            (NodeEnum::AIndices(_), _) if let Err(error) = element_of(&of) => return Err(error),
            _ => return Err(SqlError::unsupported("assigning to this part of a column")),
        };
        Ok(changed.typed(of))
    }
}

fn element_of(container: &Type) -> Result<Type> {
    match (container, container.element()) {
        (_, Some(element)) => Ok(element.clone()),
        (Type::Shape(_) | Type::Name, _) => {
            Err(SqlError::unsupported(format_args!("this subscript of a {container}")))
        }
        _ => bail!(
            DATATYPE_MISMATCH,
            "cannot subscript type {container} because it does not support subscripting"
        ),
    }
}
