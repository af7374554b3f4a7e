//! `xid8`, `pg_snapshot` and `pg_lsn`.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::format::binary::{take, take_word};
use crate::format::{invalid_syntax, is_space};
use crate::{Result, Type, bail, integer};

/// Which transactions had ended at some moment, by their ids.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Snapshot {
    /// All before this one had ended.
    pub oldest: u64,
    /// None from this one on had.
    pub next: u64,
    /// Those in between that had not, in order.
    pub running: Vec<u64>,
}

impl Snapshot {
    pub fn has_ended(&self, id: u64) -> bool {
        id < self.next && self.running.binary_search(&id).is_err()
    }

    fn checked(oldest: u64, next: u64, mut running: Vec<u64>) -> Option<Snapshot> {
        running.dedup();
        let is_valid = (1..=next).contains(&oldest)
            && next <= i64::MAX as u64
            && running.is_sorted()
            && running.iter().all(|id| (oldest..next).contains(id));
        is_valid.then_some(Snapshot { oldest, next, running })
    }

    /// `oldest:next:running,running`.
    pub(crate) fn parse(text: &str) -> Result<Snapshot> {
        let read = || {
            let mut parts = text.splitn(3, ':');
            let (oldest, next) = (parts.next()?.parse().ok()?, parts.next()?.parse().ok()?);
            let running = parts.next()?.split_terminator(',').map(|id| id.parse().ok());
            Snapshot::checked(oldest, next, running.collect::<Option<_>>()?)
        };
        read().ok_or_else(|| invalid_syntax(&Type::Snapshot, text))
    }

    pub(crate) fn from_binary(input: &mut &[u8]) -> Result<Snapshot> {
        let count = take_word(input)?;
        let mut id = || take(input).map(u64::from_be_bytes);
        match Snapshot::checked(id()?, id()?, (0..count).map(|_| id()).collect::<Result<_>>()?) {
            Some(snapshot) => Ok(snapshot),
            None => bail!(INVALID_BINARY_REPRESENTATION, "invalid external pg_snapshot data"),
        }
    }

    pub(crate) fn to_binary(&self) -> Vec<u8> {
        let ids = [&self.oldest, &self.next].into_iter().chain(&self.running);
        let count = (self.running.len() as u32).to_be_bytes().into_iter();
        count.chain(ids.flat_map(|id| id.to_be_bytes())).collect()
    }
}

impl fmt::Display for Snapshot {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let running: Vec<_> = self.running.iter().map(u64::to_string).collect();
        write!(formatter, "{}:{}:{}", self.oldest, self.next, running.join(","))
    }
}

/// As C's `strtoull` reads it, which is all the checking that PostgreSQL 15 does.
pub(crate) fn parse_id(text: &str) -> u64 {
    let (is_negative, digits) = integer::split_sign(text.trim_start_matches(is_space));
    let (radix, digits) = match digits.strip_prefix("0x").or(digits.strip_prefix("0X")) {
        Some(digits) => (16, digits),
        None => (if digits.starts_with('0') { 8 } else { 10 }, digits),
    };
    let mut digits = digits.chars().map_while(|it| it.to_digit(radix));
    let id =
        digits.try_fold(0_u64, |id, digit| id.checked_mul(radix.into())?.checked_add(digit.into()));
    id.map_or(u64::MAX, |id| if is_negative { id.wrapping_neg() } else { id })
}

pub(crate) fn parse_lsn(text: &str) -> Result<u64> {
    let half = |digits: &str| {
        let is_valid = digits.len() <= 8 && digits.bytes().all(|it| it.is_ascii_hexdigit());
        u64::from_str_radix(digits, 16).ok().filter(|_| is_valid)
    };
    let place = text.split_once('/').and_then(|(high, low)| Some(half(high)? << 32 | half(low)?));
    place.ok_or_else(|| invalid_syntax(&Type::Lsn, text))
}
