//! Databases. Each has definitions of its own, and all share the roles and the list of databases.
//!
//! Ids are unique across databases, but for those of the built-in schemas. So a table lock or a
//! tree belongs to one database, and nothing below the catalog knows that there are several.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use serde_json::Value as Json;
use tidepool_types::{Result, SqlError};

use crate::{Access, Collation, Grantable, Object, ObjectId};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Database {
    pub id: ObjectId,
    pub name: String,
    pub allows_connections: bool,
    /// Whoever may create databases may copy it, and no one may drop it.
    pub is_template: bool,
    /// LC_COLLATE and LC_CTYPE, as they were written.
    pub locale: String,
    /// How its text is ordered where no column or expression says otherwise.
    pub collation: Collation,
    /// What sessions start with: a role or [`ObjectId::EVERYONE`], a setting's name and its value.
    pub settings: Vec<(ObjectId, String, String)>,
    pub access: Access,
    pub comment: Option<String>,
    /// Only release 0.6 reads it.
    pub is_since_hidden_constants: bool,
}

impl Database {
    pub fn new(id: ObjectId, name: &str, owner: ObjectId) -> Database {
        Database {
            id,
            name: name.to_owned(),
            allows_connections: true,
            is_template: false,
            locale: "C.UTF-8".to_owned(),
            collation: Collation::DEFAULT,
            settings: Vec::new(),
            access: Grantable::Database.first_access(owner),
            comment: None,
            is_since_hidden_constants: true,
        }
    }

    /// Those of a new cluster.
    pub(crate) fn built_in() -> [Database; 4] {
        let new = |id, name| Database::new(id, name, ObjectId::FIRST_ROLE);
        [
            Database { is_template: true, ..new(ObjectId(1), "template1") },
            Database {
                is_template: true,
                allows_connections: false,
                ..new(ObjectId(4), "template0")
            },
            new(ObjectId(5), "postgres"),
            new(ObjectId::FIRST_DATABASE, crate::DATABASE),
        ]
    }
}

/// For each id in a template, that in its copy.
pub type NewIds = BTreeMap<ObjectId, ObjectId>;

/// A template's objects, with a new id in place of each of their own, for a copy of the database.
/// `new_id` draws one. Their trees are still the template's.
pub async fn renumbered(
    objects: Vec<Object>,
    roles: &[ObjectId],
    new_id: impl AsyncFn() -> Result<ObjectId>,
) -> Result<(Vec<Object>, NewIds)> {
    let mut tree = crate::ids::to_tree(&objects)?;
    let places = crate::ids::ids_in(&mut tree);
    let is_own = |id: &ObjectId| *id >= ObjectId::FIRST_UNRESERVED && !roles.contains(id);
    let id_at = |place: &Json| place.as_u64().map(|id| ObjectId(id as u32)).filter(is_own);
    // In order, since foreign keys are enforced in that of their ids.
    let mut new_ids: NewIds = places.iter().filter_map(|it| id_at(it)).map(|id| (id, id)).collect();
    for id in new_ids.values_mut() {
        *id = new_id().await?;
    }
    for place in places {
        if let Some(old) = id_at(place) {
            *place = new_ids[&old].0.into();
        }
    }
    Ok((serde_json::from_value(tree).map_err(SqlError::internal)?, new_ids))
}
