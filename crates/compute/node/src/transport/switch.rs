//! What a node's shards share in order to reach each other and other nodes: a mailbox for each, and one
//! channel to each other node.
//!
//! It does no I/O, and any thread may call it. Whoever reads a link calls [`Switch::receive`]. Whoever
//! calls [`Switch::transmit`] sends all that the shards have handed over by then, so the less often
//! that is, the more each frame carries. None of it waits for a shard, so a node whose shards are all
//! in long steps still acknowledges and is heard.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;

use parking_lot::{Mutex, RwLock};
use tidepool_base::control::View;
use tidepool_base::{Epoch, Incarnation, Moment, planted};
use tidepool_cache::{SharedCopies, Urgency};
use tidepool_membership::PeerReport;

use crate::confirmation::Confirmations;
use crate::transport::channel::{Channel, Frame, ends_of, time_of_day_in};
use crate::transport::mailbox::{Mailbox, Posted};
use crate::transport::merge::{Merge, Part};
use crate::transport::message::Message;
use crate::transport::section::{Address, EVERY_SHARD, Sections, sections};
use crate::transport::time_of_day::TimeOfDay;

/// Every shard passes its ticks on, and the channels need only some.
const LEAST_TICK: Duration = Duration::from_millis(1);
/// Complaints about a peer come this often at least, and end with an eviction before they have lasted that long.
const COMPLAINT_GAP: Duration = Duration::from_millis(500);
const LASTING_COMPLAINT: Duration = Duration::from_secs(2);

pub struct Switch {
    pub time_of_day: TimeOfDay,
    pub confirmations: Confirmations,
    mailboxes: Box<[Mailbox]>,
    membership: RwLock<Membership>,
    merge: Mutex<Merge>,
    watch: Mutex<Watch>,
    /// Whether some channel is urgent, and whether one of those is in a hurry.
    has_urgent: AtomicBool,
    is_hurried: AtomicBool,
}

/// Of one incarnation of the node.
#[derive(Default)]
struct Membership {
    node: Incarnation,
    is_member: bool,
    /// If it has several shards.
    copies: Option<Arc<SharedCopies>>,
    /// The newest that any shard has entered.
    view: Arc<View>,
    /// Any node above this that sends a frame has joined in a view still to be learnt.
    newest_member: Incarnation,
    /// In order of incarnation.
    peers: Vec<Peer>,
    /// Their incarnations, which a search finds in a line or two of memory.
    numbers: Vec<Incarnation>,
}

#[repr(align(128))]
struct Peer {
    node: Incarnation,
    is_urgent: AtomicBool,
    channel: Mutex<Channel>,
}

#[derive(Default)]
struct Watch {
    last_tick: Moment,
    /// The first and the last of a run of complaints about peers.
    complaints: Option<(Moment, Moment)>,
}

impl Membership {
    fn is(&self, node: Incarnation) -> bool {
        self.is_member && self.node == node
    }

    fn peer(&self, node: Incarnation) -> Option<&Peer> {
        Some(&self.peers[self.numbers.binary_search(&node).ok()?])
    }

    fn add_peer(&mut self, node: Incarnation) {
        if let Err(index) = self.numbers.binary_search(&node) {
            let channel = Mutex::new(Channel::new(self.node, node));
            self.numbers.insert(index, node);
            self.peers.insert(index, Peer { node, is_urgent: AtomicBool::new(false), channel });
        }
    }

    fn members(&self) -> impl Iterator<Item = &Peer> {
        self.peers.iter().filter(|peer| peer.node <= self.newest_member)
    }
}

impl Switch {
    pub fn new(shards: usize) -> Switch {
        Switch {
            time_of_day: TimeOfDay::default(),
            confirmations: Confirmations::new(shards),
            mailboxes: (0..shards).map(Mailbox::new).collect(),
            membership: RwLock::default(),
            merge: Mutex::default(),
            watch: Mutex::default(),
            has_urgent: AtomicBool::new(false),
            is_hurried: AtomicBool::new(false),
        }
    }

    pub fn shard_count(&self) -> usize {
        self.mailboxes.len()
    }

    /// While the node is a member: its incarnation, and the newest view that any shard has entered.
    pub fn membership(&self) -> Option<(Incarnation, Arc<View>)> {
        let membership = self.membership.read();
        membership.is_member.then(|| (membership.node, membership.view.clone()))
    }

    /// The node's present incarnation, or else its last.
    pub fn latest_incarnation(&self) -> Option<Incarnation> {
        Some(self.membership.read().node).filter(|&node| node > Incarnation::default())
    }

    /// For a frame from another node by any way, or one of this node's that a relay has sent back.
    pub fn receive(&self, now: Moment, frame: &[u8], posted: &mut Posted) {
        let Some((from, to)) = ends_of(frame) else { return };
        let membership = self.membership.read();
        if let Some(peer) = membership.peer(to).filter(|_| membership.is(from)) {
            self.with_channel(peer, |channel| channel.resend(now));
        } else if !membership.is(to) {
        } else if let Some(peer) = membership.peer(from) {
            self.time_of_day.hear_frame(time_of_day_in(frame).unwrap_or_default());
            if planted!(neighbour_confirms) {
                self.confirmations.confirm(now, posted);
            }
            // Posting under the channel's lock keeps the order, whichever threads read its links.
            self.with_channel(peer, |channel| {
                channel.receive(frame, now, |bytes| self.post(to, from, bytes, posted));
            });
        } else if from > membership.newest_member {
            drop(membership);
            let mut membership = self.membership.write();
            if membership.is(to) && from > membership.newest_member {
                membership.add_peer(from);
            }
            drop(membership);
            self.receive(now, frame, posted);
        }
    }

    pub fn wants_to_transmit(&self) -> bool {
        self.has_urgent.load(SeqCst)
    }

    /// Whether a queue for a hot row waits for the next [`Switch::transmit`].
    pub fn is_hurried(&self) -> bool {
        self.is_hurried.load(SeqCst)
    }

    /// Makes the frames for each node that has anything urgent. They may be dropped or reordered.
    pub fn transmit(&self, now: Moment, mut send: impl FnMut(Frame)) {
        if !(self.wants_to_transmit() && self.has_urgent.swap(false, SeqCst)) {
            return;
        }
        self.is_hurried.store(false, SeqCst);
        let membership = self.membership.read();
        for peer in membership.peers.iter().filter(|peer| peer.is_urgent.load(SeqCst)) {
            let mut channel = peer.channel.lock();
            peer.is_urgent.store(false, SeqCst);
            if channel.is_urgent() {
                channel.transmit(now, &mut send);
            }
        }
    }

    /// Makes urgent what has lingered, and heartbeats. It is for when no shard may be ticking.
    pub fn keep_alive(&self, now: Moment) {
        let membership = self.membership.read();
        membership.members().for_each(|peer| self.with_channel(peer, |it| it.review(now)));
    }

    /// How the node hears each other member, in order.
    pub fn peer_reports(&self) -> Vec<PeerReport> {
        self.membership.read().members().map(|peer| peer.channel.lock().report()).collect()
    }

    /// Includes [`Switch::keep_alive`]. Returns the nodes that have been silent too long.
    pub(crate) fn tick(&self, now: Moment) -> Vec<Incarnation> {
        let Some(mut watch) = self.watch.try_lock().filter(|it| now - it.last_tick >= LEAST_TICK)
        else {
            return Vec::new();
        };
        let elapsed = now - std::mem::replace(&mut watch.last_tick, now);
        let is_suspect = |peer: &&Peer| {
            self.with_channel(peer, |channel| {
                channel.review(now);
                channel.count_silence(elapsed)
            })
        };
        let suspects: Vec<_> =
            self.membership.read().members().filter(is_suspect).map(|peer| peer.node).collect();
        if !suspects.is_empty() {
            let run = watch.complaints.filter(|(_, last)| now - *last < COMPLAINT_GAP);
            watch.complaints = Some((run.map_or(now, |(first, _)| first), now));
        }
        suspects
    }

    /// For operators: while this lasts, next to no transaction can finish.
    pub(crate) fn misses_a_peer(&self, now: Moment) -> bool {
        self.has_missed_a_peer_for(now, LASTING_COMPLAINT)
    }

    /// Whether its complaints have gone on for so long, and brought no eviction.
    pub(crate) fn has_missed_a_peer_for(&self, now: Moment, time: Duration) -> bool {
        let complaints = self.watch.lock().complaints;
        complaints.is_some_and(|(first, last)| now - last < COMPLAINT_GAP && last - first >= time)
    }

    pub(crate) fn mailbox(&self, index: usize) -> &Mailbox {
        &self.mailboxes[index]
    }

    pub(crate) fn shared_copies(&self) -> Option<Arc<SharedCopies>> {
        self.membership.read().copies.clone()
    }

    /// Each shard calls it before it sends anything, so one that joins late finds its mail.
    pub(crate) fn join(&self, node: Incarnation) {
        let mut membership = self.membership.write();
        if node > membership.node {
            let copies = (self.shard_count() > 1).then(Arc::default);
            *membership = Membership { node, is_member: true, copies, ..Membership::default() };
            self.mailboxes.iter().for_each(|mailbox| mailbox.reset(Some(node)));
        }
    }

    /// The shards have one fate, so the node falls silent when the first of them ends.
    pub(crate) fn quit(&self, node: Incarnation) {
        let mut membership = self.membership.write();
        if membership.is(node) {
            *membership = Membership { node, ..Membership::default() };
            self.mailboxes.iter().for_each(|mailbox| mailbox.reset(None));
        }
    }

    /// Each shard calls it before it sends anything in that epoch. The first sends the view ahead.
    pub(crate) fn enter(&self, node: Incarnation, view: &View, now: Moment, posted: &mut Posted) {
        let is_news = |it: &Membership| it.is(node) && view.epoch > it.view.epoch;
        if !is_news(&self.membership.read()) {
            return;
        }
        let membership = &mut *self.membership.write();
        if !is_news(membership) {
            return;
        }
        membership.view = Arc::new(view.clone());
        let newest = view.members.last().expect("this node is one").incarnation;
        let newest = membership.newest_member.max(newest);
        membership.newest_member = newest;
        membership.peers.retain(|peer| peer.node > newest || view.member_with(peer.node).is_some());
        membership.numbers = membership.peers.iter().map(|peer| peer.node).collect();
        for member in view.members.iter().filter(|member| member.incarnation != node) {
            membership.add_peer(member.incarnation);
        }
        if !planted!(view_not_sent_ahead) {
            let message = Message::View(Box::new(view.clone()));
            self.say(membership, view.epoch, None, &message, now, posted);
        }
    }

    /// Takes a shard's sections for other nodes. Those for a former member are dropped.
    pub(crate) fn send<'a>(
        &self,
        node: Incarnation,
        parcels: impl Iterator<Item = (Incarnation, &'a [u8], Urgency, bool)>,
        now: Moment,
    ) {
        let membership = self.membership.read();
        for (to, sections, urgency, is_hurried) in parcels {
            if let Some(peer) = membership.peer(to).filter(|_| membership.is(node)) {
                self.with_channel(peer, |it| it.send(sections, urgency, is_hurried, now));
            }
        }
    }

    /// The shard must have handed over all that it sent before.
    pub(crate) fn merge(
        &self,
        node: Incarnation,
        (epoch, part): (Epoch, Part),
        now: Moment,
        posted: &mut Posted,
    ) {
        let whole = self.merge.lock().add(self.shard_count(), epoch, part);
        if let Some((to, message)) = whole {
            let membership = self.membership.read();
            if membership.is(node) {
                self.say(&membership, epoch, to, &message, now, posted);
            }
        }
    }

    /// Sends a message from the whole node, to one shard or to all.
    fn say(
        &self,
        membership: &Membership,
        epoch: Epoch,
        to: Option<Incarnation>,
        message: &Message,
        now: Moment,
        posted: &mut Posted,
    ) {
        let (node, index) = match to.map(|shard| (shard, membership.view.member_with(shard))) {
            Some((shard, Some(it))) => (Some(it.incarnation), (shard.0 - it.incarnation.0) as u16),
            Some((_, None)) => return,
            None => (None, EVERY_SHARD),
        };
        let sections = Sections::of(Address { from: 0, to: index, epoch }, message);
        let is_addressed = |it| node.is_none_or(|node| node == it);
        for peer in membership.members().filter(|peer| is_addressed(peer.node)) {
            self.with_channel(peer, |it| it.send(sections.bytes(), Urgency::Now, false, now));
        }
        if is_addressed(membership.node) {
            self.post(membership.node, membership.node, sections.bytes(), posted);
        }
    }

    fn post(&self, node: Incarnation, sender: Incarnation, bytes: &[u8], posted: &mut Posted) {
        for section in sections(bytes) {
            let mailboxes = match section.address.to {
                EVERY_SHARD => &self.mailboxes[..],
                index => std::slice::from_ref(&self.mailboxes[usize::from(index)]),
            };
            mailboxes.iter().for_each(|it| it.post_section(node, sender, &section, posted));
        }
    }

    fn with_channel<T>(&self, peer: &Peer, call: impl FnOnce(&mut Channel) -> T) -> T {
        let mut channel = peer.channel.lock();
        channel.time_of_day = self.time_of_day.for_frame();
        let result = call(&mut channel);
        // Reading first spares the other threads' caches.
        let raise = |flag: &AtomicBool| _ = flag.load(SeqCst) || flag.swap(true, SeqCst);
        if channel.is_urgent() {
            raise(&peer.is_urgent);
            raise(&self.has_urgent);
            if channel.is_hurried() {
                raise(&self.is_hurried);
            }
        }
        result
    }
}

#[cfg(test)]
mod tests {
    use tidepool_base::control::Member;
    use tidepool_base::{Timestamp, switches::Planted};

    use super::*;
    use crate::transport::mailbox::Mail;
    use crate::transport::message::Barrier;
    use crate::transport::outgoing::Outgoing;

    const NOW: Moment = Moment::ZERO;
    const NODES: [Incarnation; 2] = [Incarnation(1), Incarnation(4)];

    /// Two nodes of three shards each, which have entered their first epoch.
    fn shards() -> Vec<Outgoing> {
        let member = |incarnation| Member { incarnation, shards: 3, ..Member::default() };
        let view = View { epoch: Epoch(1), members: NODES.map(member).into(), ..View::default() };
        let mut shards = Vec::new();
        for member in &view.members {
            let switch = Arc::new(Switch::new(3));
            shards.extend(
                member.shards().map(|me| Outgoing::new(switch.clone(), member.incarnation, me)),
            );
        }
        shards.iter_mut().for_each(|shard| shard.enter(&view, NOW));
        shards
    }

    fn frames(from: &Outgoing, now: Moment) -> Vec<Frame> {
        let mut frames = Vec::new();
        from.switch.transmit(now, |frame| frames.push(frame));
        frames
    }

    fn deliver(frames: impl IntoIterator<Item = Frame>, to: &Outgoing, now: Moment) {
        frames.into_iter().for_each(|it| to.switch.receive(now, &it.bytes, &mut Posted::default()));
    }

    fn stamps(number: u64) -> Message {
        Message::Stamps { last: Timestamp(number) }
    }

    fn mail_of(shard: &Outgoing) -> Vec<String> {
        let mut mail = Mail::default();
        shard.mailbox().take(shard.node, &mut mail);
        let (letters, mut whole) = mail.open();
        let messages = letters.map(|it| it.2.map_or_else(|| whole.next(), |it| it.message()));
        Vec::from_iter(messages.map(|message| match message.unwrap() {
            Message::Stamps { last } => last.0.to_string(),
            Message::View(_) => "view".to_owned(),
            Message::Reached { .. } => "reached".to_owned(),
            other => format!("{other:?}"),
        }))
    }

    #[test]
    fn all_shards_share_one_frame_and_a_broadcast_keeps_its_place() {
        let mut shards = shards();
        for to in [2, 5].map(Incarnation) {
            shards[0].send(to, stamps(1));
        }
        shards[0].broadcast(&stamps(2), &[]);
        for to in [2, 5].map(Incarnation) {
            shards[0].send(to, stamps(3));
        }
        shards[2].send(Incarnation(6), stamps(4));
        shards.iter_mut().for_each(|shard| shard.flush(NOW));
        let sent = frames(&shards[0], NOW);
        assert_eq!(sent.iter().filter(|frame| frame.has_messages()).count(), 1);
        deliver(sent, &shards[3], NOW);
        let mail = Vec::from_iter(shards.iter().map(|shard| mail_of(shard).join(" ")));
        assert_eq!(mail, ["view", "view 1 2 3", "view 2", "view 2", "view 1 2 3", "view 2 4"]);
    }

    /// What the other node has heard when two shards have reached a barrier, and when the third has.
    fn heard_of_a_barrier() -> [String; 2] {
        let mut shards = shards();
        [0..2, 2..3].map(|reaching| {
            for index in reaching {
                shards[index].send(Incarnation(4), stamps(index as u64));
                let barrier = Barrier::Entered;
                shards[index].contribute(Part::Reached { barrier, headway: Default::default() });
                shards[index].flush(NOW);
            }
            deliver(frames(&shards[0], NOW), &shards[3], NOW);
            mail_of(&shards[3]).join(" ")
        })
    }

    #[test]
    fn a_node_reaches_a_barrier_after_all_that_its_shards_sent_before() {
        let right = ["view 0 1", "2 reached"];
        assert_eq!(heard_of_a_barrier(), right);
        for bug in ["barrier_with_the_first_shard", "barrier_overtakes_messages"] {
            let _bug = Planted::new(bug);
            assert_ne!(heard_of_a_barrier(), right);
        }
    }

    #[test]
    fn a_shard_that_lags_an_epoch_behind_counts_for_nothing() {
        let mut merge = Merge::default();
        let mut reach = |epoch| {
            let part = Part::Reached { barrier: Barrier::Entered, headway: Default::default() };
            merge.add(2, Epoch(epoch), part).is_some()
        };
        assert_eq!([1, 2, 1, 2].map(&mut reach), [false, false, false, true]);
    }

    #[test]
    fn a_node_is_heard_and_mends_losses_while_none_of_its_shards_runs() {
        let mut shards = shards();
        shards[0].send(Incarnation(4), stamps(1));
        shards[0].flush(NOW);
        drop(frames(&shards[0], NOW));
        for tick in 1..=250 {
            let now = NOW + Duration::from_millis(20 * tick);
            shards[0].switch.keep_alive(now);
            deliver(frames(&shards[0], now), &shards[3], now);
            assert_eq!(shards[3].switch.tick(now), []);
            deliver(frames(&shards[3], now), &shards[0], now);
        }
        assert_eq!(mail_of(&shards[3]), ["view", "1"]);
    }

    #[test]
    fn a_shard_leaves_only_when_what_it_last_sent_has_been_handled() {
        let leaver = &mut shards()[0];
        let (_, view) = leaver.switch.membership().unwrap();
        for other in (2..=6).map(Incarnation) {
            assert!(!leaver.confirm_delivery(&view));
            leaver.note_pong(other);
        }
        leaver.send(Incarnation(5), Message::Pong);
        assert!(leaver.confirm_delivery(&view));

        // The answer to the first ping says nothing of a message that followed it.
        for _ in 0..2 {
            leaver.send(Incarnation(5), stamps(1));
            assert!(!leaver.confirm_delivery(&view));
        }
        leaver.note_pong(Incarnation(5));
        assert!(!leaver.confirm_delivery(&view));
        leaver.note_pong(Incarnation(5));
        assert!(leaver.confirm_delivery(&view));
    }

    #[test]
    fn a_node_that_has_quit_neither_sends_nor_takes_anything() {
        let mut shards = shards();
        shards[0].switch.quit(NODES[0]);
        shards[3].send(Incarnation(2), stamps(1));
        shards[1].broadcast(&stamps(2), &[]);
        shards.iter_mut().for_each(|shard| shard.flush(NOW));
        deliver(frames(&shards[3], NOW), &shards[0], NOW);
        assert!(frames(&shards[0], NOW).is_empty());
        assert!(shards[..3].iter().all(|shard| mail_of(shard).is_empty()));
    }
}
