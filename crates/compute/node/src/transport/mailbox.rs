//! The queue in memory by which all messages reach a shard.
//!
//! It loses nothing and is never full, so a shard that is slow holds up no link. The protocols limit
//! what they have in flight, and a shard that stops for long takes its node with it.

use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::vec::Drain;

use parking_lot::Mutex;
use smallvec::SmallVec;
use tidepool_base::{Epoch, Incarnation};

use crate::transport::layout::{Encoded, encode};
use crate::transport::message::Message;
use crate::transport::section::{Kind, Section};

/// More mail than this takes more than a moment.
const MAX_BRIEF_LETTERS: usize = 64;
const MAX_BRIEF_BYTES: usize = 4096;
const KEPT_LETTERS: usize = 1024;
const KEPT_BYTES: usize = 1 << 20;

/// The shards that have been given mail and are yet to be told, by index. Each comes with what all
/// its mail asks of it.
#[must_use]
#[derive(Default)]
pub struct Posted(pub SmallVec<[(usize, Kind); 8]>);

impl Posted {
    pub fn note(&mut self, index: usize, kind: Kind) {
        match self.0.iter_mut().find(|(known, _)| *known == index) {
            Some((_, known)) => *known = kind.max(*known),
            None => self.0.push((index, kind)),
        }
    }
}

/// Messages in order.
#[derive(Default)]
pub struct Mail {
    /// Runs of messages from one sender: so many bytes of `bytes`, or with none, the next of `whole`.
    letters: Vec<(Incarnation, Epoch, usize)>,
    /// Those that are encoded, end to end.
    bytes: Vec<u8>,
    whole: Vec<Message>,
    kind: Kind,
}

/// A message with its sender and epoch. If it is not encoded, it is the next of those that are whole.
pub type Letter<'a> = (Incarnation, Epoch, Option<Encoded<'a>>);

impl Mail {
    pub fn is_empty(&self) -> bool {
        self.letters.is_empty()
    }

    #[inline]
    pub fn push(&mut self, from: Incarnation, epoch: Epoch, kind: Kind, message: Message) {
        let start = self.bytes.len();
        match message.has_page() {
            true => encode(&message, &mut self.bytes),
            false => self.whole.push(message),
        }
        self.letters.push((from, epoch, self.bytes.len() - start));
        self.kind = self.kind.max(kind);
    }

    pub fn push_encoded(&mut self, from: Incarnation, epoch: Epoch, kind: Kind, messages: &[u8]) {
        assert!(!messages.is_empty(), "shard {from} sent an empty section");
        self.bytes.extend_from_slice(messages);
        self.letters.push((from, epoch, messages.len()));
        self.kind = self.kind.max(kind);
    }

    /// The messages in order, and those of them that are whole. [`Mail::clear`] must follow.
    #[inline]
    pub fn open(&mut self) -> (impl Iterator<Item = Letter<'_>>, Drain<'_, Message>) {
        let (mut letters, mut bytes) = (self.letters.iter(), &self.bytes[..]);
        let (mut from, mut epoch, mut run) = <(_, _, &[u8])>::default();
        let next = move || {
            if run.is_empty() {
                let length;
                (from, epoch, length) = *letters.next()?;
                run = bytes.split_off(..length).expect("they were added");
            }
            let take = |run| Encoded::split_from(run).unwrap_or_else(|| malformed(from));
            Some((from, epoch, Some(&mut run).filter(|it| !it.is_empty()).map(take)))
        };
        (std::iter::from_fn(next), self.whole.drain(..))
    }

    pub fn clear(&mut self) {
        self.whole.clear();
        self.whole.shrink_to(KEPT_LETTERS);
        self.letters.clear();
        self.letters.shrink_to(KEPT_LETTERS);
        self.bytes.clear();
        self.bytes.shrink_to(KEPT_BYTES);
        self.kind = Kind::Quiet;
    }

    fn kind(&self) -> Kind {
        let is_brief =
            self.letters.len() <= MAX_BRIEF_LETTERS && self.bytes.len() <= MAX_BRIEF_BYTES;
        if is_brief { self.kind } else { Kind::Demanding }
    }
}

/// Only a holder of the cluster's secret, of this release, can send a frame.
#[cold]
pub fn malformed(sender: Incarnation) -> ! {
    panic!("shard {sender} sent a malformed message")
}

/// On cache lines of its own, since every thread of the node writes to it.
#[repr(align(128))]
pub struct Mailbox {
    index: usize,
    contents: Mutex<Contents>,
    has_mail: AtomicBool,
}

#[derive(Default)]
struct Contents {
    /// Mail goes in and out only for this incarnation of the node.
    node: Option<Incarnation>,
    newest_view: Epoch,
    mail: Mail,
}

impl Mailbox {
    pub fn new(index: usize) -> Mailbox {
        Mailbox { index, contents: Mutex::default(), has_mail: AtomicBool::new(false) }
    }

    pub fn reset(&self, node: Option<Incarnation>) {
        let mut contents = self.contents.lock();
        *contents = Contents { node, ..Contents::default() };
        self.has_mail.store(false, SeqCst);
    }

    #[inline]
    pub fn has_mail(&self) -> bool {
        self.has_mail.load(SeqCst)
    }

    /// Leaves `mail` empty.
    pub fn post_mail(&self, node: Incarnation, mail: &mut Mail, posted: &mut Posted) {
        self.post(node, mail.kind, posted, |contents| {
            contents.mail.letters.append(&mut mail.letters);
            contents.mail.whole.append(&mut mail.whole);
            contents.mail.bytes.append(&mut mail.bytes);
            contents.mail.kind = contents.mail.kind.max(mail.kind);
        });
        mail.clear();
    }

    /// For a section that has come from the node `sender`.
    pub fn post_section(
        &self,
        node: Incarnation,
        sender: Incarnation,
        &Section { address, kind, messages }: &Section,
        posted: &mut Posted,
    ) {
        self.post(node, kind, posted, |contents| {
            if kind == Kind::View && address.epoch <= contents.newest_view {
                return;
            } else if kind == Kind::View {
                contents.newest_view = address.epoch;
            }
            let from = Incarnation(sender.0 + u32::from(address.from));
            contents.mail.push_encoded(from, address.epoch, kind, messages);
        });
    }

    fn post(
        &self,
        node: Incarnation,
        kind: Kind,
        posted: &mut Posted,
        add: impl FnOnce(&mut Contents),
    ) {
        let mut contents = self.contents.lock();
        if contents.node != Some(node) {
            return;
        }
        let was_empty = contents.mail.is_empty();
        add(&mut contents);
        if contents.mail.is_empty() {
            return;
        } else if was_empty {
            self.has_mail.store(true, SeqCst);
        }
        if kind > Kind::Quiet {
            posted.note(self.index, contents.mail.kind());
        }
    }

    /// Exchanges what has been posted for `empty`.
    pub fn take(&self, node: Incarnation, empty: &mut Mail) {
        let mut contents = self.contents.lock();
        if contents.node == Some(node) {
            std::mem::swap(empty, &mut contents.mail);
            self.has_mail.store(false, SeqCst);
        }
    }
}
