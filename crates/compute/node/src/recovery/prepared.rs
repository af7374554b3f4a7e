//! Giving prepared transactions their locks again, after the replay and before any request.
//!
//! The replay has settled which records exist, and none comes or goes until the cluster opens. So one shard reads them all
//! and pledges their locks. A standby does not: no one writes there but the first site, which has kept those locks itself.
//!
//! A reading that meets a new epoch is thrown away, and made again.

use std::collections::BTreeMap;

use tidepool_base::{Key, KeyRange, Row, Timestamp, TransactionId, TreeId, mark};
use tidepool_cache::{Action, Outcome, Ticket};
use tidepool_protocol::prepared::Pledge;
use tidepool_protocol::{RowKey, closed_mark, standby_mark};

use crate::services::{LAST_RESERVED_NUMBER, Services};
use crate::transactions::two_phase::{pledge_closures, pledge_rows};

/// The transaction in whose name this is done.
pub const PLEDGING_NUMBER: u64 = LAST_RESERVED_NUMBER;
/// Answers are told apart by their kind.
const TICKET: Ticket = Ticket(1);

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Reading {
    #[default]
    Unbegun,
    UnderWay,
    /// Its last request is still to be answered.
    Outdated {
        is_wanted_again: bool,
    },
    Done,
}

#[derive(Default)]
pub struct Pledging {
    reading: Reading,
    records: BTreeMap<Key, Row>,
    outstanding: usize,
    /// Those that keep a table lock closed, without their rows.
    closers: Vec<Pledge>,
}

impl Pledging {
    pub fn start(&mut self, shard: &mut Services) {
        // A shard may have joined since this was last called.
        self.closers.iter().for_each(|pledge| pledge_closures(shard, pledge));
        match self.reading {
            Reading::Unbegun => {
                self.scan(shard, KeyRange::default());
            }
            Reading::Outdated { .. } => self.reading = Reading::Outdated { is_wanted_again: true },
            Reading::UnderWay | Reading::Done => {}
        }
    }

    /// For a later epoch of the same era.
    pub fn enter_epoch(&mut self) {
        if matches!(self.reading, Reading::UnderWay | Reading::Outdated { .. }) {
            self.reading = Reading::Outdated { is_wanted_again: false };
            self.records.clear();
        }
    }

    fn scan(&mut self, shard: &mut Services, range: KeyRange) {
        let scan = Action::Scan {
            range,
            snapshot: Timestamp::MAX,
            is_guess: false,
            reverse: false,
            is_bulk: true,
            is_batched: false,
            program: None,
            uncommitted: None,
        };
        self.submit(shard, TreeId::PREPARED, scan);
    }

    fn submit(&mut self, shard: &mut Services, tree: TreeId, action: Action) {
        self.reading = Reading::UnderWay;
        self.outstanding += 1;
        shard.cache.submit(own_id(shard), TICKET, tree, None, action);
    }

    pub fn handle_answer(&mut self, shard: &mut Services, outcome: Outcome) {
        self.outstanding -= 1;
        if let Reading::Outdated { is_wanted_again } = self.reading {
            self.reading = Reading::Unbegun;
            if is_wanted_again {
                self.start(shard);
            }
            return;
        }
        self.reading = Reading::Done;
        match outcome {
            Outcome::Rows { rows, rest } => {
                self.records.extend(rows.iter().map(|(key, row)| (key.into(), row.into())));
                if let Some(rest) = rest {
                    self.scan(shard, rest);
                } else if !self.records.is_empty() {
                    let RowKey { tree, key } = standby_mark();
                    self.submit(shard, tree, Action::Glimpse { key, is_batched: false });
                }
            }
            // It is no standby.
            Outcome::Row(mark) if mark.as_ref().is_none_or(|it| *it == closed_mark()) => {
                mark!(prepared_transaction_meets_recovery);
                for mut pledge in Pledge::all_in(&std::mem::take(&mut self.records)) {
                    pledge_rows(shard, own_id(shard), &pledge, || TICKET);
                    pledge_closures(shard, &pledge);
                    self.outstanding += std::mem::take(&mut pledge.holdings.rows).len();
                    self.closers.extend((!pledge.holdings.closed.is_empty()).then_some(pledge));
                }
            }
            _ => self.records.clear(),
        }
    }

    pub fn is_done(&self) -> bool {
        self.outstanding == 0
    }
}

/// Has the first page loaded beside the replay's, so that a recovery need not wait for the stores once more.
pub fn prefetch_records(shard: &mut Services) {
    let glimpse = Action::Glimpse { key: Default::default(), is_batched: true };
    shard.cache.submit(own_id(shard), Ticket::NONE, TreeId::PREPARED, None, glimpse);
}

fn own_id(shard: &Services) -> TransactionId {
    TransactionId { node: shard.me, number: PLEDGING_NUMBER }
}
