//! A run of encoded messages from one shard to another, within a frame between their nodes.
//!
//! ```text
//! section = from:u16 to:u16 epoch:u32 kind:u8 length:u32 message*
//! ```
//!
//! `layout.rs` has the messages. The shards are counted from the first of their nodes.

use bytes::{Buf, BufMut};
use tidepool_base::Epoch;
use tidepool_cache::{Action, Message as CacheMessage, Urgency};

use crate::transport::layout::encode;
use crate::transport::message::Message;

/// In place of the addressee.
pub const EVERY_SHARD: u16 = u16::MAX;
const HEADER_BYTES: usize = 13;
const KIND_AT: usize = 8;
const KEPT_BYTES: usize = 64 << 10;

/// What messages ask of the shard that gets them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Kind {
    /// They can wait for its next round.
    #[default]
    Quiet,
    /// They take only a moment, and end no request of its clients.
    Routine,
    /// They take only a moment, but may end requests of its clients.
    Brief,
    Demanding,
    /// Only a view, which a shard needs once.
    View,
}

impl Kind {
    pub fn of(message: &Message) -> Kind {
        match message {
            Message::View(_) => Kind::View,
            Message::Cache(message) => Kind::for_cache(message),
            _ if message.is_routine() => Kind::Routine,
            _ if message.is_brief() => Kind::Brief,
            _ => Kind::Demanding,
        }
    }

    #[inline]
    pub fn for_cache(message: &CacheMessage) -> Kind {
        match message {
            _ if message.urgency() == Urgency::Whenever => Kind::Quiet,
            CacheMessage::Operation(operation) => match operation.action {
                Action::Scan { is_bulk: true, .. } => Kind::Demanding,
                _ => Kind::Routine,
            },
            CacheMessage::Answer(_) | CacheMessage::Probe(_) | CacheMessage::Verdict(_) => {
                Kind::Brief
            }
            _ => Kind::Demanding,
        }
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Address {
    pub from: u16,
    pub to: u16,
    pub epoch: Epoch,
}

pub struct Section<'a> {
    pub address: Address,
    pub kind: Kind,
    pub messages: &'a [u8],
}

#[derive(Default)]
pub struct Sections {
    bytes: Vec<u8>,
    /// The last section's address, and where it starts.
    last: Option<(Address, usize)>,
}

impl Sections {
    pub fn of(address: Address, message: &Message) -> Sections {
        let mut sections = Sections::default();
        sections.push(address, Kind::of(message), |bytes| encode(message, bytes));
        sections
    }

    pub fn bytes(&self) -> &[u8] {
        &self.bytes
    }

    /// Adds the message that `write` appends.
    #[inline]
    pub fn push(&mut self, address: Address, kind: Kind, write: impl FnOnce(&mut Vec<u8>)) {
        let start = match self.last {
            Some((last, start)) if last == address => start,
            _ => self.begin(address),
        };
        write(&mut self.bytes);
        let length = self.bytes.len() - start - HEADER_BYTES;
        let length = u32::try_from(length).expect("a round's messages are limited");
        let (known, rest) = self.bytes[start + KIND_AT..].split_at_mut(1);
        known[0] = known[0].max(kind as u8);
        rest[..size_of::<u32>()].copy_from_slice(&length.to_le_bytes());
    }

    fn begin(&mut self, address: Address) -> usize {
        let (start, mut header) = (self.bytes.len(), [0; HEADER_BYTES]);
        let mut writer = &mut header[..];
        writer.put_u16_le(address.from);
        writer.put_u16_le(address.to);
        writer.put_u32_le(address.epoch.0);
        self.bytes.extend_from_slice(&header);
        self.last = Some((address, start));
        start
    }

    pub fn clear(&mut self) {
        self.bytes.clear();
        self.bytes.shrink_to(KEPT_BYTES);
        self.last = None;
    }
}

/// Ends at the first section that is not whole.
pub fn sections(mut bytes: &[u8]) -> impl Iterator<Item = Section<'_>> {
    std::iter::from_fn(move || {
        let (mut header, rest) = bytes.split_at_checked(HEADER_BYTES)?;
        let (from, to) = (header.get_u16_le(), header.get_u16_le());
        let address = Address { from, to, epoch: Epoch(header.get_u32_le()) };
        let kinds = [Kind::Quiet, Kind::Routine, Kind::Brief, Kind::Demanding, Kind::View];
        let kind = *kinds.get(usize::from(header.get_u8()))?;
        let messages;
        (messages, bytes) = rest.split_at_checked(header.get_u32_le() as usize)?;
        Some(Section { address, kind, messages })
    })
}
