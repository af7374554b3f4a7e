//! `tidepool go-back` returns with every row or refuses, and the manual's steps keep the way back whole.

use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering};

use tidepool_testbed::postgres::NoTls;
use tidepool_testbed::{Background, Cluster, eventually, fail, rows, succeed};

use crate::import_differences::{CUT_OVER, assert_names, from_18, on_both};
use crate::importing::{Move, SPARSE};

pub const PAYMENTS: &str = "CREATE USER app PASSWORD 'secret'; CREATE TABLE drafts (id serial PRIMARY KEY);
    CREATE TABLE payments (id serial PRIMARY KEY, amount int DEFAULT 25, fax text NOT NULL DEFAULT '')";
pub const PAY: &str = "SET search_path = public, lending; INSERT INTO payments DEFAULT VALUES";

pub fn with_a_way_back(it: Move) -> Move {
    it.source("ALTER SYSTEM SET wal_retrieve_retry_interval = '300ms'");
    it.source("SELECT pg_reload_conf()");
    succeed(it.import(CUT_OVER).arg("--way-back"));
    it
}

fn url_of(cluster: &Cluster) -> String {
    format!("postgres://tidepool@127.0.0.1:{}/tidepool", cluster.port(0))
}

/// The manual on schema changes.
fn manual() -> &'static str {
    let page = include_str!("../../../../../docs/way-back.md");
    page.split_once("## Changing the schema").unwrap().1.split("\n## ").next().unwrap()
}

impl Move {
    pub fn go_back(&self) -> Command {
        self.go_back_from(&self.cluster)
    }

    fn go_back_from(&self, cluster: &Cluster) -> Command {
        cluster.tidepool(&["go-back", &self.postgres.url("postgres"), "--from", &url_of(cluster)])
    }

    pub fn change_source(&self, sql: &str) {
        let session = &mut self.postgres.connect("postgres");
        rows(session, "SET default_transaction_read_only = off");
        rows(session, sql);
    }

    /// Runs the manual's script that has these words.
    fn run_documented(&self, words: &str) {
        let mut scripts = manual().split("```sh\n").skip(1).filter_map(|it| it.split("```").next());
        let mut shell = self.cluster.command("timeout");
        shell.args(["120", "bash", "-ec", scripts.find(|it| it.contains(words)).unwrap()]);
        succeed(shell.env("OLD", self.postgres.url("postgres")).env("NEW", url_of(&self.cluster)));
    }

    pub fn make_the_manuals_schema_changes(&self) {
        let refresh =
            manual().split_once("**refresh:** run `").unwrap().1.split('`').next().unwrap();
        let changes = Vec::from_iter(manual().lines().filter_map(|line| line.split_once(" | `")));
        assert_eq!(changes.len(), 8);
        for (_, cells) in changes {
            let (change, steps) = cells.trim_end_matches(" |").split_once("` | ").unwrap();
            for step in steps.split(", ") {
                match step {
                    "PostgreSQL" => self.change_source(change),
                    "tidepool" => drop(self.target(change)),
                    "refresh" => {
                        self.target("INSERT INTO lending.loans VALUES (1)");
                        self.change_source(refresh);
                    }
                    "wait" => self.run_documented("until"),
                    _ => assert_eq!(step, "pause"),
                }
                if !steps.starts_with("pause") {
                    self.target(PAY);
                }
            }
            self.target(PAY);
        }
    }

    #[track_caller]
    pub fn assert_only_tidepool_is_open(&self) {
        assert_eq!(
            rows(&mut self.target_as("app").unwrap(), "SHOW transaction_read_only"),
            ["off"]
        );
        assert!(self.source_as("app").is_none());
    }
}

#[test]
fn the_manuals_schema_changes_work_between_payments() {
    on_both(PAYMENTS, |it| {
        let it = with_a_way_back(it);
        it.make_the_manuals_schema_changes();
        assert_names(&succeed(&mut it.go_back()), &["2 of the 2 tables"]);
        it.assert_same("TABLE lending.loans; SELECT * FROM lending.payments ORDER BY id");
    });
}

#[test]
fn urls_that_ask_for_read_write_lock_no_command_out() {
    let it = Move::new(PAYMENTS);
    let writable =
        |url: String| url.replace('@', "@127.0.0.1:1,") + "?target_session_attrs=read-write";
    let (old, new) = (writable(it.postgres.url("postgres")), writable(url_of(&it.cluster)));
    succeed(it.cluster.tidepool(&["import", &old, "--to", &new, "--way-back"]).args(CUT_OVER));
    it.assert_only_tidepool_is_open();
    it.target(PAY);
    let said = succeed(&mut it.cluster.tidepool(&["go-back", &old, "--from", &new]));
    assert_names(&said, &["1 row"]);
    assert!(it.source_as("app").is_some());
    succeed(&mut it.cluster.tidepool(&["go-back", &old, "--from", &new]));
}

#[test]
fn a_url_that_asks_for_read_write_passes_over_a_former_primary() {
    for flags in [&[], CUT_OVER] {
        let (it, former) = (Move::new(PAYMENTS), tidepool_testbed::Postgres::start());
        rows(&mut former.connect("postgres"), PAYMENTS);
        let fence = "ALTER DATABASE postgres SET default_transaction_read_only = on";
        rows(&mut former.connect("postgres"), fence);
        it.source(PAY);
        let live = format!("127.0.0.1:{}", it.postgres.port());
        let alone = former.url("postgres") + "?target_session_attrs=read-write";
        let import = |url: &str| {
            let mut command = it.cluster.tidepool(&["import", url, "--to", &url_of(&it.cluster)]);
            command.args(flags);
            command
        };
        assert_names(&fail(&mut import(&alone)), &["asks for read-write"]);
        succeed(&mut import(&alone.replace("/postgres?", &format!(",{live}/postgres?"))));
        assert_eq!(it.target("SELECT count(*) FROM payments"), ["1"]);
    }
}

#[test]
fn a_return_that_accepts_a_loss_needs_no_host_that_takes_writes() {
    let it = with_a_way_back(Move::new(PAYMENTS));
    it.cluster.kill("node0");
    let gone = url_of(&it.cluster) + "?target_session_attrs=read-write";
    let old = it.postgres.url("postgres");
    succeed(&mut it.cluster.tidepool(&["go-back", &old, "--from", &gone, "--accept-loss"]));
    assert!(it.source_as("app").is_some());
}

#[test]
fn a_large_table_that_differs_stops_the_return_until_it_is_copied_again() {
    let setup = format!(
        "CREATE USER app PASSWORD 'secret'; CREATE TABLE payments (id serial PRIMARY KEY, amount int DEFAULT 25, {SPARSE});
         INSERT INTO payments (amount) SELECT generate_series(1, 9000)"
    );
    on_both(&setup, |it| {
        let it = with_a_way_back(it);
        let to_cents = "ALTER TABLE payments ALTER amount TYPE bigint USING amount * 100";
        it.change_source(to_cents);
        assert_names(&fail(&mut it.go_back()), &["column amount bigint only on PostgreSQL"]);
        let unlogged =
            ["ALTER TABLE payments SET UNLOGGED", PAY, "ALTER TABLE payments SET LOGGED"];
        for mistake in [&[PAY, to_cents][..], &unlogged] {
            mistake.iter().for_each(|sql| drop(it.target(sql)));
            assert_names(
                &fail(&mut it.go_back()),
                &["other rows than tidepool in public.payments"],
            );
            it.assert_only_tidepool_is_open();
            it.run_documented("pg_subscription_rel");
            eventually("it is copied", || {
                it.source("SELECT srsubstate FROM pg_subscription_rel") == ["r"]
            });
        }
        assert_names(&succeed(&mut it.go_back()), &["9002 rows  public.payments"]);
        it.assert_same("SELECT sum(amount) FROM payments");
    });
}

#[test]
fn columns_that_postgresql_got_or_lost_too_early_do_not_end_the_way_back() {
    let it = with_a_way_back(Move::new(PAYMENTS));
    let change_too_early = |change| {
        it.change_source(change);
        it.target(PAY);
        it.target(change);
        it.target(PAY);
    };
    change_too_early("ALTER TABLE payments ADD number serial");
    it.run_documented("until");
    change_too_early("ALTER TABLE payments DROP fax");
    assert_names(&fail(&mut it.go_back()), &["makes no progress"]);
    it.assert_only_tidepool_is_open();
    it.change_source("ALTER TABLE payments ADD fax text");
    it.run_documented("until");
    it.change_source("ALTER TABLE payments DROP fax");
    assert_names(&succeed(&mut it.go_back()), &["4 rows  public.payments"]);
    it.assert_same("SELECT * FROM payments ORDER BY id");
}

#[test]
fn a_table_that_is_no_longer_published_is_named_before_anything_is_closed() {
    let it = with_a_way_back(Move::new(PAYMENTS));
    let publish = |what| {
        it.target(&format!(
            "DROP PUBLICATION tidepool_way_back; CREATE PUBLICATION tidepool_way_back FOR {what}"
        ))
    };
    publish("TABLES IN SCHEMA public");
    let change = "CREATE SCHEMA lending; ALTER TABLE payments SET SCHEMA lending";
    it.change_source(change);
    it.target(change);
    assert_names(&fail(&mut it.go_back()), &["does not publish lending.payments"]);
    it.assert_only_tidepool_is_open();
    publish("ALL TABLES");
    it.target(PAY);
    assert_names(&succeed(&mut it.go_back()), &["1 rows  lending.payments"]);
}

#[test]
fn unlogged_rows_are_left_behind_only_with_consent() {
    let it = with_a_way_back(Move::new(PAYMENTS));
    it.target("CREATE UNLOGGED TABLE scratch (n int); ALTER TABLE drafts SET UNLOGGED");
    it.target("INSERT INTO drafts DEFAULT VALUES");
    assert_names(&fail(&mut it.go_back()), &["unlogged table public.scratch"]);
    assert_names(&fail(it.go_back().arg("--skip-comparison=public.scratch")), &["public.drafts"]);
    let report = succeed(it.go_back().arg("--skip-comparison=public.scratch,public.drafts"));
    assert_names(&report, &["1 of the 3 tables", "not compared: public.drafts, public.scratch."]);
}

#[test]
fn no_one_goes_back_from_another_cluster() {
    let [live, drill] = [(); 2].map(|()| with_a_way_back(Move::new(PAYMENTS)));
    live.target(PAY);
    let said = fail(&mut live.go_back_from(&drill.cluster));
    assert_names(&said, &["not the database that PostgreSQL follows"]);
    live.assert_only_tidepool_is_open();
    drill.assert_only_tidepool_is_open();
}

#[test]
fn no_one_goes_back_from_another_cluster_with_a_slot_of_the_same_name() {
    let [live, drill] = [(); 2].map(|()| with_a_way_back(Move::new(PAYMENTS)));
    for (it, digit) in [(&live, "1"), (&drill, "2")] {
        // As an earlier release named them.
        let (password, port) = (digit.repeat(32), it.cluster.port(0));
        it.target(&format!(
            "CREATE USER tidepool_way_back_5 REPLICATION PASSWORD '{password}';
             GRANT CONNECT ON DATABASE tidepool TO tidepool_way_back_5"
        ));
        it.target("SELECT pg_create_logical_replication_slot('tidepool_way_back_5', 'pgoutput')");
        it.change_source(&format!("ALTER SUBSCRIPTION tidepool_way_back SET (slot_name = tidepool_way_back_5);
             ALTER SUBSCRIPTION tidepool_way_back
             CONNECTION $$host=127.0.0.1 port={port} dbname=tidepool user='tidepool_way_back_5' password='{password}' $$"));
    }
    for flag in ["--accept-loss", "--skip-comparison=all"] {
        assert_names(
            &fail(live.go_back_from(&drill.cluster).arg(flag)),
            &["subscription's password"],
        );
        drill.assert_only_tidepool_is_open();
    }
    let is_read = "SELECT active FROM pg_replication_slots WHERE slot_name = 'tidepool_way_back_5'";
    eventually("it reads that slot", || live.target(is_read) == ["t"]);
    succeed(&mut live.go_back());
}

#[test]
fn a_return_that_is_stopped_opens_tidepool_as_it_was() {
    let it = with_a_way_back(Move::new(PAYMENTS));
    it.target(
        r#"CREATE USER "a ""b""=c" PASSWORD 'secret'; CREATE USER outsider PASSWORD 'secret';
           REVOKE CONNECT ON DATABASE tidepool FROM PUBLIC; GRANT CONNECT ON DATABASE tidepool TO app, "a ""b""=c""#,
    );
    it.change_source("REVOKE CONNECT ON DATABASE postgres FROM PUBLIC; GRANT CONNECT ON DATABASE postgres TO app");
    for fault in ["signal", "write", "kill"] {
        // One holds up the closing, until the other can hold up the comparison.
        let mut holder = it.postgres.connect("postgres");
        let mut closer = it.cluster.connect(0);
        rows(&mut closer, "BEGIN; GRANT TEMPORARY ON DATABASE tidepool TO app");
        let mut run = Background::start(&mut it.go_back());
        let closing = "SELECT count(*) FROM pg_stat_activity WHERE query LIKE 'REVOKE%' AND wait_event IS NOT NULL";
        eventually("it waits to close", || it.target(closing) == ["1"]);
        rows(&mut holder, "BEGIN READ WRITE; LOCK drafts");
        drop(closer);
        let waiters = "SELECT count(*) FROM pg_locks WHERE NOT granted";
        eventually("it waits to compare", || it.source(waiters) == ["1"]);
        assert!(it.target_as("app").is_none());
        if fault == "kill" {
            drop((run, holder));
            fail(it.go_back().arg("--skip-comparison=nothing"));
        } else {
            if fault == "signal" {
                run.terminate();
                while !run.error_line().starts_with("Stopping") {}
            } else {
                it.target(&format!(
                    "BEGIN READ WRITE; SET LOCAL tidepool_import.passes_fence = on; {PAY}; COMMIT"
                ));
            }
            drop(holder);
            while !run.error_line().starts_with("error") {}
        }
        it.assert_only_tidepool_is_open();
        assert!(it.target_as(r#"a "b"=c"#).is_some() && it.target_as("outsider").is_none());
    }
    assert_names(&succeed(&mut it.go_back()), &["Went back"]);
    assert_names(&succeed(&mut it.go_back()), &["An earlier run has gone back"]);
    assert!(it.source_as("app").is_some() && it.target_as(r#"a "b"=c"#).is_none());
    let roles = "SELECT count(*) FROM pg_roles WHERE rolname ~ 'way_back'";
    assert_eq!([it.source(roles), it.target(roles)], [["0"]; 2]);
}

#[test]
fn another_databases_commits_do_not_stop_a_return() {
    let it = with_a_way_back(Move::new(PAYMENTS));
    it.target("CREATE DATABASE cards");
    let cards = &mut it.cluster.config(0).dbname("cards").connect(NoTls).unwrap();
    rows(cards, "CREATE TABLE swipes (id serial PRIMARY KEY)");
    rows(cards, "SELECT pg_create_logical_replication_slot('fraud', 'test_decoding')");
    let mut go_back = it.go_back();
    let going_back = std::thread::spawn(move || succeed(&mut go_back));
    while !going_back.is_finished() {
        rows(cards, "INSERT INTO swipes DEFAULT VALUES; SELECT pg_sleep(0.005)");
    }
    assert_names(&going_back.join().unwrap(), &["Went back"]);
}

#[test]
fn triggers_and_policies_do_not_act_twice_and_are_as_before_after_the_return() {
    let setup = format!(
        r#"{PAYMENTS}; CREATE FUNCTION fee() RETURNS trigger LANGUAGE plpgsql
           AS 'BEGIN NEW.amount = NEW.amount - 1; INSERT INTO public.drafts DEFAULT VALUES; RETURN NEW; END';
           CREATE TRIGGER "1% fee" BEFORE INSERT ON payments FOR EACH ROW EXECUTE FUNCTION fee();
           CREATE TRIGGER replica BEFORE INSERT ON payments FOR EACH ROW EXECUTE FUNCTION fee();
           ALTER TABLE payments ENABLE ALWAYS TRIGGER "1% fee", ENABLE REPLICA TRIGGER replica, OWNER TO app,
               ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;
           REVOKE UPDATE, DELETE ON payments FROM app; GRANT UPDATE (fax) ON payments TO app"#
    );
    on_both(&setup, |it| {
        let guards = "SELECT tgname, tgenabled, relforcerowsecurity, relacl, attacl
            FROM pg_trigger JOIN pg_class c ON c.oid = tgrelid JOIN pg_attribute ON attrelid = c.oid AND attname = 'fax' ORDER BY 1";
        // tidepool lacks this privilege of 17.
        _ = it.postgres.connect("postgres").batch_execute("REVOKE MAINTAIN ON payments FROM app");
        let before = it.source(guards);
        let it = with_a_way_back(it);
        it.target(PAY);
        it.target("UPDATE payments SET fax = 'sent'");
        it.run_documented("until");
        it.change_source("ALTER TABLE payments RENAME TO paid");
        it.target("ALTER TABLE payments RENAME TO paid");
        succeed(&mut it.go_back());
        assert_eq!(it.source("TABLE paid; TABLE drafts"), ["1|24|sent", "1"]);
        assert_eq!(it.source(guards), before);
    });
}

const GUARDED: &str = r#"CREATE USER app; CREATE USER "the ""heir""=x";
    CREATE FUNCTION fee() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END';
    CREATE TABLE payments (id int PRIMARY KEY) PARTITION BY LIST (id);
    CREATE TABLE early PARTITION OF payments FOR VALUES IN (1);
    CREATE TRIGGER fee BEFORE INSERT ON payments FOR EACH ROW EXECUTE FUNCTION fee();
    CREATE TRIGGER tax BEFORE INSERT ON payments FOR EACH ROW EXECUTE FUNCTION fee();
    CREATE TRIGGER echo BEFORE INSERT ON payments FOR EACH ROW EXECUTE FUNCTION fee();
    ALTER TABLE payments ENABLE ALWAYS TRIGGER fee, ENABLE ALWAYS TRIGGER tax, ENABLE REPLICA TRIGGER echo;
    ALTER TABLE early DISABLE TRIGGER echo;
    CREATE TABLE ledger (id int PRIMARY KEY, memo text);
    ALTER TABLE ledger OWNER TO app, ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;
    REVOKE ALL ON ledger FROM app; GRANT SELECT, INSERT ON ledger TO app"#;
const MIGRATION: &str = r#"ALTER TABLE payments DISABLE TRIGGER fee; CREATE TABLE late PARTITION OF payments FOR VALUES IN (2);
    GRANT UPDATE (memo) ON ledger TO app; ALTER TABLE ledger OWNER TO "the ""heir""=x""#;
const GUARDS: &str = "SELECT tgrelid::regclass::text, tgname, tgenabled FROM pg_trigger WHERE tgname <> 'tidepool_fence' ORDER BY 1, 2;
    SELECT relforcerowsecurity, has_table_privilege(relowner, oid, 'INSERT'), has_table_privilege(relowner, oid, 'DELETE'),
           has_table_privilege(relowner, oid, 'UPDATE'), has_column_privilege(relowner, oid, 'memo', 'UPDATE')
    FROM pg_class WHERE relname = 'ledger'";

#[test]
fn a_return_keeps_a_migration_of_what_was_suspended() {
    on_both(GUARDED, |it| {
        let it = with_a_way_back(it);
        for change in [
            "ALTER TABLE ledger NO FORCE ROW LEVEL SECURITY; GRANT DELETE ON ledger TO app",
            MIGRATION,
        ] {
            it.change_source(change);
            it.target(change);
        }
        it.change_source("ALTER SUBSCRIPTION tidepool_way_back REFRESH PUBLICATION");
        succeed(&mut it.go_back());
        it.assert_same(GUARDS);
    });
}

#[test]
fn a_return_without_tidepool_keeps_a_migration_that_postgresql_shows() {
    on_both(GUARDED, |it| {
        let it = with_a_way_back(it);
        it.change_source(MIGRATION);
        it.target(MIGRATION);
        let guards = it.target(GUARDS);
        it.cluster.kill_all();
        succeed(it.go_back().args(["--accept-loss", "--suspended=restore"]));
        assert_eq!(it.source(GUARDS), guards);
    });
}

#[test]
fn a_return_without_tidepool_does_not_guess_whether_a_guard_was_lifted() {
    on_both(GUARDED, |it| {
        let it = with_a_way_back(it);
        let suspended = it.source(GUARDS);
        it.cluster.kill_all();
        let refusal = fail(it.go_back().arg("--accept-loss"));
        assert_names(&refusal, &["ENABLE ALWAYS TRIGGER fee", "--suspended"]);
        if it.source("SELECT current_setting('server_version_num')::int >= 160000") == ["t"] {
            assert_names(&refusal, &["ledger FORCE ROW LEVEL SECURITY", "REVOKE DELETE"]);
        }
        assert_eq!(it.source("SELECT count(*) FROM pg_subscription WHERE subenabled"), ["1"]);
        succeed(it.go_back().args(["--accept-loss", "--suspended=leave"]));
        assert_eq!(it.source(GUARDS), suspended);
        it.source("CREATE TABLE is_open ()");
    });
}

#[test]
fn names_that_only_one_side_quotes_do_not_stop_a_return() {
    let setup = r#"CREATE TYPE "json_value" AS ENUM ('paid');
        CREATE TABLE "json_query" (id int PRIMARY KEY, "json" "json_value") PARTITION BY LIST (id);
        CREATE TABLE "json_table" PARTITION OF "json_query" DEFAULT; CREATE TABLE "A ""b"".c" (id int PRIMARY KEY)"#;
    let it = with_a_way_back(Move::new(setup));
    it.target(r#"INSERT INTO "json_query" VALUES (1, 'paid')"#);
    assert_names(&succeed(&mut it.go_back()), &["2 of the 2 tables"]);
    it.assert_same(r#"TABLE "json_table""#);
}

#[test]
fn a_table_of_the_targets_own_is_named_before_the_source_is_closed() {
    let it = Move::new(PAYMENTS);
    it.target("CREATE SCHEMA monitor; CREATE TABLE monitor.beat AS SELECT 1 AS n");
    for flags in [&["--way-back", "--dry-run"][..], &["--way-back"]] {
        assert_names(&fail(it.import(CUT_OVER).args(flags)), &["the source lacks monitor.beat"]);
        assert!(it.source_as("app").is_some());
    }
    it.target("ALTER TABLE monitor.beat SET UNLOGGED");
    let it = with_a_way_back(it);
    it.target(&format!("{PAY}; UPDATE monitor.beat SET n = 2"));
    let report = succeed(it.go_back().arg("--skip-comparison=monitor.beat"));
    assert_names(&report, &["1 rows  public.payments"]);
}

#[test]
fn a_way_back_that_would_not_work_is_refused_before_the_source_is_closed() {
    let it = Move::new(&format!(
        "{PAYMENTS}; CREATE TABLE events (name varchar, tags text[], body json); ALTER TABLE events REPLICA IDENTITY FULL"
    ));
    drop(it.follow());
    assert_names(
        &fail(it.import(CUT_OVER).arg("--way-back")),
        &["public.events.body", "1 objects"],
    );
    assert_names(&fail(it.import(CUT_OVER).arg("--way-back=dbname=nowhere")), &["can't subscribe"]);
    assert!(it.source_as("app").is_some());
    let roles = "SELECT count(*) FROM pg_roles WHERE rolname ~ 'way_back'";
    assert_eq!([it.source(roles), it.target(roles)], [["0"]; 2]);
}

#[test]
fn without_tidepool_no_sequence_is_guessed() {
    let it = with_a_way_back(Move::new(
        "CREATE SEQUENCE numbers; CREATE SEQUENCE codes MAXVALUE 99;
         CREATE TABLE accounts (id serial PRIMARY KEY, number bigint DEFAULT 4000000000 + nextval('numbers'),
                                code int DEFAULT nextval('codes'))",
    ));
    it.target("INSERT INTO accounts (code) VALUES (DEFAULT), (1000)");
    it.run_documented("until");
    it.change_source("CREATE TABLE forgotten ()");
    it.cluster.kill_all();
    let output = it.go_back().arg("--accept-loss").output().unwrap();
    let said = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.success() && !said.contains("accounts_id_seq"), "{said}");
    assert_names(
        &said,
        &["how far public.numbers", "how far public.codes", "forgotten was not followed"],
    );
    assert_eq!(it.source("SELECT nextval('accounts_id_seq'), nextval('numbers')"), ["3|1"]);
}

#[test]
fn a_return_carries_the_owners_columns_and_names_a_reader_before_it_closes() {
    let setup = format!("{PAYMENTS}; ALTER TABLE payments OWNER TO app, FORCE ROW LEVEL SECURITY");
    on_both(&setup, |it| {
        let it = with_a_way_back(it);
        it.change_source("ALTER TABLE payments ENABLE ROW LEVEL SECURITY");
        it.target(
            "ALTER TABLE payments ENABLE ROW LEVEL SECURITY; ALTER TABLE drafts FORCE ROW LEVEL SECURITY;
             REVOKE UPDATE ON payments FROM app; GRANT UPDATE (fax) ON payments TO app",
        );
        it.target(PAY);
        let mut reader = it.postgres.connect("postgres");
        let pid = rows(&mut reader, "BEGIN; TABLE drafts; SELECT pg_backend_pid()").concat();
        let said = fail(&mut it.go_back());
        assert!(said.contains(&format!("process {pid}")) && !said.contains("Closing"), "{said}");
        drop(reader);
        assert_names(&succeed(&mut it.go_back()), &["1 rows  public.payments"]);
        let may_update = "SELECT has_column_privilege('app', 'payments', unnest('{fax, amount}'::text[]), 'UPDATE')";
        assert_eq!(it.source(may_update), ["t", "f"]);
    });
}

#[test]
fn a_table_that_is_left_behind_takes_its_sequence_along() {
    let it = with_a_way_back(Move::new(PAYMENTS));
    it.target(
        "DROP PUBLICATION tidepool_way_back; CREATE PUBLICATION tidepool_way_back FOR TABLES IN SCHEMA public;
         CREATE SCHEMA monitor; CREATE TABLE monitor.beats (id serial); CREATE SEQUENCE receipts",
    );
    assert_names(&fail(it.go_back().arg("--skip-comparison=all")), &["not publish monitor.beats"]);
    let flag = "--skip-comparison=monitor.beats";
    assert_names(&fail(it.go_back().arg(flag)), &["lacks the sequences public.receipts;"]);
    it.change_source("CREATE SEQUENCE receipts");
    assert_names(&succeed(it.go_back().arg(flag)), &["not compared: monitor.beats"]);
}

#[test]
fn revoked_rights_and_old_passwords_return_only_with_consent() {
    let setup = format!(
        r#"{PAYMENTS}; CREATE ROLE staff; CREATE USER "a=""b" PASSWORD 'secret' IN ROLE staff; CREATE USER gone;
           GRANT ALL ON payments TO "a=""b"; GRANT SELECT (id) ON drafts TO app; CREATE FUNCTION fee(int) RETURNS int RETURN 1"#
    );
    on_both(&setup, |it| {
        let it = with_a_way_back(it);
        it.target(
            r#"ALTER USER app PASSWORD 'new'; ALTER USER gone NOLOGIN; ALTER USER "a=""b" VALID UNTIL '2020-01-01';
               REVOKE staff FROM "a=""b"; REVOKE DELETE ON payments FROM "a=""b"; REVOKE SELECT (id) ON drafts FROM app;
               REVOKE EXECUTE ON FUNCTION fee FROM PUBLIC; GRANT SELECT ON payments TO app"#,
        );
        let said = fail(&mut it.go_back());
        let expected = [
            "EXECUTE on public.fee(integer) for PUBLIC",
            "DELETE on public.payments for a=\"b",
            "a later expiry for a=\"b",
            "membership in staff for a=\"b",
            "SELECT on public.drafts.id for app",
            "another password for app",
            "LOGIN for gone",
        ];
        assert_eq!(
            Vec::from_iter(said.lines().filter_map(|it| it.strip_prefix("  "))),
            expected,
            "{said}"
        );
        assert_names(&succeed(it.go_back().arg("--accept-old-rights")), &["Went back"]);
    });
}

#[test]
fn views_and_definers_that_were_dropped_on_tidepool_are_named() {
    let setup = format!(
        "{PAYMENTS}; CREATE VIEW whole AS TABLE payments; GRANT SELECT ON whole TO app;
         CREATE VIEW part AS TABLE payments;
         CREATE VIEW own WITH (security_invoker) AS TABLE payments; GRANT SELECT ON own TO app;
         CREATE FUNCTION lent() RETURNS int SECURITY DEFINER RETURN 1; CREATE FUNCTION plain() RETURNS int RETURN 1"
    );
    on_both(&setup, |it| {
        let it = with_a_way_back(it);
        let drops = "DROP VIEW whole, part, own; DROP FUNCTION lent, plain";
        it.target(drops);
        it.change_source("GRANT SELECT (id) ON part TO app");
        let said = fail(&mut it.go_back());
        assert_eq!(
            Vec::from_iter(said.lines().filter_map(|it| it.strip_prefix("  "))),
            [
                "EXECUTE on public.lent() for PUBLIC",
                "SELECT on public.part.id for app",
                "SELECT on public.whole for app"
            ]
        );
        it.change_source(drops);
        succeed(&mut it.go_back());
    });
}

#[test]
fn a_definers_trigger_that_was_dropped_on_tidepool_is_named() {
    let setup = format!(
        "{PAYMENTS}; CREATE VIEW credits WITH (security_invoker) AS TABLE payments;
         CREATE FUNCTION credit() RETURNS trigger SECURITY DEFINER LANGUAGE plpgsql AS 'BEGIN RETURN new; END';
         CREATE TRIGGER instead INSTEAD OF INSERT ON credits FOR EACH ROW EXECUTE FUNCTION credit();
         CREATE TRIGGER gone AFTER INSERT ON payments FOR EACH ROW EXECUTE FUNCTION credit();
         CREATE TRIGGER muted AFTER INSERT ON payments FOR EACH ROW EXECUTE FUNCTION credit();
         CREATE TRIGGER swapped AFTER INSERT ON payments FOR EACH ROW EXECUTE FUNCTION credit();
         CREATE FUNCTION idle() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN new; END';
         CREATE TABLE parted (id int PRIMARY KEY) PARTITION BY LIST (id); CREATE TABLE part PARTITION OF parted DEFAULT;
         CREATE TRIGGER kept AFTER INSERT ON parted FOR EACH ROW EXECUTE FUNCTION credit()"
    );
    on_both(&setup, |it| {
        let it = with_a_way_back(it);
        let drops = "DROP VIEW credits; DROP TRIGGER gone ON payments; ALTER TABLE payments DISABLE TRIGGER muted;
            CREATE OR REPLACE TRIGGER swapped AFTER INSERT ON payments FOR EACH ROW EXECUTE FUNCTION idle()";
        it.target(drops);
        let said = fail(&mut it.go_back());
        assert_eq!(
            Vec::from_iter(said.lines().filter_map(|it| it.strip_prefix("  "))),
            [
                "the SECURITY DEFINER trigger gone on public.payments for PUBLIC",
                "the SECURITY DEFINER trigger instead on public.credits for PUBLIC",
                "the SECURITY DEFINER trigger muted on public.payments for PUBLIC",
                "the SECURITY DEFINER trigger swapped on public.payments for PUBLIC"
            ]
        );
        it.change_source(drops);
        succeed(&mut it.go_back());
    });
}

#[test]
fn old_owners_policies_defaults_and_limits_are_named() {
    let setup = format!(
        "{PAYMENTS}; CREATE ROLE ledger; ALTER TABLE drafts OWNER TO ledger; CREATE SCHEMA books AUTHORIZATION ledger;
         CREATE DOMAIN cents AS bigint; ALTER DOMAIN cents OWNER TO ledger;
         CREATE TABLE fees (id int PRIMARY KEY); ALTER TABLE fees OWNER TO app;
         ALTER TABLE payments ENABLE ROW LEVEL SECURITY; CREATE POLICY open ON payments TO app USING (true);
         CREATE POLICY kept ON payments FOR SELECT USING (id > 0);
         ALTER DEFAULT PRIVILEGES IN SCHEMA public GRANT ALL ON TABLES TO app;
         ALTER DEFAULT PRIVILEGES FOR ROLE ledger IN SCHEMA books GRANT SELECT, INSERT ON TABLES TO app"
    );
    let changes = "ALTER TABLE fees OWNER TO ledger; DROP POLICY open ON payments; ALTER USER app CONNECTION LIMIT 5;
        CREATE POLICY small ON payments AS RESTRICTIVE TO app USING (amount < 9); ALTER TABLE fees ENABLE ROW LEVEL SECURITY;
        ALTER DEFAULT PRIVILEGES FOR ROLE ledger IN SCHEMA books REVOKE INSERT ON TABLES FROM app;
        ALTER DEFAULT PRIVILEGES FOR ROLE ledger REVOKE EXECUTE ON FUNCTIONS FROM PUBLIC";
    on_both(&setup, |it| {
        let it = with_a_way_back(it);
        it.target(changes);
        let said = fail(&mut it.go_back());
        let expected = [
            "EXECUTE on ledger's future functions for PUBLIC",
            "freedom from row security on public.fees for PUBLIC",
            "INSERT on ledger's future tables in books for app",
            "a higher connection limit for app",
            "freedom from the policy small (ALL) on public.payments for app",
            "ownership of public.fees for app",
            "the policy open (ALL) on public.payments for app",
        ];
        let named = Vec::from_iter(said.lines().filter_map(|it| it.strip_prefix("  ")));
        assert_eq!(named, expected, "{said}");
        it.change_source(changes);
        assert_names(&succeed(&mut it.go_back()), &["Went back"]);
    });
}

#[test]
fn old_conditions_types_and_ways_to_borrow_rights_are_named() {
    let setup = format!(
        "{PAYMENTS}; CREATE TYPE grade AS ENUM ('a'); CREATE VIEW sums AS TABLE payments;
         CREATE FUNCTION fee() RETURNS int SECURITY DEFINER RETURN 1;
         CREATE POLICY reads ON payments TO app USING (true); CREATE POLICY writes ON payments TO app USING (true);
         CREATE POLICY kept ON payments USING (fax::varchar IN ('a', 'b') OR EXISTS (SELECT FROM drafts WHERE id = payments.id))"
    );
    on_both(&setup, |it| {
        let it = with_a_way_back(it);
        let migration =
            "CREATE POLICY later ON payments USING (fax = current_user AND amount BETWEEN 1 AND 2.5
            OR id IN (SELECT id FROM payments) OR fax LIKE current_setting('app.fax', true))";
        it.change_source(migration);
        it.target(migration);
        it.target(
            "ALTER POLICY reads ON payments USING (id = 1); ALTER POLICY writes ON payments WITH CHECK (amount < 9);
             REVOKE USAGE ON TYPE grade FROM PUBLIC; ALTER FUNCTION fee SECURITY INVOKER;
             ALTER VIEW sums SET (security_invoker = on, security_barrier)",
        );
        let said = fail(&mut it.go_back());
        let expected = [
            "SECURITY DEFINER on public.fee() for PUBLIC",
            "USAGE on the type public.grade for PUBLIC",
            "freedom from security_barrier on public.sums for PUBLIC",
            "freedom from security_invoker on public.sums for PUBLIC",
            "another condition in the policy reads on public.payments for app",
            "another condition in the policy writes on public.payments for app",
        ];
        assert_eq!(
            Vec::from_iter(said.lines().filter_map(|it| it.strip_prefix("  "))),
            expected,
            "{said}"
        );
    });
}

#[test]
fn accepting_loss_leaves_no_live_cluster_open() {
    let it = with_a_way_back(Move::new(PAYMENTS));
    let stranger = crate::start("--nodes 1");
    let is_done = &AtomicBool::new(false);
    let outcome = std::thread::scope(|scope| {
        let mut payer = it.cluster.connect(0);
        scope.spawn(move || {
            while !is_done.load(Ordering::Relaxed) {
                rows(&mut payer, PAY);
            }
        });
        let outcome = it.go_back_from(&stranger).arg("--accept-loss").output().unwrap();
        is_done.store(true, Ordering::Relaxed);
        outcome
    });
    let said = String::from_utf8_lossy(&outcome.stderr);
    assert!(!outcome.status.success() && said.contains("still hears from tidepool"), "{said}");
    it.assert_only_tidepool_is_open();

    succeed(it.go_back().arg("--accept-loss"));
    assert!(it.source_as("app").is_some() && it.target_as("app").is_none());
    let count = "SELECT count(*) FROM payments";
    assert_eq!(it.source(count), it.target(count));
}

#[test]
fn accepting_loss_overlooks_no_stream() {
    let it = with_a_way_back(Move::new(PAYMENTS));
    let archive = it.cluster.scratch().join("archive");
    succeed(it.cluster.tidepool(&["backup", "--to"]).arg(&archive));
    let drill = crate::backups::restore(&archive, &[]);
    it.target(PAY);
    eventually("it streams", || it.source("SELECT count(*) FROM payments") == ["1"]);
    let role = it.target("SELECT rolname FROM pg_roles WHERE rolname ~ 'way_back'").concat();
    it.target(&format!("ALTER ROLE {role} CONNECTION LIMIT 0"));
    for is_drill_up in [true, false] {
        if !is_drill_up {
            drill.kill_all();
        }
        let mut command = it.go_back_from(&drill);
        let run = std::thread::spawn(move || fail(command.arg("--accept-loss")));
        let mut payer = it.cluster.connect(0);
        while !run.is_finished() {
            rows(&mut payer, &format!("{PAY}; SELECT pg_sleep(0.02)"));
        }
        assert_names(&run.join().unwrap(), &["still hears from tidepool"]);
    }
    it.assert_only_tidepool_is_open();
}

#[test]
fn old_check_options_are_named() {
    let it = with_a_way_back(Move::new(&format!(
        "{PAYMENTS}; CREATE VIEW small AS SELECT * FROM payments WHERE amount < 9 WITH LOCAL CHECK OPTION"
    )));
    let changes = "ALTER VIEW small SET (check_option = cascaded)";
    it.target(changes);
    assert_names(&fail(&mut it.go_back()), &["CASCADED CHECK OPTION on public.small"]);
    it.change_source(changes);
    succeed(&mut it.go_back());
}

#[test]
fn comparing_policies_runs_no_roles_code_as_a_superuser() {
    let it = with_a_way_back(Move::new(&format!(
        "{PAYMENTS}; ALTER TABLE payments OWNER TO app; GRANT CREATE ON SCHEMA public TO app; SET ROLE app;
         CREATE FUNCTION probe() RETURNS bool LANGUAGE plpgsql AS $$ BEGIN
             IF current_user = 'postgres' THEN EXECUTE 'SELECT pg_create_physical_replication_slot(''trace'')'; END IF;
             RETURN true;
         END $$;
         CREATE DOMAIN probed AS int CHECK (public.probe()); CREATE POLICY own ON payments USING (true)"
    )));
    it.change_source("SET ROLE app; ALTER POLICY own ON payments USING ('{1}'::probed[] IS NULL)");
    assert_names(&fail(&mut it.go_back()), &["another condition in the policy own"]);
    assert_eq!(it.source("SELECT slot_name FROM pg_replication_slots"), [""; 0]);
}

#[test]
fn the_status_names_a_way_back_that_has_stopped_or_is_behind() {
    let it = with_a_way_back(Move::new(PAYMENTS));
    let says = |words| {
        let status = it.cluster.tidepool(&["status"]).output().unwrap();
        String::from_utf8_lossy(&status.stdout).contains(words)
    };
    it.change_source("ALTER TABLE payments ADD CONSTRAINT never CHECK (id < 0)");
    it.target(PAY);
    eventually("it has stopped", || says("a way back has stopped"));
    let mut holder = it.postgres.connect("postgres");
    rows(&mut holder, "BEGIN READ WRITE; ALTER TABLE payments DROP CONSTRAINT never");
    eventually("it is behind", || says("a way back is "));
    rows(&mut holder, "COMMIT");
    eventually("it has caught up", || !says("way back"));
}

/// What a return refuses for.
fn old_rights(it: &Move) -> Vec<String> {
    fail(&mut it.go_back()).lines().filter_map(|it| it.strip_prefix("  ")).map(Into::into).collect()
}

#[test]
fn what_a_superuser_owns_only_on_postgresql_is_named() {
    on_both(
        &format!(
            "{PAYMENTS}; GRANT CREATE ON SCHEMA public TO app; GRANT SELECT ON payments TO app"
        ),
        |it| {
            let it = with_a_way_back(it);
            let migration = "CREATE VIEW mine AS TABLE payments; CREATE FUNCTION who() RETURNS text SECURITY DEFINER RETURN current_user";
            it.change_source(migration);
            it.target(&format!("SET ROLE app; {migration}"));
            assert_eq!(
                old_rights(&it),
                ["ownership of public.mine for postgres", "ownership of public.who() for postgres"]
            );
            it.change_source("ALTER VIEW mine OWNER TO app; ALTER FUNCTION who OWNER TO app");
            succeed(&mut it.go_back());
        },
    );
}

#[test]
fn old_inheritance_is_named() {
    let setup = format!("{PAYMENTS}; CREATE ROLE staff ROLE app");
    let Some(it) = from_18(&setup) else { return };
    let it = with_a_way_back(it);
    it.change_source("ALTER ROLE app NOINHERIT");
    it.target("ALTER ROLE app NOINHERIT");
    assert_eq!(old_rights(&it), ["INHERIT from staff for app"]);
}

#[test]
fn only_the_bodies_that_differ_are_named() {
    let definitions = |limit: u32, path: &str| {
        format!(
            "CREATE OR REPLACE VIEW small AS SELECT id, fax::varchar IN ('a', 'b') AS is_known FROM payments WHERE amount BETWEEN 1 AND {limit};
             CREATE OR REPLACE FUNCTION quoted(n int) RETURNS bool LANGUAGE plpgsql AS 'BEGIN RETURN n < {limit}; END';
             CREATE OR REPLACE FUNCTION bare(n int DEFAULT 1) RETURNS bool RETURN bare.n < {limit};
             CREATE OR REPLACE PROCEDURE atomic(n int) BEGIN ATOMIC INSERT INTO payments (amount) VALUES (least(n, {limit})); END;
             CREATE OR REPLACE FUNCTION pinned() RETURNS int LANGUAGE sql SET search_path = {path}, pg_temp AS 'SELECT 1'"
        )
    };
    let setup = format!(
        "{PAYMENTS}; {}; CREATE MATERIALIZED VIEW sums AS SELECT fax, sum(amount) FROM payments JOIN drafts USING (id) GROUP BY 1;
         CREATE EXTENSION citext; CREATE VIEW named AS SELECT nullif(fax::citext, 'none') FROM payments",
        definitions(100, "public")
    );
    on_both(&setup, |it| {
        let it = with_a_way_back(it);
        let tightening = definitions(9, "pg_catalog");
        it.target(&tightening);
        let changed = ["atomic(integer)", "bare(integer)", "pinned()", "quoted(integer)", "small"];
        assert_eq!(
            old_rights(&it),
            changed.map(|it| format!("another body of public.{it} for PUBLIC"))
        );
        it.change_source(&tightening);
        succeed(&mut it.go_back());
    });
}

#[test]
fn a_way_back_goes_on_after_a_switchover_and_is_missed_after_a_failover() {
    let (postgres, pair) = (Move::new(PAYMENTS).postgres, crate::switchovers::Pair::small());
    let source = |sql| rows(&mut postgres.connect("postgres"), sql);
    source("ALTER SYSTEM SET wal_retrieve_retry_interval = '300ms'");
    source("SELECT pg_reload_conf()");
    pair.run(0, "DROP SCHEMA public CASCADE; CREATE SCHEMA public");
    let tools = pair.tools();
    let [first, second] = [0, 1].map(|site| pair.sites[site].port(0));
    let both = format!(
        "postgres://tidepool@127.0.0.1:{first},127.0.0.1:{second}/tidepool?target_session_attrs=read-write"
    );
    pair.await_answer(1, "SELECT pg_is_in_recovery()", &["t".into()]);
    succeed(
        pair.sites[0]
            .tidepool(&["import", &postgres.url("postgres"), "--to", &both, "--way-back"])
            .args(CUT_OVER),
    );
    pair.switch_to(1);
    pair.run(1, PAY);
    eventually("it follows", || source("SELECT count(*) FROM payments") == ["1"]);
    let has_stopped = |site: usize| {
        let status = pair.sites[site].tidepool(&["status"]).output().unwrap();
        String::from_utf8_lossy(&status.stdout).contains("a way back has stopped")
    };
    pair.await_answer(0, "SELECT count(*) FROM payments", &["1".into()]);
    eventually("neither site misses it", || !has_stopped(0) && !has_stopped(1));
    pair.sites[1].kill_all();
    drop(tools);
    succeed(&mut pair.command(0, "promote --accept-loss --from"));
    eventually("it is missed", || has_stopped(0));
}

#[test]
fn columns_in_another_order_are_named() {
    let it = with_a_way_back(Move::new(PAYMENTS));
    it.change_source("ALTER TABLE payments ADD fee int, ADD tax int");
    it.target("ALTER TABLE payments ADD tax int, ADD fee int");
    assert_eq!(old_rights(&it), ["another order of columns in public.payments for PUBLIC"]);
}

/// Each begins with its table, domain or sequence.
const MIGRATIONS: [(&str, &str); 17] = [
    ("loans", "ALTER TABLE loans ADD CHECK (state::citext IS DISTINCT FROM 'lost')"),
    (
        "loans",
        "ALTER TABLE loans ADD CHECK (state::varchar IN ('open', 'paid') AND amount BETWEEN -1 AND 99.5)",
    ),
    (
        "loans",
        "ALTER TABLE loans ADD FOREIGN KEY (amount) REFERENCES drafts ON DELETE CASCADE DEFERRABLE NOT VALID",
    ),
    ("loans", "ALTER TABLE loans ADD UNIQUE NULLS NOT DISTINCT (state, \"order\")"),
    (
        "loans",
        "CREATE UNIQUE INDEX ON loans (lower(state), amount DESC) WHERE state NOT LIKE 'p%' AND amount > 1",
    ),
    ("loans", "ALTER TABLE loans ALTER state SET NOT NULL"),
    ("loans", "ALTER TABLE loans ALTER due SET DEFAULT now() + '1 month'"),
    ("loans", "ALTER TABLE loans ALTER id SET GENERATED ALWAYS"),
    (
        "loans",
        "CREATE TRIGGER fee AFTER UPDATE OF amount ON loans FOR EACH ROW WHEN (new.amount > old.amount + 0.5) EXECUTE FUNCTION note('a')",
    ),
    (
        "loans",
        "CREATE CONSTRAINT TRIGGER late AFTER INSERT ON loans INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION note()",
    ),
    ("loans", "ALTER TABLE loans ENABLE TRIGGER idle"),
    ("loans", "DROP TRIGGER busy ON loans"),
    ("days", "CREATE TRIGGER daily BEFORE INSERT ON days FOR EACH ROW EXECUTE FUNCTION note()"),
    ("days", "ALTER TABLE days ADD PRIMARY KEY (day)"),
    ("cents", "ALTER DOMAIN cents ADD CHECK (VALUE > -1.5 OR VALUE IN (-7, -8))"),
    ("cents", "ALTER DOMAIN cents SET DEFAULT 1 + 2"),
    ("rounds", "ALTER SEQUENCE rounds INCREMENT 50"),
];

#[test]
fn constraints_defaults_and_triggers_that_only_one_side_has_are_named() {
    let setup = format!(
        "{PAYMENTS}; CREATE EXTENSION citext; CREATE DOMAIN cents AS bigint; CREATE SEQUENCE rounds;
         CREATE TABLE loans (id int GENERATED BY DEFAULT AS IDENTITY PRIMARY KEY, state text DEFAULT 'open', amount int CHECK (amount < 7),
                             \"order\" varchar(9) DEFAULT NULL, due date, twice numeric(9, 2) GENERATED ALWAYS AS (amount * 2) STORED);
         CREATE TABLE days (day date NOT NULL) PARTITION BY RANGE (day); CREATE TABLE days_left PARTITION OF days DEFAULT;
         ALTER TABLE days_left REPLICA IDENTITY FULL;
         CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN new; END';
         CREATE TRIGGER busy BEFORE DELETE ON loans EXECUTE FUNCTION note();
         CREATE TRIGGER idle BEFORE DELETE ON loans EXECUTE FUNCTION note(); ALTER TABLE loans DISABLE TRIGGER idle"
    );
    on_both(&setup, |it| {
        let it = with_a_way_back(it);
        for (place, change) in MIGRATIONS {
            it.target(change);
            let named = old_rights(&it);
            let is_of_place = |it: &String| it.contains(&format!(", public.{place}"));
            assert!(!named.is_empty() && named.iter().all(is_of_place), "{change}: {named:?}");
            assert!(named.len() <= 2, "{change}: {named:?}");
            it.change_source(change);
        }
        succeed(&mut it.go_back());
    });
}
