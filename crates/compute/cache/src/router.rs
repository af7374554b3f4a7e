//! Choosing the page that an operation goes to, by this shard's copies of the inner pages.
//!
//! The router runs nothing. Each of its methods returns the operation that is to be sent off next: the
//! one that it was given, an errand that this must wait for, or none.

use tidepool_base::{Key, PageId, TreeId};
use tidepool_btree::{Link, Page, Position, ROOT};

use crate::detour::{ON_FOOT, take_shortcut, walk_to};
use crate::message::{Action, Detour, Estate, Message, Operation, Outcome};
use crate::routes::{Missing, Routes, Waiting};
use crate::site::Site;
use crate::vacancies::Vacancies;

/// After so many steps to the right, and each time that they have doubled, a detour tries a fresh route.
const STEPS_BEFORE_FRESH_ROUTE: u32 = 8;
const MAX_LINKS_PER_SURVEY: usize = 256;
const LINKS_PER_OPERATION: usize = 4;

#[derive(Default)]
pub struct Router {
    pub routes: Routes,
    pub vacancies: Vacancies,
}

impl Router {
    /// Picks the page for an operation. `reached` is the furthest that it has come already.
    pub fn route(
        &mut self,
        site: &mut Site,
        mut operation: Operation,
        reached: Option<Link>,
    ) -> Option<Operation> {
        let (tree, level) = (operation.page.tree, operation.action.level());
        let position = operation.action.position().expect("only keyed operations are routed");
        // It takes the copies to read several leaves at once.
        let is_scan = matches!(operation.action, Action::Scan { .. } | Action::Validate { .. });
        match (self.routes.find(tree, level, position), reached) {
            // The inner page's owner passes it on, which costs far less than a copy of the page
            // that would be dropped before its next use.
            (Err(Missing(page)), None)
                if !is_scan && self.routes.forgoes_copy(site.config.cache_bytes / 4) =>
            {
                operation.page = page;
            }
            (Err(Missing(page)), reached) => {
                if self.routes.doubt_above_a_walk(tree, position) {
                    return self.route(site, operation, reached);
                }
                return self.fetch_route(site, page, Some((operation, reached)));
            }
            (Ok((start, page)), Some(reached)) if matches!(operation.action, Action::Detour(_)) => {
                let found = Link { start: start.into(), page };
                take_shortcut(&mut site.outbox, operation, reached, found);
                return None;
            }
            (Ok((start, _)), Some(reached)) if *start < *reached.start => {
                return self.await_survey(site, reached, vec![operation]);
            }
            (Ok((_, number)), _) => operation.page.number = number,
        }
        Some(operation)
    }

    pub fn fetch_route(
        &mut self,
        site: &Site,
        page: PageId,
        waiting: Option<Waiting>,
    ) -> Option<Operation> {
        let is_under_way = self.routes.fetching.contains_key(&page);
        self.routes.fetching.entry(page).or_default().extend(waiting);
        (!is_under_way).then(|| site.errand(page, Action::FetchRoute))
    }

    pub fn handle_returned(
        &mut self,
        site: &mut Site,
        mut operation: Operation,
        level: u8,
        reached: Link,
    ) -> Option<Operation> {
        operation.steps = 0;
        let tree = operation.page.tree;
        if level != operation.action.level() {
            // It was still above its level, so the page that it reached is no use to a route.
            operation.page.number = reached.page;
            return Some(operation);
        }
        self.routes.doubt(tree, Position::At(&reached.start), site.now);
        self.route(site, operation, Some(reached))
    }

    /// Tells the tree about a page at `level`. If this is lost, some walk will repair it.
    pub fn add_link(
        &mut self,
        site: &mut Site,
        tree: TreeId,
        level: u8,
        link: Link,
    ) -> Option<Operation> {
        self.routes.learn(tree, level, &link);
        let root = PageId { tree, number: ROOT };
        self.route(site, site.errand(root, Action::AddLink { level: level + 1, link }), None)
    }

    /// Sends an [`Action::LockFirst`] to the first leaf that is not known to be vacant. `next` is
    /// the leaf at the start of its range, if that is known.
    pub fn seek_head(
        &mut self,
        site: &mut Site,
        mut operation: Operation,
        next: Option<u64>,
    ) -> Option<Operation> {
        let Action::LockFirst { range, .. } = &mut operation.action else { unreachable!() };
        let skipped = self.vacancies.skip(operation.page.tree, &range.start);
        let next = next.filter(|_| skipped.is_none());
        range.start = skipped.unwrap_or_else(|| std::mem::take(&mut range.start));
        let is_empty = range.is_empty();
        operation.steps = 0;
        match next {
            _ if is_empty => {
                let nothing = Outcome::Taken(Box::default());
                site.outbox.answer(operation.caller(), nothing);
            }
            // By way of the queue, since a walk may be longer than the stack is deep.
            Some(number) => {
                operation.page.number = number;
                site.outbox.requeue(operation);
            }
            None => return self.route(site, operation, None),
        }
        None
    }

    /// For operations of one tree and level that belong at `start` or to its right.
    pub fn await_survey(
        &mut self,
        site: &Site,
        start: Link,
        operations: Vec<Operation>,
    ) -> Option<Operation> {
        let first = operations.first()?;
        let page = PageId { number: start.page, ..first.page };
        let until = operations.iter().try_fold(&start.start[..], |furthest, operation| {
            match operation.position() {
                Position::At(key) | Position::Before(key) => Some(furthest.max(key)),
                Position::End => None,
            }
        });
        let most_links = MAX_LINKS_PER_SURVEY.min(LINKS_PER_OPERATION * operations.len());
        let survey = Action::Survey { until: until.map(Key::from), links: vec![start], most_links };
        let waiting = self.routes.surveying.entry(page).or_default();
        let is_under_way = !waiting.is_empty();
        waiting.extend(operations);
        (!is_under_way).then(|| site.errand(page, survey))
    }

    /// For an operation that has come to this retired page.
    pub fn turn_left(
        &mut self,
        site: &mut Site,
        page: Page,
        mut operation: Operation,
    ) -> Option<Operation> {
        let id = operation.page;
        let mut heir = page.retired().expect("it was just seen").heir;
        let estate = Estate { number: id.number, page, pending: None };
        site.counters.detours += 1;
        let mut reached = None;
        if let Action::Detour(detour) = &mut operation.action {
            reached = detour.furthest.clone().filter(|it| it.start < estate.page.range.start);
            detour.other = Some(estate);
            // Neighbours have the same heir. If one's has proved far off, this one's would undo the walk.
            let has_walked_far = detour.steps_right >= STEPS_BEFORE_FRESH_ROUTE;
            heir = detour.came_from.take().or(heir.filter(|_| !has_walked_far));
        } else {
            let link = Link { start: estate.page.range.start.clone(), page: id.number };
            site.outbox.send(operation.transaction.node, Message::Retired { tree: id.tree, link });
            let detour = Detour {
                operation,
                first: estate,
                other: None,
                came_from: None,
                steps_right: 0,
                furthest: None,
            };
            operation = site.errand(id, Action::Detour(Box::new(detour)));
        }
        operation.steps = ON_FOOT;
        match heir {
            Some(heir) => walk_to(&mut site.outbox, heir, operation),
            None => return self.route(site, operation, reached),
        }
        None
    }

    /// A step to the right, for an operation that is [`ON_FOOT`].
    pub fn walk_right(
        &mut self,
        site: &mut Site,
        mut operation: Operation,
        level: u8,
        link: Link,
    ) -> Option<Operation> {
        let (PageId { tree, number }, next) = (operation.page, link.page);
        match &mut operation.action {
            Action::Detour(detour) => {
                detour.came_from = (level == 0).then_some(number);
                detour.steps_right += u32::from(level == 0);
                let steps = detour.steps_right;
                if level == 0 && steps >= STEPS_BEFORE_FRESH_ROUTE && steps.is_power_of_two() {
                    self.routes.doubt(tree, detour.position(), site.now);
                    return self.route(site, operation, Some(link));
                }
            }
            _ => site.outbox.send(operation.transaction.node, Message::Hint { tree, level, link }),
        }
        walk_to(&mut site.outbox, next, operation);
        None
    }

    /// A link that has misled this node is probably not the only one, and may be in the tree too.
    pub fn handle_retired(
        &mut self,
        site: &mut Site,
        tree: TreeId,
        link: Link,
    ) -> Option<Operation> {
        if self.routes.forget(tree, &link) && site.homes.is_staying(site.me) {
            self.routes.doubt(tree, Position::At(&link.start), site.now);
            return self.remove_link(site, tree, link);
        }
        None
    }

    pub fn remove_link(&mut self, site: &mut Site, tree: TreeId, link: Link) -> Option<Operation> {
        self.routes.forget(tree, &link);
        self.route(
            site,
            site.errand(PageId { tree, number: ROOT }, Action::RemoveLink { link }),
            None,
        )
    }
}
