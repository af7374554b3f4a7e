//! The control plane's durations, together, because each is chosen against the others.

use std::time::Duration;

use tidepool_base::planted;

/// How long a node may serve after *sending* a renewal that was granted.
pub const LEASE: Duration = Duration::from_millis(1200);

/// How long after a renewal *arrived* its lease is surely over. The margin lets the node's clock
/// run 8% slower than the leader's.
const LEASE_WAIT: Duration = Duration::from_millis(1310);

pub fn lease_wait() -> Duration {
    if planted!(no_margin_for_drift) { LEASE } else { LEASE_WAIT }
}

/// A lease outlasts a dozen renewals, so it also outlasts the election of a new leader.
pub const RENEWAL_INTERVAL: Duration = Duration::from_millis(100);

/// Nodes that died together sent their last renewals this far apart at most. An eviction waits
/// for those that are about to expire too, so that one recovery serves them all.
pub const EXPIRY_SPREAD: Duration = Duration::from_millis(130);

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
