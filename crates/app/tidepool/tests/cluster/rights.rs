//! An ordinary role may do what it may in PostgreSQL, and no more.

use std::io::Write;

use tidepool_testbed::postgres::NoTls;
use tidepool_testbed::{Client, Cluster, eventually, rows, sqlstate};

use crate::start;

fn admin_and_clerk(setup: &str) -> (Cluster, Client, Client) {
    let cluster = start("--nodes 1");
    let mut admin = cluster.connect(0);
    rows(
        &mut admin,
        &format!(
            "CREATE USER clerk NOINHERIT PASSWORD 'secret'; CREATE ROLE teller ROLE clerk; {setup}"
        ),
    );
    let clerk = cluster.config(0).user("clerk").password("secret").connect(NoTls).unwrap();
    (cluster, admin, clerk)
}

#[test]
fn a_statement_needs_its_privileges_when_it_runs_and_not_when_it_is_prepared() {
    let (_cluster, _, clerk) = &mut admin_and_clerk(
        "CREATE TABLE accounts AS SELECT 5 AS balance; GRANT SELECT ON accounts TO teller;
         CREATE SCHEMA closed; CREATE TABLE closed.vault ()",
    );
    let statement = clerk.prepare("SELECT balance FROM accounts WHERE balance > $1").unwrap();
    rows(clerk, "PREPARE s AS TABLE accounts");
    assert_eq!(sqlstate(clerk, "PREPARE t AS TABLE closed.vault"), "42501");
    for _ in 0..2 {
        assert_eq!(clerk.query(&statement, &[&0]).unwrap_err().code().unwrap().code(), "42501");
        for sql in ["EXECUTE s", "EXPLAIN EXECUTE s", "TABLE accounts"] {
            assert_eq!(sqlstate(clerk, sql), "42501", "{sql}");
        }
        assert_eq!(rows(clerk, "BEGIN; SET LOCAL ROLE teller; EXECUTE s"), ["5"]);
        assert_eq!(clerk.query_one(&statement, &[&0]).unwrap().get::<_, i32>(0), 5);
        rows(clerk, "COMMIT");
    }
}

#[test]
fn what_another_role_is_doing_is_for_monitors_alone() {
    let (cluster, admin, clerk) = &mut admin_and_clerk("CREATE TABLE payroll (id int)");
    rows(admin, "REVOKE CONNECT ON DATABASE tidepool FROM PUBLIC");
    let mut loader = cluster.connect(0);
    let mut load = loader.copy_in("COPY payroll FROM STDIN").unwrap();
    load.write_all(&b"1\n".repeat(100_000)).and_then(|()| load.flush()).unwrap();
    let loads = "SELECT relid IS NULL, tuples_processed IS NULL FROM pg_stat_progress_copy";
    eventually("the load shows", || !rows(clerk, loads).is_empty());
    let sessions = "SELECT (SELECT count(state) + count(query_start) FROM pg_stat_activity WHERE usename <> user) = 0,
        (SELECT count(state) + count(query_start) FROM tidepool_activity WHERE user_name <> user) = 0";
    assert_eq!([rows(clerk, loads), rows(clerk, sessions)], [["t|t"]; 2]);
    assert_eq!(sqlstate(clerk, "SELECT pg_database_size('tidepool')"), "42501");
    rows(admin, "ALTER ROLE clerk INHERIT; GRANT pg_monitor TO clerk");
    assert_eq!([rows(clerk, loads), rows(clerk, sessions)], [["f|f"]; 2]);
    assert_eq!(rows(clerk, "SELECT pg_database_size('tidepool') >= 0"), ["t"]);
}

#[test]
fn what_postgresql_denies_is_denied() {
    let (cluster, admin, clerk) = &mut admin_and_clerk(
        "ALTER ROLE clerk REPLICATION; ALTER ROLE clerk SET app.branch = north;
         GRANT CREATE ON DATABASE tidepool TO clerk; GRANT CREATE ON SCHEMA public TO clerk",
    );
    rows(admin, "CREATE DATABASE other OWNER clerk");
    let other = &mut cluster.config(0).dbname("other").connect(NoTls).unwrap();
    rows(other, "SELECT pg_create_logical_replication_slot('theirs', 'pgoutput')");
    rows(
        clerk,
        "CREATE PUBLICATION own; ALTER ROLE clerk RESET ALL;
         CREATE TABLE parents (id int PRIMARY KEY); INSERT INTO parents VALUES (1), (2);
         CREATE TABLE children AS SELECT 1 AS shown, 2 AS hidden UNION SELECT NULL, NULL;
         ALTER TABLE parents ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY; CREATE POLICY one ON parents USING (id = 1);
         ALTER TABLE children ADD FOREIGN KEY (shown) REFERENCES parents,
             ADD CONSTRAINT later FOREIGN KEY (hidden) REFERENCES parents NOT VALID",
    );
    assert_eq!(
        rows(admin, "SELECT rolconfig FROM pg_roles WHERE rolname = 'clerk'"),
        ["{app.branch=north}"]
    );
    for (sql, state) in [
        ("ALTER ROLE clerk SET app.branch = south", "42501"),
        ("ALTER ROLE clerk RESET app.branch", "42501"),
        ("ALTER DATABASE other SET app.branch = south", "42501"),
        ("CREATE FUNCTION f() RETURNS int SET app.branch = south RETURN 1", "42501"),
        ("ALTER PUBLICATION own OWNER TO teller", "42501"),
        ("SELECT pg_replication_slot_advance('theirs', pg_current_wal_lsn())", "55000"),
        ("ALTER TABLE children ADD FOREIGN KEY (hidden) REFERENCES parents", "23503"),
        ("ALTER TABLE children VALIDATE CONSTRAINT later", "23503"),
    ] {
        assert_eq!(sqlstate(clerk, sql), state, "{sql}");
    }
    rows(admin, "ALTER ROLE clerk SUPERUSER");
    assert_eq!(sqlstate(clerk, "SET SESSION AUTHORIZATION teller"), "42501");
}
