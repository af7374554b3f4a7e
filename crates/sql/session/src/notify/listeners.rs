//! Which inboxes want each channel.
//!
//! ```text
//! key = the database's id, the channel's name, a zero byte, the inbox's number
//! row = the incarnation that reads the inbox
//! ```
//!
//! A node that owes the list an entry, since the disks are full, holds a shared lock on [`debt_key`].

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use tidepool_base::{Change, Field, Fields, Incarnation, Key, KeyRange, Row, TreeId};
use tidepool_catalog::{Errand, ObjectId, hashed_lock};
use tidepool_txn::{
    Engine, EngineError, LockMode, Premise, RowKey, SchemaVersion, TableLock, WaitPolicy, Write,
};

use super::inbox::Address;

const LISTENERS: TreeId = TreeId(24);
const LOCK_SPACE: u8 = 24;
const LOOK_EVERY: Duration = Duration::from_millis(10);
/// How long a node may take over what it does in its inbox's next round.
const PATIENCE: Duration = Duration::from_secs(10);

/// A database's id and a name.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Channel(pub Vec<u8>);

impl Channel {
    pub fn new(database: ObjectId, name: &str) -> Channel {
        Channel([&database.0.to_be_bytes(), name.as_bytes()].concat())
    }

    pub fn name(&self) -> String {
        String::from_utf8_lossy(self.0.get(size_of::<ObjectId>()..).unwrap_or_default())
            .into_owned()
    }

    /// Entered to notify, and closed to change who listens.
    pub fn table_lock(&self) -> TableLock {
        hashed_lock(LOCK_SPACE, &self.0)
    }

    pub fn entry_for(&self, address: Address) -> (RowKey, Row) {
        let key = Key::from(&[&self.0[..], &[0], &address.number.to_be_bytes()].concat()[..]);
        (RowKey { tree: LISTENERS, key }, Row::from_iter([Field::Integer(address.reader.0.into())]))
    }
}

/// It is shorter than any entry's, and never has a row.
fn debt_key() -> RowKey {
    RowKey { tree: LISTENERS, key: Key::from(&[0][..]) }
}

pub(super) async fn add(
    engine: &Rc<dyn Engine>,
    entries: &[(Channel, Address)],
) -> Result<(), EngineError> {
    let write = |(channel, address): &(Channel, Address)| {
        let (row, value) = channel.entry_for(*address);
        Write { row, change: Change::Put(value), claim: Premise::Any }
    };
    Errand::begin(engine)?.commit(entries.iter().map(write).collect()).await.map(drop)
}

/// While the errand lasts, whoever reads the list knows that it lacks something.
pub(super) async fn declare_debt(engine: &Rc<dyn Engine>) -> Result<Errand, EngineError> {
    let errand = Errand::begin(engine)?;
    errand.lock_all(vec![debt_key()], LockMode::Share, WaitPolicy::Wait).await?;
    Ok(errand)
}

/// Looks again and again until `is_done`. What is owed for too long is put down to full disks.
pub(super) async fn wait_until(
    is_done: impl AsyncFn() -> Result<bool, EngineError>,
) -> Result<(), EngineError> {
    let deadline = tokio::time::Instant::now() + PATIENCE;
    while !is_done().await? {
        if tokio::time::Instant::now() > deadline {
            return Err(EngineError::DiskFull);
        }
        tokio::time::sleep(LOOK_EVERY).await;
    }
    Ok(())
}

/// Whether no node owes an entry. Fails if one does and the disks are still full, as the caller's
/// notifications would.
async fn is_complete(engine: &Rc<dyn Engine>) -> Result<bool, EngineError> {
    let errand = Errand::begin(engine)?;
    if errand.lock_all(vec![debt_key()], LockMode::Update, WaitPolicy::Peek).await?[0].is_some() {
        return Ok(true);
    }
    let row = RowKey { tree: LISTENERS, key: Key::from(&[1][..]) };
    let trial = Write { row, change: Change::Delete, claim: Premise::Any };
    errand.commit(vec![trial]).await.map(|_| false)
}

type List = BTreeMap<Channel, Vec<Address>>;

/// One thread's copy of the list, with the schema version that was current before it was read.
#[derive(Default)]
pub(crate) struct Listeners(RefCell<(Option<SchemaVersion>, List)>);

impl Listeners {
    /// `version` is what entering the channel's table lock gave.
    pub(super) async fn of(
        &self,
        channel: &Channel,
        engine: &Rc<dyn Engine>,
        version: SchemaVersion,
    ) -> Result<BTreeSet<Address>, EngineError> {
        if self.0.borrow().0 < Some(version) {
            let current = Some(engine.schema_version());
            wait_until(async || is_complete(engine).await).await?;
            let list = load(engine).await?;
            // Another session may have read a newer one meanwhile.
            if self.0.borrow().0 < current {
                self.0.replace((current, list));
            }
        }
        let list = &self.0.borrow().1;
        Ok(list
            .get(channel)
            .into_iter()
            .flatten()
            .copied()
            .filter(|it| !engine.has_left(it.reader))
            .collect())
    }
}

pub(super) async fn load(engine: &Rc<dyn Engine>) -> Result<List, EngineError> {
    let errand = Errand::begin(engine)?;
    let (snapshot, mut rest, mut list) =
        (errand.snapshot().await?, Some(KeyRange::default()), List::new());
    while let Some(rows) = errand.scan(LISTENERS, &mut rest, snapshot, 256).await? {
        for (key, row) in rows.iter() {
            if let Some(([channel @ .., 0], number)) = key.split_last_chunk()
                && let Some(Field::Integer(reader)) = Fields::of(row).next()
            {
                let address = Address {
                    number: u64::from_be_bytes(*number),
                    reader: Incarnation(reader as u32),
                };
                list.entry(Channel(channel.to_vec())).or_default().push(address);
            }
        }
    }
    Ok(list)
}
