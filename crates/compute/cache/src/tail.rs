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
use crate::contents::Contents;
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
/// But rows that have piled up at one leaf finish together, and their clients come back together. So a batch has room for
/// this many such piles.
const PILES_PER_BATCH: usize = 3;
/// Those that are left over when the rush ends are retired, and then crossed one by one.
const MOST_LEAVES: usize = 256;
/// Only a batch that is known to have gone too quickly grows beyond that. It is enough for a million rows a second.
const MOST_LEAVES_IN_A_RUSH: usize = 2048;
/// Whoever looks for the newest row passes all the empty leaves. More such scans than this, in the
/// time of one batch, cost more than the batch saves.
const MOST_SCANS: u16 = 64;
/// How many leaves ordinary splits make before the next try, after that and after two wrong guesses in a row. One alone is no
/// sign, since a sequence jumps at every epoch. To count splits would be wrong: a tail that falls behind makes fewer of them.
const LEAVES_AFTER_SCANS: u16 = 4096;
const LEAVES_AFTER_MISSES: u16 = 64;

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
    /// The keys have jumped over the batch before.
    follows_miss: bool,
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
        let is_overtaken = pool.owned[index].contents.page.has_keys();
        let is_used = |it: &Contents| it.page.has_keys() || it.locks.has_writers();
        let is_unused = |id| pool.owned.get(&id).is_none_or(|it| !is_used(&it.contents));
        let was_missed = is_overtaken && batch.is_some_and(|it| is_unused(it.middle));
        let is_rush = batch.is_some_and(|it| site.now - it.made < it.next.stretched(BATCH_TIME));
        let most_leaves = if is_rush { MOST_LEAVES_IN_A_RUSH } else { MOST_LEAVES };
        let plan = batch.map(|batch| batch.next);
        let contents = &mut pool.owned[index].contents;
        let usage = &mut contents.usage;
        if usage.scans > MOST_SCANS && plan.is_some() {
            usage.leaves_to_skip = LEAVES_AFTER_SCANS;
        } else if was_missed && plan.is_some_and(|it| it.follows_miss) {
            usage.leaves_to_skip = LEAVES_AFTER_MISSES;
        }
        // A bulk load claims gaps, which must not be cut.
        let has_gaps = contents.locks.gap_starts().next().is_some();
        if usage.leaves_to_skip > 0
            || has_gaps
            || id.number == ROOT
            || !Shortcut::SplitTails.is_on()
        {
            return None;
        }
        let is_shared = usage.is_shared_now() && site.config.placement != Placement::Pages;
        let is_busy = usage.writes_per_second(site.now) >= site.config.busy_tail_writes.into();
        if plan.is_none() && !(is_shared && is_busy) {
            return None;
        }
        let (page, pile) = (&contents.page, Pile::at(contents, site.config.page_bytes));
        let plan = match plan {
            Some(plan) if is_overtaken && !was_missed => {
                Plan { leaves: most_leaves.clamp(plan.leaves, 2 * plan.leaves), ..plan }
            }
            Some(plan) => plan,
            None => {
                let stride =
                    page.stride((site.config.page_bytes as f64 * pile.density) as usize)?;
                Plan {
                    stride,
                    leaves: LEAST_LEAVES,
                    gauge: None,
                    stretch: 1.0,
                    follows_miss: false,
                }
            }
        };
        let leaves = plan.leaves.max(MOST_LEAVES_IN_A_RUSH.min(PILES_PER_BATCH * pile.leaves));
        let plan = Plan { leaves, follows_miss: was_missed, ..plan };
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

/// What has gathered at a leaf. Keys that are only claimed so far count like its rows.
struct Pile {
    /// How many more leaves than one it will fill.
    leaves: usize,
    /// The share of the keys up to its last row that have their rows.
    density: f64,
}

impl Pile {
    fn at(Contents { page, locks, .. }: &Contents, page_bytes: usize) -> Pile {
        let (rows, last) = page.keys().fold((0, &[][..]), |(count, _), key| (count + 1, key));
        let claims = || {
            let is_new = |key: &&Key| page.leaf().is_some_and(|leaf| leaf.newest(key).0.is_none());
            locks.locked_keys().filter(is_new)
        };
        let (all, among_rows) =
            (claims().count(), claims().take_while(|key| ***key < *last).count());
        let bytes = page.size_bytes() * (rows + all) / rows.max(1);
        let density = rows as f64 / (rows + among_rows).max(1) as f64;
        Pile { leaves: (bytes / page_bytes).saturating_sub(1), density }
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
