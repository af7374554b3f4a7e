//! Keeping watch on the slots by which a PostgreSQL follows. One that has stopped must not be found on the day of the return.

use std::rc::Rc;
use std::time::Instant;

use tidepool_catalog::{Errand, names_of_roles, standby_mark};
use tidepool_feed::Standing;
use tidepool_txn::{Engine, SchemaVersion};
use tidepool_types::Result;

/// `tidepool import --way-back` begins its slots' names with this.
const PREFIX: &str = "tidepool_way_back";
/// Of the role with which it only tries the route.
const TRIAL: &str = "tidepool_way_back_trial_";
/// An hour of looks. A longer lag is then overstated while it shrinks.
const MOST_LENGTHS: usize = 3600;

/// What the last look found. Only the scribe looks.
#[derive(Default)]
pub(super) struct WaysBack {
    pub stopped: u64,
    /// The lengths of the stream that the hindmost has yet to confirm, and when each was first seen.
    unconfirmed: Vec<(u64, Instant)>,
}

/// Each way back has a role with its slot's name. Unlike the slot, that outlasts a failover.
#[derive(Default)]
pub(super) struct Subscribers {
    names: Vec<String>,
    version: Option<SchemaVersion>,
}

impl Subscribers {
    /// The slots that this site should have. A standby has none.
    pub async fn slots(&mut self, engine: &Rc<dyn Engine>) -> Result<&[String]> {
        let version = Some(engine.schema_version());
        if self.version != version {
            self.names = names_of_roles(&Errand::begin(engine)?).await?;
            self.names.retain(|it| it.starts_with(PREFIX) && !it.starts_with(TRIAL));
            self.version = version;
        }
        let has_none = self.names.is_empty()
            || Errand::begin(engine)?.read(standby_mark(), None).await?.is_some();
        Ok(if has_none { &[] } else { &self.names })
    }
}

impl WaysBack {
    pub fn learn(&mut self, mut slots: Vec<Standing>, expected: &[String]) {
        slots.retain(|it| it.name.starts_with(PREFIX));
        let missing = expected.iter().filter(|&name| slots.iter().all(|it| it.name != *name));
        self.stopped = (missing.count() + slots.iter().filter(|it| !it.is_read).count()) as u64;
        let behind = slots.iter().filter(|it| it.confirmed < it.length);
        let Some(hindmost) = behind.min_by_key(|it| it.confirmed) else {
            return self.unconfirmed.clear();
        };
        self.unconfirmed.retain(|it| it.0 > hindmost.confirmed);
        match self.unconfirmed.get_mut(MOST_LENGTHS - 1) {
            Some(last) => last.0 = hindmost.length,
            None => self.unconfirmed.push((hindmost.length, Instant::now())),
        }
    }

    pub fn lag_seconds(&self) -> u64 {
        self.unconfirmed.first().map_or(0, |it| it.1.elapsed().as_secs())
    }
}
