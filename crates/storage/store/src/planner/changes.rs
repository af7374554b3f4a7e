//! Planning only when something has changed that a plan goes by.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::Arc;

use tidepool_store_client::StoreMap;

use super::moves::PERCENTS_FREE;
use super::{Survey, next_map};

/// The stores' sizes drift all the time, and may by that make room for a move. Every so many turns that is looked for.
const MOST_SKIPPED_TURNS: u32 = 50;

#[derive(Default)]
pub struct Planner {
    /// The digest of what the last plan went by, if that left the map as it was.
    idle_with: Option<u64>,
    skipped_turns: u32,
    plans: u64,
}

impl Planner {
    /// As [`next_map`].
    pub fn take_turn(
        &mut self,
        committed: &Arc<StoreMap>,
        surveys: &[Survey; 2],
    ) -> Option<StoreMap> {
        let mut digest = DefaultHasher::new();
        committed.version.hash(&mut digest);
        surveys.iter().for_each(|survey| survey.digest(&mut digest));
        let digest = digest.finish();
        if self.idle_with == Some(digest) && self.skipped_turns < MOST_SKIPPED_TURNS {
            self.skipped_turns += 1;
            return None;
        }
        let next = next_map(committed, surveys);
        (self.idle_with, self.skipped_turns) = (next.is_none().then_some(digest), 0);
        self.plans += 1;
        next
    }

    /// How many turns it has not skipped.
    pub fn plans(&self) -> u64 {
        self.plans
    }
}

impl Survey {
    fn digest(&self, digest: &mut impl Hasher) {
        (self.me, self.map.version).hash(digest);
        for &store in self.stores.keys() {
            (store, self.is_well(store), self.is_calm(store), self.is_dead(store)).hash(digest);
            let Some(report) = self.report(store) else { continue };
            let has_room = PERCENTS_FREE.map(|percent| report.space.has_room(0, percent));
            (report.space.free_bytes == 0, report.space.is_scarce(), has_room).hash(digest);
            for word in &report.words {
                (word.slice, word.revision, word.heir, word.standing.stands_in_for).hash(digest);
                (word.serves, word.is_whole, word.has_swept_former).hash(digest);
            }
        }
    }
}
