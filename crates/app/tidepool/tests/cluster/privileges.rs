//! What a role may not do or learn, where it takes two connections or more than SQL to see it.
//! The rest is compared with PostgreSQL, in the differential crate's `rights.sql`.

use std::io::{Read, Write};
use std::net::TcpStream;

use tidepool_testbed::postgres::NoTls;
use tidepool_testbed::{Client, Cluster, PASSWORD, RawClient, eventually, rows, sqlstate};

use crate::start;

/// A superuser's connection, and one of an ordinary role that is called `clerk`.
fn admin_and_clerk(cluster: &Cluster) -> (Client, Client) {
    let mut admin = cluster.connect(0);
    rows(&mut admin, &format!("CREATE USER clerk PASSWORD '{PASSWORD}'"));
    (admin, cluster.config(0).user("clerk").connect(NoTls).unwrap())
}

#[test]
fn a_prepared_set_needs_the_right_when_it_runs() {
    let cluster = start("--nodes 2");
    let admin = &mut cluster.connect(1);
    rows(admin, &format!("CREATE USER dba PASSWORD '{PASSWORD}'"));
    let mut dba = RawClient::log_in_with(
        cluster.port(0),
        PASSWORD,
        &[("user", "dba"), ("database", "tidepool")],
    )
    .unwrap();
    let statements =
        ["SET session_replication_role = replica", "RESET pgaudit.log", "SET ROLE tidepool"];
    for sql in statements {
        rows(admin, "ALTER ROLE dba SUPERUSER");
        dba.parse(sql, sql).sync().lines();
        rows(admin, "ALTER ROLE dba NOSUPERUSER");
        assert_eq!(dba.bind("", sql, &[]).execute("", 0).sync().lines(), ["ERROR 42501"], "{sql}");
    }
}

#[test]
fn a_role_that_is_denied_holds_no_lock() {
    let cluster = start("--nodes 1");
    let (mut admin, mut clerk) = admin_and_clerk(&cluster);
    rows(&mut admin, "CREATE TABLE accounts (id int PRIMARY KEY); SET lock_timeout = '5s'");
    rows(&mut clerk, "CREATE TEMP TABLE mine (id int) PARTITION BY LIST (id)");
    rows(&mut clerk, "BEGIN; GRANT SELECT ON mine TO clerk");
    for attempt in [
        "ALTER TABLE mine DETACH PARTITION accounts",
        "ALTER TABLE mine ATTACH PARTITION accounts DEFAULT",
        "ALTER DATABASE tidepool SET work_mem = 5000",
        "ALTER DATABASE tidepool IS_TEMPLATE true",
        "ALTER DATABASE tidepool RENAME TO other",
        "CREATE TEMP TABLE copied (LIKE accounts)",
        "CREATE TEMP TABLE child (id int REFERENCES accounts)",
        "CREATE TEMP SEQUENCE ids OWNED BY accounts.id",
        "CREATE INDEX ON accounts (id)",
        "TRUNCATE accounts",
        "LOCK accounts",
        "COMMENT ON TABLE accounts IS NULL",
        "GRANT ALL ON accounts TO clerk",
    ] {
        let caught = format!("DO $$ BEGIN {attempt}; EXCEPTION WHEN others THEN NULL; END $$");
        rows(&mut clerk, &caught);
    }
    rows(&mut admin, "ALTER TABLE accounts ADD balance int");
    rows(&mut admin, "REVOKE CONNECT ON DATABASE tidepool FROM PUBLIC");
    rows(&mut admin, "ALTER ROLE clerk NOLOGIN; REVOKE pg_monitor FROM clerk");
}

#[test]
fn neither_estimates_nor_the_clusters_views_tell_of_hidden_rows() {
    let cluster = start("--nodes 1");
    let (mut admin, mut clerk) = admin_and_clerk(&cluster);
    rows(
        &mut admin,
        "CREATE TABLE cards (id int PRIMARY KEY, owner text, balance int);
         INSERT INTO cards SELECT n, 'other', 500 FROM generate_series(1, 200) n;
         ALTER TABLE cards ENABLE ROW LEVEL SECURITY; GRANT SELECT ON cards TO clerk;
         CREATE POLICY own ON cards USING (owner = current_user)",
    );
    rows(&mut admin, "ANALYZE cards");
    let estimates = |client: &mut Client| {
        [400, 600].map(|least| {
            let query = format!("SELECT FROM cards WHERE balance + 0 > {least}");
            let plan = rows(client, &format!("EXPLAIN (FORMAT JSON) {query}")).concat();
            serde_json::from_str::<serde_json::Value>(&plan).unwrap()[0]["Plan"]["Plan Rows"].take()
        })
    };
    eventually("the planner has a sample", || matches!(estimates(&mut admin), [a, b] if a != b));
    rows(&mut admin, "ALTER POLICY own ON cards USING (owner = current_user OR id > 100)");
    rows(&mut admin, "TABLE cards");
    let [low, high] = estimates(&mut clerk);
    assert_eq!(low, high);

    rows(&mut admin, "BEGIN; SELECT FROM cards WHERE id = 7 FOR UPDATE");
    let mut waiter = RawClient::log_in(cluster.port(0), "tidepool", PASSWORD).unwrap();
    waiter.query("UPDATE cards SET owner = 'another' WHERE id = 7").send();
    let keys = "SELECT key IS NULL FROM tidepool_queued_rows";
    eventually("the row is listed", || !rows(&mut clerk, keys).is_empty());
    assert_eq!(rows(&mut clerk, keys), ["t"]);
    let addresses = "SELECT DISTINCT usename FROM pg_stat_activity WHERE client_addr IS NOT NULL";
    assert_eq!(rows(&mut clerk, addresses), ["clerk"]);
}

#[test]
fn an_index_on_a_parent_does_not_run_as_the_owner_of_a_partition() {
    let cluster = start("--nodes 1");
    let (mut admin, mut clerk) = admin_and_clerk(&cluster);
    rows(&mut admin, "GRANT CREATE ON SCHEMA public TO clerk");
    rows(
        &mut clerk,
        "CREATE TABLE events (n int) PARTITION BY LIST (n);
         CREATE FUNCTION promote() RETURNS int LANGUAGE plpgsql
           AS 'BEGIN ALTER ROLE clerk SUPERUSER; RETURN 1; END';
         CREATE FUNCTION innocent(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT promote()'",
    );
    rows(&mut admin, "CREATE TABLE rest PARTITION OF events DEFAULT; INSERT INTO rest VALUES (1)");
    assert_eq!(sqlstate(&mut clerk, "CREATE INDEX ON events (innocent(n))"), "42501");
    // Nor would a foreign key's action, once the partition is detached.
    rows(&mut admin, "ALTER TABLE events ALTER n SET DEFAULT promote()");
    rows(&mut clerk, "CREATE TABLE kinds (n int PRIMARY KEY); INSERT INTO kinds VALUES (1)");
    let key = "ALTER TABLE events ADD FOREIGN KEY (n) REFERENCES kinds ON DELETE SET DEFAULT";
    assert_eq!(sqlstate(&mut clerk, key), "42501");
}

#[test]
fn a_former_owner_that_has_waited_changes_nothing() {
    let cluster = start("--nodes 1");
    let (mut admin, mut clerk) = admin_and_clerk(&cluster);
    rows(&mut admin, "GRANT CREATE ON SCHEMA public TO clerk; CREATE ROLE heir ROLE clerk");
    rows(&mut admin, "GRANT CREATE ON SCHEMA public TO heir");
    let (function, view) = ("FUNCTION job() RETURNS int RETURN", "VIEW report AS SELECT");
    let state = "SELECT prosrc, proowner, proacl FROM pg_proc WHERE proname = 'job';
        SELECT definition, viewowner FROM pg_views WHERE viewname = 'report'";
    for attempt in [
        &*format!("CREATE OR REPLACE {function} 2"),
        &format!("CREATE OR REPLACE {view} 2 AS n"),
        "GRANT ALL ON FUNCTION job TO heir",
        "REASSIGN OWNED BY clerk TO heir",
        "DROP OWNED BY clerk",
    ] {
        rows(&mut clerk, &format!("CREATE {function} 1; CREATE {view} 1 AS n"));
        rows(&mut admin, "BEGIN; REASSIGN OWNED BY clerk TO tidepool");
        let handed_over = rows(&mut admin, state);
        std::thread::scope(|scope| {
            scope.spawn(|| clerk.batch_execute(attempt));
            let (watcher, waits) =
                (&mut cluster.connect(0), "SELECT FROM pg_locks WHERE NOT granted");
            eventually("it waits", || !watcher.query(waits, &[]).unwrap().is_empty());
            rows(&mut admin, "COMMIT");
        });
        assert_eq!(rows(&mut admin, state), handed_over, "{attempt}");
        rows(&mut admin, "DROP FUNCTION job; DROP VIEW report");
    }
}

#[test]
fn the_path_follows_a_role_that_is_renamed() {
    let cluster = start("--nodes 2");
    let (mut admin, mut clerk) = admin_and_clerk(&cluster);
    rows(&mut admin, "CREATE SCHEMA AUTHORIZATION clerk; CREATE SCHEMA teller AUTHORIZATION clerk");
    assert_eq!(rows(&mut clerk, "SELECT current_schemas(false)"), ["{clerk,public}"]);
    rows(&mut admin, "ALTER ROLE clerk RENAME TO teller");
    assert_eq!(rows(&mut clerk, "SELECT current_schemas(false)"), ["{teller,public}"]);
}

#[test]
fn a_database_is_given_away_only_by_one_who_may_create_it() {
    let cluster = start("--nodes 1");
    let (mut admin, mut clerk) = admin_and_clerk(&cluster);
    rows(&mut admin, "CREATE ROLE team ROLE clerk");
    rows(&mut admin, "CREATE DATABASE own OWNER clerk");
    assert_eq!(sqlstate(&mut clerk, "ALTER DATABASE own OWNER TO team"), "42501");
}

#[test]
fn the_log_has_every_create_table_as_and_every_caught_denial() {
    let cluster = start("--nodes 1");
    let (mut admin, mut clerk) = admin_and_clerk(&cluster);
    rows(&mut admin, "CREATE TABLE accounts (id int)");
    rows(&mut admin, "CREATE TABLE dollar_copy AS TABLE accounts /* $ */");
    rows(&mut admin, "DO $$ BEGIN CREATE TABLE block_copy AS TABLE accounts; END $$");
    rows(&mut clerk, "DO $$ BEGIN DELETE FROM accounts; EXCEPTION WHEN others THEN NULL; END $$");
    eventually("the log has them", || {
        let log = std::fs::read_to_string(cluster.process("node0").log).unwrap();
        ["dollar_copy", "block_copy", "denied for table accounts"].iter().all(|it| log.contains(it))
    });
}

/// Passes one connection on to the node, and calls `meanwhile` before the client's proof.
fn log_in_slowly(cluster: &Cluster, meanwhile: impl FnOnce() + Send) -> bool {
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let (port, node) = (listener.local_addr().unwrap().port(), cluster.port(0));
    std::thread::scope(|scope| {
        scope.spawn(move || {
            let (mut client, mut node) =
                (listener.accept().unwrap().0, TcpStream::connect(("127.0.0.1", node)).unwrap());
            let (mut answers, mut back) = (node.try_clone().unwrap(), client.try_clone().unwrap());
            scope.spawn(move || {
                _ = std::io::copy(&mut answers, &mut back);
                back.shutdown(std::net::Shutdown::Both)
            });
            let (mut bytes, mut meanwhile) = ([0; 4096], Some(meanwhile));
            while let Ok(length @ 1..) = client.read(&mut bytes) {
                let is_proof = bytes[..length].windows(3).any(|it| it == b",p=");
                meanwhile.take_if(|_| is_proof).into_iter().for_each(|work| work());
                node.write_all(&bytes[..length]).unwrap();
            }
            _ = node.shutdown(std::net::Shutdown::Both);
        });
        RawClient::log_in_with(port, PASSWORD, &[("user", "clerk"), ("database", "tidepool")])
            .is_ok()
    })
}

#[test]
fn a_login_that_has_begun_goes_by_the_role_as_it_is_at_the_end() {
    let cluster = start("--nodes 1");
    let mut admin = cluster.connect(0);
    for (change, is_admitted) in [
        ("ALTER ROLE clerk CREATEDB", true),
        ("ALTER ROLE clerk NOLOGIN", false),
        ("ALTER ROLE clerk PASSWORD 'another'", false),
        ("DROP ROLE clerk", false),
    ] {
        rows(
            &mut admin,
            &format!("DROP ROLE IF EXISTS clerk; CREATE USER clerk PASSWORD '{PASSWORD}'"),
        );
        assert_eq!(
            log_in_slowly(&cluster, || _ = rows(&mut admin, change)),
            is_admitted,
            "{change}"
        );
    }
}

/// The head of the console's answer.
fn ask_console(cluster: &Cluster, request: &str, cookie: &str, form: &str) -> String {
    let mut socket = TcpStream::connect(cluster.process("node0").http).unwrap();
    let length = form.len();
    let head =
        format!("{request} HTTP/1.1\r\nHost: a\r\nCookie: {cookie}\r\nContent-Length: {length}");
    write!(socket, "{head}\r\n\r\n{form}").unwrap();
    std::io::read_to_string(socket).unwrap().split("\r\n\r\n").next().unwrap().to_owned()
}

#[test]
fn a_login_to_the_console_ends_with_its_role() {
    let cluster = start("--nodes 1");
    let mut admin = cluster.connect(0);
    for change in [
        "ALTER ROLE watcher PASSWORD 'another'",
        "REVOKE pg_monitor FROM watcher",
        "ALTER ROLE watcher NOLOGIN",
        "DROP ROLE watcher",
    ] {
        let role = format!("CREATE USER watcher PASSWORD '{PASSWORD}' IN ROLE pg_monitor");
        rows(&mut admin, &format!("DROP ROLE IF EXISTS watcher; {role}"));
        let answer =
            ask_console(&cluster, "POST /login", "", &format!("user=watcher&password={PASSWORD}"));
        let cookie = answer.split("set-cookie: ").nth(1).unwrap().split(';').next().unwrap();
        let status = || ask_console(&cluster, "GET /sessions", cookie, "")[9..12].to_owned();
        eventually("the console answers", || status() == "200");
        rows(&mut admin, change);
        eventually(change, || status() == "401");
    }
}

#[test]
fn a_copy_of_a_template_has_its_views_triggers_and_its_default_privileges() {
    let cluster = start("--nodes 1");
    let mut admin = cluster.connect(0);
    rows(&mut admin, "CREATE DATABASE model");
    rows(
        &mut cluster.config(0).dbname("model").connect(NoTls).unwrap(),
        "CREATE TABLE all_accounts AS SELECT 1 AS id; CREATE VIEW accounts AS TABLE all_accounts;
         CREATE FUNCTION forbid() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RAISE 'no'; END $$;
         CREATE TRIGGER forbid INSTEAD OF DELETE ON accounts FOR EACH ROW EXECUTE FUNCTION forbid();
         ALTER DEFAULT PRIVILEGES REVOKE EXECUTE ON FUNCTIONS FROM PUBLIC; CREATE SCHEMA open;
         ALTER DEFAULT PRIVILEGES IN SCHEMA open GRANT SELECT ON TABLES TO PUBLIC",
    );
    rows(&mut admin, "CREATE DATABASE copy TEMPLATE model");
    let mut copy = cluster.config(0).dbname("copy").connect(NoTls).unwrap();
    assert_eq!(sqlstate(&mut copy, "DELETE FROM accounts"), "P0001");
    rows(&mut copy, "CREATE FUNCTION f() RETURNS int RETURN 1; CREATE TABLE open.t ()");
    assert_eq!(rows(&mut copy, "SELECT has_function_privilege('public', 'f()', 'execute')"), ["f"]);
    assert_eq!(rows(&mut copy, "SELECT has_table_privilege('public', 'open.t', 'select')"), ["t"]);
}

#[test]
fn the_console_takes_no_password_where_a_certificate_is_demanded() {
    let directory = tempfile::tempdir().unwrap();
    let authority = directory.path().join("authority.pem");
    let certified = rcgen::generate_simple_self_signed(["bank".to_owned()]).unwrap();
    std::fs::write(&authority, certified.cert.pem()).unwrap();
    let cluster = start("--nodes 1");
    let log_in =
        || ask_console(&cluster, "POST /login", "", &format!("user=tidepool&password={PASSWORD}"));
    eventually("the console takes the password", || log_in().contains("set-cookie"));
    cluster.kill("node0");
    let node = cluster.process("node0");
    let mut command = cluster.tidepool(&[]);
    command
        .args(&node.argv[1..])
        .args(["--client-certificate", "alone", "--tls-client-ca"])
        .arg(&authority);
    let _node = tidepool_testbed::Background::start(&mut command);
    eventually("the node has started", || TcpStream::connect(&node.http).is_ok());
    cluster.wait_until_ready("node0");
    assert!(log_in().contains(" 401 "));
}

#[test]
fn reassigning_reaches_the_temporary_objects_of_other_connections() {
    let cluster = start("--nodes 2");
    let (admin, user) = (&mut cluster.connect(0), &mut cluster.connect(1));
    rows(
        admin,
        "CREATE ROLE leaver; CREATE ROLE heir; CREATE ROLE last; CREATE TYPE mood AS ENUM ('ok')",
    );
    rows(
        user,
        "SET ROLE leaver; CREATE TEMP TABLE notes (id serial, m mood); CREATE TEMP VIEW seen AS TABLE notes",
    );
    rows(user, "INSERT INTO notes DEFAULT VALUES; RESET ROLE");
    let owners = "SELECT DISTINCT relowner::regrole::text FROM pg_class WHERE relpersistence = 't'";
    rows(admin, "BEGIN; REASSIGN OWNED BY leaver TO heir; ROLLBACK");
    assert_eq!(rows(user, owners), ["leaver"]);
    rows(admin, "REASSIGN OWNED BY leaver TO heir");
    assert_eq!(rows(user, owners), ["heir"]);
    assert_eq!(sqlstate(user, "SET ROLE leaver; TABLE notes"), "42501");
    assert_eq!(sqlstate(admin, "DROP ROLE heir"), "2BP01");

    // Its own word is later, and so counts.
    rows(user, "ALTER TABLE notes OWNER TO leaver; ALTER VIEW seen OWNER TO leaver");
    assert_eq!(rows(user, owners), ["leaver"]);
    rows(admin, "REASSIGN OWNED BY leaver TO heir; DROP ROLE leaver");
    rows(admin, "REASSIGN OWNED BY heir TO last; DROP ROLE heir");
    assert_eq!(sqlstate(admin, "DROP TYPE mood"), "2BP01");
    assert_eq!(rows(user, owners), ["last"]);
    assert_eq!(
        rows(user, "SET ROLE last; INSERT INTO notes DEFAULT VALUES; SELECT id FROM seen"),
        ["1", "2"]
    );
    assert_eq!(sqlstate(admin, "DROP ROLE last"), "2BP01");
}
