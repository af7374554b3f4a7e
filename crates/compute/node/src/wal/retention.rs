//! Keeping the logs, and the rows' old versions, for the change feed.
//!
//! **Invariant:** while the feed's stored state says that it has every commit through P, no log is trimmed and no page is
//! pruned beyond P.
//!
//! In each epoch one shard, the *scribe*, lowers its reports to a *floor*. Its driver reads the stored state and raises the
//! floor. A shard that has been told nothing keeps everything, so the invariant outlasts any failure, and a full stop too.
//! Where there is no feed the floor rises by itself, until the schema version does, as it does when a feed is started.
//!
//! The spool of backups has a second floor of the same kind. That keeps no versions, and no commit waits for it: logs that fill up
//! are shelved, and its driver must give way before the shelves are full.

use tidepool_base::control::View;
use tidepool_base::{Incarnation, Timestamp, planted};
use tidepool_protocol::SchemaVersion;

use crate::transport::message::Round;

/// When the driver began to read the feed's state.
#[derive(Clone, Copy, Debug)]
pub struct FeedInquiry {
    pub(crate) shard: Incarnation,
    pub(crate) schema_version: SchemaVersion,
    pub(crate) issued: Timestamp,
    /// For how many rounds in a row some log has been nearly full, only because the floor stands still.
    pub obstructed_rounds: u32,
}

#[derive(Default)]
pub struct Retention {
    floor: Timestamp,
    /// There is no feed for as long as this is the version.
    idle_version: Option<SchemaVersion>,
    obstructed_rounds: u32,
}

/// What the spool's floor does to the logs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Pressure {
    #[default]
    None,
    /// Some log is long, so a load will soon have to wait.
    Rising,
    /// Entries above it leave memory, and only the stores keep them.
    Shelving,
    Overflowing,
}

impl Pressure {
    pub fn of(floor: Timestamp, saved_through: Timestamp, round: &Round) -> Pressure {
        match floor < saved_through {
            true if round.some_shelf_is_full => Pressure::Overflowing,
            true => Pressure::Shelving,
            false if round.some_log_is_full => Pressure::Shelving,
            false if round.is_hurried => Pressure::Rising,
            false => Pressure::None,
        }
    }
}

/// The oldest node has enough to do, and the newest may be one that comes and goes.
pub fn scribe(view: &View) -> Option<Incarnation> {
    let staying = view.members.iter().filter(|member| member.is_staying()).take(2).last();
    staying.or(view.members.first()).map(|member| member.incarnation)
}

impl Retention {
    /// For the scribe's report.
    pub fn limit(&mut self, schema_version: SchemaVersion, round: &Round) -> Timestamp {
        if self.idle_version == Some(schema_version) {
            self.floor = self.floor.max(round.issued);
            return Timestamp::MAX;
        }
        if planted!(feed_scribe_holds_only_when_told) && self.floor == Timestamp::ZERO {
            return Timestamp::MAX;
        }
        let obstructs = round.some_log_is_full && round.marks.saved_through >= self.floor;
        self.obstructed_rounds = if obstructs { self.obstructed_rounds + 1 } else { 0 };
        self.floor
    }

    /// `None` if it is known that there is no feed.
    pub fn inquire(
        &self,
        shard: Incarnation,
        schema_version: SchemaVersion,
        issued: Timestamp,
    ) -> Option<FeedInquiry> {
        let inquiry = FeedInquiry {
            shard,
            schema_version,
            issued,
            obstructed_rounds: self.obstructed_rounds,
        };
        (self.idle_version != Some(schema_version)).then_some(inquiry)
    }

    /// A feed that the inquiry has missed starts above every timestamp that was issued before it.
    pub fn learn(&mut self, inquiry: FeedInquiry, needed_after: Option<Timestamp>) {
        let floor = needed_after.unwrap_or(inquiry.issued);
        if floor > self.floor {
            (self.floor, self.obstructed_rounds) = (floor, 0);
        }
        self.idle_version = needed_after.is_none().then_some(inquiry.schema_version);
    }
}
