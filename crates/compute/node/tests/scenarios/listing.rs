//! An epoch opens before the owners have listed their pages, and yet no page gets a second owner.

use std::collections::HashSet;

use tidepool_base::control::Duty;
use tidepool_base::switches::{Marks, Planted};

use crate::cluster::{Cluster, delete, put};

const ROWS: u32 = 3000;

/// The last node is home to some 300 leaves, and each step of a sweep looks at one.
fn start(cache_bytes: usize) -> Cluster {
    let mut cluster = Cluster::start(3, |config| {
        (config.cache.page_bytes, config.cache.pages_per_sweep) = (256, 1);
        (config.cache.cache_bytes, config.cache.placement) =
            (cache_bytes, tidepool_node::Placement::Operations);
    });
    (0..ROWS)
        .step_by(100)
        .for_each(|first| cluster.commit(1, (first..first + 100).map(|it| put(it, 0))));
    cluster.rest();
    cluster
}

fn await_opening(cluster: &mut Cluster) {
    (0..3).for_each(|_| cluster.step());
    let now = cluster.now;
    cluster.step_until(|it| (1..=3).all(|node| it.node(node).status(now).waiting_for.is_none()));
}

#[test]
fn a_home_asks_the_owner_of_a_page_that_has_yet_to_be_listed() {
    let (marks, mut cluster) = (Marks::start(), start(1 << 30));
    let reads = cluster.count(|it| it.cache.store_reads);
    cluster.commit(1, [put(0, 1)]);
    cluster.demote(3);
    await_opening(&mut cluster);
    assert_eq!(cluster.read_latest(1, 0), Some(1));
    assert!(marks.count("home_searches_for_page") > 0);
    assert_eq!(cluster.count(|it| it.cache.store_reads), reads);
}

/// Its home is the same in the second epoch as in the first.
#[test]
fn a_list_that_an_epoch_cuts_short_is_still_owed() {
    let pages_read = || {
        let mut cluster = start(1 << 30);
        let reads = cluster.count(|it| it.cache.store_reads);
        cluster.demote(3);
        await_opening(&mut cluster);
        cluster.start_epoch();
        await_opening(&mut cluster);
        cluster.read_latest(1, 0);
        cluster.count(|it| it.cache.store_reads) - reads
    };
    assert_eq!(pages_read(), 0);
    let _bug = Planted::new("unfinished_list_forgotten");
    assert_ne!(std::panic::catch_unwind(pages_read).ok(), Some(0));
}

#[test]
fn the_others_work_on_until_a_demoted_node_has_entered_the_epoch() {
    let mut cluster = start(1 << 30);
    cluster.slow_link = Some((2, 1));
    cluster.deaf.push(3);
    cluster.demote(2);
    (0..50).for_each(|_| cluster.step());
    let now = cluster.now;
    assert_eq!(cluster.node(1).status(now).waiting_for, None);
}

/// Node 2 has changed the leaves meanwhile, so node 3's outlines name versions that are gone.
#[test]
fn a_home_that_gets_its_pages_back_at_once_trusts_no_old_outline() {
    let story = || {
        let mut cluster = start(100 << 10);
        let write_all_over = |cluster: &mut Cluster, value| {
            for first in (0..ROWS).step_by(300) {
                cluster.commit(
                    1,
                    (first..first + 300).step_by(30).map(|it| put(it + value as u32, value)),
                )
            }
        };
        write_all_over(&mut cluster, 1);
        cluster.scan(1);
        cluster.rest();
        cluster.demote(3);
        await_opening(&mut cluster);
        write_all_over(&mut cluster, 2);
        cluster.assign(3, Duty::Full);
        await_opening(&mut cluster);
        write_all_over(&mut cluster, 3);
        cluster.rest();
        cluster.scan(1).into_iter().sum::<i64>()
    };
    assert_eq!(story(), 600);
    let _bug = Planted::new("entry_outlives_its_absence");
    assert_ne!(std::panic::catch_unwind(story).ok(), Some(600));
}

#[test]
fn a_leaf_that_is_retired_during_the_list_is_listed_too() {
    let has_one_owner_each = |steps| {
        let mut cluster = start(1 << 30);
        cluster.scan(2);
        cluster.commit(1, (5..100).map(delete));
        (0..steps).for_each(|_| cluster.step());
        cluster.replace(&[], [4]);
        cluster.rest();
        (5..100).for_each(|number| assert_eq!(cluster.read_latest(2, number), None));
        let pages = [3, 4]
            .map(|node| HashSet::<_>::from_iter(cluster.node(node).held_pages().map(|it| it.page)));
        pages[0].is_disjoint(&pages[1])
    };
    assert!((0..200).step_by(40).all(has_one_owner_each));
    let _bug = Planted::new("retiring_page_not_listed");
    assert!(!(0..200).step_by(40).all(has_one_owner_each));
}
