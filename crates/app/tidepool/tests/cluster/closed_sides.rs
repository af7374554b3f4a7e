//! The side that a move has left takes no writes, not even a superuser's, and is as before once it is opened.

use tidepool_testbed::{Client, eventually, fail, rows, sqlstate, succeed};

use crate::import_differences::{CUT_OVER, assert_names, on_both};
use crate::importing::Move;
use crate::way_back::{PAY, PAYMENTS, with_a_way_back};
use crate::{moving, start};

const PARTITIONED: &str = "CREATE USER app PASSWORD 'secret';
    CREATE TABLE payments (id int PRIMARY KEY) PARTITION BY LIST (id); CREATE TABLE rest PARTITION OF payments DEFAULT;
    INSERT INTO payments VALUES (1); GRANT ALL ON payments TO app";
const FENCE: &str = "SELECT tgname FROM pg_trigger WHERE tgname ~ 'tidepool'
    UNION ALL SELECT nspname FROM pg_namespace WHERE nspname ~ 'fence'";

fn assert_refuses_writes(mut superuser: Client) {
    rows(&mut superuser, "SET default_transaction_read_only = off");
    for write in
        ["INSERT INTO % VALUES (9)", "UPDATE % SET id = -id", "DELETE FROM %", "TRUNCATE %"]
    {
        for table in ["payments", "rest"] {
            assert_eq!(sqlstate(&mut superuser, &write.replace('%', table)), "25006");
        }
    }
}

#[test]
fn a_superuser_writes_only_to_the_side_that_is_open() {
    on_both(PARTITIONED, |it| {
        let it = with_a_way_back(it);
        assert_refuses_writes(it.postgres.connect("postgres"));
        it.target("TRUNCATE payments; INSERT INTO payments VALUES (2)");
        succeed(&mut it.go_back());
        assert_refuses_writes(it.cluster.connect(0));
        assert_eq!(it.source("INSERT INTO payments VALUES (3); TABLE payments"), ["2", "3"]);
        assert_eq!(it.source(FENCE), [""; 0]);
    });
}

#[test]
fn a_source_that_is_opened_by_hand_takes_writes_and_can_be_imported_again() {
    let it = Move::new(PARTITIONED);
    succeed(&mut it.import(CUT_OVER));
    it.change_source(moving::REOPEN);
    rows(&mut it.source_as("app").unwrap(), "INSERT INTO payments VALUES (2)");
    for flags in [&[], CUT_OVER] {
        let cluster = start("--nodes 1");
        succeed(moving::import(&cluster, &it.postgres).args(flags));
        assert_eq!(rows(&mut cluster.connect(0), &format!("TABLE payments; {FENCE}")), ["1", "2"]);
    }
    assert_refuses_writes(it.postgres.connect("postgres"));
}

#[test]
fn a_roles_schema_does_not_pass_for_the_fence() {
    let it = Move::new(&format!(
        "{PARTITIONED}; CREATE SCHEMA tidepool_fence AUTHORIZATION app; SET ROLE app;
         CREATE FUNCTION tidepool_fence.refuse() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END'"
    ));
    assert_names(&fail(&mut it.import(CUT_OVER)), &["\"tidepool_fence\" already exists"]);
    rows(&mut it.source_as("app").unwrap(), "INSERT INTO payments VALUES (2)");
}

#[test]
fn accepting_loss_finds_a_cluster_that_sends_nothing() {
    let it = with_a_way_back(Move::new(PAYMENTS));
    it.change_source("ALTER SUBSCRIPTION tidepool_way_back DISABLE");
    let said = fail(it.go_back().arg("--accept-loss").env("TIDEPOOL_PASSWORD", "mistyped"));
    assert_names(&said, &["still hears from tidepool"]);
    it.assert_only_tidepool_is_open();

    eventually("its reader ends", || it.target("SELECT active FROM pg_replication_slots") == ["f"]);
    it.target("SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots");
    succeed(it.go_back().arg("--accept-loss"));
    assert!(it.source_as("app").is_some() && it.target_as("app").is_none());
}

#[test]
fn accepting_loss_does_not_wait_for_a_frozen_cluster() {
    let it = with_a_way_back(Move::new(PAYMENTS));
    it.cluster.pause("node0");
    let mut run = tidepool_testbed::Background::start(it.go_back().arg("--accept-loss"));
    eventually("it has gone back", || run.has_ended());
    assert_names(&run.finish(), &["Went back"]);
}

#[test]
fn postgresql_still_follows_after_accepting_loss_has_failed() {
    let it = with_a_way_back(Move::new(PAYMENTS));
    it.target("ALTER TABLE drafts FORCE ROW LEVEL SECURITY");
    let mut reader = it.postgres.connect("postgres");
    rows(&mut reader, "BEGIN; TABLE drafts");
    assert_names(&fail(it.go_back().arg("--accept-loss")), &["PostgreSQL still follows"]);
    assert_eq!(it.source("SELECT subenabled FROM pg_subscription"), ["t"]);
    it.target(PAY);
    eventually("it follows", || it.source("SELECT count(*) FROM payments") == ["1"]);
}

fn assert_refuses(mut superuser: Client, statements: &[&str]) {
    for sql in statements {
        rows(&mut superuser, "BEGIN READ WRITE; SET LOCAL session_replication_role = replica");
        assert_eq!(sqlstate(&mut superuser, sql), "25006", "{sql}");
        rows(&mut superuser, "ROLLBACK");
    }
}

const ROWS: [&str; 4] =
    [PAY, "DELETE FROM payments", "TRUNCATE payments", "CREATE TABLE kept AS SELECT 1"];
const DEFINITIONS: [&str; 5] = [
    "CREATE TABLE later (id int)",
    "DROP TABLE drafts",
    "ALTER TABLE payments ALTER amount TYPE bigint USING amount * 100",
    "ALTER SEQUENCE payments_id_seq RESTART",
    "GRANT SELECT ON payments TO app",
];

#[test]
fn a_closed_source_takes_no_definition_and_no_replicas_write() {
    on_both(PAYMENTS, |it| {
        succeed(&mut it.import(CUT_OVER));
        assert_refuses(it.postgres.connect("postgres"), &[&ROWS[..], &DEFINITIONS].concat());
        it.change_source("CREATE TEMP TABLE report AS TABLE payments; DROP TABLE report");
        it.change_source(moving::REOPEN);
        it.source(&DEFINITIONS.join("; "));
        it.source("DROP SCHEMA tidepool_fence CASCADE");
        assert_eq!(it.source("SELECT count(*) FROM pg_event_trigger"), ["0"]);
    });
}

#[test]
fn a_follower_takes_only_definitions_and_a_closed_tidepool_nothing() {
    on_both(PAYMENTS, |it| {
        let it = with_a_way_back(it);
        let migration = "CREATE SCHEMA app AUTHORIZATION app; SET ROLE app; CREATE TABLE loans (id int PRIMARY KEY)";
        it.change_source(migration);
        assert_refuses(
            it.postgres.connect("postgres"),
            &[&ROWS[..], &["INSERT INTO app.loans VALUES (1)"]].concat(),
        );
        it.target(&format!("{migration}; INSERT INTO loans VALUES (2)"));
        it.change_source("ALTER SUBSCRIPTION tidepool_way_back REFRESH PUBLICATION");
        succeed(&mut it.go_back());
        assert_eq!(it.source("TABLE app.loans"), ["2"]);
        let draws = ["SELECT nextval('payments_id_seq')", "SELECT setval('payments_id_seq', 9)"];
        assert_refuses(it.cluster.connect(0), &[&ROWS[..], &DEFINITIONS, &draws].concat());
        it.target(
            "BEGIN READ WRITE; ALTER DATABASE tidepool RESET default_transaction_read_only; COMMIT",
        );
        it.target(PAY);
    });
}

#[test]
fn a_closed_source_gives_no_ids_and_is_as_before_once_it_is_open() {
    let functions = "SELECT it::text FROM pg_proc it WHERE proname ~ '^(nextval|setval|tidepool_.*)$' ORDER BY oid";
    let setup = format!(
        "{PAYMENTS}; CREATE SEQUENCE rounds MAXVALUE 9 CYCLE CACHE 2; GRANT ALL ON rounds TO app;
         CREATE FUNCTION draw() RETURNS bigint LANGUAGE plpgsql AS $$ BEGIN RETURN nextval('public.rounds'); END $$;
         ALTER DEFAULT PRIVILEGES REVOKE EXECUTE ON FUNCTIONS FROM PUBLIC; ALTER DEFAULT PRIVILEGES GRANT EXECUTE ON FUNCTIONS TO app"
    );
    let draws = [
        "SELECT nextval('payments_id_seq')",
        "SELECT pg_catalog.nextval(oid) FROM pg_class WHERE relkind = 'S'",
        "SELECT draw()",
        "SELECT setval('rounds', 5)",
        "SELECT setval('rounds', 5, false)",
        "CREATE TEMP TABLE batch (id int DEFAULT nextval('rounds')); INSERT INTO batch DEFAULT VALUES",
    ];
    for by_hand in [false, true] {
        on_both(&setup, |it| {
            let before = it.source(functions);
            let it = match by_hand {
                true => {
                    succeed(&mut it.import(CUT_OVER));
                    it
                }
                false => with_a_way_back(it),
            };
            assert_refuses(it.postgres.connect("postgres"), &draws);
            it.change_source(
                "CREATE TEMP TABLE report (line serial); INSERT INTO report DEFAULT VALUES",
            );
            if by_hand {
                it.change_source(moving::REOPEN);
            } else {
                succeed(&mut it.go_back());
            }
            assert_eq!(rows(&mut it.source_as("app").unwrap(), "SELECT nextval('rounds')"), ["1"]);
            if by_hand {
                it.source("DROP SCHEMA tidepool_fence CASCADE");
            }
            assert_eq!(it.source(functions), before);
        });
    }
}

#[test]
fn a_closed_source_admits_what_release_0_6_does_to_go_back() {
    on_both(PAYMENTS, |it| {
        let it = with_a_way_back(it);
        let mut tool = it.postgres.connect("postgres");
        tool.batch_execute(
            "SET application_name = 'tidepool import'; SET default_transaction_read_only = off",
        )
        .unwrap();
        assert_eq!(rows(&mut tool, "SELECT setval('payments_id_seq', 70, true)"), ["70"]);
    });
}
