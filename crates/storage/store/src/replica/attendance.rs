//! Which other stores are there, and how they are. Every store tells its *circle*, twice a second.
//!
//! Among few stores, and for a voter, which may have to plan, that is all others. Else it is those that have a part in
//! its slices or in the trials that it keeps, its witnesses and the voters. **A store judges the silence of none but its circle.**

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use tidepool_base::{ClusterId, Moment, StoreId, planted};
use tidepool_store_client::COPIES;
use tidepool_store_client::map::{FEW_STORES, Version};

use super::Replica;
use crate::peer::{Body, Report};
use crate::planner::{Sighting, Survey};
use crate::record::Start;

/// For news, and for a store that is looking for its cluster.
const QUICK_HEARTBEAT: Duration = Duration::from_millis(20);

#[derive(Default)]
pub(super) struct Attendance {
    stores: BTreeMap<StoreId, Presence>,
    circle: BTreeSet<StoreId>,
    last_heartbeat: Option<Moment>,
    /// Something has changed that the others, or the planner, wait to hear of.
    pub has_news: bool,
}

#[derive(Default)]
pub(super) struct Presence {
    /// Or else when it was first expected.
    last_heard: Moment,
    /// When it began to be heard without a break, if it has spoken since the journal was opened.
    heard_since: Option<Moment>,
    refuses_calls: bool,
    /// An operator has said not to wait for it, and it has not spoken since.
    pub is_given_up: bool,
    /// As of its last message.
    pub start: Start,
    pub map_version: Option<Version>,
    pub foreign_cluster: Option<ClusterId>,
    pub report: Option<(Moment, Arc<Report>)>,
}

impl Attendance {
    pub fn of(&mut self, now: Moment, store: StoreId) -> &mut Presence {
        self.stores.entry(store).or_insert(Presence { last_heard: now, ..Presence::default() })
    }

    pub fn get(&self, store: StoreId) -> Option<&Presence> {
        self.stores.get(&store)
    }

    pub fn has_heard(&self, store: StoreId) -> bool {
        self.get(store).is_some_and(|presence| presence.heard_since.is_some())
    }

    /// The last heartbeat of each store, and when it came.
    pub fn reports(&self) -> impl Iterator<Item = &(Moment, Arc<Report>)> {
        self.stores.values().filter_map(|presence| presence.report.as_ref())
    }

    pub fn has_heard_anyone(&self) -> bool {
        self.stores.values().any(|presence| presence.heard_since.is_some())
    }
}

impl Replica {
    /// The stores that it needs links to. Others call it, and are answered on their own links.
    pub fn circle(&self) -> &BTreeSet<StoreId> {
        &self.attendance.circle
    }

    /// At a boot, and for each new map.
    pub(super) fn draw_circle(&mut self) {
        let (me, map, witnesses) = (self.config.me, self.map.clone(), &self.counts.witnesses);
        let is_whole = map.members().count() <= FEW_STORES || map.voters().any(|it| it == me);
        let sources = BTreeSet::from_iter(self.source_trials.parties());
        let is_near = |store| {
            witnesses.contains(&store)
                || sources.contains(&store)
                || self.shares().any(|it| it.placement.role_of(store).is_some())
        };
        let near = map.members().filter(|(store, it)| is_whole || it.votes || is_near(*store));
        let end = me.0.saturating_add(COPIES as u16);
        let mut circle: BTreeSet<StoreId> = match map.cluster {
            Some(_) => near.map(|(store, _)| store).collect(),
            None => (me.0.saturating_sub(FEW_STORES as u16)..end).map(StoreId).collect(),
        };
        circle.remove(&me);
        for &store in circle.iter().filter(|_| map.cluster.is_some()) {
            let is_stranger = !self.circle().contains(&store) && !self.is_in_touch_with(store);
            let presence = self.attendance.of(self.now, store);
            if is_stranger {
                (presence.last_heard, presence.heard_since) = (self.now, None);
            }
        }
        self.attendance.circle = circle;
        // A large map goes only to those who then show that they still lack it.
        if map.stores.len() > FEW_STORES {
            self.attendance.stores.values_mut().for_each(|it| it.map_version = None);
        }
    }

    fn presences(&self) -> impl Iterator<Item = (&StoreId, &Presence)> {
        self.attendance.stores.iter().filter(|(store, _)| self.circle().contains(store))
    }

    /// Reports how the last call to `store` went: whether its machine said that nothing listens.
    pub fn handle_call_outcome(&mut self, store: StoreId, is_refused: bool) {
        let presence = self.attendance.of(self.now, store);
        let was_refused = std::mem::replace(&mut presence.refuses_calls, is_refused);
        self.attendance.has_news |= !is_refused;
        if is_refused && !was_refused {
            let shares = self.shares.iter_mut().flatten();
            let shared = shares.filter(|share| share.placement.seat_of(store).is_some());
            shared.for_each(|share| share.catch_up.compare_afresh());
        }
    }

    pub(super) fn note_presence(&mut self, store: StoreId) {
        let (now, is_unbroken) = (self.now, self.is_in_touch_with(store));
        let presence = self.attendance.of(now, store);
        presence.heard_since = presence.heard_since.filter(|_| is_unbroken).or(Some(now));
        (presence.last_heard, presence.refuses_calls) = (now, false);
    }

    /// Whether it has been heard within the last few heartbeats.
    pub(super) fn is_in_touch_with(&self, store: StoreId) -> bool {
        self.attendance.has_heard(store) && !self.is_missed(store)
    }

    /// Whether it has been expected in vain for a few heartbeats.
    pub(super) fn is_missed(&self, store: StoreId) -> bool {
        self.is_silent_for(store, self.longest_gap())
    }

    /// For an arbiter, which another store has chosen from its own circle. That lasts until the next map.
    pub(super) fn add_to_circle(&mut self, store: StoreId) {
        if !self.is_in_touch_with(store) && !self.circle().contains(&store) {
            let presence = self.attendance.of(self.now, store);
            (presence.last_heard, presence.heard_since) = (self.now, None);
        }
        self.attendance.circle.insert(store);
    }

    pub(super) fn seems_dead(&self, store: StoreId) -> bool {
        self.is_silent_for(store, self.config.silence_limit)
    }

    pub(super) fn refuses_calls(&self, store: StoreId) -> bool {
        self.is_silent_for(store, Duration::MAX)
    }

    fn is_silent_for(&self, store: StoreId, time: Duration) -> bool {
        let is_silent = |it: &Presence| it.refuses_calls || self.now - it.last_heard >= time;
        self.attendance.get(store).is_some_and(is_silent)
    }

    pub(super) fn heartbeat_interval(&self) -> Duration {
        self.config.silence_limit / 10
    }

    fn longest_gap(&self) -> Duration {
        self.heartbeat_interval() * 5 / 2
    }

    /// Comparisons may be minutes apart, so they can't show who is alive.
    pub(super) fn send_heartbeats(&mut self) {
        let is_urgent = self.attendance.has_news || self.map.cluster.is_none();
        let interval = match is_urgent {
            true => QUICK_HEARTBEAT * self.circle().len().div_ceil(FEW_STORES).max(1) as u32,
            false if planted!(no_store_heartbeats) => return,
            false => self.heartbeat_interval(),
        };
        if self.attendance.last_heartbeat.is_some_and(|last| self.now - last < interval) {
            return;
        }
        (self.attendance.last_heartbeat, self.attendance.has_news) = (Some(self.now), false);
        let report = Arc::new(self.report());
        for store in self.circle().clone() {
            self.send_to_peer(store, Body::Heartbeat(report.clone()));
        }
    }

    /// What it knows of its circle, for the planner.
    pub fn survey(&self) -> Survey {
        let sighting = |(&store, it): (&StoreId, &Presence)| {
            let report = it.report.clone().filter(|(at, _)| self.now - *at < self.longest_gap());
            let sighting = Sighting {
                silence: self.now - it.last_heard,
                presence: it.heard_since.map(|since| self.now - since),
                report: report.filter(|_| !it.refuses_calls).map(|(_, report)| report),
            };
            (store, sighting)
        };
        let own = Sighting {
            silence: Duration::ZERO,
            presence: Some(Duration::MAX),
            report: self.is_writable().then(|| Arc::new(self.report())),
        };
        Survey {
            me: self.config.me,
            map: self.map.clone(),
            healing_delay: self.config.healing_delays[self.lane as usize],
            stores: self.presences().map(sighting).chain([(self.config.me, own)]).collect(),
            heard: Default::default(),
        }
    }

    fn report(&self) -> Report {
        let heard = self.presences().filter(|(_, it)| it.heard_since.is_some());
        Report {
            words: self.shares().map(|share| share.word(self)).collect(),
            space: self.journal.space(),
            has_doubts: self.doubts.any(),
            silences: heard.map(|(store, it)| (*store, self.now - it.last_heard)).collect(),
        }
    }
}
