//! [`Dealer`]: the leader cuts a scan's ranges into runs of leaves, and deals them out.
//!
//! A run goes to the worker at its home, where its pages most likely are. Deals shrink toward the end, and a worker
//! that has run out takes from the one with most left.
//!
//! **Invariant:** each key of the ranges is in exactly one span, and a span is dealt once.

use std::collections::{BTreeMap, VecDeque};

use serde::{Deserialize, Serialize};
use tidepool_base::{Incarnation, KeyRange, TreeId};
use tidepool_txn::{Span, Transaction};
use tidepool_types::Result;

use super::office::Letter;

/// No more of a scan is cut while so many leaves wait.
const STOCK_LEAVES: usize = 1 << 16;
const MAX_SPANS_PER_CUT: usize = 512;
const LEAST_DEAL_LEAVES: usize = 48;
const MOST_DEAL_LEAVES: usize = 1024;
/// A scan with no more for each worker is dealt all at once.
const SHORT_SCAN_LEAVES: usize = 128;

#[derive(Serialize, Deserialize)]
pub(super) struct Want {
    pub scan: u32,
    /// The first time.
    pub all: Option<(TreeId, Vec<KeyRange>)>,
}

pub(super) struct Dealer {
    /// Of each worker.
    shards: Vec<Incarnation>,
    stocks: BTreeMap<u32, Stock>,
}

/// What is left of one scan.
struct Stock {
    uncut: VecDeque<Span>,
    piles: Vec<Pile>,
    /// Also those that have been dealt.
    cut_leaves: usize,
}

/// One worker's runs.
#[derive(Clone, Default)]
struct Pile {
    runs: VecDeque<Span>,
    leaves: usize,
}

impl Dealer {
    pub fn new(shards: &[Incarnation]) -> Dealer {
        Dealer { shards: shards.to_vec(), stocks: BTreeMap::new() }
    }

    pub async fn serve(
        &mut self,
        transaction: &Transaction,
        mut wants: Vec<(usize, Want)>,
        post: impl Fn(usize, Letter),
    ) -> Result<()> {
        for (_, Want { scan, all }) in &mut wants {
            let Some((tree, ranges)) = all.take() else { continue };
            let ranges = ranges.into_iter().filter(|range| !range.is_empty());
            self.stocks.entry(*scan).or_insert_with(|| Stock {
                uncut: ranges.map(|range| Span::uncut(tree, range)).collect(),
                piles: vec![Pile::default(); self.shards.len()],
                cut_leaves: 0,
            });
        }
        while self.cut_more(transaction).await? {}
        for (worker, Want { scan, .. }) in wants {
            let (ranges, is_last) = self.stocks.get_mut(&scan).expect("it was named").deal(worker);
            post(worker, Letter::Deal { scan, ranges, is_last });
        }
        Ok(())
    }

    /// One level further, for all scans that are short of runs. Returns whether any was.
    async fn cut_more(&mut self, transaction: &Transaction) -> Result<bool> {
        let (mut spans, mut scans) = (Vec::new(), Vec::new());
        for (&scan, stock) in self.stocks.iter_mut().filter(|it| !it.1.uncut.is_empty()) {
            if stock.leaves() < STOCK_LEAVES {
                let count = stock.uncut.len().min(MAX_SPANS_PER_CUT - spans.len());
                spans.extend(stock.uncut.drain(..count));
                scans.resize(spans.len(), scan);
            }
        }
        if spans.is_empty() {
            return Ok(false);
        }
        let mut inner = Vec::new();
        for (scan, pieces) in scans.into_iter().zip(transaction.cut(spans).await?) {
            let stock = self.stocks.get_mut(&scan).expect("none is removed");
            for piece in pieces {
                match piece.inner {
                    Some(_) => inner.push((scan, piece)),
                    None => stock.pile_up(piece, &self.shards),
                }
            }
            transaction.breathe().await?;
        }
        for (scan, piece) in inner.into_iter().rev() {
            self.stocks.get_mut(&scan).expect("none is removed").uncut.push_front(piece);
        }
        Ok(true)
    }
}

impl Stock {
    fn leaves(&self) -> usize {
        self.piles.iter().map(|pile| pile.leaves).sum()
    }

    fn pile_up(&mut self, run: Span, shards: &[Incarnation]) {
        let piles = self.piles.iter_mut().zip(shards);
        let best = piles.min_by_key(|(pile, shard)| (**shard != run.home, pile.leaves));
        let (pile, _) = best.expect("a team has workers");
        pile.leaves += run.leaves as usize;
        self.cut_leaves += run.leaves as usize;
        pile.runs.push_back(run);
    }

    /// With whether the worker need not ask again.
    fn deal(&mut self, worker: usize) -> (Vec<KeyRange>, bool) {
        let is_short =
            self.uncut.is_empty() && self.cut_leaves <= SHORT_SCAN_LEAVES * self.piles.len();
        let is_own = is_short || self.piles[worker].leaves > 0;
        let pile = match is_own {
            true => &mut self.piles[worker],
            false => self.piles.iter_mut().max_by_key(|it| it.leaves).expect("a team has workers"),
        };
        let kept = pile.leaves.saturating_sub(match is_short {
            true => pile.leaves,
            false => (pile.leaves / 3).clamp(LEAST_DEAL_LEAVES, MOST_DEAL_LEAVES),
        });
        let mut ranges = Vec::new();
        while pile.leaves > kept
            && let Some(run) = pile.runs.pop_front()
        {
            pile.leaves -= run.leaves as usize;
            ranges.push(run.range);
        }
        ranges.sort_by(|left, right| left.start.cmp(&right.start));
        (ranges, is_short || self.uncut.is_empty() && self.leaves() == 0)
    }
}

/// Up to so many ranges of about as many leaves each, which follow each other and have all keys of `range`.
pub async fn cut(
    transaction: &Transaction,
    tree: TreeId,
    range: KeyRange,
    parts: usize,
) -> Result<Vec<KeyRange>> {
    const SPANS_PER_PART: usize = 16;
    if range.is_empty() {
        return Ok(Vec::new());
    }
    let mut spans = vec![Span::uncut(tree, range)];
    while spans.len() < SPANS_PER_PART * parts && spans.iter().any(|it| it.inner.is_some()) {
        let inner = spans.extract_if(.., |it| it.inner.is_some()).collect();
        spans.extend(transaction.cut(inner).await?.into_iter().flatten());
    }
    spans.sort_by(|left, right| left.range.start.cmp(&right.range.start));
    let total: usize = spans.iter().map(|it| it.leaves as usize).sum();
    let (mut ranges, mut before) = (Vec::<KeyRange>::new(), 0);
    for span in spans {
        let is_full = before * parts >= total * ranges.len();
        before += span.leaves as usize;
        match ranges.last_mut().filter(|_| !is_full) {
            Some(last) => last.end = span.range.end,
            None => ranges.push(span.range),
        }
    }
    Ok(ranges)
}
