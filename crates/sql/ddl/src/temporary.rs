//! DDL on what other connections' temporary objects rest on. `../catalog/README.md` has the rules.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;

use tidepool_catalog::{Catalog, Mender, Object, ObjectId, Privileges};
use tidepool_types::Result;

use crate::context::Ddl;
use crate::dependencies::Dependencies;
use crate::drop::Part;
use crate::follow::followed;

impl Ddl<'_> {
    /// What other connections have that needs these parts, each described and with the part.
    pub async fn needs_of_others(&self, parts: &[Part]) -> Result<Vec<(String, Part)>> {
        let catalog = self.catalog();
        let is_shared = |part: &&Part| {
            let holder = catalog.object(part.holder());
            holder.is_some_and(|it| !it.is_temporary()) && !self.session.is_own(part.holder())
        };
        let (parts, mut needs) = (Vec::from_iter(parts.iter().filter(is_shared)), Vec::new());
        let holders = Vec::from_iter(parts.iter().map(|part| part.holder()));
        for (id, theirs) in self.session.catalogs_resting_on(&self.transaction, &holders).await? {
            let dependencies = self.dependencies().within(theirs.clone());
            // One that has taken a ground's old name is not there.
            for &&part in parts.iter().filter(|part| theirs.object(part.holder()).is_some()) {
                let dependents = temporary_dependents(&dependencies, part)?;
                let own = dependents.into_iter().filter(|it| it.holder() == id);
                needs.extend(own.map(|dependent| (dependent.describe(&theirs), part)));
            }
        }
        Ok(needs)
    }

    pub fn mender(&self) -> Mender {
        // It must not keep a catalog alive for as long as the connection lasts.
        let dependencies = self.dependencies().within(self.catalog().emptied());
        Rc::new(move |before, after, stale| mend(&dependencies.within(before), after, stale).ok())
    }
}

fn temporary_dependents(dependencies: &Dependencies, part: Part) -> Result<Vec<Part>> {
    let catalog = dependencies.catalog();
    let all = dependencies.dependents(part)?.into_iter().map(|it| it.0);
    Ok(all.filter(|it| catalog.object(it.holder()).is_some_and(Object::is_temporary)).collect())
}

/// Does to the `stale` temporary objects what others' DDL would have done, had it been this connection's.
fn mend(
    before: &Dependencies,
    after: Arc<Catalog>,
    stale: &[ObjectId],
) -> Result<BTreeMap<ObjectId, Option<Object>>> {
    let (old, mut doomed) = (before.catalog(), Vec::new());
    for ground in old.objects().filter(|it| after.object(it.id()) != Some(it)) {
        let Some(new) = after.object(ground.id()) else {
            doomed.push(Part::Object(ground.id()));
            continue;
        };
        let columns = (0..).zip(ground.columns().iter().zip(new.columns()));
        let dropped = columns.filter(|(_, (old, new))| new.dropped && !old.dropped);
        doomed.extend(dropped.map(|(position, _)| Part::Column(ground.id(), position)));
        if let (Object::Table(old), Object::Table(new)) = (ground, new) {
            let gone = old.index_names().filter(|old| new.index_names().all(|it| it.0 != old.0));
            doomed.extend(gone.map(|(index, _)| Part::Member(old.id, index)));
        }
    }
    // Only DROP OWNED lets the owner of a temporary object be dropped.
    let is_orphan = |id: &&ObjectId| {
        let access = old.object(**id).and_then(Object::access);
        access.is_some_and(|it| after.role(it.owner).is_none())
    };
    let (lasting, mut next) = (doomed.len(), 0);
    doomed.extend(stale.iter().filter(is_orphan).map(|&id| Part::Object(id)));
    while let Some(&part) = doomed.get(next) {
        for dependent in temporary_dependents(before, part)? {
            if !doomed.contains(&dependent) {
                doomed.push(dependent);
            }
        }
        next += 1;
    }
    let mut changes = BTreeMap::from_iter(stale.iter().map(|&id| (id, after.object(id).cloned())));
    for part in &doomed[lasting..] {
        let holder = changes.entry(part.holder()).or_insert(after.object(part.holder()).cloned());
        *holder = holder.as_ref().map(|it| part.taken_from(it)).transpose()?.flatten();
    }
    let later = before.within(after.with(changes.clone())).environment;
    for (id, change) in &mut changes {
        if let Some((old, new)) = old.object(*id).zip(later.viewer.catalog.object(*id)) {
            let mut new = followed(old, &before.environment, new, &later)?;
            if let Some(access) = new.access_mut() {
                let is_gone =
                    |id: &ObjectId| *id != ObjectId::EVERYONE && after.role(*id).is_none();
                let gone = Vec::from_iter(access.grants.iter().map(|it| it.0).filter(is_gone));
                access.change(false, &gone, Privileges::ALL);
            }
            *change = Some(new);
        }
    }
    Ok(changes)
}
