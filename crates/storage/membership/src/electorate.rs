//! Who votes in the control plane, as one voter's log has it.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tidepool_base::StoreId;

/// Drawn at each start of a store. Two processes that both take themselves for one store are told apart by it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ProcessId(pub u64);

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Electorate {
    /// A quorum has a majority of each. There are two while the voters change, and none before `init`.
    pub sets: Vec<BTreeSet<StoreId>>,
    /// Whom this voter takes for each store, itself among them.
    pub processes: BTreeMap<StoreId, ProcessId>,
}

impl Electorate {
    pub fn of(processes: BTreeMap<StoreId, ProcessId>) -> Electorate {
        Electorate { sets: vec![processes.keys().copied().collect()], processes }
    }

    pub(crate) fn voters(&self) -> BTreeSet<StoreId> {
        self.sets.iter().flatten().copied().collect()
    }

    pub(crate) fn is_quorum(&self, is_present: impl Fn(StoreId) -> bool) -> bool {
        let present = |set: &BTreeSet<StoreId>| set.iter().filter(|it| is_present(**it)).count();
        !self.sets.is_empty() && self.sets.iter().all(|set| present(set) > set.len() / 2)
    }
}

/// Whether every majority of one set has a store in common with every majority of the other.
pub(crate) fn majorities_meet(one: &BTreeSet<StoreId>, other: &BTreeSet<StoreId>) -> bool {
    let shared = one.intersection(other).count();
    let needed_of_shared =
        |set: &BTreeSet<_>| (set.len() / 2 + 1).saturating_sub(set.len() - shared);
    needed_of_shared(one) + needed_of_shared(other) > shared
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn majorities_meet_exactly_if_no_two_are_apart() {
        let set = |bits: u16| (0..6).filter(|it| bits & 1 << it != 0).map(StoreId).collect();
        let majorities = |bits: u16| {
            (0..64u16).filter(move |it| it & !bits == 0 && it.count_ones() > bits.count_ones() / 2)
        };
        for (one, other) in (1..64).flat_map(|one| (1..64).map(move |other| (one, other))) {
            let are_apart = majorities(one).any(|a| majorities(other).any(|b| a & b == 0));
            assert_eq!(majorities_meet(&set(one), &set(other)), !are_apart, "{one:b} {other:b}");
        }
    }
}
