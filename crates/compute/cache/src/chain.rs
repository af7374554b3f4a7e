//! The writers of one hot row, each of which has it before the one in front has committed.
//!
//! A writer *offers* the row that it will write: by a forecast that comes with its lock, or at the
//! start of its commit. The next writer takes that row as if it were committed, and so *follows* it.
//! Nothing here reaches the page. The rule is that a follower commits only after its predecessor has
//! committed exactly what it offered; `compute/node/README.md` has the argument.
//!
//! ```text
//! committed 100 <- A offers 110 <- B offers 105 <- C has 105, and no offer yet      D waits
//! ```
//!
//! If A's install is 110, B hears that its row is durable. If A lets go or writes anything else, B and
//! C lose their locks and run again: a *cascade*.

use std::borrow::Cow;
use std::collections::VecDeque;

use serde::{Deserialize, Serialize};
use tidepool_base::{Row, TransactionId, planted};

use crate::message::{Draft, Message, OfferId, Verdict};
use crate::outbox::Outbox;

/// A chain grows by forecasts only to the length of its *credit*, much like TCP's window. Each commit
/// earns it one unit, and each follower that is dropped costs one. So when writers often roll back,
/// chains stay short, and no more work is wasted than is done.
///
/// A wrong forecast costs this much for each follower, and can run up a debt, since the next is
/// likely to be wrong too. Those waste a fifth of the row's work at most.
const COST_OF_A_WRONG_FORECAST: i32 = 4;
const MAX_CREDIT: i32 = 2048;
const MAX_DEBT: i32 = 4096;
/// A row that is busy only now and then gains little by forecasts, and they let two transfers meet
/// on two rows in opposite orders.
const CREDIT_TO_TRUST_FORECASTS: i32 = 4;
/// Bounds a cascade, and what a reader of the row waits for.
const MAX_WRITERS: usize = 1024;

#[derive(Debug, Serialize, Deserialize)]
struct Writer {
    offer: OfferId,
    row: Option<Row>,
    /// It has begun its commit, so it will neither change its mind nor follow anyone else.
    is_final: bool,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Chain {
    writers: VecDeque<Writer>,
    credit: i32,
    arrivals: u64,
}

/// What a newcomer would start from.
pub enum Tail<'chain> {
    Committed,
    Offered(OfferId, &'chain Row),
    /// It must wait.
    Unknown,
}

impl Chain {
    /// `queue` is how many others wait for the row.
    pub fn tail(&self, queue: usize, is_stuck: bool) -> Tail<'_> {
        let advance = if is_stuck { CREDIT_TO_TRUST_FORECASTS } else { 2 * queue as i32 };
        let credit = self.credit.saturating_add(CREDIT_TO_TRUST_FORECASTS.min(advance));
        let trusts_forecasts =
            self.credit >= 0 && credit >= CREDIT_TO_TRUST_FORECASTS.max(self.len() as i32);
        match self.writers.back() {
            None => Tail::Committed,
            Some(Writer { offer, row: Some(row), is_final })
                if (*is_final || trusts_forecasts) && self.writers.len() < MAX_WRITERS =>
            {
                Tail::Offered(*offer, row)
            }
            Some(_) => Tail::Unknown,
        }
    }

    pub fn prefetch(&self) {
        self.writers.front().into_iter().for_each(tidepool_base::prefetch);
    }

    pub fn len(&self) -> usize {
        self.writers.len()
    }

    /// How many writers have left it, in any way.
    pub fn departures(&self) -> u64 {
        self.arrivals - self.len() as u64
    }

    pub fn ends_in_forecast(&self) -> bool {
        self.writers.back().is_some_and(|writer| !writer.is_final)
    }

    pub fn has_failed(&self) -> bool {
        self.credit < 0
    }

    pub fn join(&mut self, offer: OfferId, forecast: Option<Row>) {
        self.arrivals += 1;
        self.writers.push_back(Writer { offer, row: forecast, is_final: false });
    }

    pub fn has(&self, transaction: TransactionId) -> bool {
        self.place_of(transaction).is_some()
    }

    fn place_of(&self, transaction: TransactionId) -> Option<usize> {
        self.writers.iter().position(|writer| writer.offer.transaction == transaction)
    }

    /// Takes in a writer's offer, unless a later one has overtaken it. This and the next two return
    /// the followers that have lost their locks.
    pub fn offer(
        &mut self,
        offer: OfferId,
        draft: Draft,
        outbox: &mut Outbox,
    ) -> Vec<TransactionId> {
        let Some(place) = self.place_of(offer.transaction) else { return Vec::new() };
        let writer = &mut self.writers[place];
        let row = match draft {
            _ if offer.version < writer.offer.version => return Vec::new(),
            Draft::AsForecast => {
                writer.is_final = true;
                return Vec::new();
            }
            Draft::Row(row) => Some(row),
            Draft::Withdrawn => None,
        };
        let dropped = self.drop_followers(place, row.is_some(), outbox);
        self.writers[place] = Writer { offer, is_final: row.is_some(), row };
        dropped
    }

    /// A writer has committed, and so then have all before it, whose installs may yet be on their way.
    pub fn install<'a>(
        &mut self,
        transaction: TransactionId,
        written: impl FnOnce() -> Option<Cow<'a, Row>>,
        outbox: &mut Outbox,
    ) -> Vec<TransactionId> {
        self.credit = MAX_CREDIT.min(self.credit + 1);
        let Some(place) = self.place_of(transaction) else { return Vec::new() };
        let Writer { offer, row, .. } = &self.writers[place];
        let dropped = match self.writers.get(place + 1).and_then(|it| Some((it, written()?))) {
            Some((follower, written))
                if row.as_ref() == Some(&*written) || planted!(chain_install_not_compared) =>
            {
                tell(follower, *offer, true, outbox);
                Vec::new()
            }
            _ => self.drop_followers(place, true, outbox),
        };
        self.writers.drain(if planted!(chain_keeps_overtaken_writers) { place } else { 0 }..=place);
        dropped
    }

    /// A writer has let go of the row without writing it.
    pub fn leave(&mut self, transaction: TransactionId, outbox: &mut Outbox) -> Vec<TransactionId> {
        let Some(place) = self.place_of(transaction) else { return Vec::new() };
        let dropped = self.drop_followers(place, false, outbox);
        self.writers.pop_back();
        dropped
    }

    fn drop_followers(
        &mut self,
        place: usize,
        was_wrong: bool,
        outbox: &mut Outbox,
    ) -> Vec<TransactionId> {
        let (mut offer, mut dropped) = (self.writers[place].offer, Vec::new());
        for follower in self.writers.drain(place + 1..) {
            tell(&follower, std::mem::replace(&mut offer, follower.offer), false, outbox);
            dropped.push(follower.offer.transaction);
        }
        let count = dropped.len() as i32;
        self.credit = match was_wrong {
            true => (self.credit - COST_OF_A_WRONG_FORECAST * count).max(-MAX_DEBT),
            false => (self.credit - count).max(self.credit.min(0)),
        };
        dropped
    }
}

fn tell(follower: &Writer, offer: OfferId, is_durable: bool, outbox: &mut Outbox) {
    let TransactionId { node, number } = follower.offer.transaction;
    outbox.send(node, Message::Verdict(Verdict { follower: number, offer, is_durable }));
}
