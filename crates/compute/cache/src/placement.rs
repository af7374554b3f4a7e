//! Whether the page or the operation travels. The owner decides, from what it sees.
//!
//! An operation always runs where it finds the page, so it always makes progress. What the owner
//! chooses is whether the page then follows the answer.

use tidepool_base::Incarnation;

use crate::config::Placement;
use crate::handover::Moves;
use crate::message::{Action, Operation};
use crate::pool::Pool;
use crate::site::Site;
use crate::tail::Tails;
use crate::usage::SHARED_AFTER;

pub enum Advice {
    Stay,
    MoveTo(Incarnation),
    CopyTo(Incarnation),
    /// The page is too busy for one node, and its halves will have different homes.
    Split,
}

/// Even in a tree that is worth copying, one report's visit to a page is no reason to copy that.
const READERS_BEFORE_COPY: u16 = 2;
/// Locks a second that make one page a noticeable part of a node's work.
const SPLIT_AT_WRITES: u32 = 12_000;

impl Moves {
    /// Records an operation that is about to run on the owned page at `index`.
    pub fn advise(
        &mut self,
        site: &Site,
        pool: &mut Pool,
        tails: &Tails,
        index: usize,
        operation: &Operation,
    ) -> Advice {
        if matches!(operation.action, Action::Scan { .. } | Action::LockFirst { .. }) {
            let scans = &mut pool.owned[index].contents.usage.scans;
            *scans = scans.saturating_add(1);
        }
        let writes = match &operation.action {
            Action::Lock { want, .. } if !want.is_bulk => want.mode.writes(),
            Action::Read { is_bulk: false, .. } | Action::ReadNewest { .. } => false,
            Action::Scan { is_bulk: false, .. } => false,
            _ if site.waivers.covers_install(operation) => true,
            _ => return Advice::Stay,
        };
        // The pages that are in demand go first.
        if !site.is_staying {
            return Advice::MoveTo(site.homes.of(operation.page));
        }
        let origin = operation.transaction.node;
        let suits_a_copy = match &operation.action {
            Action::Lock { want, .. } => want.may_be_local(),
            other => other.only_reads(),
        };
        // Such copies are worth only memory that is spare. The others are likely as full as this node.
        let has_room = pool.bytes < site.config.cache_bytes / 2;
        let owned = &mut pool.owned[index];
        owned.note_use();
        let usage = &mut owned.contents.usage;
        usage.roll(site.now);
        let kind = usage.calm(site.now).map(|calm| (operation.page.tree, calm));
        usage.count_operation(origin, writes);
        // A tree whose pages must still be fetched may be far too large for a copy to be read again.
        if let Some(kind) = kind.filter(|_| writes || operation.waited_for_store) {
            self.appetites.charge(kind);
        }
        let mut is_quiet = false;
        if writes {
            (usage.quiet_readers, usage.last_write) = (0, site.now);
        } else if let Some(kind) = kind
            && !usage.was_last_visited_by(operation.transaction)
        {
            usage.quiet_readers = usage.quiet_readers.saturating_add(1);
            let readers = site.homes.siblings(origin);
            let own_share = if origin == site.me { readers.end.0 - readers.start.0 } else { 0 };
            is_quiet = self.appetites.note_read(kind, own_share, site.homes.node_count())
                && has_room
                && usage.quiet_readers >= READERS_BEFORE_COPY
                && !owned.sharers.may_have_copy(readers);
        }
        if writes || !usage.is_written_often() {
            usage.visit(operation.transaction, site.now);
        }

        let is_remote = origin != site.me && site.homes.is_staying(origin);
        let main_user = match site.config.placement {
            Placement::Pages if !is_remote => return Advice::Stay,
            Placement::Pages if suits_a_copy => return Advice::CopyTo(origin),
            Placement::Pages => return Advice::MoveTo(origin),
            Placement::Operations => None,
            Placement::Adaptive if (usage.is_read_mostly() || is_quiet) && suits_a_copy => {
                return if is_remote { Advice::CopyTo(origin) } else { Advice::Stay };
            }
            Placement::Adaptive => usage.main_user(site.homes.shard_count()),
        };
        if let Some(node) = main_user {
            usage.turnovers = 0;
            return if node == origin && is_remote { Advice::MoveTo(node) } else { Advice::Stay };
        }
        if usage.turnovers >= SHARED_AFTER && usage.current.writes == SPLIT_AT_WRITES && writes {
            return Advice::Split;
        }
        let is_shared =
            usage.turnovers >= SHARED_AFTER || site.config.placement == Placement::Operations;
        let home = site.homes.of(operation.page);
        if is_shared
            && home != site.me
            && self.homeward_allowance > 0
            && owned.can_move()
            && !tails.watches(operation.page)
        {
            self.homeward_allowance -= 1;
            return Advice::MoveTo(home);
        }
        Advice::Stay
    }
}
