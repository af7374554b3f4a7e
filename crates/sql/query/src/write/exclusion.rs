//! Exclusion constraints, such as `EXCLUDE (room WITH =, during WITH &&)`.
//!
//! Two rows can clash only if their `=` parts agree. So a writer locks those values until it
//! commits, and then compares its row with the newest rows that have them. Writers of one room
//! take turns, and others do not meet.

use tidepool_base::{Key, KeyRange};
use tidepool_catalog::{Index, Table, value_list};
use tidepool_txn::{LockMode, RowKey};
use tidepool_types::{Function, Result, Value, sql_error};

use super::TableLayout;
use crate::Host;

impl TableLayout {
    /// For a row that has been written, with what it was before and is now.
    pub(super) async fn keep_exclusions(
        &self,
        host: &mut dyn Host,
        old: Option<&[Value]>,
        new: Option<&[Value]>,
    ) -> Result<()> {
        for (position, index) in self.table.indexes.iter().enumerate() {
            let is_unchanged = |(old, new)| self.has_same_inputs(position, old, new);
            if self.table.exclusion(index.id).is_none() || old.zip(new).is_some_and(is_unchanged) {
                continue;
            }
            let mut sides = Vec::new();
            // A reverse tree has told what to lock for the old row.
            for row in [old.filter(|_| index.reverse_tree.is_none()), new] {
                sides.push(match row {
                    Some(row) => self.excluding_parts(host, position, row).await?,
                    None => None,
                });
            }
            if sides[0] == sides[1] {
                continue;
            }
            // The old values are locked too, so that a rival waits to hear whether they are gone.
            for key in sides.iter().flatten().filter_map(|it| self.exclusion_lock(position, it)) {
                let at = RowKey { tree: index.tree, key };
                host.transaction().lock_newest(&at, LockMode::Update).await?;
            }
            if let Some(parts) = &sides[1] {
                self.refuse_rival(host, position, parts).await?;
            }
        }
        Ok(())
    }

    /// The key that stands for the `=` parts, if a row with these parts can clash with another.
    pub(super) fn exclusion_lock(&self, position: usize, parts: &[Value]) -> Option<Key> {
        let operators = self.table.exclusion(self.table.indexes[position].id)?;
        let equal = parts.iter().zip(operators).filter(|it| it.1 == "=").map(|it| it.0);
        // No entry starts with more NULLs than the index has parts, since no row's key has one.
        let beyond_entries = std::iter::repeat_n(&Value::Null, parts.len() + 1);
        (!parts.iter().any(Value::is_null)).then(|| Table::key_from(beyond_entries.chain(equal)))
    }

    /// For a row that was there before the constraint.
    pub async fn check_exclusion(
        &self,
        host: &mut dyn Host,
        position: usize,
        row: &[Value],
    ) -> Result<()> {
        match self.excluding_parts(host, position, row).await? {
            Some(parts) => self.refuse_rival(host, position, &parts).await,
            None => Ok(()),
        }
    }

    /// `None` if the row can clash with no other.
    async fn excluding_parts(
        &self,
        host: &mut dyn Host,
        position: usize,
        row: &[Value],
    ) -> Result<Option<Vec<Value>>> {
        Ok(self
            .index_parts(host, position, row)
            .await?
            .filter(|parts| !parts.iter().any(Value::is_null))
            .map(|parts| parts.into_vec()))
    }

    /// The index has the row's own entry, which is the first one found with the very same parts.
    async fn refuse_rival(
        &self,
        host: &mut dyn Host,
        position: usize,
        parts: &[Value],
    ) -> Result<()> {
        let (table, index) = (&self.table, &self.table.indexes[position]);
        let operators = table.exclusion(index.id).unwrap_or_default();
        let tests = operators.iter().zip(&index.parts);
        let tests = tests
            .map(|(symbol, it)| Function::operator(symbol, Some(&it.data_type), &it.data_type));
        let tests = tests.collect::<Result<Vec<_>>>()?;
        let prefix = parts.iter().zip(operators).take_while(|it| it.1 == "=").map(|it| it.0);
        let view = host.transaction().latest_view();
        let mut entries =
            view.scan(index.tree, KeyRange::with_prefix(index.key_from(prefix)), false);
        let (mut has_met_own, mut values) = (false, Vec::new());
        while let Some(batch) = entries.next_batch(256).await? {
            let key_of = |(key, entry)| {
                Ok(RowKey { tree: table.tree, key: Index::table_key_of(key, entry)?.into() })
            };
            let keys = batch.iter().map(key_of).collect::<Result<Vec<_>>>()?;
            for row in view.get_all(&keys).await?.into_iter().flatten() {
                values.clear();
                table.decode_row(&row, &mut values)?;
                let Some(others) = self.excluding_parts(host, position, &values).await? else {
                    continue;
                };
                let mut clashes = others != parts || std::mem::replace(&mut has_met_own, true);
                for (test, (own, other)) in tests.iter().zip(parts.iter().zip(&others)) {
                    clashes = clashes
                        && test.call(&[own.clone(), other.clone()], host.context())?.is_true();
                }
                if clashes {
                    let (name, columns) = (&index.name, index.part_texts(table));
                    let [own, others] = [parts, &others].map(|it| value_list(it, host.context()));
                    let error = sql_error!(EXCLUSION_VIOLATION, "conflicting key value violates exclusion constraint \"{name}\"")
                        .with_detail(format!("Key ({columns})=({own}) conflicts with existing key ({columns})=({others})."))
                        .with_table(self.schema.as_str(), &table.name)
                        .with_constraint(name);
                    return Err(host.catalog_session().discreetly(table.id, error));
                }
            }
        }
        Ok(())
    }
}
