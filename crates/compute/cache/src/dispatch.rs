//! Getting an operation to the owner of its page.
//!
//! Its own node picks the page from its routes, and sends it to the likely owner, which is the
//! page's home unless it has heard otherwise. Any other node that lacks the page passes it to the
//! home, and the home passes it to the owner or loads the page. An owner that finds the key past
//! the page's fence starts it again at the right neighbour.

use tidepool_base::{Incarnation, KeyRange, PageId, TransactionId, TreeId, mark, planted};
use tidepool_btree::{Inner, Link, Page, Position, ROOT};
use tidepool_protocol::Premise;

use crate::batch::{BATCH, Batch};
use crate::detour::ON_FOOT;
use crate::directory::Entry;
use crate::message::{Action, Answer, Location, Message, Operation, Outcome, Probe, Ticket};
use crate::outbox::Event;
use crate::page_cache::PageCache;
use crate::router::Router;
use crate::site::Site;

/// After this many steps to the right, fresh routes are likely to be quicker.
const MAX_STEPS: u8 = 4;
/// A survey goes on only for more operations than this. Fewer try fresh routes.
const FEW_OPERATIONS: usize = 8;

impl PageCache {
    /// Starts an operation of one of this node's transactions. Its answer comes as an [`Event`].
    pub fn submit(
        &mut self,
        transaction: TransactionId,
        ticket: Ticket,
        tree: TreeId,
        location: Option<Location>,
        mut action: Action,
    ) {
        action.shorten_keys();
        let page = PageId { tree, number: location.map_or(ROOT, |location| location.page) };
        let operation = Operation::new(transaction, ticket, page, action);
        if !self.local_locks.is_empty()
            && location.is_some_and(|it| self.release_locally(&operation, it))
        {
            return self.deliver_own_messages();
        }
        match self.meets_waiver(&operation) {
            true => self.await_settlement(operation, location),
            false => self.start(operation, location),
        }
        self.deliver_own_messages();
    }

    #[inline]
    pub(crate) fn start(&mut self, operation: Operation, location: Option<Location>) {
        let is_over_quota = self.intake.count(operation.transaction.number);
        let comes_in_crowds = match &operation.action {
            Action::Lock { want, wait, .. } => {
                want.is_brief || !wait && matches!(want.premise, Premise::Successor { .. })
            }
            replayed => matches!(replayed, Action::Install { .. }),
        };
        match location {
            _ if is_over_quota => self.intake.backlog.push_back(operation),
            Some(location) => self.send_off(operation, Some(location.node)),
            None if matches!(operation.action, Action::LockFirst { .. }) => {
                self.steer(|router, site| router.seek_head(site, operation, None))
            }
            None if comes_in_crowds => self.intake.claims.push_back(operation),
            None => self.steer(|router, site| router.route(site, operation, None)),
        }
    }

    /// Starts the claims of this batch, and some more of the operations that were submitted in too
    /// great a rush. By now their pages may have split many times, so they are routed afresh.
    pub(crate) fn work_off_backlog(&mut self) {
        self.intake.begin_batch();
        while !self.intake.claims.is_empty() {
            let keyed = self
                .intake
                .claims
                .iter()
                .take(BATCH)
                .map_while(|it| Some((it.page.tree, it.key()?)));
            let leaves = self.router.routes.find_leaves(&keyed.collect::<Batch<_>>());
            for (operation, leaf) in self.intake.claims.iter_mut().zip(&leaves) {
                operation.page.number = leaf.unwrap_or(ROOT);
                self.site.homes.prefetch(operation.page);
            }
            let is_likely_here = |it: &&Operation| self.site.homes.of(it.page) == self.site.me;
            if self.site.is_open {
                self.warm(self.intake.claims.iter().take(leaves.len()).filter(is_likely_here));
            }
            for index in 0..leaves.len().max(1) {
                let operation = self.intake.claims.pop_front().expect("it was counted");
                match leaves.get(index) {
                    Some(Some(_)) => self.send_off(operation, None),
                    _ => self.steer(|router, site| router.route(site, operation, None)),
                }
            }
        }
    }

    /// See [`tidepool_protocol::Pushdown::attach`].
    pub fn attach(&mut self, attachment: &[u8]) {
        self.programs.pushdown.attach(attachment);
    }

    /// See [`tidepool_protocol::Engine::short_operations`].
    pub fn short_operations(&self) -> u64 {
        self.programs.others_so_far
    }

    pub fn has_backlog(&self) -> bool {
        !self.intake.is_empty()
            || !self.programs.postponed.is_empty()
            || self.can_drain()
            || self.has_sweeps()
    }

    /// Answers a probe with "no".
    pub fn clear(&mut self, Probe { transaction, page, sight }: Probe) {
        self.send_off(
            Operation::new(transaction, Ticket::NONE, page, Action::Clear { sight }),
            None,
        );
        self.deliver_own_messages();
    }

    /// Cuts the start of a scan into up to `most` ranges that can be read in parallel. There are
    /// fewer, or none, if routes are missing, and those are then fetched for the next call.
    pub fn leaves(
        &mut self,
        tree: TreeId,
        range: &KeyRange,
        reverse: bool,
        most: usize,
    ) -> Vec<KeyRange> {
        let (parts, missing) = self.router.routes.leaves(tree, range, reverse, most);
        for page in missing {
            self.steer(|router, site| router.fetch_route(site, page, None));
        }
        parts
    }

    /// The lower fence of the leaf that an operation on `key` would be sent to, and where that is, if the routes are here.
    pub fn locate(&self, tree: TreeId, key: &[u8]) -> Option<(&[u8], Location)> {
        let (start, number) = self.router.routes.find(tree, 0, Position::At(key)).ok()?;
        let (page, homes) = (PageId { tree, number }, &self.site.homes);
        let hint = self.site.owner_hints.likely_owner(page).filter(|&it| homes.is_staying(it));
        let owner = if self.pool.owned.contains_key(&page) { Some(self.site.me) } else { hint };
        Some((start, Location { page: number, node: owner.unwrap_or_else(|| homes.of(page)) }))
    }

    /// For a caller that has found the routes to `key` to be stale.
    pub fn doubt_routes(&mut self, tree: TreeId, key: &[u8]) {
        self.router.routes.doubt(tree, Position::At(key), self.site.now);
    }

    /// The first leg, on which a guess at the owner is allowed.
    pub(crate) fn send_off(&mut self, operation: Operation, guess: Option<Incarnation>) {
        let guess = guess.or_else(|| self.site.owner_hints.likely_owner(operation.page));
        self.forward(operation, guess);
    }

    pub(crate) fn dispatch(&mut self, operation: Operation) {
        self.forward(operation, None);
    }

    fn forward(&mut self, mut operation: Operation, guess: Option<Incarnation>) {
        if !self.site.is_open {
            return self.intake.held.push_back(operation);
        } else if self.site.refuses(operation.page.tree) {
            return self.site.refuse(operation);
        }
        let id = operation.page;
        if let Some(index) = self.pool.owned.get_index_of(&id) {
            return match next_page(&self.pool.owned[index].contents.page, &operation.action) {
                None if self.programs.must_postpone(&operation.action) => {
                    self.programs.postpone(operation)
                }
                None => self.execute(index, operation),
                Some(next) => {
                    self.pool.owned[index].note_use();
                    self.step(operation, next)
                }
            };
        }
        if operation.action.only_reads()
            && let Some(copy) = self.pool.use_copy(id, operation.transaction.node == self.site.me)
        {
            return match next_page(&copy.page, &operation.action) {
                None if self.programs.must_postpone(&operation.action) => {
                    self.programs.postpone(operation)
                }
                None => self.execute_on_copy(&copy.page, operation),
                Some(next) => self.step(operation, next),
            };
        }
        if let Some(waiting) = self.pool.awaited.get_mut(&id) {
            operation.waited_for_store = true;
            self.loads.note_waiter(&mut self.site, &operation);
            return waiting.push(operation);
        }
        let home = self.site.homes.of(id);
        if home != self.site.me {
            let guess =
                guess.filter(|&node| node != self.site.me && self.site.homes.is_staying(node));
            return self.site.outbox.send(guess.unwrap_or(home), Message::Operation(operation));
        }
        match self.site.directory.get_mut(id) {
            Some(Entry::Owner(owner)) => {
                self.site.outbox.send(owner, Message::Operation(operation))
            }
            Some(Entry::Moving(waiting)) => waiting.push(operation),
            None if let Action::Drain { key, .. } = &operation.action
                && let Some(range) = self.pool.outlines.fences_around(id, key) =>
            {
                self.site.answer_walk(&operation, range)
            }
            None => match self.pool.revive(&mut self.site, &operation) {
                Some(index) => self.execute(index, operation),
                None if let Some(position) = operation.action.position()
                    && let Some(link) = self.pool.outlines.step_right(id, position) =>
                {
                    mark!(operation_steps_past_outline);
                    self.step(operation, Next::Right { level: 0, link })
                }
                None => {
                    if let Some(operation) = self.site.search_unless_sure(operation) {
                        self.loads.load(&mut self.site, &mut self.pool, operation)
                    }
                }
            },
        }
    }

    fn step(&mut self, mut operation: Operation, next: Next) {
        let (origin, tree) = (operation.transaction.node, operation.page.tree);
        match next {
            Next::Down(child) => operation.page.number = child,
            Next::Left => {
                let retired =
                    self.pool.owned.get(&operation.page).expect("a retired page has no copies");
                let retired = retired.contents.page.clone();
                return self.steer(|router, site| router.turn_left(site, retired, operation));
            }
            Next::Right { level, link } if operation.steps == ON_FOOT => {
                return self.steer(|router, site| router.walk_right(site, operation, level, link));
            }
            // A leaving node waits only for its answers, and may be gone when a release comes back.
            Next::Right { level, link }
                if operation.steps >= MAX_STEPS
                    && (operation.ticket != Ticket::NONE
                        || self.site.homes.is_staying(origin)
                        || planted!(release_returned_to_leaver)) =>
            {
                let returned =
                    Message::Returned { operation: Box::new(operation), level, reached: link };
                return self.site.outbox.send(origin, returned);
            }
            Next::Right { level, mut link } => {
                // This node has probably made the split, and knows of any that followed.
                let position = operation.action.position().expect("it has stepped by its key");
                if let Ok((start, page)) = self.router.routes.find(tree, level, position)
                    && *start > *link.start
                {
                    link = Link { start: start.into(), page };
                }
                operation.steps = operation.steps.saturating_add(1);
                operation.page.number = link.page;
                self.site.outbox.send(origin, Message::Hint { tree, level, link });
            }
        }
        self.dispatch(operation);
    }

    pub(crate) fn handle_route(&mut self, id: PageId, copy: Option<Box<Page>>) {
        let waiting = self.router.routes.fetching.remove(&id).unwrap_or_default();
        let Some(copy) = copy else {
            return waiting.into_iter().for_each(|(operation, _)| self.site.refuse(operation));
        };
        self.router.routes.insert(id, *copy, self.site.now);
        for (operation, reached) in waiting {
            self.steer(|router, site| router.route(site, operation, reached));
        }
    }

    /// [`PageCache::handle_message`], for an operation.
    #[inline]
    pub fn handle_operation(&mut self, operation: Operation) {
        self.dispatch(operation);
        self.deliver_own_messages();
    }

    /// Whether an answer that has come would be the next [`Event`]. If so it is noted, and the caller is to handle it.
    #[inline]
    pub fn may_skip_queue(&mut self, from: Incarnation, answer: &Answer) -> bool {
        let outbox = &self.site.outbox;
        let may_skip = answer.transaction != 0 && outbox.events.is_empty() && outbox.own.is_empty();
        if may_skip {
            self.note_owner(from, answer);
        }
        may_skip
    }

    fn note_owner(&mut self, from: Incarnation, answer: &Answer) {
        if self.site.is_open
            && from != self.site.me
            && (!matches!(answer.outcome, Outcome::Installed)
                || self.site.waivers.covers(answer.page.tree))
        {
            let is_away = from != self.site.homes.of(answer.page);
            self.site.owner_hints.note(answer.page, is_away.then_some(from));
        }
    }

    pub(crate) fn handle_answer(&mut self, from: Incarnation, answer: Answer) {
        self.note_owner(from, &answer);
        match answer.transaction {
            0 => self.handle_writer_state(answer),
            _ => self.site.outbox.events.push_back(Event::Answer { from, answer }),
        }
    }

    pub(crate) fn dispatch_all(&mut self, operations: impl IntoIterator<Item = Operation>) {
        operations.into_iter().for_each(|operation| self.dispatch(operation));
    }

    /// Asks the router, and sends off what that returns.
    #[inline]
    pub(crate) fn steer(&mut self, ask: impl FnOnce(&mut Router, &mut Site) -> Option<Operation>) {
        if let Some(operation) = ask(&mut self.router, &mut self.site) {
            self.send_off(operation, None);
        }
    }

    /// Starts the walk to the leaf that lies `fraction` of the way through the tree.
    pub fn sample(
        &mut self,
        transaction: TransactionId,
        ticket: Ticket,
        tree: TreeId,
        fraction: f64,
    ) {
        let walk = self
            .site
            .errand(PageId { tree, number: ROOT }, Action::Sample { fraction, leaves: 1.0 });
        self.send_off(Operation { transaction, ticket, ..walk }, None);
        self.deliver_own_messages();
    }

    pub(crate) fn handle_surveyed(&mut self, tree: TreeId, links: &[Link], next: Option<Link>) {
        let start = PageId { tree, number: links[0].page };
        let waiting = self.router.routes.surveying.remove(&start).expect("this node asked for it");
        let level = waiting[0].action.level();
        for link in links {
            self.steer(|router, site| router.add_link(site, tree, level, link.clone()));
        }
        let (parent, mut beyond) = (Inner::new(level + 1, links), Vec::new());
        for mut operation in waiting {
            if let Some(next) = next.as_ref().filter(|_| operation.position() == Position::End) {
                // A tail can grow faster than a survey walks, so try fresh routes first.
                self.steer(|router, site| {
                    router.handle_returned(site, operation, level, next.clone())
                });
            } else if next.as_ref().is_some_and(|next| operation.position().reaches(&next.start)) {
                beyond.push(operation);
            } else {
                operation.page.number = parent.link(parent.index_for(operation.position())).1;
                self.send_off(operation, None);
            }
        }
        match next {
            Some(next) if beyond.len() > FEW_OPERATIONS => {
                self.steer(|router, site| router.await_survey(site, next, beyond))
            }
            Some(next) => {
                for operation in beyond {
                    self.steer(|router, site| {
                        router.handle_returned(site, operation, level, next.clone())
                    });
                }
            }
            None => {}
        }
    }

    /// Prepares for operations that are about to be handled.
    pub(crate) fn warm<'a>(&self, operations: impl Iterator<Item = &'a Operation>) {
        self.warm_keys(operations.filter_map(|it| Some((it.page, it.key()?))));
    }

    pub fn warm_keys<'a>(&self, keys: impl Iterator<Item = (PageId, &'a [u8])>) {
        self.pool.warm_pages(keys.map(|(page, key)| (page, Some(key))));
    }

    /// Prepares for an answer from that page, or an operation that is sent there.
    #[inline]
    pub fn warm_home(&self, page: PageId) {
        self.site.homes.prefetch(page);
    }
}

enum Next {
    Right {
        level: u8,
        link: Link,
    },
    /// The root has grown a level since the operation was routed to it.
    Down(u64),
    /// The page is retired.
    Left,
}

/// Where an action must go if `page` is not the one.
#[inline]
fn next_page(page: &Page, action: &Action) -> Option<Next> {
    let position = action.position()?;
    if page.retired().is_some() {
        return Some(Next::Left);
    }
    if let Some(link) = page.step_right(position) {
        return Some(Next::Right { level: page.level(), link });
    }
    let inner = page.inner().filter(|inner| inner.level() > action.level())?;
    Some(Next::Down(inner.link(inner.index_for(position)).1))
}
