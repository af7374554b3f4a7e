//! What the stores of a group say to each other. A store only ever pulls: it repeats each question
//! until it is answered.

use serde::{Deserialize, Serialize};
use tidepool_base::storage::{LogIndex, PageVersion};
use tidepool_base::{Incarnation, PageId};
use tidepool_store_client::protocol::{LogState, PageCopy, Progress, Run};
use tidepool_store_client::{COPIES, RangeSet, Seat};

use crate::record::Standing;
use crate::tree_set::TreeSet;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct PeerMessage {
    /// An answer repeats its question's.
    pub number: u64,
    pub sender: Standing,
    pub progress: [Progress; COPIES],
    /// The sender serves, and has lost no entry or page.
    pub is_whole: bool,
    /// The one peer that the sender takes for dead.
    pub misses: Option<Seat>,
    pub body: Body,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Body {
    Question(Question),
    Answer(Answer),
    /// Between neighbouring groups: the counts that the sender has kept of the receiver's.
    Witness {
        yours: [Progress; COPIES],
    },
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
    /// From a store of a new group: all pages, from this section on, that are moving there.
    ListMoving {
        from: PageId,
    },
    ListDropped,
    /// As [`Question::ComparePages`], but only for the pages that the peer has written since about
    /// when the asker stopped. The answer is a hint, and proves nothing.
    CompareRecent {
        from: PageId,
        until: Option<PageId>,
        digests: Vec<(PageId, [u8; 8])>,
    },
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
