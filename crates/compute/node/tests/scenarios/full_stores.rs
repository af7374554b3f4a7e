//! While the stores are full, reads and recoveries go on, and so does what frees space.

use std::time::Duration;

use bytes::Bytes;
use tidepool_base::control::{ControlEvent, Member, View};
use tidepool_base::storage::Urgency;
use tidepool_base::{Change, ClusterId, Epoch, Incarnation, Moment, Row, TreeId};
use tidepool_node::{Notice, Report, Shard, ShardConfig, Switch};
use tidepool_protocol::{EngineError, Reply, Request, RowKey, TableLock, TableLockMode, Write};
use tidepool_store_client::StoreMap;
use tidepool_store_client::map::Placement;
use tidepool_store_client::protocol::{self, Call, Outcome, PageCopy, Response};

use crate::cluster::{Cluster, LEASE, NoPrograms, commit, delete, key, put};

const ROWS: u32 = 6000;

#[test]
fn a_replay_does_not_wait_for_splits() {
    let mut cluster = Cluster::start(2, |config| config.cache.page_bytes = 128);
    cluster.least_urgency = Urgency::Awaited;
    cluster.commit(1, (0..ROWS).map(|number| put(number, 1)));
    cluster.stores_are_full = true;
    cluster.replace(&[1, 2], [3, 4]);
    assert_eq!(cluster.scan(3).len(), ROWS as usize);
    assert!(cluster.page_writes.is_empty());
}

#[test]
fn a_page_that_is_written_before_its_use_can_be_read() {
    let mut cluster = Cluster::start(2, |config| config.cache.page_bytes = 128);
    cluster.commit(1, (0..300).map(|number| put(number, 1)));
    cluster.rest();
    // It keeps the emptied leaves from being retired.
    let reader = cluster.begin(1);
    cluster.snapshot(reader);
    cluster.commit(1, (0..290).map(delete));
    cluster.rest();

    (cluster.stores_are_full, cluster.least_urgency) = (true, Urgency::Awaited);
    cluster.page_writes.clear();
    cluster.replace(&[1, 2], [3, 4]);
    assert_eq!(cluster.scan(3).len(), 10);
    assert!(!cluster.page_writes.is_empty());
}

#[test]
fn the_last_few_changes_are_saved_so_that_the_logs_can_go() {
    let mut cluster = Cluster::start(2, |_| {});
    cluster.commit(1, [put(1, 1)]);
    (cluster.stores_are_full, cluster.least_urgency) = (true, Urgency::FreesLogs);
    cluster.rest();
    assert_eq!(cluster.count(|it| it.untrimmed_log_bytes), 0);
}

#[test]
fn only_a_drop_commits() {
    let mut cluster = Cluster::start(1, |_| {});
    cluster.stores_are_full = true;
    cluster.step();
    let row = RowKey { tree: TreeId::GARBAGE, ..key(1) };
    let drop = Write { row, change: Change::Put(Row::new()), ..put(1, 1) };
    let data = Write { row: RowKey { tree: TreeId::FIRST_UNRESERVED, ..key(1) }, ..put(1, 1) };
    for (writes, answer) in [
        (vec![data.clone()], Err(EngineError::DiskFull)),
        (vec![put(1, 1)], Err(EngineError::DiskFull)),
        (vec![drop.clone(), data], Err(EngineError::DiskFull)),
        (vec![put(1, 1), drop], Ok(Reply::Committed)),
    ] {
        let transaction = cluster.begin(1);
        let (table_lock, mode) = (TableLock { space: 0, id: 7 }, TableLockMode::Exclusive);
        cluster.ask(transaction, Request::TableLock { table_lock, mode, wait: true }).unwrap();
        assert_eq!(cluster.ask(transaction, commit(writes)), answer);
        cluster.end(transaction);
    }
}

/// What a store says that has no pages, and turns out to be full when it is first sent data.
fn reply_to(frame: &[u8]) -> Bytes {
    let Call { number, requests, .. } = protocol::decode(frame).unwrap();
    let is_read = |(_, request): &(_, _)| matches!(request, protocol::Request::ReadPage { .. });
    let is_full = requests.iter().any(|it| !is_read(it)) || requests.is_empty() && number > 0;
    let reads = requests.into_iter().filter(is_read);
    let outcome = Outcome::Served {
        slice_count: 1,
        seats: [(0, [2, 0, 0])].into(),
        is_full,
        room: None,
        responses: reads.map(|(ticket, _)| (ticket, Response::Page(PageCopy::Absent))).collect(),
    };
    let map = StoreMap {
        cluster: Some(ClusterId(1)),
        version: 1,
        stores: vec![Default::default()],
        section_mask: 0,
        page_groups: 1,
        slices: std::array::repeat(vec![Placement::founded_on([tidepool_base::StoreId(0)])]),
    };
    let (map, progress) = (protocol::MapNews::of(&map.into(), 0), Default::default());
    protocol::encode(&protocol::Reply { number, oldest_owed: number, map, progress, outcome }, 0)
}

#[test]
fn a_shard_whose_commit_finds_no_space_makes_way_for_one_that_can_read() {
    let storage = tidepool_store_client::Config::default();
    let config = ShardConfig { node: Default::default(), storage };
    let (mut shard, mut now) = (
        Shard::new(config, 0, Switch::new(1).into(), Box::new(|| Box::new(NoPrograms))),
        Moment::ZERO,
    );
    let members = vec![Member { incarnation: Incarnation(1), ..Member::default() }];
    let view = View { epoch: Epoch(1), era: Epoch(1), members, former: Vec::new() };
    shard.handle_notice(now, Notice::Joined(Incarnation(1)));
    shard.handle_notice(now, Notice::Control(ControlEvent::View(view)));
    shard.handle_notice(now, Notice::Control(ControlEvent::Lease { until: now + LEASE }));
    let transaction = shard.begin(now).unwrap();
    shard.submit(now, transaction, commit([put(1, 1)]));
    for _ in 0..3000 {
        now += Duration::from_millis(5);
        shard.handle_tick(now);
        while let Some((route, frame)) = shard.poll_storage_frame() {
            shard.handle_storage_frame(now, route, &reply_to(&frame));
        }
    }
    assert!(matches!(
        shard.take_reply(now, transaction),
        Some(Err(EngineError::OutcomeUnknown(_)))
    ));
    assert!(std::iter::from_fn(|| shard.poll_report()).any(|it| matches!(it, Report::OutOfSpace)));
}
