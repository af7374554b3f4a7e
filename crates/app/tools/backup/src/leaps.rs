//! Whether a cluster has accepted a loss since some epoch. Its logs may then lack what its pages have.
//!
//! `accept-loss` makes the epochs *leap*, and leaves a random name for that in the control plane. Restarts add epochs too, but no name.
//! So a backup notes each name in the cluster, with an epoch that came after it.

use std::time::Duration;

use tidepool_base::Epoch;
use tidepool_server::ServerError;

use crate::Error;
use crate::target::Target;

const NOTED_KEY: &[u8] = b"last leap";
const PATIENCE: Duration = Duration::from_secs(3);
/// Half of a leap. It tells when one was that no backup has noted.
const LEAST_LEAP: u32 = 2048;

pub(crate) async fn is_any_between(
    source: &Target,
    start: Epoch,
    present: Epoch,
) -> Result<bool, Error> {
    let (name, epoch) = source.operator.last_leap().await?;
    if epoch < present {
        return Err(ServerError::Refused("the stores have yet to hear of this epoch".into()).into());
    }
    let Some(name) = name else { return Ok(false) };
    match source.load::<(u64, Epoch)>(NOTED_KEY).await? {
        Some((noted, after)) if noted == name && after <= start => return Ok(false),
        Some((noted, _)) if noted == name => {}
        // Full stores take no note, and the backup must go on.
        _ => {
            _ = tokio::time::timeout(PATIENCE, source.store(NOTED_KEY, Some(&(name, epoch)))).await
        }
    }
    Ok(present.0 >= start.0 + LEAST_LEAP)
}
