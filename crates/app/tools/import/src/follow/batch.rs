//! The net effect of some of the source's transactions, and the writes that it comes to.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use postgres::error::SqlState;
use postgres::{Client, Transaction};

use super::lanes::Write;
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

/// What has become of one key.
struct Fate {
    /// Among the table's keys, by their first changes.
    rank: usize,
    /// Whether the source had no such key before the batch.
    is_new: bool,
    row: Option<Row>,
}

#[derive(Default)]
pub(super) struct Batch {
    truncated: BTreeSet<Relation>,
    keyed: BTreeMap<Relation, HashMap<Tuple, Fate>>,
    /// For tables without a key, in order: the row that goes and the one that comes.
    keyless: Vec<(Relation, Option<Tuple>, Option<Tuple>)>,
    pub bytes: usize,
}

impl Batch {
    pub fn is_empty(&self) -> bool {
        self.bytes == 0 && self.truncated.is_empty()
    }

    /// If so, no other transaction can write to some of its tables meanwhile.
    pub fn truncates(&self) -> bool {
        !self.truncated.is_empty()
    }

    pub fn change(
        &mut self,
        replica: &Replica,
        [old, mut new]: [Option<Tuple>; 2],
        is_insert: bool,
    ) {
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
        let earlier = fate_of(rows, origin.clone(), is_insert).row.take();
        let Some(mut fields) = new else { return };
        if let Some(earlier) = earlier {
            fill(&mut fields, &earlier.fields);
            origin = earlier.origin;
        }
        let fate = fate_of(rows, replica.key_of(&fields), false);
        fate.row = Some(Row { fields, origin });
    }

    pub fn truncate(&mut self, relation: Relation) {
        self.truncated.insert(relation);
        self.keyed.remove(&relation);
        self.keyless.retain(|change| change.0 != relation);
    }

    /// Truncates, and deletes from tables without a key. Returns the other writes, which may be made in any order.
    ///
    /// Until the target has been verified, `point` is the source at the snapshot that it is catching
    /// up with.
    pub fn begin<'a>(
        self,
        replicas: &'a Replicas,
        progress: &Progress,
        mut point: Option<&mut Client>,
        target: &mut Transaction<'_>,
    ) -> Result<Vec<Write<'a>>, Error> {
        let name = |relation| format!("ONLY {}", replicas[relation].table.quoted_name);
        truncate(&Vec::from_iter(self.truncated.iter().map(name)), target)?;
        let mut writes = Vec::new();
        for (relation, mut fates) in self.keyed {
            let (replica, is_exact) = (&replicas[&relation], progress.is_exact(relation));
            let is_partial = |row: &mut Row| row.fields.contains(&Field::Unchanged);
            let partial =
                Vec::from_iter(fates.values_mut().filter_map(|it| it.row.take_if(is_partial)));
            let completed = match &mut point {
                // One that is not there has a change still to come.
                Some(source) => {
                    let keys = partial.iter().map(|row| replica.key_of(&row.fields));
                    replica.read_source(source, &Vec::from_iter(keys))?
                }
                None => complete(replica, partial, progress, target)?,
            };
            for fields in completed {
                let fate = fate_of(&mut fates, replica.key_of(&fields), false);
                fate.row = Some(Row { fields, origin: Tuple::new() });
            }
            let mut fates = Vec::from_iter(fates);
            fates.sort_unstable_by_key(|(_, fate)| fate.rank);
            writes.extend(fates.into_iter().map(|(key, Fate { is_new, row, .. })| Write {
                replica,
                key: Some(key).filter(|_| !(is_new && is_exact)),
                row: row.map(|row| row.fields),
            }));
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
        for (relation, rows) in added {
            let replica = &replicas[&relation];
            writes.extend(rows.into_iter().map(|row| Write { replica, key: None, row: Some(row) }));
        }
        Ok(writes)
    }
}

/// `is_new` counts only if this is the key's first change.
fn fate_of(fates: &mut HashMap<Tuple, Fate>, key: Tuple, is_new: bool) -> &mut Fate {
    let rank = fates.len();
    fates.entry(key).or_insert(Fate { rank, is_new, row: None })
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
