//! The names of `regclass` values and their kin. A stored one has the name that its first writer saw, which may now be another object's.
//!
//! So the writer of a change names each in full, by the definitions of that moment. A consumer leaves out the schemas that its path finds.

use std::sync::Arc;

use tidepool_types::{
    FIRST_DEFINED_OID, ObjectName, ObjectNames, Text, Type, Value, quote_identifier,
};

use crate::{Catalog, ObjectId, SearchPath, Table, Viewer};

impl Table {
    pub fn names_objects(&self) -> bool {
        self.columns.iter().any(|it| !it.dropped && it.data_type.names_objects())
    }
}

/// Gives each object in a value the name that the first of `catalogs` to know it has for it, with its schema.
pub fn name_in_full(value: &mut Value, of: &Type, catalogs: &[&Arc<Catalog>]) {
    value.rename_objects(of, &|kind, ObjectName { oid, name }| match catalogs
        .iter()
        .find_map(|catalog| full_name(catalog, kind, *oid))
    {
        Some(name) => name,
        None if *oid < FIRST_DEFINED_OID => name.clone(),
        None => oid.to_string().into(),
    });
}

fn full_name(catalog: &Arc<Catalog>, kind: &Type, oid: u32) -> Option<Text> {
    let viewer = Viewer {
        catalog: catalog.clone(),
        role: ObjectId::FIRST_ROLE,
        path: SearchPath::stored(),
        accepts_policies: true,
        has_standard_intervals: false,
    };
    // What is built in keeps its name, which only for a relation depends on the path.
    (oid >= FIRST_DEFINED_OID
        || matches!(kind, Type::RegClass | Type::RegRole | Type::RegNamespace))
    .then(|| viewer.name_of(kind, oid))?
}

impl Viewer {
    /// Undoes [`name_in_full`] as far as its path allows. Its catalog may be older or newer than those names.
    pub fn shorten_names(&self, value: &mut Value, of: &Type) {
        value.rename_objects(of, &|kind, ObjectName { oid, name }| {
            if full_name(&self.catalog, kind, *oid).as_ref() == Some(name) {
                return self.name_of(kind, *oid).unwrap_or_else(|| name.clone());
            }
            // No other schema of the path can have hidden what was in the first.
            let first = self.catalog.usable_schemas(&self.path).next();
            let prefix = first.map(|it| format!("{}.", quote_identifier(self.catalog.name_of(it))));
            prefix.and_then(|it| name.strip_prefix(&it)).map_or_else(|| name.clone(), Text::new)
        });
    }
}
