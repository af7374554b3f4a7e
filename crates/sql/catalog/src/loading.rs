//! The committed definitions, which one of a node's threads reads for all of them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use tidepool_base::{Timestamp, mark, planted};
use tidepool_txn::EngineError;
use tidepool_types::{Result, SqlError};

use crate::definitions::{Changes, Definitions, Topic};
use crate::news::News;
use crate::stored::{self, CURTAIN, SHARED};
use crate::{Errand, ObjectId, Turns, type_links};

/// A node's copies of the databases that its clients use.
#[derive(Default)]
pub struct SharedCatalogs(Mutex<BTreeMap<ObjectId, Weak<Loader>>>);

impl SharedCatalogs {
    pub(crate) fn loader_of(&self, database: ObjectId) -> Arc<Loader> {
        let mut loaders = self.0.lock();
        loaders.retain(|_, loader| loader.strong_count() > 0);
        loaders.get(&database).and_then(Weak::upgrade).unwrap_or_else(|| {
            let loader = Arc::new(Loader { database, newest: Default::default() });
            loaders.insert(database, Arc::downgrade(&loader));
            loader
        })
    }
}

pub(crate) struct Loader {
    database: ObjectId,
    newest: Turns<Option<Arc<Loaded>>>,
}

/// Just what one snapshot shows.
pub(crate) struct Loaded {
    pub snapshot: Timestamp,
    pub definitions: Arc<Definitions>,
    pub news: News,
    /// See [`stored::curtain`].
    is_hidden: bool,
}

impl Loader {
    /// The definitions at a snapshot that is taken now, or at a later one.
    pub async fn load(&self, errand: &Errand) -> Result<Arc<Loaded>> {
        let snapshot = errand.snapshot().await?;
        let news = News::read(errand, snapshot).await?;
        let loading = self.newest.take(async |newest| {
            let loaded = match &*newest {
                Some(known) if known.snapshot >= snapshot || known.news.keys == news.keys => {
                    known.clone()
                }
                known => Arc::new(self.read(errand, snapshot, news, known.as_deref()).await?),
            };
            Ok::<_, SqlError>(newest.insert(loaded).clone())
        });
        let loaded = loading.await?;
        match loaded.definitions.get(self.database) {
            Some(_) => Ok(loaded),
            // It was dropped just as this connection logged in.
            None => Err(EngineError::Terminated.into()),
        }
    }

    /// The definitions at just this snapshot, which the caller holds.
    pub async fn definitions_at(
        &self,
        errand: &Errand,
        snapshot: Timestamp,
    ) -> Result<Arc<Definitions>> {
        let news = News::read(errand, snapshot).await?;
        let known = self.newest.take(async |newest| Ok::<_, SqlError>(newest.clone())).await?;
        match known {
            Some(known) if known.news.keys == news.keys => Ok(known.definitions.clone()),
            known => Ok(self.read(errand, snapshot, news, known.as_deref()).await?.definitions),
        }
    }

    async fn read(
        &self,
        errand: &Errand,
        snapshot: Timestamp,
        news: News,
        known: Option<&Loaded>,
    ) -> Result<Loaded> {
        let old = known.map(|it| it.definitions.clone()).unwrap_or_default();
        let named =
            known.filter(|it| !it.is_hidden).and_then(|known| match known.snapshot <= snapshot {
                true => news.since(&known.news.keys),
                false => known.news.since(&news.keys),
            });
        let (mut changes, is_hidden) = match named.filter(|it| !it.contains(&(SHARED, CURTAIN))) {
            Some(named) => (self.read_named(errand, snapshot, named).await?, false),
            None => self.read_all(errand, snapshot, &old).await?,
        };
        type_links::link_stored(&old, &mut changes);
        let definitions = if changes.is_empty() { old } else { Arc::new(old.with(changes)) };
        Ok(Loaded { snapshot, definitions, news, is_hidden })
    }

    async fn read_named(
        &self,
        errand: &Errand,
        snapshot: Timestamp,
        mut named: BTreeSet<(ObjectId, ObjectId)>,
    ) -> Result<Changes> {
        mark!(catalog_read_in_part);
        named.retain(|(home, _)| [SHARED, self.database].contains(home));
        if planted!(sql_changed_definition_not_read) && named.len() > 1 {
            named.pop_first();
        }
        stored::load_each(errand, snapshot, &named).await
    }

    /// Also says whether they are hidden.
    async fn read_all(
        &self,
        errand: &Errand,
        snapshot: Timestamp,
        old: &Definitions,
    ) -> Result<(Changes, bool)> {
        let visible = stored::load_visible(errand, snapshot, self.database).await?;
        let is_hidden = visible.is_none();
        let all = visible.unwrap_or_else(|| stored::built_in().map(|it| (it.id(), it)).collect());
        let mut changes: Changes = old.about(Topic::All).map(|it| (it.id(), None)).collect();
        changes.extend(all.into_iter().map(|(id, object)| (id, Some(object))));
        Ok((changes, is_hidden))
    }
}
