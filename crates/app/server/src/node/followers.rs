//! How far each `backup --follow` has come, by what it has told this node.

use std::collections::BTreeMap;
use std::time::Duration;

use tidepool_base::Timestamp;
use tokio::time::Instant;

use crate::Shipped;

/// A backup that runs speaks several times a second.
pub(super) const SILENCE: Duration = Duration::from_secs(3);
/// One that has been silent for this long is forgotten.
const MEMORY: Duration = Duration::from_secs(600);

#[derive(Default)]
pub(super) struct Followers {
    pub by_tag: BTreeMap<u32, (Shipped, Instant)>,
    pub is_waiting: bool,
}

impl Followers {
    /// Says whether the backup is being waited for.
    pub fn hear(&mut self, shipped: Shipped) -> bool {
        self.by_tag.retain(|_, (_, heard)| heard.elapsed() < MEMORY);
        self.by_tag.insert(shipped.tag, (shipped, Instant::now()));
        self.is_waiting
    }

    /// How far the hindmost of those that are running has come.
    pub fn least_running(&self) -> Option<Timestamp> {
        let running =
            self.by_tag.values().filter(|(it, heard)| it.goes_on && heard.elapsed() < SILENCE);
        running.map(|(it, _)| it.through).min()
    }

    pub fn through(&self, tag: u32) -> Option<Timestamp> {
        self.by_tag.get(&tag).map(|it| it.0.through)
    }
}
