//! Cutting a range of keys at the bounds of pages, so that workers can each read the leaves that they are home to.
//!
//! The owner of each inner page does that. Routes won't do, since they may take a thousand new leaves for one.

use tidepool_base::{Key, KeyRange, PageId, TransactionId, TreeId};
use tidepool_btree::{Page, Position, ROOT};
use tidepool_protocol::Span;

use crate::PageCache;
use crate::directory::Homes;
use crate::message::{Action, Operation, Ticket};

const MAX_LEAVES_PER_SPAN: u32 = 32;

impl PageCache {
    pub fn cut(&mut self, transaction: TransactionId, ticket: Ticket, span: &Span) {
        let number = span.inner.filter(|it| *it != Span::WHOLE_TREE).unwrap_or(ROOT);
        let action = Action::Cut { range: span.range.clone() };
        let errand = self.site.errand(PageId { tree: span.tree, number }, action);
        self.send_off(Operation { transaction, ticket, ..errand }, None);
        self.deliver_own_messages();
    }
}

/// Each span starts where the last has ended, so they have all the keys whatever the page says.
pub fn spans_of(page: &Page, tree: TreeId, range: &KeyRange, homes: &Homes) -> Vec<Span> {
    let whole = Span { tree, range: range.clone(), inner: None, home: <_>::default(), leaves: 1 };
    let Some(inner) = page.inner() else { return vec![whole] };
    if let Some(right) = page.step_right(Position::At(&range.start)) {
        return vec![Span { inner: Some(right.page), ..whole }];
    }
    let mut spans = Vec::<Span>::new();
    let mut add = |start: &[u8], number, is_leaf: bool| {
        let home = homes.of(PageId { tree, number });
        let start = match spans.last_mut() {
            None => range.start.clone(),
            Some(last) if *start <= *last.range.start => return,
            Some(last) if is_leaf && last.home == home && last.leaves < MAX_LEAVES_PER_SPAN => {
                return last.leaves += 1;
            }
            Some(last) => last.range.end.insert(Key::from(start)).clone(),
        };
        let range = KeyRange { start, end: range.end.clone() };
        spans.push(Span { tree, range, inner: (!is_leaf).then_some(number), home, leaves: 1 });
    };
    let first = inner.index_for(Position::At(&range.start));
    for (start, child) in (first..inner.link_count())
        .take_while(|&index| index == first || range.contains(inner.link(index).0))
        .map(|index| inner.link(index))
    {
        add(start, child, inner.level() == 1);
    }
    if let Some((end, right)) = page.range.end.as_ref().zip(page.right)
        && range.contains(end)
    {
        add(end, right, false);
    }
    spans
}
