//! A node without its lease may have been evicted, and can't know.

use std::time::Duration;

use tidepool_base::control::ControlEvent;
use tidepool_protocol::Reply;

use crate::cluster::{Cluster, LEASE, commit, put};

#[test]
fn a_commit_waits_for_a_lease_that_is_renewed_late() {
    let mut cluster = Cluster::start(1, |_| {});
    let transaction = cluster.begin(1);
    cluster.now += LEASE;
    cluster.submit(transaction, commit([put(0, 1)]));
    (0..100).for_each(|_| cluster.step());
    assert_eq!(cluster.count(|it| it.log_appends), 0);

    let (now, until) = (cluster.now, cluster.now + Duration::from_secs(1));
    cluster.node(1).handle_control(now, ControlEvent::Lease { until });
    assert_eq!(cluster.answer(transaction), Ok(Reply::Committed));
}
