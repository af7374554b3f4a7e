//! Bounds the memory that definitions take.
//!
//! Every node keeps a copy of each database that its clients use, and reads it again
//! after a restart. So there is no point at which too large a catalog could be refused but the commit
//! that would make it so. The bound is on all databases together, since any role with CREATEDB can make more.

use std::collections::BTreeMap;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use tidepool_base::{Change, KeyRange};
use tidepool_txn::prepared::Body;
use tidepool_txn::{TableLockMode, Transaction, list_prepared};
use tidepool_types::stored_form::Stored;
use tidepool_types::{Result, bail, sql_error};

use crate::{Catalog, Errand, Object, ObjectId, stored, table_locks, type_links};

/// Well within a row, and within what a thread can read without a pause.
const MAX_DEFINITION_BYTES: usize = 12 << 20;
/// What a definition, and each of its parts, takes in memory beyond its stored form.
const OBJECT_BYTES: usize = 512;
const PART_BYTES: usize = 160;
/// Measuring reads every definition. So a thread that has may then add this share of the room that it found.
const ALLOWANCE_DIVISOR: usize = 256;

impl Object {
    /// About how much memory it takes.
    pub(crate) fn size_bytes(&self) -> usize {
        let mut stored = type_links::unlinked(self);
        let labels = if let Object::Enum(it) = self { it.definition.labels.len() } else { 0 };
        let parts = labels + stored.types_mut().len();
        let size = postcard::serialize_with_flavor(
            &Stored(&stored),
            postcard::ser_flavors::Size::default(),
        );
        OBJECT_BYTES + parts * PART_BYTES + size.unwrap_or(0)
    }
}

/// How many bytes the changes add, if any. Fails if they make one definition too large.
pub(crate) fn growth(
    committed: &Catalog,
    changes: &BTreeMap<ObjectId, Option<&Object>>,
) -> Result<usize> {
    let weigh = |object: Option<&Object>| {
        object.filter(|it| !it.is_temporary()).map_or(0, Object::size_bytes)
    };
    let (mut before, mut after) = (0, 0);
    for (&id, &object) in changes {
        let (old, new) = (weigh(committed.object(id)), weigh(object));
        if let Some(object) = object.filter(|_| new > old.max(MAX_DEFINITION_BYTES)) {
            let (kind, name) = (object.kind(), object.name());
            bail!(PROGRAM_LIMIT_EXCEEDED, "the definition of {kind} \"{name}\" is too large");
        }
        (before, after) = (before + old, after + new);
    }
    Ok(after.saturating_sub(before))
}

pub(crate) fn of_row(row: &[u8]) -> Result<usize> {
    Ok(stored::decode(row)?.as_ref().map_or(0, Object::size_bytes))
}

/// What the definitions of all databases together may take.
pub(crate) struct Budget {
    limit_bytes: usize,
    /// What this thread may still add before it measures them again.
    allowance_bytes: AtomicUsize,
}

impl Budget {
    pub fn new(limit_bytes: usize) -> Budget {
        Budget { limit_bytes, allowance_bytes: AtomicUsize::new(0) }
    }

    /// For a transaction that is about to commit. One that adds nothing always passes, so that a
    /// catalog which is too large can be mended.
    pub async fn charge(&self, transaction: &Transaction, bytes: usize) -> Result<()> {
        if self.allowance_bytes.fetch_update(Relaxed, Relaxed, |it| it.checked_sub(bytes)).is_ok() {
            return Ok(());
        }
        // Those who measure take turns, so that each counts what the last has added.
        transaction
            .hold_table_lock(table_locks::FOR_WEIGHING, TableLockMode::Exclusive, true)
            .await?;
        // In this order, since one of them may commit meanwhile.
        let taken = measure_prepared(transaction).await? + measure(transaction).await?;
        let Some(room) = self.limit_bytes.checked_sub(taken + bytes) else {
            let megabytes = self.limit_bytes >> 20;
            return Err(sql_error!(
                PROGRAM_LIMIT_EXCEEDED,
                "the databases' definitions are too large"
            )
            .with_detail(format!(
                "Each thread of this node has {megabytes} MB for its copy of them."
            ))
            .with_hint("Drop some, or give the nodes a larger --memory-mib or fewer --threads."));
        };
        self.allowance_bytes.store(room / ALLOWANCE_DIVISOR, Relaxed);
        // So little needs no turn.
        if bytes <= room / ALLOWANCE_DIVISOR {
            transaction.reopen(table_locks::FOR_WEIGHING).await?;
        }
        Ok(())
    }
}

/// The definitions that prepared transactions will write. Each had its turn until its record was committed.
async fn measure_prepared(transaction: &Transaction) -> Result<usize> {
    let (all, mut bytes) = (transaction.wait_for(list_prepared(transaction.engine())).await??, 0);
    for (_, heading) in
        all.iter().filter(|it| it.1.entered.iter().any(table_locks::is_for_defining))
    {
        transaction.breathe().await?;
        let errand = Errand::begin(transaction.engine())?;
        let pieces = errand.read_all(heading.piece_keys(), errand.snapshot().await?).await?;
        let Some(pieces) = pieces.into_iter().collect::<Option<Vec<_>>>() else { continue };
        for (at, change) in Body::decode(pieces.iter().map(|it| &it[..])).writes {
            if let (stored::OBJECTS, Change::Put(row)) = (at.tree, change) {
                bytes += of_row(&row)?;
            }
        }
    }
    Ok(bytes)
}

async fn measure(transaction: &Transaction) -> Result<usize> {
    let errand = Errand::begin(transaction.engine())?;
    let (snapshot, mut rest, mut bytes) = (errand.snapshot().await?, Some(KeyRange::default()), 0);
    while let Some(rows) = errand.scan(stored::OBJECTS, &mut rest, snapshot, 256).await? {
        transaction.breathe().await?;
        bytes += rows.iter().map(|(_, row)| of_row(row)).sum::<Result<usize>>()?;
    }
    Ok(bytes)
}
