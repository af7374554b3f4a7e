//! A shard's messages of one round, sorted by node and by sibling, until it hands them to the switch.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use tidepool_base::control::View;
use tidepool_base::{Epoch, Incarnation, Moment, planted};
use tidepool_cache::{Message as CacheMessage, Urgency};

use crate::transport::layout::{encode, encode_for_cache};
use crate::transport::mailbox::{Mail, Mailbox, Posted};
use crate::transport::merge::Part;
use crate::transport::message::Message;
use crate::transport::section::{Address, EVERY_SHARD, Kind, Sections};
use crate::transport::switch::Switch;

/// Long enough for a client's COMMIT to come, or the answers to its claims.
const HURRY: Duration = Duration::from_millis(3);

pub struct Outgoing {
    pub switch: Arc<Switch>,
    me: Incarnation,
    pub node: Incarnation,
    epoch: Epoch,
    /// For each other member, in order.
    parcels: Vec<Parcel>,
    /// The places of those that have anything.
    filled: Vec<usize>,
    /// By index. Its own stays empty.
    siblings: Vec<Mail>,
    parts: Vec<(Epoch, Part)>,
    has_urgent: bool,
    /// Whether each channel can expect an urgent message within a few milliseconds.
    pub is_busy: bool,
    hurried_until: Moment,
    /// While it leaves: the shards that have been sent something vital since their last `Ping`.
    unconfirmed: Option<BTreeSet<Incarnation>>,
    pinged: BTreeSet<Incarnation>,
    pub posted: Posted,
    /// How often it has put mail into a sibling's mailbox.
    pub sibling_posts: u64,
}

struct Parcel {
    node: Incarnation,
    shards: u16,
    sections: Sections,
    urgency: Urgency,
    /// Whether or not the shard is.
    is_hurried: bool,
}

impl Parcel {
    fn raise(&mut self, urgency: Urgency) {
        if self.urgency != Urgency::Now && urgency != Urgency::Whenever {
            self.urgency = urgency;
        }
    }
}

impl Outgoing {
    pub fn new(switch: Arc<Switch>, node: Incarnation, me: Incarnation) -> Outgoing {
        switch.join(node);
        Outgoing {
            siblings: std::iter::repeat_with(Mail::default).take(switch.shard_count()).collect(),
            switch,
            me,
            node,
            epoch: Epoch::default(),
            parcels: Vec::new(),
            filled: Vec::new(),
            parts: Vec::new(),
            has_urgent: false,
            is_busy: false,
            hurried_until: Moment::ZERO,
            unconfirmed: None,
            pinged: BTreeSet::new(),
            posted: Posted::default(),
            sibling_posts: 0,
        }
    }

    pub fn mailbox(&self) -> &Mailbox {
        self.switch.mailbox(self.index())
    }

    pub fn index(&self) -> usize {
        (self.me.0 - self.node.0) as usize
    }

    /// See [`crate::confirmation::Confirmations::confirm`]. The siblings are told at the end of the round.
    pub fn confirm(&mut self, sent: Moment) {
        let mut posted = Posted::default();
        self.switch.confirmations.confirm(sent, &mut posted);
        for (index, kind) in posted.0 {
            if index != self.index() {
                self.posted.note(index, kind);
                self.has_urgent = true;
            }
        }
    }

    pub fn enter(&mut self, view: &View, now: Moment) {
        self.flush(now);
        self.filled.clear();
        self.switch.enter(self.node, view, now, &mut self.posted);
        self.epoch = view.epoch;
        let others = view.members.iter().filter(|member| member.incarnation != self.node);
        self.parcels = Vec::from_iter(others.map(|member| Parcel {
            node: member.incarnation,
            shards: member.shards,
            sections: Sections::default(),
            is_hurried: false,
            urgency: Urgency::Whenever,
        }));
        self.unconfirmed = None;
        self.pinged.retain(|&shard| view.member_with(shard).is_some());
    }

    /// For any shard but this one. A message to a former member is dropped.
    pub fn send(&mut self, to: Incarnation, message: Message) {
        let (kind, urgency) = (Kind::of(&message), self.note_urgency(message.urgency()));
        if message.is_vital() {
            self.note_vital(to);
        }
        match self.siblings.get_mut(to.0.wrapping_sub(self.node.0) as usize) {
            Some(mail) => {
                let kind = if urgency == Urgency::Now { kind } else { Kind::Quiet };
                mail.push(self.me, self.epoch, kind, message);
            }
            None => {
                let Some((parcel, address)) = self.parcel_for(to, urgency) else { return };
                parcel.sections.push(address, kind, |bytes| encode(&message, bytes));
                parcel.is_hurried |= message.lets_next_writer_go_on();
            }
        }
    }

    /// [`Self::send`], for each. They are large, so those for other nodes are encoded where they lie.
    pub fn send_for_cache(&mut self, messages: &mut Vec<(Incarnation, CacheMessage)>) {
        let siblings = self.node.0..self.node.0 + self.siblings.len() as u32;
        let mut has_any_for_siblings = false;
        for &(to, ref message) in messages.iter() {
            if siblings.contains(&to.0) {
                has_any_for_siblings = true;
                continue;
            }
            let urgency = self.note_urgency(message.urgency());
            self.note_vital(to);
            if let Some((parcel, address)) = self.parcel_for(to, urgency) {
                let write = |bytes: &mut _| encode_for_cache(message, bytes);
                parcel.sections.push(address, Kind::for_cache(message), write);
            }
        }
        if has_any_for_siblings {
            for (to, message) in messages.drain(..) {
                if siblings.contains(&to.0) {
                    self.send(to, Message::Cache(message));
                }
            }
        }
        messages.clear();
    }

    /// Returns how urgent a message is on this shard.
    #[inline]
    fn note_urgency(&mut self, urgency: Urgency) -> Urgency {
        let is_now = urgency == Urgency::Now || urgency == Urgency::Soon && !self.is_busy;
        self.has_urgent |= is_now;
        if is_now { Urgency::Now } else { urgency }
    }

    /// For a message that is about to be added, unless its shard is no member.
    #[inline]
    fn parcel_for(&mut self, to: Incarnation, urgency: Urgency) -> Option<(&mut Parcel, Address)> {
        let place = self.parcels.partition_point(|parcel| parcel.node <= to).checked_sub(1)?;
        let index = to.0 - self.parcels[place].node.0;
        let address = self.address(index as u16);
        let parcel = Some(&mut self.parcels[place]).filter(|it| index < it.shards.into())?;
        if parcel.sections.bytes().is_empty() {
            self.filled.push(place);
        }
        parcel.raise(urgency);
        Some((parcel, address))
    }

    /// To every shard but this one, and those of the nodes in `except`. It crosses each link once.
    pub fn broadcast(&mut self, message: &Message, except: &[Incarnation]) {
        let (address, kind, mut encoded) =
            (self.address(EVERY_SHARD), Kind::of(message), Vec::new());
        encode(message, &mut encoded);
        let parcels = self.parcels.iter_mut().enumerate();
        for (place, parcel) in parcels.filter(|(_, it)| !except.contains(&it.node)) {
            self.filled.extend(parcel.sections.bytes().is_empty().then_some(place));
            parcel.sections.push(address, kind, |bytes| bytes.extend_from_slice(&encoded));
            parcel.raise(Urgency::Now);
        }
        for (_, mail) in (0..).zip(&mut self.siblings).filter(|(index, _)| *index != address.from) {
            mail.push_encoded(self.me, self.epoch, kind, &encoded);
        }
        self.has_urgent = true;
        if message.is_vital() {
            self.unconfirmed = None;
        }
    }

    /// Says this shard's part of what its node says once.
    pub fn contribute(&mut self, part: Part) {
        self.parts.push((self.epoch, part));
        self.has_urgent = true;
    }

    pub fn hurry(&mut self, now: Moment) {
        self.hurried_until = now + HURRY;
    }

    pub fn is_hurried(&self, now: Moment) -> bool {
        now < self.hurried_until
    }

    pub fn wants_flush(&self) -> bool {
        self.has_urgent
    }

    pub fn flush(&mut self, now: Moment) {
        self.has_urgent = false;
        if planted!(barrier_overtakes_messages) && !self.parts.is_empty() {
            self.has_urgent = true;
            return self.flush_parts(now);
        }
        for (index, mail) in self.siblings.iter_mut().enumerate() {
            if !mail.is_empty() {
                self.sibling_posts += 1;
                self.switch.mailbox(index).post_mail(self.node, mail, &mut self.posted);
            }
        }
        if !self.filled.is_empty() {
            let parcels = self.filled.iter().map(|&place| &self.parcels[place]).map(|it| {
                (it.node, it.sections.bytes(), it.urgency, it.is_hurried || self.is_hurried(now))
            });
            self.switch.send(self.node, parcels, now);
            for place in self.filled.drain(..) {
                let parcel = &mut self.parcels[place];
                parcel.sections.clear();
                parcel.is_hurried = false;
                parcel.urgency = Urgency::Whenever;
            }
        }
        self.flush_parts(now);
    }

    fn flush_parts(&mut self, now: Moment) {
        for part in self.parts.drain(..) {
            self.switch.merge(self.node, part, now, &mut self.posted);
        }
    }

    /// For a shard that leaves: whether every other has handled all its vital messages, and it all that
    /// they had sent by then. A channel's acknowledgment would show only that they are in a mailbox.
    pub fn confirm_delivery(&mut self, view: &View) -> bool {
        let everyone = || view.shards().filter(|&shard| shard != self.me).collect();
        let mut unconfirmed = self.unconfirmed.take().unwrap_or_else(everyone);
        for shard in Vec::from_iter(unconfirmed.extract_if(.., |&it| self.pinged.insert(it))) {
            self.send(shard, Message::Ping);
        }
        self.unconfirmed = Some(unconfirmed);
        self.pinged.is_empty()
    }

    pub fn note_pong(&mut self, from: Incarnation) {
        self.pinged.remove(&from);
    }

    #[inline]
    fn note_vital(&mut self, to: Incarnation) {
        if let Some(unconfirmed) = self.unconfirmed.as_mut().filter(|_| to != self.me) {
            unconfirmed.insert(to);
        }
    }

    fn address(&self, to: u16) -> Address {
        Address { from: (self.me.0 - self.node.0) as u16, to, epoch: self.epoch }
    }
}
