//! Crossing a stretch of pages that no inner page links to, and mending it.
//!
//! A node that dies during a bulk load may take thousands of new links with it. If each operation
//! of the replay walked past them by itself, the cost would be operations times pages. So those
//! that fresh routes can't help wait at their own node, while one survey does the walking.
//!
//! In a tree that grows fast, links are also missing just because they are on their way. Each step
//! may be a hop, so a survey for few operations is short, and they try fresh routes after it.

use tidepool_btree::{Link, Page, Position};

use crate::message::{Action, Message, Operation};
use crate::outbox::Outbox;

/// One step of a survey, on an owned page.
pub fn survey(outbox: &mut Outbox, page: &Page, mut operation: Operation) {
    let Action::Survey { until, links, most_links } = &mut operation.action else { unreachable!() };
    // The right link of a retired page may lead along any number of others.
    let next = page.step_right(Position::End).filter(|_| page.retired().is_none());
    let is_needed = |next: &Link| until.as_ref().is_none_or(|until| next.start <= *until);
    match next {
        Some(next) if is_needed(&next) && links.len() < *most_links => {
            operation.page.number = next.page;
            links.push(next);
            outbox.requeue(operation);
        }
        next => {
            let (tree, links) = (operation.page.tree, std::mem::take(links));
            outbox.send(operation.transaction.node, Message::Surveyed { tree, links, next });
        }
    }
}
