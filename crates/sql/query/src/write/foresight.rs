//! Guessing what the next calls of a trigger will read, from what the last one has.
//!
//! A check such as `SELECT sum(amount) FROM lines WHERE entry = NEW.entry` reads keys that are made of its row's fields.
//! So each key that has cost a round trip is taken apart into those fields, and put together again for the rows to come.
//! A wrong guess costs only the read: see `txn/src/transaction/foresight.rs`.

use tidepool_base::{Key, KeyRange};
use tidepool_txn::{Foresight, Reading, RowKey, Transaction};
use tidepool_types::{KeyOrder, Result, Value};

/// Fewer calls are not worth watching.
pub(super) const LEAST_CALLS: usize = 8;
/// It reads ahead for so many calls at first, and for more as its guesses come true.
const FIRST_CALLS_AHEAD: usize = 32;
const MAX_CALLS_AHEAD: usize = 512;
const MAX_FIELD_BYTES: usize = 256;

/// A call's OLD and NEW.
pub(super) type Rows = [Value; 2];

pub(super) struct Foreseer {
    foresight: Foresight,
    /// How many more reads it may make ahead. Those that were of use earn more.
    credit: usize,
}

#[derive(Clone, Copy)]
enum Piece {
    Byte(u8),
    Field { at: usize, order: KeyOrder },
}

impl Foreseer {
    pub fn begin(transaction: &Transaction) -> Option<Foreseer> {
        let foresight = Foresight::begin(transaction)?;
        Some(Foreseer { foresight, credit: FIRST_CALLS_AHEAD })
    }

    /// Comes before each call.
    pub fn start_call(&mut self) {
        self.foresight.end_turn();
    }

    /// `upcoming` gives the rows of up to so many later calls of the same trigger.
    pub async fn end_call(
        &mut self,
        rows: &Rows,
        upcoming: impl FnOnce(usize) -> Vec<Rows>,
    ) -> Result<()> {
        let turn = self.foresight.end_turn();
        self.credit += 4 * turn.hits + 1;
        let calls = (self.credit / turn.misses.len().max(1)).min(MAX_CALLS_AHEAD);
        if turn.has_acted || turn.misses.is_empty() || calls < LEAST_CALLS {
            return Ok(());
        }
        let (upcoming, fields) = (upcoming(calls), encodings(rows));
        let mut readings = Vec::new();
        for miss in &turn.misses {
            let like = pattern_of(miss, &fields);
            readings.extend(like.iter().flat_map(|like| upcoming.iter().filter_map(like)));
        }
        if !readings.is_empty() {
            self.credit = self.credit.saturating_sub(self.foresight.read(readings).await?);
        }
        Ok(())
    }
}

/// The same reading for another call's rows. `None` if it has none of these fields.
fn pattern_of<'r>(
    reading: &'r Reading,
    fields: &[(Key, Piece)],
) -> Option<impl Fn(&Rows) -> Option<Reading> + use<'r>> {
    let (start, end) = match reading {
        Reading::Row(row) => (&row.key, None),
        Reading::Range { range, .. } => (&range.start, range.end.as_ref()),
    };
    let is_prefix = end == start.prefix_end().as_ref();
    let (start, end) = (take_apart(start, fields), end.map(|it| take_apart(it, fields)));
    let has_field =
        start.iter().chain(end.iter().flatten()).any(|it| matches!(it, Piece::Field { .. }));
    has_field.then_some(move |rows: &Rows| {
        let start = put_together(&start, rows)?;
        Some(match *reading {
            Reading::Row(RowKey { tree, .. }) => Reading::Row(RowKey { tree, key: start }),
            Reading::Range { tree, reverse, .. } => {
                let range = match &end {
                    _ if is_prefix => KeyRange::with_prefix(start),
                    Some(end) => KeyRange { start, end: Some(put_together(end, rows)?) },
                    None => KeyRange { start, end: None },
                };
                Reading::Range { tree, range, reverse }
            }
        })
    })
}

/// NEW's come last, and so win over equal ones of OLD.
fn fields_of(rows: &Rows) -> impl Iterator<Item = &Value> {
    rows.iter().filter_map(|row| row.as_record().ok()).flat_map(|row| &row.values)
}

fn is_key_part(value: &Value) -> bool {
    use Value::*;
    matches!(
        value,
        Int(_)
            | Uuid(_)
            | Text(_)
            | Bpchar(_)
            | Bytea(_)
            | Enum(_)
            | Date(_)
            | Timestamp(_)
            | TimestampTz(_)
    ) && value.size_bytes() <= MAX_FIELD_BYTES
}

fn encodings(rows: &Rows) -> Vec<(Key, Piece)> {
    let mut all = Vec::new();
    for (at, value) in fields_of(rows).enumerate().filter(|it| is_key_part(it.1)) {
        for descending in [true, false] {
            let (order, mut key) = (KeyOrder { descending, nulls_first: descending }, Key::new());
            value.write_key(order, &mut key);
            all.push((key, Piece::Field { at, order }));
        }
    }
    all
}

fn take_apart(mut key: &[u8], fields: &[(Key, Piece)]) -> Vec<Piece> {
    let mut pieces = Vec::new();
    while let Some(&byte) = key.first() {
        let longest = fields.iter().filter(|it| key.starts_with(&it.0)).max_by_key(|it| it.0.len());
        let (length, piece) = longest.map_or((1, Piece::Byte(byte)), |it| (it.0.len(), it.1));
        pieces.push(piece);
        key = &key[length..];
    }
    pieces
}

fn put_together(pieces: &[Piece], rows: &Rows) -> Option<Key> {
    let mut key = Key::new();
    for &piece in pieces {
        match piece {
            Piece::Byte(byte) => key.push(byte),
            Piece::Field { at, order } => {
                fields_of(rows).nth(at).filter(|it| is_key_part(it))?.write_key(order, &mut key)
            }
        }
    }
    Some(key)
}
