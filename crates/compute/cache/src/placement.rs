//! Whether the page or the operation travels. The owner decides, from what it sees.
//!
//! An operation always runs where it finds the page, so it always makes progress. What the owner
//! chooses is whether the page then follows the answer.

use std::str::FromStr;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidepool_base::{Incarnation, Moment, TransactionId};

use crate::{Action, Operation, PageCache};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Placement {
    /// A page goes to whoever writes it, and is copied to whoever reads it.
    Pages,
    /// A page stays at its home.
    Operations,
    /// A page goes to the node that mostly uses it, is copied if it is only read, and otherwise
    /// stays at its home.
    #[default]
    Adaptive,
}

impl FromStr for Placement {
    type Err = &'static str;

    fn from_str(name: &str) -> Result<Placement, Self::Err> {
        match name {
            "pages" => Ok(Placement::Pages),
            "operations" => Ok(Placement::Operations),
            "adaptive" => Ok(Placement::Adaptive),
            _ => Err("expected adaptive, pages or operations"),
        }
    }
}

pub enum Advice {
    Stay,
    MoveTo(Incarnation),
    CopyTo(Incarnation),
    /// The page is too busy for one node, and its halves will have different homes.
    Split,
}

pub const WINDOW: Duration = Duration::from_secs(1);
/// A visit by another node costs the favourite this much of its lead, so it takes more than three
/// quarters of the visits to build one.
const PENALTY: u8 = 3;
const MAX_LEAD: u8 = 64;
/// After this many changes of favourite, the page counts as shared.
const SHARED_AFTER: u8 = 4;
/// A copy costs about as much as this many remote reads.
const READS_PER_COPY: u32 = 32;
/// A page that is read seldom but never written, as in the index of a large table's account numbers,
/// is copied once it has had this many reads for each node. They have then cost as much as the copies.
const QUIET_READS_PER_NODE: usize = 4;
/// Locks a second that make one page a noticeable part of a node's work.
const SPLIT_AT_WRITES: u32 = 12_000;

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Counts {
    pub operations: u32,
    pub writes: u32,
    pub transfers: u32,
    pub turnovers: u8,
    pub lock_wait_micros: u32,
}

/// Who has used a page lately, and how much. It travels with the page.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Usage {
    favourite: Incarnation,
    lead: u8,
    turnovers: u8,
    last_transaction: u64,
    /// Reads of single keys since the last write.
    quiet_reads: u16,
    #[serde(skip)]
    last_visit: Moment,
    #[serde(skip)]
    window_start: Moment,
    pub current: Counts,
    pub previous: Counts,
    /// How often it was scanned since its last split.
    pub scans: u16,
    /// It was split off ahead of its rows within this window, and so is not to be retired yet.
    pub expects_rows: bool,
    /// How many more splits must go by before it is split ahead again.
    pub splits_to_skip: u16,
}

impl Usage {
    /// How far the present window has got, so that a new owner can carry it on.
    pub fn window_age(&self, now: Moment) -> Duration {
        now - self.window_start
    }

    pub fn resume_window(&mut self, age: Duration, now: Moment) {
        let age = age.as_nanos().try_into().unwrap_or(u64::MAX);
        self.window_start = Moment::from_nanos(now.as_nanos().saturating_sub(age));
    }

    pub fn roll(&mut self, now: Moment) {
        let age = self.window_age(now);
        if age >= WINDOW {
            self.previous = if age < 2 * WINDOW { self.current } else { Counts::default() };
            (self.current, self.window_start) = (Counts::default(), now);
            self.expects_rows = false;
        }
    }

    /// The same habits, for a piece of a page that has split.
    pub fn inherited(&self, now: Moment) -> Usage {
        Usage {
            window_start: now,
            current: Counts::default(),
            previous: Counts::default(),
            scans: 0,
            splits_to_skip: self.splits_to_skip.saturating_sub(1),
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

    fn visit(&mut self, transaction: TransactionId, now: Moment) {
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
    fn is_written_often(&self) -> bool {
        self.current.writes * 4 >= self.current.operations
    }

    fn is_read_mostly(&self) -> bool {
        self.current.writes + self.previous.writes == 0
            && self.current.operations + self.previous.operations >= READS_PER_COPY
    }
}

impl PageCache {
    /// Records an operation that is about to run on the owned page at `index`.
    pub(crate) fn advise(&mut self, index: usize, operation: &Operation) -> Advice {
        if matches!(operation.action, Action::Scan { .. } | Action::LockFirst { .. }) {
            let scans = &mut self.cache.owned[index].contents.usage.scans;
            *scans = scans.saturating_add(1);
        }
        let writes = match &operation.action {
            Action::Lock { want, .. } => want.mode.writes(),
            Action::Read { .. } | Action::ReadNewest { .. } => false,
            Action::Scan { is_bulk: false, .. } => false,
            _ => return Advice::Stay,
        };
        let origin = operation.transaction.node;
        // Such copies are worth only memory that is spare. The others are likely as full as this node.
        let has_room = self.cache.bytes < self.config.cache_bytes / 2;
        let owned = &mut self.cache.owned[index];
        let may_copy = has_room && !owned.sharers.contains(&origin);
        owned.note_use();
        let usage = &mut owned.contents.usage;
        usage.roll(self.now);
        usage.current.operations += 1;
        usage.current.writes += u32::from(writes);
        let is_lookup = matches!(operation.action, Action::Read { .. } | Action::ReadNewest { .. });
        usage.quiet_reads =
            if writes { 0 } else { usage.quiet_reads.saturating_add(is_lookup.into()) };
        let enough = READS_PER_COPY as usize + QUIET_READS_PER_NODE * self.homes.node_count();
        let is_quiet = is_lookup && may_copy && usize::from(usage.quiet_reads) >= enough;
        if writes || !usage.is_written_often() {
            usage.visit(operation.transaction, self.now);
        }

        let is_remote = origin != self.me && self.homes.is_staying(origin);
        let main_user = match self.config.placement {
            Placement::Pages if !is_remote => return Advice::Stay,
            Placement::Pages if operation.action.only_reads() => return Advice::CopyTo(origin),
            Placement::Pages => return Advice::MoveTo(origin),
            Placement::Operations => None,
            Placement::Adaptive
                if (usage.is_read_mostly() || is_quiet) && operation.action.only_reads() =>
            {
                return if is_remote { Advice::CopyTo(origin) } else { Advice::Stay };
            }
            Placement::Adaptive => usage.main_user(self.homes.node_count()),
        };
        if let Some(node) = main_user {
            usage.turnovers = 0;
            return if node == origin && is_remote { Advice::MoveTo(node) } else { Advice::Stay };
        }
        if usage.turnovers >= SHARED_AFTER && usage.current.writes == SPLIT_AT_WRITES && writes {
            return Advice::Split;
        }
        let is_shared =
            usage.turnovers >= SHARED_AFTER || self.config.placement == Placement::Operations;
        let home = self.homes.of(operation.page);
        if is_shared
            && home != self.me
            && self.homeward_allowance > 0
            && owned.can_move()
            && !self.tails.watches(operation.page)
        {
            self.homeward_allowance -= 1;
            return Advice::MoveTo(home);
        }
        Advice::Stay
    }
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
