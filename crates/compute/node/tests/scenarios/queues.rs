//! SKIP LOCKED finds the head of a queue at once, and never passes over a row.

use tidepool_base::switches::Planted;
use tidepool_base::{Change, KeyRange, TransactionId, TreeId};
use tidepool_cache::Placement;
use tidepool_protocol::{LockMode, Premise, Reply, Request, RowKey, WaitPolicy, Write};

use crate::cluster::{Cluster, TREE, commit, delete, key, lock, put, value_of};

/// Jobs 0 to 199 lay on about twenty leaves. Those from 190 on are left, and node 1 knows it.
fn drained_queue() -> Cluster {
    let mut cluster = Cluster::start(3, |config| config.cache.page_bytes = 256);
    cluster.commit(1, (0..200).map(|number| put(number, number.into())));
    cluster.rest();
    cluster.commit(1, (0..190).map(delete));
    (0..10).for_each(|_| cluster.step());
    assert_eq!(peek(&mut cluster), 190);
    cluster
}

fn take(cluster: &mut Cluster) -> (TransactionId, i64) {
    take_on(cluster, 1)
}

fn take_on(cluster: &mut Cluster, node: u32) -> (TransactionId, i64) {
    let (worker, range, mode) = (cluster.begin(node), KeyRange::default(), LockMode::Delete);
    let answer = cluster.ask(
        worker,
        Request::LockFirst {
            tree: TREE,
            range,
            mode,
            count: 1,
            pick: tidepool_protocol::Pick::Any,
            snapshot: tidepool_base::Timestamp::MAX,
        },
    );
    let Ok(Reply::Taken(tidepool_protocol::Taken { rows, .. })) = answer else {
        panic!("{answer:?} to a taker")
    };
    (worker, value_of(rows.iter().next().expect("there is a job").1))
}

/// Takes the first job, and rolls back.
fn peek(cluster: &mut Cluster) -> i64 {
    let (worker, job) = take(cluster);
    cluster.end(worker);
    (0..10).for_each(|_| cluster.step());
    job
}

#[test]
fn a_job_that_is_given_back_is_the_next_to_be_taken() {
    let mut cluster = drained_queue();
    let [(first, _), (_, second)] = [take(&mut cluster), take(&mut cluster)];
    assert_eq!(second, 191);
    cluster.end(first);
    assert_eq!(peek(&mut cluster), 190);
}

#[test]
fn the_head_is_one_round_trip_away_after_the_empty_leaves_have_retired() {
    let mut cluster = drained_queue();
    cluster.rest();
    assert!(cluster.count(|it| it.cache.leaves_retired) > 10);
    let (before, detours) = (cluster.steps, cluster.count(|it| it.cache.detours));
    assert_eq!(take(&mut cluster).1, 190);
    assert!(cluster.steps - before <= 2);
    assert_eq!(cluster.count(|it| it.cache.detours), detours);
}

#[test]
fn a_job_that_is_inserted_behind_the_head_is_found_at_any_step_of_the_retirements() {
    for steps in (0..400).step_by(7) {
        let mut cluster = drained_queue();
        (0..steps).for_each(|_| cluster.step());
        cluster.commit(2, [put(100, 100)]);
        assert_eq!(peek(&mut cluster), 100, "after {steps} steps");
    }
}

#[test]
fn an_acknowledged_update_is_not_passed_over_because_its_lock_was_taken_again() {
    let mut cluster = Cluster::start(4, |_| {});
    cluster.commit(1, [put(0, 0), put(1, 1)]);
    let writer = cluster.begin(2);
    cluster.ask(writer, lock(0, LockMode::Update, WaitPolicy::Wait)).unwrap();
    cluster.replace(&[3], []);
    let owner = cluster.owner_of_first_leaf();
    assert_ne!(owner, 2);
    assert_eq!(cluster.scan(owner), [0, 1]);

    // Its install is still on its way when the worker's request arrives.
    let update = Write { claim: Premise::Held, ..put(0, 7) };
    assert_eq!(cluster.ask(writer, commit([update])), Ok(Reply::Committed));
    assert_eq!(take_on(&mut cluster, owner).1, 7);
}

#[test]
fn a_job_is_not_passed_while_the_release_of_an_ended_holder_is_on_its_way() {
    let take = |mode| Request::LockFirst {
        tree: TREE,
        range: KeyRange::default(),
        mode,
        count: 1,
        pick: tidepool_protocol::Pick::Any,
        snapshot: tidepool_base::Timestamp::MAX,
    };
    let own_up = Request::TryAcquire(vec![(key(0), LockMode::ForUpdate, Premise::Any)]);
    for requests in [
        vec![lock(0, LockMode::Share, WaitPolicy::Wait)],
        vec![lock(0, LockMode::Delete, WaitPolicy::Wait)],
        vec![take(LockMode::Delete), own_up],
    ] {
        let mut cluster = Cluster::start(2, |it| it.cache.placement = Placement::Operations);
        cluster.commit(2, [put(0, 0), put(1, 1)]);
        cluster.rest();
        let owner = cluster.owner_of_first_leaf();
        let holder = cluster.begin(3 - owner);
        requests.into_iter().for_each(|request| drop(cluster.ask(holder, request).unwrap()));
        cluster.slow_link = Some((3 - owner, owner));
        cluster.end(holder);
        let taker = cluster.begin(owner);
        cluster.submit(taker, take(LockMode::ForUpdate));
        (0..20).for_each(|_| cluster.step());
        cluster.slow_link = None;
        let Ok(Reply::Taken(tidepool_protocol::Taken { rows, .. })) = cluster.answer(taker) else {
            panic!("no job")
        };
        assert_eq!(value_of(rows.iter().next().unwrap().1), 0);
    }
}

#[test]
fn whoever_gets_a_row_of_a_taker_that_has_not_committed_finds_its_job_free() {
    let take = || {
        let (range, mode) = (KeyRange::default(), LockMode::ForUpdate);
        Request::LockFirst {
            tree: TREE,
            range,
            mode,
            count: 1,
            pick: tidepool_protocol::Pick::Any,
            snapshot: tidepool_base::Timestamp::MAX,
        }
    };
    let refused = commit([Write { claim: Premise::Absent, ..put(1, 9) }]);
    let passes_job = |last_request: &Option<Request>| {
        let last_request = last_request.clone();
        let mut cluster = Cluster::start(2, |it| it.cache.placement = Placement::Operations);
        cluster.spreads_homes = true;
        cluster.replace(&[], []);
        cluster.commit(2, [put(0, 0), put(1, 1)]);
        cluster.rest();
        let owner = cluster.owner_of_first_leaf();
        // The taker must not need the slow link for its route.
        assert_eq!(cluster.scan(owner), [0, 1]);
        let worker = cluster.begin(3 - owner);
        let lock_on = |tree| Request::Lock {
            rows: vec![RowKey { tree: TreeId(tree), ..key(0) }],
            mode: LockMode::Update,
            wait: WaitPolicy::Wait,
        };
        // Some of these are on the worker's own node, which the slow link does not delay.
        let trees = TREE.0 + 1..TREE.0 + 9;
        cluster.ask(worker, take()).unwrap();
        trees.clone().for_each(|tree| drop(cluster.ask(worker, lock_on(tree)).unwrap()));
        let heirs = Vec::from_iter(trees.map(|tree| {
            let heir = cluster.begin(3 - owner);
            cluster.submit(heir, lock_on(tree));
            heir
        }));
        (0..20).for_each(|_| cluster.step());

        let is_commit = matches!(last_request, Some(Request::Commit(_)));
        match last_request {
            Some(request) => cluster.submit(worker, request),
            None => cluster.end(worker),
        }
        if is_commit {
            assert_eq!(cluster.answer(worker), Ok(Reply::Refused));
        }
        cluster.slow_link = Some((3 - owner, owner));
        (0..20).for_each(|_| cluster.step());
        let waits = |it: &TransactionId| cluster.node(3 - owner).lock_wait(*it).is_some();
        let is_over = !heirs.iter().all(waits);
        let taker = cluster.begin(owner);
        cluster.submit(taker, take());
        (0..20).for_each(|_| cluster.step());
        cluster.slow_link = None;
        let Ok(Reply::Taken(tidepool_protocol::Taken { rows, .. })) = cluster.answer(taker) else {
            panic!("no job")
        };
        heirs.into_iter().for_each(|heir| drop(cluster.answer(heir).unwrap()));
        is_over && value_of(rows.iter().next().unwrap().1) != 0
    };
    let endings = [None, Some(Request::LetGo), Some(refused)];
    assert!(!endings.iter().any(passes_job));
    let _bug = Planted::new("failed_taker_lets_go_at_once");
    assert_eq!(endings.each_ref().map(passes_job), [true; 3]);
}

#[test]
fn a_taker_asks_nothing_of_one_that_has_taken_a_job_and_deleted_it() {
    let mut cluster = Cluster::start(2, |it| it.cache.placement = Placement::Operations);
    cluster.commit(2, [put(0, 0), put(1, 1)]);
    cluster.rest();
    let owner = cluster.owner_of_first_leaf();
    let (worker, range, mode) =
        (cluster.begin(3 - owner), KeyRange::default(), LockMode::ForUpdate);
    cluster
        .ask(
            worker,
            Request::LockFirst {
                tree: TREE,
                range,
                mode,
                count: 1,
                pick: tidepool_protocol::Pick::Any,
                snapshot: tidepool_base::Timestamp::MAX,
            },
        )
        .unwrap();
    cluster.ask(worker, lock(0, LockMode::Delete, WaitPolicy::Wait)).unwrap();
    cluster.deaf = vec![3 - owner];
    assert_eq!(take_on(&mut cluster, owner).1, 1);
}

#[test]
fn a_job_that_was_deleted_and_put_back_is_free_when_its_writer_has_let_go() {
    let mut cluster = Cluster::start(2, |config| config.cache.placement = Placement::Operations);
    cluster.commit(2, [put(1, 1)]);
    cluster.rest();
    let other_node = 3 - cluster.owner_of_first_leaf();
    let writer = cluster.begin(other_node);
    cluster.ask(writer, lock(1, LockMode::Delete, WaitPolicy::Wait)).unwrap();
    let put_back = Write { claim: Premise::Held, ..put(1, 2) };
    assert_eq!(cluster.ask(writer, commit([put_back])), Ok(Reply::Committed));
    assert_eq!(cluster.ask(writer, Request::LetGo), Ok(Reply::Released));
    assert!(!cluster.has_locks());
}

/// Their installs wait for the page to be split.
#[test]
fn so_are_jobs_that_come_back_too_wide_for_their_page() {
    let mut cluster = Cluster::start(2, |config| config.cache.page_bytes = 512);
    cluster.commit(2, (0..10).map(|number| put(number, 1)));
    cluster.rest();
    let writer = cluster.begin(1);
    for number in 0..10 {
        cluster.ask(writer, lock(number, LockMode::Delete, WaitPolicy::Wait)).unwrap();
    }
    let change = Change::Put(vec![0; 40_000].into());
    let put_back =
        |number| Write { claim: Premise::Held, change: change.clone(), ..put(number, 2) };
    assert_eq!(cluster.ask(writer, commit((0..10).map(put_back))), Ok(Reply::Committed));
    assert_eq!(cluster.ask(writer, Request::LetGo), Ok(Reply::Released));
    assert!(!cluster.has_locks());
}

#[test]
fn a_taker_waits_for_its_install_only_if_it_leaves_the_job_there() {
    for leaves_it in [false, true] {
        let mut cluster = drained_queue();
        let (taker, range) = (cluster.begin(1), KeyRange::default());
        let take = Request::LockFirst {
            tree: TREE,
            range,
            mode: LockMode::ForUpdate,
            count: 1,
            pick: tidepool_protocol::Pick::Any,
            snapshot: tidepool_base::Timestamp::MAX,
        };
        let Ok(Reply::Taken(tidepool_protocol::Taken { rows, .. })) = cluster.ask(taker, take)
        else {
            panic!("no job")
        };
        let job = value_of(rows.iter().next().unwrap().1);
        let write = if leaves_it { put(job as u32, job) } else { delete(job as u32) };
        let writes = [Write { claim: Premise::Held, ..write }, put(u32::MAX, 0)];
        assert_eq!(cluster.ask(taker, commit(writes)), Ok(Reply::Committed));
        let before = cluster.steps;
        assert_eq!(cluster.ask(taker, Request::LetGo), Ok(Reply::Released));
        assert_eq!(cluster.steps > before, leaves_it);
        assert_eq!(take_on(&mut cluster, 2).1, job + i64::from(!leaves_it));
    }
}
