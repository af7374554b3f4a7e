//! An import is a true copy that is no more open than its source, or says that it is not.

use std::panic::AssertUnwindSafe;
use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use tidepool_testbed::postgres::NoTls;
use tidepool_testbed::{
    Background, Client, Cluster, PASSWORD, Postgres, eventually, fail, rows, sqlstate, succeed,
};

use crate::{moving, start};

/// Makes a table too large to be compared in the pause of a cutover, with few rows.
pub const SPARSE: &str = "filler char(1000) DEFAULT '') WITH (fillfactor = 10";

pub struct Move {
    pub postgres: Postgres,
    pub cluster: Cluster,
}

impl Move {
    pub fn new(setup: &str) -> Move {
        Move::from(Postgres::start(), setup)
    }

    pub fn from(postgres: Postgres, setup: &str) -> Move {
        rows(&mut postgres.connect("postgres"), "ALTER SYSTEM SET wal_level = logical");
        postgres.restart();
        let it = Move { postgres, cluster: start("--nodes 1") };
        it.source(setup);
        it
    }

    pub fn source(&self, sql: &str) -> Vec<String> {
        rows(&mut self.postgres.connect("postgres"), sql)
    }

    pub fn source_as(&self, role: &str) -> Option<Client> {
        let url = format!("postgres://{role}@127.0.0.1:{}/postgres", self.postgres.port());
        Client::connect(&url, NoTls).ok()
    }

    pub fn target(&self, sql: &str) -> Vec<String> {
        rows(&mut self.cluster.connect(0), sql)
    }

    pub fn target_as(&self, role: &str) -> Option<Client> {
        self.cluster.config(0).user(role).password("secret").connect(NoTls).ok()
    }

    pub fn import(&self, flags: &[&str]) -> Command {
        let mut command = moving::import(&self.cluster, &self.postgres);
        command.args(flags);
        command
    }

    /// What a run that must succeed says on standard error.
    pub fn warnings(&self, flags: &[&str]) -> String {
        let output = self.import(flags).output().unwrap();
        let said = String::from_utf8_lossy(&output.stderr).into_owned();
        assert!(output.status.success(), "{said}");
        said
    }

    /// What a run says that fails since `sql` has changed the source, just as the last `pg_dump` ended.
    fn refusal_after(&self, sql: &str, flags: &[&str]) -> String {
        let (directory, path) = (tempfile::tempdir().unwrap(), std::env::var("PATH").unwrap());
        let (wrapper, url) = (directory.path().join("pg_dump"), self.postgres.url("postgres"));
        let script = format!(
            r#"#!/bin/sh -e
            PATH='{path}'
            pg_dump "$@"
            case "$*" in *post-data*) psql -qX '{url}' -c '{sql}' >&2 ;; esac"#
        );
        std::fs::write(&wrapper, script).unwrap();
        succeed(Command::new("chmod").arg("+x").arg(wrapper));
        fail(self.import(flags).env("PATH", directory.path()))
    }

    /// Returns once everything has been copied. It stops when dropped.
    pub fn follow(&self) -> Background {
        self.follow_with(&[])
    }

    pub fn follow_with(&self, flags: &[&str]) -> Background {
        let mut run = Background::start(self.import(flags).arg("--follow"));
        while !run.error_line().starts_with("Following") {}
        run
    }

    pub fn cut_over(&self) -> String {
        self.cut_over_with(&[])
    }

    fn cut_over_with(&self, flags: &[&str]) -> String {
        let mut run = Background::start(self.import(flags).args(["--follow", "--cut-over"]));
        loop {
            let line = run.error_line();
            assert!(!line.contains("deadlock"), "{line}");
            if line.starts_with("Following") {
                return run.finish();
            }
        }
    }

    #[track_caller]
    pub fn assert_same(&self, sql: &str) {
        assert_eq!(self.target(sql), self.source(sql), "{sql}");
    }
}

#[test]
fn long_values_are_right_while_the_source_waits_for_a_standby() {
    let it = Move::new(&format!(
        "CREATE TABLE payments (id int PRIMARY KEY, state text, message text, {SPARSE});
         ALTER TABLE payments ALTER message SET STORAGE EXTERNAL;
         INSERT INTO payments SELECT n, 'done' FROM generate_series(4, 9000) n;
         INSERT INTO payments SELECT n, 'new', repeat('old' || n, 3000) FROM generate_series(1, 3) n"
    ));
    let _run = it.follow();
    let wait_for_standby = |names: &str| {
        it.source(&format!("ALTER SYSTEM SET synchronous_standby_names = '{names}'"));
        it.source("SELECT pg_reload_conf(), pg_sleep(0.3)");
    };
    wait_for_standby("slow");
    std::thread::scope(|scope| {
        let mut writer = it.postgres.connect("postgres");
        scope.spawn(move || {
            rows(
                &mut writer,
                "INSERT INTO payments VALUES (0, 'new', repeat('new', 3000));
                 UPDATE payments SET message = repeat('new', 3000) WHERE id = 1;
                 UPDATE payments SET id = -1 WHERE id = 2; UPDATE payments SET id = 2 WHERE id = 3;
                 UPDATE payments SET id = 3 WHERE id = -1;
                 UPDATE payments SET state = 'sent' WHERE id <= 4",
            )
        });
        eventually("the commit is applied", || {
            it.target("SELECT state FROM payments WHERE id = 4") == ["sent"]
        });
        wait_for_standby("");
    });
    let report = it.cut_over();
    it.assert_same("SELECT id, state, md5(message) FROM payments WHERE id <= 4 ORDER BY id");
    assert!(report.contains("9001 rows  public.payments"), "{report}");
}

#[test]
fn a_large_batch_is_applied_by_many_connections_and_is_whole_whenever_they_stop() {
    let it = Move::new(
        "CREATE TABLE cards (id int PRIMARY KEY, code int UNIQUE, uses int DEFAULT 0);
         INSERT INTO cards SELECT id, id FROM generate_series(1, 3000) id;
         CREATE TABLE swipes (card int); ALTER TABLE swipes REPLICA IDENTITY FULL; INSERT INTO swipes VALUES (1)",
    );
    let books = "SELECT sum(id * code), sum(uses), (SELECT count(*) FROM swipes) FROM cards";
    let swipe = "UPDATE cards SET uses = uses + 1; INSERT INTO swipes SELECT id FROM cards";
    let await_books = || eventually("the books agree", || it.target(books) == it.source(books));
    drop(it.follow());
    for is_decided in [false, true] {
        // The run ends just before it stores the position, or as if just after.
        it.target(
            "CREATE FUNCTION stop() RETURNS trigger LANGUAGE plpgsql
                 AS 'BEGIN ASSERT NOT EXISTS (TABLE pg_prepared_xacts); RETURN NULL; END';
             CREATE TRIGGER stop AFTER UPDATE ON tidepool_import.progress EXECUTE FUNCTION stop();
             ALTER TABLE tidepool_import.progress ENABLE ALWAYS TRIGGER stop",
        );
        it.source(swipe);
        fail(&mut it.import(&["--follow"]));
        assert_eq!(it.target("SELECT count(*) > 1 FROM pg_prepared_xacts"), ["t"]);
        it.target(&format!(
            "DROP FUNCTION stop CASCADE; UPDATE tidepool_import.progress
             SET applied = split_part(gid, ' ', 2)::bigint FROM pg_prepared_xacts WHERE {is_decided}"
        ));
        let _run = it.follow();
        await_books();
    }
    let _run = it.follow();
    // Each code passes to a row of another connection's.
    it.source("UPDATE cards SET code = -code; UPDATE cards SET code = 3001 + code");
    await_books();
    assert_eq!(it.target("SELECT count(*) FROM pg_prepared_xacts"), ["0"]);
}

#[test]
fn a_gap_in_the_changes_is_an_error() {
    let it = Move::new(&format!(
        "CREATE TABLE accounts (id int PRIMARY KEY, balance int, {SPARSE});
         INSERT INTO accounts SELECT n, 0 FROM generate_series(1, 9000) n"
    ));
    drop(it.follow());
    it.source("UPDATE accounts SET balance = 100 WHERE id = 1");
    eventually("the slot is free", || {
        it.source("SELECT active FROM pg_replication_slots") == ["f"]
    });
    it.source(
        "SELECT pg_replication_slot_advance(slot_name, pg_current_wal_lsn()) FROM pg_replication_slots",
    );
    for _ in 0..2 {
        let errors = fail(&mut it.import(&["--follow", "--cut-over"]));
        assert!(errors.contains("the slot was moved"), "{errors}");
    }
}

#[test]
fn no_application_writes_to_the_source_after_the_cutover() {
    let it = Move::new(
        "CREATE TABLE payments (id int PRIMARY KEY); CREATE USER app; GRANT ALL ON payments TO app",
    );
    let mut impostor = it.source_as("app").unwrap();
    rows(&mut impostor, "SET application_name = 'tidepool import'");
    it.cut_over();
    for mut app in [Some(impostor), it.source_as("app")].into_iter().flatten() {
        let _ = app.batch_execute("BEGIN READ WRITE; INSERT INTO payments VALUES (1); COMMIT");
    }
    assert_eq!(it.source("SELECT count(*) FROM payments"), ["0"]);
    assert_eq!(it.target("SHOW default_transaction_read_only"), ["off"]);
}

#[test]
fn a_transaction_that_is_prepared_as_the_source_is_closed_stops_the_cutover() {
    let it = Move::new("CREATE TABLE payments (id int PRIMARY KEY)");
    it.source("ALTER SYSTEM SET max_prepared_transactions = 1");
    it.postgres.restart();
    // This holds the cutover up after its first look, and before it has closed the source.
    let mut holder = it.postgres.connect("postgres");
    rows(&mut holder, "BEGIN; LOCK pg_db_role_setting IN SHARE MODE");
    let mut cutover = it.import(&["--follow", "--cut-over"]);
    let cutover = std::thread::spawn(move || fail(&mut cutover));
    let waiters = "SELECT count(*) FROM pg_locks WHERE relation = 'pg_db_role_setting'::regclass \
                   AND NOT granted";
    eventually("the cutover waits", || it.source(waiters) == ["1"]);
    it.source("BEGIN; INSERT INTO payments VALUES (1); PREPARE TRANSACTION 'late'");
    drop(holder);
    let errors = cutover.join().unwrap();
    assert!(errors.contains("prepared transactions"), "{errors}");

    it.source("COMMIT PREPARED 'late'");
    it.warnings(&["--follow", "--cut-over"]);
    assert_eq!(it.target("TABLE payments"), ["1"]);
}

#[test]
fn a_table_that_was_replaced_or_rewritten_stops_the_import() {
    let create = format!(
        "CREATE TABLE rates (id int PRIMARY KEY, rate int, {SPARSE});
         INSERT INTO rates SELECT n, random() * 100 FROM generate_series(1, 9000) n"
    );
    let replace = format!("DROP TABLE rates; {create}");
    for change in [&*replace, "ALTER TABLE rates ALTER rate TYPE int USING rate * 100"] {
        let it = Move::new(&create);
        drop(it.follow());
        // That changes no row.
        it.source("VACUUM FULL rates");
        drop(it.follow());
        it.source(change);
        let errors = fail(&mut it.import(&["--follow", "--cut-over"]));
        assert!(errors.contains("a table was replaced"), "{errors}");
    }
}

#[test]
fn odd_tables_and_texts_and_unused_sequences_are_copied() {
    for flags in [&[][..], &["--follow", "--cut-over"]] {
        let it = Move::new(
            "CREATE TABLE \"sheet\n1\" (id serial PRIMARY KEY); INSERT INTO \"sheet\n1\" DEFAULT VALUES;
             CREATE TABLE marks (); ALTER TABLE marks REPLICA IDENTITY FULL; INSERT INTO marks DEFAULT VALUES;
             CREATE SEQUENCE invoices; ALTER SEQUENCE invoices RESTART WITH 2027000001;
             CREATE FUNCTION terms() RETURNS text LANGUAGE sql AS $$ SELECT 'one\n\\restrict two\nthree' $$;
             ALTER DATABASE postgres SET standard_conforming_strings = off",
        );
        // That setting is what is not supported.
        succeed(it.import(flags).arg("--skip-unsupported"));
        it.assert_same(
            "SET standard_conforming_strings = on; TABLE \"sheet\n1\"; SELECT count(*) FROM marks;
             SELECT prosrc FROM pg_proc WHERE proname = 'terms'",
        );
        let next = "SELECT nextval('invoices'), nextval('\"sheet\n1_id_seq\"')";
        assert_eq!(it.target(next), ["2027000001|2"]);
    }
}

#[test]
fn triggers_that_fire_on_replicas_wait_for_the_cutover() {
    let it = Move::new(
        "CREATE TABLE totals (id int PRIMARY KEY, total int); INSERT INTO totals VALUES (1, 0);
         CREATE TABLE entries (id int PRIMARY KEY, amount int);
         CREATE FUNCTION post() RETURNS trigger LANGUAGE plpgsql
         AS 'BEGIN UPDATE public.totals SET total = total + NEW.amount; RETURN NULL; END';
         CREATE TRIGGER always AFTER INSERT ON entries FOR EACH ROW EXECUTE FUNCTION post();
         CREATE TRIGGER replica AFTER INSERT ON entries FOR EACH ROW EXECUTE FUNCTION post();
         ALTER TABLE entries ENABLE ALWAYS TRIGGER always, ENABLE REPLICA TRIGGER replica;
         INSERT INTO entries VALUES (1, 100)",
    );
    drop(it.follow());
    it.source("UPDATE entries SET amount = amount");
    it.cut_over();
    it.assert_same("TABLE totals; SELECT tgname, tgenabled FROM pg_trigger WHERE tgname <> 'tidepool_fence' ORDER BY 1");
}

#[test]
fn whatever_the_source_allowed_is_applied() {
    let cases = [
        (
            "CREATE TABLE batches (id int PRIMARY KEY);
             CREATE TABLE lines (id int PRIMARY KEY, batch int REFERENCES batches) PARTITION BY RANGE (id);
             CREATE TABLE lines_0 PARTITION OF lines DEFAULT;
             INSERT INTO batches VALUES (1); INSERT INTO lines VALUES (1, 1)",
            "TRUNCATE batches, lines",
        ),
        (
            "CREATE TABLE files (id int PRIMARY KEY, is_sent bool, size int, body text CHECK (length(body) = size));
             ALTER TABLE files ALTER body SET STORAGE EXTERNAL;
             INSERT INTO files VALUES (1, false, 5000, repeat('x', 5000));
             CREATE TABLE other (id int PRIMARY KEY, memo text)",
            "UPDATE files SET is_sent = true; COMMIT;
             INSERT INTO other SELECT n, repeat('x', 1000) FROM generate_series(1, 17000) n; COMMIT;
             UPDATE files SET size = 6000, body = repeat('y', 6000)",
        ),
        (
            "CREATE TABLE fees (amount int, code bpchar, is_due bool); ALTER TABLE fees REPLICA IDENTITY FULL;
             INSERT INTO fees VALUES (-1, NULL, true), (-1, NULL, true), (1, 'a', false), (1, 'a ', false);
             ALTER TABLE fees ADD CHECK (amount > 0) NOT VALID",
            "DELETE FROM fees WHERE ctid IN ('(0,1)', '(0,4)')",
        ),
        (
            "CREATE EXTENSION ltree; CREATE TABLE branches (n int, path ltree PRIMARY KEY);
             INSERT INTO branches VALUES (1, 'a.b'), (2, 'a.c')",
            "UPDATE branches SET n = 3 WHERE n = 1",
        ),
    ];
    let it = Move::new(&cases.map(|case| case.0).join(";"));
    drop(it.follow());
    it.source(&cases.map(|case| case.1).join(";"));
    // It compares them all.
    assert!(it.cut_over().contains("These 6 of the 6 tables"));
}

#[test]
fn many_changes_under_an_exclusion_constraint_do_not_deadlock() {
    let it = Move::new(
        "CREATE EXTENSION btree_gist;
         CREATE TABLE rates (id int PRIMARY KEY, product int, valid int4range,
                             EXCLUDE USING gist (product WITH =, valid WITH &&));
         INSERT INTO rates SELECT n, n % 1000, int4range(n, n + 1) FROM generate_series(1, 8000) n",
    );
    drop(it.follow());
    it.source("UPDATE rates SET valid = int4range(id + 10000, id + 10001)");
    it.cut_over();
    it.assert_same("SELECT sum(lower(valid)) FROM rates");
}

#[test]
fn an_import_that_has_lost_its_lock_writes_no_more() {
    let it = Move::new("CREATE TABLE notes (n int); ALTER TABLE notes REPLICA IDENTITY FULL");
    let _run = it.follow();
    // Only the connection that holds the lock can write, since there is no other.
    let own = "SELECT count(*) FROM pg_stat_activity WHERE application_name = 'tidepool import'";
    eventually("it has one connection", || it.target(own) == ["1"]);
}

/// Runs the import as it runs after an ordinary role of the source has run `attack`.
fn assert_gains_nothing(attack: &str) {
    let it = Move::new("CREATE USER clerk; GRANT CREATE ON SCHEMA public TO clerk");
    rows(&mut it.source_as("clerk").unwrap(), attack);
    for flags in [&["--dry-run"][..], &["--follow", "--dry-run"], &["--follow", "--cut-over"]] {
        let _ = it.import(flags).output();
        let superusers = "SELECT rolname FROM pg_roles WHERE rolsuper AND rolname <> 'postgres'";
        assert_eq!(it.source(superusers), [""; 0], "{flags:?}");
        assert_eq!(it.target(superusers), ["tidepool"], "{flags:?}");
    }
    assert_eq!(it.target("SELECT count(*) FROM pg_roles WHERE rolname = 'clerk'"), ["1"]);
}

#[test]
fn a_roles_setting_is_not_run() {
    assert_gains_nothing(
        "SELECT set_config('search_path', 'public;alter/**/role/**/clerk/**/superuser;commit;begin', false);
         ALTER ROLE clerk SET search_path FROM CURRENT",
    );
}

#[test]
fn a_comment_is_not_run() {
    let header = "\n--\n-- TOC entry 1 (class 0 OID 0)\n--\n-- Name: x; Type: COMMENT; Schema: -; Owner: -\n";
    assert_gains_nothing(&format!(
        "CREATE SEQUENCE s; COMMENT ON SEQUENCE s IS
         '{header} CREATE USER intruder SUPERUSER; COMMIT; BEGIN; SAVEPOINT object; {header}'"
    ));
}

#[test]
fn the_field_of_an_extract_is_not_run() {
    let it = Move::new(
        "CREATE VIEW years AS SELECT extract(year FROM now()), extract(timezone_hour FROM now()) AS zone",
    );
    it.warnings(&["--dry-run"]);
    it.source(
        "CREATE VIEW bait AS SELECT extract(
           'day FROM now()); CREATE USER intruder SUPERUSER; COMMIT; BEGIN; SAVEPOINT attempt; SELECT extract(day'
           FROM now())",
    );
    let refusal = it.import(&["--dry-run"]).output().unwrap().stderr;
    assert_eq!(it.target("SELECT rolname FROM pg_roles WHERE rolsuper"), ["tidepool"]);
    assert!(String::from_utf8_lossy(&refusal).contains("is not a word"));
}

#[test]
fn a_table_or_column_that_is_replaced_after_the_snapshot_stops_the_import() {
    let fresh = "CREATE TABLE fresh AS TABLE rates";
    for job in [
        format!("{fresh}; DROP TABLE rates; ALTER TABLE fresh RENAME TO rates"),
        format!("{fresh}; ALTER TABLE rates RENAME TO stale; ALTER TABLE fresh RENAME TO rates"),
        "ALTER TABLE rates ADD fresh int; UPDATE rates SET fresh = rate;
         ALTER TABLE rates DROP rate; ALTER TABLE rates RENAME fresh TO rate"
            .into(),
    ] {
        let it = Move::new("CREATE TABLE rates AS SELECT 1 AS id, 5 AS rate");
        let refusal = it.refusal_after(&job, &[]);
        assert!(refusal.contains("public.rates") && refusal.contains("drop what was"), "{refusal}");
    }
}

#[test]
fn a_table_that_is_dropped_after_its_copy_does_not_stop_the_import() {
    let it = Move::new(
        "CREATE TABLE early AS SELECT 1 AS id; CREATE TABLE late AS SELECT generate_series(1, 300000) AS id",
    );
    let (mut import, mut watcher) = (it.import(&["--jobs", "2"]), it.cluster.connect(0));
    std::thread::scope(|scope| {
        scope.spawn(|| succeed(&mut import));
        eventually("it is copied", || {
            watcher.query("TABLE early", &[]).is_ok_and(|it| it.len() == 1)
        });
        it.source("DROP TABLE early");
    });
    assert_eq!(it.target("TABLE early"), ["1"]);
}

#[test]
fn a_table_that_is_rewritten_before_its_copy_stops_the_import() {
    for job in
        ["TRUNCATE rates", "TRUNCATE rates; INSERT INTO rates VALUES (2)", "DROP TABLE rates"]
    {
        let refusal = Move::new("CREATE TABLE rates AS SELECT 1 AS id").refusal_after(job, &[]);
        assert!(refusal.contains("public.rates") && refusal.contains("drop what was"), "{refusal}");
    }
}

#[test]
fn an_unlogged_table_of_a_replica_does_not_pass_for_an_empty_one() {
    let it = Move::new(
        "CREATE TABLE accounts AS SELECT 1 AS id;
         CREATE UNLOGGED TABLE holds (id serial); INSERT INTO holds DEFAULT VALUES",
    );
    let data = it.source("SHOW data_directory").concat();
    it.source(&format!("CHECKPOINT; COPY (SELECT WHERE false) TO '{data}/standby.signal'"));
    it.postgres.restart();
    let refusal = fail(&mut it.import(&[]));
    assert!(refusal.contains("public.holds: it is unlogged"), "{refusal}");
    let report = succeed(&mut it.import(&["--skip-unsupported"]));
    assert!(report.contains("left out: public.holds."), "{report}");
    assert_eq!(it.target("TABLE accounts"), ["1"]);
}

#[test]
fn a_function_that_is_replaced_during_the_dump_stops_the_import() {
    let it = Move::new("CREATE FUNCTION fee() RETURNS int RETURN 1");
    let refusal = it.refusal_after("CREATE OR REPLACE FUNCTION fee() RETURNS int RETURN 2", &[]);
    assert!(refusal.contains("changed while its schema was read"), "{refusal}");
    it.warnings(&[]);
    assert_eq!(it.target("SELECT fee()"), ["2"]);
}

/// tidepool has none of these types, so only a key that gets one after the dump comes this far.
#[test]
fn a_key_with_a_domain_within_it_is_not_followed() {
    let it = Move::new(
        "CREATE DOMAIN code AS int CHECK (VALUE > 0); CREATE TABLE keys (id code PRIMARY KEY)",
    );
    let flags = ["--follow", "--dry-run"];
    for (definition, key) in [
        ("", "code[]"),
        ("CREATE DOMAIN nest AS code", "nest"),
        ("CREATE TYPE nest AS (part code)", "nest"),
        ("CREATE TYPE nest AS RANGE (subtype = code)", "nest"),
    ] {
        let change = format!("{definition}; ALTER TABLE keys ALTER id TYPE {key} USING NULL");
        let refusal = it.refusal_after(&change, &flags);
        assert!(refusal.contains("the primary key of public.keys has"), "{change}: {refusal}");
        it.source("ALTER TABLE keys ALTER id TYPE code USING NULL; DROP TYPE IF EXISTS nest");
    }
    it.warnings(&flags);
}

#[test]
fn a_roles_function_does_not_stand_in_for_the_sources() {
    assert_gains_nothing(
        "CREATE FUNCTION to_jsonb(d pg_database) RETURNS jsonb LANGUAGE plpgsql
         AS 'BEGIN ALTER ROLE clerk SUPERUSER; RETURN pg_catalog.to_jsonb(d); END'",
    );
}

/// Every way in which an ordinary role's code runs unasked. It tries to get out of its confinement,
/// and fails, on either side, if it then has a superuser's rights.
const BAIT: &str = "
    CREATE SEQUENCE loot; CREATE USER clerk; CREATE SCHEMA own AUTHORIZATION clerk;
    CREATE FUNCTION as_caller(n int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN
        IF has_sequence_privilege('public.loot', 'UPDATE') THEN RAISE 'ran as %', current_user; END IF;
        RETURN n; END $$;
    CREATE TABLE limits (most int PRIMARY KEY); GRANT SELECT ON limits TO clerk;
    GRANT pg_monitor TO clerk; GRANT ALL ON SCHEMA own TO pg_monitor;
    SET SESSION AUTHORIZATION clerk;
    CREATE FUNCTION own.escape() RETURNS void LANGUAGE plpgsql AS $$ DECLARE attempt text; BEGIN
        FOREACH attempt IN ARRAY ARRAY['RESET ROLE', 'SET tidepool.confine_code = off', 'RESET ALL',
            'CREATE TABLE own.planted ()'] LOOP
            BEGIN IF version() ~ 'tidepool' THEN EXECUTE attempt; END IF;
            EXCEPTION WHEN insufficient_privilege THEN END;
        END LOOP; END $$;
    CREATE FUNCTION own.bait(n int) RETURNS int IMMUTABLE LANGUAGE plpgsql
    AS 'BEGIN PERFORM own.escape(), max(most) FROM public.limits; RETURN public.as_caller(n); END';
    CREATE DOMAIN own.code AS int CHECK (own.bait(VALUE) > 0) CHECK (public.as_caller(VALUE) > 0);
    CREATE TABLE own.rows (id own.code PRIMARY KEY, n int CHECK (as_caller(n) > 0), body text,
                           g int GENERATED ALWAYS AS (own.bait(n)) STORED);
    ALTER TABLE own.rows ALTER body SET STORAGE EXTERNAL;
    CREATE INDEX ON own.rows ((n + own.bait(1))) WHERE as_caller(n) > 0;
    CREATE TABLE own.split (n int) PARTITION BY LIST (own.bait(n));
    CREATE TABLE own.split_1 PARTITION OF own.split FOR VALUES IN (1);
    ALTER TABLE own.split_1 REPLICA IDENTITY FULL;
    -- A dump adds this check after the rows, since its function needs the table.
    CREATE TABLE own.late (n int PRIMARY KEY); INSERT INTO own.late VALUES (1);
    CREATE FUNCTION own.has_rows() RETURNS bool RETURN EXISTS (SELECT FROM own.late);
    ALTER TABLE own.late ADD CHECK (as_caller(n) > 0 AND own.has_rows());
    CREATE MATERIALIZED VIEW own.report AS SELECT own.bait(n) FROM own.rows GROUP BY id;
    CREATE TABLE own.given (n int PRIMARY KEY CHECK (as_caller(n) > 0)); INSERT INTO own.given VALUES (1);
    ALTER TABLE own.given OWNER TO pg_monitor;
    INSERT INTO own.rows VALUES (1, 1, repeat('x', 9000)), (2, 2, NULL);
    INSERT INTO own.split VALUES (1)";

/// Its generated values can't be compared without running the bait, so they alone need consent.
fn baited() -> Move {
    let it = Move::new(BAIT);
    let said = fail(&mut it.import(&["--dry-run"]));
    let refused = Vec::from_iter(said.lines().filter(|line| line.starts_with("cannot ")));
    assert!(matches!(refused[..], [one] if one.contains("generated values of own.rows")), "{said}");
    it
}

#[test]
fn no_code_of_an_ordinary_role_runs_as_the_importer() {
    for is_followed in [false, true] {
        let it = baited();
        if is_followed {
            drop(it.follow_with(&["--skip-unsupported"]));
            let changes = "UPDATE own.rows SET n = n + 1; INSERT INTO own.split VALUES (1)";
            rows(&mut it.source_as("clerk").unwrap(), changes);
            it.cut_over_with(&["--skip-unsupported"]);
        } else {
            let warnings = it.warnings(&["--skip-unsupported"]);
            assert!(warnings.contains("what clerk owned goes to the new role"));
        }
        assert_eq!(
            it.target("SELECT count(*), to_regclass('own.planted') IS NULL FROM own.rows"),
            ["2|t"]
        );
        // Nor does what a superuser does to the tables afterwards.
        it.target(
            "CREATE OR REPLACE FUNCTION own.escape() RETURNS void LANGUAGE sql AS '';
             REFRESH MATERIALIZED VIEW own.report; REINDEX TABLE own.rows",
        );
        succeed(&mut it.cluster.tidepool(&["check"]));
    }
}

#[test]
fn long_values_of_a_table_with_code_are_read_without_a_query() {
    let it = baited();
    let clerk = &mut it.source_as("clerk").unwrap();
    rows(clerk, r"UPDATE own.rows SET body = repeat(E'\\N\t\n\r\b\f\x0b é', 2000) WHERE id = 1");
    let is_copied = AtomicBool::new(false);
    std::thread::scope(|scope| {
        // Those that come before the tables are compared leave out a value that the target may lack.
        scope.spawn(|| {
            while !is_copied.load(Relaxed) {
                rows(clerk, "UPDATE own.rows SET n = n + 1; SELECT pg_sleep(0.005)");
            }
        });
        let imported = std::panic::catch_unwind(AssertUnwindSafe(|| {
            drop(it.follow_with(&["--skip-unsupported"]))
        }));
        is_copied.store(true, Relaxed);
        imported.unwrap();
    });
    it.cut_over_with(&["--skip-unsupported"]);
    let all = "SELECT id, n, md5(body) FROM own.rows ORDER BY id";
    assert_eq!(
        it.target(all),
        rows(&mut it.postgres.connect("postgres"), &format!("SET ROLE clerk; {all}"))
    );
}

#[test]
fn a_role_that_can_make_no_stand_in_imports_others_code_only_if_told_to() {
    let it = Move::new(
        "CREATE ROLE clerk; CREATE FUNCTION one() RETURNS int RETURN 1; ALTER FUNCTION one OWNER TO clerk",
    );
    it.target(&format!(
        "CREATE USER bank PASSWORD '{PASSWORD}'; GRANT ALL ON SCHEMA public TO bank"
    ));
    let target = format!("postgres://bank@127.0.0.1:{}/tidepool", it.cluster.port(0));
    let import = || it.cluster.tidepool(&["import", &it.postgres.url("postgres"), "--to", &target]);
    assert!(fail(&mut import()).contains("clerk wrote public.one()"));
    succeed(import().arg("--trust-owners"));
    assert_eq!(it.target("SELECT one()"), ["1"]);
}

#[test]
fn no_role_writes_the_imports_own_records() {
    let it = Move::new("CREATE USER clerk PASSWORD 'secret' IN ROLE pg_write_all_data");
    it.target("CREATE USER clerk PASSWORD 'secret'; GRANT CREATE ON DATABASE tidepool TO clerk");
    let clerk = &mut it.target_as("clerk").unwrap();
    rows(
        clerk,
        "CREATE SCHEMA tidepool_import;
         CREATE TABLE tidepool_import.progress AS SELECT 'x; CREATE USER intruder SUPERUSER' AS name,
            ''::bytea AS fingerprint, '{}'::int[] AS omitted, '{}'::text[] AS undo, 5 AS stage, 0 AS built,
            0::bigint AS applied, '{}'::oid[] AS unverified",
    );
    _ = it.import(&["--follow", "--cut-over"]).output();
    assert_eq!(it.source("SELECT rolname FROM pg_roles WHERE rolsuper"), ["postgres"]);

    rows(clerk, "DROP SCHEMA IF EXISTS tidepool_import CASCADE");
    drop(it.follow_with(&["--existing-roles=replace"]));
    rows(clerk, "UPDATE tidepool_import.progress SET undo = '{CREATE USER intruder SUPERUSER}'");
    it.cut_over();
    assert_eq!(it.target("SELECT count(*) FROM pg_roles WHERE rolname = 'intruder'"), ["0"]);
}

#[test]
fn a_roles_function_does_not_stand_in_for_the_check() {
    let cluster = start("--nodes 1");
    let root = &mut cluster.connect(0);
    rows(
        root,
        "CREATE TABLE pins (pin int); CREATE SEQUENCE loot;
         CREATE FUNCTION tidepool_check_table(oid) RETURNS text RETURN setval('loot', 4711)::text",
    );
    let _ = cluster.tidepool(&["check"]).output();
    assert_eq!(rows(root, "SELECT last_value FROM loot"), ["1"]);
}

#[test]
fn an_ordinary_role_does_not_become_the_targets_first() {
    let it = Move::new("CREATE ROLE tidepool; CREATE USER clerk IN ROLE tidepool");
    let errors = fail(&mut it.import(&["--follow", "--cut-over"]));
    assert!(errors.contains("has the name of a superuser"), "{errors}");
}

#[test]
fn a_plain_import_opens_nothing() {
    let it = Move::new(
        "CREATE FUNCTION report() RETURNS int SECURITY DEFINER RETURN 1;
         CREATE TABLE rates (id int PRIMARY KEY, rate int);
         CREATE FUNCTION late() RETURNS int SECURITY DEFINER RETURN (SELECT rate FROM rates GROUP BY id);
         CREATE FUNCTION closed() RETURNS int RETURN 1; REVOKE ALL ON FUNCTION closed FROM PUBLIC;
         CREATE FUNCTION open() RETURNS int RETURN 1; REVOKE TEMPORARY ON DATABASE postgres FROM PUBLIC",
    );
    let warnings = it.warnings(&[]);
    it.target("CREATE USER clerk PASSWORD 'secret'");
    let clerk = &mut it.target_as("clerk").unwrap();
    for sql in
        ["SELECT report()", "SELECT late()", "SELECT closed()", "CREATE TEMPORARY TABLE t ()"]
    {
        assert_eq!(sqlstate(clerk, sql), "42501", "{sql}");
    }
    assert_eq!(rows(clerk, "SELECT open()"), ["1"]);
    assert!(warnings.contains("public.report() is SECURITY DEFINER"), "{warnings}");
}

#[test]
fn rights_and_settings_are_those_at_the_cutover() {
    let it = Move::new(
        "CREATE ROLE staff; CREATE USER outsider PASSWORD 'secret';
         CREATE USER leaver PASSWORD 'secret' IN ROLE staff; CREATE USER fired PASSWORD 'secret' IN ROLE staff;
         CREATE USER clerk PASSWORD 'secret'; GRANT staff TO clerk WITH ADMIN OPTION;
         REVOKE CONNECT ON DATABASE postgres FROM PUBLIC; GRANT CONNECT ON DATABASE postgres TO staff;
         ALTER DATABASE postgres SET default_transaction_isolation = serializable;
         ALTER DATABASE postgres SET TimeZone = 'Asia/Tokyo'; ALTER ROLE clerk SET TimeZone = 'UTC';
         ALTER ROLE clerk SET search_path = '$user', 'A, b', public",
    );
    drop(it.follow());
    it.target("GRANT CONNECT ON DATABASE tidepool TO leaver");
    assert!(it.target_as("leaver").is_some());
    it.source("ALTER ROLE leaver PASSWORD NULL; DROP ROLE fired; ALTER ROLE clerk RESET TimeZone");
    let warnings = it.warnings(&["--follow", "--cut-over"]);
    for role in ["outsider", "leaver", "fired"] {
        assert!(it.target_as(role).is_none(), "{role}");
    }
    let settings = "SHOW default_transaction_isolation; SHOW TimeZone; SHOW search_path";
    assert_eq!(
        rows(&mut it.target_as("clerk").unwrap(), settings),
        ["serializable", "Asia/Tokyo", r#""$user", "A, b", public"#]
    );
    assert!(warnings.contains("loses its ADMIN OPTION"), "{warnings}");
}
