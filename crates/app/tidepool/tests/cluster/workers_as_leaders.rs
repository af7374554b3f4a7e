//! A worker has its leader's modes and table locks, and is bound by the same limits.

use tidepool_testbed::{Client, Cluster, rows, sqlstate};

use crate::start;

fn forcing_workers(cluster: &Cluster) -> Client {
    let mut client = cluster.connect(0);
    rows(
        &mut client,
        "CREATE TABLE t AS SELECT generate_series(1, 10) id; SET debug_parallel_query = on",
    );
    client
}

#[test]
fn workers_show_their_leaders_modes() {
    let cluster = start("--nodes 2 --threads 1");
    let client = &mut forcing_workers(&cluster);
    rows(
        client,
        "CREATE TABLE names AS VALUES ('transaction_isolation'), ('transaction_read_only')",
    );
    let shown = rows(
        client,
        "SELECT column1 FROM names WHERE current_setting(column1) IN ('read committed', 'off')",
    );
    assert_eq!(shown.len(), 2);
}

#[test]
fn no_handler_catches_what_befalls_only_a_worker() {
    let cluster = start("--nodes 2 --threads 1");
    let client = &mut forcing_workers(&cluster);
    rows(
        client,
        "CREATE TABLE rates AS SELECT 10 AS rate; CREATE SEQUENCE numbers;
         CREATE FUNCTION or_zero(query text, id int, OUT result int) LANGUAGE plpgsql STABLE PARALLEL SAFE
         AS 'BEGIN EXECUTE query INTO result; EXCEPTION WHEN OTHERS THEN result = 0; END'",
    );
    rows(client, "BEGIN; LOCK rates");
    assert_eq!(rows(client, "SELECT sum(or_zero('TABLE rates', id)) FROM t"), ["100"]);
    assert_eq!(
        rows(client, "SELECT sum(or_zero('SELECT nextval(''numbers'')', id)) FROM t"),
        ["55"]
    );
}

/// Its one row would take days.
#[test]
fn a_worker_that_never_yields_is_stopped() {
    let cluster = start("--nodes 2 --threads 1");
    let client = &mut forcing_workers(&cluster);
    let endless = "SELECT count(*) FROM t WHERE jsonb_path_exists(('[' || repeat('1, ', 30000) || id || ']')::jsonb,
                   '$[*] ? (exists($[*] ? (exists($[*] ? (@ == 0)))))')";
    assert_eq!(
        sqlstate(client, &format!("SET LOCAL statement_timeout = '1s'; {endless}")),
        "57014"
    );
    assert_eq!(rows(&mut cluster.connect(1), "SELECT count(*) FROM t"), ["10"]);
}
