//! The definitions that the catalog's tables show: those of the reader's snapshot, as for the rows of any table.
//!
//! Names are still resolved, and rights judged, by the newest definitions.

use std::collections::BTreeSet;
use std::sync::Arc;

use tidepool_base::Timestamp;
use tidepool_txn::{Transaction, ViewAge};
use tidepool_types::{Result, Type};

use crate::definitions::{Changes, Definitions};
use crate::overtaken::overtaken;
use crate::session::Step;
use crate::{Catalog, CatalogSession, Errand, Object, ObjectId, Relation, Table, ids};

pub(crate) struct Shown {
    snapshot: Timestamp,
    committed: Arc<Definitions>,
    /// Those with the connection's own, for an edition of its catalog and so many of its steps.
    overlaid: Option<((u64, usize), Arc<Catalog>)>,
}

impl CatalogSession {
    /// What was committed at `snapshot`, which the caller holds, with the connection's own definitions. A reader's view
    /// of some `age` sees only those from before it.
    pub async fn shown_at(
        &self,
        snapshot: Timestamp,
        age: Option<ViewAge>,
    ) -> Result<Arc<Catalog>> {
        if self.draft.borrow().shown.as_ref().is_none_or(|it| it.snapshot != snapshot) {
            let errand = Errand::begin(&self.cache.engine)?;
            let committed = self.cache.loader.definitions_at(&errand, snapshot).await?;
            self.draft.borrow_mut().shown = Some(Shown { snapshot, committed, overlaid: None });
        }
        Ok(self.already_shown_at(snapshot, age)?.expect("it has been read"))
    }

    /// Call this as DDL begins.
    pub fn hide_from_open_queries(&self, transaction: &Transaction) {
        let are_any_open = !self.in_use.borrow().is_empty();
        self.draft.borrow_mut().unseen_by = are_any_open.then(|| transaction.divide_views());
    }

    /// What a transaction with one snapshot has been shown, if it has looked.
    pub fn shown_to(&self, transaction: &Transaction) -> Result<Option<Arc<Catalog>>> {
        transaction
            .fixed_snapshot()
            .map_or(Ok(None), |snapshot| self.already_shown_at(snapshot, None))
    }

    fn already_shown_at(
        &self,
        snapshot: Timestamp,
        age: Option<ViewAge>,
    ) -> Result<Option<Arc<Catalog>>> {
        let present = self.last_seen();
        let draft = self.draft.borrow();
        let Some(shown) = draft.shown.as_ref().filter(|it| it.snapshot == snapshot) else {
            return Ok(None);
        };
        let is_seen =
            |step: &&Step| !matches!((step, age), (Step::Unseen(last), Some(age)) if age <= *last);
        let steps = draft.steps.iter().take_while(is_seen).count();
        let made_for = (present.edition(), steps);
        if let Some((_, known)) = shown.overlaid.as_ref().filter(|it| it.0 == made_for) {
            return Ok(Some(known.clone()));
        }
        let mut own = BTreeSet::from_iter(draft.net_changes().into_keys());
        own.extend(self.temporary.borrow().objects.keys());
        let (committed, sees_all) = (shown.committed.clone(), steps == draft.steps.len());
        drop(draft);
        let seen = if sees_all { present.clone() } else { self.as_of_step(steps) };
        let catalog = match changes_back_to(&committed, &seen, own)? {
            changes if changes.is_empty() && sees_all => present,
            changes => {
                let mut past = seen.overlaid(changes);
                past.present = Some(present);
                Arc::new(past)
            }
        };
        let overlaid = Some((made_for, catalog.clone()));
        self.draft.borrow_mut().shown = Some(Shown { snapshot, committed, overlaid });
        Ok(Some(catalog))
    }

    /// From now on the transaction reads a table only if it still is as it was shown. Reading the catalog's tables does
    /// not ask for that, since drivers do so by themselves.
    pub fn rely_on_shown(&self) {
        self.draft.borrow_mut().relies_on_shown = true;
    }

    /// A dump reads names from the catalog's tables, and then asks for rows by those names. This fails if they would now
    /// give it another table's or another column's values, or labels that it has not been shown.
    pub(crate) fn check_names_shown(&self, snapshot: Timestamp, table: &Table) -> Result<()> {
        let shown = self.already_shown_at(snapshot, None)?;
        let Some(past) = shown.filter(|it| it.present.is_some()) else { return Ok(()) };
        let schema = past.schema_named(past.present().name_of(table.schema));
        let then = match schema.and_then(|it| past.relation_in(it.id, &table.name)) {
            // It was shown as it is, or as the transaction itself has made it.
            _ if past.object(table.id) == past.present().object(table.id)
                && schema.is_some_and(|it| it.id == table.schema) =>
            {
                return Ok(());
            }
            None => return Ok(()),
            Some(Relation::Table(then)) if then.id == table.id => then,
            Some(_) => return Err(overtaken(table, "was replaced")),
        };
        for (position, old) in (0..).zip(&then.columns).filter(|it| !it.1.dropped) {
            if let Some((at, new)) = table.column_named(&old.name)
                && (at != position || !keeps_labels(&old.data_type, &new.data_type))
            {
                return Err(overtaken(table, "was altered"));
            }
        }
        Ok(())
    }
}

fn keeps_labels(old: &Type, new: &Type) -> bool {
    match (old, new) {
        (Type::Enum(old), Type::Enum(new)) => old.labels.iter().all(|it| new.labels.contains(it)),
        (Type::Array(old), Type::Array(new)) => keeps_labels(old, new),
        (Type::Record(Some(old)), Type::Record(Some(new))) => {
            old.fields.iter().zip(&new.fields).all(|(old, new)| keeps_labels(&old.1, &new.1))
        }
        _ => true,
    }
}

/// What undoes others' DDL. A connection's `own` definitions were made from the present ones, so those that they
/// mention, or that once mentioned them, stay too. Otherwise a definition could name what is not there.
fn changes_back_to(
    past: &Definitions,
    present: &Catalog,
    own: BTreeSet<ObjectId>,
) -> Result<Changes> {
    let differing = present.ids_unlike(past).filter(|id| !own.contains(id));
    let mut changes = Changes::from_iter(differing.map(|id| (id, past.get(id).cloned())));
    if changes.is_empty() || own.is_empty() {
        return Ok(changes);
    }
    let once_mentioned = changes.keys().map(|&id| Ok((id, mentioned_by(past.get(id))?)));
    let once_mentioned = once_mentioned.collect::<Result<Vec<_>>>()?;
    let mut staying = Vec::from_iter(own);
    while let Some(id) = staying.pop() {
        let dependents = once_mentioned.iter().filter(|it| it.1.contains(&id)).map(|it| it.0);
        let related = mentioned_by(present.object(id))?.into_iter().chain(dependents);
        staying.extend(related.filter(|it| changes.remove(it).is_some()));
    }
    Ok(changes)
}

fn mentioned_by(object: Option<&Object>) -> Result<BTreeSet<ObjectId>> {
    let mut tree = ids::to_tree(object.map(std::slice::from_ref).unwrap_or_default())?;
    let numbers = ids::ids_in(&mut tree).into_iter().filter_map(|it| it.as_u64());
    Ok(numbers.map(|it| ObjectId(it as u32)).collect())
}
