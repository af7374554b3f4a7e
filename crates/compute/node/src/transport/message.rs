//! What shards say to each other. The section around a message tells its sender's epoch.

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use tidepool_base::control::View;
use tidepool_base::{PageId, Timestamp, TransactionId, TreeId};
use tidepool_btree::Horizon;
use tidepool_cache::{
    Custody, Location, Message as CacheMessage, OfferId, Ticket, Urgency, Wait, WaiverVotes,
};
use tidepool_protocol::{Legacy, Redefinition, Request, SequenceCall, TableLock};

use crate::coordinator::deadlock::Intention;
use crate::recovery::starts::ReplayStarts;
use crate::transactions::ranking::{Errand, RankedCommit, RankedDraw};
use crate::wal::{EncodedWrites, TrimMarks};

#[derive(Debug, Serialize, Deserialize)]
pub enum Message {
    Cache(tidepool_cache::Message),
    TableLock(TableLockMessage),

    /// To the coordinator: timestamps for this many commits, and a snapshot.
    WantStamps {
        commits: u32,
    },
    /// Answers the oldest `WantStamps`. The commits get the timestamps that end at `last`, which
    /// is also the snapshot.
    Stamps {
        last: Timestamp,
    },
    Sequence(Call),
    Dispensed {
        transaction: u64,
        ticket: Ticket,
        dispensed: tidepool_protocol::Dispensed,
        /// If the call was a draw.
        drawn: Option<Drawn>,
    },
    /// To the coordinator, from a transaction that is in a chain.
    Submission(Submission),
    /// What a row's owner has said to a transaction whose submission may be held.
    PassedVerdict(tidepool_cache::Verdict),
    /// A reader's question to a transaction whose record may be held.
    PassedProbe(tidepool_cache::Probe),
    /// Your forwarded record is durable. After a recovery, whoever replays its log says so.
    Logged {
        transaction: u64,
        timestamp: Timestamp,
    },
    /// The sequencer's answer to a watch. The owner will say the same.
    Durable(tidepool_cache::Verdict),
    /// Your record, or the draw with this ticket, has been dropped.
    Declined {
        transaction: u64,
        draw: Option<Ticket>,
        /// If not, the transaction may go on by itself.
        is_doomed: bool,
    },
    Round(Box<Round>),
    Report(Box<Report>),
    /// This wait of your transaction closes a cycle.
    Victim {
        transaction: u64,
        ticket: Ticket,
        /// It need only begin its [`Intention`] again.
        gives_way: bool,
    },
    /// This wait is part of a deadlock, which ends if it passes the blocker's booking.
    PassBooking {
        transaction: u64,
        ticket: Ticket,
        blocker: TransactionId,
    },

    /// A node's first message in an epoch, so that no shard ever gets a message from an epoch that it
    /// doesn't know.
    View(Box<View>),
    /// From a whole node, after all that its shards had sent when they reached the barrier.
    Reached {
        barrier: Barrier,
        /// The furthest that one of its shards has got.
        headway: Headway,
    },
    /// Comes before [`Barrier::Listed`], if logs are to be replayed.
    Custody(Box<Custody>),
    /// From the last coordinator to the new one, before [`Barrier::Entered`].
    Legacies(Vec<Legacy>),
    /// From a shard that is closed, and has operations waiting for a page which the stores have lost.
    PageLost(PageId),
    /// From a shard that leaves. The answer shows that all its earlier messages have been handled.
    Ping,
    Pong,

    /// See [`Request::Attach`].
    Attachment(bytes::Bytes),

    /// Your transaction has handed a row to mine. Say when it has its timestamp, or has failed.
    AwaitStamp {
        transaction: u64,
        successor: u64,
    },
    /// Answers `AwaitStamp`.
    StampTaken {
        transaction: u64,
        predecessor: u64,
    },
    /// Says nothing, but goes at once, and so takes along the installs that were waiting for a frame.
    Prompt,
    /// From a patron to its nominee, in the name of the row's owner.
    HandedOver {
        nominee: u64,
        ticket: Ticket,
        patron: u64,
        location: Location,
        has_sharers: bool,
    },
    /// Entries of a former member's log, for the receiver to replay.
    Replay(Vec<bytes::Bytes>),
    /// For a shard that has joined.
    ReplayStarts(ReplayStarts),
    /// See [`tidepool_protocol::Post`].
    Parcel(bytes::Bytes),
    /// The three of `transactions/ranking.rs`. A record is answered as that of a [`Submission`] is.
    RankedCommit(RankedCommit),
    /// It has no timestamp if a later rank has had one.
    RankedStamp {
        transaction: u64,
        ticket: Ticket,
        stamp: Option<Timestamp>,
    },
    /// This heard rank has begun its commit, so no draw need wait for it.
    DrawsNoMore {
        rank: u64,
    },
    /// No one is to be held for this rank.
    StepAside {
        rank: u64,
    },
}

impl Message {
    /// Whether a shard must know it handled before it leaves. Peers never stop asking for the
    /// others, and the epoch without the node does without them.
    pub fn is_vital(&self) -> bool {
        !matches!(
            self,
            Message::Ping
                | Message::Pong
                | Message::Attachment(_)
                | Message::Parcel(_)
                | Message::TableLock(
                    TableLockMessage::Closed { .. } | TableLockMessage::Opened { .. }
                )
        )
    }

    /// Whether it takes only a moment, and ends no request of the receiver's own clients. Not for the cache's messages.
    pub fn is_routine(&self) -> bool {
        matches!(
            self,
            Message::WantStamps { .. }
                | Message::Sequence(_)
                | Message::RankedCommit(RankedCommit { errand: Errand::Stamp(_), .. })
                | Message::StepAside { .. }
                | Message::DrawsNoMore { .. }
                | Message::AwaitStamp { .. }
                | Message::Prompt
        )
    }

    /// Whether it takes only a moment, though it may end a request of the receiver's clients. Not for those either.
    pub fn is_brief(&self) -> bool {
        matches!(
            self,
            Message::Stamps { .. }
                | Message::RankedStamp { .. }
                | Message::Dispensed { .. }
                | Message::Logged { .. }
                | Message::HandedOver { .. }
        )
    }

    /// Encoding a page leaves out what only its last holder may use, so even a sibling gets it encoded.
    pub fn has_page(&self) -> bool {
        matches!(
            self,
            Message::Cache(
                CacheMessage::Page { .. } | CacheMessage::Copy { .. } | CacheMessage::Route { .. }
            )
        )
    }

    /// Whether the next writer of a hot row waits for just this.
    pub fn lets_next_writer_go_on(&self) -> bool {
        matches!(
            self,
            Message::Durable(_) | Message::HandedOver { .. } | Message::StampTaken { .. }
        )
    }

    pub fn urgency(&self) -> Urgency {
        match self {
            Message::Cache(message) => message.urgency(),
            _ => Urgency::Now,
        }
    }
}

/// The points in a change of epochs at which all shards wait for each other (`recovery/membership.rs`).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Barrier {
    Entered,
    /// The shard has sent its holdings.
    Listed,
    /// All logs that it replays have been installed.
    Replayed,
    /// Its open transactions have their locks again.
    Relocked,
    /// Before `Replayed`: it has read its share of the former members' logs, and dealt out their entries or pending writes.
    Dealt,
    /// After `Dealt`: it has said which pending writes it keeps.
    Announced,
}

/// How far a shard has got in this era, in any of its epochs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Headway {
    #[default]
    None,
    /// It has heard that all members have replayed their logs.
    Replayed,
    Opened,
}

impl Barrier {
    pub const COUNT: usize = 6;
}

#[derive(Debug, Serialize, Deserialize)]
pub enum TableLockMessage {
    Close {
        table_lock: TableLock,
        closer: u64,
        ticket: Ticket,
        wait: bool,
        /// With this, it takes the place of an earlier `Close`, and lets one who waits behind that in.
        admitted: Option<TransactionId>,
    },
    /// Asks for `Closed` once those who are inside now have ended, and closes nothing.
    Outwait {
        table_lock: TableLock,
        closer: u64,
        ticket: Ticket,
    },
    /// From the coordinator: the closer is waiting, by way of others, for one who waits behind it.
    Admit {
        closer: u64,
        ticket: Ticket,
        waiter: TransactionId,
    },
    /// Answers `Close`. `is_empty` is false only if it was told not to wait.
    Closed {
        closer: u64,
        ticket: Ticket,
        is_empty: bool,
    },
    /// Reopens one of the closer's table locks, or all.
    Open {
        closer: u64,
        table_lock: Option<TableLock>,
        wants_answer: bool,
    },
    Opened {
        closer: u64,
    },
    /// Each of these prepared transactions keeps that table lock closed.
    Pledge(Vec<(TransactionId, TableLock)>),
    /// All that the sender knows of, for the shards that have yet to open in this era.
    Pledged(Vec<(TransactionId, TableLock)>),
    /// What the prepared transaction keeps closed is now the closer's.
    Redeem {
        prepared: TransactionId,
        closer: u64,
    },
    /// The closer's commit is durable, and no one can read it yet. `Opened` is the answer.
    Announce {
        closer: u64,
        redefinition: Redefinition,
    },
}

/// A transaction's call on the dispenser.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Call {
    pub transaction: u64,
    pub ticket: Ticket,
    pub sequence: TreeId,
    pub call: SequenceCall,
    pub ranked: RankedDraw,
}

impl Call {
    pub fn into_request(self) -> Request {
        Request::Sequence(self.sequence, self.call)
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Drawn {
    pub sequence: TreeId,
    /// A timestamp that was issued at the moment of the draw.
    pub at: Timestamp,
    pub rank: Option<u64>,
    /// What came of [`RankedDraw::later`].
    pub later: Vec<(TreeId, tidepool_protocol::Dispensed)>,
    pub fate: Fate,
}

/// Only the draw of a heard rank can fail to be served (`coordinator/draws_in_rank.rs`).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Fate {
    #[default]
    Served,
    /// It has its rank, and is to ask again with that.
    Held,
    Overtaken,
}

pub type Predecessors = SmallVec<[OfferId; 2]>;

#[derive(Debug, Serialize, Deserialize)]
pub struct Submission {
    pub transaction: u64,
    pub predecessors: Predecessors,
    pub item: Item,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Item {
    Record {
        writes: EncodedWrites,
        /// The versions of its offers that these writes make good.
        offers: SmallVec<[Ticket; 2]>,
    },
    Draw(Call),
    /// Tell me when they are durable.
    Watch,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Round {
    /// The newest timestamp. The receiver has had all of its own up to here, by the same channel.
    pub issued: Timestamp,
    pub watermark: Timestamp,
    pub horizon: Horizon,
    pub marks: TrimMarks,
    pub replay_starts: ReplayStarts,
    pub is_hurried: bool,
    pub some_log_is_full: bool,
    pub some_shelf_is_full: bool,
    pub waivers: WaiverVotes,
}

/// One shard's answer, or several merged.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Report {
    pub installed_through: Timestamp,
    pub horizon: Horizon,
    pub marks: TrimMarks,
    pub replay_starts: ReplayStarts,
    pub has_long_log: bool,
    pub has_full_log: bool,
    pub has_full_shelf: bool,
    pub has_pages: bool,
    pub waits: Vec<Wait>,
    /// Transactions that wait for one lock while others are still on their way back. A cycle
    /// through one of these may be about to open by itself.
    pub giving_back: Vec<TransactionId>,
    /// Of those that wait for table locks.
    pub intentions: Vec<(TransactionId, Intention)>,
    /// Pairs of transactions that have one client.
    pub companions: Vec<(TransactionId, TransactionId)>,
    pub waivers: WaiverVotes,
}

impl Report {
    pub fn merge(mut self, other: Report) -> Report {
        self.installed_through = self.installed_through.min(other.installed_through);
        self.horizon.through = self.horizon.through.min(other.horizon.through);
        self.horizon.pinned.extend(other.horizon.pinned);
        self.marks = self.marks.least(other.marks);
        self.replay_starts.merge(&other.replay_starts);
        self.has_long_log |= other.has_long_log;
        self.has_full_log |= other.has_full_log;
        self.has_full_shelf |= other.has_full_shelf;
        self.has_pages |= other.has_pages;
        self.waits.extend(other.waits);
        self.giving_back.extend(other.giving_back);
        self.intentions.extend(other.intentions);
        self.companions.extend(other.companions);
        self.waivers.merge(other.waivers);
        self
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fuzz_messages() {
        tidepool_fuzz::decoder(|message: Message| _ = (message.is_vital(), message.urgency()));
    }
}
