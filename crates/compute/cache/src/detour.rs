//! Getting an operation from a retired page to the leaf that has its key.
//!
//! The operation is wrapped in a `Detour`, which goes left until it meets a leaf, and then right
//! to the leaf that holds the keys just below the retired page. If that one still links to the
//! retired page, it *absorbs* it. The operation then goes on from there.
//!
//! Any route might lead a detour back to a retired page, so it follows right links. But a stale
//! route may have started it hundreds of leaves too far left. So it tries a fresh one now and then,
//! after twice as many steps each time, and some stretch between two tries is long enough to end it.
//! A try that ends at a retired page goes back no further than where the walk had got to.
//!
//! The operation may then use routes freely. It takes only those that start beyond the page it has
//! reached, so it never meets the same retired page twice.

use tidepool_base::{PageId, mark, planted};
use tidepool_btree::Link;

use crate::message::{Action, Message, Operation};
use crate::outbox::Outbox;
use crate::pending::Asker;
use crate::pool::{Owned, Pool};
use crate::sharers::{Revoked, Sharers};
use crate::site::Site;

/// As [`Operation::steps`], says that the operation is neither to take shortcuts nor be returned.
pub const ON_FOOT: u8 = u8::MAX;

impl Owned {
    /// Whether every version that the stores can still return has absorbed all that this one has.
    fn has_stored_its_fences(&self, site: &Site) -> bool {
        let stored = &self.contents.stored;
        stored.takes_deltas && self.writing.is_none() && stored.version.epoch >= site.era
    }
}

impl Pool {
    /// Runs a detour on the leaf at `index`, which holds the keys just below its retired page.
    /// That has counted as a look (`floor.rs`), which stands for all looks at the retired page.
    pub fn inherit(&mut self, site: &mut Site, index: usize, mut operation: Operation) {
        let Action::Detour(detour) = &mut operation.action else { unreachable!() };
        let (id, owned) = (operation.page, &mut self.owned[index]);
        let estate = detour.estate();
        assert!(owned.contents.page.range.start < estate.page.range.start);
        if owned.contents.page.right == Some(estate.number) {
            // A split has written its pieces with the old fence, and copies would keep it in use.
            if owned.writing.as_ref().is_some_and(|writing| writing.split.is_some())
                && !planted!(heir_absorbs_in_split)
            {
                mark!(merge_waits_for_split);
                return owned.deferred.push(operation);
            } else if owned.sharers.hold(Revoked::Copies) {
                owned.deferred.push(operation);
                return self.revoke(site, index, Revoked::Copies);
            } else if owned.departing_to.is_some() {
                // Its sharers don't travel with it. Its home holds operations until it has arrived.
                return site.outbox.send(site.homes.of(id), Message::Operation(operation));
            } else if estate.pending.is_none()
                && site.pending.may_have(id.tree)
                && !planted!(heir_skips_pending_writes)
            {
                // A dead heir may have absorbed it, and taken writes to its keys.
                let range = estate.page.range.clone();
                return site.ask_for_pending_writes(
                    id.tree,
                    range,
                    Asker::Heir(Box::new(operation)),
                );
            }
            if !planted!(sql_heir_forgets_vacancies) {
                owned.sharers = Sharers::of_vacancies(site.homes.staying());
            }
            owned.contents.page.absorb(&estate.page);
            if !planted!(heir_writes_delta) {
                owned.contents.stored.takes_deltas = false;
            }
            self.note_change(site, index, None);
            let has_taken =
                self.take_pending(site, index, estate.pending.as_deref().unwrap_or(&[]));
            mark!(heir_takes_pending_writes, has_taken);
        }
        let has_rows = estate.page.bequest().is_some();
        let is_absorbed_for_good = has_rows
            && (self.owned[index].has_stored_its_fences(site)
                || planted!(merged_rows_dropped_early));
        // No client waits for the operation that retired the page, so it can see the merge through.
        let is_retirer =
            detour.other.is_none() && matches!(detour.operation.action, Action::Retire { .. });
        if has_rows && is_retirer && !is_absorbed_for_good && self.await_write(site, index) {
            return self.owned[index].deferred.push(operation);
        }
        let named = estate.page.retired().and_then(|retired| retired.heir);
        if is_absorbed_for_good || named != Some(id.number) {
            let retired = PageId { number: estate.number, ..id };
            let errand =
                site.errand(retired, Action::NameHeir { heir: id.number, is_absorbed_for_good });
            walk_to(&mut site.outbox, estate.number, errand);
        }
        detour.came_from = None;
        if detour.other.take().is_some() {
            return walk_to(&mut site.outbox, id.number, operation);
        }
        let Action::Detour(detour) = operation.action else { unreachable!() };
        let operation = Operation { page: id, steps: 0, ..detour.operation };
        site.outbox.requeue(operation);
    }

    /// Starts a write of the page if none is in flight. Returns whether one is now.
    fn await_write(&mut self, site: &mut Site, index: usize) -> bool {
        if self.owned[index].writing.is_none() && self.owned[index].departing_to.is_none() {
            self.note_change(site, index, None);
            self.write_if_there_is_room(site, index);
        }
        self.owned[index].writing.is_some()
    }
}

/// By way of the queue, since a walk may be longer than the stack is deep.
pub fn walk_to(outbox: &mut Outbox, number: u64, mut operation: Operation) {
    (operation.page.number, operation.steps) = (number, ON_FOOT);
    outbox.requeue(operation);
}

/// For a detour that has come to `reached`, and whose fresh route leads to `found`.
pub fn take_shortcut(outbox: &mut Outbox, mut operation: Operation, reached: Link, found: Link) {
    let Action::Detour(detour) = &mut operation.action else { unreachable!() };
    if found.start <= reached.start {
        return walk_to(outbox, reached.page, operation);
    }
    (detour.came_from, detour.furthest) = (None, Some(reached));
    walk_to(outbox, found.page, operation);
}

#[cfg(test)]
mod tests {
    use tidepool_base::{Incarnation, KeyRange, Moment, TreeId};
    use tidepool_btree::{Body, Leaf, Page, ROOT};

    use super::*;
    use crate::Config;
    use crate::message::{Detour, Estate};
    use crate::router::Router;

    fn link(start: u8, page: u64) -> Link {
        Link { start: [start][..].into(), page }
    }

    fn retired_from(start: u8) -> Page {
        let range = KeyRange { start: [start][..].into(), end: Some([start + 1][..].into()) };
        let leaf = Page { range, right: Some(99), body: Body::Leaf(Leaf::default()) };
        leaf.to_retired().expect("it is empty")
    }

    fn requeued(site: &mut Site) -> Operation {
        match site.outbox.own.pop_back() {
            Some(Message::Operation(operation)) => operation,
            other => panic!("{other:?}"),
        }
    }

    #[test]
    fn a_shortcut_that_ends_at_a_retired_page_resumes_the_walk() {
        let page = |number| PageId { tree: TreeId(1), number };
        let mut site = Site::new(Config::default(), Incarnation(1), Moment::ZERO);
        // The routes know only the first leaf, and one that has since been retired.
        let (mut router, first) = (Router::default(), Link { start: Default::default(), page: 10 });
        router.routes.insert(page(ROOT), Page::root(1, &[first, link(150, 70)]), site.now);
        let detour = Detour {
            operation: site
                .errand(page(80), Action::Glimpse { key: [200][..].into(), is_batched: false }),
            first: Estate { number: 80, page: retired_from(200), pending: None },
            other: None,
            came_from: None,
            steps_right: 64,
            furthest: None,
        };
        let detour = site.errand(page(49), Action::Detour(Box::new(detour)));

        assert!(router.route(&mut site, detour, Some(link(100, 50))).is_none());
        let detour = requeued(&mut site);
        assert_eq!(detour.page, page(70));
        let routed = router.turn_left(&mut site, retired_from(150), detour);
        assert_eq!(routed.unwrap_or_else(|| requeued(&mut site)).page, page(50));
    }
}
