//! Crossing a stretch of pages that no inner page links to, and mending it.
//!
//! A node that dies during a bulk load may take thousands of new links with it. If each operation
//! of the replay walked past them by itself, the cost would be operations times pages. So those
//! that fresh routes can't help wait at their own node, while one survey does the walking.
//!
//! In a tree that grows fast, links are also missing just because they are on their way. Each step
//! may be a hop, so a survey for few operations is short, and they try fresh routes after it.

use tidepool_base::{Key, PageId, TreeId};
use tidepool_btree::{Inner, Link, Position};

use crate::{Action, Message, Operation, PageCache};

const MAX_LINKS_PER_SURVEY: usize = 256;
const LINKS_PER_OPERATION: usize = 4;
const FEW_OPERATIONS: usize = 8;

impl PageCache {
    /// For operations of one tree and level that belong at `start` or to its right.
    pub(crate) fn await_survey(&mut self, start: Link, operations: Vec<Operation>) {
        let Some(first) = operations.first() else { return };
        let page = PageId { number: start.page, ..first.page };
        let until = operations.iter().try_fold(&start.start[..], |furthest, operation| {
            match position(operation) {
                Position::At(key) | Position::Before(key) => Some(furthest.max(key)),
                Position::End => None,
            }
        });
        let most_links = MAX_LINKS_PER_SURVEY.min(LINKS_PER_OPERATION * operations.len());
        let survey = Action::Survey { until: until.map(Key::from), links: vec![start], most_links };
        let waiting = self.routes.surveying.entry(page).or_default();
        let is_under_way = !waiting.is_empty();
        waiting.extend(operations);
        if !is_under_way {
            self.send_off(self.errand(page, survey), None);
        }
    }

    /// One step of a survey, on the owned page at `index`.
    pub(crate) fn survey(&mut self, index: usize, mut operation: Operation) {
        let Action::Survey { until, links, most_links } = &mut operation.action else {
            unreachable!()
        };
        let page = &self.cache.owned[index].contents.page;
        // The right link of a retired page may lead along any number of others.
        let next = page.step_right(Position::End).filter(|_| page.retired().is_none());
        let is_needed = |next: &Link| until.as_ref().is_none_or(|until| next.start <= *until);
        match next {
            Some(next) if is_needed(&next) && links.len() < *most_links => {
                operation.page.number = next.page;
                links.push(next);
                self.outbox.send(self.me, Message::Operation(operation));
            }
            next => {
                let (tree, links) = (operation.page.tree, std::mem::take(links));
                self.outbox
                    .send(operation.transaction.node, Message::Surveyed { tree, links, next });
            }
        }
    }

    pub(crate) fn handle_surveyed(&mut self, tree: TreeId, links: &[Link], next: Option<Link>) {
        let start = PageId { tree, number: links[0].page };
        let waiting = self.routes.surveying.remove(&start).expect("this node asked for it");
        let level = waiting[0].action.level();
        links.iter().for_each(|link| self.add_link(tree, level, link.clone()));
        let (parent, mut beyond) = (Inner::new(level + 1, links), Vec::new());
        for mut operation in waiting {
            if let Some(next) = next.as_ref().filter(|_| position(&operation) == Position::End) {
                // A tail can grow faster than a survey walks, so try fresh routes first.
                self.handle_returned(operation, level, next.clone());
            } else if next.as_ref().is_some_and(|next| position(&operation).reaches(&next.start)) {
                beyond.push(operation);
            } else {
                operation.page.number = parent.link(parent.index_for(position(&operation))).1;
                self.send_off(operation, None);
            }
        }
        match next {
            Some(next) if beyond.len() > FEW_OPERATIONS => self.await_survey(next, beyond),
            Some(next) => {
                beyond.into_iter().for_each(|it| self.handle_returned(it, level, next.clone()));
            }
            None => {}
        }
    }
}

fn position(operation: &Operation) -> Position<'_> {
    operation.action.position().expect("only keyed operations are routed")
}
