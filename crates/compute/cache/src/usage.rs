//! Who has used a page lately, and how much. `placement.rs` decides by it.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidepool_base::{Incarnation, Moment, TransactionId};

pub const WINDOW: Duration = Duration::from_secs(1);
/// A visit by another node costs the favourite this much of its lead, so it takes more than three
/// quarters of the visits to build one.
const PENALTY: u8 = 3;

const MAX_LEAD: u8 = 64;
/// After this many changes of favourite, the page counts as shared.
pub const SHARED_AFTER: u8 = 4;
/// A copy costs about as much as this many remote reads.
const READS_PER_COPY: u32 = 32;
/// Longer than the commits that fill one leaf of a busy tail take.
const LULL: Duration = Duration::from_millis(100);

/// For how long a page has had no write.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Calm {
    Lull,
    /// A whole window or more.
    Lasting,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Counts {
    pub operations: u32,
    pub writes: u32,
    pub transfers: u32,
    pub turnovers: u8,
    pub lock_wait_micros: u32,
}

/// It travels with the page.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Usage {
    favourite: Incarnation,
    lead: u8,
    pub turnovers: u8,
    last_transaction: u64,
    /// Transactions that have read it since its last write.
    pub quiet_readers: u16,
    #[serde(skip)]
    last_visit: Moment,
    #[serde(skip)]
    pub last_write: Moment,
    /// A bit for each shard that has used it since its last split or move.
    #[serde(skip)]
    visitors: u64,
    #[serde(skip)]
    window_start: Moment,
    pub current: Counts,
    pub previous: Counts,
    /// How often it was scanned since its last split.
    pub scans: u16,
    /// It was split off ahead of its rows, and so is not to be retired until so many windows have ended.
    pub windows_to_await_rows: u8,
    /// How many more leaves must be split off before it is split ahead again.
    pub leaves_to_skip: u16,
    /// About how many leaves lie before it, as far as the splits since it was loaded tell (`runs.rs`).
    pub place: u32,
}

impl Usage {
    /// How far the present window has got, so that a new owner can carry it on.
    pub fn window_age(&self, now: Moment) -> Duration {
        now - self.window_start
    }

    pub fn resume_window(&mut self, age: Duration, now: Moment) {
        self.window_start = now.before(age);
        self.last_write = now;
    }

    pub fn roll(&mut self, now: Moment) {
        let age = self.window_age(now);
        if age >= WINDOW {
            self.previous = if age < 2 * WINDOW { self.current } else { Counts::default() };
            (self.current, self.window_start) = (Counts::default(), now);
            let ended = age.div_duration_f64(WINDOW) as u8;
            self.windows_to_await_rows = self.windows_to_await_rows.saturating_sub(ended);
        }
    }

    /// Keeps the page from being retired until the present window ends, at least.
    pub fn await_rows(&mut self, now: Moment) {
        self.roll(now);
        self.windows_to_await_rows = self.windows_to_await_rows.max(1);
    }

    /// The same habits, for a piece of a page that has split off so many.
    pub fn inherited(&self, now: Moment, pieces: usize) -> Usage {
        let pieces = pieces.try_into().unwrap_or(u16::MAX);
        Usage {
            window_start: now,
            current: Counts::default(),
            previous: Counts::default(),
            scans: 0,
            visitors: 0,
            leaves_to_skip: self.leaves_to_skip.saturating_sub(pieces),
            ..self.clone()
        }
    }

    /// Whether several nodes have taken turns at it in the present window.
    pub fn is_shared_now(&self) -> bool {
        self.current.turnovers >= SHARED_AFTER
    }

    /// In the present window. A few writes that came together don't count as a rate.
    pub fn writes_per_second(&self, now: Moment) -> f64 {
        f64::from(self.current.writes) / self.window_age(now).as_secs_f64().max(0.005)
    }

    pub fn visit(&mut self, transaction: TransactionId, now: Moment) {
        let is_favourite = transaction.node == self.favourite;
        // One batch, or one big transaction, is one visit: batching must not look like affinity.
        if is_favourite && (now == self.last_visit || transaction.number == self.last_transaction) {
            return;
        }
        (self.last_visit, self.last_transaction) = (now, transaction.number);
        if is_favourite {
            self.lead = MAX_LEAD.min(self.lead + 1);
        } else if self.lead > PENALTY {
            self.lead -= PENALTY;
        } else {
            (self.favourite, self.lead) = (transaction.node, 1);
            self.turnovers = self.turnovers.saturating_add(1);
            self.current.turnovers = self.current.turnovers.saturating_add(1);
        }
    }

    pub fn count_operation(&mut self, origin: Incarnation, writes: bool) {
        self.current.operations += 1;
        self.current.writes += u32::from(writes);
        self.visitors |= bit_of(origin);
    }

    /// Among more shards than there are bits, it can't tell, and names none.
    pub fn visitors(&self, shards: &[Incarnation]) -> impl Iterator<Item = Incarnation> {
        let bits = if shards.len() <= u64::BITS as usize { self.visitors } else { 0 };
        shards.iter().copied().filter(move |&shard| bits & bit_of(shard) != 0)
    }

    /// The node whose lead is too long to be luck. Luck goes further among few nodes, and has more
    /// chances on a busy page.
    pub fn main_user(&self, node_count: usize) -> Option<Incarnation> {
        let least = match node_count {
            ..=2 => 16,
            3..=4 => 9,
            5..=11 => 6,
            _ => 4,
        };
        let needed = least + self.current.operations.max(self.previous.operations) / 16;
        (u32::from(self.lead) >= needed.min(MAX_LEAD.into())).then_some(self.favourite)
    }

    /// Then it belongs with its writer, whoever reads it: a remote write costs more messages.
    pub fn is_written_often(&self) -> bool {
        self.current.writes * 4 >= self.current.operations
    }

    /// A guess, since it doesn't know the transaction's node.
    pub fn was_last_visited_by(&self, transaction: TransactionId) -> bool {
        transaction.number == self.last_transaction
    }

    pub fn calm(&self, now: Moment) -> Option<Calm> {
        let lull = (now - self.last_write >= LULL).then_some(Calm::Lull);
        self.is_calm().then_some(Calm::Lasting).or(lull)
    }

    fn is_calm(&self) -> bool {
        self.current.writes + self.previous.writes == 0
    }

    pub fn is_read_mostly(&self) -> bool {
        self.is_calm() && self.current.operations + self.previous.operations >= READS_PER_COPY
    }
}

fn bit_of(shard: Incarnation) -> u64 {
    1 << (shard.0 % u64::BITS)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn after_visits(nodes: impl IntoIterator<Item = u32>) -> Usage {
        let mut usage = Usage::default();
        for (node, number) in nodes.into_iter().zip(1..) {
            usage.visit(
                TransactionId { node: Incarnation(node), number },
                Moment::from_nanos(number),
            );
        }
        usage
    }

    #[test]
    fn a_node_that_makes_most_visits_becomes_the_main_user() {
        let usage = after_visits([1, 1, 1, 1, 1, 1, 1, 2].repeat(4));
        assert_eq!(usage.main_user(24), Some(Incarnation(1)));
    }

    #[test]
    fn two_thirds_of_the_visits_are_not_enough() {
        assert_eq!(after_visits([1, 1, 2].repeat(100)).main_user(24), None);
    }

    #[test]
    fn one_batch_is_one_visit() {
        let mut usage = Usage::default();
        for number in 1..100 {
            usage.visit(TransactionId { node: Incarnation(1), number }, Moment::from_nanos(7));
        }
        assert_eq!(usage.main_user(24), None);
    }
}
