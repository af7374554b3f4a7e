//! Arrays of any number of dimensions: subscripts, slices, and putting them together.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{Result, SqlError, Value, bail, sql_error};

const MAX_DIMENSIONS: usize = 6;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Array {
    /// With the last subscript changing fastest.
    #[serde(with = "crate::shared_types")]
    pub elements: Vec<Value>,
    /// The first subscript of the first element.
    pub lower: i32,
    /// The dimensions after the first. An empty array has none.
    pub inner: Vec<Dimension>,
    /// An `int2vector` or `oidvector`, which prints without braces.
    pub is_vector: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Dimension {
    pub lower: i32,
    pub length: usize,
}

/// `[from:to]`, either of which may be left out.
pub type Slice = (Option<i64>, Option<i64>);

impl Dimension {
    pub fn upper(self) -> i64 {
        i64::from(self.lower) + self.length as i64 - 1
    }

    pub(crate) fn between(lower: i64, upper: i64) -> Result<Dimension> {
        if upper < lower {
            bail!(ARRAY_SUBSCRIPT_ERROR, "upper bound cannot be less than lower bound");
        }
        Ok(Dimension { lower: lower as i32, length: (upper - lower + 1) as usize })
    }

    fn place_of(self, subscript: i64) -> Option<usize> {
        usize::try_from(subscript.saturating_sub(self.lower.into()))
            .ok()
            .filter(|at| *at < self.length)
    }
}

impl From<Array> for Value {
    fn from(array: Array) -> Value {
        Value::Array(Arc::new(array))
    }
}

impl Array {
    /// Of one dimension.
    pub fn starting_at(lower: i32, elements: Vec<Value>) -> Array {
        Array { elements, lower, inner: Vec::new(), is_vector: false }
    }

    /// How many elements an array of this shape has, if there can be one.
    pub(crate) fn size_of(dimensions: &[Dimension]) -> Result<usize> {
        Array::check_dimensions(dimensions.len())?;
        let size = dimensions.iter().map(|it| it.length).reduce(usize::saturating_mul).unwrap_or(0);
        Array::check_length(size)?;
        if let Some(far) = dimensions.iter().find(|it| it.upper() >= i32::MAX.into()) {
            bail!(PROGRAM_LIMIT_EXCEEDED, "array lower bound is too large: {}", far.lower);
        }
        Ok(size)
    }

    pub(crate) fn shaped(dimensions: &[Dimension], elements: Vec<Value>) -> Result<Array> {
        Array::size_of(dimensions)?;
        Array::fitted(dimensions, elements)
    }

    /// The same with no limits, for one that is stored already.
    pub(crate) fn fitted(dimensions: &[Dimension], elements: Vec<Value>) -> Result<Array> {
        let size = dimensions.iter().map(|it| it.length).reduce(usize::saturating_mul).unwrap_or(0);
        match (size, dimensions) {
            (size, _) if size != elements.len() => {
                Err(SqlError::internal("an array does not fit its shape"))
            }
            (1.., [first, inner @ ..]) => {
                Ok(Array { inner: inner.to_vec(), ..Array::starting_at(first.lower, elements) })
            }
            _ => Ok(Array::starting_at(1, elements)),
        }
    }

    /// An array of the same shape.
    pub fn with_elements(&self, elements: Vec<Value>) -> Array {
        Array { inner: self.inner.clone(), ..Array::starting_at(self.lower, elements) }
    }

    /// None, if it is empty.
    pub fn dimensions(&self) -> Vec<Dimension> {
        let length =
            self.elements.len() / self.inner.iter().map(|it| it.length).product::<usize>().max(1);
        let first = (length > 0).then_some(Dimension { lower: self.lower, length });
        first.into_iter().chain(self.inner.iter().copied()).collect()
    }

    /// `array[subscript]`: NULL if out of bounds, or if there are more dimensions.
    pub fn get(&self, subscript: i64) -> Value {
        let only = Dimension { lower: self.lower, length: self.elements.len() };
        only.place_of(subscript)
            .filter(|_| self.inner.is_empty())
            .map(|at| self.elements[at].clone())
            .into()
    }

    /// Where `array[i][j]` is among the elements.
    pub(crate) fn place_of(&self, subscripts: &[i64]) -> Option<usize> {
        let dimensions = Some(self.dimensions()).filter(|all| all.len() == subscripts.len())?;
        dimensions
            .iter()
            .zip(subscripts)
            .try_fold(0, |at, (it, subscript)| Some(at * it.length + it.place_of(*subscript)?))
    }

    /// Where the elements of a block within the bounds are, in order.
    fn places_in(&self, block: &[Dimension]) -> Vec<usize> {
        self.dimensions().iter().zip(block).fold(vec![0], |starts, (own, part)| {
            let first = (part.lower as i64 - own.lower as i64) as usize;
            starts
                .iter()
                .flat_map(|at| (first..first + part.length).map(move |step| at * own.length + step))
                .collect()
        })
    }

    /// `array[from:to][from:to]`. What lies out of bounds is left out.
    pub fn slice(&self, slices: &[Slice]) -> Result<Value> {
        let (dimensions, mut block) = (self.dimensions(), Vec::new());
        for (at, own) in dimensions.iter().enumerate() {
            let (from, to) = slices.get(at).copied().unwrap_or_default();
            let (from, to) = (
                from.unwrap_or(i64::MIN).max(own.lower.into()),
                to.unwrap_or(i64::MAX).min(own.upper()),
            );
            block.extend(Dimension::between(from, to));
        }
        if block.len() < dimensions.len().max(slices.len()).max(1) {
            return Ok(Value::array(Vec::new()));
        }
        let elements =
            self.places_in(&block).into_iter().map(|at| self.elements[at].clone()).collect();
        block.iter_mut().for_each(|it| it.lower = 1);
        Ok(Array::shaped(&block, elements)?.into())
    }

    /// `array[subscript] := value`, filling any gap with NULL.
    pub fn set(&mut self, subscript: i32, value: Value) -> Result<()> {
        self.set_block(&[Dimension { lower: subscript, length: 1 }], vec![value])
    }

    /// `array[from:to] := source`.
    pub(crate) fn set_slice(&mut self, slices: &[Slice], source: &Array) -> Result<()> {
        let (dimensions, mut block) = (self.dimensions(), Vec::new());
        for at in 0..dimensions.len().max(slices.len()) {
            let ((from, to), own) =
                (slices.get(at).copied().unwrap_or_default(), dimensions.get(at));
            match (from.or(own.map(|it| it.lower.into())), to.or(own.map(|it| it.upper()))) {
                (Some(from), Some(to)) => block.push(Dimension::between(from, to)?),
                _ => bail!(
                    ARRAY_SUBSCRIPT_ERROR,
                    "array slice subscript must provide both boundaries"
                ),
            }
        }
        match source.elements.get(..Array::size_of(&block)?) {
            Some(values) => self.set_block(&block, values.to_vec()),
            None => bail!(ARRAY_SUBSCRIPT_ERROR, "source array too small"),
        }
    }

    /// Only an array of one dimension grows to take the block.
    pub(crate) fn set_block(&mut self, block: &[Dimension], values: Vec<Value>) -> Result<()> {
        if self.elements.is_empty() {
            return Array::shaped(block, values).map(|array| *self = array);
        }
        if let ([], [part]) = (&self.inner[..], block) {
            let (lower, upper) = (self.lower.min(part.lower), self.upper().max(part.upper()));
            let length = Array::size_of(&[Dimension::between(lower.into(), upper)?])?;
            if lower < self.lower {
                self.elements.splice(
                    ..0,
                    std::iter::repeat_n(Value::Null, self.lower.abs_diff(lower) as usize),
                );
            }
            self.lower = lower;
            self.elements.resize(length, Value::Null);
            let start = part.lower.abs_diff(lower) as usize;
            self.elements[start..].iter_mut().zip(values).for_each(|(place, value)| *place = value);
            return Ok(());
        }
        let dimensions = self.dimensions();
        if dimensions.len() != block.len() {
            bail!(ARRAY_SUBSCRIPT_ERROR, "wrong number of array subscripts");
        }
        if dimensions
            .iter()
            .zip(block)
            .any(|(own, part)| part.lower < own.lower || part.upper() > own.upper())
        {
            bail!(ARRAY_SUBSCRIPT_ERROR, "array subscript out of range");
        }
        self.places_in(block)
            .into_iter()
            .zip(values)
            .for_each(|(at, value)| self.elements[at] = value);
        Ok(())
    }

    /// `ARRAY[a, b]` of arrays, which has one dimension more than they have.
    pub(crate) fn stacked(parts: &[Value]) -> Result<Value> {
        let shape_of = |part: &Value| part.as_array().map(Array::dimensions).unwrap_or_default();
        let shape = parts.first().map(shape_of).unwrap_or_default();
        if parts.iter().any(|part| shape_of(part) != shape) {
            bail!(
                ARRAY_SUBSCRIPT_ERROR,
                "multidimensional arrays must have array expressions with matching dimensions"
            );
        }
        Value::check_size(parts.iter().map(Value::size_bytes).sum())?;
        let elements: Vec<_> =
            parts.iter().flat_map(Value::as_array).flat_map(|it| it.elements.clone()).collect();
        let length = if elements.is_empty() { 0 } else { parts.len() };
        Ok(Array::shaped(&[&[Dimension { lower: 1, length }], &shape[..]].concat(), elements)?
            .into())
    }

    /// The like, for `array_agg` and `ARRAY(SELECT ...)`, which are stricter.
    pub(crate) fn gathered(parts: &[Value]) -> Result<Value> {
        if parts
            .first()
            .is_some_and(|first| first.as_array().is_ok_and(|it| it.elements.is_empty()))
        {
            bail!(ARRAY_SUBSCRIPT_ERROR, "cannot accumulate empty arrays");
        }
        if let Some(null) = parts.iter().position(Value::is_null) {
            Array::stacked(&parts[..null])?;
            bail!(NULL_VALUE_NOT_ALLOWED, "cannot accumulate null arrays");
        }
        Array::stacked(parts)
    }

    /// `left || right`, where neither is empty. One may be a single row for the other.
    pub(crate) fn joined(left: &Array, right: &Array) -> Result<Value> {
        let model = match (left.dimensions(), right.dimensions()) {
            (_, whole) if left.inner == right.inner || left.inner == whole => left,
            (whole, _) if right.inner == whole => right,
            _ => {
                return Err(sql_error!(
                    ARRAY_SUBSCRIPT_ERROR,
                    "cannot concatenate incompatible arrays"
                ));
            }
        };
        let joined = model.with_elements([&left.elements[..], &right.elements].concat());
        Array::size_of(&joined.dimensions())?;
        Value::from(joined).within_limits()
    }

    /// The last subscript of the first dimension.
    pub fn upper(&self) -> i64 {
        let row: usize = self.inner.iter().map(|it| it.length).product();
        i64::from(self.lower) + (self.elements.len() / row.max(1)) as i64 - 1
    }

    pub fn check_dimensions(count: usize) -> Result<()> {
        if count > MAX_DIMENSIONS {
            bail!(
                PROGRAM_LIMIT_EXCEEDED,
                "number of array dimensions ({count}) exceeds the maximum allowed ({MAX_DIMENSIONS})"
            );
        }
        Ok(())
    }

    pub(crate) fn check_length(length: usize) -> Result<()> {
        const MAX: usize = Value::MAX_BYTES / size_of::<Value>();
        if length > MAX {
            bail!(PROGRAM_LIMIT_EXCEEDED, "array size exceeds the maximum allowed ({MAX})");
        }
        Ok(())
    }

    /// What orders two arrays that have the same elements. Fewer dimensions come first.
    pub(crate) fn shape_key(&self) -> Vec<i64> {
        let all = self.dimensions();
        match all[..] {
            [] => vec![1],
            [only] => vec![only.lower.into()],
            _ => {
                let (lengths, lowers) =
                    (all.iter().map(|it| it.length as i64), all.iter().map(|it| it.lower.into()));
                [(1 << 32) + all.len() as i64].into_iter().chain(lengths).chain(lowers).collect()
            }
        }
    }
}
