//! Which series a cluster keeps commits for. One that it has stopped keeping them for can't go on.

use std::collections::BTreeSet;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidepool_base::{Incarnation, Timestamp};
use tidepool_server::{Operator, ServerError};
use tokio::time::Instant;

use crate::archive::Origin;

const CENSUS_INTERVAL: Duration = Duration::from_secs(5);

/// Names a series' cursor.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct SeriesTag(pub u32);

/// What the cluster has committed for a segment before that was stored.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Pledge {
    /// Its series' tag, and random bits.
    pub token: u64,
    /// Earlier releases named the nodes that held the logs.
    witnesses: Vec<(Incarnation, u64)>,
}

impl Pledge {
    pub fn new(SeriesTag(tag): SeriesTag) -> Pledge {
        let token = u64::from(tag) << u32::BITS | u64::from(rand::random::<u32>());
        Pledge { token, witnesses: Vec::new() }
    }

    pub fn tag(&self) -> u32 {
        (self.token >> u32::BITS) as u32
    }
}

/// The series that had a cursor at some time after a snapshot.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Census {
    pub after: Timestamp,
    pub holding: BTreeSet<SeriesTag>,
}

impl Census {
    /// The last, unless it is old.
    pub async fn refresh(
        last: &mut Option<(Instant, Census)>,
        operator: &Operator,
    ) -> Result<Census, ServerError> {
        match last {
            Some((taken, census)) if taken.elapsed() < CENSUS_INTERVAL => Ok(census.clone()),
            _ => Ok(last.insert((Instant::now(), Census::take(operator).await?)).1.clone()),
        }
    }

    async fn take(operator: &Operator) -> Result<Census, ServerError> {
        let after = operator.snapshot().await?;
        let holding = operator.spool().await?.unbroken().map(|it| SeriesTag(it.0)).collect();
        Ok(Census { after, holding })
    }

    pub fn is_after_the_end_of(&self, series: Origin) -> bool {
        series.start <= self.after && series.tag.is_none_or(|tag| !self.holding.contains(&tag))
    }
}
