//! Telling whether DDL has touched what one statement uses. The catalog's stamp tells only that it has touched something.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::hash::{DefaultHasher, Hash, Hasher};

use tidepool_catalog::{Catalog, ObjectId};

/// A digest of some definitions, which keeps none of them alive.
pub(crate) struct Definitions {
    ids: BTreeSet<ObjectId>,
    digest: u64,
    /// Of the last catalog that had them so.
    stamp: Cell<u64>,
}

impl Definitions {
    /// With all that the views among them read.
    pub fn of(catalog: &Catalog, named: impl IntoIterator<Item = ObjectId>) -> Definitions {
        let (mut ids, mut rest) = (BTreeSet::new(), Vec::from_iter(named));
        while let Some(id) = rest.pop() {
            if ids.insert(id) {
                rest.extend(catalog.view(id).into_iter().flat_map(|view| &view.depends_on));
            }
        }
        Definitions { digest: digest(catalog, &ids), ids, stamp: Cell::new(catalog.stamp()) }
    }

    pub fn are_unchanged(&self, catalog: &Catalog) -> bool {
        if self.stamp.get() != catalog.stamp() && self.digest == digest(catalog, &self.ids) {
            self.stamp.set(catalog.stamp());
        }
        self.stamp.get() == catalog.stamp()
    }
}

fn digest(catalog: &Catalog, ids: &BTreeSet<ObjectId>) -> u64 {
    let mut hasher = DefaultHasher::new();
    for &id in ids {
        postcard::to_stdvec(&catalog.object(id)).ok().hash(&mut hasher);
    }
    hasher.finish()
}
