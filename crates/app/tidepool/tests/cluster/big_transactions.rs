//! Transactions that outgrow their memory.

use tidepool_testbed::{
    Background, Client, Cluster, PASSWORD, eventually, play_all, rows, sqlstate, succeed,
};

use crate::backups::{follow, wait_for_the_archive};
use crate::standby::eventually_has;
use crate::{Load, start, start_with_bank};

fn spilling(cluster: &Cluster, node: u16) -> Client {
    let mut client = cluster.connect(node);
    client.batch_execute("SET tidepool.transaction_memory = '64kB'").unwrap();
    client
}

/// The other scripts give up locks at savepoints, which an intent keeps to the end.
#[test]
fn the_scripts_come_out_the_same_if_every_row_is_spilled() {
    let cluster = start("--nodes 3");
    let scripts = [
        "alone",
        "racing",
        "spilling",
        "together/advisory.txt",
        "together/partitions.txt",
        "together/read-committed.txt",
        "together/repeatable-read.txt",
        "together/row-identity.txt",
        "together/temporary-and-deferred.txt",
    ];
    let parameters = [("user", "tidepool"), ("tidepool.transaction_memory", "0")];
    play_all(&scripts, &parameters, PASSWORD, |client| cluster.port(client));
}

#[test]
fn a_big_transaction_is_all_or_nothing_whichever_node_dies() {
    let cluster = start("--nodes 3");
    let mut reader = cluster.connect(2);
    reader
        .batch_execute(
            "CREATE TABLE t (id int PRIMARY KEY, n int, tag int UNIQUE); CREATE INDEX ON t (n);
             INSERT INTO t SELECT id, 1, id FROM generate_series(1, 5000) id",
        )
        .unwrap();
    let work = "BEGIN; UPDATE t SET n = n + 1, tag = -tag; DELETE FROM t WHERE id % 5 = 0;
                INSERT INTO t SELECT id + 5000, 7 FROM t";
    let totals = "SELECT count(*), sum(n), (SELECT count(*) FROM t WHERE n = 7) FROM t";
    let mut expect = |answer: &str| {
        eventually("it serves", || reader.batch_execute("SELECT FROM t LIMIT 1").is_ok());
        assert_eq!(rows(&mut reader, totals), [answer]);
    };

    let mut doomed = spilling(&cluster, 0);
    doomed.batch_execute(work).unwrap();
    assert_eq!(rows(&mut doomed, totals), ["8000|36000|4000"]);
    expect("5000|5000|0");
    cluster.kill("node0");
    eventually("its locks are gone", || {
        cluster.connect(2).batch_execute("SELECT FROM t WHERE id = 4000 FOR UPDATE").is_ok()
    });
    expect("5000|5000|0");

    let mut writer = spilling(&cluster, 1);
    writer.batch_execute(&format!("{work}; COMMIT")).unwrap();
    cluster.kill_all();
    cluster.up();
    let mut reader = cluster.connect(2);
    assert_eq!(rows(&mut reader, totals), ["8000|36000|4000"]);
    assert_eq!(sqlstate(&mut reader, "INSERT INTO t VALUES (0, 0, -4001)"), "23505");
    reader.batch_execute("INSERT INTO t VALUES (4000, 0, 4001)").unwrap();
    succeed(&mut cluster.tidepool(&["check"]));
}

/// The load's audit fails if a transfer is lost under an intent, or an intent under a transfer.
#[test]
fn transfers_go_on_around_big_transactions() {
    let cluster = start_with_bank("--nodes 3", 5_000);
    let mut load = Load::start(&cluster, "--clients 8 --seconds 5 --rate 500");
    load.wait_for_progress();
    let mut batch = spilling(&cluster, 0);
    let work = "BEGIN; UPDATE accounts SET balance = balance + 1 WHERE id % 2 = 0";
    let undo = "UPDATE accounts SET balance = balance - 1 WHERE id % 2 = 0; COMMIT";
    for ending in [undo, "ROLLBACK", undo] {
        if let Err(error) = batch.batch_execute(&format!("{work}; {ending}")) {
            assert_eq!(error.code().map(|code| code.code()), Some("40P01"));
            batch.batch_execute("ROLLBACK").unwrap();
        }
    }
    load.finish();
}

#[test]
fn skip_locked_passes_spilled_rows_a_batch_at_a_time() {
    let cluster = start("--nodes 2");
    let (mut holder, mut taker) = (spilling(&cluster, 0), cluster.connect(1));
    let jobs = "CREATE TABLE jobs (id int PRIMARY KEY, due int, n int); CREATE INDEX ON jobs (due);
                INSERT INTO jobs SELECT id, id, 0 FROM generate_series(1, 5000) id";
    taker.batch_execute(jobs).unwrap();
    holder.batch_execute("BEGIN; UPDATE jobs SET n = 1 WHERE id < 4990").unwrap();
    for order in ["id", "due", "id + n"] {
        let take = format!("SELECT id FROM jobs ORDER BY {order} LIMIT 1 FOR UPDATE SKIP LOCKED");
        assert_eq!(rows(&mut taker, &take), ["4990"]);
        let plan = rows(&mut taker, &format!("EXPLAIN ANALYZE {take}"));
        let trips = plan.iter().find_map(|line| line.split_once("Round Trips: ")).expect("a count");
        assert!(trips.1.parse::<u32>().unwrap() < 500, "{plan:#?}");
    }
}

/// The base is read while three are open. Increments follow each at once, so a copy must have resolved it by then.
#[test]
fn a_restore_and_a_standby_have_each_big_transaction_whole_or_not_at_all() {
    let (first, second, archive) =
        (start("--nodes 2"), start("--nodes 2"), tempfile::tempdir().unwrap());
    let (teller, mut batches) =
        (&mut first.connect(1), [0, 1, 0].map(|node| spilling(&first, node)));
    rows(teller, "CREATE TABLE t (id int PRIMARY KEY, n int, tag int); CREATE INDEX ON t (tag)");
    rows(teller, "INSERT INTO t SELECT generate_series(1, 6000), 0, 0");
    let begin = |batch: &mut Client, part: usize| {
        rows(
            batch,
            &format!(
                "BEGIN; UPDATE t SET n = n + 1000, tag = tag + 1 WHERE id % 3 = {part} AND id > 0;
                 DELETE FROM t WHERE -id % 3 = {part} AND id < 0;
                 INSERT INTO t SELECT -id, -n, tag FROM t WHERE id % 3 = {part} AND id > 0;
                 SAVEPOINT s; UPDATE t SET n = 7 WHERE id % 6 = {part} AND id > 0; ROLLBACK TO s"
            ),
        );
    };
    let mut end = |batch: &mut Client, part: usize, ending: &str| {
        rows(batch, ending);
        rows(
            teller,
            &format!(
                "UPDATE t SET n = n + 1 WHERE id = {}; UPDATE t SET n = n - 1 WHERE id = {}",
                part + 3,
                part + 5997
            ),
        );
    };
    let books = "SELECT sum(n), sum(id::bigint * n), count(*), (SELECT count(*) FROM t WHERE tag IN (1, 2)) FROM t";

    batches.iter_mut().zip(0..).for_each(|(batch, part)| begin(batch, part));
    let mut backup = follow(&first, archive.path());
    backup.output_line();
    end(&mut batches[0], 0, "COMMIT");
    end(&mut batches[1], 1, "ROLLBACK");
    begin(&mut batches[0], 0);
    wait_for_the_archive(archive.path());
    let mut standby =
        Background::start(second.tidepool(&["standby", "--from"]).arg(archive.path()));
    standby.output_line();
    let reader = &mut second.connect(0);
    eventually_has(reader, books, &rows(&mut first.connect(0), books));

    for (part, ending) in [(2, "COMMIT"), (0, "COMMIT"), (2, "ROLLBACK"), (2, "COMMIT")] {
        end(&mut batches[part], part, ending);
        begin(&mut batches[part], part);
        let expected = rows(&mut first.connect(0), books);
        eventually("the standby has it", || {
            let found = rows(reader, books);
            assert!(found[0].starts_with("0|"), "it shows a part: {found:?}");
            found == expected
        });
    }
    drop((standby, second));
    let third = start("--nodes 1");
    succeed(third.tidepool(&["restore", "--from"]).arg(archive.path()));
    rows(&mut third.connect(0), "UPDATE t SET n = n");
    assert_eq!(rows(&mut third.connect(0), books), rows(&mut first.connect(0), books));
    [first, third].iter().for_each(|cluster| _ = succeed(&mut cluster.tidepool(&["check"])));
}

#[test]
fn audited_inserts_and_deletions_of_parents_take_few_round_trips() {
    let cluster = start("--nodes 2 --threads 1");
    let mut client = cluster.connect(0);
    let tables = "CREATE TABLE t (id int PRIMARY KEY); CREATE TABLE log (id int);
        CREATE TABLE news AS SELECT generate_series(1, 1000) AS id;
        CREATE TABLE bare (parent int REFERENCES t); CREATE TABLE indexed (parent int REFERENCES t); CREATE INDEX ON indexed (parent);
        CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO log VALUES (new.id); RETURN NULL; END';
        CREATE TRIGGER note AFTER INSERT ON t FOR EACH ROW EXECUTE FUNCTION note()";
    client.batch_execute(tables).unwrap();
    let run_in_few_trips = |statement| {
        let plan = rows(&mut cluster.connect(0), &format!("EXPLAIN ANALYZE {statement}"));
        let trips = plan.iter().find_map(|line| line.split_once("Round Trips: ")).expect("a count");
        assert!(trips.1.parse::<u32>().unwrap() < 125, "{plan:#?}");
    };
    run_in_few_trips("INSERT INTO t TABLE news");
    for child in ["bare", "indexed"] {
        for commit in ["", "COMMIT;"] {
            let orphaning =
                format!("BEGIN; INSERT INTO {child} VALUES (700); {commit} DELETE FROM t");
            assert_eq!(tidepool_testbed::sqlstate(&mut client, &orphaning), "23503");
            client.batch_execute(&format!("ROLLBACK; UPDATE {child} SET parent = 1")).unwrap();
        }
    }
    run_in_few_trips("DELETE FROM t WHERE id > 1");
    assert_eq!(rows(&mut client, "SELECT count(*), (SELECT count(*) FROM log) FROM t"), ["1|1000"]);
}
