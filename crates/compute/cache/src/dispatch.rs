//! Getting an operation to the owner of its page.
//!
//! Its own node picks the page from its routes, and sends it to the likely owner, which is the
//! page's home unless it has heard otherwise. Any other node that lacks the page passes it to the
//! home, and the home passes it to the owner or loads the page. An owner that finds the key past
//! the page's fence starts it again at the right neighbour.

use tidepool_base::{Incarnation, KeyRange, PageId, TransactionId, TreeId};
use tidepool_btree::{Body, Link, Page, Position, ROOT};

use crate::detour::ON_FOOT;
use crate::directory::Entry;
use crate::routes::{Missing, Waiting};
use crate::warming::{BATCH, Batch};
use crate::{
    Action, Answer, Event, Location, Message, Operation, Outcome, PageCache, Probe, Ticket,
};

/// After this many steps to the right, fresh routes are likely to be quicker.
const MAX_STEPS: u8 = 4;
/// Bounds the pause that a transaction of a million rows can cause, to a few milliseconds.
const MAX_STARTS_PER_BATCH: usize = 4096;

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
        let operation = operation(transaction, ticket, page, action);
        let (submitter, count) = &mut self.submitted;
        *count = if std::mem::replace(submitter, transaction.number) == transaction.number {
            *count + 1
        } else {
            1
        };
        let comes_in_crowds = match &operation.action {
            Action::Lock { want, .. } => want.is_brief,
            replayed => matches!(replayed, Action::Install { .. }),
        };
        match location {
            _ if *count > MAX_STARTS_PER_BATCH => self.backlog.push_back(operation),
            Some(location) => self.send_off(operation, Some(location.node)),
            None if matches!(operation.action, Action::LockFirst { .. }) => {
                self.seek_head(operation, None)
            }
            None if comes_in_crowds => self.claims.push_back(operation),
            None => self.route(operation, None),
        }
        self.deliver_own_messages();
    }

    /// Starts the claims of this batch, and some more of the operations that were submitted in too
    /// great a rush. By now their pages may have split many times, so they are routed afresh.
    pub(crate) fn work_off_backlog(&mut self) {
        self.submitted.1 = 0;
        self.claims.extend(self.backlog.drain(..self.backlog.len().min(MAX_STARTS_PER_BATCH)));
        if self.backlog.is_empty() {
            self.backlog.shrink_to(MAX_STARTS_PER_BATCH);
        }
        while !self.claims.is_empty() {
            let keyed =
                self.claims.iter().take(BATCH).map_while(|it| Some((it.page.tree, it.key()?)));
            let leaves = self.routes.find_leaves(&keyed.collect::<Batch<_>>());
            for (operation, leaf) in self.claims.iter_mut().zip(&leaves) {
                operation.page.number = leaf.unwrap_or(ROOT);
            }
            let is_likely_here = |it: &&Operation| self.homes.of(it.page) == self.me;
            if self.is_open {
                self.warm(self.claims.iter().take(leaves.len()).filter(is_likely_here));
            }
            for index in 0..leaves.len().max(1) {
                let operation = self.claims.pop_front().expect("it was counted");
                match leaves.get(index) {
                    Some(Some(_)) => self.send_off(operation, None),
                    _ => self.route(operation, None),
                }
            }
        }
    }

    pub fn has_backlog(&self) -> bool {
        !self.backlog.is_empty() || !self.claims.is_empty() || !self.programs.postponed.is_empty()
    }

    /// Answers a probe with "no".
    pub fn clear(&mut self, Probe { transaction, page, sight }: Probe) {
        self.send_off(operation(transaction, Ticket::NONE, page, Action::Clear { sight }), None);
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
        let (parts, missing) = self.routes.leaves(tree, range, reverse, most);
        missing.into_iter().for_each(|page| self.fetch_route(page, None));
        parts
    }

    fn fetch_route(&mut self, page: PageId, waiting: Option<Waiting>) {
        let is_under_way = self.routes.fetching.contains_key(&page);
        self.routes.fetching.entry(page).or_default().extend(waiting);
        if !is_under_way {
            self.send_off(self.errand(page, Action::FetchRoute), None);
        }
    }

    /// For a caller that has found the routes to `key` to be stale.
    pub fn doubt_routes(&mut self, tree: TreeId, key: &[u8]) {
        self.routes.doubt(tree, Position::At(key), self.now);
    }

    /// An operation of the cache's own, on behalf of no transaction.
    pub(crate) fn errand(&self, page: PageId, action: Action) -> Operation {
        operation(TransactionId { node: self.me, number: 0 }, Ticket::NONE, page, action)
    }

    /// Tells the tree about a page at `level`. If this is lost, some walk will repair it.
    pub(crate) fn add_link(&mut self, tree: TreeId, level: u8, link: Link) {
        self.routes.learn(tree, level, &link);
        let root = PageId { tree, number: ROOT };
        self.route(self.errand(root, Action::AddLink { level: level + 1, link }), None);
    }

    pub(crate) fn route(&mut self, mut operation: Operation, reached: Option<Link>) {
        let (tree, level) = (operation.page.tree, operation.action.level());
        let position = operation.action.position().expect("only keyed operations are routed");
        // It takes the copies to read several leaves at once.
        let is_scan = matches!(operation.action, Action::Scan { .. } | Action::Validate { .. });
        match (self.routes.find(tree, level, position), reached) {
            // The inner page's owner passes it on, which costs far less than a copy of the page
            // that would be dropped before its next use.
            (Err(Missing(page)), None)
                if !is_scan && self.routes.forgoes_copy(self.config.cache_bytes / 4) =>
            {
                operation.page = page;
            }
            (Err(Missing(page)), reached) => {
                return self.fetch_route(page, Some((operation, reached)));
            }
            (Ok((start, page)), Some(reached)) if matches!(operation.action, Action::Detour(_)) => {
                let found = Link { start: start.into(), page };
                return self.take_shortcut(operation, reached, found);
            }
            (Ok((start, _)), Some(reached)) if *start < *reached.start => {
                return self.await_survey(reached, vec![operation]);
            }
            (Ok((_, number)), _) => operation.page.number = number,
        }
        self.send_off(operation, None);
    }

    /// The first leg, on which a guess at the owner is allowed.
    pub(crate) fn send_off(&mut self, operation: Operation, guess: Option<Incarnation>) {
        let guess = guess.or_else(|| self.routes.likely_owner(operation.page));
        self.forward(operation, guess);
    }

    pub(crate) fn dispatch(&mut self, operation: Operation) {
        self.forward(operation, None);
    }

    fn forward(&mut self, mut operation: Operation, guess: Option<Incarnation>) {
        if !self.is_open {
            return self.held.push_back(operation);
        } else if self.dropped.has(operation.page.tree) {
            return self.refuse_dropped(operation);
        } else if self.programs.must_postpone(&operation.action) {
            return self.programs.postponed.push_back(operation);
        }
        let id = operation.page;
        if let Some(index) = self.cache.owned.get_index_of(&id) {
            return match next_page(&self.cache.owned[index].contents.page, &operation.action) {
                None => self.execute(index, operation),
                Some(next) => {
                    self.cache.owned[index].note_use();
                    self.step(operation, next)
                }
            };
        }
        if operation.action.only_reads()
            && let Some(copy) = self.cache.use_copy(id)
        {
            return match next_page(copy, &operation.action) {
                None => self.execute_on_copy(operation),
                Some(next) => self.step(operation, next),
            };
        }
        if let Some(waiting) = self.cache.awaited.get_mut(&id) {
            operation.waited_for_store = true;
            return waiting.push(operation);
        }
        let home = self.homes.of(id);
        if home != self.me {
            let guess = guess.filter(|&node| node != self.me && self.homes.is_staying(node));
            return self.outbox.send(guess.unwrap_or(home), Message::Operation(operation));
        }
        match self.directory.get_mut(id) {
            Some(Entry::Owner(owner)) => self.outbox.send(*owner, Message::Operation(operation)),
            Some(Entry::Moving(waiting)) => waiting.push(operation),
            None => self.load(operation),
        }
    }

    fn step(&mut self, mut operation: Operation, next: Next) {
        let (origin, tree) = (operation.transaction.node, operation.page.tree);
        match next {
            Next::Down(child) => operation.page.number = child,
            Next::Left => return self.turn_left(operation),
            Next::Right { level, link } if operation.steps == ON_FOOT => {
                return self.walk_right(operation, level, link);
            }
            // A leaving node waits only for its answers, and may be gone when a release comes back.
            Next::Right { level, link }
                if operation.steps >= MAX_STEPS
                    && (operation.ticket != Ticket::NONE || self.homes.is_staying(origin)) =>
            {
                let returned =
                    Message::Returned { operation: Box::new(operation), level, reached: link };
                return self.outbox.send(origin, returned);
            }
            Next::Right { level, mut link } => {
                // This node has probably made the split, and knows of any that followed.
                let position = operation.action.position().expect("it has stepped by its key");
                if let Ok((start, page)) = self.routes.find(tree, level, position)
                    && *start > *link.start
                {
                    link = Link { start: start.into(), page };
                }
                operation.steps = operation.steps.saturating_add(1);
                operation.page.number = link.page;
                self.outbox.send(origin, Message::Hint { tree, level, link });
            }
        }
        self.dispatch(operation);
    }

    pub(crate) fn handle_returned(&mut self, mut operation: Operation, level: u8, reached: Link) {
        operation.steps = 0;
        let tree = operation.page.tree;
        if level != operation.action.level() {
            // It was still above its level, so the page that it reached is no use to a route.
            operation.page.number = reached.page;
            return self.send_off(operation, None);
        }
        self.routes.doubt(tree, Position::At(&reached.start), self.now);
        self.route(operation, Some(reached));
    }

    pub(crate) fn handle_route(&mut self, id: PageId, copy: Option<Box<Page>>) {
        let waiting = self.routes.fetching.remove(&id).unwrap_or_default();
        let Some(copy) = copy else {
            return waiting.into_iter().for_each(|(operation, _)| self.refuse_dropped(operation));
        };
        self.routes.insert(id, *copy, self.now);
        for (operation, reached) in waiting {
            self.route(operation, reached);
        }
    }

    pub(crate) fn handle_answer(&mut self, from: Incarnation, answer: Answer) {
        if self.is_open && from != self.me && !matches!(answer.outcome, Outcome::Installed) {
            let is_away = from != self.homes.of(answer.page);
            self.routes.note_owner(answer.page, is_away.then_some(from));
        }
        self.outbox.events.push_back(Event::Answer { from, answer });
    }
}

fn operation(
    transaction: TransactionId,
    ticket: Ticket,
    page: PageId,
    action: Action,
) -> Operation {
    Operation { transaction, ticket, page, steps: 0, waited_for_store: false, action }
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
    if matches!(page.body, Body::Retired(_)) {
        return Some(Next::Left);
    }
    if let Some(link) = page.step_right(position) {
        return Some(Next::Right { level: page.level(), link });
    }
    let inner = page.inner().filter(|inner| inner.level() > action.level())?;
    Some(Next::Down(inner.link(inner.index_for(position)).1))
}
