//! The control plane's durations, together, because each is chosen against the others.

use std::time::Duration;

use tidepool_base::planted;

/// How long a node may serve after *sending* a renewal that a quorum of the voters has granted.
pub const LEASE: Duration = Duration::from_millis(250);

/// How long after a renewal *arrived* its lease is surely over. The margin lets the node's clock
/// run 8% slower than the voter's.
const LEASE_WAIT: Duration = Duration::from_millis(275);

pub fn lease_wait() -> Duration {
    if planted!(no_margin_for_drift) { LEASE } else { LEASE_WAIT }
}

/// Just under two ticks of a node's supervisor, so that renewals are at most [`RENEWAL_GAP`] apart.
pub const RENEWAL_INTERVAL: Duration = Duration::from_millis(30);
pub const RENEWAL_GAP: Duration = Duration::from_millis(40);

/// A grant that takes longer leaves too little of its lease for the shards to hear of it, and use it.
pub const LONGEST_ROUND_TRIP: Duration = Duration::from_millis(230);

/// A member that has had no lease to use for this long has lost the stores. With [`LOSS_STANDING`], it is
/// evicted no sooner than its transactions have failed anyway.
pub const LONGEST_LAPSE: Duration = Duration::from_secs(1);

/// A member that has sent no renewal for this long has no say about others.
pub const RENEWAL_LIFE: Duration = Duration::from_millis(250);

/// By default, a shorter silence never costs a node its membership.
pub const TOLERATED_SILENCE: Duration = LEASE;

/// The most that delays on a busy host can make of that.
pub const LONGEST_PATIENCE: Duration = Duration::from_millis(1500);

/// When most members have been silent at once, the others get this long to come back too.
pub const OUTAGE_GRACE: Duration = Duration::from_secs(1);

/// Nodes that died together sent their last renewals this far apart at most. An eviction waits
/// for those that are about to be due too, so that one recovery serves them all.
pub const EXPIRY_SPREAD: Duration = Duration::from_millis(140);

/// After this long, a request to the control plane has been carried out or lost.
pub const REQUEST_LIFE: Duration = Duration::from_millis(1200);

/// How long a complaint must be kept up before it costs anyone their membership.
pub const COMPLAINT_STANDING: Duration = Duration::from_millis(300);

/// How long a complaint counts after it was last made.
pub const COMPLAINT_LIFE: Duration = Duration::from_millis(1200);

/// How long a member's past troubles count against it, when it is one end of a complaint.
pub const TROUBLE_MEMORY: Duration = Duration::from_secs(6);

/// How long nodes must have been kept out by the same members before those give way. It is longer
/// than a probe may take, and than a dead member lasts.
pub const APPEAL_STANDING: Duration = Duration::from_secs(3);

/// How long an appeal counts after it was last made.
pub const APPEAL_LIFE: Duration = Duration::from_millis(500);

/// How long a member that gave way is refused. Its lease may have to be waited out in that time.
pub const HEAD_START: Duration = Duration::from_secs(3);

/// How long a node may go on without the stores' logs or pages while another node has them.
pub const LOSS_STANDING: Duration = Duration::from_millis(500);

/// The same after an outage for all, which ends for some nodes sooner than for others.
pub const LOSS_STANDING_AFTER_OUTAGE: Duration = Duration::from_secs(2);

/// How long what a member has observed counts after it arrived.
pub const REPORT_LIFE: Duration = Duration::from_millis(500);

/// How long a member must hurt the others before it is demoted. One stall shows in the reports for half as long.
pub const SLOW_STANDING: Duration = Duration::from_millis(1000);

/// The same after several such demotions in a row, unless it cripples them.
pub const RESTLESS_STANDING: Duration = Duration::from_secs(8);

/// How long a member must be an outlier, if it is only just one.
pub const MILD_STANDING: Duration = Duration::from_secs(30);

/// In the long run, changes of duty that can wait are this far apart.
pub const CHANGE_INTERVAL_PER_MEMBER: Duration = Duration::from_secs(1);
pub const LONGEST_CHANGE_INTERVAL: Duration = Duration::from_secs(60);

/// How long after the start of an epoch no one's pace is judged.
pub const SETTLING: Duration = Duration::from_millis(500);

/// How long a demoted member must be prompt to get its share back. That doubles each time that it
/// loses its share again within the last of these.
pub const FIRST_DEMOTION: Duration = Duration::from_secs(4);
pub const LONGEST_DEMOTION: Duration = Duration::from_secs(512);
pub const RELAPSE_MEMORY: Duration = Duration::from_secs(600);

/// A node that is evicted again before it has been back for this long is flapping.
pub const STEADY_LIFE: Duration = Duration::from_secs(15);

/// How long it must then apply without a break, and what each further failure adds.
pub const FIRST_PROBATION: Duration = Duration::from_secs(5);
pub const PROBATION_STEP: Duration = Duration::from_secs(1);
pub const LONGEST_PROBATION: Duration = Duration::from_secs(20);

/// A longer gap between two applications is a break.
pub const APPLICATION_GAP: Duration = Duration::from_millis(400);
