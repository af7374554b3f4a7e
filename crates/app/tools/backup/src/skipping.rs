//! Passing over the ids that a lost site may have given since its standby's position.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures_util::{StreamExt, TryStreamExt, stream};
use tidepool_base::{Change, KeyRange};
use tidepool_catalog::{OBJECTS, Object, Sequence, object_in};
use tidepool_txn::RowKey;

use crate::target::{Position, Target};
use crate::{Error, columns};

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
    let (mut sequences, mut objects) = (Vec::new(), BTreeMap::new());
    for (_, row) in target.read(OBJECTS, KeyRange::default()).await?.iter() {
        let Some(object) = object_in(row).map_err(Error::of_catalog)? else { continue };
        if let Object::Sequence(sequence) = &object {
            sequences.push(sequence.clone());
        }
        objects.insert(object.id(), object);
    }
    let limits = columns::limits(&objects);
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
