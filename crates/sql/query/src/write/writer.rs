//! [`TableWriter`]: one statement's writes to one table.
//!
//! Whoever holds the lock of a row may write its entries in indexes that are not unique, since
//! their keys contain the row's. An entry that another row could collide with is locked itself.

use std::sync::Arc;

use smallvec::SmallVec;
use tidepool_base::Key;
use tidepool_catalog::{Departure, Index, IndexEntry, ObjectId, Upkeep, already_modified};
use tidepool_txn::{EngineError, LockMode, LockUse, RowKey};
use tidepool_types::{Result, Value};

use super::foreign_keys::may_be_orphan;
use super::triggers::Occasion;
use super::{Agenda, TableLayout};
use super::{NoPolicy, RowPolicy};
use crate::node::Conflict;
use crate::{Event, Host};

/// Call [`Self::begin`] before the first row and [`Self::finish`] after the last, even if there
/// are none.
pub struct TableWriter {
    /// Of the table that the statement names.
    pub(super) named: Arc<TableLayout>,
    /// Of the table that the present row is stored in, which may be a partition of that.
    pub(super) layout: Arc<TableLayout>,
    /// Has the layouts of the partitions. It is `named`, unless DDL has changed one since that was bound.
    pub(super) routing: Arc<TableLayout>,
    /// The partitions whose table locks it has entered, in order.
    pub(super) entered: SmallVec<[ObjectId; 4]>,
    /// The columns that it sets when it updates.
    assigned: SmallVec<[u16; 8]>,
    /// What it does, each with its batch in the agenda. Only if the named table has triggers.
    batches: Vec<(Event, usize)>,
    /// While a row leaves its partition for another.
    pub(super) is_moving: bool,
    /// ON CONFLICT may not move a row.
    pub(crate) stays_in_partition: bool,
    pub(crate) agenda: Agenda,
}

/// A row before or after a write.
#[derive(Clone, Copy)]
pub(super) struct Version<'a> {
    pub at: &'a RowKey,
    pub values: &'a [Value],
    /// It is being updated, and may lack a parent. See [`may_be_orphan`].
    pub may_be_orphan: bool,
}

impl<'a> Version<'a> {
    fn new(at: &'a RowKey, values: &'a [Value]) -> Self {
        Version { at, values, may_be_orphan: false }
    }
}

impl TableWriter {
    /// For a statement that has no other writer.
    pub fn new(layout: Arc<TableLayout>) -> TableWriter {
        TableWriter::sharing(layout, Agenda::default())
    }

    pub(crate) fn sharing(layout: Arc<TableLayout>, agenda: Agenda) -> TableWriter {
        TableWriter {
            named: layout.clone(),
            routing: layout.clone(),
            entered: SmallVec::new(),
            layout,
            assigned: SmallVec::new(),
            batches: Vec::new(),
            is_moving: false,
            stays_in_partition: false,
            agenda,
        }
    }

    /// Makes it as new, for another statement.
    pub(crate) fn restart(&mut self, agenda: &Agenda) {
        for layout in [&mut self.layout, &mut self.routing] {
            if !Arc::ptr_eq(layout, &self.named) {
                *layout = self.named.clone();
            }
        }
        self.entered.clear();
        self.batches.clear();
        (self.is_moving, self.agenda) = (false, agenda.clone());
    }

    /// Says which columns its updates set.
    pub(crate) fn setting(self, columns: impl IntoIterator<Item = u16>) -> TableWriter {
        TableWriter { assigned: columns.into_iter().collect(), ..self }
    }

    pub fn layout(&self) -> &Arc<TableLayout> {
        &self.layout
    }

    pub fn named_layout(&self) -> &Arc<TableLayout> {
        &self.named
    }

    /// Fires the BEFORE STATEMENT triggers, unless another part of the statement has.
    pub async fn begin(&mut self, host: &mut dyn Host, event: Event) -> Result<()> {
        if self.named.table.triggers.is_empty() {
            return Ok(());
        }
        let (batch, is_first) = self.agenda.join_batch(&self.named, event);
        self.batches.push((event, batch));
        if is_first {
            let occasion = Occasion { event, old: None, new: None, assigned: &self.assigned };
            Box::pin(self.named.fire_before(host, occasion, None)).await?;
        }
        Ok(())
    }

    /// Queues the AFTER STATEMENT triggers. Whoever shares the agenda then works it off.
    pub(crate) fn end(&mut self) {
        for (_, batch) in self.batches.drain(..).rev() {
            self.agenda.end_round(batch, &self.assigned);
        }
    }

    /// Enforces foreign keys, and fires the AFTER triggers.
    pub async fn finish(&mut self, host: &mut dyn Host) -> Result<()> {
        self.end();
        if !self.agenda.is_empty() {
            Box::pin(self.agenda.work_off(host)).await?;
        }
        Ok(())
    }

    /// Inserts a row whose defaults are filled in, and leaves it as it was stored. Returns false
    /// if a trigger skipped it.
    pub async fn insert(&mut self, host: &mut dyn Host, row: &mut [Value]) -> Result<bool> {
        let goes_on = self.prepare_insert(host, row, &mut NoPolicy).await?;
        if goes_on {
            self.store_new(host, row).await?;
        }
        Ok(goes_on)
    }

    /// Locks, in one round trip, the keys that inserting these rows is about to need.
    pub async fn lock_ahead<'r>(
        &mut self,
        host: &mut dyn Host,
        rows: impl IntoIterator<Item = &'r [Value]>,
    ) -> Result<()> {
        let keys = self.unique_keys(host, rows, |_| true).await?;
        Ok(host.transaction().lock_all_to_insert(&keys).await?)
    }

    /// The same for an INSERT with ON CONFLICT. It keeps only locks that the rows would take, in the same order.
    pub(crate) async fn lock_arbiters_ahead<'r>(
        &mut self,
        host: &mut dyn Host,
        rows: impl IntoIterator<Item = &'r [Value]>,
        conflict: &Conflict,
    ) -> Result<()> {
        let arbiters = self.arbiters(conflict)?.to_vec();
        let is_by_primary_key = arbiters == [None];
        if self.is_routing() && !is_by_primary_key {
            return Ok(());
        }
        let mut keys = self.unique_keys(host, rows, |key| arbiters.contains(&key)).await?;
        let transaction = host.transaction();
        keys.retain(|key| !transaction.has_touched_key(key));
        if is_by_primary_key && conflict.update.is_some() {
            return Ok(transaction.lock_ahead(&keys, LockMode::NoKeyUpdate).await?);
        }
        super::collisions::lock_while_free(transaction, keys).await
    }

    /// Those that are known before the rows are inserted. `is_wanted` gets the index's position, or `None` for the primary key.
    pub(super) async fn unique_keys<'r>(
        &mut self,
        host: &mut dyn Host,
        rows: impl IntoIterator<Item = &'r [Value]>,
        is_wanted: impl Fn(Option<usize>) -> bool,
    ) -> Result<Vec<RowKey>> {
        // An error is left for the insert itself, so that it comes in its turn.
        let mut keys = Vec::new();
        for row in rows {
            let layout = match self.is_routing() {
                true => Box::pin(self.routing.route(host, row)).await.ok().cloned(),
                false => Some(self.named.clone()),
            };
            let Some(layout) = layout else { continue };
            if self.is_routing() && !Box::pin(self.enter_partition(host, layout.table.id)).await? {
                return Ok(Vec::new());
            }
            let TableLayout { table, generated, indexes, .. } = &*layout;
            if !generated.is_empty() || table.triggers.iter().any(|trigger| trigger.before) {
                return Ok(Vec::new());
            }
            keys.extend(
                table
                    .key_of(row)
                    .ok()
                    .flatten()
                    .filter(|_| is_wanted(None))
                    .map(|key| RowKey { tree: table.tree, key }),
            );
            for (position, index) in table.indexes.iter().enumerate().filter(|it| it.1.unique) {
                let shape = &indexes[position];
                if index.upkeep == Upkeep::Full
                    && is_wanted(Some(position))
                    && shape.parts.iter().chain(&shape.predicate).all(|expr| expr.is_plain())
                    && let Ok(Some(entry)) = layout.index_entry(host, position, row, &[]).await
                    && entry.may_collide
                {
                    keys.push(RowKey { tree: index.tree, key: entry.key });
                }
            }
        }
        Ok(keys)
    }

    pub(crate) async fn prepare_insert(
        &mut self,
        host: &mut dyn Host,
        row: &mut [Value],
        policy: &mut impl RowPolicy,
    ) -> Result<bool> {
        if self.is_routing() {
            Box::pin(self.route(host, row)).await?;
        }
        if self.has_triggers() {
            let occasion = Occasion { event: Event::Insert, old: None, new: None, assigned: &[] };
            if !Box::pin(self.layout.fire_before(host, occasion, Some(row))).await? {
                return Ok(false);
            }
        }
        self.layout.validate_under(host, row, policy).await.map(|()| true)
    }

    /// Returns the row's key.
    pub(crate) async fn store_new(&mut self, host: &mut dyn Host, row: &[Value]) -> Result<Key> {
        let table = &self.layout.table;
        let key = match table.key_of(row)? {
            Some(key) => {
                let at = RowKey { tree: table.tree, key };
                if self.would_lock_singly(host, &at) {
                    Box::pin(self.lock_keys_of(host, &at, row)).await?;
                }
                self.claim_key(host, at.key, row).await?
            }
            None => {
                let at = RowKey { tree: table.tree, key: host.catalog_session().new_row_key()? };
                host.transaction().put(&at, table.encode_row(row)?)?;
                at.key
            }
        };
        for index in (0..table.indexes.len()).filter(|&at| table.indexes[at].upkeep == Upkeep::Full)
        {
            if let Some(tree) = table.indexes[index].reverse_tree {
                Box::pin(self.replace_listed(host, (index, tree), None, Some((&key, row)))).await?;
                continue;
            }
            for entry in self.layout.index_entries(host, index, row, &key).await? {
                self.add_entry(host, index, entry, row).await?;
            }
        }
        let at = RowKey { tree: table.tree, key };
        self.written(host, Event::Insert, None, Some(Version::new(&at, row))).await?;
        Ok(at.key)
    }

    /// The key of a row that `row` collides with in one of `arbiters`, where `None` is the primary
    /// key. If there is none, they stay locked for the insert. If there is one, only its row may,
    /// and that lock comes with it.
    pub(crate) async fn find_conflict(
        &self,
        host: &mut dyn Host,
        arbiters: &[Option<usize>],
        row: &[Value],
    ) -> Result<Option<(Key, Option<LockUse>)>> {
        let mut locked = Vec::new();
        for &arbiter in arbiters {
            let Some(at) = self.arbiter_key(host, arbiter, row).await? else { continue };
            let transaction = host.transaction();
            let found = match transaction.lock_to_insert(&at).await? {
                Some(found) => found,
                None if arbiter.is_none() => {
                    for (at, lock) in locked {
                        transaction.end_use(&at, lock).await?;
                    }
                    return Ok(Some((at.key, None)));
                }
                None => transaction.lock_newest(&at, LockMode::NoKeyUpdate).await?,
            };
            let conflict = match (&found.row, arbiter) {
                (None, _) => None,
                (Some(_), None) if found.changed => {
                    return Err(EngineError::ConcurrentUpdate.into());
                }
                (Some(_), None) => Some(at.key.clone()),
                (Some(entry), Some(_)) => Some(Index::table_key_of(&at.key, entry)?.into()),
            };
            // An entry is also new if its index was rebuilt. If the snapshot has its row, that one's lock will tell.
            if let Some(key) = conflict.as_ref().filter(|_| found.changed) {
                let holder = RowKey { tree: self.layout.table.tree, key: key.clone() };
                if Box::pin(transaction.view().get(&holder)).await?.is_none() {
                    return Err(EngineError::ConcurrentUpdate.into());
                }
            }
            locked.push((at, found.lock));
            if let Some(key) = conflict {
                // An update locks a row before its entries, so these must go before the row's lock
                // is taken.
                let of_row = locked.pop_if(|_| arbiter.is_none()).map(|(_, lock)| lock);
                for (at, lock) in locked {
                    host.transaction().end_use(&at, lock).await?;
                }
                return Ok(Some((key, of_row)));
            }
        }
        Ok(None)
    }

    /// For DO NOTHING. Says whether the transaction has assumed that `row` collides, since its last run found so.
    pub(crate) async fn assume_conflict(
        &self,
        host: &mut dyn Host,
        arbiters: &[Option<usize>],
        row: &[Value],
    ) -> Result<bool> {
        if !host.transaction().has_suspects() {
            return Ok(false);
        }
        for &arbiter in arbiters {
            // `find_conflict` raises an error in its turn.
            let Ok(at) = self.arbiter_key(host, arbiter, row).await else { break };
            if at.map_or(Ok(false), |at| host.transaction().assume_taken(&at))? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Whether storing `row` would just assume that it collides nowhere. The primary key comes
    /// first, so any error that a conflict would have forestalled then makes it run again.
    pub(crate) async fn will_assume_free(&self, host: &mut dyn Host, row: &[Value]) -> bool {
        let table = &self.layout.table;
        if table.primary_key.is_none() || !host.transaction().may_assume() {
            return false;
        }
        let unique = table.indexes.iter().enumerate().filter(|(_, index)| index.unique);
        for key in std::iter::once(None).chain(unique.map(|(position, _)| Some(position))) {
            let Ok(at) = self.arbiter_key(host, key, row).await else { return false };
            if at.is_some_and(|at| !host.transaction().will_assume_free(&at)) {
                return false;
            }
        }
        true
    }

    /// The key at which another row would collide with this one.
    pub(crate) async fn arbiter_key(
        &self,
        host: &mut dyn Host,
        arbiter: Option<usize>,
        row: &[Value],
    ) -> Result<Option<RowKey>> {
        let table = &self.layout.table;
        let Some(index) = arbiter else {
            return Ok(table.key_of(row)?.map(|key| RowKey { tree: table.tree, key }));
        };
        let entry = self.layout.index_entry(host, index, row, &[]).await?;
        let tree = table.indexes[index].tree;
        Ok(entry.filter(|entry| entry.may_collide).map(|entry| RowKey { tree, key: entry.key }))
    }

    /// Replaces `old`, the newest version of the locked row at `key`. Leaves `new` as it was
    /// stored. Returns false if a trigger skipped it.
    pub async fn update(
        &mut self,
        host: &mut dyn Host,
        key: &[u8],
        old: &[Value],
        new: &mut [Value],
    ) -> Result<bool> {
        self.update_under(host, key, old, new, &mut NoPolicy).await
    }

    pub(crate) async fn update_under(
        &mut self,
        host: &mut dyn Host,
        key: &[u8],
        old: &[Value],
        new: &mut [Value],
        policy: &mut impl RowPolicy,
    ) -> Result<bool> {
        let layout = self.layout.clone();
        let table = &layout.table;
        let at = RowKey { tree: table.tree, key: key.into() };
        let assigned = &self.assigned[..];
        // As in PostgreSQL, `SET c = DEFAULT` by itself does not compute a generated column again.
        for (position, _) in &layout.generated {
            new[usize::from(*position)] = old[usize::from(*position)].clone();
        }
        if self.has_triggers() {
            let occasion = Occasion { event: Event::Update, old: Some(old), new: None, assigned };
            let step = host.transaction().next_step();
            if !Box::pin(layout.fire_before(host, occasion, Some(new))).await? {
                return Ok(false);
            }
            Box::pin(self.expect_unchanged(host, &at, step)).await?;
        }
        if self.is_routing() && !Box::pin(layout.admits(host, new)).await? {
            return Ok(Box::pin(self.move_row(host, &at, old, new, policy)).await?.is_some());
        }
        let is_set = |column| layout.is_set(column, assigned);
        let domains = layout.domain_checks.iter().map(|check| check.column);
        let checked: SmallVec<[u16; 8]> = domains
            .filter(|&at| is_set(at) || old[usize::from(at)] != new[usize::from(at)])
            .collect();
        layout
            .validate_columns(host, new, &is_set, &|column| checked.contains(&column), policy)
            .await?;

        let may_be_orphan = may_be_orphan(host, table, &at);
        let differs = |&position: &u16| old[usize::from(position)] != new[usize::from(position)];
        let moved = if table.key_columns().iter().any(differs) { table.key_of(new)? } else { None };
        match moved.clone() {
            None => {
                host.transaction().put(&at, table.encode_row(new)?)?;
                host.transaction().note_update(&at);
            }
            Some(key) => {
                host.transaction().lock_newest(&at, LockMode::Delete).await?;
                Departure::Moved.write(host.transaction(), table, &at)?;
                host.transaction().note_move(&at, &key);
                if table.partition.is_some() {
                    let to = RowKey { tree: table.tree, key: key.clone() };
                    host.transaction().note_new_key(&at, to)?;
                }
                let key = Box::pin(self.claim_key(host, key, new)).await?;
                host.transaction().note_arrival(&RowKey { tree: table.tree, key });
            }
        }
        for (position, index) in table.indexes.iter().enumerate() {
            if index.upkeep == Upkeep::Nothing {
                continue;
            }
            if let Some(tree) = index.reverse_tree {
                if moved.is_some() || !layout.has_same_inputs(position, old, new) {
                    let new = Some((moved.as_deref().unwrap_or(key), &*new));
                    Box::pin(self.replace_listed(host, (position, tree), Some(&at), new)).await?;
                }
                continue;
            }
            // An expression may tell apart values that are equal, such as 1.0 and 1.00.
            let is_plain =
                index.predicate.is_none() && index.parts.iter().all(|it| it.column().is_some());
            if moved.is_some() || !is_plain || index.reads.iter().any(differs) {
                let new_key = moved.as_deref().unwrap_or(key);
                Box::pin(self.move_entry(host, position, (&at, old), (new_key, new))).await?;
            }
        }
        let moved = moved.map(|key| RowKey { tree: table.tree, key });
        let old = Version { at: &at, values: old, may_be_orphan };
        let new = Version::new(moved.as_ref().unwrap_or(&at), new);
        self.written(host, Event::Update, Some(old), Some(new)).await.map(|()| true)
    }

    /// Deletes `old`, the newest version of the row at `key`, which is locked for
    /// [`LockMode::Delete`]. Returns false if a trigger skipped it.
    pub async fn delete(&mut self, host: &mut dyn Host, key: &[u8], old: &[Value]) -> Result<bool> {
        self.remove(host, key, old, Departure::Deleted).await
    }

    pub(super) async fn remove(
        &mut self,
        host: &mut dyn Host,
        key: &[u8],
        old: &[Value],
        departure: Departure,
    ) -> Result<bool> {
        let at = RowKey { tree: self.layout.table.tree, key: key.into() };
        if self.has_triggers() {
            let occasion =
                Occasion { event: Event::Delete, old: Some(old), new: None, assigned: &[] };
            let step = host.transaction().next_step();
            if !Box::pin(self.layout.fire_before(host, occasion, None)).await? {
                return Ok(false);
            }
            Box::pin(self.expect_unchanged(host, &at, step)).await?;
        }
        departure.write(host.transaction(), &self.layout.table, &at)?;
        let indexes = &self.layout.table.indexes;
        for index in (0..indexes.len()).filter(|&at| indexes[at].upkeep != Upkeep::Nothing) {
            if let Some(tree) = self.layout.table.indexes[index].reverse_tree {
                Box::pin(self.replace_listed(host, (index, tree), Some(&at), None)).await?;
                continue;
            }
            for entry in self.layout.index_entries(host, index, old, key).await? {
                self.remove_entry(host, index, entry).await?;
            }
        }
        let old = Version::new(&at, old);
        self.written(host, Event::Delete, Some(old), None).await.map(|()| true)
    }

    /// For after a trigger or function has run, which could have written the row itself since `step`.
    pub(crate) async fn expect_unchanged(
        &self,
        host: &mut dyn Host,
        at: &RowKey,
        step: u64,
    ) -> Result<()> {
        // This brings back a write that has spilled.
        host.transaction().lock_newest(at, LockMode::NoKeyUpdate).await?;
        if host.transaction().has_written_since(at, step) {
            return Err(already_modified());
        }
        Ok(())
    }

    async fn claim_key(&self, host: &mut dyn Host, key: Key, row: &[Value]) -> Result<Key> {
        let table = &self.layout.table;
        let at = RowKey { tree: table.tree, key };
        if !host.transaction().insert(&at, table.encode_row(row)?).await? {
            host.transaction().check_duplicate(&at, table.trees())?;
            return Err(Box::pin(self.layout.duplicate(host, None, row)).await);
        }
        Ok(at.key)
    }

    pub(super) async fn add_entry(
        &self,
        host: &mut dyn Host,
        index: usize,
        entry: IndexEntry,
        row: &[Value],
    ) -> Result<()> {
        let at = RowKey { tree: self.layout.table.indexes[index].tree, key: entry.key };
        if !entry.may_collide {
            host.transaction().put(&at, entry.row)?;
        } else if !host.transaction().insert(&at, entry.row).await? {
            host.transaction().check_duplicate(&at, self.layout.table.trees())?;
            return Err(Box::pin(self.layout.duplicate(host, Some(index), row)).await);
        }
        Ok(())
    }

    async fn remove_entry(
        &self,
        host: &mut dyn Host,
        index: usize,
        entry: IndexEntry,
    ) -> Result<()> {
        let at = RowKey { tree: self.layout.table.indexes[index].tree, key: entry.key };
        if entry.may_collide {
            // So that whoever inserts the same value waits for the outcome.
            let stored = Box::pin(host.transaction().lock_newest(&at, LockMode::Delete)).await?;
            // While an index is being built, two old rows can still have one key.
            if stored.row.is_some_and(|stored| stored != entry.row) {
                return Ok(());
            }
        }
        Ok(host.transaction().delete(&at)?)
    }

    async fn move_entry(
        &self,
        host: &mut dyn Host,
        index: usize,
        (at, old): (&RowKey, &[Value]),
        (new_key, new): (&[u8], &[Value]),
    ) -> Result<()> {
        let before = self.layout.index_entries(host, index, old, &at.key).await?;
        let mut after = self.layout.index_entries(host, index, new, new_key).await?;
        if before == after {
            return Ok(());
        }
        if self.layout.table.indexes[index].upkeep == Upkeep::DeleteOnly {
            after.clear();
        }
        let renamed = &self.layout.table.indexes[index];
        if (renamed.unique || renamed.deferrable.is_some()) && *new_key == *at.key {
            // A foreign key may refer to the value, and a statement may be waiting for the row that has it.
            host.transaction().rename(at).await?;
            // As in PostgreSQL, only an index that a foreign key could refer to makes this a change of key.
            if renamed.predicate.is_none() && renamed.parts.iter().all(|it| it.column().is_some()) {
                host.transaction().note_update(at);
            }
        }
        let lacks = |all: &[IndexEntry], entry: &IndexEntry| {
            !all.binary_search_by(|other| other.key.cmp(&entry.key))
                .is_ok_and(|at| all[at] == *entry)
        };
        for entry in before.iter().filter(|entry| lacks(&after, entry)) {
            self.remove_entry(host, index, entry.clone()).await?;
        }
        for entry in after.into_iter().filter(|entry| lacks(&before, entry)) {
            self.add_entry(host, index, entry, new).await?;
        }
        Ok(())
    }

    /// Every write ends here.
    async fn written(
        &mut self,
        host: &mut dyn Host,
        event: Event,
        before: Option<Version<'_>>,
        after: Option<Version<'_>>,
    ) -> Result<()> {
        let [old, new] = [before, after].map(|version| version.map(|it| it.values));
        self.layout.check_replica_identity(event)?;
        tidepool_catalog::usage::count_write(host.transaction(), &self.layout.table, event);
        let (transaction, table) = (host.transaction(), &self.layout.table);
        if let Some(followed) = host.catalog_session().followed(transaction, table).await? {
            followed.record(transaction, table, old, new)?;
        }
        if !self.layout.table.exclusions.is_empty() {
            Box::pin(self.layout.keep_exclusions(host, old, new)).await?;
        }
        // The two halves of a move to another partition count as an update.
        let whole = if self.is_moving { Event::Update } else { event };
        if !self.named.table.transitions.is_empty()
            && let Some(&(_, batch)) = self.batches.iter().find(|it| it.0 == whole)
        {
            let row = (self.named.record(old), self.named.record(new));
            self.agenda.add_transition(host, batch, row)?;
        }
        let mut calls = Vec::new();
        if self.has_triggers() {
            let occasion = Occasion { event, old, new, assigned: &self.assigned };
            calls = Box::pin(self.layout.after_triggers(host, occasion)).await?;
        }
        let early = calls.partition_point(|call| call.precedes_foreign_keys(&self.layout.table));
        let (mut calls, queue) =
            (calls.into_iter(), |call| self.agenda.add_trigger(host, &self.layout, call));
        calls.by_ref().take(early).try_for_each(queue)?;
        if self.layout.table.indexes.iter().any(|index| index.deferrable.is_some()) {
            Box::pin(self.note_deferrable_keys(host, before, after)).await?;
        }
        self.note_consequences(host, before, after);
        calls.try_for_each(queue)?;
        if self.agenda.has_many_checks() {
            Box::pin(self.agenda.shed_checks(host)).await?;
        }
        Ok(())
    }

    fn has_triggers(&self) -> bool {
        !self.layout.table.triggers.is_empty()
    }
}
