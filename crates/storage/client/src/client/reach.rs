//! Whether this node gets through to the stores.
//!
//! A node that doesn't can neither commit nor let go of its locks. It says so with each renewal of
//! its lease, and the control plane evicts it if others do get through.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tidepool_base::storage::Reach;
use tidepool_base::{Incarnation, Moment};

use super::channel::Channel;
use super::{Heard, QuorumClient};
use crate::map::Placement;
use crate::protocol::{self, Call, MapNews, Outcome, Reply};
use crate::{Lane, StoreId, StoreMap};

const PROMPT: Duration = Duration::from_millis(250);
/// A store that owes a reply for this long is reported as missing.
const MISSING_AFTER: Duration = Duration::from_secs(1);
const SOUNDING_INTERVAL: Duration = Duration::from_millis(100);
/// How long an answer to a sounding counts.
const ECHO_LIFE: Duration = Duration::from_secs(1);

impl QuorumClient {
    /// The worst over all slices.
    pub fn reach(&self, now: Moment) -> Reach {
        let is_prompt = move |it: &Channel| it.map_version.is_some() && it.silent_for(now) < PROMPT;
        let of_slice = |(lane, slice, placement): (_, _, &Placement)| {
            let has_quorum = |counts: &dyn Fn(&Channel) -> bool| {
                let seats =
                    self.seats_where(lane, slice, |it| it.abstention.is_none() && counts(it));
                seats.count() >= placement.quorum()
            };
            if has_quorum(&is_prompt) {
                Reach::Prompt
            } else if has_quorum(&|channel| !channel.is_overdue(now)) {
                Reach::Slow
            } else {
                Reach::Lost
            }
        };
        let without_map = || match self.channels.iter().flatten().all(|channel| channel.is_away) {
            true => Reach::Lost,
            false => Reach::Slow,
        };
        if self.map().cluster.is_none() {
            return without_map();
        }
        // This is asked at every tick, so only the slices of stores in some trouble are looked at.
        let suspects = Lane::ALL.into_iter().flat_map(|lane| {
            let is_well =
                move |it: &Channel| is_prompt(it) && it.abstention.is_none() && !it.has_idle_seats;
            let seats = self.channels[lane as usize]
                .iter()
                .filter(move |it| !is_well(it))
                .flat_map(|it| &it.seats);
            seats.map(move |&(slice, _)| (lane, slice, &self.map().placements(lane)[slice]))
        });
        suspects.map(of_slice).max().unwrap_or(Reach::Prompt)
    }

    /// A node that says it gets through is evidence against one that does not, so it must have tried lately. One shard of each node
    /// does, with all stores, however many they are.
    pub fn keep_lookout(&mut self) {
        self.is_lookout = true;
    }

    /// For each tick. The replies to a thread that has been held up may be waiting for it.
    pub(super) fn excuse_own_delay(&mut self, now: Moment) {
        let deaf_for = (now - std::mem::replace(&mut self.last_tick, now)).saturating_sub(PROMPT);
        if !deaf_for.is_zero() {
            self.channels.iter_mut().flatten().for_each(|channel| channel.excuse(now, deaf_for));
        }
    }

    /// For each tick. A store whose reply is late is not missed while bulk `is_moving` on its link. The windows bound
    /// what a store can take without a reply, so one that hangs is soon missed all the same.
    pub fn excuse_busy_stores(&mut self, now: Moment, is_moving: impl Fn(StoreId, Lane) -> bool) {
        for lane in Lane::ALL {
            for (store, channel) in (0..).map(StoreId).zip(&mut self.channels[lane as usize]) {
                if channel.silent_for(now) >= PROMPT && is_moving(store, lane) {
                    channel.excused_until = now;
                }
            }
        }
    }

    /// The stores that have long owed it a reply, and in which lane.
    pub fn missed_stores(&self, now: Moment) -> impl Iterator<Item = (StoreId, Lane)> {
        Lane::ALL.into_iter().flat_map(move |lane| {
            let channels = (0..).map(StoreId).zip(&self.channels[lane as usize]);
            channels
                .filter(move |(_, it)| it.missed_for(now) >= MISSING_AFTER)
                .map(move |it| (it.0, lane))
        })
    }

    /// If some slice has no quorum, a sentence that says which stores are missed and why.
    pub fn waiting_for(&self, now: Moment) -> Option<String> {
        let trouble = |lane: Lane, store: StoreId, abstains: bool| {
            let channel = &self.channels[lane as usize][usize::from(store.0)];
            let why = match &channel.abstention {
                _ if channel.missed_for(now) >= MISSING_AFTER => "does not answer",
                Some(reason) => reason,
                None => abstains.then_some("has yet to catch up with one of its slices")?,
            };
            Some(format!("store {store} {why}"))
        };
        let mut troubles = self.map().all_placements().map(|(lane, slice, placement)| {
            let (state, holders) = (&self.slices[lane as usize][slice], placement.holders());
            let of_seat = |(seat, store)| trouble(lane, store, state.abstains(seat));
            (lane, placement.quorum(), Vec::from_iter(holders.enumerate().filter_map(of_seat)))
        });
        let (lane, _, troubles) = match self.map().cluster {
            Some(_) => troubles.find(|(_, quorum, troubles)| troubles.len() >= *quorum)?,
            None => {
                let all = self.heard.stores().into_iter().map(|it| trouble(Lane::Log, it, false));
                (Lane::Log, 0, all.collect::<Option<_>>()?)
            }
        };
        Some(format!("no quorum of stores for {lane}: {}", troubles.join("; ")))
    }

    /// For an incarnation that has ended.
    pub fn into_sounding(self) -> Sounding {
        Sounding {
            incarnation: self.me,
            heard: self.heard,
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
        for (store, lane) in
            self.heard.stores().into_iter().flat_map(|it| Lane::ALL.map(|lane| (it, lane)))
        {
            let map = MapNews::of(&self.heard.map, self.heard.map.version);
            let call =
                Call { map, progress: self.heard.counts_for(lane, store, 0), ..Call::default() };
            self.frames.push_back((store, lane, protocol::encode(&call, 0)));
        }
    }

    pub fn handle_map(&mut self, map: &Arc<StoreMap>) {
        self.heard.learn(map);
    }

    pub fn handle_frame(&mut self, now: Moment, store: StoreId, lane: Lane, frame: &[u8]) {
        if let Ok(Reply { outcome: Outcome::Fenced | Outcome::Served { .. }, map, .. }) =
            protocol::decode(frame)
        {
            self.echoes.insert((lane, store), now);
            map.whole.inspect(|map| self.handle_map(map));
        }
    }

    pub fn poll_frame(&mut self) -> Option<(StoreId, Lane, Bytes)> {
        self.frames.pop_front()
    }

    pub fn has_found_stores(&self, now: Moment) -> bool {
        let map = &self.heard.map;
        let is_fresh = |at: &&Moment| now - **at < ECHO_LIFE;
        self.echoes.values().any(|at| is_fresh(&at))
            && map.all_placements().all(|(lane, _, placement)| {
                let echoes = placement.holders().filter_map(|it| self.echoes.get(&(lane, it)));
                echoes.filter(is_fresh).count() >= placement.quorum()
            })
    }
}
