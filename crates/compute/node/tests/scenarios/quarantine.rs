//! A recovery that needs a page which the stores have lost opens without that page's tree, and loses none of its writes.

use std::time::Duration;

use tidepool_base::shortcuts::{Shortcut, Shortcuts};
use tidepool_base::switches::Planted;
use tidepool_base::{PageId, TreeId};
use tidepool_btree::{FIRST_LEAF, ROOT};
use tidepool_node::Placement;
use tidepool_protocol::{
    EngineError, LockMode, Premise, Reply, Request, RowKey, WaitPolicy, Write,
};

use crate::cluster::{Cluster, commit, delete, key, put, value_of};

const TABLE: TreeId = TreeId::FIRST_UNRESERVED;

fn row(number: u32) -> RowKey {
    RowKey { tree: TABLE, ..key(number) }
}

fn in_table(write: Write) -> Write {
    Write { row: RowKey { tree: TABLE, ..write.row }, ..write }
}

/// Rows 0 to 99 are stored, on about ten leaves. Node 4 is home to all.
fn start() -> Cluster {
    let mut cluster = Cluster::start(4, |config| {
        (config.cache.page_bytes, config.cache.checkpoint_lag) = (256, Duration::from_secs(3));
        config.cache.placement = Placement::Operations;
    });
    cluster.commit(1, (0..100).map(|number| in_table(put(number, 0))));
    (0..8).for_each(|_| cluster.rest());
    cluster
}

fn lose_with_node_4(cluster: &mut Cluster, number: u64) {
    cluster.lost = Some(PageId { tree: TABLE, number });
    cluster.replace(&[4], []);
}

fn read(cluster: &mut Cluster, node: u32, number: u32) -> Result<Option<i64>, EngineError> {
    let reader = cluster.begin(node);
    let answer = cluster.ask(reader, Request::ReadLatest(row(number)));
    cluster.end(reader);
    let Reply::Rows(rows) = answer? else { panic!("a read gives rows") };
    Ok(rows[0].as_deref().map(value_of))
}

/// Node 3 is the page's reader.
fn find_again(cluster: &mut Cluster) {
    assert!(!cluster.node(3).cache().wants_new_era());
    cluster.lost = None;
    cluster.step_until(|it| it.node(3).cache().wants_new_era());
    cluster.replace(&[3], []);
}

fn assert_logs_are_trimmed(cluster: &mut Cluster) {
    (0..8).for_each(|_| cluster.rest());
    assert_eq!(cluster.count(|it| it.untrimmed_log_bytes), 0);
}

#[test]
fn other_tables_are_served_and_a_page_that_comes_back_gets_its_writes() {
    let value_at_the_end = |lost| {
        let mut cluster = start();
        cluster.commit(4, [0, 99].map(|number| in_table(put(number, 1))));
        lose_with_node_4(&mut cluster, lost);
        cluster.commit(2, [put(0, 0)]);
        assert_eq!(read(&mut cluster, 2, 99), Err(EngineError::PageLost));
        let writer = cluster.begin(1);
        assert_eq!(cluster.ask(writer, commit([in_table(put(99, 2))])), Err(EngineError::PageLost));
        cluster.end(writer);
        (0..10).for_each(|_| cluster.rest());

        find_again(&mut cluster);
        assert_logs_are_trimmed(&mut cluster);
        read(&mut cluster, 2, 0)
    };
    assert_eq!(value_at_the_end(FIRST_LEAF), Ok(Some(1)));
    assert_eq!(value_at_the_end(ROOT), Ok(Some(1)));
    let _bug = Planted::new("log_trimmed_past_quarantine");
    assert_eq!(value_at_the_end(FIRST_LEAF), Ok(Some(0)));
}

#[test]
fn a_lock_on_a_lost_page_fails_the_holders_of_its_table_and_keeps_no_log() {
    let holder_commits = || {
        let mut cluster = start();
        let [unlucky, holder] = [0, 99].map(|number| {
            let (holder, rows) = (cluster.begin(2), vec![row(number)]);
            let lock = Request::Lock { rows, mode: LockMode::Update, wait: WaitPolicy::Wait };
            assert!(cluster.ask(holder, lock).is_ok());
            holder
        });
        let before = cluster.now;
        lose_with_node_4(&mut cluster, FIRST_LEAF);
        assert!(cluster.now - before < Duration::from_secs(1));
        cluster.end(unlucky);
        let write = Write { claim: Premise::Held, ..in_table(put(99, 1)) };
        assert_eq!(cluster.ask(holder, commit([write])), Err(EngineError::PageLost));
        cluster.end(holder);
        cluster.commit(1, [put(0, 0)]);
        assert_logs_are_trimmed(&mut cluster);
        assert!(!cluster.has_locks());
    };
    holder_commits();
    let _bug = Planted::new("holder_outlives_quarantine");
    assert!(std::panic::catch_unwind(holder_commits).is_err());
}

#[test]
fn a_newcomer_refuses_the_table_too() {
    let value_at_the_newcomer = || {
        let mut cluster = start();
        cluster.commit(1, [in_table(put(0, 1))]);
        lose_with_node_4(&mut cluster, FIRST_LEAF);
        cluster.join(5);
        read(&mut cluster, 5, 50)
    };
    assert_eq!(value_at_the_newcomer(), Err(EngineError::PageLost));
    let _bug = Planted::new("newcomer_misses_quarantine");
    assert_eq!(value_at_the_newcomer(), Ok(Some(0)));
}

/// The last leaf takes node 3's deletion in the replay. Node 1's earlier insert comes only when the tree is quarantined.
#[test]
fn a_leaf_takes_the_writes_that_it_was_refused() {
    let value_at_the_end = || {
        let mut cluster = start();
        cluster.commit(1, [in_table(put(100, 1))]);
        cluster.commit(3, [in_table(delete(99))]);
        cluster.commit(2, [in_table(put(0, 1))]);
        cluster.lost = Some(PageId { tree: TABLE, number: FIRST_LEAF });
        cluster.start_replacing(&[4], []);
        cluster.step_until(|it| it.node(1).metrics().replayed_writes > 0);
        cluster.slow_link = Some((1, 3));
        cluster.rest();
        cluster.slow_link = None;
        (0..8).for_each(|_| cluster.rest());

        let _lazily = Shortcuts::current().with(Shortcut::LazyReplay, true).set_for_thread();
        cluster.lost = None;
        cluster.replace(&[2], []);
        read(&mut cluster, 3, 100)
    };
    assert_eq!(value_at_the_end(), Ok(Some(1)));
    for bug in ["quarantined_leaf_is_pruned", "replay_after_quarantine_is_lazy"] {
        let _bug = Planted::new(bug);
        assert_eq!(value_at_the_end(), Ok(None), "{bug}");
    }
}
