//! Two releases in one cluster.

use tidepool_testbed::{Background, Cluster, eventually, fail, succeed};

use crate::{Load, TIDEPOOL, words};

const OLD_RELEASE: (&str, &str) = ("TIDEPOOL_NEWEST_FORMAT", "14");

#[test]
fn a_cluster_changes_its_release_and_its_format_under_load() {
    let cluster = Cluster::start_in(&[OLD_RELEASE], TIDEPOOL, &[]);
    let run = |line| succeed(&mut cluster.tidepool(&words(line)));
    run("workload load --accounts 1000");
    let mut load = Load::start(&cluster, "--clients 6 --seconds 8 --rate 500");
    for name in ["store0", "node0", "store1", "node1", "store2", "node2"] {
        let refusal = fail(&mut cluster.tidepool(&["upgrade"]));
        assert!(refusal.contains("node2 knows no format after 14"), "{refusal}");
        cluster.terminate(name);
        cluster.restart(name);
        cluster.wait_until_ready(name);
        if name == "store0" {
            load.wait_for_progress();
        }
    }
    let status = run("status");
    assert!(
        status.contains("format 14") && status.contains("Ready for `tidepool upgrade`"),
        "{status}"
    );
    run("upgrade");

    // What format 15 has added: a dead node stays in sight until it is given up.
    cluster.kill("node2");
    eventually("it is shown as dead", || {
        let status = cluster.tidepool(&["status"]).output().unwrap().stdout;
        String::from_utf8_lossy(&status).contains("node2 was evicted")
    });
    let argv = cluster.process("node2").argv;
    let mut old = Background::start(cluster.command(&argv[0]).args(&argv[1..]).envs([OLD_RELEASE]));
    while !old.error_line().contains("needs format 15") {}
    run("drain node2");
    load.finish();
    assert!(!run("status").contains("node2"));
}
