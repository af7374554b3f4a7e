//! The objects that a record names, and which of them the auditing role watches.

use std::sync::Arc;

use tidepool_catalog::{Catalog, ObjectId, Privileges, Relation, Table};
use tidepool_query::RelationUse;

use super::policy::{Class, Policy};

pub(super) struct Target {
    pub kind: &'static str,
    pub name: String,
    pub class: Class,
    /// If it differs for each object.
    pub command: Option<&'static str>,
    /// The auditing role has been granted what is done to it.
    pub is_watched: bool,
    /// Its values are reached through another relation, so it has a record only if it is watched.
    pub is_indirect: bool,
}

/// What is written comes first. To write a table is also to read it, which needs no record of its own.
pub(super) fn targets(policy: &Policy, catalog: &Catalog, uses: &[RelationUse]) -> Vec<Target> {
    let auditors = policy.auditors(catalog);
    let is_watched =
        |used: &RelationUse| auditors.iter().any(|&role| is_granted(catalog, role, used));
    let (writes, reads) =
        (uses.iter().filter(|it| it.writes()), uses.iter().filter(|it| !it.writes()));
    let mut targets = Vec::<(ObjectId, Target)>::new();
    let mut add = |used: &RelationUse, is_watched: bool, is_indirect: bool| {
        let Some(relation) = catalog.relation(used.relation) else { return };
        if let Some((_, known)) = targets.iter_mut().find(|it| it.0 == used.relation) {
            known.is_watched |= is_watched;
            known.is_indirect &= is_indirect;
            return;
        }
        let kind = match relation {
            Relation::Virtual(_) if !policy.logs_catalog => return,
            Relation::Table(table) if table.materialized.is_some() => "MATERIALIZED VIEW",
            Relation::Table(_) | Relation::Virtual(_) | Relation::Index(..) => "TABLE",
            Relation::View(_) => "VIEW",
            Relation::Sequence(_) => "SEQUENCE",
        };
        let name = qualified(catalog, relation.schema(), relation.name());
        let class = if used.writes() { Class::Write } else { Class::Read };
        let command = Privileges::EACH.iter().find(|it| it.0 == used.privilege).map(|it| it.1);
        targets
            .push((used.relation, Target { kind, name, class, command, is_watched, is_indirect }));
    };
    for used in writes.chain(reads) {
        let is_itself_watched = is_watched(used);
        add(used, is_itself_watched, false);
        if !is_itself_watched
            && !auditors.is_empty()
            && let Some(table) = catalog.table(used.relation)
        {
            let others = relatives(catalog, table).into_iter().map(|it| use_of(it, table, used));
            others.filter(is_watched).for_each(|other| add(&other, true, true));
        }
    }
    targets.into_iter().map(|(_, target)| target).collect()
}

/// The tables that share rows with it: those above and below it, by partitioning or inheritance.
fn relatives<'c>(catalog: &'c Catalog, table: &'c Table) -> Vec<&'c Arc<Table>> {
    let parent = |child: &Table| catalog.table(child.inherits?);
    let mut found = Vec::from_iter(catalog.children_of(table));
    let mut next = 0;
    while let Some(&child) = found.get(next) {
        found.extend(catalog.children_of(child));
        next += 1;
    }
    found.extend(std::iter::successors(parent(table), |it| parent(it)));
    found.extend(catalog.ancestors_of(table.id).chain(catalog.descendants_of(table.id)));
    found
}

/// What a use of `table` is to its `relative`, whose columns have the same names but other positions.
fn use_of(relative: &Table, table: &Table, used: &RelationUse) -> RelationUse {
    let position = |&own: &u16| Some(relative.column_named(&table.column(own).name)?.0);
    let columns = used.columns.as_ref().map(|all| all.iter().filter_map(position).collect());
    RelationUse { relation: relative.id, privilege: used.privilege, columns }
}

/// Only a grant counts that names the role or one of its groups. What everyone may do says nothing of its wishes.
fn is_granted(catalog: &Catalog, role: ObjectId, used: &RelationUse) -> bool {
    let is_among = |grants: &[(ObjectId, Privileges)]| {
        grants.iter().any(|&(grantee, granted)| {
            granted.intersects(used.privilege) && catalog.is_member(role, grantee)
        })
    };
    let access = catalog.object(used.relation).and_then(|it| it.access());
    let is_used = |position: u16| used.columns.as_ref().is_none_or(|it| it.contains(&position));
    let columns = catalog.relation(used.relation).and_then(|it| it.columns());
    let mut columns = columns.unwrap_or_default().iter().zip(0..);
    access.is_some_and(|it| is_among(&it.grants))
        || columns.any(|(column, position)| is_among(&column.grants) && is_used(position))
}

pub(super) fn qualified(catalog: &Catalog, schema: ObjectId, name: &str) -> String {
    [catalog.name_of(schema), name].map(tidepool_types::quote_identifier).join(".")
}
