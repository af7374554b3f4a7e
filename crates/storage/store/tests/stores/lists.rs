//! A client whose list of stores is not the cluster's.

use crate::cluster::{Cluster, append, image};

#[test]
fn one_store_of_three_is_not_taken_for_a_quorum() {
    let mut cluster = Cluster::new();
    cluster.node_that_lists(1, 1);
    cluster.start(1, append(0, "on one disk"));
    cluster.start(1, image(0, 1, "on one disk"));
    assert_eq!(cluster.event_within(1, 1000), None);
    assert_eq!(cluster.node(1).client.unlisted_stores(), Some(3));
    assert_eq!(cluster.read(2, 0), "Absent");
}
