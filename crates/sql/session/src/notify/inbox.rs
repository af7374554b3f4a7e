//! A node's inbox, and the task that hands its rows to the sessions that listen.
//!
//! ```text
//! key = the inbox's number, a snapshot from just before the commit, the transaction, a count
//! row = the channel, the sender's process id, the payload
//! ```
//!
//! No one writes to the inbox of an incarnation that has left. So if this node is evicted, its
//! listeners may have missed something, and are disconnected rather than left to believe otherwise. A node
//! that is cut off can't hear of its eviction, so being without a lease for a while counts as one.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use parking_lot::Mutex;
use tidepool_base::{
    Change, Field, Fields, Incarnation, Key, KeyRange, Row, Timestamp, TransactionId, TreeId,
};
use tidepool_catalog::{Errand, Turns};
use tidepool_txn::{
    Engine, EngineError, Interrupt, LockMode, Premise, RowKey, Transaction, WaitPolicy, Write,
};
use tokio::task::JoinHandle;

use super::listeners::{self, Channel};
use crate::memory::Gauge;
use crate::vouching::Sentry;

#[derive(Debug)]
pub struct Notification {
    pub process_id: i32,
    pub channel: String,
    pub payload: String,
}

type Result<T> = std::result::Result<T, EngineError>;

const INBOXES: TreeId = TreeId(25);
const READ_EVERY: Duration = Duration::from_millis(10);
/// How long listeners stay connected to a node that has no lease.
const PATIENCE: Duration = Duration::from_secs(2);
/// In reads. A channel stays listed for a while, since listing one makes every thread reload.
const DELETE_EVERY: u64 = 10;
const TIDY_EVERY: u64 = 1000;
const READS_AT_ONCE: usize = 256;
const WRITES_AT_ONCE: usize = 4096;
/// A session that lets this much pile up, unread or in one long transaction, is disconnected. So is one
/// that has more than its share while the node is short of memory.
const MAX_MAILBOX_BYTES: usize = 256 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Address {
    pub number: u64,
    pub reader: Incarnation,
}

impl Address {
    pub fn key_for(self, snapshot: Timestamp, transaction: TransactionId, count: u32) -> RowKey {
        let parts =
            [self.number, snapshot.0, transaction.node.0.into(), transaction.number, count.into()];
        RowKey { tree: INBOXES, key: Key::from(parts.map(u64::to_be_bytes).as_flattened()) }
    }

    fn range(self) -> Option<KeyRange> {
        Some(KeyRange::with_prefix(Key::from(&self.number.to_be_bytes()[..])))
    }
}

pub(super) fn encode(channel: &Channel, process_id: i32, payload: &str) -> Row {
    Row::from_iter([
        Field::Bytes(&channel.0),
        Field::Integer(process_id.into()),
        Field::Bytes(payload.as_bytes()),
    ])
}

fn decode(row: &[u8]) -> Option<(Channel, Notification)> {
    let mut fields = Fields::of(row);
    let (Field::Bytes(channel), Field::Integer(sender), Field::Bytes(payload)) =
        (fields.next()?, fields.next()?, fields.next()?)
    else {
        return None;
    };
    let (channel, payload) =
        (Channel(channel.to_vec()), String::from_utf8_lossy(payload).into_owned());
    let notification = Notification { process_id: sender as i32, channel: channel.name(), payload };
    Some((channel, notification))
}

/// What has arrived for one session, with its size.
pub(super) struct Mailbox {
    queue: Mutex<(VecDeque<Arc<Notification>>, usize)>,
    interrupt: Arc<Interrupt>,
    gauge: Arc<Gauge>,
}

impl Mailbox {
    pub fn new(interrupt: Arc<Interrupt>, gauge: Arc<Gauge>) -> Arc<Mailbox> {
        Arc::new(Mailbox { queue: Mutex::default(), interrupt, gauge })
    }

    fn push(&self, notification: &Arc<Notification>) {
        let (queue, bytes) = &mut *self.queue.lock();
        let share_bytes = self.gauge.shortage().map_or(usize::MAX, |it| it.share_bytes);
        if self.interrupt.check() == Err(EngineError::Terminated) {
            return;
        } else if *bytes > share_bytes.min(MAX_MAILBOX_BYTES) {
            tracing::warn!(kib = *bytes >> 10, "ending a session that takes no notifications");
            return self.interrupt.raise(EngineError::Terminated);
        }
        *bytes += size_bytes(notification);
        queue.push_back(notification.clone());
        self.interrupt.wake();
    }

    pub fn retain(&self, is_wanted: impl Fn(&Notification) -> bool) {
        let (queue, bytes) = &mut *self.queue.lock();
        queue.retain(|it| is_wanted(it));
        *bytes = queue.iter().map(|it| size_bytes(it)).sum();
    }

    pub fn pop(&self) -> Option<Arc<Notification>> {
        let (queue, bytes) = &mut *self.queue.lock();
        queue.pop_front().inspect(|it| *bytes -= size_bytes(it))
    }
}

fn size_bytes(notification: &Notification) -> usize {
    128 + notification.payload.len()
}

#[derive(Default)]
pub(crate) struct Inbox {
    state: Mutex<State>,
    reads_begun: AtomicU64,
    reader: Turns<Reader>,
    /// Held to pay a debt or to unlist a channel, or an entry could be added after its channel has been forgotten.
    listing: Turns<()>,
}

#[derive(Default)]
struct State {
    /// While there is one, a task reads the inbox.
    address: Option<Address>,
    /// Every channel that the list may have this inbox under.
    channels: BTreeMap<Channel, Audience>,
    /// Those that the list lacks because the disks were full.
    owed: BTreeSet<Channel>,
    /// Whether the task holds the lock that tells notifiers so.
    has_declared_debt: bool,
}

#[derive(Default)]
struct Audience {
    mailboxes: Vec<Arc<Mailbox>>,
    /// Whether every notifier finds it in the list, or knows that an entry is owed.
    is_registered: bool,
}

#[derive(Default)]
struct Reader {
    /// The number of the last read that got to the end.
    finished: u64,
    /// The rows that have been handed out, and may not have been deleted.
    delivered: BTreeSet<Key>,
}

impl Reader {
    /// The keys of the rows that are still to be handed out, in the order of their commits.
    async fn undelivered(
        &self,
        engine: &Rc<dyn Engine>,
        errand: &Errand,
        address: Address,
        snapshot: Timestamp,
    ) -> Result<Vec<RowKey>> {
        let (mut dated, mut rest) = (Vec::new(), address.range());
        while let Some(rows) = errand.scan(INBOXES, &mut rest, snapshot, READS_AT_ONCE).await? {
            let keys = rows.iter().map(|(key, _)| RowKey { tree: INBOXES, key: key.into() });
            let new = Vec::from_iter(keys.filter(|it| !self.delivered.contains(&it.key)));
            if !new.is_empty() {
                // Only a lock tells when its row was written.
                let dating = Errand::begin(engine)?;
                let locked = dating.lock_all(new.clone(), LockMode::KeyShare, WaitPolicy::Wait);
                let locked = locked.await?.into_iter();
                dated.extend(locked.map(|it| it.expect("a wait skips nothing").changed).zip(new));
            }
        }
        dated.sort_by_key(|(committed, _)| *committed);
        Ok(dated.into_iter().map(|(_, key)| key).collect())
    }
}

/// Keeps a mailbox in a channel's audience.
pub(crate) struct Subscription {
    inbox: Arc<Inbox>,
    address: Address,
    channel: Channel,
    mailbox: Arc<Mailbox>,
}

impl Subscription {
    pub(super) fn address(&self) -> Address {
        self.address
    }

    pub(super) fn is_registered(&self) -> bool {
        self.with_audience(|audience| audience.is_registered).unwrap_or(false)
    }

    pub(super) fn note_registered(&self) {
        self.with_audience(|audience| audience.is_registered = true);
    }

    fn with_audience<T>(&self, visit: impl FnOnce(&mut Audience) -> T) -> Option<T> {
        let State { address, channels, .. } = &mut *self.inbox.state.lock();
        channels.get_mut(&self.channel).filter(|_| *address == Some(self.address)).map(visit)
    }
}

impl Drop for Subscription {
    fn drop(&mut self) {
        self.with_audience(|audience| {
            audience.mailboxes.retain(|it| !Arc::ptr_eq(it, &self.mailbox))
        });
    }
}

impl Inbox {
    pub(super) fn subscribe(
        self: &Arc<Self>,
        channel: &Channel,
        mailbox: &Arc<Mailbox>,
        transaction: &Transaction,
    ) -> Result<Subscription> {
        let engine = transaction.engine();
        let mut state = self.state.lock();
        let address = match state.live_address(engine) {
            Some(address) => address,
            None => {
                let address =
                    Address { number: engine.new_tree()?.0, reader: transaction.id().node };
                tokio::task::spawn_local(self.clone().keep_reading(address, engine.clone()));
                *state.address.insert(address)
            }
        };
        state.channels.entry(channel.clone()).or_default().mailboxes.push(mailbox.clone());
        Ok(Subscription {
            inbox: self.clone(),
            address,
            channel: channel.clone(),
            mailbox: mailbox.clone(),
        })
    }

    /// Adds entries to the list, or else owes them. The caller has closed the channels' table locks.
    pub(super) async fn list(
        &self,
        entries: &[(Channel, Address)],
        engine: &Rc<dyn Engine>,
    ) -> Result<()> {
        match listeners::add(engine, entries).await {
            Err(EngineError::DiskFull) => {}
            outcome => return outcome,
        }
        self.state.lock().owed.extend(entries.iter().map(|(channel, _)| channel.clone()));
        listeners::wait_until(async || {
            let state = self.state.lock();
            Ok(state.has_declared_debt || state.owed.is_empty())
        })
        .await
    }

    /// `debt` is what [`listeners::declare_debt`] gave, for as long as anything is owed.
    async fn pay_debt(
        &self,
        debt: &mut Option<Errand>,
        address: Address,
        engine: &Rc<dyn Engine>,
    ) -> Result<()> {
        // After an eviction the state is that of another inbox.
        let own_state = || {
            let state = Some(self.state.lock()).filter(|it| it.address == Some(address));
            state.ok_or(EngineError::Recovery)
        };
        let entry = |channel: &Channel| (channel.clone(), address);
        if debt.is_none() && own_state()?.owed.is_empty() {
            return Ok(());
        }
        let _turn = self.listing.lock().await;
        let owed = Vec::from_iter(own_state()?.owed.iter().take(WRITES_AT_ONCE).map(entry));
        if debt.is_none() && !owed.is_empty() {
            *debt = Some(listeners::declare_debt(engine).await?);
            own_state()?.has_declared_debt = true;
        }
        let Some(declared) = debt else { return Ok(()) };
        let outcome = listeners::add(engine, &owed).await;
        let is_lost = declared.vouch().await.is_err();
        let state = &mut *own_state()?;
        if is_lost {
            // Someone may have notified without them.
            for channel in std::mem::take(&mut state.owed) {
                let Some(audience) = state.channels.get_mut(&channel) else { continue };
                audience.is_registered = false;
                audience.end_listeners();
            }
        } else if outcome.is_ok() {
            owed.iter().for_each(|(channel, _)| _ = state.owed.remove(channel));
        }
        if state.owed.is_empty() {
            (*debt, state.has_declared_debt) = (None, false);
        }
        outcome
    }

    /// Hands out every row that was committed before the call.
    pub(crate) async fn read(&self, engine: &Rc<dyn Engine>) -> Result<()> {
        let begun_before = self.reads_begun.load(SeqCst);
        self.reader.take(async |reader| self.read_in_turn(engine, reader, begun_before).await).await
    }

    async fn read_in_turn(
        &self,
        engine: &Rc<dyn Engine>,
        reader: &mut Reader,
        begun_before: u64,
    ) -> Result<()> {
        let address = self.state.lock().live_address(engine);
        let Some(address) = address.filter(|_| reader.finished <= begun_before) else {
            return Ok(());
        };
        let number = self.reads_begun.fetch_add(1, SeqCst) + 1;
        let errand = Errand::begin(engine)?;
        let snapshot = errand.snapshot().await?;
        let new = reader.undelivered(engine, &errand, address, snapshot).await?;
        for keys in new.chunks(READS_AT_ONCE) {
            let rows = errand.read_all(keys.to_vec(), snapshot).await?;
            let state = self.state.lock();
            reader.delivered.extend(keys.iter().map(|it| it.key.clone()));
            for (channel, notification) in rows.iter().flatten().filter_map(|row| decode(row)) {
                let (audience, notification) =
                    (state.channels.get(&channel), Arc::new(notification));
                audience.iter().flat_map(|it| &it.mailboxes).for_each(|it| it.push(&notification));
            }
        }
        reader.finished = number;
        Ok(())
    }

    /// Whatever fails here is tried again in a later round.
    async fn keep_reading(self: Arc<Self>, address: Address, engine: Rc<dyn Engine>) {
        let inbox = self.clone();
        let _sentry = Sentry::post(engine.clone(), None, PATIENCE, move || {
            inbox.state.lock().end_listeners()
        });
        let (mut debt, mut tidying) = (None, None::<JoinHandle<()>>);
        for round in 1_u64.. {
            tokio::time::sleep(READ_EVERY).await;
            _ = self.pay_debt(&mut debt, address, &engine).await;
            let was_unlisted = self.state.lock().channels.is_empty();
            let mut is_emptied = self.read(&engine).await.is_ok();
            if was_unlisted || round % DELETE_EVERY == 0 {
                is_emptied &= self.delete_delivered(&engine).await.is_ok();
            }
            if round % TIDY_EVERY == 0 && tidying.as_ref().is_none_or(JoinHandle::is_finished) {
                tidying =
                    Some(tokio::task::spawn_local(self.clone().tidy(address, engine.clone())));
            }
            let mut state = self.state.lock();
            if state.live_address(&engine) != Some(address) {
                return;
            }
            if was_unlisted && is_emptied && state.channels.is_empty() {
                *state = State::default();
                return;
            }
        }
    }

    /// It takes a commit for each channel, so it runs beside the reading.
    async fn tidy(self: Arc<Self>, address: Address, engine: Rc<dyn Engine>) {
        _ = self.unlist_unused(address, &engine).await;
        _ = forget_departed(&engine).await;
    }

    async fn delete_delivered(&self, engine: &Rc<dyn Engine>) -> Result<()> {
        let keys = Vec::from_iter(self.reader.lock().await.delivered.iter().cloned());
        for keys in keys.chunks(WRITES_AT_ONCE) {
            let rows = keys.iter().map(|key| RowKey { tree: INBOXES, key: key.clone() });
            delete(Errand::begin(engine)?, rows).await?;
            // A read whose snapshot still shows them has ended by the time that this gets its turn.
            let mut reader = self.reader.lock().await;
            keys.iter().for_each(|key| _ = reader.delivered.remove(key));
        }
        Ok(())
    }

    async fn unlist_unused(&self, address: Address, engine: &Rc<dyn Engine>) -> Result<()> {
        let channels = Vec::from_iter(self.state.lock().channels.keys().cloned());
        for channel in channels {
            let is_unused = |state: &State| {
                state.address == Some(address)
                    && state.channels.get(&channel).is_some_and(|it| it.mailboxes.is_empty())
            };
            let (_turn, errand) = (self.listing.lock().await, Errand::begin(engine)?);
            if !is_unused(&self.state.lock()) || !errand.close(channel.table_lock(), false).await? {
                continue;
            }
            {
                // Whoever subscribes from here on lists the channel again, once it has the table lock.
                let mut state = self.state.lock();
                if !is_unused(&state) {
                    continue;
                }
                state.channels.insert(channel.clone(), Audience::default());
                state.owed.remove(&channel);
            }
            delete(errand, [channel.entry_for(address).0]).await?;
            let mut state = self.state.lock();
            if is_unused(&state) && !state.channels[&channel].is_registered {
                state.channels.remove(&channel);
            }
        }
        Ok(())
    }
}

impl State {
    fn live_address(&mut self, engine: &Rc<dyn Engine>) -> Option<Address> {
        if self.address.take_if(|address| engine.has_left(address.reader)).is_some() {
            self.end_listeners();
            *self = State::default();
        }
        self.address
    }

    fn end_listeners(&self) {
        self.channels.values().for_each(Audience::end_listeners);
    }
}

impl Audience {
    fn end_listeners(&self) {
        self.mailboxes.iter().for_each(|mailbox| mailbox.interrupt.raise(EngineError::Terminated));
    }
}

/// Deletes the inboxes of nodes that have left, and then their entries in the list.
async fn forget_departed(engine: &Rc<dyn Engine>) -> Result<()> {
    for (channel, addresses) in listeners::load(engine).await? {
        for address in addresses.into_iter().filter(|it| engine.has_left(it.reader)) {
            let errand = Errand::begin(engine)?;
            let (snapshot, mut rest) = (errand.snapshot().await?, address.range());
            while let Some(rows) = errand.scan(INBOXES, &mut rest, snapshot, WRITES_AT_ONCE).await?
            {
                let keys = rows.iter().map(|(key, _)| RowKey { tree: INBOXES, key: key.into() });
                delete(Errand::begin(engine)?, keys).await?;
            }
            delete(errand, [channel.entry_for(address).0]).await?;
        }
    }
    Ok(())
}

async fn delete(errand: Errand, rows: impl IntoIterator<Item = RowKey>) -> Result<()> {
    let write = |row| Write { row, change: Change::Delete, claim: Premise::Any };
    errand.commit(rows.into_iter().map(write).collect()).await.map(drop)
}
