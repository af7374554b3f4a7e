//! A large write obeys the DDL that comes to a partition before the write does.

use std::io::Write;
use std::thread;

use tidepool_testbed::{Client, eventually, rows};

use crate::start;

const ROWS: u64 = 5000;
const WAITING: &str = "SELECT count(*) FROM pg_stat_activity WHERE wait_event_type = 'Lock'";
const LEDGER: &str = "
    CREATE TABLE entries (id int PRIMARY KEY, account int) PARTITION BY RANGE (id);
    CREATE TABLE january PARTITION OF entries FOR VALUES FROM (0) TO (1000);
    CREATE TABLE rest PARTITION OF entries DEFAULT;
    CREATE TABLE audit (seen bigint);
    CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql
    AS 'BEGIN INSERT INTO audit SELECT count(*) FROM entries WHERE id = 4999; RETURN NULL; END'";

type Written = Result<u64, tidepool_testbed::postgres::Error>;

/// The last row has the account of the first in `rest`.
fn insert(client: &mut Client) -> Written {
    client.execute("INSERT INTO entries SELECT id, id % 3999 FROM generate_series(0, 4999) id", &[])
}

fn copy(client: &mut Client) -> Written {
    let mut writer = client.copy_in("COPY entries FROM STDIN")?;
    (0..ROWS).for_each(|id| _ = writeln!(writer, "{id}\t{}", id % 3999));
    writer.finish()
}

/// The write waits at its first row while the DDL runs. Returns its SQLSTATE, or the answer to `question`.
fn beside(write: fn(&mut Client) -> Written, ddl: &str, question: &str) -> String {
    let cluster = start("--nodes 3 --threads 1");
    let [mut batch, mut holder, mut admin] = [0, 1, 2].map(|node| cluster.connect(node));
    rows(&mut admin, LEDGER);
    rows(&mut holder, "BEGIN; INSERT INTO january VALUES (0)");
    let written = thread::scope(|scope| {
        let writing = scope.spawn(|| write(&mut batch));
        eventually("the write waits", || rows(&mut admin, WAITING) == ["1"]);
        rows(&mut admin, ddl);
        rows(&mut holder, "ROLLBACK");
        writing.join().unwrap()
    });
    match written {
        Ok(count) => assert_eq!(count, ROWS),
        Err(error) => return error.code().expect("the server has answered").code().to_owned(),
    }
    rows(&mut admin, question).join(" ")
}

/// The DDL comes before the client sends its rows. Nodes that have done so little number their catalogs alike.
fn in_slow_copy(ddl: &str, question: &str) -> String {
    let cluster = start("--nodes 3 --threads 1");
    let [mut batch, _idle, mut admin] = [0, 1, 2].map(|node| cluster.connect(node));
    rows(&mut admin, LEDGER);
    let mut writer = batch.copy_in("COPY entries FROM STDIN").unwrap();
    rows(&mut admin, ddl);
    (0..ROWS).for_each(|id| _ = writeln!(writer, "{id}\t{id}"));
    assert_eq!(writer.finish().unwrap(), ROWS);
    rows(&mut admin, question).join(" ")
}

#[test]
fn a_new_index_gets_every_row() {
    let question = "SELECT coalesce(tidepool_check_table('rest'), 'sound')";
    assert_eq!(in_slow_copy("CREATE INDEX ON rest (account)", question), "sound");
}

#[test]
fn a_new_partition_gets_its_rows() {
    let ddl = "CREATE TABLE february PARTITION OF entries FOR VALUES FROM (1000) TO (4500)";
    assert_eq!(in_slow_copy(ddl, "SELECT count(*) FROM february"), "3500");
}

#[test]
fn a_new_trigger_fires_for_every_row_after_the_last() {
    let ddl = "CREATE TRIGGER note AFTER INSERT ON rest FOR EACH ROW EXECUTE FUNCTION note()";
    for write in [insert, copy] {
        assert_eq!(beside(write, ddl, "SELECT sum(seen) FROM audit"), "4000");
    }
}

#[test]
fn a_new_constraint_holds() {
    for (constraint, state) in [
        ("UNIQUE (account)", "23505"),
        ("UNIQUE (account) INITIALLY DEFERRED", "23505"),
        ("EXCLUDE (account WITH =)", "23P01"),
    ] {
        let ddl = format!("ALTER TABLE rest ADD {constraint}");
        assert_eq!(beside(insert, &ddl, "SELECT 'committed'"), state, "{constraint}");
    }
}

#[test]
fn a_long_copy_may_bring_a_parent_last() {
    let cluster = start("--nodes 1 --threads 2");
    let client = &mut cluster.connect(0);
    rows(
        client,
        "CREATE TABLE records (id int PRIMARY KEY, owner int, note text) PARTITION BY RANGE (id);
         CREATE TABLE owners PARTITION OF records FOR VALUES FROM (0) TO (1) PARTITION BY RANGE (id);
         CREATE TABLE all_owners PARTITION OF owners DEFAULT;
         CREATE TABLE letters PARTITION OF records DEFAULT;
         ALTER TABLE letters ADD FOREIGN KEY (owner) REFERENCES owners",
    );
    let mut writer = client.copy_in("COPY records FROM STDIN").unwrap();
    (0..1400).rev().for_each(|id| _ = writeln!(writer, "{id}\t0\t{id:010000}"));
    assert_eq!(writer.finish().unwrap(), 1400);
}

#[test]
fn ddl_that_waits_for_a_copy_does_not_fail_it() {
    let cluster = start("--nodes 2 --threads 1");
    let [mut batch, mut admin, mut watcher] = [0, 1, 1].map(|node| cluster.connect(node));
    for (parent, lines, outcome) in [
        ("entries", "1\t2\n2\t2\n", Ok(2)),
        ("accounts", "1\t2\n", Err("23503".to_owned())),
        ("accounts", "7\t7\n", Err("23505".to_owned())),
    ] {
        let schema = format!(
            "DROP TABLE IF EXISTS accounts, entries; CREATE TABLE accounts (id int PRIMARY KEY);
             CREATE TABLE entries (id int PRIMARY KEY, parent int REFERENCES {parent});
             INSERT INTO accounts VALUES (7); INSERT INTO entries VALUES (7, 7)"
        );
        rows(&mut admin, &schema);
        let mut writer = batch.copy_in("COPY entries FROM STDIN").unwrap();
        writer.write_all(lines.as_bytes()).unwrap();
        let written = thread::scope(|scope| {
            scope.spawn(|| rows(&mut admin, "CREATE INDEX ON entries (parent)"));
            let blocked = format!("{WAITING} AND pg_blocking_pids(pid) <> '{{}}'");
            eventually("the DDL waits", || rows(&mut watcher, &blocked) == ["1"]);
            writer.finish()
        });
        assert_eq!(written.map_err(|it| it.code().unwrap().code().to_owned()), outcome);
    }
}
