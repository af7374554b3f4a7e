//! Drawing an id under rows that the transaction only shares. `README.md` has the argument.
//!
//! ```text
//! reserve the rows, and draw -> claim the rest, and take a timestamp in rank -> append
//! ```
//!
//! **Invariant.** A transaction that has drawn under shared rows commits only with a timestamp that the coordinator has given its
//! *rank* (`coordinator/ranks.rs`), and no other coordinator will. Others' commits are held for it, so it steps aside before it waits for a lock.
//! It has shown its client nothing, so if it loses its rank it runs again.
//!
//! A commit may also add to a row under which it has drawn nothing, and others have. It then comes after those who drew before it.
//! One with a rank always names such rows. Any other does if their owners say that it is among ranks, and is never refused.
//!
//! The rank of lazy increments (`turns.rs`) is *heard*: that transaction stays open to its client, and fails if it loses the rank.
//! So it steps aside only as it ends, and asks for no early timestamp, which might have to be replaced.

use std::hash::{BuildHasher, BuildHasherDefault};

use rustc_hash::FxHasher;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use tidepool_base::control::View;
use tidepool_base::{Moment, Timestamp, mark, planted};
use tidepool_cache::Ticket;
use tidepool_protocol::{
    Draw, EngineError, KeyLock, Premise, Reply, Request, RowKey, Scan, SequenceCall,
};

use crate::services::Services;
use crate::transactions::acquire::Item;
use crate::transactions::commit::Stage;
use crate::transactions::{Transaction, Work};
use crate::transport::message::Message;
use crate::wal::EncodedWrites;

/// A hash of a row's key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RowTag([u8; 3]);

pub type RowTags = SmallVec<[RowTag; 4]>;

impl RowTag {
    /// Far more than all running transactions name, or holds for a slow node would spread from tag to tag until all are held.
    pub const COUNT: usize = 1 << 20;

    pub fn of(row: &RowKey) -> RowTag {
        let hash = BuildHasherDefault::<FxHasher>::new().hash_one(row);
        let [low, middle, high, ..] = hash.to_le_bytes();
        RowTag([low, middle, high])
    }

    pub fn index(self) -> usize {
        let [low, middle, high] = self.0;
        u32::from_le_bytes([low, middle, high, 0]) as usize % Self::COUNT
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Rank {
    /// Zero for a commit that has drawn under no row. It is numbered when it comes.
    pub number: u64,
    pub rows: RowTags,
    /// Those that it has added to after its draws.
    pub claimed: RowTags,
    pub is_heard: bool,
}

/// What goes with a draw that is to have a rank. Any other has no rows.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct RankedDraw {
    pub rows: RowTags,
    /// See [`Request::Rank`].
    pub later: Vec<Draw>,
    pub is_heard: bool,
    /// A heard one that it has already. No rows are then named.
    pub rank: Option<u64>,
}

/// To the coordinator.
#[derive(Debug, Serialize, Deserialize)]
pub struct RankedCommit {
    pub transaction: u64,
    pub rank: Rank,
    pub errand: Errand,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Errand {
    /// With the ticket of an early timestamp, or none.
    Stamp(Ticket),
    /// See `forwarding.rs`.
    Record(EncodedWrites),
}

/// How much a new epoch changes.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Turnover {
    /// Or their duties. The coordinator stays, and keeps its ranks.
    Members,
    /// The next one knows of no rank.
    Coordinator,
    /// After an eviction, no owner knows which reservations were ranked either.
    Era,
}

impl Turnover {
    pub fn between(old: &View, new: &View) -> Turnover {
        if new.era > old.era {
            Turnover::Era
        } else if new.staying_shards().next() != old.staying_shards().next() {
            Turnover::Coordinator
        } else {
            Turnover::Members
        }
    }
}

#[derive(Default)]
pub enum Ranking {
    #[default]
    None,
    /// Its next request reserves the rows.
    Announced {
        early: Option<Draw>,
        later: Vec<Draw>,
    },
    Sharing(RankedDraw),
    Ranked {
        rank: Rank,
        /// It has neither come for its timestamp nor stepped aside.
        is_awaited: bool,
        /// The ticket with which it has come for a timestamp, until that is answered.
        asked: Option<Ticket>,
    },
    /// It has none, but its commit shares a row with some that have.
    Behind {
        rank: Rank,
        asked: Option<Ticket>,
    },
    /// It can't commit.
    Lost,
    /// See [`Request::ForgoRank`].
    Forgone,
}

impl Ranking {
    pub fn is_active(&self) -> bool {
        !matches!(self, Ranking::None | Ranking::Behind { .. })
    }

    pub fn is_lost(&self) -> bool {
        matches!(self, Ranking::Lost)
    }

    /// Whether others may be held for it, so that it must try a lock before it waits.
    pub fn may_be_awaited(&self) -> bool {
        matches!(self, Ranking::Sharing(_) | Ranking::Ranked { is_awaited: true, .. })
    }

    /// Whether this is one of the reservations that its draw will name.
    pub fn covers(&self, premise: &Premise) -> bool {
        matches!(self, Ranking::Sharing(_)) && is_shared(premise)
    }

    pub fn for_next_draw(&self) -> RankedDraw {
        match self {
            Ranking::Sharing(draw) => draw.clone(),
            _ => RankedDraw::default(),
        }
    }

    /// For a draw that SQL is about to see.
    pub fn note_draw(&mut self, number: Option<u64>) {
        if let (Ranking::Sharing(draw), Some(number)) = (&mut *self, number) {
            let (rows, is_heard) = (std::mem::take(&mut draw.rows), draw.is_heard);
            let rank = Rank { number, rows, claimed: RowTags::new(), is_heard };
            *self = Ranking::Ranked { rank, is_awaited: true, asked: None };
        }
    }

    /// For a commit that is about to make its claims.
    pub fn let_claims_mix(&mut self, claims: &mut [Item]) {
        for item in claims {
            if item.let_mix()
                && let Ranking::Ranked { rank, .. } = self
                && !planted!(sql_claim_passes_ranks)
            {
                rank.claimed.push(RowTag::of(&item.row));
            }
        }
    }

    /// For one that has them all. Says whether it now needs a timestamp behind others' ranks.
    pub fn note_mixed_claims(&mut self, claims: &[Item]) -> bool {
        let mixed = claims.iter().filter(|it| it.is_mixed).map(|it| RowTag::of(&it.row));
        let claimed: RowTags = mixed.collect();
        mark!(claim_is_among_ranks, !claimed.is_empty());
        if claimed.is_empty() || self.is_active() || planted!(sql_claim_passes_ranks) {
            return false;
        }
        *self = Ranking::Behind { rank: Rank { claimed, ..Rank::default() }, asked: None };
        true
    }

    /// It keeps its rank unless a later one is stamped meanwhile.
    pub fn step_aside(&mut self, shard: &mut Services) {
        if matches!(self, Ranking::Behind { .. }) {
            *self = Ranking::None;
        }
        if let Ranking::Ranked { rank, is_awaited: is_awaited @ true, .. } = self {
            mark!(rank_steps_aside);
            *is_awaited = false;
            step_aside(shard, rank.number);
        }
    }

    /// For a transaction that ends, or goes on with none of what it has drawn.
    pub fn end(&mut self, shard: &mut Services) {
        self.step_aside(shard);
        *self = Ranking::None;
    }

    /// For a commit's timestamp, whether or not it has a rank.
    pub fn want_stamp(&mut self, shard: &mut Services, transaction: u64, ticket: Ticket) {
        match self {
            Ranking::None => shard.stamps.want_commit(transaction, ticket),
            _ => self.send(shard, transaction, Errand::Stamp(ticket)),
        }
    }

    pub fn send(&mut self, shard: &mut Services, transaction: u64, errand: Errand) {
        if let Ranking::Ranked { is_awaited, .. } = self {
            *is_awaited = false;
        }
        let (Ranking::Ranked { rank, asked, .. } | Ranking::Behind { rank, asked }) = self else {
            unreachable!("it has no rank")
        };
        *asked = if let Errand::Stamp(ticket) = errand { Some(ticket) } else { None };
        if asked.is_some() && !shard.standing.is_open() {
            return;
        }
        let coordinator = shard.standing.coordinator().expect("it gave the rank");
        let commit = RankedCommit { transaction, rank: rank.clone(), errand };
        shard.send(coordinator, Message::RankedCommit(commit));
    }

    /// The ticket with which it has asked for a timestamp, until that is answered.
    pub fn awaited_stamp(&self) -> Option<Ticket> {
        match *self {
            Ranking::Ranked { asked, .. } | Ranking::Behind { asked, .. } => asked,
            _ => None,
        }
    }

    /// For an epoch that has just opened. What was asked before that gets no answer.
    pub fn ask_again(&mut self, shard: &mut Services, transaction: u64) {
        if let Some(ticket) = self.awaited_stamp() {
            mark!(rank_asks_again);
            self.send(shard, transaction, Errand::Stamp(ticket));
        }
    }

    pub fn enter_epoch(&mut self, turnover: Turnover) {
        match self {
            Ranking::None | Ranking::Announced { .. } | Ranking::Forgone => {}
            _ if turnover == Turnover::Members => {}
            Ranking::Sharing(_) | Ranking::Behind { .. } if turnover == Turnover::Coordinator => {}
            // It makes its claims again.
            Ranking::Behind { .. } => *self = Ranking::None,
            _ if planted!(sql_rank_outlives_epoch) => *self = Ranking::None,
            _ => {
                mark!(rank_meets_new_epoch);
                *self = Ranking::Lost;
            }
        }
    }
}

/// The rows that have lately answered [`tidepool_cache::Outcome::JoinChain`]. To hear that costs a round trip and a value, so the next
/// transactions don't ask. Each row has when they do again. The oldest is first.
#[derive(Default)]
pub struct ChainedRows(Vec<(RowKey, Moment)>);

impl ChainedRows {
    /// For how long an answer counts.
    pub const TRIPS: u32 = 32;
    const MOST: usize = 32;

    pub fn add(&mut self, row: &RowKey, until: Moment) {
        mark!(row_sends_sharer_to_its_chain);
        self.0.retain(|(known, _)| known != row);
        if self.0.len() == Self::MOST {
            self.0.remove(0);
        }
        self.0.push((row.clone(), until));
    }

    fn has(&self, row: &RowKey, now: Moment) -> bool {
        self.0.iter().any(|(known, until)| *until > now && known == row)
    }
}

pub fn is_shared(premise: &Premise) -> bool {
    matches!(premise, Premise::Allows { is_exclusive: false, .. })
}

pub fn shared_rows(locks: &[KeyLock]) -> RowTags {
    let shared = locks.iter().filter(|(.., premise)| is_shared(premise));
    let named = if planted!(sql_rank_names_one_row) { 1 } else { usize::MAX };
    shared.take(named).map(|(row, ..)| RowTag::of(row)).collect()
}

/// Also for a rank whose values no one has seen.
pub fn step_aside(shard: &mut Services, rank: u64) {
    if let Some(coordinator) = shard.standing.coordinator() {
        shard.send(coordinator, Message::StepAside { rank });
    }
}

impl Transaction {
    pub fn has_unheard_rank(&self) -> bool {
        self.ranking.is_active() && !self.is_rank_heard
    }

    pub fn announce_rank(&mut self, shard: &mut Services, early: Option<Draw>, later: Vec<Draw>) {
        if self.chains.is_following() || self.is_rank_heard || self.role.principal().is_some() {
            return self.reply(shard, Ok(Reply::Refused));
        }
        self.ranking = Ranking::Announced { early, later };
        self.reply(shard, Ok(Reply::Noted));
    }

    /// Comes before each request, and says whether that may start.
    pub fn admit_in_rank(&mut self, shard: &mut Services, request: &Request) -> bool {
        match (&mut self.ranking, request) {
            (Ranking::Sharing(_), Request::Sequence(..)) if self.is_rank_heard => {}
            (Ranking::Sharing(_), _) if self.is_rank_heard => self.forget_draw_in_turn(shard),
            (Ranking::Ranked { .. }, _) if self.is_rank_heard => {}
            (Ranking::Lost, _) if self.is_rank_heard => {
                self.lose_rank(shard);
                return false;
            }
            (Ranking::None, _)
            | (
                Ranking::Forgone,
                Request::Acquire(_)
                | Request::TryAcquire(_)
                | Request::Glance(_)
                | Request::Scan(_),
            )
            | (Ranking::Sharing(_), Request::Sequence(_, SequenceCall::Draw(_)))
            | (Ranking::Ranked { .. }, Request::Commit(_)) => {}
            // Its commit validates these.
            (
                Ranking::Ranked { .. },
                Request::Guess
                | Request::Read { is_guess: true, .. }
                | Request::ReadSome { is_guess: true, .. }
                | Request::Scan(Scan { is_guess: true, .. }),
            ) => {}
            (Ranking::Announced { .. }, Request::Acquire(locks) | Request::TryAcquire(locks))
                if locks.iter().any(|(row, ..)| shard.chained_rows.has(row, shard.now)) =>
            {
                self.ranking = Ranking::None;
                self.reply(shard, Ok(Reply::Unranked));
                return false;
            }
            (
                Ranking::Announced { early, later },
                Request::Acquire(locks) | Request::TryAcquire(locks),
            ) => {
                let early = *early;
                let draw = RankedDraw {
                    rows: shared_rows(locks),
                    later: std::mem::take(later),
                    ..RankedDraw::default()
                };
                if let Some(early) = early {
                    self.early_draw.ask(shard, &mut self.tickets, early, draw.clone());
                }
                self.ranking = Ranking::Sharing(draw);
            }
            (_, Request::ForgoRank) => {
                self.ranking.end(shard);
                self.ranking = Ranking::Forgone;
            }
            (_, Request::LeaveChains) => self.ranking.end(shard),
            _ => {
                self.lose_rank(shard);
                return false;
            }
        }
        true
    }

    /// With `None`, a later rank has been stamped.
    pub fn handle_ranked_stamp(
        &mut self,
        shard: &mut Services,
        ticket: Ticket,
        stamp: Option<Timestamp>,
    ) {
        // The commit may have been turned down since, and its transaction be in a second run.
        let (Ranking::Ranked { asked, .. } | Ranking::Behind { asked, .. }) = &mut self.ranking
        else {
            return;
        };
        asked.take_if(|asked| *asked == ticket);
        match stamp {
            Some(stamp) => {
                shard.stamps.note_issued(stamp);
                self.handle_stamp(shard, ticket, stamp)
            }
            None => {
                shard.stamps.ranked_credit.note_waste();
                self.ranking = Ranking::Lost;
                self.stop_waiting_for_rank(shard);
            }
        }
    }

    /// For one whose rank is lost. If it waits for a lock it goes on doing so, since a second run would too.
    pub fn stop_waiting_for_rank(&mut self, shard: &mut Services) {
        self.early_stamp.give_up();
        if matches!(&self.work, Work::Committing(it) if it.stage == Stage::Stamping) {
            self.lose_rank(shard);
        }
    }

    pub fn lose_rank(&mut self, shard: &mut Services) {
        shard.metrics.lost_ranks += 1;
        self.fail(
            shard,
            if self.is_rank_heard { EngineError::LostTurn } else { EngineError::Cascade },
        );
    }
}
