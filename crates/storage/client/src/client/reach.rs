//! Whether this node gets through to the stores.
//!
//! A node that doesn't can neither commit nor let go of its locks. It says so with each renewal of
//! its lease, and the control plane evicts it if others do get through.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use tidepool_base::storage::Reach;
use tidepool_base::{Incarnation, Moment};

use super::channel::Channel;
use super::{Heard, QuorumClient};
use crate::protocol::{self, Call, Outcome, Reply};
use crate::{Group, Lane, Layout, StoreId};

const PROMPT: Duration = Duration::from_millis(250);
const SOUNDING_INTERVAL: Duration = Duration::from_millis(100);
/// How long an answer to a sounding counts.
const ECHO_LIFE: Duration = Duration::from_secs(1);

impl QuorumClient {
    /// The worst over all lanes and groups.
    pub fn reach(&self, now: Moment) -> Reach {
        let layout = self.config.layout;
        let of_place = |(lane, group): (Lane, Group)| {
            let has_quorum = |counts: &dyn Fn(&Channel) -> bool| {
                let stores = layout.seats().map(|seat| layout.store_at(group, seat));
                let channels = stores.map(|it| &self.channels[lane as usize][usize::from(it.0)]);
                channels.filter(|it| it.abstention.is_none() && counts(it)).count()
                    >= layout.quorum()
            };
            if self.spread.is_some() && has_quorum(&|channel| channel.silent_for(now) < PROMPT) {
                Reach::Prompt
            } else if has_quorum(&|channel| !channel.is_overdue(now)) {
                Reach::Slow
            } else {
                Reach::Lost
            }
        };
        self.places().map(of_place).max().expect("the first group is in use")
    }

    /// For an incarnation that has ended.
    pub fn into_sounding(self) -> Sounding {
        Sounding {
            incarnation: self.me,
            layout: self.config.layout,
            places: self.places().collect(),
            heard: self.heard(),
            echoes: BTreeMap::new(),
            next_calls: Moment::ZERO,
            frames: VecDeque::new(),
        }
    }
}

/// Keeps a node that had lost the stores from joining, and stalling everyone again, before it has
/// them back. It makes empty calls in the name of its last incarnation. The stores have fenced that
/// one, and to hear them say so is proof enough.
pub struct Sounding {
    pub incarnation: Incarnation,
    layout: Layout,
    places: Vec<(Lane, Group)>,
    heard: Heard,
    echoes: BTreeMap<(Lane, StoreId), Moment>,
    next_calls: Moment,
    frames: VecDeque<(StoreId, Lane, Bytes)>,
}

impl Sounding {
    pub fn handle_tick(&mut self, now: Moment) {
        if now < self.next_calls {
            return;
        }
        self.next_calls = now + SOUNDING_INTERVAL;
        let (Heard { cluster, progress }, layout) = (&self.heard, self.layout);
        for &(lane, group) in &self.places {
            let progress = progress[lane as usize][usize::from(group.0)];
            let frame =
                protocol::encode(&Call { cluster: *cluster, progress, ..Call::default() }, 0);
            let stores = layout.seats().map(|seat| layout.store_at(group, seat));
            self.frames.extend(stores.map(|store| (store, lane, frame.clone())));
        }
    }

    pub fn handle_frame(&mut self, now: Moment, store: StoreId, lane: Lane, frame: &[u8]) {
        if let Ok(Reply { outcome: Outcome::Fenced | Outcome::Served { .. }, .. }) =
            protocol::decode(frame)
        {
            self.echoes.insert((lane, store), now);
        }
    }

    pub fn poll_frame(&mut self) -> Option<(StoreId, Lane, Bytes)> {
        self.frames.pop_front()
    }

    pub fn has_found_stores(&self, now: Moment) -> bool {
        self.places.iter().all(|&(lane, group)| {
            let stores = self.layout.seats().map(|seat| self.layout.store_at(group, seat));
            let echoes = stores.filter_map(|store| self.echoes.get(&(lane, store)));
            echoes.filter(|&&at| now - at < ECHO_LIFE).count() >= self.layout.quorum()
        })
    }
}
