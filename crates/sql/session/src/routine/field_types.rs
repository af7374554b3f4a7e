//! The types that records' fields had when a session first ran each fragment of PL/pgSQL.
//!
//! PostgreSQL plans a fragment once for each session, and fails where it then reads a field of another type. Here the
//! types are forgotten at any DDL or change of path, so that nothing fails for which PostgreSQL would have planned again.

use std::cell::RefCell;
use std::rc::Rc;

use rustc_hash::FxHashMap;
use tidepool_types::Type;

use super::program::{FragmentId, Slot};
use crate::statement::Basis;

/// Beyond it all are forgotten.
const MAX_FRAGMENTS: usize = 4096;

/// The fields that one binding of a fragment reads.
pub(super) struct FieldsRead {
    pub basis: Basis,
    pub fields: Vec<(Slot, String, Type)>,
}

impl FieldsRead {
    /// The type that the field had, if that is not its `present` one.
    pub fn other_type(&self, slot: Slot, name: &str, present: &Type) -> Option<&Type> {
        let (.., former) = self.fields.iter().find(|it| it.0 == slot && it.1 == name)?;
        (former.oid() != present.oid()).then_some(former)
    }
}

#[derive(Default)]
pub(crate) struct FieldTypes(RefCell<FxHashMap<FragmentId, Rc<FieldsRead>>>);

impl FieldTypes {
    pub(super) fn first(&self, fragment: FragmentId, basis: Basis) -> Option<Rc<FieldsRead>> {
        self.0.borrow().get(&fragment).filter(|it| it.basis == basis).cloned()
    }

    /// Whether a binding reads the types that the session first saw. If so it stands for them from now on.
    pub(super) fn admit(&self, fragment: FragmentId, read: &Rc<FieldsRead>) -> bool {
        if let Some(first) = self.first(fragment, read.basis) {
            if Rc::ptr_eq(&first, read) {
                return true;
            }
            if read
                .fields
                .iter()
                .any(|(slot, name, of)| first.other_type(*slot, name, of).is_some())
            {
                return false;
            }
        }
        let known = &mut *self.0.borrow_mut();
        if known.len() == MAX_FRAGMENTS {
            known.clear();
        }
        known.insert(fragment, read.clone());
        true
    }

    pub(super) fn forget_routine(&self, identity: u64) {
        self.0.borrow_mut().retain(|fragment, _| fragment.0 != identity);
    }
}
