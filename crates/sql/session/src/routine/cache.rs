//! The routines that a thread has compiled.

use std::rc::Rc;

use rustc_hash::FxHashMap;
use tidepool_catalog::{Collation, ObjectId};
use tidepool_types::Type;

use super::program::Routine;
use crate::statement::ScopeId;

/// Compiled routines, by function, trigger's table and scope, with the catalog's stamp.
#[derive(Default)]
pub(crate) struct RoutineCache(pub(super) FxHashMap<RoutineKey, (u64, Rc<Routine>)>);

impl RoutineCache {
    pub(super) const MAX_ROUTINES: usize = 2048;
}

/// The types are those of `Function::instance`.
pub(super) type RoutineKey =
    (ObjectId, Option<super::Firing>, ScopeId, Instance, Option<Collation>);
/// What the polymorphic types stand for, and the domains of the parameters.
type Instance = (Vec<Type>, Vec<Option<ObjectId>>);
