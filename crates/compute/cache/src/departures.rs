//! The key ranges that have left this node with changes that were not stored yet.
//!
//! A change that was installed here is in this cache or in the stored page, unless its page left
//! dirty. So while this node lives, only those ranges need a replay (`compute/node/src/recovery/replay.rs`).

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};
use tidepool_base::{KeyRange, Timestamp, TreeId, planted};

const MAX_DEPARTURES: usize = 2048;

#[derive(Default)]
pub struct Departures {
    /// Each with the newest commit that it took along.
    ranges: VecDeque<(Timestamp, TreeId, KeyRange)>,
    forgotten_through: Timestamp,
}

impl Departures {
    pub fn note(&mut self, newest: Timestamp, tree: TreeId, range: KeyRange) {
        if !planted!(departure_not_listed) {
            self.ranges.push_back((newest, tree, range));
        }
        if self.ranges.len() > MAX_DEPARTURES {
            let (newest, ..) = self.ranges.pop_front().expect("there are many");
            self.forgotten_through = self.forgotten_through.max(newest);
        }
    }

    pub fn forget_through(&mut self, saved_through: Timestamp) {
        while self.ranges.pop_front_if(|(newest, ..)| *newest <= saved_through).is_some() {}
    }

    pub fn custody(&self, has_pages: bool, watermark: Timestamp) -> Custody {
        let Departures { ranges, forgotten_through } = self;
        let mut except: Vec<_> = ranges.iter().map(|(_, tree, it)| (*tree, it.clone())).collect();
        except.sort_by(|(a, first), (b, second)| (a, &first.start).cmp(&(b, &second.start)));
        except.dedup_by(|(tree, next), (kept_tree, kept)| {
            let overlaps = tree == kept_tree && kept.ends_after(&next.start);
            if overlaps {
                kept.end = kept.end.take().zip(next.end.take()).map(|(a, b)| a.max(b));
            }
            overlaps
        });
        Custody { after: *forgotten_through, except, has_pages, watermark }
    }
}

/// Which of the changes that were installed at a node it can vouch for.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Custody {
    after: Timestamp,
    /// In order, and apart.
    except: Vec<(TreeId, KeyRange)>,
    /// Or outlines.
    pub has_pages: bool,
    pub watermark: Timestamp,
}

impl Custody {
    pub fn covers(&self, timestamp: Timestamp, tree: TreeId, key: &[u8]) -> bool {
        let before = self.except.partition_point(|(of, range)| (*of, &*range.start) <= (tree, key));
        let has_left = |(of, range): &(TreeId, KeyRange)| *of == tree && range.contains(key);
        timestamp > self.after && !self.except[..before].last().is_some_and(has_left)
    }
}
