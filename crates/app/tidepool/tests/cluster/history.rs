//! `tidepool workload history`, which writes old transfers as pages.

use tidepool_testbed::{Background, Cluster, eventually, fail, rows, sqlstate, succeed};

use crate::{Load, start_with_bank, words};

fn history(cluster: &Cluster, transfers: u32) -> std::process::Command {
    cluster.tidepool(&words(&format!("workload history --transfers {transfers}")))
}

#[test]
fn several_machines_write_one_history_that_is_like_any_other_rows() {
    let cluster = start_with_bank("--nodes 2", 1000);
    let machines = [(); 3].map(|()| Background::start(&mut history(&cluster, 199_001)));
    assert_eq!(machines.map(Background::finish), ["", "", ""]);
    let client = &mut cluster.connect(1);
    let shape = "SELECT count(*) FROM transfers WHERE src = 77 AND at BETWEEN now() - interval '8 years' AND now()";
    assert_eq!(rows(client, shape), ["200"]);

    Load::start(&cluster, "--clients 8 --seconds 1 --scenario statements --idempotency-keys")
        .finish();
    let keyed = rows(client, "SELECT count(*) + 200000 FROM transfer_requests");
    assert_eq!(rows(client, "SELECT count(*) FROM transfers"), keyed);
    cluster.kill_all();
    cluster.up();
    succeed(&mut cluster.tidepool(&["workload", "audit"]));
    succeed(&mut cluster.tidepool(&["check"]));
    assert!(fail(&mut history(&cluster, 5)).contains("one of 200000 transfers"));

    cluster.connect(0).batch_execute("DELETE FROM transfers WHERE id = 123456").unwrap();
    let report = fail(&mut cluster.tidepool(&["workload", "audit"]));
    assert!(report.contains("WRONG old transfers are as they were written"), "{report}");
    assert!(report.contains("WRONG old transfers are found by their payers"), "{report}");
}

#[test]
fn a_history_replaces_no_transfer() {
    let cluster = start_with_bank("--nodes 1", 10_000);
    let client = &mut cluster.connect(0);
    let insert = "INSERT INTO transfers (src, dst, amount, fee, branch) VALUES (1, 2, 0, 0, 0)";
    client.batch_execute(insert).unwrap();
    assert!(fail(&mut history(&cluster, 5)).contains("has transfers already"));
    client.batch_execute("DELETE FROM transfers; CREATE INDEX other ON transfers (dst)").unwrap();
    assert!(fail(&mut history(&cluster, 5)).contains("no table `transfers` as"));
    client.batch_execute("DROP INDEX other").unwrap();

    let unfinished = Background::start(&mut history(&cluster, 1_000_000_000));
    eventually("it has begun", || {
        rows(client, "SELECT count(to_regclass('history_parts'))") == ["1"]
    });
    drop(unfinished);
    assert_eq!(sqlstate(client, insert), "23514");
    assert!(fail(&mut cluster.tidepool(&["workload", "audit"])).contains("unfinished"));
}
