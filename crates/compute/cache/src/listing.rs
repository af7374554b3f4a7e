//! Telling new homes of their pages while the cluster is open.
//!
//! An owner of many pages does not list them behind a barrier. It only tells each home in which buckets it may *owe* an
//! entry, which takes as long for any cache, and lists the pages afterwards. Until it has finished, a home that knows
//! nothing of a page in such a bucket *searches* for it: it asks those owners, and loads the page only if none has it.
//!
//! **Invariant.** A page that is owned elsewhere has an entry at its home, or its owner owes that home its bucket. A move
//! or an eviction goes by way of the home, so once each such owner has answered a search, the home knows all of that page.

use std::collections::BTreeMap;
use std::ops::Range;

use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};
use tidepool_base::{Incarnation, PageId, mark, planted};

use crate::directory::{BUCKETS, Bucket, Homes};
use crate::message::{Message, Operation};
use crate::page_cache::PageCache;
use crate::site::Site;

/// All but `Pages` count only in their own epoch.
#[derive(Debug, Serialize, Deserialize)]
pub enum ListingMessage {
    /// Some of the sender's pages whose home is the receiver.
    Pages(Vec<PageId>),
    /// Before the epoch opens: the sender may have more in these buckets, which are in order.
    Owing(Vec<Bucket>),
    /// It has listed them all, and need answer no search.
    Finished,
    Search(PageId),
    /// If the sender has the page, it has just said so.
    Searched(PageId),
}

/// A pass over an `IndexMap`, a few entries at a time. It goes down from the end, so removals make it miss none.
#[derive(Default)]
pub struct Sweep {
    left: usize,
}

impl Sweep {
    pub fn of(entries: usize) -> Sweep {
        Sweep { left: entries }
    }

    pub fn is_over(&self) -> bool {
        self.left == 0
    }

    /// The next indexes, of a map that now has so many `entries`.
    pub fn step(&mut self, entries: usize, most: usize) -> std::iter::Rev<Range<usize>> {
        let end = self.left.min(entries);
        self.left = end.saturating_sub(most);
        (self.left..end).rev()
    }
}

/// How many pages a shard owns in each bucket.
pub struct Census(Vec<u16>);

impl Default for Census {
    fn default() -> Census {
        Census(vec![0; BUCKETS])
    }
}

impl Census {
    #[inline]
    pub fn add(&mut self, page: PageId) {
        self.0[Bucket::of(page).index()] += 1;
    }

    #[inline]
    pub fn remove(&mut self, page: PageId) {
        self.0[Bucket::of(page).index()] -= 1;
    }

    fn inhabited(&self) -> impl Iterator<Item = Bucket> {
        Bucket::all().zip(&self.0).filter(|(_, count)| **count > 0).map(|(bucket, _)| bucket)
    }
}

#[derive(Default)]
struct Search {
    owing: Vec<Incarnation>,
    waiting: Vec<Operation>,
}

#[derive(Default)]
pub struct Listing {
    /// For each bucket, whether its home may not know of some page here. Empty if none is so. It outlasts an epoch.
    is_owed: Vec<bool>,
    sweep: Sweep,
    creditors: Vec<Incarnation>,
    /// The owners that owe this home, each with the buckets.
    debtors: BTreeMap<Incarnation, Vec<Bucket>>,
    searches: BTreeMap<PageId, Search>,
    searched: FxHashSet<PageId>,
}

impl Listing {
    pub fn is_under_way(&self) -> bool {
        !self.creditors.is_empty()
    }

    fn owes(&self, page: PageId) -> bool {
        self.is_owed.get(Bucket::of(page).index()) == Some(&true)
    }

    fn debtors_for(&self, page: PageId) -> impl Iterator<Item = Incarnation> {
        let owes = move |buckets: &[Bucket]| buckets.binary_search(&Bucket::of(page)).is_ok();
        self.debtors.iter().filter(move |(_, buckets)| owes(buckets)).map(|(&owner, _)| owner)
    }

    /// All is said again in the new epoch. Returns the operations that waited for a search.
    pub fn enter_epoch(&mut self) -> impl Iterator<Item = Operation> + use<> {
        mark!(listing_meets_epoch, self.is_under_way());
        let Listing { is_owed, searches, .. } = std::mem::take(self);
        if !planted!(unfinished_list_forgotten) {
            self.is_owed = is_owed;
        }
        searches.into_values().flat_map(|search| search.waiting)
    }
}

impl Site {
    pub fn list(&mut self, pages: impl IntoIterator<Item = PageId>) {
        let mut by_home = BTreeMap::<_, Vec<_>>::new();
        pages
            .into_iter()
            .for_each(|page| by_home.entry(self.homes.of(page)).or_default().push(page));
        for (home, pages) in by_home.into_iter().filter(|(home, _)| *home != self.me) {
            self.outbox.send(home, Message::Listing(ListingMessage::Pages(pages)));
        }
    }

    /// For a page that leaves the pool for a while, and so may miss the sweep.
    pub fn list_if_owed(&mut self, page: PageId) {
        if self.listing.owes(page) && !planted!(retiring_page_not_listed) {
            self.list([page]);
        }
    }

    /// Comes before a message by which an owner gives a page up.
    #[inline]
    pub fn enter_if_owed(&mut self, page: PageId, owner: Incarnation) {
        let buckets = self.listing.debtors.get(&owner);
        if buckets.is_some_and(|it| it.binary_search(&Bucket::of(page)).is_ok())
            && self.homes.of(page) == self.me
        {
            self.directory.confirm(page, owner);
        }
    }

    /// For an operation on a page of this home that has no entry. Gives it back if no one owns the page.
    #[inline]
    pub fn search_unless_sure(&mut self, operation: Operation) -> Option<Operation> {
        let (listing, page) = (&mut self.listing, operation.page);
        if listing.debtors_for(page).next().is_none()
            || listing.searched.contains(&page)
            || planted!(unlisted_page_is_loaded)
        {
            return Some(operation);
        }
        if !listing.searches.contains_key(&page) {
            mark!(home_searches_for_page);
            let owing = Vec::from_iter(listing.debtors_for(page));
            for &owner in &owing {
                self.outbox.send(owner, Message::Listing(ListingMessage::Search(page)));
            }
            listing.searches.insert(page, Search { owing, waiting: Vec::new() });
        }
        listing.searches.get_mut(&page).expect("it has begun").waiting.push(operation);
        None
    }
}

impl PageCache {
    /// Lists the pages whose homes differ from the `listed` ones, or all. If it has more pages than one step looks at, it owes them.
    pub(crate) fn begin_listing(&mut self, listed: Option<&Homes>) {
        let at_once = self.site.config.pages_per_sweep;
        let Site { homes, me, listing, outbox, .. } = &mut self.site;
        let was_owed = std::mem::take(&mut listing.is_owed);
        let mut by_node = BTreeMap::<_, Vec<_>>::new();
        for bucket in self.pool.census.inhabited() {
            let shards = homes.of_bucket(bucket);
            let has_moved = listed.is_none_or(|listed| listed.of_bucket(bucket) != shards);
            let is_own = shards == (*me..Incarnation(me.0 + 1));
            if !is_own && (has_moved || was_owed.get(bucket.index()) == Some(&true)) {
                listing.is_owed.resize(BUCKETS, false);
                listing.is_owed[bucket.index()] = true;
                by_node.entry((shards.start.0, shards.end.0)).or_default().push(bucket);
            }
        }
        if by_node.is_empty() {
            return;
        }
        listing.sweep = Sweep::of(self.pool.owned.len());
        if self.pool.owned.len() <= at_once {
            return self.continue_listing(at_once);
        }
        for ((first, end), buckets) in by_node {
            for home in (first..end).map(Incarnation).filter(|home| home != me) {
                listing.creditors.push(home);
                outbox.send(home, Message::Listing(ListingMessage::Owing(buckets.clone())));
            }
        }
    }

    pub(crate) fn continue_listing(&mut self, most: usize) {
        let listing = &mut self.site.listing;
        let pages = listing.sweep.step(self.pool.owned.len(), most);
        let pages = pages.map(|index| self.pool.id(index)).filter(|&page| listing.owes(page));
        let pages = Vec::from_iter(pages.filter(|page| !self.moves.is_asking(page)));
        self.site.list(pages);
        let Site { listing, outbox, .. } = &mut self.site;
        if listing.sweep.is_over() {
            listing.is_owed = Vec::new();
            for home in std::mem::take(&mut listing.creditors) {
                outbox.send(home, Message::Listing(ListingMessage::Finished));
            }
        }
    }

    pub(crate) fn handle_listing(&mut self, from: Incarnation, message: ListingMessage) {
        let listing = &mut self.site.listing;
        match message {
            ListingMessage::Pages(_) => unreachable!("it counts in any epoch"),
            ListingMessage::Owing(buckets) => _ = listing.debtors.insert(from, buckets),
            ListingMessage::Finished => {
                listing.debtors.remove(&from);
                for page in Vec::from_iter(listing.searches.keys().copied()) {
                    self.note_searched(page, from);
                }
                if self.site.listing.debtors.is_empty() {
                    self.site.listing.searched = FxHashSet::default();
                }
            }
            ListingMessage::Search(page) => {
                let has_page =
                    self.pool.owned.contains_key(&page) || self.pool.awaited.contains_key(&page);
                if has_page && !self.moves.is_asking(&page) {
                    self.site.list([page]);
                }
                // That spares the operation a second trip to a slow node.
                if let Some(index) = self.pool.owned.get_index_of(&page)
                    && self.site.is_open
                    && !self.site.is_staying
                {
                    self.moves.start_move(&mut self.site, &mut self.pool, index, from);
                }
                self.site.outbox.send(from, Message::Listing(ListingMessage::Searched(page)));
            }
            ListingMessage::Searched(page) => self.note_searched(page, from),
        }
    }

    fn note_searched(&mut self, page: PageId, owner: Incarnation) {
        let listing = &mut self.site.listing;
        let Some(search) = listing.searches.get_mut(&page) else { return };
        search.owing.retain(|&it| it != owner);
        if search.owing.is_empty() {
            listing.searched.insert(page);
            let search = listing.searches.remove(&page).expect("it was just found");
            self.dispatch_all(search.waiting);
        }
    }
}
