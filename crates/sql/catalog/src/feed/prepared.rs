//! A prepared increment goes on sharing its row, so later ones may be sent by publications that came after it.
//! Its commit therefore adds those to its events, or their subscribers would be left with a stale row.

use std::collections::BTreeSet;
use std::sync::Arc;

use rustc_hash::{FxHashMap, FxHashSet};
use serde::de::DeserializeOwned;
use tidepool_base::Edits;
use tidepool_txn::{Prepared, RecordedEvent, Reliance, SchemaPremise};
use tidepool_types::{Result, SqlError, sql_error};

use super::{FeedEvent, FeedRelation, FeedRoute};
use crate::{Catalog, CatalogSession, Event, ReplicaIdentity, Table, stored};

const UPDATE: usize = Event::Update as usize;

impl CatalogSession {
    /// Returns what its commit then relies on.
    pub(crate) async fn restate_shared_increments(
        &self,
        prepared: &mut Prepared,
    ) -> Result<Option<SchemaPremise>> {
        let shared = Vec::from_iter(prepared.shared_increments());
        if shared.is_empty() {
            return Ok(None);
        }
        // Not by the feed's lock: a new slot may have closed that, and be waiting for this very transaction.
        let version = self.cache.engine.schema_version();
        let Some(scope) = self.cache.feed_scope_since(version).await? else { return Ok(None) };
        let catalog = self.cache.current().await?;
        let trees = FxHashSet::from_iter(shared.iter().map(|it| it.0.tree));
        let followed =
            catalog.tables().filter(|it| trees.contains(&it.tree) && scope.has(&catalog, it));
        let followed = FxHashMap::from_iter(followed.map(|table| (table.tree, table)));
        let mut unrecorded = FxHashMap::from_iter(shared.iter().copied());
        let mut events = prepared.events().ok_or_else(damaged)?;
        let has_own_definitions = prepared.writes_to(stored::OBJECTS);
        let mut descriptions = FxHashMap::default();
        let mut describe = |table: &Table, recorded: Option<Arc<[u8]>>| -> Result<Arc<[u8]>> {
            let key = (table.id, recorded);
            if !descriptions.contains_key(&key) {
                let recorded = key.1.as_deref().map(decode).transpose()?;
                let relation = joined(&catalog, table, recorded, has_own_definitions);
                descriptions.insert(key.clone(), Arc::from(stored::encode(&relation)));
            }
            Ok(Arc::clone(&descriptions[&key]))
        };
        let all_shared = unrecorded.clone();
        for event in &mut events {
            if let FeedEvent::Increment { at, .. } = decode(&event.body)?
                && all_shared.contains_key(&at)
                && let Some(table) = followed.get(&at.tree)
            {
                unrecorded.remove(&at);
                event.subject = Some(describe(table, event.subject.take())?);
            }
        }
        let mut added = Vec::new();
        for &(at, edits) in shared.iter().filter(|it| unrecorded.contains_key(it.0)) {
            let Some(table) = followed.get(&at.tree) else { continue };
            let is_full = table.annotations.replica_identity == ReplicaIdentity::Full;
            let (old, new) = (is_full.then(Edits::new), edits.clone());
            let body = stored::encode(&FeedEvent::Increment { at: at.clone(), old, new });
            // Its step is not known. Its row was there before the transaction, so it can come first.
            let subject = Some(describe(table, None)?);
            added.push(RecordedEvent { step: 0, subject, body, incremented: None });
        }
        if !followed.is_empty() {
            added.append(&mut events);
            prepared.set_events(&added);
        }
        let reliance = Reliance::Database(self.cache.database.0);
        Ok(Some(SchemaPremise { version, reliance, has_place: false }))
    }
}

/// A change goes to each publication that had its row then, or has it now. The table is described as it is now, unless the
/// transaction may itself have altered it.
fn joined(
    catalog: &Catalog,
    table: &Table,
    recorded: Option<FeedRelation>,
    has_own_definitions: bool,
) -> FeedRelation {
    let mut present = FeedRelation::of(catalog, table);
    let has_identity = table.identity_columns().is_some_and(|columns| {
        recorded.as_ref().is_none_or(|it| it.line[0].identity_columns == columns)
    });
    // Such a publication refuses every later update. This one can't be refused, and would stop a subscriber.
    for (shown, route) in present.routes.iter_mut().zip(catalog.routes_of(table)) {
        shown.publishes[UPDATE] &= has_identity && route.flaw_for(table).is_none();
    }
    let (mut first, second) = match recorded {
        None => return present,
        Some(recorded) if has_own_definitions => (recorded, present),
        Some(recorded) => (present, recorded),
    };
    second.routes.into_iter().for_each(|route| add_route(&mut first.routes, route));
    first
}

/// A reader takes the rows of all routes of a publication, but those must agree on the name and the columns.
fn add_route(routes: &mut Vec<FeedRoute>, route: FeedRoute) {
    match routes.iter_mut().find(|it| it.publication == route.publication) {
        None => routes.push(route),
        Some(_) if !route.publishes[UPDATE] => {}
        Some(known) if !known.publishes[UPDATE] => *known = route,
        Some(known) => {
            known.columns = known.columns.take().zip(route.columns).map(|(some, others)| {
                Vec::from_iter(BTreeSet::from_iter(some.into_iter().chain(others)))
            });
            let route = FeedRoute { height: known.height, columns: known.columns.clone(), ..route };
            routes.push(route);
        }
    }
}

fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T> {
    postcard::from_bytes(bytes).map_err(|_| damaged())
}

fn damaged() -> SqlError {
    sql_error!(DATA_CORRUPTED, "the events of a prepared transaction are unreadable")
}
