//! A node without its lease may have been evicted, and can't know.

use std::time::Duration;

use tidepool_base::control::{ControlEvent, Member, View};
use tidepool_base::{Epoch, Incarnation, Moment};
use tidepool_membership::timing;
use tidepool_node::{Notice, Shard, ShardConfig, Switch};
use tidepool_protocol::{EngineError, Reply};

use crate::cluster::{Cluster, LEASE, NoPrograms, commit, put};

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

#[test]
fn after_its_clock_has_stood_still_a_shard_trusts_only_a_later_renewal() {
    let config = ShardConfig { node: Default::default(), storage: Default::default() };
    let mut shard = Shard::new(config, 0, Switch::new(1).into(), Box::new(|| Box::new(NoPrograms)));
    let at = |millis| Moment::ZERO + Duration::from_millis(millis);
    let renewal = |sent| Notice::Control(ControlEvent::Lease { until: at(sent) + timing::LEASE });
    let members = vec![Member { incarnation: Incarnation(1), ..Member::default() }];
    let view = View { epoch: Epoch(1), era: Epoch(1), members, former: Vec::new() };
    shard.handle_notice(at(0), Notice::Joined(Incarnation(1)));
    shard.handle_notice(at(0), Notice::Control(ControlEvent::View(view)));
    shard.handle_notice(at(1), renewal(0));
    assert_eq!(shard.vouch(at(40), None), Ok(()));

    shard.handle_lost_time(at(41));
    assert_eq!(shard.vouch(at(41), None), Err(EngineError::LEASE_LAPSED));
    shard.handle_notice(at(42), renewal(40));
    assert_eq!(shard.vouch(at(42), None), Err(EngineError::LEASE_LAPSED));
    shard.handle_notice(at(81), renewal(80));
    assert_eq!(shard.vouch(at(81), None), Ok(()));
}
