//! [`Outbox`]: the sending side of an exchange.

use std::hash::{Hash, Hasher};
use std::ops::Range;

use rustc_hash::FxHasher;
use tidepool_types::{Result, SqlError, Value};

use super::codec;
use crate::execute::operator::Cursor;
use crate::execute::run::Run;
use crate::execute::wait::Step;
use crate::expr::{Expr, Slot};
use crate::node::{Exchange, Node, Route};
use crate::workers::Team;
use crate::{Host, bloom};

/// About how much it gathers for all receivers together, and for one.
const GATHERED_BYTES: usize = 1 << 20;
const PACKET_BYTES: Range<usize> = 4 << 10..32 << 10;
/// A larger row would hold up the link for too long. The statement then runs without workers.
const MAX_PACKET_BYTES: usize = 4 << 20;
/// Of all workers together, if they have as many each.
const MAX_FILTER_KEYS: usize = 4 << 20;

pub struct Outbox<'p> {
    exchange: &'p Exchange,
    carried: &'p [Slot],
    /// The keys of the order, of the filters and of the route, and their values for the present row.
    exprs: Vec<&'p Expr>,
    values: Vec<Value>,
    /// One for each receiver, or one for all.
    buffers: Vec<Vec<u8>>,
    /// For each filter, the hashes for the maker of each part.
    hashes: Vec<Vec<Vec<u8>>>,
    /// Those that have had too many keys, or one without a hash.
    pub is_void: Vec<bool>,
    rows: usize,
    packet_bytes: usize,
}

impl<'p> Outbox<'p> {
    pub fn new(node: &'p Node, exchange: &'p Exchange, team: &Team) -> Self {
        let Exchange { route, order, filters, .. } = exchange;
        let mut exprs = Vec::from_iter(order.iter().map(|key| &key.expr));
        exprs.extend(filters.iter().map(|filter| &filter.key));
        if let Route::Hash(keys) = route {
            exprs.extend(keys);
        }
        let count = if let Route::Hash(_) | Route::InTurn = route { team.size() } else { 1 };
        Outbox {
            exchange,
            carried: &node.carried,
            values: vec![Value::Null; exprs.len()],
            exprs,
            buffers: vec![Vec::new(); count],
            hashes: vec![vec![Vec::new(); team.size()]; filters.len()],
            is_void: vec![false; filters.len()],
            rows: 0,
            packet_bytes: (GATHERED_BYTES / count).clamp(PACKET_BYTES.start, PACKET_BYTES.end),
        }
    }

    /// Sends rows until the team is congested. Returns whether the input may have more.
    pub fn pump(
        &mut self,
        input: &mut Cursor<'p>,
        team: &Team,
        run: &mut Run<'p>,
        host: &dyn Host,
    ) -> Step {
        let (sorted, filtered) = (self.exchange.order.len(), self.exchange.filters.len());
        while input.peek(run, host)? {
            run.evaluate_each(host, self.exprs.iter().copied(), &mut self.values)?;
            input.consume();
            self.rows += 1;
            (0..filtered).for_each(|filter| self.note_key(filter, team));
            let place = match self.exchange.route {
                Route::Hash(_) => worker_for(&self.values[sorted + filtered..], team.size()),
                Route::InTurn => (self.rows + team.me()) % team.size(),
                Route::Everyone | Route::First | Route::Leader => 0,
            };
            let buffer = &mut self.buffers[place];
            self.values[..sorted].iter().try_for_each(|key| codec::write(key, buffer))?;
            self.carried.iter().try_for_each(|slot| codec::write(&run.slots[slot.0], buffer))?;
            buffer.extend(self.carried.is_empty().then_some(0));
            if buffer.len() >= self.packet_bytes {
                self.flush(place, team)?;
                self.buffers[place].reserve(self.packet_bytes + 256);
                if team.is_congested() {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }

    fn note_key(&mut self, filter: usize, team: &Team) {
        let key = &self.values[self.exchange.order.len() + filter];
        match bloom::hash_of(key).filter(|_| self.rows * team.size() <= MAX_FILTER_KEYS) {
            _ if key.is_null() || self.is_void[filter] => {}
            None => self.is_void[filter] = true,
            Some(hash) => {
                let maker = bloom::part_for(hash, team.size());
                let hashes = &mut self.hashes[filter][maker];
                hashes.extend(hash.to_le_bytes());
                if hashes.len() >= self.packet_bytes {
                    team.send(maker, self.exchange.filters[filter].stream, std::mem::take(hashes));
                }
            }
        }
    }

    fn receivers(&self, place: usize, team: &Team) -> Range<usize> {
        match self.exchange.route {
            Route::Hash(_) | Route::InTurn | Route::First => place..place + 1,
            Route::Everyone => 0..team.size(),
            Route::Leader => team.leader()..team.leader() + 1,
        }
    }

    fn flush(&mut self, place: usize, team: &Team) -> Result<()> {
        let (bytes, receivers) =
            (std::mem::take(&mut self.buffers[place]), self.receivers(place, team));
        if bytes.len() > MAX_PACKET_BYTES {
            return Err(SqlError::unsupported("sending so large a row between workers"));
        } else if !bytes.is_empty() {
            let copies = std::iter::repeat_n(bytes, receivers.len());
            receivers
                .zip(copies)
                .for_each(|(to, bytes)| team.send(to, self.exchange.stream, bytes));
        }
        Ok(())
    }

    /// Sends what is left, and ends its streams.
    pub fn finish(&mut self, team: &Team) -> Result<()> {
        for (filter, parts) in self.exchange.filters.iter().zip(&mut self.hashes) {
            for (maker, hashes) in parts.drain(..).enumerate() {
                let last = Some(hashes).filter(|it| !it.is_empty());
                last.into_iter()
                    .chain([Vec::new()])
                    .for_each(|it| team.send(maker, filter.stream, it));
            }
        }
        for (tally, worker) in self.exchange.tally.into_iter().cycle().zip(0..team.size()) {
            team.send(worker, tally, (self.rows as u64).to_le_bytes().into());
            team.send(worker, tally, Vec::new());
        }
        for place in 0..self.buffers.len() {
            self.flush(place, team)?;
            self.receivers(place, team)
                .for_each(|to| team.send(to, self.exchange.stream, Vec::new()));
        }
        Ok(())
    }
}

#[inline]
fn worker_for(key: &[Value], workers: usize) -> usize {
    let mut hasher = FxHasher::default();
    key.iter().for_each(|value| value.hash(&mut hasher));
    // Another mixture than a hash table's, or all of one worker's keys would crowd together there.
    let hash = hasher.finish();
    let mixed = (hash ^ hash >> 29).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    (((mixed >> 32) * workers as u64) >> 32) as usize
}
