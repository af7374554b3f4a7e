//! A shard's messages of one round, sorted by node and by sibling, until it hands them to the switch.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use tidepool_base::control::View;
use tidepool_base::{Epoch, Incarnation, Moment, planted};
use tidepool_cache::Urgency;

use crate::transport::mailbox::{Mail, Mailbox, Posted};
use crate::transport::merge::Part;
use crate::transport::message::Message;
use crate::transport::section::{Address, EVERY_SHARD, Kind, Sections, encode};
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
    has_parcels: bool,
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
            has_parcels: false,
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
    #[inline]
    pub fn send(&mut self, to: Incarnation, message: Message) {
        let (from, epoch, kind) = (self.address(0).from, self.epoch, Kind::of(&message));
        let urgency = match message.urgency() {
            Urgency::Soon if !self.is_busy => Urgency::Now,
            urgency => urgency,
        };
        let is_vital = self.unconfirmed.is_some() && message.is_vital();
        if let Some(mail) = self.siblings.get_mut(to.0.wrapping_sub(self.node.0) as usize) {
            let kind = if urgency == Urgency::Now { kind } else { Kind::Quiet };
            mail.push(self.me, epoch, kind, message);
        } else {
            let after = self.parcels.partition_point(|parcel| parcel.node <= to);
            let has_shard = |it: &&mut Parcel| to.0 - it.node.0 < it.shards.into();
            let Some(parcel) = self.parcels[..after].last_mut().filter(has_shard) else { return };
            let address = Address { from, to: (to.0 - parcel.node.0) as u16, epoch };
            parcel.sections.push(address, kind, |bytes| encode(&message, bytes));
            parcel.raise(urgency);
            parcel.is_hurried |= message.lets_next_writer_go_on();
            self.has_parcels = true;
        }
        self.has_urgent |= urgency == Urgency::Now;
        if is_vital {
            self.note_vital(to);
        }
    }

    /// To every shard but this one, and those of the nodes in `except`. It crosses each link once.
    pub fn broadcast(&mut self, message: &Message, except: &[Incarnation]) {
        let (address, kind, mut encoded) =
            (self.address(EVERY_SHARD), Kind::of(message), Vec::new());
        encode(message, &mut encoded);
        for parcel in self.parcels.iter_mut().filter(|it| !except.contains(&it.node)) {
            parcel.sections.push(address, kind, |bytes| bytes.extend_from_slice(&encoded));
            parcel.raise(Urgency::Now);
        }
        for (_, mail) in (0..).zip(&mut self.siblings).filter(|(index, _)| *index != address.from) {
            mail.push_encoded(self.me, self.epoch, kind, &encoded);
        }
        (self.has_parcels, self.has_urgent) = (!self.parcels.is_empty(), true);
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
        if std::mem::take(&mut self.has_parcels) {
            let filled = self.parcels.iter().filter(|it| !it.sections.bytes().is_empty());
            let parcels = filled.map(|it| {
                (it.node, it.sections.bytes(), it.urgency, it.is_hurried || self.is_hurried(now))
            });
            self.switch.send(self.node, parcels, now);
            for parcel in &mut self.parcels {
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

    fn note_vital(&mut self, to: Incarnation) {
        if let Some(unconfirmed) = self.unconfirmed.as_mut().filter(|_| to != self.me) {
            unconfirmed.insert(to);
        }
    }

    fn address(&self, to: u16) -> Address {
        Address { from: (self.me.0 - self.node.0) as u16, to, epoch: self.epoch }
    }
}
