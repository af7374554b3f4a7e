//! Exact numbers.

#[derive(
    Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, serde::Serialize, serde::Deserialize,
)]
pub struct Numeric(i64);

impl From<i64> for Numeric {
    fn from(number: i64) -> Numeric {
        Numeric(number)
    }
}
