//! What the clients were told, in a form that can be compared exactly with what is stored.
//!
//! Counting is not enough once a node dies: a lost transfer could hide behind one whose outcome was
//! unknown and which did commit. So every transfer has a fingerprint, and the fingerprints are
//! counted and summed in a few thousand buckets, here and in SQL. In each bucket, what is stored
//! beyond the acknowledged transfers must be exactly some of the unknown ones.

use std::ops::{Add, Sub};

use serde::{Deserialize, Serialize};

use crate::work::Transfer;

pub(crate) const BUCKETS: usize = 4093;
pub(crate) const FINGERPRINT_SQL: &str = "((src * 10007 + dst) * 5003 + amount)";

/// A bucket with more unknown transfers than this is only checked by its count.
const MOST_TO_SEARCH: usize = 20;

fn fingerprint(transfer: &Transfer) -> (usize, Bucket) {
    let fingerprint = (transfer.source * 10007 + transfer.destination) * 5003 + transfer.amount;
    (fingerprint as usize % BUCKETS, Bucket { count: 1, sum: fingerprint.into() })
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Bucket {
    pub count: i128,
    pub sum: i128,
}

impl Add for Bucket {
    type Output = Bucket;

    fn add(self, other: Bucket) -> Bucket {
        Bucket { count: self.count + other.count, sum: self.sum + other.sum }
    }
}

impl Sub for Bucket {
    type Output = Bucket;

    fn sub(self, other: Bucket) -> Bucket {
        Bucket { count: self.count - other.count, sum: self.sum - other.sum }
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Receipts {
    /// Transfers that must be stored.
    certain: Vec<Bucket>,
    unknown: Vec<Transfer>,
    /// The least that anyone was unable to pay.
    pub smallest_refused_debit: Option<i64>,
}

impl Default for Receipts {
    fn default() -> Receipts {
        Receipts::starting_from(vec![Bucket::default(); BUCKETS])
    }
}

impl Receipts {
    pub fn starting_from(stored: Vec<Bucket>) -> Receipts {
        Receipts { certain: stored, unknown: Vec::new(), smallest_refused_debit: None }
    }

    pub fn acknowledged(&mut self, transfers: &[Transfer]) {
        for (index, bucket) in transfers.iter().map(fingerprint) {
            self.certain[index] = self.certain[index] + bucket;
        }
    }

    pub fn unknown(&mut self, transfers: &[Transfer]) {
        self.unknown.extend(transfers);
    }

    pub fn refused(&mut self, debit: i64) {
        self.smallest_refused_debit = Some(self.smallest_refused_debit.unwrap_or(debit).min(debit));
    }

    pub fn merge(&mut self, other: Receipts) {
        for (mine, theirs) in self.certain.iter_mut().zip(other.certain) {
            *mine = *mine + theirs;
        }
        self.unknown.extend(other.unknown);
        if let Some(debit) = other.smallest_refused_debit {
            self.refused(debit);
        }
    }

    /// How many transfers are stored beyond the acknowledged ones.
    pub fn surplus(&self, stored: &[Bucket]) -> u64 {
        let count = |buckets: &[Bucket]| buckets.iter().map(|it| it.count).sum::<i128>();
        (count(stored) - count(&self.certain)).try_into().unwrap_or(0)
    }

    /// Whether `stored` is every acknowledged transfer, some unknown ones, and nothing else.
    pub fn explain(&self, stored: &[Bucket]) -> bool {
        let mut unknown = vec![Vec::new(); BUCKETS];
        for (index, bucket) in self.unknown.iter().map(fingerprint) {
            unknown[index].push(bucket);
        }
        (0..BUCKETS).all(|index| is_some_of(stored[index] - self.certain[index], &unknown[index]))
    }
}

fn is_some_of(surplus: Bucket, candidates: &[Bucket]) -> bool {
    if !(0..=candidates.len() as i128).contains(&surplus.count) {
        return false;
    }
    match candidates {
        [] => surplus.sum == 0,
        _ if candidates.len() > MOST_TO_SEARCH => true,
        [first, rest @ ..] => is_some_of(surplus, rest) || is_some_of(surplus - *first, rest),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Amounts that differ by `BUCKETS` share a bucket.
    fn transfers(amounts: &[i64]) -> Vec<Transfer> {
        let transfer =
            |&amount| Transfer { source: 1, destination: 2, amount, ..Transfer::default() };
        amounts.iter().map(transfer).collect()
    }

    fn explains(acknowledged: &[i64], unknown: &[i64], stored: &[i64]) -> bool {
        let (mut receipts, mut database) = (Receipts::default(), Receipts::default());
        receipts.acknowledged(&transfers(acknowledged));
        receipts.unknown(&transfers(unknown));
        database.acknowledged(&transfers(stored));
        receipts.explain(&database.certain)
    }

    #[test]
    fn an_unknown_transfer_may_or_may_not_be_stored() {
        assert!(explains(&[1, 2], &[3, 4096], &[1, 2]));
        assert!(explains(&[1, 2], &[3, 4096], &[1, 2, 4096]));
        assert!(explains(&[1, 2], &[3, 4096], &[1, 2, 3, 4096]));
    }

    #[test]
    fn a_lost_transfer_cannot_hide_behind_an_unknown_one() {
        assert!(!explains(&[1, 2], &[3], &[1, 3]));
        assert!(!explains(&[1, 2], &[4095], &[1, 4095]));
    }

    #[test]
    fn doubled_and_invented_transfers_are_noticed() {
        assert!(!explains(&[1, 2], &[3], &[1, 2, 2]));
        assert!(!explains(&[1, 2], &[3], &[1, 2, 3, 3]));
        assert!(!explains(&[1, 2], &[3], &[1, 2, 4096]));
    }
}
