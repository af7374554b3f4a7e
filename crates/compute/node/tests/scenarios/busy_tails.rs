//! All nodes insert rising keys. The leaves for them are made before the rows come.

use std::collections::VecDeque;
use std::time::Duration;

use tidepool_base::{Shortcut, Shortcuts, TransactionId};
use tidepool_protocol::Reply;

use crate::cluster::{Cluster, commit, put};

const NODES: u32 = 4;

/// Each node inserts one row in each step. Waits for all, and returns how many steps each commit of the
/// second half took.
pub fn rush(cluster: &mut Cluster, rows: u32) -> Vec<u64> {
    let (mut running, mut waits) = (VecDeque::new(), Vec::new());
    let mut collect = |cluster: &mut Cluster, running: &mut VecDeque<(TransactionId, u64, u32)>| {
        running.retain(|&(transaction, start, number)| {
            let now = cluster.now;
            let Some(answer) = cluster.node(transaction.node.0).take_reply(now, transaction) else {
                return true;
            };
            assert_eq!(answer, Ok(Reply::Committed));
            waits.extend((number > rows / 2).then_some(cluster.steps - start));
            cluster.end(transaction);
            false
        });
    };
    for number in 0..rows {
        let transaction = cluster.begin(1 + number % NODES);
        cluster.submit(transaction, commit([put(number, number.into())]));
        running.push_back((transaction, cluster.steps, number));
        if number % NODES == 0 {
            cluster.step();
        }
        collect(cluster, &mut running);
    }
    cluster.step_until(|cluster| {
        collect(cluster, &mut running);
        running.is_empty()
    });
    waits.sort_unstable();
    waits
}

pub fn start(busy_tail_writes: u32) -> Cluster {
    Cluster::start(NODES, |config| {
        (config.cache.page_bytes, config.cache.busy_tail_writes) = (512, busy_tail_writes);
    })
}

#[test]
fn no_insert_has_to_chase_the_tail() {
    let mut cluster = start(1000);
    let waits = rush(&mut cluster, 8000);
    // A claim, a second timestamp and the log's sync.
    assert!(waits.iter().all(|&hops| hops <= 5), "{:?} hops", waits.last());
    assert!(rush(&mut start(u32::MAX), 8000).iter().any(|&hops| hops > 5));

    let counters = (1..=NODES).map(|node| cluster.node(node).metrics().cache).collect::<Vec<_>>();
    let splits: u64 = counters.iter().map(|it| it.splits).sum();
    let leaves: u64 = counters.iter().map(|it| it.owned_pages).sum();
    assert!(splits < leaves / 4, "{splits} splits for {leaves} leaves");
}

#[test]
fn the_leaves_that_were_not_needed_are_retired() {
    let mut cluster = start(1000);
    rush(&mut cluster, 4000);
    (0..6).for_each(|_| cluster.rest());
    assert!((1..=NODES).any(|node| cluster.node(node).metrics().cache.leaves_retired > 0));

    cluster.commit(2, (4000..6000).map(|number| put(number, number.into())));
    assert_eq!(cluster.scan(3), Vec::from_iter(0..6000));
}

#[test]
fn leaves_wait_for_rows_that_have_slowed_down() {
    let retired_meanwhile = |is_patient| {
        let _own = Shortcuts::DEFAULT.with(Shortcut::PatientTails, is_patient).set_for_thread();
        let mut cluster = start(1000);
        rush(&mut cluster, 8000);
        let (began, retired) = (cluster.now, cluster.count(|it| it.cache.leaves_retired));
        for number in 8000..8700 {
            cluster.commit(1 + number % NODES, [put(number, number.into())]);
        }
        assert!(cluster.now - began > Duration::from_secs(2));
        cluster.count(|it| it.cache.leaves_retired) - retired
    };
    assert_eq!(retired_meanwhile(true), 0);
    assert!(retired_meanwhile(false) > 0);
}

/// Offers 16,000 rows a second, each up to `disorder` hops late. Returns the splits of the last three seconds
/// of six, and how many hops a commit then took on average.
fn rush_from_afar(hop_millis: u32, disorder: u32) -> (u64, f64) {
    let mut cluster = Cluster::start(1, |config| {
        (config.cache.page_bytes, config.cache.busy_tail_writes) = (1024, 1000);
        config.cache.checkpoint_lag = Duration::from_secs(4);
    });
    cluster.spreads_homes = true;
    cluster.replace(&[], 2..=2 * NODES);
    let mut numbers = 0u32..;
    cluster.commit(1, numbers.by_ref().take(500).map(|number| put(number, 0)));
    cluster.rest();
    cluster.step_time = Duration::from_millis(hop_millis.into());

    let (mut late, mut running) = (Vec::new(), Vec::new());
    let mut three_seconds = || {
        let (splits, mut hops) = (cluster.count(|it| it.cache.splits), 0);
        for _ in 0..3000 / hop_millis {
            let step = cluster.steps as u32;
            let due = |number: u32| step + (number.wrapping_mul(0x9e37_79b9) >> 8) % disorder;
            late.extend(numbers.by_ref().take(16 * hop_millis as usize).map(|it| (due(it), it)));
            for (_, number) in late.extract_if(.., |(due, _)| *due == step) {
                let transaction = cluster.begin(1 + number % (2 * NODES));
                cluster.submit(transaction, commit([put(number, number.into())]));
                running.push(transaction);
            }
            cluster.step();
            hops += running.len();
            running.retain(|&transaction| {
                let now = cluster.now;
                let Some(answer) = cluster.node(transaction.node.0).take_reply(now, transaction)
                else {
                    return true;
                };
                assert_eq!(answer, Ok(Reply::Committed));
                cluster.end(transaction);
                false
            });
        }
        (cluster.count(|it| it.cache.splits) - splits, hops as f64 / 48_000.0)
    };
    three_seconds();
    three_seconds()
}

#[test]
fn batches_stay_ahead_of_rows_that_come_slowly_or_out_of_order() {
    for (hop_millis, disorder) in [(2, 30), (10, 8), (20, 2), (50, 3)] {
        let (splits, hops) = rush_from_afar(hop_millis, disorder);
        assert!(splits < 60 && hops < 3.5, "{splits} splits, and {hops} hops of {hop_millis} ms");
    }
}

/// 1,000 clients insert as fast as they are answered, at 10 ms a hop. Returns the commits in each second,
/// before each of which the ids jump by so much.
fn commits_after_jumps(jumps: &[u32]) -> Vec<usize> {
    let mut cluster = Cluster::start(1, |config| {
        (config.cache.page_bytes, config.cache.busy_tail_writes) = (512, 1000);
        config.cache.checkpoint_lag = Duration::from_secs(4);
    });
    cluster.spreads_homes = true;
    cluster.replace(&[], 2..=2 * NODES);
    let (mut number, mut running) = (500, Vec::new());
    cluster.commit(1, (0..number).map(|number| put(number, 0)));
    cluster.rest();
    cluster.step_time = Duration::from_millis(10);
    let second = |jump: &u32| {
        let mut commits = 0;
        number += jump;
        for _ in 0..100 {
            while running.len() < 1000 {
                let transaction = cluster.begin(1 + number % (2 * NODES));
                cluster.submit(transaction, commit([put(number, number.into())]));
                running.push(transaction);
                number += 1;
            }
            cluster.step();
            running.retain(|&transaction| {
                let now = cluster.now;
                let Some(answer) = cluster.node(transaction.node.0).take_reply(now, transaction)
                else {
                    return true;
                };
                assert_eq!(answer, Ok(Reply::Committed));
                cluster.end(transaction);
                commits += 1;
                false
            });
        }
        commits
    };
    jumps.iter().map(second).collect()
}

#[test]
fn jumps_of_the_ids_start_no_waves() {
    // A commit takes three hops, which allows 33,000 a second.
    let commits = commits_after_jumps(&[0, 0, 1_000_000, 0, 1_000_000, 0]);
    assert!(commits.iter().all(|&count| count > 27_000), "{commits:?}");
}

#[test]
fn leaves_wait_for_their_rows_through_a_long_recovery() {
    let mut cluster = Cluster::start(1, |config| {
        (config.cache.page_bytes, config.cache.busy_tail_writes) = (512, 1000);
    });
    cluster.spreads_homes = true;
    cluster.replace(&[], 2..=NODES + 1);
    rush(&mut cluster, 8000);
    let retired = |cluster: &mut Cluster| {
        (1..=NODES).map(|node| cluster.node(node).metrics().cache.leaves_retired).sum::<u64>()
    };
    let before = retired(&mut cluster);
    cluster.deaf.push(1);
    cluster.start_replacing(&[NODES + 1], []);
    (0..6).for_each(|_| cluster.rest());
    cluster.deaf.clear();
    cluster.rest();
    assert_eq!(retired(&mut cluster), before);
    (0..6).for_each(|_| cluster.rest());
    assert!(retired(&mut cluster) > before);
}
