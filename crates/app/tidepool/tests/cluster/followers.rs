//! A backup and a standby wait for their cluster, but not for a node that it has evicted.

use std::time::Duration;

use tidepool_base::Timestamp;
use tidepool_testbed::{eventually, rows};

use crate::archives::{followed, operator_of};
use crate::backups::{restore, wait_for_the_archive};
use crate::standby::eventually_has;
use crate::start;
use crate::takeovers::standing_by;

#[test]
fn both_outlast_a_cluster_that_is_away_for_over_a_minute() {
    let (first, second, third) = (start("--nodes 1"), start("--nodes 1"), start("--nodes 1"));
    rows(&mut first.connect(0), "CREATE TABLE payments (id int)");
    let (archive, other) = (first.scratch().join("archive"), third.scratch().join("archive"));
    let _tools = (followed(&first, &archive), standing_by(&second, &archive));
    let (mut backup, mut stopped) =
        (followed(&third, &other), followed(&third, &other.with_extension("2")));
    second.down();
    third.down();
    rows(&mut first.connect(0), "INSERT INTO payments VALUES (1)");
    stopped.terminate();
    std::thread::sleep(Duration::from_secs(65));
    assert!(!stopped.has_output_line());
    second.up();
    third.up();
    rows(&mut third.connect(0), "CREATE TABLE payments AS SELECT 2");
    wait_for_the_archive(&other);
    assert!(!backup.has_ended());
    assert_eq!(rows(&mut restore(&other, &[]).connect(0), "TABLE payments"), ["2"]);
    eventually_has(&mut second.connect(0), "TABLE payments", &["1".into()]);
}

#[test]
fn a_request_to_a_silent_node_ends_with_its_eviction() {
    let cluster = start("--nodes 2 --threads 1");
    let (operator, runtime) = (operator_of(&cluster), tokio::runtime::Runtime::new().unwrap());
    let members = runtime.block_on(operator.view()).unwrap().members;
    let silent = members.iter().find(|member| member.name == "node1").unwrap();
    // As when a whole machine falls silent.
    cluster.pause("store2");
    cluster.pause("node1");
    eventually("a request ends for that reason, and not by a timeout", || {
        let answer =
            runtime.block_on(operator.log_excerpt(silent, Timestamp::MAX, Timestamp::MAX, 0));
        answer.is_err_and(|error| error.to_string().contains("has left the cluster"))
    });
    cluster.resume("store2");
    cluster.resume("node1");
}
