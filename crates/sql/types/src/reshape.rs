//! Rows of a table's type that outlive a change of its columns.
//!
//! No lock keeps a table as it is while a variable holds one of its rows. So wherever such a value meets a plan that was
//! bound at another moment, its fields are paired by the columns that they stand for, and never by their positions.

use std::sync::Arc;

use crate::{Cast, CastContext, Context, Record, RecordType, Result, Type, Value, bail};

impl RecordType {
    pub fn is_of_relation(&self) -> bool {
        !self.is_anonymous() && !self.is_composite()
    }

    /// Which of its fields stands for the same column as that one of `other`, or else for the column that it replaced
    /// under the same name.
    fn counterpart(&self, other: &RecordType, field: usize) -> Option<usize> {
        let namesake = self.fields.iter().position(|own| own.0 == other.fields[field].0);
        let is_comparable = !self.origins.is_empty() && self.numbering == other.numbering;
        match other.origins.get(field).filter(|_| is_comparable) {
            Some(column) => {
                let is_gone = |at: &usize| !other.origins.contains(&self.origins[*at]);
                self.origins.iter().position(|own| own == column).or(namesake.filter(is_gone))
            }
            None => namesake,
        }
    }
}

impl Type {
    /// Whether it is, or holds, the row type of a table or a view.
    pub fn has_rows_of_relation(&self) -> bool {
        match self {
            Type::Array(element) => element.has_rows_of_relation(),
            Type::Record(Some(row)) if row.is_anonymous() => {
                row.fields.iter().any(|field| field.1.has_rows_of_relation())
            }
            Type::Record(Some(row)) => row.is_of_relation(),
            _ => false,
        }
    }
}

impl Value {
    /// Gives each table's row in it the columns that `to` has for that table. One that it lacks is null.
    pub fn reshape(&mut self, to: &Type, context: &Context) -> Result<()> {
        match (self, to) {
            _ if !to.has_rows_of_relation() => {}
            (Value::Array(array), Type::Array(element)) => {
                let is_right = |it: &Value| match (it, &**element) {
                    (Value::Record(row), Type::Record(Some(of))) => {
                        of.is_of_relation() && row.of == *of
                    }
                    _ => true,
                };
                if !array.elements.iter().all(is_right) {
                    for each in &mut Arc::make_mut(array).elements {
                        each.reshape(element, context)?;
                    }
                }
            }
            (Value::Record(row), Type::Record(Some(of))) if row.of.oid != of.oid => {}
            (Value::Record(row), Type::Record(Some(of))) if of.is_anonymous() => {
                let row = Arc::make_mut(row);
                for (value, field) in row.values.iter_mut().zip(&of.fields) {
                    value.reshape(&field.1, context)?;
                }
                if row.values.len() == of.fields.len() {
                    row.of = of.clone();
                }
            }
            (Value::Record(row), Type::Record(Some(of))) if row.of != *of => {
                *row = Arc::new(row.with_columns_of(of, context)?);
            }
            _ => {}
        }
        Ok(())
    }
}

impl Record {
    fn with_columns_of(&self, of: &Arc<RecordType>, context: &Context) -> Result<Record> {
        let table = &of.name;
        // ATTACH PARTITION itself leaves the fields as they are.
        if self.of.numbering != of.numbering && self.of.fields != of.fields {
            bail!(
                DATATYPE_MISMATCH,
                "the columns of \"{table}\" have moved since its row was read"
            );
        }
        let sources = (0..of.fields.len()).map(|at| self.of.counterpart(of, at));
        let value = |((name, to), source): (&(_, Type), Option<usize>)| {
            let Some(source) = source else { return Ok(Value::Null) };
            let (value, from) = (self.values[source].clone(), &self.of.fields[source].1);
            if value.is_null() || from.same_as(to) {
                return Ok(value);
            }
            // Any other cast might round.
            match Cast::find(from, to, CastContext::Implicit) {
                Some(cast) => cast.apply(value, context),
                None => bail!(
                    DATATYPE_MISMATCH,
                    "column \"{name}\" of a row of \"{table}\" has type {from}, where {to} is expected"
                ),
            }
        };
        let values = of.fields.iter().zip(sources).map(value).collect::<Result<_>>()?;
        Ok(Record { of: of.clone(), values })
    }
}
