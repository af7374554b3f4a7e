//! A shard's mail, which it handles where it lies, a batch at a time.

use smallvec::SmallVec;
use tidepool_base::{Epoch, Incarnation, Moment, prefetch};
use tidepool_cache::{Message as CacheMessage, WARMING_BATCH};

use super::LiveShard;
use crate::transport::layout::{Encoded, Heading};
use crate::transport::mailbox::{Letter, malformed};
use crate::transport::message::Message;

/// About half of them are operations.
const BATCH: usize = 2 * WARMING_BATCH;

impl LiveShard {
    /// Handles the messages in its mailbox, as a flush does too. The more at once, the cheaper.
    pub fn take_mail(&mut self, now: Moment) {
        let messages = &self.services.outbox.messages;
        if self.services.standing.is_abandoned || !messages.mailbox().has_mail() {
            return;
        }
        let mut mail = std::mem::take(&mut self.mail);
        messages.mailbox().take(messages.node, &mut mail);
        self.services.advance(now);
        let (letters, whole) = mail.open();
        self.handle_letters(letters, whole);
        mail.clear();
        self.mail = mail;
        self.settle_waivers();
    }

    fn handle_letters<'a>(
        &mut self,
        mut letters: impl Iterator<Item = Letter<'a>>,
        mut whole: std::vec::Drain<'_, Message>,
    ) {
        let mut batch = SmallVec::<[Letter; BATCH]>::new();
        loop {
            letters.by_ref().take(BATCH).for_each(|letter| batch.push(letter));
            self.warm(&batch, whole.as_slice());
            for &(from, epoch, encoded) in &batch {
                match encoded {
                    Some(encoded) => self.handle_encoded(from, epoch, encoded),
                    None => {
                        self.handle_message(from, epoch, whole.next().expect("it has a letter"))
                    }
                }
                self.settle();
            }
            if batch.len() < BATCH {
                return;
            }
            batch.clear();
        }
    }

    /// Asks for the memory that they will touch.
    fn warm(&self, letters: &[Letter], whole: &[Message]) {
        let (cache, mut whole) = (&self.services.cache, whole.iter());
        cache.warm_keys(letters.iter().filter_map(|(_, _, encoded)| {
            match encoded.map_or_else(|| whole.next().map(Heading::of), Encoded::heading)? {
                Heading::Operation { page, key } => return Some((page, key)),
                Heading::Answer { page, transaction } => {
                    cache.warm_home(page);
                    self.transactions.get(transaction).inspect(|&it| prefetch(it));
                }
                Heading::Other => {}
            }
            None
        }));
    }

    /// An operation or an answer of the present epoch goes straight to its handler, and is never a [`Message`].
    fn handle_encoded(&mut self, from: Incarnation, epoch: Epoch, encoded: Encoded) {
        let shard = &mut self.services;
        let is_current = epoch == shard.standing.view.epoch;
        if is_current && encoded.is_operation() {
            shard.last_needed = shard.now;
            let Some(operation) = encoded.operation() else { malformed(from) };
            shard.cache.handle_operation(operation);
        } else if is_current && encoded.is_answer() {
            shard.last_needed = shard.now;
            let Some(answer) = encoded.answer() else { malformed(from) };
            match shard.cache.may_skip_queue(from, &answer) {
                true => self.handle_answer(from, answer),
                false => shard.cache.handle_message(from, CacheMessage::Answer(answer), true),
            }
        } else {
            let Some(message) = encoded.message() else { malformed(from) };
            self.handle_message(from, epoch, message);
        }
    }
}
