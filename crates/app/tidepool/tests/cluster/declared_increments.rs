//! A DBA's way from a queue for a hot total to a table that defers its increments.

use tidepool_testbed::{eventually, rows, succeed};

use crate::start;

const FEES: &str =
    "CREATE TABLE fees (id int PRIMARY KEY, total bigint); INSERT INTO fees VALUES (1, 0)";
const ADD: &str = "BEGIN; UPDATE fees SET total = total + 1 WHERE id = 1";

#[test]
fn status_names_the_table_of_a_hot_row_and_the_cure() {
    let cluster = start("");
    let mut holder = cluster.connect(0);
    holder.batch_execute(FEES).unwrap();
    holder.batch_execute(ADD).unwrap();
    let status = || succeed(&mut cluster.tidepool(&["status"]));
    let waiters = [0, 1, 2].map(|node| {
        let mut waiter = cluster.connect(node);
        std::thread::spawn(move || [ADD, "COMMIT"].map(|it| waiter.batch_execute(it).unwrap()))
    });
    eventually("the status names the table", || {
        let status = status();
        status.contains("a hot row of fees, for which 3 transactions wait")
            && status.contains("SET (increments = deferred)")
            && status.contains("ALTER DATABASE ... SET tidepool.increments = lazy")
    });
    holder.batch_execute("COMMIT").unwrap();
    waiters.into_iter().for_each(|waiter| _ = waiter.join().unwrap());
    assert!(!status().contains("hot row"));

    holder.batch_execute("ALTER DATABASE tidepool SET tidepool.increments = lazy").unwrap();
    let mut payers = [0, 1, 2].map(|node| cluster.connect(node));
    for sql in [ADD, "COMMIT"] {
        payers.iter_mut().for_each(|payer| payer.batch_execute(sql).unwrap());
    }
    assert_eq!(holder.query_one("SELECT total FROM fees", &[]).unwrap().get::<_, i64>(0), 7);
}

#[test]
fn a_table_that_is_restored_from_a_dump_still_defers_them() {
    let cluster = start("");
    let mut owner = cluster.connect(0);
    for sql in [FEES, "ALTER TABLE fees SET (increments = deferred)", "CREATE DATABASE restored"] {
        owner.batch_execute(sql).unwrap();
    }
    let dump = cluster.scratch().join("dump.sql");
    succeed(cluster.command("pg_dump").arg("-f").arg(&dump));
    succeed(
        cluster.command("psql").args(["-Xd", "restored", "-vON_ERROR_STOP=1", "-f"]).arg(&dump),
    );

    let writers = [1, 2].map(|node| {
        let mut config = cluster.config(node);
        config.dbname("restored").options("-c lock_timeout=30s");
        let mut writer = config.connect(tidepool_testbed::postgres::NoTls).unwrap();
        writer.batch_execute(ADD).unwrap();
        writer
    });
    let totals = writers.map(|mut writer| rows(&mut writer, "COMMIT; SELECT total FROM fees"));
    assert_eq!(totals, [["1"], ["2"]]);
}

#[test]
fn a_row_is_read_through_its_parent_after_an_increment() {
    let cluster = start("");
    let [mut reader, mut other] = [0, 1].map(|node| cluster.connect(node));
    let tables = "CREATE TABLE totals (id int PRIMARY KEY, total bigint) PARTITION BY RANGE (id);
        CREATE TABLE fees PARTITION OF totals DEFAULT WITH (increments = deferred); INSERT INTO fees VALUES (1, 0)";
    rows(&mut reader, tables);
    rows(&mut reader, ADD);
    rows(&mut other, ADD);
    let reading =
        std::thread::spawn(move || rows(&mut reader, "SELECT total FROM totals WHERE id = 1"));
    let waits = "SELECT count(*) FROM pg_locks WHERE NOT granted";
    eventually("the reader waits", || rows(&mut other, waits) == ["1"]);
    rows(&mut other, "COMMIT");
    assert_eq!(reading.join().unwrap(), ["2"]);
}
