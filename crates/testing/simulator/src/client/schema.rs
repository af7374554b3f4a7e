//! The trees that clients use, and the shape of their keys and rows.

use smallvec::{SmallVec, smallvec};
use tidepool_base::{Amount, Edit, Field, Fields, Guard, Key, Row, RowBatch, TreeId};
use tidepool_txn::{Pushdown, RowKey};

use crate::random::Random;
use crate::shape::Workload;

/// One row, written when the bank opens.
pub const CHARTER: TreeId = TreeId(1);
/// Balance, tally, kind, stamp and filler. The balances always add up to the same total.
pub const ACCOUNTS: TreeId = TreeId(2);
/// Colour, stamp and filler. Rows come and go.
pub const ITEMS: TreeId = TreeId(3);
/// An index of the items: colour and item in the key, and an empty row.
pub const COLOURS: TreeId = TreeId(4);
/// Keys that rise with time, from all nodes at once.
pub const JOURNAL: TreeId = TreeId(5);
pub const TREES: [TreeId; 4] = [ACCOUNTS, ITEMS, COLOURS, JOURNAL];

pub const BALANCE: u16 = 0;
/// Every increment adds a random number here, which lets the checker see which a row includes.
pub const TALLY: u16 = 1;
pub const KIND: u16 = 2;
pub const STAMP: u16 = 3;
pub const KINDS: [&[u8]; 2] = [b"open", b"held"];
pub const COLOUR_COUNT: usize = 6;

impl Workload {
    /// Keys of one tree are in the order of their numbers.
    pub fn key(&self, tree: TreeId, numbers: &[usize]) -> RowKey {
        let mut key = Key::new();
        numbers
            .iter()
            .for_each(|&number| key.extend_from_slice(&(number as u32).to_be_bytes()[1..]));
        (0..numbers[0] * 7 % (self.key_filler + 1)).for_each(|_| key.push(u8::MAX));
        RowKey { tree, key }
    }

    pub fn account(&self, random: &mut Random, balance: i64, kind: &[u8]) -> Row {
        let balance = match self.scale {
            0 => Field::Integer(balance),
            scale => Field::Decimal { digits: balance.into(), scale },
        };
        self.row(random, &[balance, Field::Integer(0), Field::Bytes(kind)])
    }

    /// The given fields, a stamp that no other row has, and filler.
    pub fn row(&self, random: &mut Random, fields: &[Field<'_>]) -> Row {
        let mut row = Row::from_iter(fields.iter().copied());
        row.push(Field::Integer((random.bits() >> 24) as i64));
        row.push(Field::Bytes(&vec![b'.'; random.scaled(0..=self.row_filler)]));
        row
    }

    pub fn edits(&self, random: &mut Random, amount: i64) -> SmallVec<[Edit; 1]> {
        let tally = 1 + (random.bits() >> 20) as i64;
        smallvec![
            Edit::Add { column: BALANCE, amount: self.amount(amount) },
            Edit::Add { column: TALLY, amount: tally.into() }
        ]
    }

    /// A debit always has a funds check. Other guards come now and then.
    pub fn guards(&self, random: &mut Random, amount: i64) -> Vec<Guard> {
        let mut guards = Vec::new();
        let unusual = random.percent(self.unusual_guard_percent);
        if amount < 0 {
            let floor = if unusual { random.below(10) as i64 } else { 0 };
            guards.push(Guard::AtLeast { column: BALANCE, units: self.amount(floor).units() });
        } else if unusual {
            let ceiling = self.opening_balance + random.below(20) as i64;
            guards.push(Guard::AtMost { column: BALANCE, units: self.amount(ceiling).units() });
        }
        if random.percent(self.unusual_guard_percent) {
            let value = Row::from_iter([Field::Bytes(KINDS[0])]);
            guards.push(Guard::Equals { column: KIND, value });
        }
        guards
    }

    fn amount(&self, amount: i64) -> Amount {
        Amount::new(amount.into(), self.scale).expect("amounts are small")
    }
}

/// The first field of an account or an item.
pub fn balance_of(row: &[u8]) -> i64 {
    match Fields::of(row).next() {
        Some(Field::Integer(number)) => number,
        Some(Field::Decimal { digits, .. }) => digits as i64,
        other => panic!("a row starts with {other:?}, which no client wrote"),
    }
}

pub fn tally_of(edits: &[Edit]) -> i64 {
    let tallies = edits.iter().filter(|edit| edit.column() == TALLY).filter_map(Edit::amount);
    tallies.map(|amount| (amount.units() / Amount::from(1).units()) as i64).sum()
}

/// A program is one byte, and keeps the keys whose bytes add up to a multiple of it.
pub fn passes(program: &[u8], key: &[u8]) -> bool {
    key.iter().map(|&byte| usize::from(byte)).sum::<usize>() % usize::from(program[0]) == 0
}

pub struct KeyFilter;

impl Pushdown for KeyFilter {
    fn run(
        &mut self,
        program: &[u8],
        rows: &[(&[u8], &[u8])],
        output: &mut RowBatch,
    ) -> std::time::Duration {
        rows.iter()
            .filter(|(key, _)| passes(program, key))
            .for_each(|(key, row)| output.push(key, row));
        // So slow that a long scan has to be spread over several batches.
        std::time::Duration::from_micros(500)
    }
}
