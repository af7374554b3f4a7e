//! The queue in memory by which all messages reach a shard.
//!
//! It loses nothing and is never full, so a shard that is slow holds up no link. The protocols limit
//! what they have in flight, and a shard that stops for long takes its node with it.

use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use parking_lot::Mutex;
use smallvec::SmallVec;
use tidepool_base::{Epoch, Incarnation};

use crate::transport::message::Message;
use crate::transport::section::{Kind, Section, decode, encode};

/// More mail than this takes more than a moment.
const MAX_BRIEF_LETTERS: usize = 64;
const MAX_BRIEF_BYTES: usize = 2048;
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
    letters: Vec<(Incarnation, Epoch, Letter)>,
    /// Those that are encoded, end to end.
    bytes: Vec<u8>,
    kind: Kind,
}

enum Letter {
    Whole(Message),
    /// So many bytes.
    Encoded(usize),
}

impl Mail {
    pub fn is_empty(&self) -> bool {
        self.letters.is_empty()
    }

    #[inline]
    pub fn push(&mut self, from: Incarnation, epoch: Epoch, kind: Kind, message: Message) {
        let letter = if message.has_page() {
            let start = self.bytes.len();
            encode(&message, &mut self.bytes);
            Letter::Encoded(self.bytes.len() - start)
        } else {
            Letter::Whole(message)
        };
        self.letters.push((from, epoch, letter));
        self.kind = self.kind.max(kind);
    }

    pub fn push_encoded(&mut self, from: Incarnation, epoch: Epoch, kind: Kind, messages: &[u8]) {
        self.bytes.extend_from_slice(messages);
        self.letters.push((from, epoch, Letter::Encoded(messages.len())));
        self.kind = self.kind.max(kind);
    }

    /// Gives `handle` each message with its sender and epoch, and is empty afterwards.
    pub fn drain(&mut self, mut handle: impl FnMut(Incarnation, Epoch, Message)) {
        let mut bytes = &self.bytes[..];
        for (from, epoch, letter) in self.letters.drain(..) {
            match letter {
                Letter::Whole(message) => handle(from, epoch, message),
                Letter::Encoded(length) => {
                    for message in decode(bytes.split_off(..length).expect("they were added")) {
                        // Only a holder of the cluster's secret, of this release, can send a frame.
                        let fail = |why| panic!("shard {from} sent a malformed message: {why}");
                        handle(from, epoch, message.unwrap_or_else(fail));
                    }
                }
            }
        }
        self.clear();
    }

    fn clear(&mut self) {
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
