//! An import or a cutover succeeds only if it has proved its copy, and a second run harms nothing.

use tidepool_testbed::{Background, Client, eventually, fail, rows, succeed};

use crate::import_differences::{CUT_OVER, alter_system, assert_names, from_18};
use crate::importing::{Move, SPARSE};

const ACCOUNTS: &str = "CREATE USER app PASSWORD 'secret';
    CREATE TABLE accounts (id int PRIMARY KEY, balance int NOT NULL); INSERT INTO accounts VALUES (1, 100)";

#[test]
fn what_the_target_has_already_is_never_skipped_as_unsupported() {
    let it = Move::new(&format!(
        "{ACCOUNTS}; CREATE TABLE places (spot cid); CREATE FUNCTION fee() RETURNS int RETURN 1;
         CREATE SEQUENCE receipts; CREATE TYPE state AS ENUM ('open')"
    ));
    for (object, definition) in [
        ("TABLE public.accounts", "(id int PRIMARY KEY, balance int)"),
        ("TABLE public.places", "(spot text)"),
        ("FUNCTION public.fee()", "RETURNS int RETURN 2"),
        ("SEQUENCE public.receipts", ""),
        ("TYPE public.state", "AS ENUM ('shut', 'open')"),
    ] {
        it.target(&format!("CREATE {object} {definition}"));
        for flags in [&[], CUT_OVER] {
            let said = fail(it.import(flags).arg("--skip-unsupported"));
            assert_names(&said, &["the target already has", object.split_once(' ').unwrap().1]);
        }
        it.target(&format!("DROP {object}"));
    }
    assert!(it.source_as("app").is_some());
}

#[test]
fn a_table_that_was_left_out_is_named_in_the_verdict() {
    for (flags, verdict) in
        [(&[][..], "left out: public.places."), (CUT_OVER, "not compared: public.places.")]
    {
        let it = Move::new(&format!("{ACCOUNTS}; CREATE TABLE places (spot cid)"));
        assert_names(&succeed(it.import(flags).arg("--skip-unsupported")), &[verdict]);
    }
}

#[test]
fn a_second_cutover_changes_nothing() {
    let it = Move::new(ACCOUNTS);
    let cut_over = || it.import(&["--follow", "--cut-over", "--skip-unsupported", "--way-back"]);
    succeed(&mut cut_over());
    it.target("ALTER ROLE postgres NOLOGIN");
    assert_names(&succeed(&mut cut_over()), &["done before"]);
    assert!(it.target_as("app").is_some());
    assert_eq!(it.target("SELECT rolcanlogin FROM pg_roles WHERE rolname = 'postgres'"), ["f"]);
    assert_eq!(it.source("SELECT count(*) FROM pg_replication_slots"), ["0"]);

    it.target("CREATE DATABASE other");
    let other = format!("postgres://tidepool@127.0.0.1:{}/other", it.cluster.port(0));
    let mut elsewhere =
        it.cluster.tidepool(&["import", &it.postgres.url("postgres"), "--to", &other]);
    assert_names(&fail(elsewhere.args(CUT_OVER)), &["a cutover to another target"]);

    // Once the source is in use again, that cutover was only a trial.
    it.source("BEGIN READ WRITE; ALTER DATABASE postgres CONNECTION LIMIT -1; COMMIT");
    assert_names(&fail(&mut cut_over()), &["already has public.accounts"]);
}

#[test]
fn a_cutover_compares_tables_of_any_size_and_leaves_the_source_open_if_one_differs() {
    let it = Move::new(&format!(
        "{ACCOUNTS}; CREATE TABLE history (id int PRIMARY KEY, {SPARSE});
         INSERT INTO history SELECT generate_series(1, 9000)"
    ));
    drop(it.follow());
    for table in ["accounts", "history"] {
        it.target(&format!("UPDATE {table} SET id = 0 WHERE id = 1"));
        assert_names(&fail(&mut it.import(CUT_OVER)), &[&format!("public.{table} differs")]);
        assert_eq!(rows(&mut it.source_as("app").unwrap(), "SHOW transaction_read_only"), ["off"]);
    }
    it.target("UPDATE accounts SET id = 1");
    assert_names(&fail(it.import(CUT_OVER).arg("--skip-comparison=history")), &["no table"]);
    let report = succeed(it.import(CUT_OVER).arg("--skip-comparison=public.history"));
    assert_names(&report, &["1 of the 2 tables", "not compared: public.history."]);
}

#[test]
fn a_cutover_names_the_open_transaction_that_it_cannot_wait_for() {
    let it = Move::new(&format!(
        "{ACCOUNTS}; CREATE TABLE history (id int PRIMARY KEY, {SPARSE});
         INSERT INTO history SELECT generate_series(1, 9000)"
    ));
    drop(it.follow());
    let mut batch = it.postgres.connect("template1");
    let process =
        rows(&mut batch, "BEGIN; CREATE TEMP TABLE work (); SELECT pg_backend_pid()").concat();
    assert_names(&fail(&mut it.import(CUT_OVER)), &[&format!("process {process} "), "template1"]);
    assert!(it.source_as("app").is_some());
    drop(batch);
    assert_names(&succeed(&mut it.import(CUT_OVER)), &["2 of the 2 tables"]);
}

/// Starts a cutover, and keeps it at its comparison for as long as the session that this returns lives.
fn hold_in_the_pause(it: &Move) -> (Background, Client) {
    let (mut gate, mut holder) = (it.postgres.connect("postgres"), it.cluster.connect(0));
    rows(&mut gate, "BEGIN; LOCK pg_db_role_setting IN SHARE MODE");
    let run = Background::start(&mut it.import(CUT_OVER));
    let waiters = "SELECT count(*) FROM pg_locks WHERE relation = 'pg_db_role_setting'::regclass AND NOT granted";
    eventually("it waits to close the source", || it.source(waiters) == ["1"]);
    rows(&mut holder, "BEGIN; LOCK accounts");
    drop(gate);
    let comparing = "SELECT count(*) FROM pg_stat_activity WHERE query LIKE 'COPY%'";
    eventually("it waits to compare", || it.target(comparing) == ["1"]);
    assert!(it.source_as("app").is_none());
    (run, holder)
}

#[test]
fn a_cutover_that_is_stopped_does_not_leave_the_source_closed() {
    let it = Move::new(ACCOUNTS);
    drop(it.follow());
    for is_killed in [false, true] {
        let (mut run, holder) = hold_in_the_pause(&it);
        if is_killed {
            drop((run, holder));
            drop(it.follow());
        } else {
            run.terminate();
            while !run.error_line().starts_with("Stopping") {}
            drop(holder);
            while !run.error_line().contains("interrupted") {}
        }
        assert_eq!(rows(&mut it.source_as("app").unwrap(), "SHOW transaction_read_only"), ["off"]);
    }
    it.cut_over();
}

#[test]
fn a_pause_may_outlast_the_sources_patience_with_a_silent_reader() {
    let it = Move::new(ACCOUNTS);
    drop(it.follow());
    let (run, holder) = hold_in_the_pause(&it);
    let now = it.source("SELECT now()").concat();
    let watcher = &mut it.postgres.connect("postgres");
    rows(watcher, "ALTER SYSTEM SET wal_sender_timeout = '4s'");
    rows(watcher, "SELECT pg_reload_conf(), pg_sleep(5)");
    let senders = format!("SELECT count(*) FROM pg_stat_replication WHERE backend_start < '{now}'");
    assert_eq!(it.source(&senders), ["1"]);
    drop(holder);
    assert_names(&run.finish(), &["Cut over in"]);
}

#[test]
fn a_dry_run_makes_the_checks_of_a_cutover_beside_the_import() {
    let it = Move::new(ACCOUNTS);
    let _run = it.follow();
    succeed(it.import(CUT_OVER).args(["--dry-run", "--way-back"]));
    it.source("SELECT lo_from_bytea(0, 'signed')");
    assert_names(&fail(it.import(CUT_OVER).arg("--dry-run")), &["1 large objects"]);
    it.source("UPDATE accounts SET balance = 7");
    eventually("it still follows", || it.target("TABLE accounts") == ["1|7"]);
}

#[test]
fn an_import_is_no_synchronous_standby() {
    let it = Move::new(ACCOUNTS);
    alter_system(&it, &["synchronous_standby_names = 'ANY 1 (near, *)'"]);
    assert_names(&fail(&mut it.import(&["--follow", "--dry-run"])), &["as a standby"]);
}

#[test]
fn a_row_that_is_deleted_under_another_replica_identity_does_not_come_back() {
    let it = Move::new(&format!("{ACCOUNTS}; CREATE UNIQUE INDEX other ON accounts (balance)"));
    drop(it.follow());
    it.source(
        "ALTER TABLE accounts REPLICA IDENTITY USING INDEX other; DELETE FROM accounts;
         ALTER TABLE accounts REPLICA IDENTITY DEFAULT",
    );
    assert_names(&fail(&mut it.import(CUT_OVER)), &["under another REPLICA IDENTITY"]);
    assert!(it.source_as("app").is_some());
}

const ROLES: &str = "
    SELECT rolname, rolsuper, rolcanlogin, rolpassword FROM pg_authid WHERE rolname IN ('app', 'staff') ORDER BY 1;
    SELECT roleid::regrole, member::regrole FROM pg_auth_members WHERE roleid = 'staff'::regrole;
    SELECT rolconfig FROM pg_roles WHERE rolname = 'app'";

#[test]
fn a_role_of_the_target_is_changed_only_with_consent() {
    for consent in ["keep", "replace"] {
        let it = Move::new(
            "CREATE USER app SUPERUSER PASSWORD 'other'; ALTER ROLE app SET TimeZone = 'Asia/Tokyo';
             CREATE ROLE staff; CREATE USER lender IN ROLE staff",
        );
        it.target("CREATE USER app PASSWORD 'secret'; CREATE ROLE staff");
        let before = it.target(ROLES);
        for flags in [&["--follow", "--dry-run"], CUT_OVER] {
            let said = fail(&mut it.import(flags));
            assert_names(
                &said,
                &["app (SUPERUSER, password, setting TimeZone)", "staff (member lender)"],
            );
            assert_eq!(it.target(ROLES), before);
        }
        succeed(it.import(CUT_OVER).args(["--existing-roles", consent]));
        assert_eq!(it.target(ROLES), if consent == "keep" { before } else { it.source(ROLES) });
    }
}

#[test]
fn a_role_that_is_alike_needs_no_consent_unless_others_can_use_it() {
    let it = Move::new("CREATE ROLE staff; CREATE USER app");
    let dry_run = || it.import(&["--follow", "--dry-run"]);
    it.target("CREATE ROLE staff; CREATE USER app");
    succeed(&mut dry_run());
    it.target("CREATE USER cashier IN ROLE staff; ALTER USER app PASSWORD 'secret'");
    assert_names(&fail(&mut dry_run()), &["app (password)", "staff (member cashier)"]);
    it.target("ALTER USER app SUPERUSER");
    assert_names(&fail(dry_run().arg("--existing-roles=keep")), &["name of a superuser"]);
}

#[test]
fn a_cutover_does_not_undo_what_was_done_to_the_targets_roles_meanwhile() {
    let it = Move::new(ACCOUNTS);
    drop(it.follow());
    it.target("ALTER USER app NOLOGIN; CREATE USER late PASSWORD 'secret'");
    it.source("CREATE USER late PASSWORD 'other'");
    assert_names(&fail(&mut it.import(CUT_OVER)), &["app (LOGIN)", "late (password)"]);
    assert!(it.source_as("app").is_some());
    succeed(it.import(CUT_OVER).arg("--existing-roles=keep"));
    assert!(it.target_as("app").is_none() && it.target_as("late").is_some());
}

#[test]
fn materialized_views_are_computed_with_the_databases_settings() {
    for flags in [&[], CUT_OVER] {
        let it = Move::new(
            "ALTER DATABASE postgres SET bank.currency = 'EUR'; ALTER DATABASE postgres SET DateStyle = German;
             CREATE TABLE days (day date PRIMARY KEY); INSERT INTO days VALUES ('2027-02-01');
             CREATE MATERIALIZED VIEW report AS SELECT day::text, current_setting('bank.currency', true) FROM days",
        );
        succeed(&mut it.import(flags));
        assert_eq!(it.target("TABLE report"), ["01.02.2027|EUR"]);
    }
}

#[test]
fn a_deferred_trigger_that_would_run_as_another_role_is_refused() {
    let Some(it) = from_18(
        "CREATE TABLE postings (id int PRIMARY KEY);
         CREATE FUNCTION balanced() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
         CREATE CONSTRAINT TRIGGER balanced AFTER INSERT ON postings INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION balanced();
         CREATE FUNCTION pay() RETURNS void LANGUAGE sql SECURITY DEFINER AS 'INSERT INTO public.postings VALUES (1)'",
    ) else {
        return;
    };
    assert_names(&fail(&mut it.import(&["--dry-run"])), &["trigger balanced"]);
    it.source("ALTER FUNCTION balanced SECURITY DEFINER");
    succeed(&mut it.import(&[]));
}

#[test]
fn the_target_takes_no_write_once_the_cutover_compares() {
    let it = Move::new(&format!(
        "{ACCOUNTS}; CREATE TABLE history (id int PRIMARY KEY, {SPARSE});
         INSERT INTO history SELECT generate_series(1, 9000)"
    ));
    drop(it.follow());
    let [mut early, mut idle] = [(); 2].map(|()| it.cluster.connect(0));
    let write = "UPDATE history SET filler = 'trial' WHERE id = 1";
    rows(&mut early, &format!("BEGIN; {write}"));
    assert_names(&fail(&mut it.import(CUT_OVER)), &["on the target has written to public.history"]);
    rows(&mut early, "ROLLBACK; BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1");
    rows(&mut idle, &format!("BEGIN; {write}; ROLLBACK"));
    let (run, holder) = hold_in_the_pause(&it);
    for session in [&mut early, &mut idle] {
        assert_eq!(tidepool_testbed::sqlstate(session, write), "25006");
    }
    drop((holder, early));
    assert_names(&run.finish(), &["2 of the 2 tables"]);
    rows(&mut idle, write);
}
