//! The system tables that describe row-level security.

use super::*;
use crate::{Policy, StoredSql, Table};

fn each(catalog: &Catalog) -> impl Iterator<Item = (&Table, &Policy)> {
    catalog.tables().flat_map(|table| table.policies.iter().map(move |it| (&**table, it)))
}

/// Its command's name and letter.
fn command_of(policy: &Policy) -> (&'static str, char) {
    let found = Privileges::EACH.iter().find(|each| Some(each.0) == policy.command);
    found.map_or(("ALL", '*'), |each| (each.1, each.2))
}

pub(super) fn policies(Viewer { catalog, .. }: &Viewer, rows: &mut Rows) {
    for (table, policy) in each(catalog) {
        row!(rows, oid: policy.id, polname: &policy.name, polrelid: table.id, polcmd: command_of(policy).1.to_string());
        fill!(rows, polpermissive: policy.is_permissive, polroles: array(policy.roles.iter().copied()));
        fill!(rows, polqual: policy.using.as_deref(), polwithcheck: policy.check.as_deref());
    }
}

pub(super) fn summaries(viewer: &Viewer, rows: &mut Rows) {
    let catalog = &viewer.catalog;
    let shown = |text: &Option<StoredSql>| text.as_ref().map(|it| viewer.describer().shortened(it));
    let name = |&role: &ObjectId| {
        if role == ObjectId::EVERYONE { "public" } else { catalog.name_of(role) }
    };
    for (table, policy) in each(catalog) {
        let mut roles: Vec<_> = policy.roles.iter().map(name).collect();
        roles.sort_unstable();
        row!(rows, schemaname: catalog.name_of(table.schema), tablename: &table.name, policyname: &policy.name);
        fill!(rows, permissive: if policy.is_permissive { "PERMISSIVE" } else { "RESTRICTIVE" }, roles: array(roles));
        fill!(rows, cmd: command_of(policy).0, qual: shown(&policy.using), with_check: shown(&policy.check));
    }
}
