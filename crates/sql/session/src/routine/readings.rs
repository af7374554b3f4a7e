//! The settings by which a session first read the dates and times in each fragment of PL/pgSQL.
//!
//! PostgreSQL keeps such a literal's value for the session, though compiled routines are shared here.
//! It reads the literal again once something that the fragment uses has been altered.

use std::cell::RefCell;

use rustc_hash::FxHashMap;
use tidepool_catalog::{Catalog, ObjectId};
use tidepool_query::{Expression, Reading};

use super::program::FragmentId;
use crate::Prepared;
use crate::definitions::Definitions;

/// Beyond it they are read anew, as PostgreSQL does whenever it has dropped a plan.
const MAX_READINGS: usize = 4096;

#[derive(Default)]
pub(crate) struct Readings(RefCell<FxHashMap<FragmentId, (Reading, Definitions)>>);

impl Readings {
    pub(super) fn first(&self, fragment: FragmentId, catalog: &Catalog) -> Option<Reading> {
        let known = &mut *self.0.borrow_mut();
        let (reading, definitions) = known.get(&fragment)?;
        if definitions.are_unchanged(catalog) {
            return Some(reading.clone());
        }
        known.remove(&fragment);
        None
    }

    pub(super) fn offer(
        &self,
        fragment: FragmentId,
        first: impl FnOnce() -> (Reading, Definitions),
    ) {
        let known = &mut *self.0.borrow_mut();
        if !known.contains_key(&fragment) {
            if known.len() == MAX_READINGS {
                known.clear();
            }
            known.insert(fragment, first());
        }
    }
}

/// What a fragment is bound to.
pub(super) trait Dependent {
    fn dependencies(&self) -> &[ObjectId];
}

impl Dependent for Expression {
    fn dependencies(&self) -> &[ObjectId] {
        &self.resolution().dependencies
    }
}

impl Dependent for Prepared {
    fn dependencies(&self) -> &[ObjectId] {
        self.plan().map_or(&[], |plan| plan.dependencies())
    }
}
