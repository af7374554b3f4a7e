//! What a replica holds: an index over the payloads in its journal.

mod index;
mod log_sweep;
mod logs;
mod page_sweep;
mod pages;
mod section;

use std::collections::BTreeSet;
use std::sync::Arc;

use tidepool_base::storage::PageVersion;
use tidepool_base::{Incarnation, PageId, StoreId, TreeId};
use tidepool_store_client::protocol::{Request, Response};
use tidepool_store_client::{Lane, Slice, StoreMap};

use self::log_sweep::LogSweep;
use self::page_sweep::PageSweep;
use crate::journal::{Journal, Location, Position};
use crate::peer::{Answer, Body, Question};
use crate::record::Record;
use crate::{Config, FileId};

pub(crate) fn for_lane(lane: Lane, config: &Config) -> Box<dyn Contents> {
    match lane {
        Lane::Log => Box::new(logs::Logs::default()),
        Lane::Page => Box::new(pages::Pages::new(config)),
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Purpose {
    #[default]
    Compare,
    /// The same after a stop. It starts with what the peer has written lately.
    Resume,
    /// What the peer has lost may be what this replica has forgotten, so it counts as lost here
    /// too.
    Recover,
}

/// Fetching all of one slice that a peer held at the start and this replica lacks.
pub(crate) struct Sweep(SweepOf);

enum SweepOf {
    Logs(LogSweep),
    Pages(PageSweep),
}

impl Sweep {
    pub fn new(lane: Lane, slice: Slice, purpose: Purpose) -> Sweep {
        Sweep(match lane {
            Lane::Log => SweepOf::Logs(LogSweep::new(purpose == Purpose::Recover)),
            Lane::Page => SweepOf::Pages(PageSweep::new(slice, purpose)),
        })
    }

    pub fn percent(&self) -> u8 {
        match &self.0 {
            SweepOf::Logs(sweep) => sweep.percent(),
            SweepOf::Pages(sweep) => sweep.percent(),
        }
    }
}

/// The slices of a lane in which a store has any role.
#[derive(Default)]
pub(crate) struct Holdings {
    map: Arc<StoreMap>,
    kept: Vec<bool>,
}

impl Holdings {
    pub fn of(store: StoreId, lane: Lane, map: &Arc<StoreMap>) -> Holdings {
        let kept = map.placements(lane).iter().map(|it| it.role_of(store).is_some());
        Holdings { kept: kept.collect(), map: map.clone() }
    }

    /// Without a map it keeps everything. `slice` may be a half of one that the map has.
    fn keeps(&self, slice: Slice) -> bool {
        self.kept.is_empty() || self.kept[slice % self.kept.len()]
    }

    fn keeps_all(&self) -> bool {
        !self.kept.contains(&false)
    }

    fn lacks_some_of(&self, earlier: &Holdings) -> bool {
        (0..self.kept.len()).any(|slice| earlier.keeps(slice) && !self.keeps(slice))
    }
}

/// How far a pass over all contents has come. It starts at the default.
#[derive(Clone, Copy, Default)]
pub(crate) struct Cursor(u64, u64);

impl Cursor {
    fn at(page: PageId) -> Cursor {
        Cursor(page.tree.0, page.number)
    }

    fn page(self) -> PageId {
        PageId { tree: TreeId(self.0), number: self.1 }
    }
}

/// Entries or pages that the cleaner is to move, and what it must read for that.
#[derive(Default)]
pub(crate) struct Doomed {
    pub items: Vec<Cursor>,
    pub locations: Vec<Location>,
}

/// Logs or pages. Methods change the index at once and append to the journal; the replica sees to
/// it that nothing they return leaves the store before the journal is synced. Records, requests
/// and questions that are meant for the other lane are ignored.
pub(crate) trait Contents: Send {
    fn replay(&mut self, journal: &mut Journal, record: Record, location: Location);

    fn finish_replay(&mut self) {}

    /// By slice.
    fn pages_in(&self, _tree: TreeId) -> Vec<u64> {
        Vec::new()
    }

    /// Notes again all that is known from records without a payload, so old segments can go.
    fn checkpoint(&self, journal: &mut Journal);

    /// Adds the parts of the index that a request would load, so that they can be fetched first.
    fn locate_index(&self, _: &Journal, _: &Request, _wanted: &mut Vec<Location>) {}

    /// The same for what it would then read.
    fn locate(&mut self, _: &mut Journal, _: &Request, _wanted: &mut Vec<Location>) {}

    /// The same for a peer's question, whose answer has room for `budget` bytes.
    fn locate_answer(&mut self, _: &mut Journal, _: &Question, _budget: usize) -> Vec<Location>;

    /// The parts of the index that it takes to answer a peer, or to absorb its answer.
    fn locate_index_for_peer(&self, _: &Journal, _: &Body) -> Vec<Location> {
        Vec::new()
    }

    /// Whether the response would change nothing, and tell only of what is synced.
    fn is_settled(&mut self, _journal: &mut Journal, _request: &Request) -> bool {
        false
    }

    /// Whether a write of that version would be acknowledged without being stored.
    fn has_no_use_for(&mut self, _: &mut Journal, _: PageId, _: PageVersion) -> bool {
        false
    }

    /// Without `has_room` in the reply, a read returns no payload.
    fn serve(
        &mut self,
        journal: &mut Journal,
        caller: Incarnation,
        request: Request,
        has_room: bool,
    ) -> Option<Response>;

    /// Whether a request has shown, since this was last asked, that a write was missed or lost.
    fn take_suspicion(&mut self) -> bool;

    /// Whether a part of the index has proved unreadable since this was last asked. It is taken
    /// for empty, so nothing that was said since can be trusted.
    fn take_amnesia(&mut self, _journal: &mut Journal) -> bool {
        false
    }

    /// The asker is thought to have what lies before `level` in the journal.
    fn answer(
        &mut self,
        journal: &mut Journal,
        slice: Slice,
        question: Question,
        budget: usize,
        level: Position,
    ) -> Option<Answer>;

    /// The sweep's next question. If there is none though all the others are answered, it is complete.
    fn question(
        &mut self,
        _: &mut Journal,
        _: &mut Sweep,
        are_all_answered: bool,
    ) -> Option<Question>;

    fn absorb(&mut self, _: &mut Journal, _: &mut Sweep, question: Question, answer: Answer);

    /// Some of the slice's pages that are lost, with their versions. It moves the cursor, to take all in turn.
    fn next_lost_pages(
        &mut self,
        _: &mut Journal,
        _: Slice,
        _: &mut Cursor,
    ) -> Vec<(PageId, PageVersion)> {
        Vec::new()
    }

    /// How often a page has been given up since the replica was opened.
    fn losses(&self) -> u64 {
        0
    }

    /// Lowers the note of the page's loss, unless that is no longer of version `lost`.
    fn lower_loss(
        &mut self,
        _journal: &mut Journal,
        _page: PageId,
        _lost: PageVersion,
        _remains: Option<PageVersion>,
    ) {
    }

    /// Finds about `budget` bytes that must leave the victims. Returns where to go on, or `None`
    /// when all have been found.
    fn find_doomed(
        &mut self,
        journal: &mut Journal,
        victims: &BTreeSet<FileId>,
        cursor: Cursor,
        budget: usize,
        doomed: &mut Doomed,
    ) -> Option<Cursor>;

    /// Moves whatever the item still has in the victims.
    fn relocate(&mut self, journal: &mut Journal, victims: &BTreeSet<FileId>, item: Cursor);

    /// Writes down about `budget` bytes of the index. Returns where to go on, or `None` at the end.
    fn take_inventory(&mut self, _: &mut Journal, _: Cursor, _budget: usize) -> Option<Cursor> {
        None
    }

    /// Frees, in time, all that is not among the holdings.
    fn hold(&mut self, journal: &mut Journal, holdings: Holdings);

    /// What the next step of the *review* would read, if one is due. A review counts what is in use
    /// after a boot, and frees what was dropped or has moved away.
    fn locate_review(&mut self, _journal: &Journal) -> Option<Vec<Location>> {
        None
    }

    fn review(&mut self, _journal: &mut Journal) {}

    /// Does a little of any work that was put off.
    fn tidy(&mut self, _journal: &mut Journal) {}

    /// How many entries or pages there are, and how many of them are lost.
    fn count(&self) -> (u64, u64);

    fn has_losses_in(&self, slice: Slice) -> bool;

    /// Whether the journal has been told of all that is in use.
    fn is_counted(&self) -> bool {
        true
    }

    /// About what the index takes.
    fn memory_bytes(&self) -> usize;
}
