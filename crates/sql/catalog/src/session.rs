//! The catalog as one connection sees it: what is committed, and its transaction's own DDL.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::sync::Arc;

use tidepool_base::{Change, Key, Row, TreeId, planted};
use tidepool_txn::{
    EngineError, Isolation, Redefinition, Reliance, TableLock, TableLockMode, Transaction, ViewAge,
};
use tidepool_types::{Context, Result, SqlError, sql_error};

use crate::RowKeys;
use crate::deferral::{DeferralMark, Deferrals};
use crate::drawing::Attempt;
use crate::quota::Quota;
use crate::temporary::Temporary;
use crate::{
    Catalog, CatalogCache, Object, ObjectId, SearchPath, Table, garbage, sequence, stored,
    table_locks, weight,
};

/// End each transaction through [`Self::commit`] or [`Self::rollback`], and mirror its savepoints
/// with [`Self::mark`] and [`Self::rollback_to`].
pub struct CatalogSession {
    pub(crate) cache: Rc<CatalogCache>,
    /// Who will hear of any error. `None` if they may see everything.
    listener: Cell<Option<ObjectId>>,
    search_path: RefCell<SearchPath>,
    pub(crate) draft: RefCell<Draft>,
    /// For `currval`, with the most recently drawn last.
    pub(crate) drawn: RefCell<Vec<(ObjectId, i64)>>,
    pub(crate) attempt: RefCell<Attempt>,
    pub(crate) deferrals: RefCell<Deferrals>,
    lent_row_keys: RefCell<Option<RowKeys>>,
    pub(crate) temporary: RefCell<Temporary>,
    pub(crate) temporary_quota: Quota,
    /// The transaction's id, once it has been asked for.
    pub(crate) id: Cell<Option<u64>>,
    pub(crate) following: RefCell<crate::feed::Following>,
    /// The table locks of the statements and cursors that are under way.
    pub(crate) in_use: RefCell<Vec<Arc<[TableLock]>>>,
    /// What no statement may enter while its DDL is going through a table. See [`Scanning`].
    scanned: RefCell<Vec<TableLock>>,
}

/// Keeps the functions that DDL calls for a table's rows from changing that table. What they wrote
/// would be missing from the new trees, or unchecked.
pub struct Scanning {
    in_use: InUse,
    barred: Vec<TableLock>,
}

impl Drop for Scanning {
    fn drop(&mut self) {
        let scanned = &mut *self.in_use.0.scanned.borrow_mut();
        for own in &self.barred {
            if let Some(position) = scanned.iter().rposition(|it| it == own) {
                scanned.swap_remove(position);
            }
        }
    }
}

/// Keeps the connection's own DDL away from tables that a statement or cursor is still using.
pub struct InUse(Rc<CatalogSession>, Arc<[TableLock]>);

impl Drop for InUse {
    fn drop(&mut self) {
        let in_use = &mut *self.0.in_use.borrow_mut();
        if let Some(position) =
            in_use.iter().rposition(|table_locks| Arc::ptr_eq(table_locks, &self.1))
        {
            in_use.swap_remove(position);
        }
    }
}

/// The open transaction's DDL. It reaches the catalog's tree only at the commit.
#[derive(Default)]
pub(crate) struct Draft {
    pub steps: Vec<Step>,
    /// The indexes that were filled after a snapshot of the transaction's, which it therefore must not read.
    pub too_new: BTreeSet<ObjectId>,
    /// What the catalog's tables have last shown it.
    pub shown: Option<crate::shown::Shown>,
    /// It has locked a table just to keep its definition, as a dump does.
    pub relies_on_shown: bool,
    pub has_exported_snapshot: bool,
    /// For a [`Step::Unseen`], if the present statement takes any step.
    pub unseen_by: Option<ViewAge>,
    new_ids: BTreeSet<ObjectId>,
    first_draw: Option<crate::ids::Drawn>,
    /// Every tree made, even if a savepoint has undone the step that named it.
    pub new_trees: Vec<TreeId>,
    /// Those of them that are listed as garbage, because they are filled in private.
    listed_trees: Vec<TreeId>,
    /// The listed trees that no savepoint has seen, and that may therefore be filled further.
    open_trees: Vec<TreeId>,
    /// The edition of a committed catalog, and that catalog with the steps applied.
    pub overlaid: Option<(u64, Arc<Catalog>)>,
}

pub(crate) enum Step {
    Set(ObjectId, Option<Object>),
    /// A write to the catalog of another database, with the trees that the row named before and after.
    Elsewhere {
        row: tidepool_txn::RowKey,
        change: Change,
        before: Vec<TreeId>,
        after: Vec<TreeId>,
    },
    /// The table's trees were filled after the transaction's views up to this age had begun.
    Outrun(ObjectId, ViewAge),
    /// The catalog's tables show no later step to the views up to this age.
    Unseen(ViewAge),
}

/// A point in a transaction's DDL.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Mark(usize, DeferralMark);

impl CatalogSession {
    pub fn keep_warm(&self) {
        let (drawn, in_use) = (self.drawn.borrow(), self.in_use.borrow());
        tidepool_base::keep_warm(self);
        tidepool_base::keep_room_warm(drawn.as_ptr(), drawn.len());
        tidepool_base::keep_room_warm(in_use.as_ptr(), in_use.capacity());
    }

    pub fn set_listener(&self, role: ObjectId) {
        self.listener.set(Some(role));
    }

    pub fn set_search_path(&self, path: SearchPath) {
        self.search_path.replace(path);
    }

    /// Takes from an error the detail that quotes a row of `table`, unless the role may read that.
    /// Otherwise the right to update a table would be the right to read it.
    pub fn discreetly(&self, table: ObjectId, mut error: SqlError) -> SqlError {
        let catalog = self.last_seen();
        let may_read = |role| catalog.may_read_every_row(role, table);
        // A table that the catalog doesn't have yet is being made by this very statement.
        if catalog.object(table).is_some() && !self.listener.get().is_none_or(may_read) {
            error.detail = None;
        }
        error
    }

    pub fn new(cache: Rc<CatalogCache>) -> Rc<CatalogSession> {
        let (draft, drawn, attempt, deferrals, temporary, id, in_use) = Default::default();
        Rc::new(CatalogSession {
            lent_row_keys: RefCell::default(),
            cache,
            listener: Default::default(),
            search_path: Default::default(),
            draft,
            drawn,
            attempt,
            deferrals,
            temporary,
            temporary_quota: Quota::default(),
            id,
            in_use,
            following: RefCell::default(),
            scanned: RefCell::default(),
        })
    }

    pub fn cache(&self) -> &Rc<CatalogCache> {
        &self.cache
    }

    /// All DDL that has been acknowledged, and this transaction's. A definition in it can change
    /// at any moment, unless the transaction has entered its table lock.
    pub async fn current(&self) -> Result<Arc<Catalog>> {
        Ok(self.overlay(self.cache.current().await?))
    }

    /// The catalog that [`Self::current`] or [`Self::enter`] last saw on this thread, or a newer.
    pub fn last_seen(&self) -> Arc<Catalog> {
        self.overlay(self.cache.last_seen())
    }

    /// That of [`Self::last_seen`].
    #[inline]
    pub fn last_stamp(&self) -> u64 {
        match self.has_overlay() {
            true => self.last_seen().stamp(),
            false => self.cache.look(Catalog::stamp),
        }
    }

    /// That of [`Self::current`], unless the catalog must be read again.
    #[inline]
    pub fn current_stamp(&self) -> Option<u64> {
        self.cache.is_current().then(|| self.last_stamp())
    }

    #[inline]
    pub(crate) fn has_overlay(&self) -> bool {
        !self.temporary.borrow().objects.is_empty() || self.draft.borrow().needs_overlay()
    }

    /// Enters the table locks of a plan, and returns the catalog that now holds for them. If its stamp
    /// is not the plan's, bind again and enter again.
    pub async fn enter(
        &self,
        transaction: &Transaction,
        table_locks: &[TableLock],
    ) -> Result<Arc<Catalog>> {
        self.check_temporary(transaction)?;
        if let Some(scanned) = self.scanned.borrow().iter().find(|it| table_locks.contains(it)) {
            return Err(self.being_scanned(*scanned));
        }
        let mut version = None;
        for (position, &table_lock) in table_locks.iter().enumerate() {
            // Only the last one's version counts.
            let is_needless =
                position + 1 < table_locks.len() && transaction.has_entered(table_lock);
            if is_needless || crate::table_locks::is_implied(table_lock, transaction) {
                continue;
            }
            version = transaction.try_enter(table_lock)?;
            if version.is_none() {
                transaction.fix_lent_snapshot().await?;
                version = Some(transaction.enter(table_lock).await?);
            }
        }
        let mut catalog = match version.and_then(|version| self.cache.cached_at(version)) {
            Some(committed) => self.overlay(committed),
            None => self.current().await?,
        };
        transaction.observe(tidepool_txn::Source::Definitions).await?;
        if let Some(inherited) = transaction.inherited_snapshot()
            && !(planted!(sql_stable_function_misses_rows)
                && transaction.isolation() == Isolation::ReadCommitted)
            && Box::pin(self.check_snapshot(transaction, inherited, table_locks)).await?
        {
            transaction.observe_now(tidepool_txn::Source::Definitions);
            catalog = self.last_seen();
        }
        Ok(catalog)
    }

    /// The definitions that a statement which starts now may go by.
    pub fn reliance(&self) -> Reliance {
        match self.has_overlay() {
            false => self.cache.look(Catalog::reliance),
            true => Reliance::Database(self.cache.database.0),
        }
    }

    /// See [`tidepool_txn::Definitions::still_hold`].
    pub async fn keeps_definitions_of(
        &self,
        then: &Catalog,
        entered: &[TableLock],
    ) -> Result<bool> {
        let now = self.cache.current().await?;
        // The committed catalog does not hear what its overlays are asked.
        Ok(now.edition() == then.edition()
            || now.stamp() == then.stamp() && !self.has_overlay()
            || !now.concerns_users_of(then, &self.search_path.borrow(), entered))
    }

    #[cold]
    fn being_scanned(&self, barred: TableLock) -> SqlError {
        let (catalog, table) = (self.last_seen(), ObjectId(barred.id as u32));
        let name = catalog.name_of(table);
        if barred == table.table_lock() {
            return SqlError::unsupported(format_args!(
                "reading \"{name}\" during its own REFRESH"
            ));
        }
        sql_error!(OBJECT_IN_USE, "cannot write to \"{name}\" while this session is altering it")
    }

    /// Ends the connection if its temporary tables may be gone.
    #[inline]
    pub fn check_temporary(&self, transaction: &Transaction) -> Result<()> {
        self.temporary.borrow().check(transaction)
    }

    #[inline]
    fn overlay(&self, committed: Arc<Catalog>) -> Arc<Catalog> {
        if self.has_overlay() { self.with_own_objects(committed) } else { committed }
    }

    fn with_own_objects(&self, committed: Arc<Catalog>) -> Arc<Catalog> {
        let committed = self.with_temporary(committed);
        let draft = &mut *self.draft.borrow_mut();
        if !draft.needs_overlay() {
            return committed;
        }
        if let Some((base, overlaid)) = &draft.overlaid
            && *base == committed.edition()
        {
            return overlaid.clone();
        }
        let mut overlaid = self.with_steps(&committed, &draft.steps);
        Arc::get_mut(&mut overlaid).expect("it is new").too_new.clone_from(&draft.too_new);
        draft.overlaid = Some((committed.edition(), overlaid.clone()));
        overlaid
    }

    #[inline]
    fn with_temporary(&self, committed: Arc<Catalog>) -> Arc<Catalog> {
        let temporary = &mut *self.temporary.borrow_mut();
        if temporary.objects.is_empty() {
            return committed;
        }
        // The transaction's own copy of a temporary object would hide the mended one.
        let is_drafted =
            |step: &Step| matches!(step, Step::Set(id, _) if temporary.objects.contains_key(id));
        let may_mend = temporary.may_be_stale_in(&committed)
            && self
                .cache
                .cached_at(temporary.version)
                .is_some_and(|it| Arc::ptr_eq(&it, &committed))
            && !self.draft.borrow().steps.iter().any(is_drafted);
        temporary.lay_over(committed, may_mend)
    }

    fn with_steps(&self, committed: &Catalog, steps: &[Step]) -> Arc<Catalog> {
        let changes = net_changes(steps).into_iter().map(|(id, object)| (id, object.cloned()));
        let mut overlaid = committed.overlaid(changes.collect());
        overlaid.stale.clone_from(&committed.stale);
        Arc::new(overlaid)
    }

    /// How many steps of DDL the transaction has taken.
    pub fn step_count(&self) -> usize {
        self.draft.borrow().steps.len()
    }

    /// The objects that the transaction has given other names or columns after so many steps.
    pub fn respelled_since(&self, steps: usize) -> BTreeSet<ObjectId> {
        let committed = self.with_temporary(self.cache.last_seen());
        let draft = self.draft.borrow();
        let Some((earlier, later)) = draft.steps.split_at_checked(steps) else {
            return BTreeSet::new();
        };
        let earlier = net_changes(earlier);
        let differs = |(id, new): (ObjectId, Option<&Object>)| {
            let old = earlier.get(&id).copied().unwrap_or(committed.object(id))?;
            (!new?.is_spelled_like(old)).then_some(id)
        };
        net_changes(later).into_iter().filter_map(differs).collect()
    }

    /// [`Self::last_seen`], with only the first of the transaction's own steps.
    pub fn as_of_step(&self, steps: usize) -> Arc<Catalog> {
        let committed = self.with_temporary(self.cache.last_seen());
        self.with_steps(&committed, &self.draft.borrow().steps[..steps])
    }

    pub fn start_using(self: &Rc<Self>, table_locks: &Arc<[TableLock]>) -> InUse {
        self.in_use.borrow_mut().push(table_locks.clone());
        InUse(self.clone(), table_locks.clone())
    }

    pub fn start_scanning(self: &Rc<Self>, table: ObjectId) -> Scanning {
        let lineage = self.last_seen().lineage(table);
        self.bar(table, lineage.into_iter().map(ObjectId::writers_lock).collect())
    }

    /// Keeps a materialized view's query from reading the view, whose old rows are out of reach by then.
    pub fn start_refreshing(self: &Rc<Self>, view: ObjectId) -> Scanning {
        self.bar(view, vec![view.table_lock()])
    }

    fn bar(self: &Rc<Self>, table: ObjectId, barred: Vec<TableLock>) -> Scanning {
        self.scanned.borrow_mut().extend(&barred);
        Scanning { in_use: self.start_using(&[table.table_lock()].into()), barred }
    }

    pub fn mark(&self) -> Mark {
        let draft = &mut *self.draft.borrow_mut();
        draft.open_trees.clear();
        Mark(draft.steps.len(), self.deferrals.borrow().mark())
    }

    pub fn rollback_to(&self, mark: Mark) {
        let draft = &mut *self.draft.borrow_mut();
        self.deferrals.borrow_mut().rollback_to(mark.1);
        if mark.0 < draft.steps.len() {
            draft.steps.truncate(mark.0);
            draft.overlaid = None;
        }
        draft.open_trees.clear();
    }

    /// About how much memory its temporary objects and its transaction's DDL take.
    pub fn own_bytes(&self) -> usize {
        let (draft, temporary) = (self.draft.borrow(), self.temporary.borrow());
        let drafted = draft.steps.iter().filter_map(|step| match step {
            Step::Set(_, object) => object.as_ref(),
            _ => None,
        });
        drafted.chain(temporary.objects.values()).map(Object::size_bytes).sum()
    }

    /// Whether the transaction's statements have left any DDL to commit.
    pub fn has_draft(&self) -> bool {
        !self.draft.borrow().is_empty()
    }

    /// Whether its commit may have any, as ON COMMIT DELETE ROWS is.
    pub fn has_changes(&self) -> bool {
        self.has_draft() || !self.temporary.borrow().objects.is_empty()
    }

    /// Whether [`Self::rollback`] would change nothing, and the commit has no work of its own.
    pub fn is_blank(&self) -> bool {
        self.draft.borrow().is_empty()
            && self.deferrals.borrow().is_empty()
            && self.id.get().is_none()
            && self.temporary.borrow().is_idle()
    }

    /// Commits the transaction along with its DDL, and ends it as [`Transaction::commit`] does.
    pub async fn commit(&self, transaction: &Transaction) -> Result<()> {
        self.finish_statements(transaction).await?;
        // Only a draft changes definitions, and to stage it declares which.
        transaction.declare(Redefinition::NOTHING);
        if self.draft.borrow().is_empty() && self.temporary.borrow().is_idle() {
            return Ok(transaction.commit().await?);
        }
        Box::pin(self.commit_draft(transaction)).await?;
        Box::pin(self.tidy_register()).await;
        Ok(())
    }

    /// Does what the statements have left for the transaction's end.
    #[inline]
    pub(crate) async fn finish_statements(&self, transaction: &Transaction) -> Result<()> {
        self.mark_ended(transaction).inspect_err(|_| self.fail_commit(transaction))?;
        self.make_deferred_checks(transaction).await?;
        let confirmed = self.confirm_shared_increments(transaction).await;
        confirmed.inspect_err(|_| self.fail_commit(transaction))?;
        self.forget_snapshots();
        Ok(())
    }

    /// For a transaction that is about to commit. If this fails, it has ended as by a commit that fails.
    #[inline]
    pub async fn make_deferred_checks(&self, transaction: &Transaction) -> Result<()> {
        let deferred: Vec<_> = self.deferrals.take().unchecked().cloned().collect();
        if !deferred.is_empty() {
            let context = Context::default();
            let checked = Box::pin(self.check_references(transaction, &deferred, &context)).await;
            checked.inspect_err(|_| self.fail_commit(transaction))?;
        }
        Ok(())
    }

    #[cold]
    fn fail_commit(&self, transaction: &Transaction) {
        transaction.rollback_unless_resumed();
        self.rollback();
    }

    async fn commit_draft(&self, transaction: &Transaction) -> Result<()> {
        let ending = async {
            self.end_temporary_work(transaction)?;
            self.charge_commit(transaction).await
        };
        ending.await.inspect_err(|_| self.fail_commit(transaction))?;
        if self.draft.borrow().is_empty() {
            return Ok(transaction.commit().await?);
        }
        // If this future is dropped half way, the trees are left to the garbage collector.
        let (seen, draft) = (self.last_seen(), self.draft.take());
        let staged = self.stage(transaction, &draft, &seen).await;
        let outcome = match staged {
            Ok(dead) => transaction.commit().await.map(|()| dead).map_err(SqlError::from),
            Err(error) => Err(error),
        };
        if outcome.is_err() {
            transaction.rollback_unless_resumed();
        }
        match outcome {
            Ok(dead) => {
                self.temporary.borrow_mut().apply(
                    draft.net_changes(),
                    &seen,
                    transaction.id().node,
                );
                self.temporary.borrow_mut().version = self.cache.engine.schema_version();
                self.forget_values(&dead);
                // A failure leaves the trees listed, for the garbage collector.
                _ = garbage::free_unless_followed(&self.cache.engine, &dead).await;
                if self.cache.has_much_news.take() {
                    _ = crate::trim_news(&self.cache.engine).await;
                }
                Ok(())
            }
            Err(mut error) => {
                if !matches!(error.engine, Some(EngineError::OutcomeUnknown(_))) {
                    self.abandon(draft);
                } else if !self.temporary.borrow().objects.is_empty()
                    || draft.net_changes().values().flatten().any(|it| it.is_temporary())
                {
                    // Only the session has their definitions, and it can't know which match their rows.
                    error.engine = Some(EngineError::Terminated);
                }
                Err(error)
            }
        }
    }

    /// Writes the draft into the transaction, and returns the trees that its commit makes garbage.
    pub(crate) async fn stage(
        &self,
        transaction: &Transaction,
        draft: &Draft,
        seen: &Catalog,
    ) -> Result<Vec<TreeId>> {
        // A premise may be about a row of a tree that goes, and the commit would not check that.
        transaction.observe(tidepool_txn::Source::Anything).await?;
        let committed = self.cache.current().await?;
        let committed = self.temporary.borrow_mut().lay_over(committed, false);
        if let Some(first) = draft.first_draw {
            self.cache.check_draw(first).await?;
        }
        let (mut temporary_trees, mut rows) = (Vec::new(), Vec::new());
        let changes = draft.net_changes();
        let mut growth_bytes = weight::growth(&committed, &changes)?;
        for step in &draft.steps {
            if let Step::Elsewhere { change: Change::Put(row), .. } = step {
                growth_bytes += weight::of_row(row)?;
            }
        }
        if let Some(budget) = &self.cache.node.budget {
            budget.charge(transaction, growth_bytes).await?;
        }
        let mut dead: BTreeSet<TreeId> = draft.new_trees.iter().copied().collect();
        dead.extend(changes.keys().filter_map(|&id| committed.object(id)).flat_map(Object::trees));
        for (&id, &object) in &changes {
            object.iter().flat_map(|object| object.trees()).for_each(|tree| _ = dead.remove(&tree));
            // Others must not see a temporary object, nor hear of one that they never saw.
            let known = object.or(committed.object(id));
            temporary_trees
                .extend(object.filter(|it| it.is_temporary()).into_iter().flat_map(Object::trees));
            if let Some(known) = known.filter(|it| !it.is_temporary()) {
                let home = if known.is_shared() { stored::SHARED } else { self.cache.database };
                rows.extend(stored::changes(home, id, committed.object(id), object));
            }
            if let Some(Object::Sequence(sequence)) = object
                && draft.new_trees.contains(&sequence.tree)
            {
                sequence::write_again(transaction, sequence).await?;
            }
        }
        self.register(transaction, &changes, &committed, seen)?;
        for step in &draft.steps {
            if let Step::Elsewhere { row, change, before, after } = step {
                dead.extend(before);
                after.iter().for_each(|tree| _ = dead.remove(tree));
                rows.push((row.clone(), change.clone()));
            }
        }
        let is_elsewhere = draft.steps.iter().any(|it| matches!(it, Step::Elsewhere { .. }));
        let owned = changes.iter().map(|(&id, object)| (id, object.cloned()));
        transaction.declare(match is_elsewhere {
            true => Redefinition::Anything,
            false if rows.is_empty() => Redefinition::NOTHING,
            false => committed.redefinition_by(owned.collect()),
        });
        let news = crate::news_of(&self.cache.engine, rows.iter().map(|it| &it.0)).await?;
        for (row, change) in
            rows.into_iter().chain(news.map(|(row, item)| (row, Change::Put(item))))
        {
            match change {
                Change::Put(value) => transaction.put(&row, value)?,
                _ => transaction.delete(&row)?,
            }
        }
        for &tree in draft.listed_trees.iter().filter(|tree| !dead.contains(tree)) {
            transaction.delete(&garbage::entry(tree))?;
        }
        for tree in temporary_trees {
            transaction.put(&garbage::entry(tree), garbage::kept_by(transaction.id().node))?;
        }
        // A temporary table's trees are listed already, so dropping one needs no room on the disks.
        let old = changes.keys().filter_map(|&id| committed.object(id));
        let kept: BTreeSet<_> =
            old.filter(|it| it.is_temporary()).flat_map(Object::trees).collect();
        for &tree in &dead {
            transaction.discard_tree(tree);
            if !kept.contains(&tree) {
                transaction.put(&garbage::entry(tree), Row::new())?;
            }
        }
        Ok(dead.into_iter().collect())
    }

    /// Forgets the transaction's DDL. Call it after the transaction has ended.
    pub fn rollback(&self) {
        self.deferrals.take();
        self.id.set(None);
        self.forget_snapshots();
        if !self.draft.borrow().is_empty() {
            self.abandon(self.draft.take());
        }
    }

    #[inline]
    fn forget_snapshots(&self) {
        let draft = &mut *self.draft.borrow_mut();
        (draft.shown, draft.relies_on_shown, draft.unseen_by) = (None, false, None);
        draft.has_exported_snapshot = false;
        if !draft.too_new.is_empty() {
            (draft.too_new, draft.overlaid) = Default::default();
        }
    }

    /// Call this when a transaction has ended, however it did.
    pub fn clean_up_after(&self, transaction: &Transaction) {
        if let Some(spawn) = self.cache.spawner.as_ref().filter(|_| transaction.has_spilled()) {
            // A failure leaves the work to the garbage collector.
            let engine = self.cache.engine.clone();
            spawn(Box::pin(async move { _ = tidepool_txn::clean_up_after_writers(&engine).await }));
        }
    }

    pub(crate) fn abandon(&self, draft: Draft) {
        self.forget_values(&draft.new_trees);
        let engine = self.cache.engine.clone();
        draft.new_trees.iter().for_each(|&tree| engine.drop_tree(tree));
        if let Some(spawn) = self.cache.spawner.as_ref().filter(|_| !draft.listed_trees.is_empty())
        {
            spawn(Box::pin(async move { _ = garbage::free(&engine, &draft.listed_trees).await }));
        }
    }

    fn forget_values(&self, trees: &[TreeId]) {
        trees.iter().for_each(|&tree| self.cache.node.supplies.forget(tree));
    }

    pub fn new_row_key(&self) -> Result<Key> {
        match &mut *self.lent_row_keys.borrow_mut() {
            Some(lent) => Ok(lent.take()),
            None => Ok(self.new_row_keys(1)?.take()),
        }
    }

    pub fn new_row_keys(&self, count: usize) -> Result<RowKeys> {
        self.cache.new_row_keys(count)
    }

    /// For a worker, whose rows then keep their leader's order. It must insert no more than there are keys.
    pub fn use_row_keys(&self, keys: RowKeys) {
        self.lent_row_keys.replace(Some(keys));
    }
}

/// Changing definitions. To change or drop an object, first lock it (`locking.rs`), and then read it from
/// the catalog that comes back. To take or free a name, first close the name.
impl CatalogSession {
    /// Whether no other transaction knows of the object.
    pub fn is_own(&self, object: ObjectId) -> bool {
        self.draft.borrow().new_ids.contains(&object)
            || self.temporary.borrow().objects.contains_key(&object)
    }

    /// Schemas and roles have their names in the schema `ObjectId(0)`.
    pub async fn close_name(
        &self,
        transaction: &Transaction,
        schema: ObjectId,
        name: &str,
    ) -> Result<Arc<Catalog>> {
        if schema != ObjectId::TEMPORARY_SCHEMA {
            transaction
                .hold_table_lock(
                    table_locks::for_name(self.cache.database, schema, name),
                    TableLockMode::Exclusive,
                    true,
                )
                .await?;
        }
        self.current().await
    }

    /// Creates or replaces an object.
    pub fn put(&self, object: impl Into<Object>) {
        let object = object.into();
        self.push(Step::Set(object.id(), Some(object)));
    }

    /// Drops an object. Its trees are freed after the commit.
    pub fn remove(&self, id: ObjectId) {
        self.push(Step::Set(id, None));
    }

    /// Gives a new database these objects and no others.
    pub fn populate(&self, database: ObjectId, objects: &[Object]) {
        let built_in = stored::built_in().filter(|it| !it.is_shared()).map(|it| it.id());
        let mut rows: BTreeMap<_, _> = built_in.map(|id| (id, None)).collect();
        rows.extend(objects.iter().map(|object| (object.id(), Some(object))));
        for (id, object) in rows {
            let (row, after) =
                (stored::row_key(database, id), object.map(Object::trees).unwrap_or_default());
            self.push(Step::Elsewhere {
                row,
                change: stored::change(id, object),
                before: Vec::new(),
                after,
            });
        }
    }

    /// Drops another database, given all its objects.
    pub fn remove_database(&self, database: ObjectId, objects: Vec<Object>) {
        for object in stored::built_in().filter(|it| !it.is_shared()).chain(objects) {
            for (row, _) in stored::changes(database, object.id(), Some(&object), None) {
                let (change, before) = (Change::Delete, object.trees());
                self.push(Step::Elsewhere { row, change, before, after: Vec::new() });
            }
        }
        self.remove(database);
    }

    /// Notes that the table's trees now hold what the transaction's snapshots so far would misread.
    pub fn note_outrun(&self, transaction: &Transaction, table: &Table) {
        self.push(Step::Outrun(table.id, transaction.divide_views()));
    }

    fn push(&self, step: Step) {
        let draft = &mut *self.draft.borrow_mut();
        draft.steps.extend(draft.unseen_by.take().map(Step::Unseen));
        draft.steps.push(step);
        draft.overlaid = None;
    }

    pub async fn new_id(&self) -> Result<ObjectId> {
        let drawn = crate::unless_interrupted(self.cache.draw_id()).await??;
        let draft = &mut *self.draft.borrow_mut();
        draft.first_draw.get_or_insert(drawn);
        draft.new_ids.insert(drawn.id());
        Ok(drawn.id())
    }

    /// An empty tree, which is freed unless a committed object names it.
    pub fn new_tree(&self) -> Result<TreeId> {
        let tree = self.cache.engine.new_tree()?;
        self.draft.borrow_mut().new_trees.push(tree);
        Ok(tree)
    }

    pub fn is_new_tree(&self, tree: TreeId) -> bool {
        self.draft.borrow().new_trees.contains(&tree)
    }

    /// Whether a tree is new and nothing can have been written to it.
    pub fn is_blank_tree(&self, transaction: &Transaction, tree: TreeId) -> bool {
        self.is_new_tree(tree) && !self.is_listed_tree(tree) && !transaction.has_touched(tree)
    }

    pub(crate) fn is_listed_tree(&self, tree: TreeId) -> bool {
        self.draft.borrow().listed_trees.contains(&tree)
    }

    /// Readies a tree that [`Self::new_tree`] made, since the last savepoint, to be filled by
    /// errands: it will be freed even if this node dies.
    pub async fn open_tree(&self, transaction: &Transaction, tree: TreeId) -> Result<()> {
        assert!(self.is_new_tree(tree));
        transaction.enter(table_locks::for_tree(tree)).await?;
        self.draft.borrow_mut().listed_trees.push(tree);
        garbage::list(&self.cache.engine, tree).await?;
        self.draft.borrow_mut().open_trees.push(tree);
        Ok(())
    }

    /// Whether errands may go on filling a tree: no rollback could ask for it back as it is now.
    pub fn is_open_tree(&self, tree: TreeId) -> bool {
        self.draft.borrow().open_trees.contains(&tree)
    }
}

impl Drop for CatalogSession {
    fn drop(&mut self) {
        self.rollback();
        self.leave_register();
        let trees = self.temporary.take().trees();
        self.abandon(Draft { new_trees: trees.clone(), listed_trees: trees, ..Draft::default() });
    }
}

impl Draft {
    pub fn is_empty(&self) -> bool {
        self.steps.is_empty() && self.new_ids.is_empty() && self.new_trees.is_empty()
    }

    fn needs_overlay(&self) -> bool {
        !self.steps.is_empty() || !self.too_new.is_empty()
    }

    pub fn net_changes(&self) -> BTreeMap<ObjectId, Option<&Object>> {
        net_changes(&self.steps)
    }
}

fn net_changes(steps: &[Step]) -> BTreeMap<ObjectId, Option<&Object>> {
    let sets = steps.iter().filter_map(|step| match step {
        Step::Set(id, object) => Some((*id, object.as_ref())),
        Step::Outrun(..) | Step::Unseen(_) | Step::Elsewhere { .. } => None,
    });
    let mut changes = BTreeMap::new();
    changes.extend(sets);
    changes
}
