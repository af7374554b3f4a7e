//! The transactions that the sequencer has let pass lately, each with its offers that are in the log.
//!
//! A shard's come nearly in the order of their numbers, and followers ask about the newest. So a sorted list for each
//! shard is used only at its end, which stays in the processor's cache. One large hash table would miss on every use.

use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use tidepool_base::{Incarnation, TransactionId};
use tidepool_cache::Ticket;

type Offers = SmallVec<[Ticket; 2]>;

#[derive(Default)]
pub struct Passed(FxHashMap<Incarnation, Vec<(u64, Offers)>>);

impl Passed {
    pub fn get(&self, transaction: TransactionId) -> Option<&Offers> {
        let list = self.0.get(&transaction.node)?;
        Some(&list[search_from_end(list, transaction.number).ok()?].1)
    }

    pub fn insert(&mut self, TransactionId { node, number }: TransactionId, offers: Offers) {
        let list = self.0.entry(node).or_default();
        match search_from_end(list, number) {
            Ok(index) => list[index].1 = offers,
            Err(index) => list.insert(index, (number, offers)),
        }
    }

    /// Keeps the memory of the lists that were used.
    pub fn clear(&mut self) {
        self.0.retain(|_, list| !list.is_empty());
        self.0.values_mut().for_each(Vec::clear);
    }
}

/// An exponential search.
fn search_from_end(list: &[(u64, Offers)], number: u64) -> Result<usize, usize> {
    let mut starts = (0..usize::BITS).map(|power| list.len().saturating_sub(1 << power));
    let start = starts.find(|&start| start == 0 || list[start].0 <= number).unwrap_or(0);
    let found = list[start..].binary_search_by_key(&number, |(number, _)| *number);
    found.map(|index| start + index).map_err(|index| start + index)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_is_a_map_whatever_the_order() {
        let (mut passed, mut model) = (Passed::default(), FxHashMap::default());
        let id = |number: u64| TransactionId { node: Incarnation(number as u32 % 3), number };
        for step in 0..600 {
            if step % 250 == 249 {
                passed.clear();
                model.clear();
            }
            let (transaction, offers) =
                (id(step * step % 211), Offers::from_elem(Ticket::NONE, step as usize % 4));
            passed.insert(transaction, offers.clone());
            model.insert(transaction, offers);
            assert!((0..220).map(id).all(|it| passed.get(it) == model.get(&it)));
        }
    }
}
