//! Getting an operation from a retired page to the leaf that has its key.
//!
//! The operation is wrapped in a [`Detour`], which goes left until it meets a leaf, and then right
//! to the leaf that holds the keys just below the retired page. If that one still links to the
//! retired page, it *absorbs* it. The operation then goes on from there.
//!
//! Any route might lead a detour back to a retired page, so it follows right links. But a stale
//! route may have started it hundreds of leaves too far left. So it tries a fresh one now and then,
//! after twice as many steps each time, and some stretch between two tries is long enough to end it.
//!
//! The operation may then use routes freely. It takes only those that start beyond the page it has
//! reached, so it never meets the same retired page twice.

use serde::{Deserialize, Serialize};
use tidepool_base::{PageId, TreeId};
use tidepool_btree::{Body, Link, Page, Position, ROOT};

use crate::{Action, Message, Operation, PageCache};

/// As [`Operation::steps`], says that the operation is neither to take shortcuts nor be returned.
pub const ON_FOOT: u8 = u8::MAX;
const STEPS_BEFORE_FRESH_ROUTE: u32 = 8;

#[derive(Debug, Serialize, Deserialize)]
pub struct Detour {
    pub(crate) operation: Operation,
    /// The retired page that the operation met.
    first: Estate,
    /// The last one that the detour has met itself, which is dealt with before.
    other: Option<Estate>,
    /// The leaf from which it has just stepped right.
    came_from: Option<u64>,
    steps_right: u32,
}

/// A copy of a retired page. It can't go stale, except for its guess at the heir.
#[derive(Debug, Serialize, Deserialize)]
struct Estate {
    number: u64,
    page: Page,
}

impl Detour {
    fn estate(&self) -> &Estate {
        self.other.as_ref().unwrap_or(&self.first)
    }

    pub(crate) fn position(&self) -> Position<'_> {
        Position::Before(&self.estate().page.range.start)
    }
}

impl PageCache {
    /// For an operation that has come to a retired page, which this node owns.
    pub(crate) fn turn_left(&mut self, mut operation: Operation) {
        let id = operation.page;
        let owned = self.cache.owned.get(&id).expect("a retired page has no copies");
        let mut heir = owned.contents.page.retired().expect("it was just seen").heir;
        let estate = Estate { number: id.number, page: owned.contents.page.clone() };
        self.counters.detours += 1;
        if let Action::Detour(detour) = &mut operation.action {
            detour.other = Some(estate);
            heir = detour.came_from.take().or(heir);
        } else {
            let link = Link { start: estate.page.range.start.clone(), page: id.number };
            self.outbox.send(operation.transaction.node, Message::Retired { tree: id.tree, link });
            let detour =
                Detour { operation, first: estate, other: None, came_from: None, steps_right: 0 };
            operation = self.errand(id, Action::Detour(Box::new(detour)));
        }
        operation.steps = ON_FOOT;
        match heir {
            Some(heir) => self.walk_to(heir, operation),
            None => self.route(operation, None),
        }
    }

    /// A step to the right, for an operation that is [`ON_FOOT`].
    pub(crate) fn walk_right(&mut self, mut operation: Operation, level: u8, link: Link) {
        let (PageId { tree, number }, next) = (operation.page, link.page);
        match &mut operation.action {
            Action::Detour(detour) => {
                detour.came_from = (level == 0).then_some(number);
                detour.steps_right += u32::from(level == 0);
                let steps = detour.steps_right;
                if level == 0 && steps >= STEPS_BEFORE_FRESH_ROUTE && steps.is_power_of_two() {
                    self.routes.doubt(tree, detour.position(), self.now);
                    return self.route(operation, Some(link));
                }
            }
            _ => self.outbox.send(operation.transaction.node, Message::Hint { tree, level, link }),
        }
        self.walk_to(next, operation);
    }

    /// For a detour that has come to `reached`, and whose fresh route leads to `found`.
    pub(crate) fn take_shortcut(&mut self, mut operation: Operation, reached: Link, found: Link) {
        let Action::Detour(detour) = &mut operation.action else { unreachable!() };
        if found.start <= reached.start {
            return self.walk_to(reached.page, operation);
        }
        detour.came_from = None;
        self.walk_to(found.page, operation);
    }

    /// By way of the queue, since a walk may be longer than the stack is deep.
    fn walk_to(&mut self, number: u64, mut operation: Operation) {
        (operation.page.number, operation.steps) = (number, ON_FOOT);
        self.outbox.send(self.me, Message::Operation(operation));
    }

    /// Runs a detour on the leaf at `index`, which holds the keys just below its retired page.
    /// That has counted as a look (`floor.rs`), which stands for all looks at the retired page.
    pub(crate) fn inherit(&mut self, index: usize, mut operation: Operation) {
        let Action::Detour(detour) = &mut operation.action else { unreachable!() };
        let (id, owned) = (operation.page, &mut self.cache.owned[index]);
        let estate = detour.estate();
        assert!(owned.contents.page.range.start < estate.page.range.start);
        if owned.contents.page.right == Some(estate.number) {
            // A split has written its pieces with the old fence, and copies would keep it in use.
            if owned.writing.as_ref().is_some_and(|writing| writing.split.is_some()) {
                return owned.deferred.push(operation);
            } else if !owned.sharers.is_empty() {
                owned.deferred.push(operation);
                return self.revoke_copies(index);
            }
            owned.contents.page.absorb(&estate.page);
            owned.contents.stored.takes_deltas = false;
            self.note_change(index, None);
        }
        if estate.page.retired().is_some_and(|retired| retired.heir != Some(id.number)) {
            let retired = PageId { number: estate.number, ..id };
            self.walk_to(estate.number, self.errand(retired, Action::NameHeir { heir: id.number }));
        }
        detour.came_from = None;
        if detour.other.take().is_some() {
            return self.walk_to(id.number, operation);
        }
        let Action::Detour(detour) = operation.action else { unreachable!() };
        let operation = Operation { page: id, steps: 0, ..detour.operation };
        self.outbox.send(self.me, Message::Operation(operation));
    }

    pub(crate) fn name_heir(&mut self, index: usize, heir: u64) {
        let Body::Retired(retired) = &mut self.cache.owned[index].contents.page.body else {
            panic!("page {} was retired, and is in use again", self.cache.id(index));
        };
        retired.heir = Some(heir);
        self.note_change(index, None);
    }

    /// A link that has misled this node is probably not the only one, and may be in the tree too.
    pub(crate) fn handle_retired(&mut self, tree: TreeId, link: Link) {
        if self.routes.forget(tree, &link) && self.homes.is_staying(self.me) {
            self.routes.doubt(tree, Position::At(&link.start), self.now);
            self.remove_link(tree, link);
        }
    }

    pub(crate) fn remove_link(&mut self, tree: TreeId, link: Link) {
        self.routes.forget(tree, &link);
        self.route(self.errand(PageId { tree, number: ROOT }, Action::RemoveLink { link }), None);
    }
}
