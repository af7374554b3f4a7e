//! How the values of a column are spread, as far as a sample shows: what `pg_stats` has.

use tidepool_types::Value;

const MAX_COMMON_VALUES: usize = 100;
/// As many as a sample has leaves. Values that are stored in order show no more detail than that.
const BUCKETS: usize = 32;
/// A value is common if it has this share and is in two leaves, or else is in [`COMMON_LEAVES`].
const COMMON_SHARE: f64 = 0.01;
const COMMON_LEAVES: usize = 8;

#[derive(Debug, Default)]
pub struct Distribution {
    pub null_share: f64,
    /// Without NULL.
    pub distinct: f64,
    /// The commonest first, each with its share of the rows.
    pub common: Vec<(Value, f64)>,
    /// They divide the other values into equally many.
    pub bounds: Vec<Value>,
    /// The share of any one of those others.
    rare_share: f64,
    /// The share of what no sampled row has.
    unseen_share: f64,
}

/// A sampled row, in the order in which they are stored.
pub(crate) struct Observation {
    pub leaf: usize,
    /// How many of the table's rows it stands for.
    pub weight: f64,
    pub value: Value,
}

impl Distribution {
    /// Common values are counted. If they were left among the others, one busy account would make every
    /// account look busy.
    ///
    /// Of the others, those that are spread over the table show as equal rows in different leaves. Those that
    /// are stored together, as under a prefix of the key, show as runs within leaves: if one neighbour in 500
    /// differs, a run has 500 rows. Each way can only miss matches, so the larger counts.
    pub(crate) fn of(sample: &[Observation]) -> Distribution {
        let weigh = |some: &[usize]| some.iter().fold(0.0, |sum, &at| sum + sample[at].weight);
        let rows = sample.iter().map(|it| it.weight).sum::<f64>().max(1.0);
        let mut sorted =
            Vec::from_iter((0..sample.len()).filter(|&at| !sample[at].value.is_null()));
        sorted.sort_by(|&left, &right| sample[left].value.cmp(&sample[right].value));

        let (mut common, mut rest, mut pairs) = (Vec::new(), Vec::<usize>::new(), 0.0);
        for equal in sorted.chunk_by(|&left, &right| sample[left].value == sample[right].value) {
            let (mut leaves, mut earlier, mut own_pairs) = (0, 0.0, 0.0);
            for in_leaf in equal.chunk_by(|&left, &right| sample[left].leaf == sample[right].leaf) {
                // A leaf that stands only for itself has no unseen like, so its own pairs count too.
                let (weight, is_exact) = (weigh(in_leaf), sample[in_leaf[0]].weight <= 1.0);
                own_pairs += weight * (2.0 * earlier + if is_exact { weight - 1.0 } else { 0.0 });
                (leaves, earlier) = (leaves + 1, earlier + weight);
            }
            let is_repeated = leaves > 1 || own_pairs > 0.0;
            if leaves >= COMMON_LEAVES || is_repeated && earlier >= COMMON_SHARE * rows {
                common.push((sample[equal[0]].value.clone(), earlier / rows));
            } else {
                pairs += own_pairs;
                rest.extend(equal);
            }
        }
        let mut stored = rest.clone();
        stored.sort_unstable();
        let (mut neighbours, mut changes) = (0.0, 0.0_f64);
        for pair in stored.windows(2).filter(|it| sample[it[0]].leaf == sample[it[1]].leaf) {
            neighbours += 1.0;
            changes += f64::from(u8::from(sample[pair[0]].value != sample[pair[1]].value));
        }
        let rest_rows = weigh(&rest);
        let matches = (1.0 + pairs / rest_rows.max(1.0)).max(neighbours / changes.max(0.5));
        let distinct = common.len() as f64 + rest_rows / matches;

        common.sort_by(|left, right| right.1.total_cmp(&left.1));
        if common.len() > MAX_COMMON_VALUES {
            let is_dropped =
                |at: &usize| common[..MAX_COMMON_VALUES].iter().all(|it| it.0 != sample[*at].value);
            rest = sorted.iter().copied().filter(is_dropped).collect();
            common.truncate(MAX_COMMON_VALUES);
        }
        let (rest_rows, mut bounds, mut passed) = (weigh(&rest), Vec::new(), 0.0);
        let buckets = BUCKETS.min(rest.len().saturating_sub(1));
        for &at in &rest {
            passed += sample[at].weight;
            while bounds.len() < buckets
                && passed * buckets as f64 > rest_rows * bounds.len() as f64
            {
                bounds.push(sample[at].value.clone());
            }
        }
        bounds.extend(rest.last().map(|&at| sample[at].value.clone()));
        let unseen_share = 0.5 / sample.len().max(1) as f64;
        let rare_share = match rest.is_empty() {
            true => unseen_share,
            false => rest_rows / rows / (distinct - common.len() as f64).max(1.0),
        };
        let null_share = (1.0 - weigh(&sorted) / rows).max(0.0);
        Distribution { null_share, distinct, common, bounds, rare_share, unseen_share }
    }

    /// The share of rows that have one of its values, on average.
    pub fn typical_share(&self) -> f64 {
        if self.distinct > 0.0 {
            (1.0 - self.null_share) / self.distinct.max(1.0)
        } else {
            self.unseen_share
        }
    }

    pub fn share_equal(&self, value: &Value) -> f64 {
        self.common.iter().find(|it| it.0 == *value).map_or(self.rare_share, |it| it.1)
    }

    /// Each bound comes with whether it is included.
    pub fn share_between(
        &self,
        lower: Option<(&Value, bool)>,
        upper: Option<(&Value, bool)>,
    ) -> f64 {
        let is_within = |value: &Value| {
            lower.is_none_or(|(bound, is_included)| value > bound || is_included && value == bound)
                && upper.is_none_or(|(bound, is_included)| {
                    value < bound || is_included && value == bound
                })
        };
        let (mut within, mut rest) = (0.0, 1.0 - self.null_share);
        for (value, share) in &self.common {
            within += if is_within(value) { *share } else { 0.0 };
            rest -= share;
        }
        let (from, to) = (
            lower.map_or(0.0, |it| self.place_of(it.0)),
            upper.map_or(1.0, |it| self.place_of(it.0)),
        );
        let least = match lower.and(upper) {
            Some(_) => self.rare_share.min(self.unseen_share),
            None => self.unseen_share,
        };
        (within + rest * (to - from).max(0.0)).clamp(least, 1.0)
    }

    /// The share of the values that are not common which lie below this one.
    fn place_of(&self, value: &Value) -> f64 {
        let above = self.bounds.partition_point(|bound| bound < value);
        let (Some(low), Some(high)) = (self.bounds[..above].last(), self.bounds.get(above)) else {
            return if above == 0 { 0.0 } else { 1.0 };
        };
        let part = || Some((measure(value)? - measure(low)?) / (measure(high)? - measure(low)?));
        let part = part().filter(|it| (0.0..=1.0).contains(it)).unwrap_or(0.5);
        ((above - 1) as f64 + part) / (self.bounds.len() - 1) as f64
    }
}

/// Where a value lies on a line, if its type has one.
fn measure(value: &Value) -> Option<f64> {
    match value {
        Value::Int(at) | Value::Time(at) | Value::Timestamp(at) | Value::TimestampTz(at) => {
            Some(*at as f64)
        }
        Value::Date(days) => Some((*days).into()),
        Value::Numeric(number) => Some(number.to_f64()),
        Value::Uuid(bytes) => Some(u128::from_be_bytes(*bytes) as f64),
        other => other.as_float().ok(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// 32 leaves of 125 rows, from a table of a million.
    fn sampled(value_of: impl Fn(i64) -> Value) -> Distribution {
        let row = |at: i64| {
            let (leaf, number) = (at / 125, at / 125 * 31_250 + at % 125);
            Observation { leaf: leaf as usize, weight: 250.0, value: value_of(number) }
        };
        Distribution::of(&Vec::from_iter((0..4000).map(row)))
    }

    #[track_caller]
    fn assert_about(share: f64, rows: f64) {
        assert!(
            (rows / 3.0..rows * 3.0).contains(&(share * 1e6)),
            "{} rows, for {rows}",
            share * 1e6
        );
    }

    #[test]
    fn a_busy_value_makes_no_other_look_busy() {
        let scattered = |row: i64| (row as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 7;
        let account =
            |row| Value::Int(if row % 4 == 0 { -1 } else { (scattered(row) % 99_991) as i64 });
        let accounts = sampled(account);
        assert_about(accounts.share_equal(&Value::Int(-1)), 250_000.0);
        assert!(accounts.share_equal(&Value::Int(777)) < 30e-6);
        assert!(accounts.typical_share() < 30e-6);
    }

    #[test]
    fn values_that_are_stored_together_count_by_their_runs() {
        assert_about(sampled(|row| Value::Int(row / 20)).typical_share(), 20.0);
        assert_about(sampled(|row| Value::Int(row / 200_000)).typical_share(), 200_000.0);
    }

    #[test]
    fn what_the_sample_lacks_is_rare() {
        assert_about(sampled(|_| Value::Int(0)).share_equal(&Value::Int(1)), 125.0);
        assert_about(sampled(|_| Value::Null).typical_share(), 125.0);
    }

    #[test]
    fn a_range_between_two_leaves_has_its_part_of_the_gap() {
        let (from, to) = (Value::Int(500_500), Value::Int(501_500));
        assert_about(
            sampled(Value::Int).share_between(Some((&from, true)), Some((&to, false))),
            1000.0,
        );
        assert_about(sampled(Value::Int).share_between(None, Some((&to, false))), 500_000.0);
    }
}
