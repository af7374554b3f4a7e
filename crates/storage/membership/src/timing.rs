//! The control plane's durations, together, because each is chosen against the others.

use std::time::Duration;

/// How long a node may serve after *sending* a renewal that was granted.
pub const LEASE: Duration = Duration::from_millis(1200);

/// How long after a renewal *arrived* its lease is surely over. The margin lets the node's clock
/// run 8% slower than the leader's.
pub const LEASE_WAIT: Duration = Duration::from_millis(1310);

/// A lease outlasts a dozen renewals, so it also outlasts the election of a new leader.
pub const RENEWAL_INTERVAL: Duration = Duration::from_millis(100);

/// Nodes that died together sent their last renewals this far apart at most. An eviction waits
/// for those that are about to expire too, so that one recovery serves them all.
pub const EXPIRY_SPREAD: Duration = Duration::from_millis(130);

/// How long a complaint must be kept up before it costs anyone their membership.
pub const COMPLAINT_STANDING: Duration = Duration::from_millis(300);

/// How long a complaint counts after it was last made.
pub const COMPLAINT_LIFE: Duration = Duration::from_millis(1200);

/// How long a node may go on without the stores' logs or pages while another node has them.
pub const LOSS_STANDING: Duration = Duration::from_millis(500);

/// The same after an outage for all, which ends for some nodes sooner than for others.
pub const LOSS_STANDING_AFTER_OUTAGE: Duration = Duration::from_secs(2);
