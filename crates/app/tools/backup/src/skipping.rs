//! Passing over the ids that a lost site may have given since its standby's position.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures_util::{StreamExt, TryStreamExt, stream};
use tidepool_base::{Change, KeyRange};
use tidepool_catalog::{OBJECTS, Object, ObjectId, Sequence, Table, object_in};
use tidepool_txn::RowKey;
use tidepool_types::Type;

use crate::Error;
use crate::target::{Position, Target};

/// More than a sequence gives in a second.
const VALUES_PER_SECOND: u64 = 2_000_000;
/// Two sites' clocks may differ.
const SECONDS_OF_SLACK: u64 = 10;
const READS_AT_ONCE: usize = 32;

/// Those of transactions and of sequences. It names each sequence that can't spare enough.
pub(crate) async fn skip_ids(
    target: &Target,
    position: &Position,
) -> Result<Vec<(RowKey, Change)>, Error> {
    let seconds = position.time.duration_until(jiff::Timestamp::now()).as_secs().max(0) as u64;
    let wanted = (seconds + SECONDS_OF_SLACK).saturating_mul(VALUES_PER_SECOND);
    let (mut sequences, mut tables) = (Vec::new(), BTreeMap::new());
    for (_, row) in target.read(OBJECTS, KeyRange::default()).await?.iter() {
        match object_in(row).map_err(Error::of_catalog)? {
            Some(Object::Sequence(sequence)) => sequences.push(sequence),
            Some(Object::Table(table)) => _ = tables.insert(table.id, table),
            _ => {}
        }
    }
    let limits = column_limits(&sequences, &tables);
    let skip = async |sequence: Arc<Sequence>| {
        let (row, limits) = (sequence.counter_key(), limits.get(&sequence.id));
        let stored = target.read(row.tree, KeyRange::only(row.key.clone())).await?;
        let counter = stored.iter().next().map(|it| it.1.into());
        let skipping = sequence.skip(counter, wanted, limits.map_or(&[], Vec::as_slice));
        let (skipped, change) = skipping.map_err(Error::of_catalog)?;
        if skipped < wanted {
            tracing::warn!(
                "the sequence {} can skip only {skipped} values. If the lost site has drawn more, ids will \
                 repeat: move it on with setval() before clients come",
                sequence.name
            );
        }
        Ok::<_, Error>((skipped > 0).then_some((row, change)))
    };
    let changes: Vec<_> =
        stream::iter(sequences).map(skip).buffered(READS_AT_ONCE).try_collect().await?;
    Ok(changes.into_iter().flatten().chain(target.skip_of_transaction_ids(0).await?).collect())
}

/// By sequence, the largest values of the columns that own it or have it in their defaults.
fn column_limits(
    sequences: &[Arc<Sequence>],
    tables: &BTreeMap<ObjectId, Arc<Table>>,
) -> BTreeMap<ObjectId, Vec<i64>> {
    let owners = sequences.iter().filter_map(|sequence| {
        let (table, column) = sequence.owned_by?;
        Some((sequence.id, tables.get(&table)?.columns.get(usize::from(column))?))
    });
    let users = tables.values().flat_map(|it| it.columns.iter()).flat_map(|column| {
        column.default.iter().flat_map(|it| it.uses()).map(move |&used| (used, column))
    });
    let mut limits = BTreeMap::<_, Vec<_>>::new();
    for (sequence, column) in owners.chain(users).filter(|it| !it.1.dropped) {
        limits.entry(sequence).or_default().extend(largest_integer_of(&column.data_type));
    }
    limits
}

fn largest_integer_of(data_type: &Type) -> Option<i64> {
    let digits = match data_type {
        Type::Int2 => return Some(i16::MAX.into()),
        Type::Int4 => return Some(i32::MAX.into()),
        Type::Numeric(typmod) => {
            let (precision, scale) = typmod.precision_and_scale()?;
            u32::try_from(precision - scale).ok()?
        }
        Type::Varchar(typmod) | Type::Bpchar(typmod) => typmod.length()?.try_into().ok()?,
        _ => return None,
    };
    Some(10_i64.checked_pow(digits)? - 1)
}
