//! The net effect of some of the source's transactions, and applying it over many connections.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use postgres::{Client, Transaction};

use super::pgoutput::{Field, Relation, Tuple};
use super::replica::Replica;
use crate::Error;

const ROWS_PER_TASK: usize = 1000;

pub(super) type Replicas = BTreeMap<Relation, Replica>;

#[derive(Default)]
pub(super) struct Batch {
    truncated: BTreeSet<Relation>,
    /// For each key that changed, its last row if it has one.
    keyed: BTreeMap<Relation, HashMap<Tuple, Option<Tuple>>>,
    /// For tables without a key, in order: the row that goes and the one that comes.
    keyless: Vec<(Relation, Option<Tuple>, Option<Tuple>)>,
    pub bytes: usize,
}

impl Batch {
    pub fn is_empty(&self) -> bool {
        self.bytes == 0 && self.truncated.is_empty()
    }

    pub fn change(&mut self, replica: &Replica, old: Option<Tuple>, mut new: Option<Tuple>) {
        let size = |field: &Field| 32 + if let Field::Text(text) = field { text.len() } else { 0 };
        self.bytes += old.iter().chain(&new).flatten().map(size).sum::<usize>();
        for (field, before) in new.iter_mut().flatten().zip(old.iter().flatten()) {
            if *field == Field::Unchanged && *before != Field::Null {
                *field = before.clone();
            }
        }
        if replica.key.is_empty() {
            return self.keyless.push((replica.relation, old, new));
        }
        let rows = self.keyed.entry(replica.relation).or_default();
        rows.extend(old.map(|old| (replica.key_of(&old), None)));
        rows.extend(new.map(|new| (replica.key_of(&new), Some(new))));
    }

    pub fn truncate(&mut self, relation: Relation) {
        self.truncated.insert(relation);
        self.keyed.remove(&relation);
        self.keyless.retain(|change| change.0 != relation);
    }

    /// Can be repeated. All old rows go before any new one comes, so no unique value is ever held twice.
    pub fn apply_keyed(
        &mut self,
        replicas: &Replicas,
        source: &mut Client,
        targets: &mut [Client],
    ) -> Result<(), Error> {
        if !self.truncated.is_empty() {
            let name = |relation| format!("ONLY {}", replicas[relation].table.quoted_name);
            let names: Vec<_> = self.truncated.iter().map(name).collect();
            targets[0].batch_execute(&format!("TRUNCATE {}", names.join(", ")))?;
        }
        let mut tables = Vec::new();
        for (relation, changes) in std::mem::take(&mut self.keyed) {
            let (replica, (keys, rows)): (_, (Vec<_>, Vec<_>)) =
                (&replicas[&relation], changes.into_iter().unzip());
            let (partial, mut rows): (Vec<_>, Vec<_>) =
                rows.into_iter().flatten().partition(|row| row.contains(&Field::Unchanged));
            for partial in partial.chunks(ROWS_PER_TASK) {
                rows.extend(complete(replica, source, partial)?);
            }
            tables.push((replica, keys, rows));
        }
        let deletions = tables.iter().flat_map(|(replica, keys, _)| tasks(replica, keys));
        share_out(targets, &Vec::from_iter(deletions), |target, (replica, keys)| {
            replica.delete(target, keys)
        })?;
        let insertions = tables.iter().flat_map(|(replica, _, rows)| tasks(replica, rows));
        share_out(targets, &Vec::from_iter(insertions), |target, (replica, rows)| {
            replica.insert(target, rows)
        })
    }

    /// Must not be repeated, so it goes in the transaction that stores the position.
    pub fn apply_keyless(
        self,
        replicas: &Replicas,
        target: &mut Transaction<'_>,
    ) -> Result<(), Error> {
        let mut added = BTreeMap::<Relation, Vec<Tuple>>::new();
        for (relation, old, new) in self.keyless {
            let (replica, rows) = (&replicas[&relation], added.entry(relation).or_default());
            match old.as_ref().map(|old| (old, rows.iter().rposition(|row| row == old))) {
                Some((_, Some(position))) => drop(rows.swap_remove(position)),
                Some((old, None)) => replica.delete_one(target, old)?,
                None => {}
            }
            rows.extend(new);
        }
        added.iter().try_for_each(|(relation, rows)| replicas[relation].insert(target, rows))
    }
}

/// Fills in what the log left out from the source's rows as they are now. If one of them has changed
/// since, or gone, that change is still to come, and puts it right.
fn complete(
    replica: &Replica,
    source: &mut Client,
    partial: &[Tuple],
) -> Result<Vec<Tuple>, Error> {
    let keys: Vec<_> = partial.iter().map(|row| replica.key_of(row)).collect();
    let current =
        replica.read_rows(source, &keys)?.into_iter().map(|row| (replica.key_of(&row), row));
    let mut current: HashMap<_, _> = current.collect();
    let fill = |(row, key): (&Tuple, &Tuple)| {
        let fields = row.iter().zip(current.remove(key)?);
        Some(
            fields
                .map(|(logged, now)| if *logged == Field::Unchanged { now } else { logged.clone() })
                .collect(),
        )
    };
    Ok(partial.iter().zip(&keys).filter_map(fill).collect())
}

fn tasks<'a>(
    replica: &'a Replica,
    rows: &'a [Tuple],
) -> impl Iterator<Item = (&'a Replica, &'a [Tuple])> {
    rows.chunks(ROWS_PER_TASK).map(move |rows| (replica, rows))
}

fn share_out<Task: Sync>(
    clients: &mut [Client],
    tasks: &[Task],
    work: impl Fn(&mut Client, &Task) -> Result<(), Error> + Sync,
) -> Result<(), Error> {
    let (next, work) = (&AtomicUsize::new(0), &work);
    std::thread::scope(|scope| {
        let start = |client| {
            let mut taken = std::iter::from_fn(|| tasks.get(next.fetch_add(1, Relaxed)));
            scope.spawn(move || {
                let client: &mut Client = client;
                taken.try_for_each(|task| work(client, task))
            })
        };
        let threads: Vec<_> = clients.iter_mut().take(tasks.len()).map(start).collect();
        threads.into_iter().try_for_each(|thread| thread.join().expect("a job panicked"))
    })
}
