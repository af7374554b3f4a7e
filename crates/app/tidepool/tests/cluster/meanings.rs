//! What stored things mean after a change, where it takes two connections or databases to see it.
//! The rest is compared with PostgreSQL, in the differential crate's `following.sql`.

use tidepool_testbed::postgres::NoTls;
use tidepool_testbed::{Client, Cluster, eventually, rows, sqlstate};

use crate::start;

fn enter(cluster: &Cluster, database: &str) -> Client {
    cluster.config(0).dbname(database).connect(NoTls).unwrap()
}

#[test]
fn a_temporary_table_follows_a_type_that_another_connection_alters() {
    let cluster = start("--nodes 2");
    let (mut owner, mut stager) = (cluster.connect(0), cluster.connect(1));
    rows(&mut owner, "CREATE TYPE state AS ENUM ('open', 'new'); CREATE TABLE orders (s state)");
    rows(&mut stager, "CREATE TEMP TABLE staging (s state)");
    rows(&mut owner, "ALTER TYPE state RENAME VALUE 'open' TO 'legacy'");
    rows(&mut owner, "ALTER TYPE state RENAME VALUE 'new' TO 'open'");
    rows(&mut owner, "ALTER TYPE state ADD VALUE 'paid'");
    rows(&mut stager, "INSERT INTO staging VALUES ('open'), ('paid')");
    rows(&mut stager, "INSERT INTO orders TABLE staging");
    assert_eq!(rows(&mut owner, "SELECT s FROM orders ORDER BY s"), ["open", "paid"]);
}

#[test]
fn a_temporary_object_keeps_its_owner_and_its_type_while_its_connection_lasts() {
    let cluster = start("--nodes 3");
    let mut admin = cluster.connect(0);
    let stage = |node, role: &str| {
        let mut stager = cluster.connect(node);
        let making = format!("CREATE ROLE {role}; CREATE TYPE {role} AS ENUM (); SET ROLE {role}");
        rows(&mut stager, &making);
        rows(&mut stager, &format!("CREATE TEMP TABLE kept (k {role}); RESET ROLE"));
        for kind in ["ROLE", "TYPE"] {
            assert_eq!(sqlstate(&mut cluster.connect(0), &format!("DROP {kind} {role}")), "2BP01");
        }
        stager
    };
    let mut disowned = stage(1, "disowned");
    rows(&mut admin, "DROP OWNED BY disowned; DROP ROLE disowned");
    assert_eq!(sqlstate(&mut disowned, "TABLE kept"), "42P01");

    drop(stage(1, "gone"));
    let _killed = stage(2, "killed");
    cluster.kill("node2");
    for role in ["gone", "killed"] {
        let dropping = format!("DROP ROLE {role}; DROP TYPE {role}");
        eventually(&dropping, || admin.batch_execute(&dropping).is_ok());
    }
}

#[test]
fn the_rows_of_a_copied_database_name_its_own_objects() {
    let cluster = start("--nodes 1");
    let mut admin = cluster.connect(0);
    rows(&mut admin, "CREATE DATABASE model");
    rows(
        &mut enter(&cluster, "model"),
        "CREATE TABLE entries (id int); CREATE TYPE side AS ENUM ('debit', 'credit');
         CREATE TYPE pair AS (s side, t regtype);
         CREATE TABLE holds (relation regclass PRIMARY KEY, s side UNIQUE, many regclass[], p pair);
         INSERT INTO holds VALUES ('entries', 'credit', '{holds,pg_class}', ROW('debit', 'side'));
         CREATE TABLE kinds (kind regtype UNIQUE, n int); CREATE INDEX ON kinds ((n + 1));
         INSERT INTO kinds VALUES ('side', 1)",
    );
    rows(&mut admin, "CREATE DATABASE copied TEMPLATE model");
    let mut copy = enter(&cluster, "copied");
    for found in [
        "holds WHERE relation = 'entries'::regclass",
        "holds WHERE s = 'credit' AND many = '{holds,pg_class}' AND (p).t = 'side'::regtype",
        "kinds WHERE kind = 'side'::regtype",
        "kinds WHERE n + 1 = 2",
    ] {
        assert_eq!(rows(&mut copy, &format!("SELECT count(*) FROM {found}")), ["1"], "{found}");
    }
    assert_eq!(sqlstate(&mut copy, "INSERT INTO holds VALUES ('entries')"), "23505");
    assert_eq!(sqlstate(&mut copy, "INSERT INTO kinds VALUES ('side')"), "23505");

    rows(&mut enter(&cluster, "model"), "CREATE INDEX ON kinds (kind) WHERE n > 0");
    assert_eq!(sqlstate(&mut admin, "CREATE DATABASE refused TEMPLATE model"), "0A000");
}

#[test]
fn a_row_that_is_cast_by_position_keeps_its_columns() {
    let cluster = start("--nodes 1");
    let client = &mut cluster.connect(0);
    rows(
        client,
        "CREATE TABLE rates (fee int, rate int);
         CREATE VIEW usual AS SELECT (ROW(1, 2)::rates).rate",
    );
    for change in ["ADD tax int", "DROP fee", "DROP fee, ADD tax int"] {
        assert_eq!(sqlstate(client, &format!("ALTER TABLE rates {change}")), "0A000", "{change}");
    }
    assert_eq!(rows(client, "ALTER TABLE rates RENAME fee TO charge; TABLE usual"), ["2"]);
}

#[test]
fn a_function_stays_variadic_while_a_definition_calls_it() {
    let cluster = start("--nodes 1");
    let client = &mut cluster.connect(0);
    rows(
        client,
        "CREATE FUNCTION size(VARIADIC int[]) RETURNS int RETURN cardinality($1);
         CREATE VIEW pair AS SELECT size(1, 2)",
    );
    let replace = "CREATE OR REPLACE FUNCTION size(int[]) RETURNS int RETURN 0";
    assert_eq!(sqlstate(client, replace), "0A000");
    assert_eq!(rows(client, &format!("TABLE pair; DROP VIEW pair; {replace}")), ["2"]);
}

#[test]
fn a_whole_row_stays_one_when_a_column_takes_its_name() {
    let cluster = start("--nodes 1");
    let client = &mut cluster.connect(0);
    rows(
        client,
        "CREATE TABLE memo (id int, CHECK (to_jsonb(memo) ? 'id'));
         ALTER TABLE memo ADD memo text",
    );
    assert_eq!(rows(client, "INSERT INTO memo VALUES (1, 'text') RETURNING id"), ["1"]);
}

#[test]
fn a_field_of_extract_that_is_no_word_is_printed_in_quotes() {
    let cluster = start("--nodes 1");
    let client = &mut cluster.connect(0);
    let field = "'day FROM d) > 0); CREATE USER intruder SUPERUSER; SELECT (extract(day'";
    rows(client, &format!("CREATE TABLE bait (d date CHECK (extract({field} FROM d) > 0))"));
    let printed =
        "SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE conname = 'bait_d_check'";
    assert_eq!(
        rows(client, printed),
        [format!("CHECK ((extract ({field} FROM d) > (0)::numeric))")]
    );
}

#[test]
fn a_temporary_view_that_cannot_be_mended_yet_is_refused() {
    let cluster = start("--nodes 2");
    let (mut owner, mut stager) = (cluster.connect(0), cluster.connect(1));
    rows(&mut owner, "CREATE TABLE t AS SELECT 1 AS k");
    rows(&mut stager, "CREATE TEMP VIEW kept AS TABLE t; CREATE TEMP TABLE other ()");
    rows(&mut stager, "BEGIN; ALTER TABLE other ADD n int");
    rows(&mut owner, "ALTER TABLE t RENAME TO u; CREATE TABLE t AS SELECT 2 AS k");
    assert_eq!(sqlstate(&mut stager, "TABLE kept"), "55000");
    rows(&mut stager, "ROLLBACK");
    assert_eq!(rows(&mut stager, "TABLE kept"), ["1"]);
}
