//! Nodes of two builds. `scripts/try-upgrade` does the same with two real ones.

use std::path::{Path, PathBuf};

use tidepool_testbed::{Background, Cluster, eventually, succeed};

use crate::{Load, TIDEPOOL, words};

const OTHER: &str = "0123456789abcdef";
const NODES: [&str; 3] = ["node0", "node1", "node2"];

/// A copy of the program that has another digest of its source.
fn other_build(directory: &Path) -> PathBuf {
    let (path, own) = (directory.join("other"), tidepool_server::this_build().to_string());
    std::fs::copy(TIDEPOOL, &path).unwrap();
    let change = format!("s/{own}/{OTHER}/g");
    succeed(std::process::Command::new("sed").env("LC_ALL", "C").args(["-i", &change]).arg(&path));
    path
}

#[test]
fn nodes_of_another_build_wait_for_the_last_member_and_give_the_cluster_back() {
    let cluster = Cluster::start(TIDEPOOL, &[]);
    let other = other_build(cluster.scratch());
    let status = || cluster.tidepool(&["status"]).output().unwrap().stdout;
    let shows = |text: &str| String::from_utf8_lossy(&status()).contains(text);
    let start_other = |name: &str| {
        Background::start(cluster.command(&other).args(&cluster.process(name).argv[1..]))
    };
    let own = format!("build {}", tidepool_server::this_build());
    succeed(&mut cluster.tidepool(&words("workload load --accounts 1000")));
    let mut load = Load::start(&cluster, "--clients 6 --seconds 10 --rate 500");
    load.wait_for_progress();

    cluster.terminate("node0");
    let mut first = start_other("node0");
    while !first.error_line().contains(&format!("waiting for all nodes of {own} to stop")) {}
    assert!(shows(&own) && !cluster.process("node0").is_ready());

    cluster.kill("node1");
    cluster.kill("node2");
    let others = [first, start_other("node1"), start_other("node2")];
    NODES.into_iter().for_each(|name| cluster.wait_until_ready(name));
    assert!(shows(&format!("build {OTHER}")));

    drop(others);
    NODES.into_iter().for_each(|name| cluster.restart(name));
    eventually("the first build serves again", || shows(&own) && shows("UP:"));
    load.finish();
}
