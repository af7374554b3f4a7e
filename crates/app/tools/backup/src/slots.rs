//! Taking the replication slots along in a switchover. They travel in one file, which is stored before the handover.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidepool_base::{KeyRange, Timestamp};
use tidepool_catalog::{FeedKey, FeedRow};
use tidepool_server::{Arrival, Luggage};

use crate::Error;
use crate::archive::Archive;
use crate::target::Target;

/// The new site takes them in one commit.
pub(crate) const MOST_BYTES: u64 = 96 << 20;

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Parcel {
    luggage: Luggage,
    /// The latest time of day that SQL has read at the old site. Earlier releases sent none.
    time: i64,
}

fn file_of(term: u64) -> String {
    format!("slots-{term:010}")
}

/// Why they can't come along, if they take more than that.
pub(crate) async fn obstacle(target: &Target, most_bytes: u64) -> Result<Option<String>, Error> {
    let weight = target.patience.persist(async || Ok(target.operator.weigh_slots().await?)).await?;
    Ok(weight.filter(|it| it.0 > most_bytes).map(|(bytes, slot)| {
        format!(
            "the slot {slot} has {} MiB that it has not confirmed. Let it catch up, or drop it",
            bytes >> 20
        )
    }))
}

/// For the site whose term is ending. It has no slots afterwards.
pub(crate) async fn send(
    target: &Target,
    archive: &Archive,
    term: u64,
    through: Timestamp,
) -> Result<(), Error> {
    let (operator, departure) = (&target.operator, Arrival { through, step: 0 });
    let luggage = target.patience.persist(async || Ok(operator.pack_slots().await?)).await?;
    // Unless an earlier run has sent and dropped them, a file of that name is of a step-down that was abandoned.
    if last_arrival(target).await? < Some(departure) {
        let time = target.patience.persist(async || Ok(operator.share_time(0).await?)).await?;
        archive.replace_sealed(&file_of(term), &Parcel { luggage, time }).await?;
    }
    unpack(target, Luggage::default(), departure).await
}

/// Of the term that has ended in a handover.
pub(crate) async fn fetch(archive: &Archive, term: u64) -> Result<Parcel, Error> {
    archive.get_sealed(&file_of(term)).await?.ok_or_else(|| Error::Missing(file_of(term)))
}

/// For the site whose term begins, after a handover.
pub(crate) async fn receive(
    target: &Target,
    archive: &Archive,
    term: u64,
    through: Timestamp,
) -> Result<(), Error> {
    // Another run may have opened the site, and deleted the file.
    let Parcel { luggage, time } =
        archive.get_sealed(&file_of(term - 1)).await?.unwrap_or_default();
    let sharing = async || Ok(target.operator.share_time(time + 1).await?);
    target.patience.persist(sharing).await?;
    unpack(target, luggage, Arrival { through, step: 1 }).await
}

/// Where the series stood when the slots last came or went.
pub(crate) async fn last_moved(target: &Target) -> Result<Option<Timestamp>, Error> {
    Ok(last_arrival(target).await?.map(|it| it.through))
}

async fn last_arrival(target: &Target) -> Result<Option<Arrival>, Error> {
    let row = FeedKey::Arrival.of(&[]);
    let stored = target.read(row.tree, KeyRange::only(row.key)).await?;
    stored.iter().next().map(|it| Arrival::from_row(it.1).map_err(Error::of_catalog)).transpose()
}

/// For a site that has received them, and then lost its term to another.
pub(crate) async fn discard(target: &Target, through: Timestamp) -> Result<(), Error> {
    unpack(target, Luggage::default(), Arrival { through, step: 2 }).await
}

/// The file has rows, which must not outlast `--keep`.
pub(crate) async fn forget(archive: &Archive, term: u64) {
    if let Some(last) = term.checked_sub(1) {
        archive.delete_notice(&file_of(last)).await.ok();
    }
}

async fn unpack(target: &Target, luggage: Luggage, arrival: Arrival) -> Result<(), Error> {
    let luggage = Arc::new(luggage);
    target
        .patience
        .persist(async || Ok(target.operator.unpack_slots(luggage.clone(), arrival).await?))
        .await
}
