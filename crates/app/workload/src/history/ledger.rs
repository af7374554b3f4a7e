//! The old transfers, in the order of their ids and in that of the index on (src, id).
//!
//! They come in *rounds*, in each of which every account pays once, in an order that can be inverted. Each odd
//! round pays back the one before, so all balances end as they were opened.

use std::ops::Range;

use tidepool_base::{Field, Key, Row, RowBatch};

use crate::work::Transfer;

/// How far back the history goes.
const MICROSECONDS: u64 = 7 * 365 * 86_400 * 1_000_000;
/// A `timestamptz` counts from the year 2000.
const UNIX_SECONDS_AT_ZERO: i64 = 946_684_800;

#[derive(Clone, Copy)]
pub(super) struct Plan {
    /// Below 2^32.
    pub accounts: u64,
    /// Even.
    pub rounds: u64,
    pub seed: u64,
    /// When the last transfer was made, in seconds since 1970.
    pub ended: u64,
}

impl Plan {
    pub fn transfers(&self) -> u64 {
        self.accounts * self.rounds
    }

    /// SplitMix64, which unlike a library's generator is the same in every release.
    pub fn draw(&self, stream: u64, place: u64) -> u64 {
        let mix = |mut bits: u64| {
            bits = (bits ^ bits >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
            bits = (bits ^ bits >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
            bits ^ bits >> 31
        };
        mix(mix(self.seed.wrapping_add(stream)).wrapping_add(place))
    }
}

/// Accounts count from zero here. The payer in a slot is `(slot * step + first) % accounts`.
struct Round {
    first: u64,
    step: u64,
    inverse_step: u64,
    /// From the payer to the payee.
    distance: u64,
}

pub(super) struct Ledger {
    pub plan: Plan,
    rounds: Vec<Round>,
}

impl Ledger {
    pub fn new(plan: Plan) -> Ledger {
        let accounts = plan.accounts;
        let round = |round: u64| {
            let mut steps = (plan.draw(0, round) % accounts..).map(|step| step % accounts);
            let (step, inverse_step) = steps
                .find_map(|step| Some((step, inverse(step, accounts)?)))
                .expect("one is its own inverse");
            let out = 1 + plan.draw(1, round / 2) % (accounts - 1);
            let distance = if round.is_multiple_of(2) { out } else { accounts - out };
            Round { first: plan.draw(2, round) % accounts, step, inverse_step, distance }
        };
        Ledger { plan, rounds: (0..plan.rounds).map(round).collect() }
    }

    /// The one whose id is `place + 1`.
    pub fn transfer(&self, place: u64) -> Transfer {
        let accounts = self.plan.accounts;
        let (number, slot) = (place / accounts, place % accounts);
        let round = &self.rounds[number as usize];
        let payer = (slot * round.step + round.first) % accounts;
        let payee = (payer + round.distance) % accounts;
        let lender = if number.is_multiple_of(2) { payer } else { payee };
        Transfer {
            source: 1 + payer as i64,
            destination: 1 + payee as i64,
            amount: 1 + (self.plan.draw(3, number / 2 * accounts + lender) % 5000) as i64,
            ..Transfer::default()
        }
    }

    /// The payer and the id at a place in the index.
    pub fn entry(&self, place: u64) -> (i64, i64) {
        let Plan { accounts, rounds, .. } = self.plan;
        let (payer, number) = (place / rounds, place % rounds);
        let round = &self.rounds[number as usize];
        let slot = (payer + accounts - round.first) % accounts * round.inverse_step % accounts;
        (1 + payer as i64, (1 + number * accounts + slot) as i64)
    }

    /// As the table `transfers` stores them.
    pub fn rows(&self, places: Range<u64>) -> RowBatch {
        let (mut rows, mut row) = (RowBatch::with_capacity(8 << 10), Row::new());
        let end = (self.plan.ended as i64 - UNIX_SECONDS_AT_ZERO) * 1_000_000;
        let gap = (MICROSECONDS / self.plan.transfers()).max(1);
        for place in places {
            let Transfer { source, destination, amount, fee, branch, .. } = self.transfer(place);
            let age = (self.plan.transfers() - place) * gap - self.plan.draw(4, place) % gap;
            let id = place as i64 + 1;
            row.clear();
            for number in [id, source, destination, amount, fee, branch, end - age as i64] {
                row.push(Field::Integer(number));
            }
            rows.push(&Key::of_integer(id), &row);
        }
        rows
    }

    /// As the index `transfers_by_src` stores them.
    pub fn entries(&self, places: Range<u64>) -> RowBatch {
        let (mut entries, mut row) = (RowBatch::with_capacity(8 << 10), Row::new());
        for (payer, id) in places.map(|place| self.entry(place)) {
            let mut key = Key::of_integer(payer);
            let payer_bytes = key.len();
            key.push_integer(id, false);
            row.clear();
            row.push(Field::Integer((key.len() - payer_bytes) as i64));
            entries.push(&key, &row);
        }
        entries
    }
}

/// By Euclid's extended algorithm. `None` if the two share a factor.
fn inverse(number: u64, modulus: u64) -> Option<u64> {
    let (mut larger, mut smaller) = ((modulus as i64, 0), (number as i64, 1_i64));
    while smaller.0 != 0 {
        let times = larger.0 / smaller.0;
        (larger, smaller) = (smaller, (larger.0 - times * smaller.0, larger.1 - times * smaller.1));
    }
    (larger.0 == 1).then(|| larger.1.rem_euclid(modulus as i64) as u64)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_transfers_cancel_out_and_the_index_lists_them_in_order() {
        for accounts in [2, 3, 30, 97, 1024] {
            let ledger = Ledger::new(Plan { accounts, rounds: 6, seed: accounts, ended: 0 });
            let (mut gains, mut entries) = (vec![0; accounts as usize + 1], Vec::new());
            for place in 0..ledger.plan.transfers() {
                let Transfer { source, destination, amount, .. } = ledger.transfer(place);
                assert_ne!(source, destination);
                gains[source as usize] -= amount;
                gains[destination as usize] += amount;
                entries.push((source, place as i64 + 1));
            }
            assert!(gains.iter().all(|gain| *gain == 0));
            entries.sort_unstable();
            assert!((0..ledger.plan.transfers()).map(|place| ledger.entry(place)).eq(entries));
        }
    }

    #[test]
    fn the_largest_bank_overflows_nothing() {
        let ledger =
            Ledger::new(Plan { accounts: u32::MAX.into(), rounds: 200, seed: 1, ended: 0 });
        for place in ledger.plan.transfers() - 400..ledger.plan.transfers() {
            let (payer, id) = ledger.entry(place);
            assert_eq!(ledger.transfer(id as u64 - 1).source, payer);
        }
    }
}
