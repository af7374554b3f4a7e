//! How a live shard asks for confirmations, and takes them in (`confirmation/mod.rs`).

use tidepool_base::Moment;
use tidepool_base::storage::StorageCommand;

use super::LiveShard;

impl LiveShard {
    /// A quorum of the voters has granted a renewal that was sent then.
    pub fn handle_renewal(&mut self, sent: Moment) {
        self.services.outbox.messages.confirm(sent);
    }

    pub(crate) fn lease_until(&self) -> Moment {
        self.services.standing.lease_until
    }

    pub(crate) fn has_given_up_on_lease(&self) -> bool {
        self.services.standing.has_given_up_on_lease(self.services.now)
    }

    /// Among the shards of its node.
    pub(crate) fn index(&self) -> usize {
        self.services.outbox.messages.index()
    }

    /// The question goes at the end of the round, for all who wait by then.
    pub(crate) fn seek_confirmation(&mut self, now: Moment) {
        self.services.advance(now);
        (self.services.last_needed, self.seeks_confirmation) = (now, true);
    }

    pub(super) fn ask_for_confirmation(&mut self, now: Moment) {
        let outbox = &mut self.services.outbox;
        if std::mem::take(&mut self.seeks_confirmation)
            && outbox.messages.switch.confirmations.begin_question(now)
        {
            self.questions.push_back(now);
            outbox.storage.push_back(StorageCommand::Confirm);
        }
    }

    pub(super) fn forget_questions(&mut self) {
        let confirmations = &self.services.outbox.messages.switch.confirmations;
        self.questions.drain(..).for_each(|_| confirmations.finish_question());
    }

    /// If a later question has overtaken the oldest, its answer proves as much.
    pub(super) fn handle_confirmation_by_stores(&mut self) {
        let messages = &mut self.services.outbox.messages;
        messages.confirm(self.questions.pop_front().expect("the stores were asked"));
        messages.switch.confirmations.finish_question();
        self.seeks_confirmation |= messages.switch.confirmations.is_question_due();
    }
}
