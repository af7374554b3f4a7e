//! Each kind of unfinished work, with each fate, through each chain of two copies. The first site says what is right.

use tidepool_testbed::{Client, Cluster, rows, succeed};

use crate::archives::{followed, stop};
use crate::copies::{assert_has, contents, side_by_side};
use crate::live_trees::{assert_no_live_tree_is_listed, heir_of};
use crate::start;
use crate::takeovers::standing_by;

const FILL: &str = "SELECT n, repeat('x', 400) FROM generate_series(1001, 4000) n";

/// On the table `$t`.
const WORK: [&str; 8] = [
    "INSERT INTO $t $fill",
    "TRUNCATE $t",
    "TRUNCATE $t; INSERT INTO $t $fill",
    "CREATE TABLE $t_new AS $fill",
    "ALTER TABLE $t ALTER id TYPE numeric",
    "CREATE INDEX ON $t (memo, id)",
    "UPDATE $t SET memo = repeat('z', 300)",
    "SELECT count(*) FROM (SELECT FROM $t FOR SHARE) locked",
];
/// An open transaction is lost with the first site.
const FATES: [&str; 3] = ["commit", "rollback", "open"];

fn cases() -> impl Iterator<Item = (String, &'static str, &'static str)> {
    let all = WORK.into_iter().enumerate();
    all.flat_map(|(number, work)| FATES.map(|fate| (format!("{fate}{number}"), work, fate)))
}

fn begin_all(cluster: &Cluster) -> Vec<Client> {
    side_by_side(cases(), |(table, work, fate)| {
        let mut client = cluster.connect(0);
        let mut run =
            |sql: &str| rows(&mut client, &sql.replace("$t", &table).replace("$fill", FILL));
        run("CREATE TABLE $t (id int PRIMARY KEY, memo text)");
        run("INSERT INTO $t SELECT n, repeat('y', 100) FROM generate_series(1, 1000) n");
        run(&format!("BEGIN; SET LOCAL tidepool.transaction_memory = '32kB'; {work}"));
        if fate != "open" {
            run("PREPARE TRANSACTION '$t'");
        }
        client
    })
}

/// The requests that the prepared transactions keep out.
fn refusals(cluster: &Cluster) -> Vec<String> {
    let (client, mut refused) = (&mut cluster.connect(0), Vec::new());
    for (table, ..) in cases().filter(|it| it.2 != "open") {
        let modes = ["ACCESS SHARE", "ROW EXCLUSIVE", "ACCESS EXCLUSIVE"];
        let of_table = modes.map(|mode| format!("LOCK {table} IN {mode} MODE NOWAIT"));
        let of_row = ["SHARE", "UPDATE"].map(|mode| {
            format!("LOCK {table} IN ROW EXCLUSIVE MODE NOWAIT; SELECT FROM {table} WHERE id = 7 FOR {mode} NOWAIT")
        });
        for request in of_table.into_iter().chain(of_row) {
            if let Err(error) = client.batch_execute(&format!("BEGIN; {request}")) {
                assert_eq!(error.code().unwrap().code(), "55P03", "{request}");
                refused.push(request);
            }
            rows(client, "ROLLBACK");
        }
    }
    refused
}

fn finish_all(cluster: &Cluster) {
    for (name, _, fate) in cases().filter(|it| it.2 != "open") {
        rows(&mut cluster.connect(0), &format!("{fate} PREPARED '{name}'"));
    }
}

#[test]
fn a_copy_of_a_copy_has_the_rows_and_locks_of_the_first_site() {
    let commands = ["restore", "promote"];
    let chains = commands.map(|one| commands.map(|other| (one, other))).concat();
    let first = start("--nodes 1");
    let archive = first.scratch().join("archive");
    let backup = followed(&first, &archive);
    let seconds = side_by_side(chains, |chain| {
        let second = start("--nodes 1");
        (chain, (chain.0 == "promote").then(|| standing_by(&second, &archive)), second)
    });
    let clients = begin_all(&first);
    stop(backup);
    drop(clients);
    let locks = refusals(&first);
    assert!(locks.len() > 2 * WORK.len(), "{locks:?}");
    finish_all(&first);
    let expected = contents(&mut first.connect(0)).unwrap();

    side_by_side(seconds, |((one, other), _standby, second)| {
        let chain = format!("{one} and {other}");
        succeed(second.tidepool(&[one, "--from"]).arg(&archive));
        assert_eq!(refusals(&second), locks, "{one}");
        let third = heir_of(second, other, assert_no_live_tree_is_listed);
        assert_eq!(refusals(&third), locks, "{chain}");
        finish_all(&third);
        assert_no_live_tree_is_listed(&third);
        third.down();
        third.up();
        assert_has(&third, &expected, &chain);
        assert_eq!(refusals(&third), [""; 0], "{chain}");
        succeed(&mut third.tidepool(&["check"]));
    });
}
