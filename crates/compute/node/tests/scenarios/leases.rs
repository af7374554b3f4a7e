//! A node without its lease may have been evicted, and can't know.

use std::time::Duration;

use tidepool_base::control::{ControlEvent, Member, View};
use tidepool_base::switches::Planted;
use tidepool_base::{Epoch, Incarnation, Moment, TreeId};
use tidepool_membership::timing;
use tidepool_node::{Notice, Shard, ShardConfig, Switch};
use tidepool_protocol::{EngineError, LockMode, Reply, Request, RowKey, WaitPolicy};

use crate::cluster::{Cluster, LEASE, NoPrograms, commit, key, put};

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

/// Such a node may never be evicted, and a silent client takes the lock for its own until its session ends.
#[test]
fn a_node_that_gives_up_keeps_a_sessions_advisory_lock() {
    let is_taken_by_a_rival = || {
        let mut cluster = Cluster::start(2, |it| it.patience = Duration::from_millis(200));
        let lock = |wait| Request::Lock {
            rows: vec![RowKey { tree: TreeId::ADVISORY_LOCKS, ..key(0) }],
            mode: LockMode::ForUpdate,
            wait,
        };
        let [session, holder, writer] = [2; 3].map(|node| cluster.begin(node));
        assert_eq!(cluster.ask(holder, Request::Accompany(session)), Ok(Reply::Accompanied));
        assert!(cluster.ask(holder, lock(WaitPolicy::Wait)).is_ok());
        cluster.stalled_logs.push(2);
        assert!(cluster.ask(writer, commit([put(0, 1)])).is_err());
        cluster.rest();
        let rival = cluster.begin(1);
        match cluster.ask(rival, lock(WaitPolicy::Fail)) {
            Err(EngineError::WouldWait) => false,
            answer => answer.map(|_| true).expect("the first node serves"),
        }
    };
    assert!(!is_taken_by_a_rival());
    let _bug = Planted::new("sql_stall_frees_advisory_lock");
    assert!(is_taken_by_a_rival());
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
