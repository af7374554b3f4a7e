//! Handing a hot row to its next increment as soon as the holder's commit begins.
//!
//! An open transaction holds a row that it has added to, and a second writer waits, as in PostgreSQL.
//! But that writer learns nothing from its grant except that its increment fits, which escrow knows
//! however the holder ends. So the holder lets it in when COMMIT arrives, and gets its own timestamp
//! while the grant travels and the *successor's* client thinks.
//!
//! **The rule.** A successor starts no further request until its *predecessor* has a timestamp and is on
//! its way to the log, or has failed. So its snapshots, reads, locks and commit all come after that one's
//! commit, as if it had waited for the row. A program that uses a counter as a mutex can't tell.
//!
//! For example, A and B each run `UPDATE fees SET total = total + 1; COMMIT`. In hops from A's COMMIT:
//!
//! | Hop | A | B |
//! |---|---|---|
//! | 1 | gives B the row, tells its owner, and asks for a timestamp | has the row, and answers its client |
//! | 2 | has the timestamp, and tells B | |
//! | 3 | | has A's word, and its own COMMIT |
//!
//! A knows B because the owner has *nominated* it (`compute/cache/src/nomination.rs`). If word of that comes after the COMMIT,
//! both A and the owner give B the row, and it takes the first grant.
//!
//! Only the last lock of a request is handed over, since a later one might be granted before the
//! predecessor has written its row.
//!
//! Commits that *share* the row take part in both ways (`compute/cache/src/line.rs`). Such a commit may be a successor: it makes
//! its other claims meanwhile, and waits before its timestamp. And an open transaction may enter behind them. It asks the owner
//! at once to say when they are stamped, and starts no request before that.

use smallvec::SmallVec;
use tidepool_base::{Change, Incarnation, Shortcut, TransactionId, mark, planted};
use tidepool_cache::{
    Action, Awaits, Location, Nomination, Outcome, State, Ticket, Unstamped, Want,
};
use tidepool_protocol::{Commit, LockMode, Premise, RowKey, Write};

use crate::services::Services;
use crate::transactions::acquire::Item;
use crate::transactions::commit::Stage;
use crate::transactions::held::HeldRows;
use crate::transactions::tickets::Tickets;
use crate::transactions::{Transaction, Work};
use crate::transport::message::Message;

#[derive(Default)]
pub struct Handover {
    /// Its reservations that others are likely to be waiting for.
    in_demand: Vec<(RowKey, Location)>,
    /// Whose row it has been handed, until that one is stamped.
    predecessor: Option<TransactionId>,
    /// The row on which it has entered behind sharers, until it asks about them.
    behind_sharers: Option<(RowKey, Location)>,
    /// With which it has asked, until it hears that they are stamped.
    inquiry: Option<Ticket>,
    /// From when it hands over its own rows until it is stamped: those who have asked to hear of that.
    successors: Option<SmallVec<[TransactionId; 1]>>,
    /// The newest for each row, with the row's owner.
    nominations: Vec<(Incarnation, Nomination)>,
    /// The rows that it has handed over before their nomination came.
    unanswered: SmallVec<[RowKey; 1]>,
    /// While it takes a row from its patron, which will say unasked that it is stamped.
    patron: Option<TransactionId>,
    has_reserved: bool,
    /// Its last ticket from before it last asked for a row that it held. That sends the row's nominee back to the queue.
    locked_again_after: Ticket,
}

impl Handover {
    /// Whether another transaction may be holding its rows too.
    pub fn is_under_way(&self) -> bool {
        self.successors.is_some()
    }

    pub fn predecessor(&self) -> Option<TransactionId> {
        self.predecessor
    }

    /// Says whether it was waiting for this one.
    pub fn forget_predecessor(&mut self, stamped: TransactionId) -> bool {
        self.predecessor.take_if(|it| *it == stamped).is_some()
    }

    /// Whether its requests must wait for those who have entered a row before it.
    pub fn holds_back(&self) -> bool {
        self.predecessor.is_some() || self.inquiry.is_some()
    }

    /// For a request that has all its locks. The answer comes while the client thinks.
    pub fn ask_about_sharers(&mut self, shard: &mut Services, tickets: &mut Tickets) {
        if let Some((row, location)) = self.behind_sharers.take() {
            mark!(holder_awaits_sharers);
            let ticket = *self.inquiry.insert(tickets.take(1));
            let peek = Want::new(LockMode::NoKeyUpdate, Premise::Peek);
            let want = Want { awaits: Awaits::Sharers, ..peek };
            let ask = Action::Lock { key: row.key, want, wait: true };
            shard.cache.submit(tickets.owner, ticket, row.tree, Some(location), ask);
        }
    }

    pub fn inquires_with(&self, ticket: Ticket) -> bool {
        self.inquiry == Some(ticket)
    }

    pub fn forget_sharers(&mut self) {
        (self.behind_sharers, self.inquiry) = (None, None);
    }

    pub fn is_in_demand(&self) -> bool {
        !self.in_demand.is_empty()
    }

    pub fn has_reserved(&self) -> bool {
        self.has_reserved
    }

    pub fn note_grant(&mut self, premise: &Premise) {
        self.has_reserved |= matches!(premise, Premise::Allows { .. });
    }

    /// For locks that it is about to ask for.
    pub fn review_nominations(&mut self, tickets: &Tickets, held: &HeldRows, items: &[Item]) {
        if self.has_reserved
            && items.iter().any(|item| held.has(&item.row))
            && !planted!(patron_answers_former_nominee)
        {
            self.locked_again_after = tickets.last();
        }
    }

    /// For a commit that is about to make its claims. Unless `may_give`, it only notes which rows are in demand.
    pub fn begin(
        &mut self,
        shard: &mut Services,
        id: TransactionId,
        held: &HeldRows,
        commit: &Commit,
        may_give: bool,
    ) {
        let nominations = std::mem::take(&mut self.nominations);
        for (owner, Nomination { page, key, .. }) in &nominations {
            let row = RowKey { tree: page.tree, key: key.clone() };
            if held.has(&row) && self.in_demand.iter().all(|(known, _)| *known != row) {
                self.in_demand.push((row, Location { page: page.number, node: *owner }));
            }
        }
        let is_wanted = self.is_in_demand() && Shortcut::Handover.is_on();
        if !is_wanted || !may_give || !is_unhindered(commit) {
            return;
        }
        self.successors = Some(SmallVec::new());
        for (row, location) in self.in_demand.clone() {
            let is_claimed = |it: &Write| it.row == row && !matches!(it.claim, Premise::Held);
            let mut answered = None;
            // One with a premise about the schema may run again, and lock its rows once more.
            if commit.schema.is_none() && !commit.writes.iter().any(is_claimed) {
                self.unanswered.push(row.clone());
                let nomination = nominations
                    .iter()
                    .find(|(_, it)| it.page.tree == row.tree && it.key == row.key);
                answered = nomination
                    .filter(|(owner, it)| self.answer_nominee(shard, id.number, *owner, it))
                    .map(|(_, it)| it.nominee);
            }
            let committing = Action::Advance { key: row.key, state: State::InHand, answered };
            shard.cache.submit(id, Ticket::NONE, row.tree, Some(location), committing);
        }
    }

    pub fn handle_nomination(
        &mut self,
        shard: &mut Services,
        patron: u64,
        owner: Incarnation,
        new: Nomination,
    ) {
        let is_late = self.answer_nominee(shard, patron, owner, &new);
        mark!(patron_answers_late_nomination, is_late);
        let known = &mut self.nominations;
        known.retain(|(_, old)| (old.page.tree, &old.key) != (new.page.tree, &new.key));
        known.extend((!is_late).then_some((owner, new)));
    }

    /// Gives a nominee its row, if that is being handed over. Says whether it has.
    fn answer_nominee(
        &mut self,
        shard: &mut Services,
        patron: u64,
        owner: Incarnation,
        nomination: &Nomination,
    ) -> bool {
        let &Nomination {
            patron: (_, grant),
            nominee: (nominee, ticket),
            page,
            ref key,
            has_sharers,
        } = nomination;
        let Handover { successors: Some(successors), unanswered, locked_again_after, .. } = self
        else {
            return false;
        };
        let place = unanswered.iter().position(|it| it.tree == page.tree && it.key == *key);
        let Some(place) = place.filter(|_| grant > *locked_again_after) else { return false };
        unanswered.swap_remove(place);
        successors.push(nominee);
        let location = Location { page: page.number, node: owner };
        shard.send(
            nominee.node,
            Message::HandedOver { nominee: nominee.number, ticket, patron, location, has_sharers },
        );
        true
    }

    /// For a commit that has its timestamp, and is on its way to the log.
    pub fn finish(&mut self, shard: &mut Services, id: TransactionId, passes_on: bool) {
        for (RowKey { tree, key }, location) in self.in_demand.drain(..).filter(|_| passes_on) {
            let stamped = Action::Advance { key, state: State::Stamped, answered: None };
            shard.cache.submit(id, Ticket::NONE, tree, Some(location), stamped);
        }
        self.release_successors(shard, id.number);
    }

    /// For a transaction that is being logged, or has failed.
    pub fn release_successors(&mut self, shard: &mut Services, number: u64) {
        for successor in self.successors.take().into_iter().flatten() {
            tell_successor(shard, successor, number);
        }
    }

    /// For a reservation on a row that is in demand.
    pub fn enter(
        &mut self,
        shard: &mut Services,
        number: u64,
        place: (RowKey, Location),
        Unstamped { predecessor, has_sharers }: Unstamped,
    ) {
        if has_sharers {
            self.behind_sharers = Some(place.clone());
        }
        self.in_demand.push(place);
        shard.metrics.handovers += u64::from(predecessor.is_some());
        if predecessor.is_some() && !planted!(successor_does_not_wait) {
            self.predecessor = predecessor;
            if self.patron != predecessor {
                self.ask_predecessor(shard, number);
            }
        }
    }

    /// Also in each new epoch, since an eviction loses messages. A node that has left had no
    /// transactions, and the replay settles those of one that was evicted before any request starts.
    pub fn ask_predecessor(&mut self, shard: &mut Services, number: u64) {
        let view = &shard.standing.view;
        self.predecessor.take_if(|it| view.member_with(it.node).is_none());
        if let Some(TransactionId { node, number: transaction }) = self.predecessor {
            shard.send(node, Message::AwaitStamp { transaction, successor: number });
        }
    }

    pub fn enter_era(&mut self, shard: &mut Services, number: u64) {
        mark!(handover_meets_eviction, self.predecessor.is_some());
        // They have been logged, or must claim the row again.
        self.forget_sharers();
        self.in_demand.clear();
        self.nominations.clear();
        self.unanswered.clear();
        if planted!(successor_forgets_predecessor) {
            self.predecessor = None;
        }
        self.ask_predecessor(shard, number);
    }
}

/// Whether the commit waits for no client, so that its successors don't either. What it has yet to claim
/// are index entries and marks, which the locks of their rows protect.
fn is_unhindered(commit: &Commit) -> bool {
    let is_free = |write: &Write| {
        matches!(
            (&write.claim, &write.change),
            (Premise::Held | Premise::Mark, _) | (Premise::Any, Change::Put(_))
        )
    };
    commit.required.is_empty()
        && commit.missing.is_empty()
        && commit.reads.is_none()
        && commit.writes.iter().all(is_free)
}

impl Transaction {
    /// Goes on with whatever has waited for those who entered a row before it.
    pub fn take_turn(&mut self, shard: &mut Services) {
        match std::mem::take(&mut self.work) {
            Work::Parked(request) => self.start(shard, request),
            other => {
                self.work = other;
                if self.awaits_turn_to_commit() {
                    self.continue_following(shard);
                }
            }
        }
    }

    pub fn awaits_turn_to_commit(&self) -> bool {
        matches!(&self.work, Work::Committing(it) if it.stage == Stage::Following)
    }

    /// The owner may have answered too, or may yet.
    pub fn handle_handed_over(
        &mut self,
        shard: &mut Services,
        ticket: Ticket,
        patron: TransactionId,
        (location, has_sharers): (Location, bool),
    ) {
        if matches!(self.work, Work::Acquiring(_)) {
            mark!(patron_answers_nominee);
            self.handover.patron = Some(patron);
            let entered = Outcome::Entered(Unstamped { predecessor: Some(patron), has_sharers });
            self.handle_lock_answer(shard, ticket, location, entered, None);
            self.handover.patron = None;
        }
    }
}

/// `predecessor` is the transaction with that `number`, unless it is over.
pub fn handle_await_stamp(
    shard: &mut Services,
    predecessor: Option<&mut Transaction>,
    number: u64,
    successor: TransactionId,
) {
    match predecessor.and_then(|it| it.handover.successors.as_mut()) {
        Some(successors) => successors.push(successor),
        None => tell_successor(shard, successor, number),
    }
}

fn tell_successor(shard: &mut Services, successor: TransactionId, predecessor: u64) {
    shard.send(successor.node, Message::StampTaken { transaction: successor.number, predecessor });
}
