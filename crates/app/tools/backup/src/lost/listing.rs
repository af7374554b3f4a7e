//! From the writes of each lost commit to the differences that it has made.
//!
//! A load, a rewrite or TRUNCATE gives a table a new tree, which earlier commits may have filled. Those count for
//! nothing. The commit that names the tree has made the difference between it and the old one.

use std::collections::BTreeMap;

use serde_json::{Value as Json, json};
use tidepool_base::{Change, Key, Timestamp, TreeId};
use tidepool_catalog::{ReplayedCatalogs, object_in};
use tidepool_txn::RowKey;
use tidepool_txn::intent::Undone;
use tidepool_txn::prepared::Heading;

use super::images::Images;
use super::lines::{Described, Tables, hex};
use super::spills::{Spill, Spills};
use super::{Write, is_definition};
use crate::Error;
use crate::large::intent_of;

type Print<'a> = &'a mut dyn FnMut(Json) -> Result<(), Error>;

pub(super) struct Listing {
    pub tables: Tables,
    /// Empty unless the definitions at the failover are unknown, and `tables` are the site's last. By their keys: when each last changed.
    pub unsure_until: BTreeMap<Key, Timestamp>,
    pub images: Images,
    pub spills: Spills,
    pub has_past: bool,
}

impl Listing {
    pub fn take_commit(&mut self, writes: &[Write], print: Print<'_>) -> Result<(), Error> {
        let commit = writes[0].0;
        let Spill { mut changes, omitted } = self.spills.take(commit);
        for (_, row, change) in writes.iter().filter(|it| intent_of(&it.2).is_none()) {
            let senseless = |_| Error::of_catalog("a log adds to what is no number");
            changes.add(row.clone(), change.clone()).map_err(senseless)?;
        }
        let definitions = || changes.by_key.iter().filter(|it| is_definition(it.0));
        let before = match definitions().next() {
            Some(_) if self.unsure_until.is_empty() => {
                let after = self.tables.after(definitions())?;
                Some(std::mem::replace(&mut self.tables, after))
            }
            _ => None,
        };
        let known = |tree| before.as_ref().is_none_or(|it| it.of(tree).is_some());
        for &tree in &omitted {
            self.images.forget(tree);
            if let Some(table) = self.tables.of(tree) {
                print(table.missing("some rows of a transaction that is too large to be listed"))?;
            }
        }
        for (row, change) in &changes.by_key {
            let line = match self.tables.of(row.tree) {
                Some(table) if known(row.tree) => self.describe(table, commit, row, change),
                // The tree that a table leaves is compared as it was before.
                None if before.as_ref().is_some_and(|it| it.of(row.tree).is_some()) => continue,
                _ => self.describe_other(before.as_ref(), row, change)?,
            };
            line.map(&mut *print).transpose()?;
            self.images.apply(row, change);
        }
        let Some(before) = &before else { return Ok(()) };
        for (row, _) in definitions() {
            let Some(new) = self.tables.defined_by(row).filter(|it| !known(it.table.tree)) else {
                continue;
            };
            let old = before.defined_by(row);
            self.compare(old, new, print)?;
            old.into_iter().for_each(|old| self.images.forget(old.table.tree));
        }
        Ok(())
    }

    fn describe(
        &self,
        table: &Described,
        commit: Timestamp,
        row: &RowKey,
        change: &Change,
    ) -> Option<Json> {
        let old = self.images.row(row);
        match (old, change) {
            (Some(None), Change::Delete) => return None,
            (None, Change::Delete) if table.is_mark(&row.key) => return None,
            (Some(Some(old)), Change::Put(new)) if old == new => return None,
            _ => {}
        }
        let line = table.line(&row.key, old.map(|old| old.map(|row| &row[..])), change);
        let mut line = line.unwrap_or_else(|error| table.missing(format!("a row: {error}")));
        if self.unsure_until.get(&table.definition().key) >= Some(&commit) {
            line["unsure"] = true.into();
        }
        Some(line)
    }

    /// For a write that is not of a table's row.
    fn describe_other(
        &self,
        before: Option<&Tables>,
        row: &RowKey,
        change: &Change,
    ) -> Result<Option<Json>, Error> {
        Ok(match (row.tree, change) {
            _ if let Some((database, id)) = ReplayedCatalogs::defined_by(row) => {
                let new = match change {
                    Change::Put(row) => object_in(row).map_err(Error::of_catalog)?,
                    Change::Delete | Change::Edit(_) => None,
                };
                let old = before.and_then(|it| it.catalogs.of(database)?.object(id));
                let mut line = match (&new, old) {
                    (Some(new), _) => json!({"defined": new.name()}),
                    (None, Some(old)) => json!({"dropped": old.name()}),
                    (None, None) => json!({"dropped": hex(&row.key)}),
                };
                if before.is_none() {
                    line["missing"] =
                        "its earlier definition, and so perhaps some changes of rows up to here"
                            .into();
                }
                Some(line)
            }
            (TreeId::PREPARED, _) => Heading::name_in(&row.key).map(|name| {
                let step = if *change == Change::Delete { "finished" } else { "prepared" };
                json!({step: String::from_utf8_lossy(name)})
            }),
            (TreeId::OUTCOMES, Change::Put(undone))
                if !self.has_past && Undone::decode(undone) != Undone::everything() =>
            {
                let what = "any rows that this large transaction wrote before the failover";
                Some(json!({"large": hex(&row.key), "missing": what}))
            }
            _ => None,
        })
    }

    /// Goes by values, since neither keys nor stored forms need have stayed.
    fn compare(
        &self,
        old: Option<&Described>,
        new: &Described,
        print: Print<'_>,
    ) -> Result<(), Error> {
        let old_rows = old.map(|old| self.images.all_of(old.table.tree));
        let (Some(new_rows), None | Some(Some(_))) =
            (self.images.all_of(new.table.tree), &old_rows)
        else {
            return print(
                new.missing("the rows that this commit has loaded, rewritten or truncated"),
            );
        };
        let old_rows = old.zip(old_rows.flatten());
        let is_rebuilt = old.is_some_and(|old| !old.has_columns_of(new));
        let mut print = |line: tidepool_types::Result<Json>| {
            let mut line = line.map_err(Error::of_catalog)?;
            if is_rebuilt {
                line["rebuilt"] = true.into();
            }
            print(line)
        };

        let (mut unmatched, added) =
            (BTreeMap::<_, Vec<_>>::new(), new.values(&[]).map_err(Error::of_catalog)?);
        if let Some((old, rows)) = old_rows {
            for (key, row) in rows {
                let mut values = old.values(row).map_err(Error::of_catalog)?;
                values.extend(added.iter().skip(values.len()).cloned());
                let live = new.table.live_columns().map(|(at, _)| values[usize::from(at)].take());
                unmatched.entry(Vec::from_iter(live)).or_default().push((old, key, row));
            }
        }
        let mut changed = Vec::new();
        for (key, row) in new_rows {
            let mut values = new.values(row).map_err(Error::of_catalog)?;
            let live = new.table.live_columns().map(|(at, _)| values[usize::from(at)].take());
            if unmatched.get_mut(&Vec::from_iter(live)).and_then(Vec::pop).is_none() {
                changed.push((key, row));
            }
        }

        let key_in = |table: &Described, row| {
            table.key_in(row).map(|key| key.map(|it| it.to_string())).map_err(Error::of_catalog)
        };
        let mut earlier = BTreeMap::new();
        for (_, row) in &changed {
            earlier.extend(key_in(new, row)?.map(|key| (key, None)));
        }
        for (old, key, row) in unmatched.into_values().flatten() {
            match key_in(old, row)?.and_then(|key| earlier.get_mut(&key)) {
                Some(place) => *place = Some((old, row)),
                None => print(old.line(key, Some(Some(row)), &Change::Delete))?,
            }
        }
        for (key, row) in changed {
            let was = key_in(new, row)?.and_then(|key| earlier[&key]);
            print(new.line(key, Some(None), &Change::Put(row.clone())).and_then(|mut line| {
                line["was"] = was.map(|(old, row)| old.row(row)).transpose()?.into();
                Ok(line)
            }))?;
        }
        Ok(())
    }
}
