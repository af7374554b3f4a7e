//! What the ordered-set aggregates pick from a group's values.

use serde::{Deserialize, Serialize};
use tidepool_types::{Result, Value, bail};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Statistic {
    Mode,
    DiscretePercentile,
    ContinuousPercentile,
}

impl Statistic {
    /// `sorted` is an array, or NULL for no rows. `fraction` may be an array of several.
    pub fn of(self, sorted: &Value, fraction: Option<&Value>) -> Result<Value> {
        let elements = if let Value::Array(array) = sorted { &array.elements[..] } else { &[] };
        // Any NULLs are at one end.
        let start = elements.iter().take_while(|value| value.is_null()).count();
        let values =
            &elements[start..][..elements[start..].partition_point(|value| !value.is_null())];
        match fraction {
            None => {
                let runs = values.chunk_by(|left, right| left == right);
                Ok(runs.rev().max_by_key(|run| run.len()).map(|run| run[0].clone()).into())
            }
            Some(Value::Array(_)) if values.is_empty() => Ok(Value::Null),
            Some(Value::Array(fractions)) => {
                let elements = fractions.elements.iter().map(|each| self.percentile(values, each));
                Ok(fractions.with_elements(elements.collect::<Result<_>>()?).into())
            }
            Some(fraction) => self.percentile(values, fraction),
        }
    }

    fn percentile(self, values: &[Value], fraction: &Value) -> Result<Value> {
        let Value::Float8(fraction) = *fraction else { return Ok(Value::Null) };
        if !(0.0..=1.0).contains(&fraction) {
            bail!(NUMERIC_VALUE_OUT_OF_RANGE, "percentile value {fraction} is not between 0 and 1");
        }
        let count = values.len() as f64;
        if self == Statistic::DiscretePercentile || values.is_empty() {
            return Ok(values
                .get(((fraction * count).ceil() as usize).saturating_sub(1))
                .cloned()
                .into());
        }
        let place = fraction * (count - 1.0);
        Ok(match [place.floor(), place.ceil()].map(|at| &values[at as usize]) {
            [low, _] if place.fract() == 0.0 => low.clone(),
            [Value::Interval(low), high] => low.toward(high.as_interval()?, place.fract())?.into(),
            [low, high] => {
                let (low, high) = (low.as_float()?, high.as_float()?);
                (low + place.fract() * (high - low)).into()
            }
        })
    }
}
