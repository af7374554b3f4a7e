//! What each tree is to the capture, as of the last commit that it has taken in.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};

use rustc_hash::FxHashMap;
use tidepool_base::{Fields, TreeId};
use tidepool_catalog::{
    Catalog, FeedRelation, OBJECTS, ObjectId, ReplayedCatalogs, ReplicaIdentity, Scope, Table,
};
use tidepool_types::Result;

use super::LoggedChange;
use super::note::FeedNote;

#[derive(Clone)]
pub(in crate::capture) enum Role {
    Rows(Arc<Followed>),
    /// A unique index of the followed table that has this tree.
    Unique(TreeId),
    Other,
}

/// A table whose changes go into the stream.
#[derive(Clone)]
pub(in crate::capture) struct Followed {
    catalog: Arc<Catalog>,
    pub table: Arc<Table>,
    identity: Vec<u16>,
    /// The columns of those unique indexes whose entries the present commit may have thrown away.
    pub unwatched: Vec<u16>,
    description: OnceLock<Vec<u8>>,
}

impl Followed {
    /// Its encoded [`FeedRelation`].
    pub fn description(&self) -> &[u8] {
        self.description.get_or_init(|| FeedRelation::describe(&self.catalog, &self.table))
    }

    /// Whether a subscriber could not find an updated row by its new values.
    pub fn needs_old_row(&self, old: &[u8], new: &[u8]) -> bool {
        self.table.annotations.replica_identity == ReplicaIdentity::Full
            || differ_in(&self.identity, old, new)
    }

    /// Whether the row may have given a unique value to another, with no entry to show it.
    pub fn may_give_unseen(&self, old: &[u8], new: Option<&[u8]>) -> bool {
        !self.unwatched.is_empty() && new.is_none_or(|new| differ_in(&self.unwatched, old, new))
    }
}

fn differ_in(columns: &[u16], old: &[u8], new: &[u8]) -> bool {
    columns.iter().any(|&at| Fields::of(old).nth(at.into()) != Fields::of(new).nth(at.into()))
}

/// A tree that is missing has no name in any committed catalog.
pub(super) type Roles = FxHashMap<TreeId, Role>;

pub(in crate::capture) struct Tables {
    catalogs: ReplayedCatalogs,
    scopes: BTreeMap<ObjectId, Scope>,
    pub roles: Roles,
}

impl Tables {
    pub fn new(catalogs: ReplayedCatalogs, scopes: BTreeMap<ObjectId, Scope>) -> Tables {
        let mut tables = Tables { catalogs, scopes, roles: Roles::default() };
        tables.roles = tables.present_roles();
        tables
    }

    fn present_roles(&self) -> Roles {
        let mut roles = Roles::default();
        for catalog in self.catalogs.all() {
            catalog.tables().for_each(|table| self.add_roles(&mut roles, catalog, table));
        }
        roles
    }

    fn add_roles(&self, roles: &mut Roles, catalog: &Arc<Catalog>, table: &Arc<Table>) {
        let scope = self.scopes.get(&catalog.own_database());
        table.trees().for_each(|tree| _ = roles.entry(tree).or_insert(Role::Other));
        if scope.is_some_and(|scope| scope.has(catalog, table)) {
            let followed = Followed {
                catalog: catalog.clone(),
                table: table.clone(),
                identity: table.identity_columns().unwrap_or_default(),
                unwatched: Vec::new(),
                description: OnceLock::new(),
            };
            roles.insert(table.tree, Role::Rows(Arc::new(followed)));
            let unique = table.indexes.iter().filter(|index| index.unique);
            roles.extend(unique.map(|index| (index.tree, Role::Unique(table.tree))));
        }
    }

    /// If a commit changes definitions, follows it, and returns the roles for its own writes: the new ones, those of
    /// the trees that it has replaced, and the old ones of tables that it has taken out of the feed.
    pub fn follow(
        &mut self,
        commit: &[LoggedChange],
        notes: &[(usize, FeedNote)],
    ) -> Result<Option<Roles>> {
        if commit.iter().all(|it| it.1.tree != OBJECTS) {
            return Ok(None);
        }
        self.catalogs.apply(commit.iter().map(|(_, row, change)| (row, change)))?;
        let mut own = self.present_roles();
        let before = std::mem::replace(&mut self.roles, own.clone());
        for (&tree, old) in &before {
            match (own.get(&tree), old) {
                (Some(Role::Other), _) | (None, Role::Unique(_)) => {
                    _ = own.insert(tree, old.clone())
                }
                _ => {}
            }
        }
        for (_, note) in notes {
            if let FeedNote::Renewal { database, tables, .. } = note
                && let Some(catalog) = self.catalogs.of(*database)
            {
                tables
                    .iter()
                    .for_each(|table| self.add_roles(&mut own, catalog, &Arc::new(table.clone())));
            }
        }
        for (tree, role) in &mut own {
            let Role::Rows(now) = role else { continue };
            let (had, kept) = match before.get(tree) {
                Some(Role::Rows(old)) => (&old.table.indexes, &now.table.indexes[..]),
                _ => (&now.table.indexes, &[][..]),
            };
            let gone =
                had.iter().filter(|it| it.unique && kept.iter().all(|kept| kept.tree != it.tree));
            let unwatched = Vec::from_iter(gone.flat_map(|it| it.reads.clone()));
            if !unwatched.is_empty() {
                Arc::make_mut(now).unwatched = unwatched;
            }
        }
        Ok(Some(own))
    }
}
