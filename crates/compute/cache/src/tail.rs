//! Splitting a busy tail before its rows come.
//!
//! With an ordered sequence, all nodes insert at the end of one tree. If the last leaf split only
//! when it was full, its owner would get every claim and every install of the cluster, and
//! everyone's routes would be wrong after each split.
//!
//! So a last leaf that many nodes fill quickly is cut into a *batch* of empty leaves, enough for a
//! fifth of a second. They go to their homes, and every node is told of them. The first, the
//! middle and the last of a batch stay with the node that made it. When rows reach the first, the *scout*, that
//! node cuts the next batch from the last. It measures the rows at the scout before, the *gauge*: they come out of
//! order, so a leaf that has just been reached looks sparser than it will be.
//!
//! All those steps are round trips. So on a slow network every time here is stretched, by how long a split takes.
//!
//! These are ordinary splits, at keys that no row has yet. So a wrong guess costs only time: a leaf
//! that overflows splits again, and one that stays empty is retired a second after the tail has stopped (`ahead.rs`).

use std::time::Duration;

use tidepool_base::{Key, Moment, PageId, Shortcut};
use tidepool_btree::{Link, Page, ROOT, Stride};

use crate::ahead::LeavesAhead;
use crate::config::Placement;
use crate::message::Message;
use crate::pool::Pool;
use crate::site::Site;
use crate::usage::WINDOW;

/// How long a batch should last. Making the next one must fit into this with time to spare.
const BATCH_TIME: Duration = Duration::from_millis(200);
/// A scout that has had no rows for this long will not get any.
const PATIENCE: Duration = Duration::from_secs(1);
/// Those two suit a split that takes up to this long.
const SPLIT_TIME: Duration = Duration::from_millis(20);
const MOST_STRETCH: f64 = 8.0;
/// A batch starts this small, and at most doubles once it has been used. So a wrong guess wastes
/// no more leaves than right ones have filled.
const LEAST_LEAVES: usize = 4;
/// Those that are left over when the rush ends are retired, and then crossed one by one.
const MOST_LEAVES: usize = 256;
/// Only a batch that is known to have gone too quickly grows beyond that. It is enough for a million rows a second.
const MOST_LEAVES_IN_A_RUSH: usize = 2048;
/// Whoever looks for the newest row passes all the empty leaves. More such scans than this, in the
/// time of one batch, cost more than the batch saves.
const MOST_SCANS: u16 = 64;
/// How many ordinary splits go by before the next try, after that and after a wrong guess.
const SPLITS_AFTER_SCANS: u16 = 4096;
const SPLITS_AFTER_MISS: u16 = 64;

/// The batches that this node has made and still watches.
#[derive(Default)]
pub struct Tails(Vec<Batch>);

struct Batch {
    scout: PageId,
    /// If rows are in the last leaf and none here, the keys have jumped, and the batch was wasted.
    middle: PageId,
    last: PageId,
    next: Plan,
    made: Moment,
    is_reached: bool,
}

/// What the next batch is to be.
#[derive(Clone, Copy)]
pub struct Plan {
    stride: Stride,
    leaves: usize,
    /// The last scout that rows have reached, and when they did.
    gauge: Option<(PageId, Moment)>,
    /// How many times [`SPLIT_TIME`] the last splits took, and at least one.
    stretch: f64,
}

/// The part of a split that lies ahead of the rows.
pub struct Ahead {
    pub keys: Vec<Key>,
    plan: Plan,
    began: Moment,
}

impl Tails {
    /// Whether the page should stay on this node.
    pub fn watches(&self, page: PageId) -> bool {
        self.0.iter().any(|batch| {
            [batch.scout, batch.middle, batch.last].contains(&page)
                || batch.next.gauge.is_some_and(|(gauge, _)| gauge == page)
        })
    }
}

impl Tails {
    /// For the page at `index`, which is about to split: where else to cut it, if it is a busy tail.
    pub fn look_ahead(&mut self, site: &Site, pool: &mut Pool, index: usize) -> Option<Ahead> {
        let id = pool.id(index);
        let ahead = self.plan_batch(site, pool, index);
        // Its scout stays here during the split, to be the next gauge.
        self.0.retain_mut(|batch| {
            batch.is_reached |= batch.last == id;
            batch.last != id || ahead.is_some()
        });
        ahead
    }

    fn plan_batch(&self, site: &Site, pool: &mut Pool, index: usize) -> Option<Ahead> {
        let id = pool.id(index);
        let batch = self.0.iter().find(|batch| batch.last == id);
        let has_rows = |id| pool.owned.get(&id).is_some_and(|it| it.contents.page.has_keys());
        let is_overtaken = has_rows(id);
        let was_missed = is_overtaken && batch.is_some_and(|it| !has_rows(it.middle));
        let is_rush = batch.is_some_and(|it| site.now - it.made < it.next.stretched(BATCH_TIME));
        let most_leaves = if is_rush { MOST_LEAVES_IN_A_RUSH } else { MOST_LEAVES };
        let plan = batch.map(|batch| batch.next);
        let contents = &mut pool.owned[index].contents;
        let (page, usage) = (&contents.page, &mut contents.usage);
        if usage.scans > MOST_SCANS && plan.is_some() {
            usage.splits_to_skip = SPLITS_AFTER_SCANS;
        } else if was_missed {
            usage.splits_to_skip = SPLITS_AFTER_MISS;
        }
        // A bulk load claims gaps, which must not be cut.
        let has_gaps = contents.locks.gap_starts().next().is_some();
        if usage.splits_to_skip > 0
            || has_gaps
            || id.number == ROOT
            || !Shortcut::SplitTails.is_on()
        {
            return None;
        }
        let plan = match plan {
            Some(plan) if is_overtaken => {
                Plan { leaves: most_leaves.clamp(plan.leaves, 2 * plan.leaves), ..plan }
            }
            Some(plan) => plan,
            None => {
                let rate = usage.writes_per_second(site.now);
                let is_shared = usage.is_shared_now() && site.config.placement != Placement::Pages;
                if !is_shared || rate < site.config.busy_tail_writes.into() {
                    return None;
                }
                let stride = page.stride(site.config.page_bytes)?;
                Plan { stride, leaves: LEAST_LEAVES, gauge: None, stretch: 1.0 }
            }
        };
        Some(Ahead { keys: page.keys_ahead(plan.stride, plan.leaves)?, plan, began: site.now })
    }

    /// The page `id` has been split into `pieces`, of which the last lie `ahead`.
    pub fn start_watching(
        &mut self,
        site: &mut Site,
        pool: &mut Pool,
        id: PageId,
        pieces: &[Link],
        ahead: Ahead,
    ) {
        let empty = &pieces[pieces.len() - ahead.keys.len()..];
        let page_of = |link: &Link| PageId { number: link.page, ..id };
        let next = ahead.plan.after_split(site.now - ahead.began);
        let windows = next.stretched(PATIENCE).div_duration_f64(WINDOW) as u8;
        for link in empty {
            pool.owned[&page_of(link)].contents.usage.windows_to_await_rows = windows;
        }
        let [scout, middle, last] =
            [0, empty.len() / 2, empty.len() - 1].map(|index| page_of(&empty[index]));
        self.0.retain(|batch| batch.last != id);
        self.0.push(Batch { scout, middle, last, next, made: site.now, is_reached: false });

        let end = pool.owned[&last].contents.page.range.end.clone();
        for &node in site.homes.staying() {
            let (links, end) = (pieces.to_vec(), end.clone());
            site.outbox.send(node, Message::SplitAhead { page: id, links, end });
        }
    }

    /// A step of upkeep: asks for the next batch wherever the rows have reached a scout.
    pub fn watch_tails(&mut self, site: &Site, pool: &mut Pool, ahead: &LeavesAhead) {
        let (now, mut due) = (site.now, Vec::new());
        self.0.retain_mut(|batch| {
            let owned = &pool.owned;
            let (Some(scout), Some(last)) =
                (owned.get(&batch.scout), owned.get_index_of(&batch.last))
            else {
                return false;
            };
            let scout = &scout.contents.page;
            if batch.is_reached || !scout.has_keys() {
                return now - batch.made < batch.next.stretched(PATIENCE)
                    || ahead.expects_rows(batch.last.tree, &owned[last].contents.page.range.start);
            }
            let Some(next) = batch.next.adjusted(site, pool, scout) else { return false };
            (batch.next, batch.is_reached) =
                (Plan { gauge: Some((batch.scout, now)), ..next }, true);
            due.push(last);
            true
        });
        due.into_iter().for_each(|last| pool.want_split(last));
    }
}

impl Plan {
    fn after_split(self, took: Duration) -> Plan {
        let stretch = took.div_duration_f64(SPLIT_TIME).max(self.stretch * 0.75);
        Plan { stretch: stretch.clamp(1.0, MOST_STRETCH), ..self }
    }

    fn stretched(&self, time: Duration) -> Duration {
        time.mul_f64(self.stretch)
    }

    /// For rows that have just reached `scout`. `None` if they have come so slowly that ordinary splits will do.
    fn adjusted(self, site: &Site, pool: &Pool, scout: &Page) -> Option<Plan> {
        let gauge = self.gauge.and_then(|(id, at)| Some((&pool.owned.get(&id)?.contents.page, at)));
        let (wanted, stride) = match gauge {
            Some((gauge, reached)) => {
                let passed = self.stride.leaves_between(&gauge.range.start, &scout.range.start);
                let measured = gauge.stride(site.config.page_bytes).unwrap_or(self.stride);
                let times = self.stretched(BATCH_TIME).div_duration_f64(site.now - reached);
                (passed * times, self.stride.toward(measured))
            }
            None => (f64::INFINITY, self.stride),
        };
        let (before, narrowing) = (self.leaves as f64, self.stride.ratio_to(stride));
        let leaves = (wanted.clamp(before / 2.0, before * 2.0) * narrowing) as usize;
        let leaves = leaves.clamp(LEAST_LEAVES, MOST_LEAVES_IN_A_RUSH);
        (wanted * narrowing >= LEAST_LEAVES as f64).then_some(Plan { stride, leaves, ..self })
    }
}
