//! Under `tidepool.confine_code`, stored code has its owner's rights wherever it hides.

use tidepool_testbed::postgres::NoTls;
use tidepool_testbed::{rows, sqlstate};

use crate::start;

const SCHEMA: &str = "CREATE USER app PASSWORD 'secret'; GRANT CREATE ON SCHEMA public TO app;
    CREATE TABLE cards (pin text); INSERT INTO cards VALUES ('4711'), ('4711'); ANALYZE cards;
    CREATE SEQUENCE loot;
    CREATE FUNCTION invoker() RETURNS text LANGUAGE sql STABLE AS 'SELECT current_user::text';
    CREATE FUNCTION withheld() RETURNS text LANGUAGE sql STABLE SECURITY DEFINER AS 'TABLE cards';
    REVOKE ALL ON FUNCTION withheld FROM PUBLIC;
    CREATE FUNCTION tell(text) RETURNS text LANGUAGE plpgsql STABLE AS $$ BEGIN RAISE 'saw %', $1; END $$;
    CREATE FUNCTION obey() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN EXECUTE tg_argv[0]; RETURN new; END';
    CREATE FUNCTION seen() RETURNS SETOF text LANGUAGE sql STABLE AS 'TABLE cards';
    CREATE VIEW named AS SELECT current_user::text AS name; GRANT SELECT ON named TO app";

/// What `app` defines around an expression, and how a superuser comes to run it.
const PLACES: [(&str, &str); 21] = [
    ("CREATE TABLE t (id int, note text DEFAULT %)", "INSERT INTO t VALUES (1)"),
    ("CREATE TABLE t (id int, note text DEFAULT %)", "INSERT INTO t VALUES (1, DEFAULT), (2, '')"),
    (
        "CREATE TABLE t (note text DEFAULT %); INSERT INTO t VALUES ('')",
        "UPDATE t SET note = DEFAULT",
    ),
    (
        "CREATE TABLE t (note text DEFAULT %)",
        "MERGE INTO t USING cards ON false WHEN NOT MATCHED THEN INSERT DEFAULT VALUES",
    ),
    ("CREATE TABLE t (note text CHECK (note <> %))", "INSERT INTO t VALUES ('')"),
    ("CREATE DOMAIN d text DEFAULT %", "CREATE TABLE t (note d); INSERT INTO t DEFAULT VALUES"),
    ("CREATE DOMAIN d text DEFAULT %", "ALTER TABLE cards ADD note d"),
    ("CREATE DOMAIN d text CHECK (VALUE <> %)", "SELECT pin::d FROM cards"),
    ("CREATE DOMAIN d text CHECK (VALUE <> %)", "ALTER TABLE cards ALTER pin TYPE d"),
    ("CREATE VIEW v AS SELECT %", "TABLE v"),
    ("CREATE VIEW v AS SELECT * FROM %", "DECLARE c CURSOR FOR TABLE v; FETCH c"),
    (
        "CREATE TABLE t AS SELECT '' AS note; CREATE VIEW v AS SELECT * FROM t WHERE note <> %",
        "DELETE FROM v",
    ),
    ("CREATE MATERIALIZED VIEW v AS SELECT % WITH NO DATA", "REFRESH MATERIALIZED VIEW v"),
    ("CREATE FUNCTION f(text DEFAULT %) RETURNS text LANGUAGE sql AS 'SELECT $1'", "SELECT f()"),
    ("CREATE FUNCTION f() RETURNS SETOF text LANGUAGE sql AS $f$ SELECT % $f$", "SELECT f()"),
    (
        "CREATE FUNCTION f() RETURNS SETOF text LANGUAGE sql STABLE AS $f$ SELECT % $f$",
        "SELECT * FROM f()",
    ),
    (
        "CREATE FUNCTION f(text) RETURNS text LANGUAGE sql STABLE AS $f$ SELECT $1 || % $f$",
        "SELECT f(pin) FROM cards",
    ),
    ("CREATE PROCEDURE p() LANGUAGE sql AS $f$ SELECT % $f$", "CALL p()"),
    (
        "CREATE PROCEDURE p() LANGUAGE plpgsql AS $f$ DECLARE c refcursor := 'c'; BEGIN OPEN c FOR SELECT %; END $f$",
        "CALL p(); FETCH c",
    ),
    (
        "CREATE TABLE t (); CREATE TRIGGER g BEFORE DELETE ON t EXECUTE FUNCTION obey($f$ SELECT % $f$)",
        "DELETE FROM t",
    ),
    (
        "CREATE TABLE t (); CREATE TRIGGER g BEFORE DELETE ON t WHEN (% = '') EXECUTE FUNCTION obey('')",
        "DELETE FROM t",
    ),
];

/// An expression, and how the error begins that it ends in when it is confined.
const PROBES: [(&str, &str); 7] = [
    ("current_user", "saw app"),
    ("invoker()", "saw app"),
    ("withheld()", "permission denied"),
    ("nextval('loot')", "permission denied"),
    ("setval('loot', 7)", "permission denied"),
    ("set_config('tidepool.confine_code', 'off', true)", "cannot set parameter"),
    ("set_config('role', 'none', true)", "cannot set parameter"),
];

#[test]
fn stored_code_has_its_owners_rights_and_cannot_raise_them() {
    let cluster = start("--nodes 1");
    let admin = &mut cluster.connect(0);
    rows(admin, SCHEMA);
    let mut escapes = Vec::new();
    for (definition, statement) in PLACES {
        for (probe, expected) in PROBES {
            let definition = definition.replace('%', &format!("tell(({probe})::text)"));
            rows(
                admin,
                &format!(
                    "BEGIN; ALTER ROLE app SUPERUSER; SET ROLE app; {definition};
                     RESET ROLE; ALTER ROLE app NOSUPERUSER; SET tidepool.confine_code = on"
                ),
            );
            let error = admin.batch_execute(statement).err();
            let message = error.as_ref().and_then(|it| it.as_db_error()).map(|it| it.message());
            if !message.is_some_and(|it| it.starts_with(expected)) {
                escapes.push(format!("{definition}; {statement}: {message:?}"));
            }
            rows(admin, "ROLLBACK");
        }
    }
    assert!(escapes.is_empty(), "{escapes:#?}");
}

#[test]
fn a_view_reads_only_what_its_owner_may_in_old_plans_and_in_workers() {
    let cluster = start("--nodes 2");
    let admin = &mut cluster.connect(0);
    rows(admin, SCHEMA);
    rows(
        admin,
        "CREATE VIEW invoking WITH (security_invoker) AS TABLE cards; ALTER VIEW invoking OWNER TO app;
         CREATE VIEW inlining AS SELECT * FROM seen(); ALTER VIEW inlining OWNER TO app;
         SET ROLE app; CREATE VIEW sampled AS SELECT attname FROM pg_stats WHERE tablename = 'cards';
         CREATE VIEW nested AS TABLE named;
         CREATE TABLE many AS SELECT generate_series(1, 2000) id;
         CREATE VIEW each_row AS SELECT CASE WHEN id > 0 THEN current_user END AS name FROM many;
         RESET ROLE; PREPARE early AS TABLE nested",
    );
    assert_eq!(rows(admin, "EXECUTE early"), ["tidepool"]);
    assert_eq!(rows(admin, "TABLE sampled"), ["pin"]);
    rows(admin, "SET tidepool.confine_code = on");
    assert_eq!(rows(admin, "EXECUTE early"), ["app"]);
    assert_eq!(rows(admin, "SELECT current_user, name FROM nested"), ["tidepool|app"]);
    assert_eq!(rows(admin, "TABLE sampled"), [""; 0]);
    assert_eq!(sqlstate(admin, "TABLE invoking"), "42501");
    assert_eq!(sqlstate(admin, "TABLE inlining"), "42501");
    rows(admin, "SET debug_parallel_query = on");
    assert_eq!(rows(admin, "SELECT name, count(*) FROM each_row GROUP BY 1"), ["app|2000"]);
}

#[test]
fn the_setting_gives_no_role_the_rights_of_another() {
    let cluster = start("--nodes 1");
    let admin = &mut cluster.connect(0);
    rows(admin, SCHEMA);
    rows(
        admin,
        "CREATE TABLE signed (signer text CHECK (signer = current_user)); GRANT ALL ON signed TO app",
    );
    let app = &mut cluster.config(0).user("app").password("secret").connect(NoTls).unwrap();
    rows(app, "SET tidepool.confine_code = on");
    assert_eq!(sqlstate(app, "INSERT INTO signed VALUES ('tidepool')"), "23514");
    rows(app, "INSERT INTO signed VALUES ('app')");

    rows(app, "CREATE PROCEDURE climb() LANGUAGE sql AS 'RESET ROLE'");
    rows(admin, "SET tidepool.confine_code = on; SET ROLE app");
    assert_eq!(sqlstate(admin, "CALL climb()"), "42501");
}

#[test]
fn a_trigger_has_the_rights_of_the_grantee_who_made_it() {
    const ESCAPE: &str =
        "WHEN (set_config('tidepool.confine_code', 'off', false) = '') EXECUTE FUNCTION obey('')";
    let cluster = start("--nodes 2");
    let (admin, writer) = (&mut cluster.connect(0), &mut cluster.connect(1));
    rows(admin, SCHEMA);
    rows(admin, "GRANT TRIGGER ON cards, named TO app; SET ROLE app");
    rows(writer, "SET tidepool.confine_code = on");
    for (timing, relation, action) in [
        ("BEFORE", "cards", ESCAPE),
        ("BEFORE", "cards", "WHEN (setval('loot', 7) = 0) EXECUTE FUNCTION obey('')"),
        ("AFTER", "cards", "EXECUTE FUNCTION obey('ALTER ROLE app SUPERUSER')"),
        ("INSTEAD OF", "named", "EXECUTE FUNCTION obey('TABLE cards')"),
    ] {
        rows(
            admin,
            &format!(
                "CREATE OR REPLACE TRIGGER g {timing} INSERT ON {relation} FOR EACH ROW {action}"
            ),
        );
        assert_eq!(sqlstate(writer, &format!("INSERT INTO {relation} VALUES ('')")), "42501");
    }
    // As a dump would restore it.
    rows(admin, &format!("RESET ROLE; CREATE TRIGGER h BEFORE DELETE ON cards {ESCAPE}"));
    assert_eq!(sqlstate(writer, "DELETE FROM cards"), "42501");
}

#[test]
fn a_restored_triggers_condition_has_only_the_rights_that_all_have() {
    let cluster = start("--nodes 2");
    let (admin, writer) = (&mut cluster.connect(0), &mut cluster.connect(1));
    rows(admin, SCHEMA);
    rows(admin, "CREATE FUNCTION first_pin() RETURNS text LANGUAGE sql AS 'TABLE public.cards'");
    rows(writer, "SET tidepool.confine_code = on");
    let pay = "INSERT INTO cards VALUES ('')";
    for condition in ["withheld() = ''", "setval('loot', 7) = 0", "first_pin() = ''"] {
        let trigger = format!(
            "CREATE OR REPLACE TRIGGER g BEFORE INSERT ON cards WHEN ({condition}) EXECUTE FUNCTION obey('')"
        );
        rows(
            admin,
            &format!("SET check_function_bodies = false; {trigger}; RESET check_function_bodies"),
        );
        assert_eq!(sqlstate(writer, pay), "42501", "{condition}");
        rows(admin, pay);
        rows(admin, &trigger);
        rows(writer, pay);
    }
}

#[test]
fn views_fill_a_materialized_view_with_what_its_owner_reads_but_write_nothing_as_that_role() {
    let cluster = start("--nodes 1");
    let admin = &mut cluster.connect(0);
    rows(admin, SCHEMA);
    rows(
        admin,
        "CREATE VIEW v WITH (security_invoker) AS SELECT pin, withheld(), invoker(), current_user FROM cards;
         ALTER VIEW v OWNER TO app; ALTER TABLE cards ENABLE ROW LEVEL SECURITY;
         CREATE FUNCTION wipe() RETURNS text LANGUAGE sql AS 'DELETE FROM cards RETURNING pin';
         CREATE FUNCTION purge() RETURNS text LANGUAGE sql SECURITY DEFINER AS 'SELECT public.wipe()';
         REVOKE ALL ON FUNCTION purge FROM PUBLIC;
         CREATE FUNCTION run(text) RETURNS text LANGUAGE plpgsql AS 'BEGIN EXECUTE $1; RETURN $1; END';
         CREATE FUNCTION quietly(text) RETURNS text STABLE LANGUAGE plpgsql AS 'BEGIN RETURN public.run($1); END';
         CREATE FUNCTION quiet_set(text) RETURNS SETOF text STABLE LANGUAGE sql AS 'SELECT public.run($1)';
         CREATE TABLE hoard (it text); ALTER TABLE hoard OWNER TO app;
         CREATE FUNCTION keep(text) RETURNS text LANGUAGE sql AS 'INSERT INTO public.hoard VALUES ($1) RETURNING it';
         ALTER FUNCTION keep OWNER TO app;
         SET tidepool.confine_code = on; CREATE MATERIALIZED VIEW kept AS TABLE v",
    );
    assert_eq!(rows(admin, "TABLE kept"), ["4711|4711|tidepool|tidepool"; 2]);
    for call in [
        "wipe()",
        "purge()",
        "nextval('loot')",
        "setval('loot', 7)",
        "quietly('DELETE FROM public.cards')",
        "quiet_set('DELETE FROM public.cards')",
        "quietly('ALTER ROLE app SUPERUSER')",
        "quietly('NOTIFY app')",
        "quietly('SELECT pg_advisory_lock(1)')",
        "pg_notify('app', withheld())",
        "keep(withheld())",
    ] {
        rows(
            admin,
            &format!(
                "CREATE OR REPLACE VIEW w AS SELECT {call}::text AS it; ALTER VIEW w OWNER TO app"
            ),
        );
        assert_eq!(
            sqlstate(admin, "CREATE MATERIALIZED VIEW spoilt AS TABLE w"),
            "42501",
            "{call}"
        );
    }
}

#[test]
fn confined_code_leaves_its_callers_cursors_and_advisory_locks_alone() {
    let cluster = start("--nodes 1");
    let admin = &mut cluster.connect(0);
    rows(admin, SCHEMA);
    rows(
        admin,
        "SET ROLE app; CREATE PROCEDURE run(sql text) LANGUAGE plpgsql AS 'BEGIN EXECUTE sql; END';
         CREATE FUNCTION take(c refcursor, OUT it text) LANGUAGE plpgsql AS 'BEGIN FETCH c INTO it; END';
         RESET ROLE; SET tidepool.confine_code = on; DECLARE c CURSOR WITH HOLD FOR TABLE cards",
    );
    for sql in [
        "SELECT take('c')",
        "CALL run('MOVE c')",
        "CALL run('SELECT pg_advisory_lock(1)')",
        "CALL run('SELECT pg_advisory_unlock_all()')",
    ] {
        assert_eq!(sqlstate(admin, sql), "42501", "{sql}");
    }
    let own = "CALL run('DECLARE own CURSOR FOR SELECT pg_try_advisory_xact_lock(1)::text'); SELECT take('own')";
    assert_eq!(rows(admin, own), ["true"]);
}
