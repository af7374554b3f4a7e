//! A commit that claims two rows, each of which always has a queue.

use std::collections::VecDeque;

use tidepool_protocol::{LockMode, Reply, WaitPolicy};

use crate::cluster::{Cluster, commit, lock, put};

const QUEUE: u64 = 10;
const STEPS_PER_TURN: u64 = 100;

#[test]
fn a_commit_that_has_waited_long_does_not_queue_anew_for_ever() {
    let mut cluster = Cluster::start(3, |_| {});
    cluster.commit(1, [put(1, 0), put(2, 0)]);
    let join = |cluster: &mut Cluster, row| {
        let other = cluster.begin(2);
        cluster.submit(other, lock(row, LockMode::Update, WaitPolicy::Wait));
        other
    };
    let mut queues =
        [1, 2].map(|row| VecDeque::from_iter((0..QUEUE).map(|_| join(&mut cluster, row))));
    (0..10).for_each(|_| cluster.step());

    let (transfer, mut turns) = (cluster.begin(3), 0);
    cluster.submit(transfer, commit([put(1, 1), put(2, 1)]));
    let answer = loop {
        (0..STEPS_PER_TURN).for_each(|_| cluster.step());
        turns += 1;
        let now = cluster.now;
        if let Some(answer) = cluster.node(3).take_reply(now, transfer) {
            break answer;
        }
        assert!(turns < 4 * QUEUE, "it has waited for four queues");
        for (row, queue) in (1..).zip(&mut queues) {
            if cluster.node(2).take_reply(now, queue[0]).is_some() {
                cluster.end(queue.pop_front().unwrap());
                queue.push_back(join(&mut cluster, row));
            }
        }
    };
    assert_eq!(answer, Ok(Reply::Committed));
}
