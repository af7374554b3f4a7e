//! A transaction's places in the chains of hot rows: whom it follows, and what it has offered.
//!
//! `compute/cache/src/chain.rs` is the other end, and `README.md` has the argument. The duty of this
//! side is that a transaction neither reads nor commits on its own while it follows anyone, and that
//! it withdraws its offers when it can't soon make them good.

use std::time::Duration;

use smallvec::SmallVec;
use tidepool_base::{Change, Moment, Row, TransactionId, planted};
use tidepool_cache::{Action, Draft, Location, OfferId, Ticket, Verdict};
use tidepool_protocol::{Commit, EngineError, Premise, Request, RowKey};

use crate::services::Services;
use crate::transactions::commit::Stage;
use crate::transactions::tickets::Tickets;
use crate::transactions::{Transaction, Work};
use crate::transport::message::{Item, Message, Predecessors, Submission};

/// No offer stands longer than this, and twice the patience, whatever keeps it from being made good.
const OFFER_LIFE: Duration = Duration::from_millis(200);

struct Place {
    row: RowKey,
    grant: Ticket,
    location: Location,
    /// Until the owner says that it is durable.
    predecessor: Option<OfferId>,
    /// The predecessor had yet to begin its commit, and so may be on its way to more rows.
    took_forecast: bool,
    offer: Option<Offer>,
    /// Whether other writers have been waiting for the row.
    is_in_demand: bool,
    /// The predecessor's offer has failed, and the owner has taken the lock back.
    is_lost: bool,
    /// The owner has said so. A new era gives up on every predecessor, also on those that were logged.
    is_refuted: bool,
    /// The sequencer has been asked to say when the predecessor is durable.
    is_watched: bool,
}

struct Offer {
    version: Ticket,
    /// Not worked out for a row that is not in demand. The owner compares it with the install.
    row: Option<Row>,
    since: Moment,
}

impl Place {
    fn new(row: &RowKey, grant: Ticket, location: Location) -> Place {
        Place {
            row: row.clone(),
            grant,
            location,
            predecessor: None,
            took_forecast: false,
            offer: None,
            is_in_demand: false,
            is_lost: false,
            is_refuted: false,
            is_watched: false,
        }
    }

    fn note_verdict(&mut self, verdict: &Verdict) {
        match verdict.is_durable {
            true => self.predecessor = None,
            false => (self.is_lost, self.is_refuted) = (true, true),
        }
    }
}

/// How a lock stands in its row's chain when it is granted.
pub struct Link {
    pub predecessor: Option<OfferId>,
    pub took_forecast: bool,
    /// What its own forecast makes of the row.
    pub offered: Option<Row>,
}

#[derive(Default)]
pub struct Chains {
    places: Vec<Place>,
    /// Those that have overtaken their grants, as they can when a page moves.
    early_verdicts: Vec<Verdict>,
    has_promised: bool,
}

impl Chains {
    pub fn is_following(&self) -> bool {
        self.places.iter().any(|place| place.predecessor.is_some())
    }

    /// The predecessors that it should not overtake on its next row.
    pub fn forecasters(&self) -> Box<[TransactionId]> {
        let places = self.places.iter().filter(|place| place.took_forecast);
        places.filter_map(|place| Some(place.predecessor?.transaction)).collect()
    }

    pub fn is_doomed(&self) -> bool {
        self.places.iter().any(|place| place.is_lost)
    }

    pub fn has_been_refuted(&self) -> bool {
        self.places.iter().any(|place| place.is_refuted)
    }

    /// For a transaction that follows itself, by way of others.
    pub fn give_up(&mut self) {
        self.places.iter_mut().for_each(|place| place.is_lost |= place.predecessor.is_some());
    }

    /// All chains end with their era. Returns the rows that were provisional, and so are lost.
    pub fn enter_era(&mut self) -> Vec<RowKey> {
        if !planted!(chain_follower_outlives_era) {
            self.give_up();
        }
        self.places.retain(|place| place.is_lost);
        self.places.iter_mut().for_each(|place| place.offer = None);
        self.early_verdicts.clear();
        self.has_promised &= self.is_doomed();
        self.provisional_rows()
    }

    pub fn provisional_rows(&self) -> Vec<RowKey> {
        let provisional = self.places.iter().filter(|it| it.predecessor.is_some() || it.is_lost);
        provisional.map(|place| place.row.clone()).collect()
    }

    pub fn has(&self, row: &RowKey) -> bool {
        self.places.iter().any(|place| place.row == *row)
    }

    pub fn passes_on(&self, row: &RowKey) -> bool {
        self.places.iter().any(|place| place.is_in_demand && place.row == *row)
    }

    pub fn is_in_demand(&self) -> bool {
        self.places.iter().any(|place| place.is_in_demand)
    }

    fn join(&mut self, mut place: Place) {
        let is_about_it = |verdict: &&Verdict| Some(verdict.offer) == place.predecessor;
        if let Some(verdict) = self.early_verdicts.iter().find(is_about_it) {
            place.note_verdict(verdict);
        }
        // A second lock on the same row changes nothing.
        if self.places.iter().all(|held| held.row != place.row) {
            self.places.push(place);
        }
    }

    /// Before the lock is released. The owner then drops its followers.
    pub fn leave(&mut self, row: &RowKey) {
        self.places.retain(|place| place.row != *row);
    }

    /// The same for one lock, which may have been a second one on its row.
    pub fn give_back(&mut self, grant: Ticket) {
        self.places.retain(|place| place.grant != grant);
    }

    /// The versions of the offers that a record may vouch for.
    pub fn kept_offers(&self) -> SmallVec<[Ticket; 2]> {
        let offers = self.places.iter().filter_map(|place| place.offer.as_ref());
        offers.filter(|offer| offer.row.is_some()).map(|offer| offer.version).collect()
    }

    fn oldest_offer(&self) -> Option<Moment> {
        self.places.iter().filter_map(|place| Some(place.offer.as_ref()?.since)).min()
    }

    /// Whether it follows anyone, or anyone is likely to follow it.
    pub fn is_involved(&self) -> bool {
        self.is_in_demand() || self.is_following()
    }

    /// Whether it has sent a [`tidepool_protocol::SequenceCall::DrawLast`] that may have been served.
    pub fn has_promised(&self) -> bool {
        self.has_promised
    }

    pub fn set_promised(&mut self, has_promised: bool) {
        self.has_promised = has_promised;
    }

    /// For a lock with a forecast that has found its row free.
    pub fn lead(&mut self, row: &RowKey, grant: Ticket, location: Location, now: Moment) {
        let offer = Some(Offer { version: grant, row: None, since: now });
        self.join(Place { offer, ..Place::new(row, grant, location) });
    }

    /// For a lock that has joined its row's chain.
    pub fn follow(
        &mut self,
        row: &RowKey,
        grant: Ticket,
        location: Location,
        link: Link,
        now: Moment,
    ) {
        let Link { predecessor, took_forecast, offered } = link;
        let offer = offered.map(|row| Offer { version: grant, row: Some(row), since: now });
        let place = Place::new(row, grant, location);
        self.join(Place { predecessor, took_forecast, offer, is_in_demand: true, ..place });
    }

    /// Says whether it is about a predecessor that is known. Any other is kept for its grant.
    fn note_verdict(&mut self, verdict: Verdict) -> bool {
        match self.places.iter_mut().find(|it| it.predecessor == Some(verdict.offer)) {
            Some(place) => place.note_verdict(&verdict),
            None => {
                self.early_verdicts.push(verdict);
                return false;
            }
        }
        true
    }

    pub fn submission(&self, transaction: u64, item: Item) -> Submission {
        let predecessors = self.places.iter().filter_map(|it| it.predecessor).collect();
        Submission { transaction, predecessors, item }
    }

    /// The sequencer is the first to know that they are durable, by two hops.
    pub fn watch_predecessors(&mut self, shard: &mut Services, transaction: u64) {
        let Some(sequencer) = shard.standing.coordinator().filter(|_| shard.standing.is_open())
        else {
            return;
        };
        let watch = |place: &mut Place| {
            place.predecessor.filter(|_| !std::mem::replace(&mut place.is_watched, true))
        };
        let predecessors: Predecessors = self.places.iter_mut().filter_map(watch).collect();
        if !predecessors.is_empty() {
            let watch = Submission { transaction, predecessors, item: Item::Watch };
            shard.send(sequencer, Message::Submission(watch));
        }
    }

    pub fn withdraw_all(&mut self, shard: &mut Services, tickets: &mut Tickets) {
        self.withdraw(shard, tickets, |_| true);
    }

    pub fn withdraw(
        &mut self,
        shard: &mut Services,
        tickets: &mut Tickets,
        is_withdrawn: impl Fn(&RowKey) -> bool,
    ) {
        for index in 0..self.places.len() {
            let place = &mut self.places[index];
            if is_withdrawn(&place.row) && place.offer.take().is_some() {
                let version = tickets.take(1);
                self.send_offer(shard, tickets.owner, index, version, Draft::Withdrawn);
            }
        }
    }

    /// Tells the owners of its hot rows what a commit will write, and so passes those on.
    pub fn offer_writes(&mut self, shard: &mut Services, tickets: &mut Tickets, commit: &Commit) {
        for index in 0..self.places.len() {
            let place = &self.places[index];
            if !place.is_in_demand {
                continue;
            }
            let write = commit.writes.iter().find(|write| write.row == place.row);
            let written = write.and_then(|write| match (&write.change, &write.claim) {
                (Change::Put(row), Premise::Held) if commit.may_pass_on => Some(row),
                _ => None,
            });
            match (written, &place.offer) {
                (Some(row), Some(offer)) if offer.row.as_ref() == Some(row) => {
                    self.send_offer(shard, tickets.owner, index, offer.version, Draft::AsForecast);
                }
                (Some(row), _) => {
                    let version = tickets.take(1);
                    let offer = Offer { version, row: Some(row.clone()), since: shard.now };
                    self.places[index].offer = Some(offer);
                    self.send_offer(shard, tickets.owner, index, version, Draft::Row(row.clone()));
                }
                (None, _) => {
                    let row = place.row.clone();
                    self.withdraw(shard, tickets, |offered| *offered == row);
                }
            }
        }
    }

    fn send_offer(
        &self,
        shard: &mut Services,
        id: TransactionId,
        place: usize,
        version: Ticket,
        draft: Draft,
    ) {
        let Place { row, location, .. } = &self.places[place];
        let offer = Action::Offer { key: row.key.clone(), version, draft };
        shard.cache.submit(id, Ticket::NONE, row.tree, Some(*location), offer);
    }
}

impl Transaction {
    pub fn is_kept_waiting_out_of_order(&self, now: Moment, patience: Duration) -> bool {
        matches!(&self.work, Work::Acquiring(acquisition)
            if acquisition.waiting_since().is_some_and(|it| now - it > patience)
                && acquisition.waits_out_of_order())
    }

    /// Whether its followers have been kept waiting for too long.
    pub fn has_stalled(&self, now: Moment, patience: Duration) -> bool {
        let Some(since) = self.chains.oldest_offer() else { return false };
        match &self.work {
            _ if planted!(chain_never_withdraws) => false,
            Work::Committing(committing) if committing.stage > Stage::Following => false,
            Work::Acquiring(acquisition)
                if acquisition.waiting_since().is_some_and(|it| now - it > patience) =>
            {
                true
            }
            _ => now - since > OFFER_LIFE + 2 * patience,
        }
    }

    /// Gives a request back if it may start now.
    ///
    /// A follower may take more locks: if one is in the wrong order, someone waits and then withdraws.
    /// But a read, or a lock that it lets go of, could show it a predecessor's balance without its entry.
    pub fn admit_in_chain(&mut self, shard: &mut Services, request: Request) -> Option<Request> {
        let chains = &self.chains;
        let may_go_ahead = match request {
            Request::Unfollow | Request::Accompany(_) | Request::KeepMarks(_) => true,
            Request::DrawEarly(_) | Request::DiscardDraw => true,
            Request::Commit(_) if !chains.is_doomed() => true,
            // Its followers may have drawn already, so it must not commit what it has offered.
            _ if chains.has_promised() => {
                shard.metrics.cascades += 1;
                self.fail(shard, EngineError::Cascade);
                return None;
            }
            _ if chains.is_doomed() => {
                self.cascade(shard);
                return None;
            }
            Request::Acquire(_)
            | Request::TryAcquire(_)
            | Request::Glance(_)
            | Request::Glimpse(_)
            | Request::Sequence(..) => true,
            _ => !chains.is_following() || planted!(chain_follower_reads),
        };
        if may_go_ahead {
            return Some(request);
        }
        if matches!(request, Request::LeaveChains) {
            self.chains.withdraw_all(shard, &mut self.tickets);
        }
        self.work = Work::Following(request);
        self.chains.watch_predecessors(shard, self.id.number);
        None
    }

    pub fn handle_verdict(&mut self, shard: &mut Services, verdict: Verdict) {
        if !self.chains.note_verdict(verdict) {
            return;
        }
        if let Some(sequencer) = self.sequencer(shard) {
            shard.send(sequencer, Message::PassedVerdict(verdict));
        }
        self.continue_following(shard);
    }

    /// Goes on with whatever was waiting for the predecessors, if they have all had their verdict.
    pub fn continue_following(&mut self, shard: &mut Services) {
        let chains = &self.chains;
        match &mut self.work {
            // Only the sequencer can say what becomes of it.
            Work::Committing(committing) if committing.stage >= Stage::Forwarded => {}
            _ if chains.is_doomed() => self.cascade(shard),
            _ if chains.is_following() => {}
            Work::Committing(_)
                if self.handover.predecessor().is_some()
                    && !planted!(sharer_passes_predecessor) => {}
            Work::Committing(committing) if committing.stage == Stage::Following => {
                self.commit_alone(shard);
            }
            Work::Following(_) => {
                let Work::Following(request) = std::mem::take(&mut self.work) else {
                    unreachable!()
                };
                self.start(shard, request);
            }
            _ => {}
        }
    }

    /// Fails the running request, if there is one. The next is failed by [`Self::admit_in_chain`].
    fn cascade(&mut self, shard: &mut Services) {
        self.chains.withdraw_all(shard, &mut self.tickets);
        shard.metrics.cascades += u64::from(self.asked_at.is_some());
        match self.work {
            Work::Idle => self.reply(shard, Err(EngineError::Cascade)),
            Work::Committing(_) => self.abort_commit(shard, EngineError::Cascade),
            _ => self.interrupt(shard, EngineError::Cascade),
        }
    }
}
