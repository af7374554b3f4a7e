//! Slots. Each is a row, so any node can serve it. A session that uses one holds a lock, which ends with the
//! session or its node.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::rc::Rc;

use serde::{Deserialize, Serialize};
use tidepool_base::Change;
use tidepool_catalog::{
    Errand, FEED_ANNOUNCEMENT, FeedKey, FeedRow, FeedState, MAX_NAME_BYTES, ObjectId, Scope,
};
use tidepool_txn::{Engine, LockMode, Premise, RowKey, WaitPolicy, Write};
use tidepool_types::{Result, SqlError, bail, sql_error};

use crate::Lsn;
use crate::record::LEAST_WIDTH;
use crate::segments::{pause, put, read_all};

pub const MAX_SLOTS: usize = 100;
/// A user that has just left may take this many pauses to let go.
const PAUSES_FOR_LAST_USER: usize = 50;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Plugin {
    PgOutput,
    TestDecoding,
}

impl Plugin {
    pub fn named(name: &str) -> Result<Plugin> {
        let found =
            [Plugin::PgOutput, Plugin::TestDecoding].into_iter().find(|it| it.name() == name);
        found.ok_or_else(|| {
            SqlError::unsupported(format_args!("the output plugin \"{name}\""))
                .with_hint("Use pgoutput or test_decoding.")
        })
    }

    pub fn name(self) -> &'static str {
        match self {
            Plugin::PgOutput => "pgoutput",
            Plugin::TestDecoding => "test_decoding",
        }
    }

    fn scope(self) -> Scope {
        if self == Plugin::PgOutput { Scope::Published } else { Scope::Everything }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NewSlot {
    pub name: String,
    pub plugin: Plugin,
    pub database: ObjectId,
    pub is_temporary: bool,
    /// How far it may fall behind.
    pub limit_bytes: u64,
}

impl NewSlot {
    pub const UNLIMITED: u64 = i64::MAX as u64;
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Slot {
    pub definition: NewSlot,
    /// Tells it from others that have had its name.
    pub(crate) id: u64,
    /// Of the feed. See [`FeedState::generation`].
    pub(crate) generation: u64,
    /// Whether it has found its starting point. Until then it is as good as temporary.
    pub(crate) is_ready: bool,
    /// Its consumer has every transaction that commits before this.
    pub confirmed: Lsn,
    pub(crate) loss: Option<String>,
    /// Of the last session that took it, unless that has given it back.
    pub(crate) process_id: Option<i32>,
    pub(crate) sender: Option<Sender>,
}

impl FeedRow for Slot {}

/// A row of `pg_stat_replication`. Times are as in `timestamptz`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Sender {
    pub role: ObjectId,
    pub application: String,
    pub address: Option<SocketAddr>,
    pub connected: i64,
    pub progress: Progress,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Progress {
    pub has_caught_up: bool,
    pub sent: Lsn,
    /// What the consumer says that it has written, flushed and applied.
    pub reported: [Lsn; 3],
    /// In microseconds, how long each of those took after the transaction was captured.
    pub lags: [Option<i64>; 3],
    pub replied: Option<i64>,
}

impl Slot {
    pub(crate) fn key(name: &str) -> RowKey {
        FeedKey::Slot.of(name.as_bytes())
    }

    /// Why it can't be read any more.
    pub(crate) fn loss<'a>(&'a self, state: &'a FeedState) -> Option<&'a str> {
        self.loss.as_deref().or((self.generation != state.generation).then_some(&state.loss))
    }

    /// What the feed must follow for those of the slots that can be read.
    pub(crate) fn scopes(slots: &[Slot], state: &FeedState) -> BTreeMap<ObjectId, Scope> {
        let mut scopes = BTreeMap::new();
        for slot in slots.iter().filter(|slot| slot.loss(state).is_none()) {
            let scope = scopes.entry(slot.definition.database).or_insert(Scope::Published);
            *scope = slot.definition.plugin.scope().max(*scope);
        }
        scopes
    }

    pub(crate) fn check_whole(&self, state: &FeedState) -> Result<()> {
        let Some(reason) = self.loss(state) else { return Ok(()) };
        let name = &self.definition.name;
        Err(sql_error!(
            OBJECT_NOT_IN_PREREQUISITE_STATE,
            "can no longer get changes from replication slot \"{name}\""
        )
        .with_detail(format!("This slot has been invalidated because {reason}."))
        .with_hint("Drop it, and copy the tables again with a new slot."))
    }

    pub(crate) async fn is_in_use(&self, errand: &Errand) -> Result<bool> {
        let key = vec![FeedKey::SlotUser.of(self.definition.name.as_bytes())];
        Ok(self.process_id.is_some()
            && errand.lock_all(key, LockMode::Update, WaitPolicy::Peek).await?[0].is_none())
    }

    /// Whether it is gone once no one uses it, although its row may stay a little longer.
    pub(crate) fn ends_with_user(&self) -> bool {
        self.definition.is_temporary || !self.is_ready
    }
}

/// Changes one slot, or with `None` removes it, and makes the feed follow what the slots then need.
/// `change` is told how many others there are.
pub(crate) async fn amend(
    engine: &Rc<dyn Engine>,
    name: &str,
    change: impl FnOnce(Option<Slot>, &FeedState, usize) -> Result<Option<Slot>>,
) -> Result<()> {
    let errand = Errand::begin(engine)?;
    let old = FeedState::decode(errand.lock(FeedState::key()).await?)?;
    let own = errand.lock(Slot::key(name)).await?.map(|row| Slot::from_row(&row)).transpose()?;
    let mut slots: Vec<Slot> = read_all(&errand, FeedKey::Slot, errand.snapshot().await?).await?;
    slots.retain(|other| other.definition.name != name);

    let mut state = old.clone();
    if old.scopes.is_empty() {
        state.length += LEAST_WIDTH;
        (state.start, state.through) = (state.length, None);
    }
    let own = change(own, &state, slots.len())?;
    let change = own.as_ref().map_or(Change::Delete, |slot| Change::Put(slot.to_row()));
    let mut writes = vec![Write { row: Slot::key(name), change, claim: Premise::Held }];

    slots.extend(own);
    state.scopes = Slot::scopes(&slots, &old);
    if state.scopes != old.scopes {
        state.revision += 1;
        writes.push(put(FeedState::key(), &state));
        errand.close(FEED_ANNOUNCEMENT, true).await?;
    }
    Ok(errand.commit_history(writes).await.map(drop)?)
}

/// A slot that this session has to itself.
pub struct HeldSlot {
    pub(crate) engine: Rc<dyn Engine>,
    name: String,
    id: Cell<Option<u64>>,
    lock: Errand,
}

impl HeldSlot {
    /// `None` if another session has it.
    async fn lock(engine: &Rc<dyn Engine>, name: &str, pauses: usize) -> Result<Option<HeldSlot>> {
        let (held, key) =
            (HeldSlot::unlocked(engine, name)?, FeedKey::SlotUser.of(name.as_bytes()));
        for _ in 0..pauses {
            if held.lock.lock_all(vec![key.clone()], LockMode::Update, WaitPolicy::Skip).await?[0]
                .is_some()
            {
                return Ok(Some(held));
            }
            pause().await?;
        }
        Ok(None)
    }

    /// Only for reading a slot that no one else can use.
    pub(crate) fn unlocked(engine: &Rc<dyn Engine>, name: &str) -> Result<HeldSlot> {
        let lock = Errand::begin(engine)?;
        Ok(HeldSlot { engine: engine.clone(), name: name.to_owned(), id: Cell::new(None), lock })
    }

    /// It has no starting point yet: see [`Self::await_earlier_writers`].
    pub async fn create(
        engine: &Rc<dyn Engine>,
        definition: NewSlot,
        process_id: i32,
    ) -> Result<HeldSlot> {
        let name = &definition.name.clone();
        check_name(name)?;
        let taken = || sql_error!(DUPLICATE_OBJECT, "replication slot \"{name}\" already exists");
        let held = HeldSlot::lock(engine, name, PAUSES_FOR_LAST_USER).await?.ok_or_else(taken)?;
        let id = engine.new_tree()?.0;
        held.id.set(Some(id));
        let make = |old: Option<Slot>, state: &FeedState, others| {
            if old.is_some_and(|old| !old.ends_with_user()) {
                return Err(taken());
            } else if others >= MAX_SLOTS {
                bail!(CONFIGURATION_LIMIT_EXCEEDED, "all replication slots are in use");
            }
            Ok(Some(Slot {
                definition,
                id,
                generation: state.generation,
                is_ready: false,
                confirmed: Lsn::at(state.length),
                loss: None,
                process_id: Some(process_id),
                sender: None,
            }))
        };
        amend(engine, name, make).await.map(|()| held).map_err(of_bookkeeping)
    }

    pub async fn acquire(
        engine: &Rc<dyn Engine>,
        name: &str,
        process_id: i32,
        waits: bool,
    ) -> Result<HeldSlot> {
        check_name(name).map_err(|_| missing(name))?;
        let pauses = if waits { usize::MAX } else { PAUSES_FOR_LAST_USER };
        let Some(held) = HeldSlot::lock(engine, name, pauses).await? else {
            let row = Errand::begin(engine)?.read(Slot::key(name), None).await?;
            let user = Slot::from_row(&row.ok_or_else(|| missing(name))?)?.process_id.unwrap_or(0);
            bail!(OBJECT_IN_USE, "replication slot \"{name}\" is active for PID {user}");
        };
        held.update(|slot| (slot.process_id, slot.sender) = (Some(process_id), None))
            .await
            .map_err(of_bookkeeping)?;
        Ok(held)
    }

    pub fn name(&self) -> &str {
        &self.name
    }

    /// Fails if it has been invalidated.
    pub async fn read(&self) -> Result<Slot> {
        let errand = Errand::begin(&self.engine)?;
        let slot = self.recognize(errand.read(Slot::key(&self.name), None).await?.as_deref())?;
        slot.check_whole(&FeedState::read(&errand).await?).map(|()| slot)
    }

    fn recognize(&self, row: Option<&[u8]>) -> Result<Slot> {
        let is_own = |slot: &Slot| self.id.get().map_or(!slot.ends_with_user(), |id| id == slot.id);
        let slot = row
            .map(Slot::from_row)
            .transpose()?
            .filter(is_own)
            .ok_or_else(|| missing(&self.name))?;
        self.id.set(Some(slot.id));
        Ok(slot)
    }

    pub(crate) async fn update(&self, change: impl FnOnce(&mut Slot)) -> Result<()> {
        let (errand, key) = (Errand::begin(&self.engine)?, Slot::key(&self.name));
        // The node may have been evicted since, and have joined again.
        self.lock.vouch().await?;
        let mut slot = self.recognize(errand.lock(key.clone()).await?.as_deref())?;
        change(&mut slot);
        Ok(errand.commit_history(vec![put(key, &slot)]).await.map(drop)?)
    }

    pub async fn set_limit(&self, bytes: u64) -> Result<()> {
        self.update(|slot| slot.definition.limit_bytes = bytes).await.map_err(of_bookkeeping)
    }

    /// It never goes back.
    pub async fn confirm(&self, position: Lsn, sender: Option<Sender>) -> Result<()> {
        self.update(|slot| (slot.confirmed, slot.sender) = (slot.confirmed.max(position), sender))
            .await
    }

    /// A temporary one stays in use. Dropping it does as well, but others may then see it in use a moment longer.
    pub async fn release(&self) {
        let give_back = |slot: &mut Slot| {
            (slot.process_id, slot.sender) =
                (slot.process_id.filter(|_| slot.ends_with_user()), None)
        };
        _ = self.update(give_back).await;
    }

    pub async fn remove(&self) -> Result<()> {
        self.lock.vouch().await?;
        let is_another = |slot: &Slot| Some(slot.id) != self.id.get();
        amend(&self.engine, &self.name, |slot, _, _| Ok(slot.filter(is_another))).await
    }
}

/// For a commit that neither moves a slot nor makes one that lasts.
pub(crate) fn of_bookkeeping(error: SqlError) -> SqlError {
    error.engine.map_or(error, |cause| cause.beside_client().into())
}

fn missing(name: &str) -> SqlError {
    sql_error!(UNDEFINED_OBJECT, "replication slot \"{name}\" does not exist")
}

fn check_name(name: &str) -> Result<()> {
    if name.is_empty() {
        bail!(INVALID_NAME, "replication slot name \"\" is too short");
    } else if name.len() > MAX_NAME_BYTES {
        bail!(NAME_TOO_LONG, "replication slot name \"{name}\" is too long");
    } else if !name.bytes().all(|byte| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'_')) {
        return Err(sql_error!(INVALID_NAME, "replication slot name \"{name}\" contains invalid character")
            .with_hint("Replication slot names may only contain lower case letters, numbers, and the underscore character."));
    }
    Ok(())
}
