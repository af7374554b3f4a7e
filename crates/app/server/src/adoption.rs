//! Which cluster a list of stores means, for a process that was given no `--cluster`.
//!
//! Clusters may share a secret, and one may take over an address of another's. So the word of the few stores that
//! answer is not enough: **their cluster must also know most of the list,** as addresses that it has or had.

use std::collections::BTreeSet;

use tidepool_base::ClusterId;
use tidepool_store_client::COPIES;

use crate::status::{Answers, StoreStatus};

/// Whether the `answers` so far show that `listed` is a list of that cluster's stores. `hearsay` is from its other members.
pub(crate) fn is_list_of(
    cluster: ClusterId,
    listed: &[String],
    answers: &Answers,
    hearsay: &Answers,
) -> bool {
    let is_kin = |status: &StoreStatus| status.clusters().any(|its| its == cluster);
    let mut known = BTreeSet::new();
    for status in answers.values().chain(hearsay.values()).flatten().filter(|it| is_kin(it)) {
        known.extend(status.map.stores.iter().map(|it| &it.address));
        known.extend(status.detours.values().chain(&status.known_addresses));
    }
    let (mut answering, mut silent, mut strange) = (0, 0, 0);
    for address in listed {
        match answers.get(address).and_then(|it| it.as_ref().ok()) {
            Some(status) if is_kin(status) => answering += 1,
            Some(status) if status.clusters().next().is_some() => strange += 1,
            _ if known.contains(address) => silent += 1,
            // It is about to join, or has lost its disk.
            Some(status) if status.data.cluster().is_none() && !status.is_starting() => {}
            _ => strange += 1,
        }
    }
    // A list may go on with any number of stores that are yet to be added.
    answering + silent > strange || answering >= COPIES
}
