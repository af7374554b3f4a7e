//! What stores say to each other. A store only ever pulls: it repeats each question
//! until it is answered.

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidepool_base::storage::{LogIndex, PageVersion};
use tidepool_base::{Incarnation, PageId, StoreId};
use tidepool_store_client::map::Version;
use tidepool_store_client::protocol::{LogState, MapNews, PageCopy, Progress, Run};
use tidepool_store_client::{COPIES, RangeSet, Seat, Slice};

use crate::journal::Space;
use crate::record::{Doubts, Panel, Return, ShareStanding, SourceTrial, Start};
use crate::tree_set::TreeSet;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct PeerMessage {
    pub sender: StoreId,
    pub map: MapNews,
    pub doubts: Doubts,
    pub start: Start,
    /// Those of its earlier processes that had companions, and a bad disk.
    pub bad_starts: Vec<Start>,
    pub fenced: RangeSet,
    pub returns: Vec<Return>,
    /// The most that the sender has heard of each store, by id.
    pub progress: Vec<Progress>,
    /// The same for each of its own earlier runs, and of the receiver's.
    pub earlier_counts: Vec<(StoreId, Progress)>,
    /// Nodes are writing to the sender.
    pub is_busy: bool,
    pub body: Body,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Body {
    Question {
        number: u64,
        word: Word,
        question: Question,
    },
    /// Repeats its question's number.
    Answer {
        number: u64,
        word: Word,
        answer: Answer,
        /// For the asker to keep.
        trials: Vec<SourceTrial>,
    },
    Heartbeat(Arc<Report>),
    /// Only for what every message carries.
    Count,
    /// The answer to [`Question::Consult`].
    Registered {
        number: u64,
        slice: Slice,
        /// The peers that it serves with, and so could not catch up without.
        sources: Vec<StoreId>,
    },
}

/// How the sender stands with one slice.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Word {
    pub slice: Slice,
    /// Of the slice's placement. The word means nothing to a store that has another.
    pub revision: Version,
    pub standing: ShareStanding,
    /// It serves. Of a former holder: it did so up to the moment when it lost its seat.
    pub serves: bool,
    /// That, and it has lost no entry or page of the slice.
    pub is_whole: bool,
    /// It serves, and what it has lost the former holder lacks too.
    pub has_swept_former: bool,
    /// The one peer that it takes for dead.
    pub misses: Option<Seat>,
    /// Of a successor that has copied ahead, and could take over: a number for this run of it.
    pub heir: Option<u64>,
    /// Both by seat: its own panel and those that it has saved, and who has saved its own.
    pub panels: [Panel; COPIES],
    pub panel_is_saved_by: [bool; COPIES],
}

/// What every store tells every other about one lane, and the planner goes by.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Report {
    pub words: Vec<Word>,
    pub space: Space,
    pub has_doubts: bool,
    /// For each store that it has heard since it started, how long ago that last was.
    pub silences: Vec<(StoreId, Duration)>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Question {
    /// The only question that is answered by a store that doesn't yet know how it stands itself.
    Introduce,
    /// Asks for nothing but that the sender's new boot be noted, and for the fences in return.
    Announce,
    ListLogs,
    FetchEntries {
        log: Incarnation,
        from: LogIndex,
        end: LogIndex,
    },
    /// The asker's digests of all its sections in a stretch, in order.
    ComparePages {
        from: PageId,
        until: Option<PageId>,
        digests: Vec<(PageId, [u8; 8])>,
    },
    /// Each page with the version that the asker has, so that deltas may be enough.
    FetchPages(Vec<(PageId, Option<PageVersion>)>),
    ListDropped,
    /// As [`Question::ComparePages`], but only for the pages that the peer has written since about
    /// when the asker stopped. The answer is a hint, and proves nothing.
    CompareRecent {
        from: PageId,
        until: Option<PageId>,
        digests: Vec<(PageId, [u8; 8])>,
    },
    /// To an arbiter, which needs no part in the slice. Asks for nothing but an exchange of returns.
    Consult,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Answer {
    Noted,
    Logs {
        deleted: RangeSet,
        logs: Vec<(Incarnation, LogState)>,
    },
    /// The state explains an empty run.
    Entries {
        run: Run,
        state: LogState,
    },
    /// All pages of those sections before `next` that differ. The counts are of sections.
    Listing {
        pages: Vec<(PageId, PageCopy)>,
        next: Option<PageId>,
        compared: usize,
        total: usize,
    },
    /// As many of the pages as there was room for, in order.
    Pages(Vec<PageCopy>),
    Dropped(TreeSet),
}

impl Answer {
    /// The bytes of its pages or entries. `None` if it is of a kind that has none.
    pub fn payload_bytes(&self) -> Option<usize> {
        let of_page =
            |copy: &PageCopy| if let PageCopy::Sent(it) = copy { it.bytes.len() } else { 0 };
        match self {
            Answer::Pages(copies) => Some(copies.iter().map(of_page).sum()),
            Answer::Entries { run, .. } => Some(run.entries.iter().map(|it| it.len()).sum()),
            _ => None,
        }
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn the_last_release_is_understood() {
        tidepool_fuzz::recorded_message::<super::PeerMessage>("between-stores");
    }
}
