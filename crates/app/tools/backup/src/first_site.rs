//! Seeing from the archive whether a promotion would leave commits behind at a first site that is still up.

use std::time::Duration;

use futures_util::future::try_join_all;
use tidepool_base::TreeId;
use tokio::time::{Instant, sleep};

use crate::Error;
use crate::archive::{Archive, Series};
use crate::survey::{self, Survey};

const POLL: Duration = Duration::from_millis(100);
/// As a promotion begins, so many may still come with what was committed before it.
const SEGMENTS_UNDER_WAY: u64 = 2;
const SEGMENTS_WATCHED: u64 = 2;
/// After this long without a segment, a series is taken to have ended.
const SILENCE: Duration = Duration::from_secs(2);

/// Watches every series of the cluster, since the one that has gone furthest so far may be the one that has ended.
pub(crate) async fn expect_nothing_left_behind(
    archive: &Archive,
    own: &Series,
) -> Result<(), Error> {
    let mut surveys = survey::all(archive).await?;
    surveys.retain(|it| it.series.name == own.name || it.may_continue(own));
    let growths = try_join_all(surveys.iter().map(grows)).await?;
    let growing = Vec::from_iter(surveys.iter().zip(growths).filter(|it| it.1).map(|it| it.0));
    match growing.first() {
        Some(new) if !growing.iter().any(|it| it.is_complete()) => {
            Err(Error::BackupUnderWay(new.series.name.clone()))
        }
        _ => Ok(()),
    }
}

/// Fails if writes to tables keep reaching it. A first site that is up but idle sends segments without any.
async fn grows(Survey { series, end, .. }: &Survey) -> Result<bool, Error> {
    let last = match series.last_segment(end.as_ref().map_or(0, |it| it.0)).await {
        Err(error) if error.is_of_one_file() => None,
        last => last?,
    };
    let Some(last) = last else { return Ok(false) };
    for count in 1..=SEGMENTS_UNDER_WAY + SEGMENTS_WATCHED {
        let since = Instant::now();
        let writes = loop {
            match series.segment(last + count).await {
                Err(Error::Missing(_)) if since.elapsed() < SILENCE => sleep(POLL).await,
                // Catching up has better words for whatever is wrong with a file.
                Err(Error::Missing(_) | Error::Unreadable { .. }) => return Ok(false),
                Err(error) if error.is_of_one_file() => break Vec::new(),
                segment => break segment?.writes,
            }
        };
        let is_of_client = |tree| tree >= TreeId::FIRST_UNRESERVED || tree == TreeId::PREPARED;
        if count > SEGMENTS_UNDER_WAY && writes.iter().any(|it| is_of_client(it.1.tree)) {
            return Err(Error::FirstSiteInUse);
        }
    }
    Ok(true)
}
