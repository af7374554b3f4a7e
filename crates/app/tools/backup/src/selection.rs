//! Restoring some tables only: which trees they have, and which files hold those.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use serde::{Deserialize, Serialize};
use tidepool_base::{Change, TreeId};
use tidepool_catalog::{OBJECTS, Object, ObjectId, Table, named_objects, split_identifiers};

use crate::Error;
use crate::changes::Changes;

/// The tables whose rows are wanted, each by the last parts of `database.schema.table`. Without any, all are.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Selection(BTreeSet<Vec<String>>);

/// The numbers of a base's files that have pieces of each tree. It follows the manifest in its file, and is empty in those of earlier releases.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Contents(BTreeMap<TreeId, Vec<Range<u64>>>);

impl Selection {
    pub const ALL: &Selection = &Selection(BTreeSet::new());

    pub fn of(names: &[String]) -> Result<Selection, Error> {
        let parse = |name: &String| {
            let parts = split_identifiers(name, '.').filter(|it| (1..=3).contains(&it.len()));
            parts.ok_or_else(|| Error::MalformedTable(name.clone()))
        };
        names.iter().map(parse).collect::<Result<_, _>>().map(Selection)
    }

    pub fn is_all(&self) -> bool {
        self.0.is_empty()
    }

    /// Those of the tables, of their partitions and children, and of every sequence, since a default may draw from any.
    pub fn trees_in(&self, catalog: &Changes) -> Result<BTreeSet<TreeId>, Error> {
        let rows = catalog.by_key.iter().filter_map(|(at, change)| match change {
            Change::Put(row) if at.tree == OBJECTS => Some((&at.key[..], &row[..])),
            _ => None,
        });
        let (mut trees, mut tables) = (BTreeSet::new(), Vec::new());
        for (name, object) in named_objects(rows).map_err(Error::of_catalog)? {
            match object {
                Object::Table(table) => tables.push((name, table)),
                other => trees.extend(other.trees()),
            }
        }
        let mut children = BTreeMap::<ObjectId, Vec<&Table>>::new();
        for (_, table) in &tables {
            if let Some(parent) = table.partition.as_ref().map(|it| it.parent).or(table.inherits) {
                children.entry(parent).or_default().push(table);
            }
        }
        let mut wanted = Vec::new();
        for name in &self.0 {
            match &Vec::from_iter(tables.iter().filter(|it| it.0.ends_with(name)))[..] {
                [] => return Err(Error::NoTable(name.join("."))),
                [(_, table)] => wanted.push(&**table),
                several => {
                    let names = Vec::from_iter(several.iter().map(|it| it.0.join(".")));
                    return Err(Error::SeveralTables(names.join(", ")));
                }
            }
        }
        while let Some(table) = wanted.pop() {
            trees.extend(table.trees());
            wanted.extend(children.remove(&table.id).unwrap_or_default());
        }
        Ok(trees)
    }
}

impl Contents {
    /// Files come in the order of their numbers.
    pub fn add(&mut self, tree: TreeId, file: u64) {
        let runs = self.0.entry(tree).or_default();
        match runs.last_mut() {
            Some(last) if last.end >= file => last.end = file + 1,
            _ => runs.push(file..file + 1),
        }
    }

    /// Those of a base's `count` files that may have pieces of such trees.
    pub fn files_of(&self, count: u64, is_wanted: impl Fn(TreeId) -> bool) -> BTreeSet<u64> {
        if self.0.is_empty() {
            return (0..count).collect();
        }
        self.0.iter().filter(|it| is_wanted(*it.0)).flat_map(|it| it.1.clone()).flatten().collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::archive::Manifest;
    use crate::envelope;

    #[test]
    fn any_file_of_an_earlier_release_may_have_any_tree() {
        let (start, began) = Default::default();
        let manifest = Manifest { base: 0, start, began, row_files: 4, first_restorable: 1 };
        let files_in = |file: Vec<u8>| {
            assert_eq!(envelope::open::<Manifest>("name", None, &file).unwrap(), manifest);
            let (_, contents): (Manifest, Contents) = envelope::open("name", None, &file).unwrap();
            Vec::from_iter(contents.files_of(4, |tree| tree == TreeId(2000)))
        };
        assert_eq!(files_in(envelope::seal("name", None, &[], &manifest)), [0, 1, 2, 3]);

        let mut contents = Contents::default();
        for (tree, file) in [(2000, 0), (2000, 0), (2000, 1), (2001, 2), (2000, 3)] {
            contents.add(TreeId(tree), file);
        }
        assert_eq!(files_in(envelope::seal("name", None, &[], &(manifest, contents))), [0, 1, 3]);
    }
}
