//! What a node says of its way to the stores, by which it or another may be evicted.

use std::time::Duration;

use tidepool_base::storage::Reach;
use tidepool_store::Party;
use tidepool_store_client::Lane;

use crate::cluster::{A, B, C, Cluster, append, node};

fn reach(cluster: &mut Cluster) -> Reach {
    let now = cluster.now;
    cluster.node(1).client.reach(now)
}

/// A busy node calls itself lost after a second.
#[test]
fn among_many_stores_an_idle_node_hears_of_an_outage_before_a_busy_one_complains() {
    let mut cluster = Cluster::with(48, 0);
    cluster.node(1).client.keep_lookout();
    for slice in [3, 8, 13] {
        cluster.run(700);
        assert_eq!(reach(&mut cluster), Reach::Prompt);
        let silent = cluster.map.placements(Lane::Page)[slice].holders().take(2);
        let silent = Vec::from_iter(silent.map(Party::Store));
        cluster.cut(node(1), &silent);
        cluster.run(900);
        assert_ne!(reach(&mut cluster), Reach::Prompt);
        cluster.heal();
    }
}

#[test]
fn a_node_that_was_held_up_does_not_take_that_for_a_cut() {
    let mut cluster = Cluster::new();
    cluster.save(1, append(0, "first"));
    cluster.cut(node(1), &[A, B, C]);
    cluster.start(1, append(1, "second"));
    cluster.run(10);
    cluster.now += Duration::from_secs(3);
    cluster.run(10);
    assert_eq!(reach(&mut cluster), Reach::Slow);
    cluster.run(1000);
    assert_eq!(reach(&mut cluster), Reach::Lost);
}
