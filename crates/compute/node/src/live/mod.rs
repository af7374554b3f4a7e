//! One incarnation of one shard: it hands each input to the part that it is for.
//!
//! A [`LiveShard`] is handed requests, storage and control events and the time, and does no I/O. Its
//! messages come and go through its node's [`Switch`]. Whoever drives it feeds it all the input there is,
//! calls [`LiveShard::flush`], and carries out what the `poll_` methods return.

mod confirming;
mod mail;
mod requests;
mod status;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use tidepool_base::control::{ControlCommand, ControlEvent, View};
use tidepool_base::storage::{LogIndex, StorageCommand, StorageEvent};
use tidepool_base::{Epoch, Incarnation, Moment, PageId, TransactionId, planted, prefetch};
use tidepool_cache::{Answer, Event, REPLAY_NUMBER, WARMING_BATCH};
use tidepool_protocol::Pushdown;

pub use self::status::Status;
use crate::config::Config;
use crate::coordinator::{self, Coordinator};
use crate::recovery::membership::Recovery;
use crate::recovery::newcomers::PostponedView;
use crate::reporter::Reporter;
use crate::services::Services;
use crate::standing::{Departure, EVICTED};
use crate::transactions::handover::handle_await_stamp;
use crate::transactions::open::Transactions;
use crate::transactions::ranking::{Turnover, step_aside};
use crate::transport::mailbox::{Mail, Posted};
use crate::transport::message::Message;
use crate::transport::outgoing::Outgoing;
use crate::transport::switch::Switch;
use crate::wal::Appended;

const IDLE_AFTER: Duration = Duration::from_millis(200);

pub struct LiveShard {
    services: Services,
    transactions: Transactions,
    recovery: Recovery,
    postponed: PostponedView,
    reporter: Reporter,
    coordinator: Option<Coordinator>,
    /// Kept for its memory.
    mail: Mail,
    trees_made: u64,
    /// Some answer has begun to wait for one since the last flush.
    seeks_confirmation: bool,
    /// When it asked the stores for each confirmation that has yet to come.
    questions: VecDeque<Moment>,
}

impl LiveShard {
    /// The only shard of its node.
    pub fn new(
        config: Config,
        me: Incarnation,
        pushdown: Box<dyn Pushdown>,
        now: Moment,
    ) -> LiveShard {
        LiveShard::of_node(config, Arc::new(Switch::new(1)), me, 0, pushdown, now)
    }

    pub fn of_node(
        config: Config,
        switch: Arc<Switch>,
        node: Incarnation,
        index: u16,
        pushdown: Box<dyn Pushdown>,
        now: Moment,
    ) -> LiveShard {
        let me = Incarnation(node.0 + u32::from(index));
        LiveShard {
            services: Services::new(config, me, Outgoing::new(switch, node, me), pushdown, now),
            transactions: Transactions::new(now),
            recovery: Recovery::default(),
            postponed: PostponedView::default(),
            reporter: Reporter::default(),
            coordinator: None,
            mail: Mail::default(),
            trees_made: 0,
            seeks_confirmation: false,
            questions: VecDeque::new(),
        }
    }

    pub fn switch(&self) -> &Switch {
        &self.services.outbox.messages.switch
    }

    fn settle_waivers(&mut self) {
        if self.services.cache.has_waivers_to_settle() {
            let unsettled = self.transactions.trees_with_unclaimed_writes();
            self.services.cache.settle_waivers(&unsettled);
            self.settle();
        }
    }

    fn handle_message(&mut self, from: Incarnation, epoch: Epoch, message: Message) {
        if !matches!(message, Message::View(_))
            && let Some(view) = self.postponed.take_for(epoch, self.services.standing.view.epoch)
        {
            self.enter(view);
        }
        let LiveShard { services: shard, transactions, recovery, reporter, coordinator, .. } = self;
        let is_current = epoch == shard.standing.view.epoch;
        if !matches!(message, Message::Round(_)) {
            shard.last_needed = shard.now;
        }
        match message {
            Message::View(view) => self.learn(*view),
            _ if !is_current && shard.standing.view.member_with(from).is_none() => {}
            Message::Ping => shard.send(from, Message::Pong),
            Message::Pong => shard.outbox.messages.note_pong(from),
            Message::Parcel(parcel) => shard.outbox.parcels.push_back(parcel.into()),
            // The operations of an earlier era are over, and its pages in transit are lost.
            _ if epoch < shard.standing.view.era => {}
            Message::Cache(message) => shard.cache.handle_message(from, message, is_current),
            Message::Attachment(attachment) => shard.cache.attach(&attachment),
            Message::TableLock(message) => {
                transactions.handle_table_lock_message(shard, from, message)
            }
            Message::Victim { transaction, ticket, gives_way } => {
                transactions.with(transaction, |it| it.handle_victim(shard, ticket, gives_way))
            }
            Message::PassBooking { transaction, ticket, blocker } => {
                transactions.with(transaction, |it| it.pass_booking(shard, ticket, blocker))
            }
            Message::Prompt => {}
            Message::ReplayStarts(starts) => shard.progress.replay_starts.merge(&starts),
            Message::Replay(entries) => recovery.replay.take_on(entries),
            Message::HandedOver { nominee, ticket, patron, location, has_sharers } => {
                let patron = TransactionId { node: from, number: patron };

                transactions.with(nominee, |it| {
                    it.handle_handed_over(shard, ticket, patron, (location, has_sharers))
                })
            }
            Message::AwaitStamp { transaction, successor } => {
                let successor = TransactionId { node: from, number: successor };
                handle_await_stamp(shard, transactions.get_mut(transaction), transaction, successor)
            }
            Message::StampTaken { transaction, predecessor } => {
                let predecessor = TransactionId { node: from, number: predecessor };
                transactions.handle_stamp_taken(shard, transaction, predecessor)
            }
            Message::Durable(verdict) => {
                transactions.with(verdict.follower, |it| it.handle_verdict(shard, verdict))
            }
            Message::Logged { transaction, timestamp } => {
                // So that a commit is acknowledged whatever becomes of the node.
                let forwarded = transactions.get(transaction).filter(|it| it.is_forwarded());
                if let Some(asked_at) = forwarded.and_then(|it| it.asked_at) {
                    shard.outbox.messages.confirm(asked_at);
                }
                transactions.with(transaction, |it| it.handle_logged(shard, timestamp))
            }
            Message::Declined { transaction, draw, is_doomed } => {
                transactions.with(transaction, |it| it.handle_declined(shard, draw, is_doomed))
            }
            Message::Submission(submission) if !is_current => {
                coordinator::decline_late(shard, from, &submission)
            }
            Message::RankedCommit(commit) if !is_current => {
                coordinator::decline_ranked(shard, from, &commit)
            }
            Message::Dispensed { drawn, .. } if !is_current => {
                drawn.and_then(|it| it.rank).into_iter().for_each(|rank| step_aside(shard, rank))
            }
            // These are about a submission, which may have been declined since, or a rank, which may outlive its epoch.
            Message::PassedVerdict(_)
            | Message::PassedProbe(_)
            | Message::StepAside { .. }
            | Message::DrawsNoMore { .. } => {
                if let Some(coordinator) = coordinator {
                    coordinator.handle_message(shard, from, message);
                }
            }
            // The rest are repeated in each epoch.
            _ if !is_current => {}
            Message::Custody(custody) => recovery.replay.note_custody(from, *custody),
            Message::PageLost(page) => recovery.handle_lost_page(shard, page, from),
            Message::Reached { barrier, headway } => {
                recovery.note_reached(barrier, headway);
                recovery.take_next_steps(shard, transactions);
            }
            Message::Stamps { last } => transactions.handle_stamps(shard, last),
            Message::RankedStamp { transaction, ticket, stamp } => {
                transactions.with(transaction, |it| it.handle_ranked_stamp(shard, ticket, stamp))
            }
            Message::Dispensed { transaction, ticket, dispensed, drawn } => {
                transactions.handle_dispensed(shard, transaction, ticket, dispensed, drawn)
            }
            Message::Round(round) => reporter.handle_round(shard, transactions, from, &round),
            Message::WantStamps { .. }
            | Message::Sequence(_)
            | Message::Legacies(_)
            | Message::RankedCommit(_)
            | Message::Submission(_)
            | Message::Report(_) => {
                let coordinator =
                    coordinator.as_mut().expect("all members agree on the coordinator");
                coordinator.handle_message(shard, from, message);
            }
        }
    }

    fn learn(&mut self, view: View) {
        if let Some(view) = self.postponed.consider(
            self.services.me,
            view,
            &self.services.standing,
            self.services.now,
        ) {
            self.enter(view);
        }
    }

    fn enter(&mut self, view: View) {
        let (me, epoch) = (self.services.me, view.epoch);
        if epoch <= self.services.standing.view.epoch || view.member_with(me).is_none() {
            return;
        }
        // All that was set off in the old epoch is handled, or sent, as part of it.
        self.settle();
        let mut legacies = Vec::new();
        if let Some(coordinator) = &mut self.coordinator {
            legacies = coordinator.resign(&mut self.services);
            self.settle();
        }
        let turnover = Turnover::between(&self.services.standing.view, &view);
        self.recovery.enter(&mut self.services, &mut self.transactions, view, legacies);
        let last = self.coordinator.take().filter(|_| turnover == Turnover::Members);
        self.coordinator = (self.services.standing.coordinator() == Some(me))
            .then(|| Coordinator::new(epoch, last));
    }

    pub fn handle_storage(&mut self, now: Moment, event: StorageEvent) {
        let LiveShard { services: shard, transactions, recovery, .. } = self;
        if shard.standing.is_abandoned {
            return;
        }
        shard.advance(now);
        match event {
            StorageEvent::Durable { end } => self.handle_durable(end),
            StorageEvent::SetAside { is_granted } => {
                shard.log.space.handle_answer(is_granted);
                transactions.unpark(shard);
            }
            StorageEvent::Confirmed => self.handle_confirmation_by_stores(),
            StorageEvent::Sealed { log } => {
                recovery.replay.handle_sealed(log);
                recovery.take_next_steps(shard, transactions);
            }
            StorageEvent::LogRead { log, entries, next } => {
                recovery.replay.handle_log_read(shard, log, entries, next)
            }
            StorageEvent::Fenced => return self.abandon(),
            about_a_page => {
                let was_clogged = shard.cache.is_clogged();
                shard.cache.handle_storage(about_a_page);
                if was_clogged {
                    transactions.unpark(shard);
                }
            }
        }
        self.settle();
    }

    fn handle_durable(&mut self, end: LogIndex) {
        let shard = &mut self.services;
        let was_hesitant = shard.is_log_hesitant();
        while let Some((sent, records)) = shard.log.take_durable(end) {
            shard.outbox.messages.confirm(sent);
            // They have lain untouched for a whole sync.
            for record in records.iter().take(2 * WARMING_BATCH) {
                if let Appended::Own(number) = record {
                    self.transactions.get(*number).inspect(|&it| prefetch(it));
                }
            }
            for record in records {
                match record {
                    Appended::Own(number) => {
                        self.transactions.with(number, |it| it.finish_logging(shard))
                    }
                    Appended::Awaited(node, verdict) => shard.send(node, Message::Durable(verdict)),
                    Appended::Forwarded(TransactionId { node, number }, timestamp) => {
                        shard.send(node, Message::Logged { transaction: number, timestamp });
                    }
                }
            }
        }
        if was_hesitant {
            self.transactions.unpark(shard);
        }
        self.recovery.replay.proceed(shard);
    }

    pub fn handle_control(&mut self, now: Moment, event: ControlEvent) {
        let shard = &mut self.services;
        if shard.standing.is_abandoned {
            return;
        }
        shard.advance(now);
        match event {
            ControlEvent::Lease { until } => {
                shard.standing.lease_until = shard.standing.lease_until.max(until);
                self.transactions.offer_unvouched_replies(shard);
                self.transactions.unpark(shard);
            }
            ControlEvent::View(view) => self.learn(view),
            ControlEvent::LogsRetired { .. } => {}
            ControlEvent::Removed => return self.abandon(),
        }
        self.settle();
    }

    /// Answers then wait for the next renewal, as after any lapse.
    pub(crate) fn end_lease(&mut self, now: Moment) {
        self.services.advance(now);
        let standing = &mut self.services.standing;
        standing.lease_until = standing.lease_until.min(now);
    }

    /// While the stores are full, only what drops a tree commits.
    pub fn note_space(&mut self, stores_have_space: bool) {
        self.services.log.stores_are_full = !stores_have_space;
        self.services.cache.note_space(stores_have_space);
    }

    /// A commit that is not far smaller first has its space set aside.
    pub fn note_room(&mut self, bytes: usize) {
        self.services.log.space.room = Some(bytes as u64);
    }

    /// For each tick, with those of its reads that the stores can't answer for good.
    pub fn note_lost_pages(&mut self, pages: impl Iterator<Item = PageId>) {
        let shard = &mut self.services;
        if !shard.standing.is_open() {
            for page in Vec::from_iter(pages.filter(|&it| shard.cache.needs_quarantine(it))) {
                shard.broadcast(Message::PageLost(page));
            }
        }
    }

    /// Whether the stores have passed over an entry of its log for as long as anyone waits.
    pub fn is_log_stuck_for_space(&self) -> bool {
        self.services.log.stores_are_full && self.services.is_log_overdue()
    }

    /// To be called every 5 ms or so. It includes a flush.
    pub fn handle_tick(&mut self, now: Moment) {
        self.take_mail(now);
        let shard = &mut self.services;
        if shard.standing.is_abandoned {
            return;
        }
        shard.advance(now);
        let (view, messages) = (&shard.standing.view, &mut shard.outbox.messages);
        shard.traffic.note_tick(&shard.metrics, view.shard_count(), self.transactions.iter().len());
        messages.is_busy =
            shard.traffic.keeps_channels_busy(messages.switch.shard_count(), view.members.len());
        shard.standing.note_tick(now);
        self.transactions.review(shard);
        self.recovery.relock.give_up_on_the_ended(shard, &self.transactions);
        if let Some(coordinator) = &mut self.coordinator {
            coordinator.handle_tick(shard);
        }
        if shard.standing.is_demoted
            && shard.standing.is_open()
            && !planted!(demoted_node_keeps_pages)
        {
            shard.cache.shed(now - shard.standing.closed_at);
        }
        if let Some(view) = self.postponed.take_if_overdue(now) {
            self.enter(view);
        }
        self.continue_leaving();
        // The questions in flight may be overdue.
        self.seeks_confirmation = true;
        self.flush(now);
        let outbox = &mut self.services.outbox;
        for peer in outbox.messages.switch.tick(now) {
            outbox.control.push_back(ControlCommand::Suspect { peer });
        }
    }

    /// Refuses new transactions, and hands everything over. The control plane's `Removed` follows.
    pub fn start_leaving(&mut self, now: Moment) {
        let shard = &mut self.services;
        shard.advance(now);
        if shard.standing.departure == Departure::Staying {
            shard.standing.departure = Departure::HandingOver;
            shard.outbox.control.push_back(ControlCommand::StartLeaving);
        }
    }

    /// Once the shard is open in an epoch that shows it leaving, no peer sends it anything new.
    fn continue_leaving(&mut self) {
        let standing = &self.services.standing;
        let is_known =
            standing.view.member_with(self.services.me).is_some_and(|it| it.is_leaving());
        if standing.departure != Departure::HandingOver || !is_known || !standing.is_open() {
            return;
        }
        let holds_no_page = self.services.cache.evacuate();
        self.settle();
        let shard = &mut self.services;
        if holds_no_page
            && self.transactions.iter().len() == 0
            && shard.log.is_drained()
            && shard.outbox.messages.confirm_delivery(&shard.standing.view)
        {
            shard.standing.departure = Departure::Finished;
            shard.outbox.control.push_back(ControlCommand::FinishLeaving);
        }
    }

    /// Fails all transactions, for good. Their replies can still be collected.
    pub fn abandon(&mut self) {
        self.services.standing.is_abandoned = true;
        self.forget_questions();
        self.switch().quit(self.services.outbox.messages.node);
        self.transactions.fail_all(&mut self.services, EVICTED);
    }

    /// Whether [`LiveShard::flush`] has anything to do, or there is output to collect.
    pub fn wants_flush(&self) -> bool {
        let Services { outbox, stamps, standing, log, cache, .. } = &self.services;
        outbox.messages.wants_flush()
            || self.seeks_confirmation
            || outbox.messages.mailbox().has_mail()
            || stamps.has_unsent() && standing.is_open()
            || log.can_append()
            || log.space.wants_to_ask()
            || self.recovery.replay.can_continue(&self.services)
            || cache.has_backlog()
            || !outbox.storage.is_empty()
            || cache.has_storage_commands()
            || !outbox.control.is_empty()
    }

    /// Whether no one has needed it for a while, so that its ticks may be rare until that changes.
    pub fn is_idle(&self) -> bool {
        let Services { now, last_needed, standing, .. } = &self.services;
        *now - *last_needed > IDLE_AFTER
            && self.transactions.iter().len() == 0
            && standing.is_open()
    }

    /// Whether a queue for a hot row moves only as fast as this shard handles its input.
    pub fn is_hurried(&self) -> bool {
        self.services.outbox.messages.is_hurried(self.services.now)
    }

    /// Ends a batch of input: one request for timestamps, one log entry, one visit to the switch.
    pub fn flush(&mut self, now: Moment) {
        if self.services.standing.is_abandoned {
            return;
        }
        self.take_mail(now);
        self.services.advance(now);
        self.recovery.replay.proceed(&mut self.services);
        self.settle_waivers();
        self.services.cache.maintain();
        self.settle();
        self.services.request_stamps();
        self.settle();
        let Services { outbox, log, .. } = &mut self.services;
        outbox.storage.extend(log.take_append(now, &outbox.messages.switch.time_of_day));
        let is_unlogged =
            |number| self.transactions.get(number).is_some_and(|it| it.has_unlogged_commit());
        outbox.storage.extend(log.space.take_command(now, is_unlogged));
        outbox.messages.flush(now);
        self.ask_for_confirmation(now);
    }

    /// The shards of this node that it has given mail.
    pub fn take_posted(&mut self) -> Posted {
        std::mem::take(&mut self.services.outbox.messages.posted)
    }

    pub fn poll_storage(&mut self) -> Option<StorageCommand> {
        let Services { outbox, cache, .. } = &mut self.services;
        outbox.storage.pop_front().or_else(|| cache.outbox().storage.pop_front())
    }

    pub fn poll_control(&mut self) -> Option<ControlCommand> {
        self.services.outbox.control.pop_front()
    }

    /// A transaction whose reply has come since it was last asked for.
    pub fn poll_ready(&mut self) -> Option<TransactionId> {
        self.services.outbox.ready.pop_front()
    }

    /// Runs whatever an input has set off inside this shard. Handlers only queue such things, so
    /// none is ever entered twice.
    #[inline]
    fn settle(&mut self) {
        let shard = &mut self.services;
        if !(shard.cache.outbox().events.is_empty() && shard.outbox.own.is_empty()) {
            self.handle_own_input();
        }
        self.services.forward_cache_messages();
    }

    #[inline]
    fn handle_answer(&mut self, from: Incarnation, answer: Answer) {
        let LiveShard { services: shard, transactions, recovery, .. } = self;
        if answer.transaction == REPLAY_NUMBER {
            recovery.replay.handle_answer(shard)
        } else if recovery.relock.awaits(&answer) {
            recovery.relock.handle_answer(shard, transactions, from, answer)
        } else {
            transactions.with(answer.transaction, |it| it.handle_answer(shard, from, answer))
        }
    }

    fn handle_own_input(&mut self) {
        loop {
            let LiveShard { services: shard, transactions, .. } = self;
            if let Some(event) = shard.cache.outbox().events.pop_front() {
                match event {
                    Event::Answer { from, answer } => self.handle_answer(from, answer),
                    Event::Probe(probe) => transactions.handle_probe(shard, probe),
                    Event::Awaited { owner, transaction } => {
                        transactions.with(transaction, |it| it.handle_awaited(shard, owner))
                    }
                    Event::Nomination { owner, nomination } => transactions
                        .with(nomination.patron.0.number, |it| {
                            it.handover.handle_nomination(shard, it.id.number, owner, *nomination)
                        }),
                    Event::Verdict(verdict) => {
                        transactions.with(verdict.follower, |it| it.handle_verdict(shard, verdict))
                    }
                }
            } else if let Some(message) = shard.outbox.own.pop_front() {
                let (me, epoch) = (shard.me, shard.standing.view.epoch);
                self.handle_message(me, epoch, message);
            } else {
                return;
            }
        }
    }
}
