//! The settings by which a session first read the dates and times in each fragment of PL/pgSQL.
//!
//! PostgreSQL keeps such a literal's value for the session, though compiled routines are shared here.

use std::cell::RefCell;

use rustc_hash::FxHashMap;
use tidepool_query::Reading;

use super::program::FragmentId;

/// Beyond it they are read anew, as PostgreSQL does whenever it has dropped a plan.
const MAX_READINGS: usize = 4096;

#[derive(Default)]
pub(crate) struct Readings(RefCell<FxHashMap<FragmentId, Reading>>);

impl Readings {
    pub(super) fn first(&self, fragment: FragmentId) -> Option<Reading> {
        self.0.borrow().get(&fragment).cloned()
    }

    pub(super) fn offer(&self, fragment: FragmentId, reading: impl FnOnce() -> Reading) {
        let known = &mut *self.0.borrow_mut();
        if !known.contains_key(&fragment) {
            if known.len() == MAX_READINGS {
                known.clear();
            }
            known.insert(fragment, reading());
        }
    }
}
