//! All nodes insert rising keys. The leaves for them are made before the rows come.

use std::collections::VecDeque;

use tidepool_base::TransactionId;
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
