//! A transaction with many locks on a page passes over those when it reads, and over no one else's.

use tidepool_base::KeyRange;
use tidepool_protocol::{LockMode, Premise, Reply, Request, WaitPolicy, Write};

use crate::cluster::{Cluster, commit, key, put, scan};

fn lock_all(numbers: impl IntoIterator<Item = u32>) -> Request {
    let rows = numbers.into_iter().map(key).collect();
    Request::Lock { rows, mode: LockMode::Update, wait: WaitPolicy::Wait }
}

#[test]
fn it_waits_for_commits_whose_locks_came_before_and_after_its_first_read() {
    let mut cluster = Cluster::start(4, |config| config.cache.page_bytes = 1 << 20);
    let hoarder = cluster.begin(2);
    cluster.ask(hoarder, lock_all(0..200)).unwrap();
    for numbers in [200..201, 201..202, 202..600] {
        let writer = cluster.begin(3);
        cluster.ask(writer, lock_all(numbers.clone())).unwrap();
        cluster.stalled_logs = vec![3];
        let write = |number| Write { claim: Premise::Held, ..put(number, 1) };
        cluster.submit(writer, commit(numbers.clone().map(write)));
        (0..10).for_each(|_| cluster.step());

        let snapshot = cluster.snapshot(hoarder);
        cluster.submit(hoarder, Request::Scan(scan(KeyRange::default(), snapshot)));
        (0..10).for_each(|_| cluster.step());
        cluster.stalled_logs.clear();
        let Ok(Reply::Scanned { rows, .. }) = cluster.answer(hoarder) else { panic!("no rows") };
        assert_eq!(rows.len(), numbers.end as usize - 200);
    }
}
