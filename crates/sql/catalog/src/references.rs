//! Checking foreign keys against the rows.
//!
//! A child's writer locks the parent `KeyShare`, which lets every update through but a deletion or
//! a change of the key. Those lock the parent `Update`, so they wait for all children being added,
//! and then look for children among the newest rows, whatever their own snapshot. A child that has waited
//! for its parent does not accept another row under the same key.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidepool_base::{Key, KeyRange, RowBatch, TreeId};
use tidepool_txn::{
    EngineError, LockMode, Locked, RowKey, Scanner, Transaction, View, WaitPolicy, WriteMark,
};
use tidepool_types::{Context, Result, SqlError, Value, sql_error};

use crate::usage::Path;
use crate::{Catalog, CatalogSession, Departure, ForeignKey, Index, ObjectId, Table};

const ROWS_PER_SCAN: usize = 1024;
const SCANS_AT_ONCE: usize = 256;
const MOST_SURVEYED_ROWS: usize = 64;
/// Fewer parents are looked at one by one.
const LEAST_SURVEYED: usize = 4;

/// A reference that a write has put in doubt. It holds if its parent exists or no child makes it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Obligation {
    pub child: ObjectId,
    pub key: ObjectId,
    pub reference: Vec<Value>,
    pub cause: Cause,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Cause {
    ChildWritten,
    ParentRemoved,
    /// RESTRICT: not even a new parent with the same key will do.
    ParentRestricted,
    /// For a deferrable UNIQUE constraint: a row now has this key. Whoever takes or gives up a key
    /// locks it until the commit, so the holder of the lock can count the newest rows that have it.
    KeyTaken,
    KeyGivenUp,
}

/// The moment at which the children of many parents are looked for.
pub struct Survey {
    view: View,
    writes: WriteMark,
}

impl Survey {
    pub fn begin(transaction: &Transaction) -> Survey {
        Survey { view: transaction.latest_view(), writes: transaction.mark_writes() }
    }

    /// Whether another transaction has since written the row at this locked key.
    pub fn is_outdated_at(&self, row: &RowKey) -> bool {
        self.view.newer_version(row).is_some()
    }
}

/// A foreign key with its two tables, whose table locks the transaction has entered.
pub struct Link {
    pub child: Arc<Table>,
    pub parent: Arc<Table>,
    position: usize,
    catalog: Arc<Catalog>,
}

impl Link {
    /// `None` if the transaction has dropped the key.
    pub async fn enter(
        session: &CatalogSession,
        transaction: &Transaction,
        child: ObjectId,
        key: ObjectId,
    ) -> Result<Option<Link>> {
        let catalog = session.enter(transaction, &[child.table_lock()]).await?;
        let Some(child) = catalog.table(child).cloned() else { return Ok(None) };
        let Some(position) = child.foreign_keys.iter().position(|each| each.id == key) else {
            return Ok(None);
        };
        let parent = child.foreign_keys[position].parent;
        let catalog =
            session.enter(transaction, &[parent.row_lockers_lock(), parent.table_lock()]).await?;
        let parent = catalog.table(parent).cloned();
        Ok(parent.map(|parent| Link { child, parent, position, catalog }))
    }

    /// The obligation's, if that is between the same tables, whose locks have thus been entered.
    fn beside(&self, obligation: &Obligation) -> Option<Link> {
        let Link { child, parent, catalog, .. } = self;
        let is_meant = |key: &ForeignKey| key.id == obligation.key && key.parent == parent.id;
        let position = child.foreign_keys.iter().position(is_meant)?;
        (child.id == obligation.child).then(|| Link {
            child: child.clone(),
            parent: parent.clone(),
            position,
            catalog: catalog.clone(),
        })
    }

    pub fn key(&self) -> &ForeignKey {
        &self.child.foreign_keys[self.position]
    }

    pub fn parent_row(&self, reference: &[Value]) -> RowKey {
        self.key().parent_row(&self.catalog, &self.parent, reference)
    }

    /// A partial index has them if it leaves out only rows with a NULL in the key, which refer to nothing.
    /// Under MATCH FULL it is just such rows that are looked for.
    fn has_all_children(&self, index: &Index, reference: &[Value]) -> bool {
        if reference.iter().any(Value::is_null) {
            return index.predicate.is_none();
        }
        let columns = || self.key().columns.iter().map(|&at| self.child.column(at));
        let is_implied = |part: &str| {
            let name =
                part.trim_start_matches('(').trim_end_matches(')').strip_suffix(" IS NOT NULL");
            columns().any(|it| {
                it.data_type.fields().is_none()
                    && name == Some(&tidepool_types::quote_identifier(&it.name))
            })
        };
        index.predicate.as_ref().is_none_or(|predicate| predicate.split(" AND ").all(is_implied))
    }

    /// The best tree in which to look for the rows that make a reference, and what their keys begin with.
    fn place_of_children(&self, reference: &[Value]) -> (TreeId, Key) {
        let (child, key) = (&self.child, self.key());
        let value_for = |column: u16| {
            key.columns.iter().position(|&each| each == column).map(|at| &reference[at])
        };
        let own: Vec<&Value> =
            child.key_columns().iter().map_while(|&column| value_for(column)).collect();
        let mut best = (own.len(), child.tree, Table::key_from(own));
        for index in child.indexes.iter().filter(|index| {
            index.ready && self.has_all_children(index, reference) && !index.is_inverted()
        }) {
            let prefix: Vec<&Value> =
                index.parts.iter().map_while(|part| value_for(part.column()?)).collect();
            if prefix.len() > best.0 {
                best = (prefix.len(), index.tree, index.key_from(prefix));
            }
        }
        (best.1, best.2)
    }

    fn path_in(&self, tree: TreeId, prefix: &Key) -> Path {
        match prefix.is_empty() {
            true => Path::whole(&self.child),
            false => {
                Path::by_key(&self.child, self.child.indexes.iter().position(|it| it.tree == tree))
            }
        }
    }

    /// The rows that make this reference. Writes made from now on don't count.
    pub fn children<'a>(
        &'a self,
        transaction: &Transaction,
        reference: &'a [Value],
    ) -> Children<'a> {
        let (view, (tree, prefix)) = (transaction.latest_view(), self.place_of_children(reference));
        self.path_in(tree, &prefix).count(1, 0);
        let unread = Some((tree, view.scan(tree, KeyRange::with_prefix(prefix), false)));
        Children { link: self, reference, view, unread, candidates: VecDeque::new() }
    }

    /// [`Self::children`], from a survey that has found these. It looks again if the transaction may have added one since.
    pub fn children_among<'a>(
        &'a self,
        survey: &Survey,
        keys: Vec<Key>,
        reference: &'a [Value],
    ) -> Children<'a> {
        let (transaction, (tree, prefix)) =
            (survey.view.transaction(), self.place_of_children(reference));
        let is_child = |row: &[u8]| {
            tree != self.child.tree || !matches!(self.matching(row, reference), Ok(None))
        };
        if transaction.may_have_put_since(
            survey.writes,
            (tree, &KeyRange::with_prefix(prefix)),
            is_child,
        ) {
            return self.children(transaction, reference);
        }
        let view = survey.view.with_later_writes();
        Children { link: self, reference, view, unread: None, candidates: keys.into() }
    }

    /// For each reference: the keys of all rows that may make it, unless they are many. The parents must have been locked for
    /// deletion before the view began, so that no one else can add a child.
    pub async fn survey(
        &self,
        Survey { view, .. }: &Survey,
        references: &[&[Value]],
    ) -> Result<Vec<Option<Vec<Key>>>> {
        let mut found = Vec::with_capacity(references.len());
        for some in references.chunks(SCANS_AT_ONCE) {
            let (tree, prefix) = self.place_of_children(some[0]);
            self.path_in(tree, &prefix).count(if prefix.is_empty() { 1 } else { some.len() }, 0);
            if prefix.is_empty() {
                return self.survey_whole_table(view, references).await;
            }
            let range_for = |it| KeyRange::with_prefix(self.place_of_children(it).1);
            let mut scanners =
                Vec::from_iter(some.iter().map(|it| view.scan(tree, range_for(it), false)));
            Scanner::read_ahead(&mut Vec::from_iter(&mut scanners), MOST_SURVEYED_ROWS).await?;
            for (mut scanner, reference) in scanners.into_iter().zip(some) {
                let (mut keys, mut rows) = (Vec::new(), 0);
                while rows < MOST_SURVEYED_ROWS
                    && let Some(batch) = scanner.next_batch(MOST_SURVEYED_ROWS).await?
                {
                    rows += batch.len();
                    keys.extend(self.candidates_in(tree, &batch, reference)?);
                }
                found.push(scanner.is_finished().then_some(keys));
            }
        }
        Ok(found)
    }

    async fn survey_whole_table(
        &self,
        view: &View,
        references: &[&[Value]],
    ) -> Result<Vec<Option<Vec<Key>>>> {
        let names = Vec::from_iter(references.iter().map(|it| Table::key_from(*it)));
        let mut found = BTreeMap::from_iter(names.iter().map(|it| (it.clone(), Vec::new())));
        let (mut rows, mut values) =
            (view.scan(self.child.tree, KeyRange::default(), false), Vec::new());
        while let Some(batch) = rows.next_batch(ROWS_PER_SCAN).await? {
            for (key, row) in batch.iter() {
                view.transaction().breathe().await?;
                values.clear();
                self.child.decode_row(row, &mut values)?;
                let made =
                    Table::key_from(self.key().columns.iter().map(|&at| &values[usize::from(at)]));
                if let Some(keys) = found.get_mut(&made).filter(|it| it.len() <= MOST_SURVEYED_ROWS)
                {
                    keys.push(Key::from(key));
                }
            }
        }
        Ok(names
            .iter()
            .map(|it| Some(found[it].clone()).filter(|it| it.len() <= MOST_SURVEYED_ROWS))
            .collect())
    }

    fn candidates_in(
        &self,
        tree: TreeId,
        batch: &RowBatch,
        reference: &[Value],
    ) -> Result<Vec<Key>> {
        let mut keys = Vec::new();
        for (key, row) in batch.iter() {
            if tree != self.child.tree {
                keys.push(Index::table_key_of(key, row)?.into());
            } else if self.matching(row, reference)?.is_some() {
                keys.push(key.into());
            }
        }
        Ok(keys)
    }

    /// The values of a stored row, if it makes the reference.
    pub fn matching(&self, row: &[u8], reference: &[Value]) -> Result<Option<Vec<Value>>> {
        let mut values = Vec::with_capacity(self.child.columns.len());
        self.child.decode_row(row, &mut values)?;
        let made = self.key().columns.iter().map(|&position| &values[usize::from(position)]);
        Ok(made.eq(reference).then_some(values))
    }
}

pub struct Children<'a> {
    link: &'a Link,
    reference: &'a [Value],
    view: View,
    unread: Option<(TreeId, Scanner)>,
    candidates: VecDeque<Key>,
}

impl Children<'_> {
    /// Locks the next child, and returns its key and its newest values.
    pub async fn lock_next(&mut self, mode: LockMode) -> Result<Option<(Key, Vec<Value>)>> {
        let transaction = self.view.transaction().clone();
        loop {
            transaction.breathe().await?;
            let Some(key) = self.candidates.pop_front() else {
                let Some((tree, scanner)) = &mut self.unread else { return Ok(None) };
                let Some(batch) = scanner.next_batch(ROWS_PER_SCAN).await? else { return Ok(None) };
                self.candidates = self.link.candidates_in(*tree, &batch, self.reference)?.into();
                continue;
            };
            let mut at = RowKey { tree: self.link.child.tree, key };
            let locked = self.view.lock(&at, mode, WaitPolicy::Wait).await?;
            let (mut locked, mut departure) = (locked.expect("a wait skips nothing"), None);
            let is_outdated = locked.changed && (mode.writes() || locked.row.is_none());
            if is_outdated && transaction.fixed_snapshot().is_some() {
                return Err(EngineError::ConcurrentUpdate.into());
            } else if self.view.may_have_left(&at, &locked) {
                departure = Departure::check(&self.view, &self.link.child, &at).await?;
            }
            // A child that has moved must not be missed. One that has taken a deleted one's key is a child too.
            if departure == Some(Departure::Moved) {
                let following = self.view.follow((at, locked), mode, WaitPolicy::Wait);
                let Some(found) = Box::pin(following).await? else { continue };
                (at, locked) = found;
            }
            let Locked { row: newest, rewritten, lock, .. } = locked;
            // The action comes to each row once, so this is the work of a trigger or a function that it has run.
            if rewritten && mode.writes() {
                if departure.is_some() {
                    continue;
                } else if let Some(seen) = Box::pin(self.view.get(&at)).await?
                    && self.link.matching(&seen, self.reference)?.is_some()
                {
                    return Err(already_modified());
                }
            }
            match newest.map(|row| self.link.matching(&row, self.reference)).transpose()?.flatten()
            {
                // An action must not change a row that the transaction's own snapshot lacks.
                Some(_) if mode.writes() && transaction.lock_newest(&at, mode).await?.changed => {
                    return Err(EngineError::ConcurrentUpdate.into());
                }
                Some(values) => return Ok(Some((at.key, values))),
                None => transaction.end_use(&at, lock).await?,
            }
        }
    }
}

pub fn already_modified() -> SqlError {
    sql_error!(
        TRIGGERED_DATA_CHANGE_VIOLATION,
        "tuple to be updated was already modified by an operation triggered by the current command"
    )
    .with_hint("Consider using an AFTER trigger instead of a BEFORE trigger.")
}

impl CatalogSession {
    /// Fails unless the obligations hold now.
    pub async fn check_references(
        &self,
        transaction: &Transaction,
        obligations: &[Obligation],
        context: &Context,
    ) -> Result<()> {
        self.find_violation(transaction, obligations, context).await?.map_or(Ok(()), Err)
    }

    /// The first violation, which a later write may yet mend. Fails if another row has replaced a parent during
    /// the wait for it, since a later check would take that row for the parent.
    pub async fn find_violation(
        &self,
        transaction: &Transaction,
        obligations: &[Obligation],
        context: &Context,
    ) -> Result<Option<SqlError>> {
        const LOCKS_AT_ONCE: usize = 1024;
        let mut mended = MendedOrphans::default();
        for batch in obligations.chunks(LOCKS_AT_ONCE) {
            let mut linked = smallvec::SmallVec::<[_; 4]>::new();
            for obligation in batch {
                transaction.breathe().await?;
                if let Cause::KeyTaken | Cause::KeyGivenUp = obligation.cause {
                    match Box::pin(self.find_duplicate(transaction, obligation, context)).await? {
                        None => continue,
                        duplicate => return Ok(duplicate),
                    }
                }
                let last: Option<&(_, Link, _)> = linked.last();
                let mut link = match last.and_then(|(_, link, _)| link.beside(obligation)) {
                    None => {
                        Link::enter(self, transaction, obligation.child, obligation.key).await?
                    }
                    known => known,
                };
                if let Some(link) = link.as_mut().filter(|it| it.parent.partitioning.is_some()) {
                    let (key, reference) = (link.key(), &obligation.reference);
                    link.catalog =
                        Box::pin(key.enter_holder(self, transaction, &link.parent, reference))
                            .await?;
                }
                if let Some(link) = &link
                    && obligation.reference.iter().any(Value::is_null)
                {
                    let mut children = link.children(transaction, &obligation.reference);
                    match Box::pin(children.lock_next(LockMode::KeyShare)).await? {
                        Some(_) => return Ok(Some(link.key().mixed_nulls(&link.child))),
                        None => continue,
                    }
                }
                linked.extend(
                    link.map(|link| (link.parent_row(&obligation.reference), link, obligation)),
                );
            }
            let written =
                linked.iter().filter(|(.., obligation)| obligation.cause == Cause::ChildWritten);
            let holders = written.map(|(entry, link, obligation)| {
                (entry, link.key().holder(&link.catalog, &link.parent, &obligation.reference).0)
            });
            let entries: Vec<_> =
                holders.filter(|(entry, table)| entry.tree != table.tree).collect();
            let lost = match entries.is_empty() {
                true => Vec::new(),
                false => Box::pin(lock_parent_rows(transaction, &entries)).await?,
            };
            let view = transaction.view();
            if batch.len() > 1 && !transaction.may_assume_rows() {
                let wanted = linked
                    .iter()
                    .filter(|(.., obligation)| obligation.cause == Cause::ChildWritten);
                let parents: Vec<RowKey> = wanted.map(|(parent, ..)| parent.clone()).collect();
                Box::pin(view.require_ahead(&parents)).await?;
            }
            if linked.iter().filter(|it| it.2.cause != Cause::ChildWritten).count()
                >= LEAST_SURVEYED
            {
                let mut is_childless =
                    Box::pin(find_childless(transaction, &linked)).await?.into_iter();
                linked.retain(|_| is_childless.next() == Some(false));
            }
            let mut violation = None;
            for (parent, link, obligation) in &linked {
                let is_written = obligation.cause == Cause::ChildWritten;
                let is_lost = lost.contains(parent);
                let has_newer_row =
                    || view.newer_version(parent).is_some_and(|it| it.row.is_some());
                let may_be_replaced = || is_written && (is_lost || has_newer_row());
                if violation.is_some() && !may_be_replaced()
                    || is_written && !is_lost && view.require(parent).await?
                {
                    continue;
                }
                if is_written
                    && Box::pin(mended.has(transaction, link, obligation, obligations)).await?
                {
                    continue;
                }
                let is_replaced = may_be_replaced();
                match Box::pin(self.find_orphan(transaction, link, obligation, context)).await? {
                    Some(orphan) if is_replaced => return Err(orphan),
                    orphan => violation = violation.or(orphan),
                }
            }
            if violation.is_some() {
                return Ok(violation);
            }
        }
        Ok(None)
    }

    async fn find_duplicate(
        &self,
        transaction: &Transaction,
        obligation: &Obligation,
        context: &Context,
    ) -> Result<Option<SqlError>> {
        let catalog = self.enter(transaction, &[obligation.child.table_lock()]).await?;
        let Some(table) = catalog.table(obligation.child) else { return Ok(None) };
        let Some(index) = table.index(obligation.key) else { return Ok(None) };
        let at = RowKey { tree: index.tree, key: index.key_from(&obligation.reference) };
        if obligation.cause == Cause::KeyGivenUp {
            transaction.lock_newest(&at, LockMode::NoKeyUpdate).await?;
            return Ok(None);
        }
        let Locked { lock, .. } = lock_to_count(transaction, &at).await?;
        let holders = first_holders(transaction, &at).await?;
        if holders.len() < 2 {
            return Ok(None);
        }
        // An open writer of the other row may yet give up the key, for which it needs the key's lock.
        // One that has spilled could not be sure of giving that back.
        if !transaction.has_spilled() {
            transaction.end_use(&at, lock).await?;
            outwait_writers(transaction, table.tree, holders).await?;
            lock_to_count(transaction, &at).await?;
            if first_holders(transaction, &at).await?.len() < 2 {
                return Ok(None);
            }
        }
        let (name, columns) = (&index.name, index.part_texts(table));
        let values = crate::value_list(&obligation.reference, context);
        let error = sql_error!(
            UNIQUE_VIOLATION,
            "duplicate key value violates unique constraint \"{name}\""
        )
        .with_detail(format!("Key ({columns})=({values}) already exists."))
        .with_table(catalog.name_of(table.schema), &table.name)
        .with_constraint(name);
        Ok(Some(self.discreetly(table.id, error)))
    }

    async fn find_orphan(
        &self,
        transaction: &Transaction,
        link: &Link,
        obligation: &Obligation,
        context: &Context,
    ) -> Result<Option<SqlError>> {
        let Obligation { reference, cause, .. } = obligation;
        let parent = link.parent_row(reference);
        if *cause == Cause::ParentRemoved && transaction.latest_view().get(&parent).await?.is_some()
        {
            return Ok(None);
        }
        if *cause == Cause::ChildWritten
            && link
                .key()
                .require_past_new_index(transaction, &link.catalog, &link.parent, reference)
                .await?
        {
            return Ok(None);
        }
        // The child that it has just written is nearly always at hand. A search may have to read the whole table.
        let mut has_own_child = false;
        if *cause == Cause::ChildWritten {
            for row in transaction.some_own_rows(link.child.tree) {
                has_own_child |= link.matching(&row, reference)?.is_some();
            }
        }
        if !has_own_child
            && link.children(transaction, reference).lock_next(LockMode::KeyShare).await?.is_none()
        {
            return Ok(None);
        }
        let catalog = self.last_seen();
        Ok(Some(match cause {
            Cause::ChildWritten => self.discreetly(
                link.child.id,
                link.key().missing_parent(&catalog, &link.child, reference, context),
            ),
            _ => self.discreetly(
                link.key().parent,
                link.key().still_referenced(&catalog, &link.child, reference, context),
            ),
        }))
    }
}

/// Keeps others from taking or giving up a key of a deferrable UNIQUE constraint. Unless the key has two rows anyway, it also
/// outwaits the earlier takers whose checks are still to come.
async fn lock_to_count(transaction: &Transaction, at: &RowKey) -> Result<Locked> {
    if let Some(locked) =
        transaction.latest_view().lock(at, LockMode::Update, WaitPolicy::Skip).await?
    {
        return Ok(locked);
    }
    let locked = transaction.lock_newest(at, LockMode::NoKeyUpdate).await?;
    if transaction.has_spilled() || first_holders(transaction, at).await?.len() >= 2 {
        return Ok(locked);
    }
    // Their checks need the weaker lock too.
    transaction.end_use(at, locked.lock).await?;
    Ok(transaction.lock_newest(at, LockMode::Update).await?)
}

/// The rows that have a key of a deferrable UNIQUE constraint, or at least two of them.
async fn first_holders(transaction: &Transaction, at: &RowKey) -> Result<Vec<Key>> {
    let range = KeyRange::with_prefix(at.key.clone());
    let (mut entries, mut rows) = (transaction.latest_view().scan(at.tree, range, false), vec![]);
    while rows.len() < 2
        && let Some(batch) = entries.next_batch(2).await?
    {
        for (key, entry) in batch.iter() {
            rows.push(Index::table_key_of(key, entry)?.into());
        }
    }
    Ok(rows)
}

/// Waits for whomever an insert at each of these keys would. At a row that it holds, that may be one who waits for it.
async fn outwait_writers(transaction: &Transaction, tree: TreeId, keys: Vec<Key>) -> Result<()> {
    for row in keys.into_iter().map(|key| RowKey { tree, key }) {
        if transaction.lock_held(&row).is_none()
            && let Some(Locked { lock, .. }) = transaction.lock_to_insert(&row).await?
        {
            transaction.end_use(&row, lock).await?;
        }
    }
    Ok(())
}

impl Index {
    /// For a key of a deferrable UNIQUE constraint that a row has just taken. If no other row has it, this locks it, and
    /// says that it needs no check: any later taker's will do. Otherwise it takes a share of the key, which lets others give
    /// that up, and holds up only their checks. It never waits.
    pub async fn lock_if_free(&self, transaction: &Transaction, values: &[Value]) -> Result<bool> {
        // ROLLBACK TO would not free the key again.
        if transaction.has_spilled() {
            return Ok(false);
        }
        let at = RowKey { tree: self.tree, key: self.key_from(values) };
        let view = transaction.latest_view();
        let locked = view.lock(&at, LockMode::Update, WaitPolicy::Skip).await?;
        if locked.is_some() && first_holders(transaction, &at).await?.len() < 2 {
            return Ok(true);
        }
        // If only a share is in its way, another taker came first. With a share each, their checks would deadlock.
        let beside_share = match locked {
            None => view.lock(&at, LockMode::NoKeyUpdate, WaitPolicy::Skip).await?,
            Some(_) => None,
        };
        if beside_share.is_none() {
            view.lock(&at, LockMode::KeyShare, WaitPolicy::Skip).await?;
        }
        if let Some(Locked { lock, .. }) = locked.or(beside_share) {
            transaction.end_use(&at, lock).await?;
        }
        Ok(false)
    }
}

/// For each foreign key whose children only a pass over their table finds: how many of its parents were missing, and once those
/// are several, all the references that were written and that no child makes any longer.
#[derive(Default)]
struct MendedOrphans(BTreeMap<(ObjectId, ObjectId), (usize, BTreeSet<Key>)>);

impl MendedOrphans {
    /// For one of `all` whose parent is missing.
    async fn has(
        &mut self,
        transaction: &Transaction,
        link: &Link,
        obligation: &Obligation,
        all: &[Obligation],
    ) -> Result<bool> {
        if !link.place_of_children(&obligation.reference).1.is_empty() {
            return Ok(false);
        }
        let key = (obligation.child, obligation.key);
        let (missing, childless) = self.0.entry(key).or_default();
        *missing += 1;
        if *missing == LEAST_SURVEYED {
            let is_alike = |it: &&Obligation| {
                (it.child, it.key) == key
                    && it.cause == Cause::ChildWritten
                    && !it.reference.iter().any(Value::is_null)
            };
            let references =
                Vec::from_iter(all.iter().filter(is_alike).map(|it| &it.reference[..]));
            let found = link.survey(&Survey::begin(transaction), &references).await?;
            let unmade =
                references.iter().zip(found).filter(|it| it.1.as_ref().is_some_and(Vec::is_empty));
            childless.extend(unmade.map(|it| Table::key_from(*it.0)));
        }
        Ok(childless.contains(&Table::key_from(&obligation.reference)))
    }
}

/// For each obligation: whether its parent has gone, and is sure to have left no child.
async fn find_childless(
    transaction: &Transaction,
    linked: &[(RowKey, Link, &Obligation)],
) -> Result<Vec<bool>> {
    let mut by_key = BTreeMap::<_, Vec<usize>>::new();
    for (place, (.., it)) in
        linked.iter().enumerate().filter(|it| it.1.2.cause != Cause::ChildWritten)
    {
        by_key.entry((it.child, it.key)).or_default().push(place);
    }
    let (survey, mut is_childless) = (Survey::begin(transaction), vec![false; linked.len()]);
    for places in by_key.into_values() {
        let references = Vec::from_iter(places.iter().map(|&it| &linked[it].2.reference[..]));
        for (&place, keys) in
            places.iter().zip(linked[places[0]].1.survey(&survey, &references).await?)
        {
            is_childless[place] = keys.is_some_and(|it| it.is_empty());
        }
    }
    Ok(is_childless)
}

/// For parents that are referred to by a unique index. Locking the entries keeps the references
/// good, but a lock on the parent's row must hold up new children too. Rows go before their
/// entries. Returns the entries whose rows have given them up meanwhile.
pub async fn lock_parent_rows(
    transaction: &Transaction,
    entries: &[(&RowKey, &Table)],
) -> Result<Vec<RowKey>> {
    let (view, keys) =
        (transaction.view(), Vec::from_iter(entries.iter().map(|(at, _)| (*at).clone())));
    let row_of = |at: &RowKey, tree, entry: &[u8]| -> Result<RowKey> {
        Ok(RowKey { tree, key: Index::table_key_of(&at.key, entry)?.into() })
    };
    let (mut found, mut rows) = (Vec::new(), Vec::new());
    for ((at, table), entry) in entries.iter().zip(view.get_all(&keys).await?) {
        if let Some(entry) = entry {
            rows.push(row_of(at, table.tree, &entry)?);
            found.push(*at);
        }
    }
    let is_repeatable = transaction.fixed_snapshot().is_some();
    let may_have_changed = view.require_ahead(&rows).await? || is_repeatable;
    if !may_have_changed {
        transaction.rely_on_locks(&rows, LockMode::KeyShare);
        return Ok(Vec::new());
    }
    transaction.lock_all(&rows, LockMode::KeyShare).await?;
    let changed =
        found.into_iter().cloned().zip(rows).filter(|(_, row)| view.newer_version(row).is_some());
    let (keys, rows): (Vec<_>, Vec<_>) = changed.unzip();
    let (newest, mut lost) = (transaction.latest_view().get_all(&keys).await?, Vec::new());
    for ((at, locked), entry) in keys.into_iter().zip(rows).zip(newest) {
        let (Some(mut entry), mut row) = (entry, locked.clone()) else { continue };
        let [has_moved, mut is_deleted] = view.departures(&row).await?;
        if has_moved {
            let found = Box::pin(view.find_parent(&row)).await?;
            // That may have waited for another writer of the entry.
            let Some(newest) = transaction.latest_view().get(&at).await? else { continue };
            (entry, is_deleted) = (newest, found.is_none());
            row = found.map_or(row, |it| it.0);
        }
        if is_deleted
            || row_of(&at, row.tree, &entry)? != row
            || is_repeatable && view.was_seized(&row).await?
        {
            view.expect_first_wait(&locked)?;
            lost.push(at);
        }
    }
    match is_repeatable && !lost.is_empty() {
        true => Err(EngineError::ConcurrentUpdate.into()),
        false => Ok(lost),
    }
}
