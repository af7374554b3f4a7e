//! `tidepool drain` never takes the last node.

use crate::start;

#[test]
fn two_at_once_leave_a_node() {
    let cluster = start("--nodes 2");
    // While a node waits for these, the stores don't know yet that it is leaving.
    let mut clients = [0, 1].map(|node| cluster.connect(node));
    clients.iter_mut().for_each(|client| client.batch_execute("BEGIN; SELECT").unwrap());
    let drains = ["node0", "node1"].map(|name| cluster.tidepool(&["drain", name]).spawn().unwrap());
    let have_left = drains.map(|mut drain| drain.wait().unwrap().success());
    let staying = have_left.iter().position(|has_left| !has_left).expect("both have left");
    cluster.wait_until_ready(&format!("node{staying}"));
}
