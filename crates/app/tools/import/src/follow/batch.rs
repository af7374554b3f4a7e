//! The net effect of some of the source's transactions, and applying it in one of the target's.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use postgres::error::SqlState;
use postgres::{Client, Transaction};

use super::pgoutput::{Field, Relation, Tuple};
use super::progress::Progress;
use super::replica::Replica;
use crate::Error;

/// A guess at the size of a value that the log left out, so that a batch does not take too many.
const LONG_VALUE_BYTES: usize = 8 << 10;

pub(super) type Replicas = BTreeMap<Relation, Replica>;

struct Row {
    fields: Tuple,
    /// The key that it had before the batch, under which its unchanged values are.
    origin: Tuple,
}

#[derive(Default)]
pub(super) struct Batch {
    truncated: BTreeSet<Relation>,
    /// For each key that changed, its last row if it has one.
    keyed: BTreeMap<Relation, HashMap<Tuple, Option<Row>>>,
    /// For tables without a key, in order: the row that goes and the one that comes.
    keyless: Vec<(Relation, Option<Tuple>, Option<Tuple>)>,
    pub bytes: usize,
}

impl Batch {
    pub fn is_empty(&self) -> bool {
        self.bytes == 0 && self.truncated.is_empty()
    }

    pub fn change(&mut self, replica: &Replica, old: Option<Tuple>, mut new: Option<Tuple>) {
        let size = |field: &Field| match field {
            Field::Text(text) => 32 + text.len(),
            Field::Unchanged => LONG_VALUE_BYTES,
            Field::Null => 32,
        };
        self.bytes += 32 + old.iter().chain(&new).flatten().map(size).sum::<usize>();
        if let (Some(new), Some(old)) = (&mut new, &old) {
            fill(new, old);
        }
        if replica.key.is_empty() {
            return self.keyless.push((replica.table.relation, old, new));
        }
        let Some(mut origin) = old.as_ref().or(new.as_ref()).map(|row| replica.key_of(row)) else {
            return;
        };
        let rows = self.keyed.entry(replica.table.relation).or_default();
        let earlier = rows.insert(origin.clone(), None).flatten();
        let Some(mut fields) = new else { return };
        if let Some(earlier) = earlier {
            fill(&mut fields, &earlier.fields);
            origin = earlier.origin;
        }
        rows.insert(replica.key_of(&fields), Some(Row { fields, origin }));
    }

    pub fn truncate(&mut self, relation: Relation) {
        self.truncated.insert(relation);
        self.keyed.remove(&relation);
        self.keyless.retain(|change| change.0 != relation);
    }

    /// All of a table's old rows go before any new one comes, so no unique value is ever held twice.
    ///
    /// Until the target has been verified, `point` is the source at the snapshot that it is catching
    /// up with.
    pub fn apply(
        self,
        replicas: &Replicas,
        progress: &Progress,
        mut point: Option<&mut Client>,
        target: &mut Transaction<'_>,
    ) -> Result<(), Error> {
        let name = |relation| format!("ONLY {}", replicas[relation].table.quoted_name);
        truncate(&Vec::from_iter(self.truncated.iter().map(name)), target)?;
        for (relation, changes) in self.keyed {
            let replica = &replicas[&relation];
            let (keys, rows): (Vec<_>, Vec<_>) = changes.into_iter().unzip();
            let (partial, whole): (Vec<_>, Vec<_>) =
                rows.into_iter().flatten().partition(|row| row.fields.contains(&Field::Unchanged));
            let mut rows = match &mut point {
                // One that is not there has a change still to come.
                Some(source) => {
                    let keys = partial.iter().map(|row| replica.key_of(&row.fields));
                    replica.read_source(source, &Vec::from_iter(keys))?
                }
                None => complete(replica, partial, progress, target)?,
            };
            rows.extend(whole.into_iter().map(|row| row.fields));
            replica.delete(target, &keys)?;
            replica.insert(target, &rows)?;
        }
        let mut added = BTreeMap::<Relation, Vec<Tuple>>::new();
        for (relation, old, new) in self.keyless {
            let (replica, rows) = (&replicas[&relation], added.entry(relation).or_default());
            match old.as_ref().map(|old| (old, rows.iter().rposition(|row| row == old))) {
                Some((_, Some(position))) => drop(rows.swap_remove(position)),
                Some((old, None)) if !replica.delete_one(target, old)? => lack(replica, progress)?,
                _ => {}
            }
            rows.extend(new);
        }
        added.iter().try_for_each(|(relation, rows)| replicas[relation].insert(target, rows))
    }
}

fn truncate(tables: &[String], target: &mut Transaction<'_>) -> Result<(), Error> {
    if tables.is_empty() {
        return Ok(());
    }
    match crate::attempt(target, &format!("TRUNCATE {}", tables.join(", ")))? {
        None => Ok(()),
        // The log names only partitions, and a foreign key of their parent refuses that.
        Some(answer) if *answer.code() == SqlState::FEATURE_NOT_SUPPORTED => Ok(tables
            .iter()
            .try_for_each(|it| target.batch_execute(&format!("DELETE FROM {it}")))?),
        Some(answer) => Err(Error::Unfit(format!("TRUNCATE failed: {}", answer.message()))),
    }
}

/// Gives `row` the values that the log left out, as far as an earlier version of it has them. A long
/// value is never null, so a null there is one that was not logged either.
fn fill(row: &mut Tuple, earlier: &Tuple) {
    for (field, before) in row.iter_mut().zip(earlier) {
        if *field == Field::Unchanged && *before != Field::Null {
            *field = before.clone();
        }
    }
}

/// Fills in what the log left out from the target, which has the rows as they were before the batch.
fn complete(
    replica: &Replica,
    partial: Vec<Row>,
    progress: &Progress,
    target: &mut Transaction<'_>,
) -> Result<Vec<Tuple>, Error> {
    let origins: Vec<_> = partial.iter().map(|row| row.origin.clone()).collect();
    let stored = replica.read_rows(target, &origins)?.into_iter();
    let mut stored: HashMap<_, _> = stored.map(|row| (replica.key_of(&row), row)).collect();
    let mut rows = Vec::new();
    for Row { mut fields, origin } in partial {
        fill(&mut fields, &stored.remove(&origin).unwrap_or_default());
        match fields.contains(&Field::Unchanged) {
            true => lack(replica, progress)?,
            false => rows.push(fields),
        }
    }
    Ok(rows)
}

/// The target lacks a row that the source has changed. That is in order only if the table was read
/// after a TRUNCATE which is still to come.
fn lack(replica: &Replica, progress: &Progress) -> Result<(), Error> {
    match progress.is_exact(replica.table.relation) {
        false => Ok(()),
        true => Err(Error::Unfit(format!(
            "the target lacks a row of {} that the source changed",
            replica.table.quoted_name
        ))),
    }
}
