//! The catalog as a node and each of its threads keep it.

use std::cell::{Cell, RefCell};
use std::pin::Pin;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering};

use futures_util::future::join;
use rustc_hash::FxHashMap;
use tidepool_base::{Key, Timestamp, TreeId};
use tidepool_txn::{Engine, SchemaVersion};
use tidepool_types::{Result, Value};

use crate::loading::{Loaded, Loader, SharedCatalogs};
use crate::sequence::Supplies;
use crate::snapshot::Succession;
use crate::weight::Budget;
use crate::{
    Catalog, Errand, Object, ObjectId, PendingRows, Table, Turns, Viewer, VirtualSource,
    VirtualTable, stored,
};

/// What one thread keeps for all its databases.
#[derive(Default)]
pub struct NodeCatalog {
    pub(crate) supplies: Supplies,
    row_id_prefix: std::sync::OnceLock<TreeId>,
    row_id_counter: AtomicI64,
    pub(crate) budget: Option<Budget>,
    shared: Arc<SharedCatalogs>,
}

impl NodeCatalog {
    pub fn within(limit_bytes: usize, shared: Arc<SharedCatalogs>) -> NodeCatalog {
        NodeCatalog { budget: Some(Budget::new(limit_bytes)), shared, ..NodeCatalog::default() }
    }
}

/// Runs a task on the calling thread, in the background.
pub type Spawner = Box<dyn Fn(Pin<Box<dyn Future<Output = ()>>>)>;

/// One thread's view of a database's committed catalog, good for as long as the schema version
/// stands.
pub struct CatalogCache {
    pub(crate) database: ObjectId,
    pub(crate) engine: Rc<dyn Engine>,
    pub(crate) node: Arc<NodeCatalog>,
    pub(crate) spawner: Option<Rc<Spawner>>,
    catalog: RefCell<Arc<Catalog>>,
    /// The schema version that was current before `catalog` was read.
    version: Cell<Option<SchemaVersion>>,
    /// For each table, its count of rebuilds and the oldest snapshot known to show that count.
    settled: RefCell<FxHashMap<ObjectId, (u32, Timestamp)>>,
    pub(crate) loading: Turns<()>,
    /// What slots follow of the database, and the schema version that was current before that was read.
    pub(crate) feed_scope: Cell<Option<(SchemaVersion, Option<crate::Scope>)>>,
    pub(crate) loader: Arc<Loader>,
    pub(crate) has_much_news: Cell<bool>,
    sources: Rc<[VirtualSource]>,
    pub(crate) samples: crate::statistics::Samples,
    pub(crate) taken_ids: RefCell<crate::ids::Taken>,
}

impl CatalogCache {
    /// For the first database.
    ///
    /// `views` are the server's own virtual tables, which join those of `pg_catalog`. Without a
    /// spawner, blocks of sequence values are not drawn ahead.
    pub fn new(
        engine: Rc<dyn Engine>,
        node: Arc<NodeCatalog>,
        spawner: Option<Spawner>,
        views: Vec<VirtualSource>,
    ) -> Rc<CatalogCache> {
        let sources: Rc<[_]> = crate::system::tables(engine.clone()).chain(views).collect();
        let virtual_tables = sources.iter().map(|it| it.table.clone()).collect();
        let empty = Catalog::empty(ObjectId::FIRST_DATABASE, virtual_tables);
        CatalogCache::starting_from(empty, engine, node, spawner.map(Rc::new), sources)
    }

    /// For another database, on the same thread.
    pub fn for_database(&self, database: ObjectId) -> Rc<CatalogCache> {
        let empty = Catalog::empty(database, self.last_seen().virtual_tables().clone());
        CatalogCache::starting_from(
            empty,
            self.engine.clone(),
            self.node.clone(),
            self.spawner.clone(),
            self.sources.clone(),
        )
    }

    fn starting_from(
        empty: Catalog,
        engine: Rc<dyn Engine>,
        node: Arc<NodeCatalog>,
        spawner: Option<Rc<Spawner>>,
        sources: Rc<[VirtualSource]>,
    ) -> Rc<CatalogCache> {
        Rc::new(CatalogCache {
            database: empty.own_database(),
            loader: node.shared.loader_of(empty.own_database()),
            engine,
            node,
            spawner,
            catalog: RefCell::new(Arc::new(empty)),
            version: Cell::new(None),
            settled: RefCell::default(),
            loading: Turns::default(),
            feed_scope: Cell::new(None),
            has_much_news: Cell::new(false),
            sources,
            samples: Default::default(),
            taken_ids: Default::default(),
        })
    }

    /// The committed objects of every database, each with the database's id. A type that they use has
    /// only its name and oid.
    pub async fn objects_everywhere(&self) -> Result<Vec<(ObjectId, Object)>> {
        let errand = Errand::begin(&self.engine)?;
        stored::load_all(&errand, errand.snapshot().await?).await
    }

    /// The same, for one database.
    pub async fn objects_of(&self, database: ObjectId) -> Result<Vec<Object>> {
        let errand = Errand::begin(&self.engine)?;
        Ok(stored::load(&errand, errand.snapshot().await?, database).await?.into_values().collect())
    }

    pub fn rows_of(&self, table: &VirtualTable, viewer: Viewer) -> PendingRows {
        let source = self.sources.iter().find(|it| it.table.id == table.id);
        (source.expect("a node's threads have the same virtual tables").rows)(viewer)
    }

    pub fn database(&self) -> ObjectId {
        self.database
    }

    pub fn engine(&self) -> &Rc<dyn Engine> {
        &self.engine
    }

    /// The committed catalog, if it is known to be as new as schema version `version`.
    #[inline]
    pub fn cached_at(&self, version: SchemaVersion) -> Option<Arc<Catalog>> {
        (self.version.get() >= Some(version)).then(|| self.catalog.borrow().clone())
    }

    /// The committed catalog as it was last read.
    pub fn last_seen(&self) -> Arc<Catalog> {
        self.catalog.borrow().clone()
    }

    /// At [`Self::last_seen`], with no count of references to change.
    #[inline]
    pub fn look<T>(&self, look: impl FnOnce(&Catalog) -> T) -> T {
        look(&self.catalog.borrow())
    }

    pub(crate) fn is_current(&self) -> bool {
        self.version.get() >= Some(self.engine.schema_version())
    }

    /// Has the next statement read the catalog again.
    pub(crate) fn expire(&self) {
        self.version.set(None);
    }

    pub(crate) fn version(&self) -> SchemaVersion {
        self.version.get().unwrap_or_default()
    }

    /// The committed catalog, with all DDL that has been acknowledged on any node.
    pub async fn current(&self) -> Result<Arc<Catalog>> {
        let version = self.engine.schema_version();
        match self.cached_at(version) {
            Some(catalog) => Ok(catalog),
            None => Box::pin(self.loading.take(async |()| self.load(version).await)).await,
        }
    }

    async fn load(&self, wanted: SchemaVersion) -> Result<Arc<Catalog>> {
        if let Some(catalog) = self.cached_at(wanted) {
            return Ok(catalog);
        }
        let errand = Errand::begin(&self.engine)?;
        let version = self.engine.schema_version();
        let (loaded, _) = join(self.loader.load(&errand), self.rule_out_feed(version)).await;
        let loaded = loaded?;
        self.adopt(&loaded);
        self.has_much_news.set(crate::news::needs_trimming(loaded.news.keys.len()));
        self.version.set(Some(version));
        Ok(self.last_seen())
    }

    fn adopt(&self, Loaded { definitions, snapshot, .. }: &Loaded) {
        let old = self.last_seen();
        // The version also rises for recoveries and advisory locks.
        let Some(Succession { catalog, gone, come }) = old.succeeded_by(definitions) else {
            return;
        };
        self.catalog.replace(Arc::new(catalog));
        let mut settled = self.settled.borrow_mut();
        for old in gone {
            match (old, definitions.get(old.id())) {
                (Object::Sequence(old), Some(Object::Sequence(new))) if old.tree == new.tree => {}
                (Object::Sequence(old), _) => self.node.supplies.forget(old.tree),
                (Object::Table(old), Some(Object::Table(new))) if old.rebuilds == new.rebuilds => {}
                _ => _ = settled.remove(&old.id()),
            }
        }
        for new in come {
            if let Object::Table(table) = new
                && table.rebuilds > 0
            {
                settled.entry(table.id).or_insert((table.rebuilds, *snapshot));
            }
        }
    }

    /// If a committed table has been rebuilt since `snapshot`, which the caller holds: what it was then. To that
    /// snapshot, its new trees would show part of a bulk load, or an index that lacks the rows of its time.
    pub(crate) async fn rebuilt_since(
        &self,
        table: &Table,
        snapshot: Timestamp,
    ) -> Result<Option<Option<Arc<Table>>>> {
        let known = self.settled.borrow().get(&table.id).copied();
        if table.rebuilds == 0
            || known
                .is_some_and(|(rebuilds, since)| rebuilds == table.rebuilds && since <= snapshot)
        {
            return Ok(None);
        }
        let row = Errand::begin(&self.engine)?
            .read(stored::row_key(self.database, table.id), Some(snapshot))
            .await?;
        Ok(match row.map(|row| stored::decode(&row)).transpose()?.flatten() {
            Some(Object::Table(then)) => (then.rebuilds != table.rebuilds).then_some(Some(then)),
            _ => Some(None),
        })
    }

    /// Keys for new rows of a table that has no primary key.
    ///
    /// Their first part is a tree id that this process took and never uses as one, so it is unique
    /// with no coordination, and each node fills leaves of its own.
    pub fn new_row_keys(&self, count: usize) -> Result<RowKeys> {
        let prefix = match self.node.row_id_prefix.get() {
            Some(prefix) => prefix,
            None => {
                let fresh = self.engine.new_tree()?;
                self.node.row_id_prefix.get_or_init(|| fresh)
            }
        };
        let first = self.node.row_id_counter.fetch_add(count as i64, Ordering::Relaxed);
        Ok(RowKeys { prefix: *prefix, first })
    }
}

/// Hidden keys that follow each other.
#[derive(Clone, Copy, serde::Serialize, serde::Deserialize)]
pub struct RowKeys {
    prefix: TreeId,
    first: i64,
}

impl RowKeys {
    pub fn take(&mut self) -> Key {
        let first = self.nth(0);
        self.first += 1;
        first
    }

    pub fn nth(self, index: usize) -> Key {
        Table::key_from(&[Value::Int(self.prefix.0 as i64), Value::Int(self.first + index as i64)])
    }
}
