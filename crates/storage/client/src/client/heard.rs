//! What a process has heard from the stores, which outlasts its incarnations.

use std::sync::Arc;

use smallvec::SmallVec;

use crate::protocol::Progress;
use crate::{COPIES, Lane, StoreId, StoreMap};

/// The newest map, and the stores' counts, which may show that a disk is old.
#[derive(Clone, Default)]
pub struct Heard {
    pub(super) map: Arc<StoreMap>,
    /// By lane, then by store.
    pub(super) progress: [Vec<Progress>; 2],
}

impl Heard {
    pub fn of(map: &Arc<StoreMap>) -> Heard {
        let mut heard = Heard::default();
        heard.learn(map);
        heard
    }

    /// Returns whether the map is news.
    pub fn learn(&mut self, map: &Arc<StoreMap>) -> bool {
        let is_news = map.succeeds(&self.map);
        if is_news {
            self.map = map.clone();
            self.progress
                .iter_mut()
                .for_each(|it| it.resize(map.stores.len(), Progress::default()));
        }
        is_news
    }

    /// Whom to call. Without a map, those that a cluster begins with.
    pub(super) fn stores(&self) -> Vec<StoreId> {
        match self.map.cluster {
            Some(_) => self.map.members().map(|(store, _)| store).collect(),
            None => (0..COPIES as u16).map(StoreId).collect(),
        }
    }

    /// The count of `store`, and those of two others, which differ from `turn` to `turn`.
    pub(super) fn counts_for(
        &self,
        lane: Lane,
        store: StoreId,
        turn: u64,
    ) -> SmallVec<[(StoreId, Progress); COPIES]> {
        let all = &self.progress[lane as usize];
        let count_of = |at: usize| (StoreId(at as u16), all[at]);
        if all.len() <= COPIES {
            return (0..all.len()).map(count_of).collect();
        }
        let other = |step| (2 * turn as usize + step) % all.len();
        [store.0.into(), other(0), other(1)].map(count_of).into()
    }
}
