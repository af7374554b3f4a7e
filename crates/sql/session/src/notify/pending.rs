//! One session's channels, and what its open transaction will send or listen to if it commits.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tidepool_base::Timestamp;
use tidepool_catalog::MAX_NAME_BYTES;
use tidepool_txn::{Interrupt, Source, TableLockMode, Transaction};
use tidepool_types::{Result, bail};

use super::inbox::{self, Address, Mailbox, Notification, Subscription};
use super::listeners::Channel;
use crate::login::Login;
use crate::restore::Restore;
use crate::shared::ThreadSessions;

const MAX_PAYLOAD_BYTES: usize = 7999;
/// What one transaction may have waiting for its commit.
const MAX_PENDING_BYTES: usize = 32 << 20;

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

    pub fn pending_bytes(&self) -> usize {
        self.pending_bytes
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

    pub fn notify(&mut self, channel: &str, payload: &str) -> Result<()> {
        let fault = match (channel.len(), payload.len()) {
            (0, _) => "channel name cannot be empty",
            (length, _) if length > MAX_NAME_BYTES => "channel name too long",
            (_, length) if length > MAX_PAYLOAD_BYTES => "payload string too long",
            _ => {
                return self.request(Action::Notify {
                    channel: channel.to_owned(),
                    payload: payload.to_owned(),
                });
            }
        };
        bail!(INVALID_PARAMETER_VALUE, "{fault}")
    }

    /// Adds to the transaction, which is about to commit, the writes for its LISTENs and NOTIFYs.
    pub async fn post(
        &mut self,
        transaction: &Transaction,
        thread: &ThreadSessions,
        login: &Login,
        interrupt: &Arc<Interrupt>,
    ) -> Result<Joining> {
        let joining = self.join_channels(transaction, thread, login, interrupt).await?;
        let mut order = None;
        for (number, action) in (0_u32..).zip(&self.pending) {
            let Action::Notify { channel: name, payload } = action else { continue };
            let channel = Channel::new(login.database, name);
            transaction.breathe().await?;
            let version = transaction.enter(channel.table_lock()).await?;
            let listing = thread.listeners.of(&channel, thread.catalog.engine(), version);
            let mut addresses: BTreeSet<Address> = transaction.wait_for(listing).await??;
            addresses.extend(joining.get(name).map(Subscription::address));
            for address in addresses {
                let snapshot = match order {
                    Some(snapshot) => snapshot,
                    None => *order.insert(place_in_order(transaction).await?),
                };
                let key = address.key_for(snapshot, transaction.id(), number);
                transaction.put(&key, inbox::encode(&channel, login.process_id, payload))?;
            }
        }
        Ok(joining)
    }

    async fn join_channels(
        &mut self,
        transaction: &Transaction,
        thread: &ThreadSessions,
        login: &Login,
        interrupt: &Arc<Interrupt>,
    ) -> Result<Joining> {
        let mut names = self.wanted();
        names.retain(|name| !self.listening.contains_key(name));
        let mut joining = Joining::new();
        if names.is_empty() {
            return Ok(joining);
        }
        transaction.observe(Source::Anything).await?;
        let inbox = &thread.node.inbox;
        let mailbox = self
            .mailbox
            .get_or_insert_with(|| Mailbox::new(interrupt.clone(), thread.node.gauge.clone()));
        // What was sent before now is only for those who were listening then.
        inbox.read(transaction.engine()).await?;
        mailbox.retain(|it| self.listening.contains_key(&it.channel));
        let mut unlisted = Vec::new();
        for name in names {
            let channel = Channel::new(login.database, &name);
            let subscription = inbox.subscribe(&channel, mailbox, transaction)?;
            if !subscription.is_registered() {
                transaction
                    .hold_table_lock(channel.table_lock(), TableLockMode::Exclusive, true)
                    .await?;
                unlisted.push((channel, subscription.address()));
            }
            joining.insert(name, subscription);
        }
        if !unlisted.is_empty() {
            transaction.wait_for(inbox.list(&unlisted, transaction.engine())).await??;
        }
        Ok(joining)
    }

    pub fn changes_channels(&self) -> bool {
        !self.wanted().iter().eq(self.channels())
    }

    /// Whether the transaction will send any notification.
    pub fn notifies(&self) -> bool {
        !self.distinct.is_empty()
    }

    pub fn is_listening(&self) -> bool {
        !self.listening.is_empty()
    }

    pub fn take_next(&self) -> Option<Arc<Notification>> {
        std::iter::from_fn(|| self.mailbox.as_ref()?.pop())
            .find(|it| self.listening.contains_key(&it.channel))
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

/// Its channels change only at a commit.
impl Restore for Notifications {
    type Mark = usize;

    fn mark(&mut self) -> usize {
        self.pending.len()
    }

    async fn restore(&mut self, mark: &usize) {
        self.roll_back_to(*mark);
    }
}

/// A timestamp above the commits of all who had the transaction's rows before it.
async fn place_in_order(transaction: &Transaction) -> Result<Timestamp> {
    transaction.observe(Source::Outside).await?;
    // Only its own request waits for whoever has handed it a row.
    Ok(transaction.latest_view().snapshot().await?)
}

impl Action {
    fn size_bytes(&self) -> usize {
        128 + if let Action::Notify { payload, .. } = self { payload.len() } else { 0 }
    }
}
