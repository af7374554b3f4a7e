//! No password reaches a node's log, and only its owner reads that.

use std::os::unix::fs::PermissionsExt;

use tidepool_testbed::{rows, sqlstate};

use crate::start;

const STATEMENTS: [&str; 22] = [
    "SELECT set_config('app.password', 'sesame', false)",
    "DO $$ DECLARE it record; BEGIN FOR it IN VALUES ('sesame') LOOP
        EXECUTE format('ALTER ROLE teller PASSWORD %L', it.column1); END LOOP; END $$",
    "DO $$ DECLARE password text := 'sesame'; BEGIN PERFORM FROM pg_roles; END $$",
    "CREATE FUNCTION renew(word text DEFAULT 'sesame') RETURNS void LANGUAGE plpgsql AS $$ BEGIN
        PERFORM FROM pg_roles; EXECUTE format('ALTER ROLE teller PASSWORD %L', word); END $$",
    "SELECT renew('sesame')",
    "DO $$ BEGIN PERFORM public.RENEW('sesame'); END $$",
    "PREPARE once AS SELECT renew('sesame')",
    "DECLARE c CURSOR WITH HOLD FOR SELECT renew('sesame')",
    "CREATE TABLE outcome AS SELECT renew('sesame')::text",
    "EXPLAIN SELECT renew('sesame')",
    "PREPARE echo(text) AS SELECT $1",
    "EXECUTE echo(renew('sesame')::text)",
    "CREATE PROCEDURE ignore(text) LANGUAGE sql AS 'SELECT 1'; CALL ignore(renew('sesame')::text)",
    "PREPARE again(text) AS SELECT renew($1); EXECUTE again('sesame')",
    "CREATE PROCEDURE enrol(password text) LANGUAGE sql AS 'SELECT renew($1)'; CALL enrol('sesame')",
    "SELECT format('ALTER ROLE teller PASSWORD %L', 'sesame')",
    "CREATE SUBSCRIPTION s CONNECTION 'password=sesame' PUBLICATION p",
    "CREATE SUBSCRIPTION s CONNECTION 'postgresql://teller:sesame@/bank' PUBLICATION p",
    "CREATE USER MAPPING FOR teller SERVER s OPTIONS (password 'sesame')",
    "SET app.password = sesame",
    "ALTER ROLE teller SET app.password TO \"sesame\"",
    "RESET pgaudit.log; RESET log_statement;
     DO $$ BEGIN SET pgaudit.log = 'all'; PERFORM 'sesame' FROM pg_roles; ALTER ROLE teller PASSWORD 'sesame'; END $$",
];

#[test]
fn no_statement_logs_a_password() {
    let cluster = start("--nodes 1");
    let admin = &mut cluster.connect(0);
    rows(
        admin,
        "CREATE ROLE teller; SET pgaudit.log = 'all'; SET pgaudit.log_parameter = on; SET log_statement = 'all';
         SET tidepool.audit_constants = on",
    );
    for statement in STATEMENTS {
        if let Err(error) = admin.batch_execute(statement) {
            assert_eq!(error.code().unwrap().code(), "0A000", "{statement}");
        }
    }
    admin.execute("SELECT renew($1)", &[&"sesame"]).unwrap();
    rows(admin, "SELECT /* no password */ 'in plain sight'");

    let path = cluster.process("node0").log;
    let log = std::fs::read_to_string(&path).unwrap();
    let leaks: Vec<_> = log.lines().filter(|line| line.contains("sesame")).collect();
    assert!(leaks.is_empty(), "{leaks:#?}");
    assert!(log.contains("FUNCTION,public.renew") && log.contains("in plain sight"));
    assert_eq!(path.metadata().unwrap().permissions().mode() & 0o077, 0);
}

#[test]
fn a_new_cluster_logs_no_string_whatever_it_is_called() {
    let cluster = start("--nodes 1");
    let admin = &mut cluster.connect(0);
    rows(
        admin,
        "CREATE ROLE teller; CREATE TABLE kept (id int, phrase text);
         SET pgaudit.log = 'all'; SET pgaudit.log_parameter = on; SET log_statement = 'all'",
    );
    for statement in [
        "SELECT set_config('app.phrase', 'sesame', false)",
        "INSERT INTO kept VALUES (4711, 'sesame')",
        "SET app.phrase = sesame",
        "ALTER ROLE teller SET app.phrase TO \"sesame\"",
        "SELECT $x$sesame$x$, E'sesame', U&'sesame', N'sesame', 'open'\n'sesame' -- sesame",
        "DO $$ BEGIN EXECUTE format('INSERT INTO kept VALUES (1, %L)', (SELECT min(phrase) FROM kept)); END $$",
        "PREPARE keep(text) AS INSERT INTO kept VALUES (2, $1); EXECUTE keep('sesame')",
        "SET search_path = public, elsewhere",
        "CREATE FUNCTION unlock(password text) RETURNS void LANGUAGE plpgsql
            AS $$ BEGIN EXECUTE format('SET LOCAL app.key = %I', password); END $$; SELECT unlock('sesame')",
        "SELECT x'5e5a3e', b'010110101010' AS password",
        "DO $$ BEGIN RAISE insufficient_privilege USING message = 'not sesame'; EXCEPTION WHEN OTHERS THEN END $$",
    ] {
        rows(admin, statement);
    }
    assert_eq!(
        sqlstate(admin, "DO $$ BEGIN RAISE 'no %', 'sesame' USING errcode = '42501'; END $$"),
        "42501"
    );
    admin.execute("INSERT INTO kept VALUES ($1, $2)", &[&815, &"sesame"]).unwrap();

    let log = std::fs::read_to_string(cluster.process("node0").log).unwrap();
    let leaks: Vec<_> = log
        .lines()
        .filter(|line| ["sesame", "5e5a3e", "010110101010"].iter().any(|it| line.contains(it)))
        .collect();
    assert!(leaks.is_empty(), "{leaks:#?}");
    for shown in ["INSERT INTO kept VALUES (4711, '...')", "815,<redacted>", "public, elsewhere"] {
        assert!(log.contains(shown), "{shown}");
    }
    assert_eq!(sqlstate(admin, "SET ROLE teller; SET tidepool.audit_constants = on"), "42501");
}
