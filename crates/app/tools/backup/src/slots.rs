//! Taking the replication slots along in a switchover. They travel in one file, which is stored before the handover.

use std::sync::Arc;

use tidepool_base::Timestamp;
use tidepool_server::{Arrival, Luggage};

use crate::Error;
use crate::archive::Archive;
use crate::target::Target;

/// The new site takes them in one commit.
pub(crate) const MOST_BYTES: u64 = 96 << 20;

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
    let luggage = target.patience.persist(async || Ok(target.operator.pack_slots().await?)).await?;
    archive.create_sealed(&file_of(term), &luggage).await?;
    unpack(target, Luggage::default(), Arrival { through, step: 0 }).await
}

/// For the site whose term begins, after a handover.
pub(crate) async fn receive(
    target: &Target,
    archive: &Archive,
    term: u64,
    through: Timestamp,
) -> Result<(), Error> {
    let luggage = archive.get_sealed(&file_of(term - 1)).await?;
    unpack(target, luggage.unwrap_or_default(), Arrival { through, step: 1 }).await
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
