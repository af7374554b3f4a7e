//! LISTEN and NOTIFY, across nodes.
//!
//! A notification must arrive if its transaction commits, even if that node dies a moment later,
//! and never otherwise. So it is a row, which the same commit writes.
//!
//! - A node on which someone listens has an [`Inbox`]: a range of a reserved tree, which it reads
//!   every few milliseconds and empties.
//! - Another reserved tree lists, for each channel, the inboxes that want it. Threads cache that
//!   list as they do the catalog, so NOTIFY costs no message while no one listens.
//! - A commit that notifies enters the channel's table lock and then looks at the list. The commit
//!   of a node's first LISTEN closes that table lock and adds to the list. So of the two, either
//!   the notifier sees the listener, or it has committed before the LISTEN has.
//!
//! Rows sort by a snapshot taken just before their commit. So a transaction that was acknowledged
//! before another began to commit is heard first.

mod inbox;
mod listeners;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

pub(crate) use inbox::Inbox;
use inbox::{Address, Mailbox, Subscription};
use listeners::Channel;
pub(crate) use listeners::Listeners;
use tidepool_catalog::{Errand, MAX_NAME_BYTES};
use tidepool_query::Host;
use tidepool_txn::TableLockMode;
use tidepool_types::{Result, bail};

use crate::{Session, Status};

const MAX_PAYLOAD_BYTES: usize = 7999;
/// What one transaction may have waiting for its commit.
const MAX_PENDING_BYTES: usize = 32 << 20;

#[derive(Debug)]
pub struct Notification {
    pub process_id: i32,
    pub channel: String,
    pub payload: String,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Action {
    Notify {
        channel: String,
        payload: String,
    },
    Listen(String),
    /// With no channel, all of them.
    Unlisten(Option<String>),
}

/// A session's part.
#[derive(Default)]
pub(crate) struct Notifications {
    /// What the open transaction will do if it commits.
    pending: Vec<Action>,
    /// The notifications among those. One that repeats another is dropped.
    distinct: BTreeSet<Action>,
    pending_bytes: usize,
    listening: BTreeMap<String, Subscription>,
    mailbox: Option<Arc<Mailbox>>,
}

/// The channels that a transaction starts to listen to, from just before its commit.
pub(crate) type Joining = BTreeMap<String, Subscription>;

impl Notifications {
    /// How far the transaction has got, for [`Self::roll_back_to`].
    pub fn mark(&self) -> usize {
        self.pending.len()
    }

    #[inline]
    pub fn roll_back_to(&mut self, mark: usize) {
        while self.pending.len() > mark {
            let action = self.pending.pop().expect("there is one");
            self.distinct.remove(&action);
            self.pending_bytes -= action.size_bytes();
        }
    }

    pub fn channels(&self) -> impl Iterator<Item = &String> {
        self.listening.keys()
    }

    pub fn request(&mut self, action: Action) -> Result<()> {
        if self.pending_bytes + action.size_bytes() > MAX_PENDING_BYTES {
            bail!(PROGRAM_LIMIT_EXCEEDED, "too many notifications in the NOTIFY queue");
        }
        if !matches!(action, Action::Notify { .. }) || self.distinct.insert(action.clone()) {
            self.pending_bytes += action.size_bytes();
            self.pending.push(action);
        }
        Ok(())
    }

    /// Pools send it to clean every connection, and mostly there is nothing to clean.
    pub fn unlisten(&mut self, channel: Option<String>) -> Result<()> {
        if self.listening.is_empty() && self.pending.is_empty() {
            Ok(())
        } else {
            self.request(Action::Unlisten(channel))
        }
    }

    /// The transaction has committed.
    pub fn apply(&mut self, joining: Joining) {
        joining.values().for_each(Subscription::note_registered);
        let wanted = self.wanted();
        self.listening.extend(joining);
        self.listening.retain(|name, _| wanted.contains(name));
        self.roll_back_to(0);
    }

    /// The channels that the session will listen to if the transaction commits.
    fn wanted(&self) -> BTreeSet<String> {
        let mut wanted: BTreeSet<_> = self.listening.keys().cloned().collect();
        for action in &self.pending {
            match action {
                Action::Listen(name) => _ = wanted.insert(name.clone()),
                Action::Unlisten(Some(name)) => _ = wanted.remove(name),
                Action::Unlisten(None) => wanted.clear(),
                Action::Notify { .. } => {}
            }
        }
        wanted
    }
}

impl Action {
    fn size_bytes(&self) -> usize {
        128 + if let Action::Notify { payload, .. } = self { payload.len() } else { 0 }
    }
}

impl Session {
    pub(crate) fn notify(&mut self, channel: &str, payload: &str) -> Result<()> {
        let fault = match (channel.len(), payload.len()) {
            (0, _) => "channel name cannot be empty",
            (length, _) if length > MAX_NAME_BYTES => "channel name too long",
            (_, length) if length > MAX_PAYLOAD_BYTES => "payload string too long",
            _ => {
                return self.notifications.request(Action::Notify {
                    channel: channel.to_owned(),
                    payload: payload.to_owned(),
                });
            }
        };
        bail!(INVALID_PARAMETER_VALUE, "{fault}")
    }

    /// Adds to the transaction, which is about to commit, the writes for its LISTENs and NOTIFYs.
    pub(crate) async fn post_notifications(&mut self) -> Result<Joining> {
        self.begin(None).await?;
        let joining = self.join_channels().await?;
        let (transaction, mut order) = (self.transaction(), None);
        for (number, action) in (0_u32..).zip(&self.notifications.pending) {
            let Action::Notify { channel: name, payload } = action else { continue };
            let channel = Channel::new(self.database, name);
            transaction.breathe().await?;
            let version = transaction.enter(channel.table_lock()).await?;
            let mut addresses: BTreeSet<Address> =
                self.thread.listeners.of(&channel, transaction.engine(), version).await?;
            addresses.extend(joining.get(name).map(Subscription::address));
            for address in addresses {
                let snapshot = match order {
                    Some(snapshot) => snapshot,
                    None => *order.insert(Errand::begin(transaction.engine())?.snapshot().await?),
                };
                let key = address.key_for(snapshot, transaction.id(), number);
                transaction.put(&key, inbox::encode(&channel, self.process_id, payload))?;
            }
        }
        Ok(joining)
    }

    async fn join_channels(&mut self) -> Result<Joining> {
        let mut names = self.notifications.wanted();
        names.retain(|name| !self.notifications.listening.contains_key(name));
        let mut joining = Joining::new();
        if names.is_empty() {
            return Ok(joining);
        }
        let (transaction, inbox) = (self.transaction().clone(), &self.thread.node.inbox);
        let mailbox = self
            .notifications
            .mailbox
            .get_or_insert_with(|| Mailbox::new(self.alarm.interrupt.clone()));
        // What was sent before now is only for those who were listening then.
        inbox.read(transaction.engine()).await?;
        for name in names {
            let channel = Channel::new(self.database, &name);
            let subscription = inbox.subscribe(&channel, mailbox, &transaction)?;
            if !subscription.is_registered() {
                transaction
                    .hold_table_lock(channel.table_lock(), TableLockMode::Exclusive, true)
                    .await?;
                let (key, row) = channel.entry_for(subscription.address());
                transaction.put(&key, row)?;
            }
            joining.insert(name, subscription);
        }
        Ok(joining)
    }

    /// Whether notifications may be due: the session listens, and is between transactions.
    #[inline]
    pub fn awaits_notifications(&self) -> bool {
        !self.notifications.listening.is_empty()
            && self.status() == Status::Idle
            && !self.can_rerun()
    }

    /// Fetches every notification that has been acknowledged so far, such as the session's own.
    pub async fn fetch_notifications(&self) {
        // After a failure they come a little later.
        _ = self.thread.node.inbox.read(self.thread.catalog.engine()).await;
    }

    /// When one arrives, whoever watches the session's interrupt is woken.
    pub fn next_notification(&self) -> Option<Arc<Notification>> {
        let Notifications { mailbox, listening, .. } = &self.notifications;
        std::iter::from_fn(|| mailbox.as_ref()?.pop())
            .find(|it| listening.contains_key(&it.channel))
    }
}
