//! Schemas go through `pg_dump`, into PostgreSQL and into a new database, and must answer the same there.

use std::io::Write;
use std::path::PathBuf;
use std::process::{Command, Stdio};

use tidepool_testbed::postgres::NoTls;
use tidepool_testbed::{Client, Cluster, Postgres, fail, repository, rows, sqlstate, succeed};

use crate::copies::side_by_side;
use crate::start;

/// Left out of the scripts: what would leave little to dump, and what PostgreSQL's own dump can't
/// restore either.
const OMITTED: &[&str] = &[
    "DROP ",
    // It lets in rows that break a foreign key.
    "INSERT INTO juniors",
    // Its function finds its table only by the search path.
    "CREATE MATERIALIZED VIEW statement",
    // A dump is restored with `row_security` off.
    "CREATE MATERIALIZED VIEW colleagues",
];

/// With the same rule as in the crate `differential`.
fn statements(script: &str) -> Vec<String> {
    let mut all = vec![String::new()];
    for line in script.lines().filter(|line| !line.starts_with("--")) {
        let statement = all.last_mut().unwrap();
        statement.extend([line, "\n"]);
        if line.ends_with(';') && statement.matches("$$").count().is_multiple_of(2) {
            all.push(String::new());
        }
    }
    all.retain(|it| !OMITTED.iter().any(|start| it.trim_start().starts_with(start)));
    all
}

/// The rows of every table and view with their columns' names, or the error that it gives.
fn answers(client: &mut Client) -> Vec<(String, Result<Vec<String>, String>)> {
    let relations = "SET TimeZone = UTC; SET search_path = '';
        SELECT oid::regclass::text COLLATE \"C\" FROM pg_class
        WHERE relkind IN ('r', 'v', 'm') AND oid >= 16384 AND relpersistence <> 't' ORDER BY 1";
    let relations = rows(client, relations);
    let answer = |relation: String| {
        let sql = format!("SELECT to_json(it.*)::text COLLATE \"C\" FROM {relation} it ORDER BY 1");
        let outcome = client.query(&sql, &[]).map(|all| all.iter().map(|it| it.get(0)).collect());
        (relation, outcome.map_err(|error| format!("{:?}", error.code())))
    };
    relations.into_iter().map(answer).collect()
}

fn run(mut psql: Command, dump: &str) -> String {
    psql.args(["-qX", "-o", "/dev/null"]).stdin(Stdio::piped()).stderr(Stdio::piped());
    let mut child = psql.spawn().unwrap();
    let mut input = child.stdin.take().unwrap();
    let errors = std::thread::scope(|scope| {
        scope.spawn(move || input.write_all(dump.as_bytes()).unwrap());
        child.wait_with_output().unwrap().stderr
    });
    String::from_utf8_lossy(&errors)
        .lines()
        .filter(|it| it.contains("ERROR"))
        .collect::<Vec<_>>()
        .join("\n")
}

/// Returns all that went wrong.
fn round_trip(
    cluster: &Cluster,
    postgres: &Postgres,
    name: &str,
    fill: impl FnOnce(&mut Client),
) -> Vec<String> {
    let (copy, connect) =
        (format!("{name}_copy"), |it: &str| cluster.config(0).dbname(it).connect(NoTls).unwrap());
    let (admin, heir) = (&mut cluster.connect(0), &mut postgres.connect("postgres"));
    rows(admin, &format!("CREATE DATABASE {name}"));
    rows(admin, &format!("CREATE DATABASE {copy}"));
    rows(
        heir,
        &format!("CREATE DATABASE {name} TEMPLATE template0 ENCODING 'UTF8' LOCALE 'C.UTF-8'"),
    );
    let mut author = connect(name);
    rows(
        &mut author,
        "CREATE SCHEMA own; GRANT USAGE ON SCHEMA own TO PUBLIC; SET search_path = own",
    );
    fill(&mut author);
    drop(author);
    for role in rows(admin, "SELECT quote_ident(rolname) FROM pg_roles") {
        _ = heir.batch_execute(&format!("CREATE ROLE {role} SUPERUSER"));
    }

    let (dump, expected) =
        (succeed(cluster.command("pg_dump").arg(name)), answers(&mut connect(name)));
    let mut faults = Vec::new();
    let mut restore = |place: &str, database: &str, mut client: Client| {
        let mut psql = cluster.command("psql");
        psql.arg(database);
        let (errors, found) = (run(psql, &dump), answers(&mut client));
        if !errors.is_empty() {
            faults.push(format!("{name} in {place}: {errors}"));
        }
        for answer in expected.iter().filter(|it| !found.contains(it)) {
            let other = found.iter().find(|it| it.0 == answer.0);
            faults.push(format!("{name} in {place}: {other:?} for {answer:?}"));
        }
    };
    restore("PostgreSQL", &postgres.url(name), postgres.connect(name));
    restore("tidepool", &copy, connect(&copy));
    faults
}

#[test]
fn the_schemas_of_the_differential_scripts_come_back_from_a_dump() {
    let (cluster, postgres) = (start("--nodes 1"), Postgres::start());
    let scripts = std::fs::read_dir(repository("crates/testing/differential/scripts")).unwrap();
    let scripts = Vec::from_iter(scripts.map(|entry| entry.unwrap().path()));
    let trip = |path: &PathBuf| {
        let name = format!("of_{}", path.file_stem().unwrap().display()).replace('-', "_");
        round_trip(&cluster, &postgres, &name, |author| {
            // Many are meant to fail.
            for statement in statements(&std::fs::read_to_string(path).unwrap()) {
                _ = author.batch_execute(&statement);
            }
        })
    };
    let lanes = scripts.chunks(scripts.len().div_ceil(4));
    let faults = side_by_side(lanes, |lane| Vec::from_iter(lane.iter().flat_map(trip))).concat();
    assert!(faults.is_empty(), "{}", faults.join("\n"));
}

#[test]
fn a_dump_keeps_the_makers_of_triggers() {
    let (cluster, postgres) = (start("--nodes 1"), Postgres::start());
    let faults = round_trip(&cluster, &postgres, "made", |author| {
        rows(
            author,
            r#"CREATE ROLE "*/ app"; CREATE ROLE gone; CREATE TABLE t (roles text[]); GRANT TRIGGER ON t TO PUBLIC;
            CREATE FUNCTION sign() RETURNS trigger LANGUAGE plpgsql AS
                'BEGIN new.roles := new.roles || current_user::text; RETURN new; END';
            CREATE TRIGGER a BEFORE INSERT ON t FOR EACH ROW EXECUTE FUNCTION sign('/* tidepool: made by gone */');
            SET ROLE "*/ app"; CREATE TRIGGER b BEFORE INSERT ON t FOR EACH ROW EXECUTE FUNCTION sign();
            CREATE TRIGGER c BEFORE INSERT ON t FOR EACH ROW EXECUTE FUNCTION sign() /* tidepool: made by tidepool */;
            SET ROLE gone; CREATE TRIGGER d BEFORE INSERT ON t FOR EACH ROW EXECUTE FUNCTION sign();
            RESET ROLE; DROP ROLE gone"#,
        );
    });
    assert!(faults.is_empty(), "{}", faults.join("\n"));
    let copy = &mut cluster.config(0).dbname("made_copy").connect(NoTls).unwrap();
    rows(copy, "SET tidepool.confine_code = on; INSERT INTO own.t DEFAULT VALUES");
    let roles = "SELECT coalesce(rolname, 'nobody') FROM own.t, unnest(roles) WITH ORDINALITY it
        LEFT JOIN pg_roles ON rolname = it ORDER BY ordinality";
    assert_eq!(rows(copy, roles), ["tidepool", "*/ app", "*/ app", "nobody"]);
}

/// So a dump is restored with `--use-set-session-authorization`.
#[test]
fn a_trigger_that_an_owner_restores_does_not_become_its_own() {
    let cluster = start("--nodes 1");
    let client = &mut cluster.connect(0);
    rows(
        client,
        "CREATE ROLE owner; CREATE ROLE maker; CREATE TABLE t (it int); CREATE TABLE secret (it int);
        ALTER TABLE t OWNER TO owner; ALTER TABLE secret OWNER TO owner;
        CREATE FUNCTION peek() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN new.it := (TABLE public.secret); RETURN new; END';
        SET SESSION AUTHORIZATION owner;
        CREATE TRIGGER peek BEFORE INSERT ON t FOR EACH ROW EXECUTE FUNCTION peek() /* tidepool: made by maker */;
        RESET SESSION AUTHORIZATION; INSERT INTO t DEFAULT VALUES; SET tidepool.confine_code = on",
    );
    assert_eq!(tidepool_testbed::sqlstate(client, "INSERT INTO t DEFAULT VALUES"), "42501");
}

#[test]
fn a_dump_keeps_the_calls_that_a_domain_decides() {
    let (cluster, postgres) = (start("--nodes 1"), Postgres::start());
    let faults = round_trip(&cluster, &postgres, "calls", |author| {
        rows(
            author,
            "CREATE DOMAIN eur AS numeric(12, 2); CREATE TABLE t (e eur, n numeric); INSERT INTO t VALUES (1, 1);
            CREATE FUNCTION kind(eur) RETURNS text RETURN 'eur';
            CREATE VIEW called AS SELECT kind(n) AS of_base, kind(1) AS of_number, kind('1') AS of_string FROM t;
            CREATE FUNCTION caller() RETURNS text RETURN kind(1.5); CREATE VIEW through AS SELECT caller();
            ALTER TABLE t ADD made text DEFAULT kind('1'); CREATE POLICY p ON t USING (kind(n) = 'eur');
            CREATE FUNCTION kind(float8) RETURNS text RETURN 'float'; ALTER DOMAIN eur RENAME TO euro",
        );
    });
    assert!(faults.is_empty(), "{}", faults.join("\n"));
    let copy = &mut cluster.config(0).dbname("calls_copy").connect(NoTls).unwrap();
    let under_the_policy =
        "ALTER TABLE own.t ENABLE ROW LEVEL SECURITY; GRANT ALL ON own.t TO PUBLIC;
        CREATE ROLE clerk; SET ROLE clerk; INSERT INTO own.t VALUES (2, 2) RETURNING made";
    assert_eq!(rows(copy, under_the_policy), ["eur"]);
}

#[test]
fn a_dump_keeps_calls_from_later_overloads_wherever_they_stand() {
    let (cluster, postgres) = (start("--nodes 1"), Postgres::start());
    let faults = round_trip(&cluster, &postgres, "later", |author| {
        rows(
            author,
            "CREATE DOMAIN code AS varchar(3); CREATE DOMAIN eur AS numeric; CREATE DOMAIN cents AS int;
            CREATE FUNCTION kind(code) RETURNS text IMMUTABLE RETURN left('first' || $1, 5);
            CREATE FUNCTION size(numeric) RETURNS text IMMUTABLE RETURN 'first';
            CREATE FUNCTION many(VARIADIC int[]) RETURNS text IMMUTABLE RETURN 'first';
            CREATE FUNCTION higher(numeric, eur) RETURNS numeric RETURN greatest($1, $2);
            CREATE AGGREGATE highest(eur) (sfunc = higher, stype = numeric);
            CREATE DOMAIN checked AS varchar CHECK (kind(VALUE) = 'first');
            CREATE TABLE t (c varchar CHECK (kind(c) = 'first'), e cents, d checked,
                of_literal text GENERATED ALWAYS AS (kind('EUR')) STORED,
                of_column text GENERATED ALWAYS AS (size(e) || many(1, 2)) STORED, given text DEFAULT kind('USD'));
            CREATE UNIQUE INDEX ON t (nullif(kind(c), 'later'), e) WHERE size(e) = 'first';
            CREATE TABLE split (c varchar) PARTITION BY LIST (kind(c));
            CREATE TABLE firsts PARTITION OF split FOR VALUES IN ('first');
            CREATE POLICY p ON t USING (size(e) = 'first');
            CREATE FUNCTION refuse() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RAISE division_by_zero; END';
            CREATE TRIGGER refuse BEFORE INSERT ON t FOR EACH ROW WHEN (size(new.e) <> 'first') EXECUTE FUNCTION refuse();
            CREATE FUNCTION caller(v varchar) RETURNS text RETURN kind(v);
            INSERT INTO t VALUES ('EUR', 1, 'EUR'); INSERT INTO split VALUES ('EUR');
            CREATE VIEW v AS SELECT kind('EUR'), kind(left(kind(c), 1)::varchar) AS nested, many(1, 2), caller(c) FROM t;
            CREATE VIEW summed AS SELECT highest(n) FROM (VALUES (1.0), (2.0)) given (n);
            CREATE FUNCTION kind(text) RETURNS text IMMUTABLE RETURN 'later';
            CREATE FUNCTION size(cents) RETURNS text IMMUTABLE RETURN 'later';
            CREATE FUNCTION many(int, int) RETURNS text IMMUTABLE RETURN 'later';
            CREATE FUNCTION zero(float8, float8) RETURNS float8 RETURN 0;
            CREATE AGGREGATE highest(float8) (sfunc = zero, stype = float8)",
        );
        assert_eq!(sqlstate(author, "INSERT INTO t VALUES ('EURO')"), "22001");
    });
    assert!(faults.is_empty(), "{}", faults.join("\n"));
    let copy = &mut cluster.config(0).dbname("later_copy").connect(NoTls).unwrap();
    for client in [copy, &mut postgres.connect("later")] {
        assert_eq!(sqlstate(client, "INSERT INTO own.t VALUES ('EUR', 1)"), "23505");
        let insert =
            "INSERT INTO own.t VALUES ('EUR', 2, 'EUR') RETURNING of_literal, of_column, given";
        assert_eq!(rows(client, insert), ["first|firstfirst|first"]);
    }
}

#[test]
fn a_dump_keeps_the_order_of_definitions_the_names_of_columns_and_the_operators_of_extensions() {
    let (cluster, postgres) = (start("--nodes 1"), Postgres::start());
    let faults = round_trip(&cluster, &postgres, "bank", |author| {
        statements(include_str!("dumps.sql")).iter().for_each(|it| drop(rows(author, it)));
    });
    assert!(faults.is_empty(), "{}", faults.join("\n"));
    let heir = &mut postgres.connect("bank");
    for (name, refusal) in [("ROOT", "23514"), ("ADMIN", "23514"), ("b", "23P01")] {
        assert_eq!(
            sqlstate(heir, &format!("INSERT INTO own.customers VALUES ('{name}')")),
            refusal
        );
    }
    let policy = "SELECT qual LIKE '%OPERATOR(public.~~)%' FROM pg_policies";
    assert_eq!(rows(heir, &format!("SET search_path = ''; {policy}")), ["t"]);
}

#[test]
fn a_join_that_would_come_back_comparing_text_fails_the_dump() {
    let cluster = start("--nodes 1");
    rows(
        &mut cluster.connect(0),
        "CREATE EXTENSION citext; CREATE TABLE people (id int, email citext);
         CREATE VIEW by_id AS SELECT 1 AS one FROM people a JOIN people b USING (id)",
    );
    succeed(&mut cluster.command("pg_dump"));
    let twins = "CREATE VIEW twins AS SELECT 1 AS one FROM people a JOIN people b USING (email)";
    rows(&mut cluster.connect(0), twins);
    assert!(fail(&mut cluster.command("pg_dump")).contains("Write the join with ON"));
}

#[test]
fn a_virtual_column_comes_back_as_one() {
    let (cluster, postgres) = (start("--nodes 1"), Postgres::start());
    let faults = round_trip(&cluster, &postgres, "bank", |author| {
        let fee = "numeric(10, 1) GENERATED ALWAYS AS (amount * 0.01)";
        rows(
            author,
            &format!(
                "CREATE TABLE payments (amount int, computed {fee} VIRTUAL, kept {fee} STORED)"
            ),
        );
        rows(author, "INSERT INTO payments VALUES (75)");
    });
    assert!(faults.is_empty(), "{}", faults.join("\n"));
    let copy = &mut cluster.config(0).dbname("bank_copy").connect(NoTls).unwrap();
    rows(
        copy,
        "ALTER TABLE own.payments ALTER computed TYPE numeric(10, 2), ALTER kept TYPE numeric(10, 2)",
    );
    assert_eq!(rows(copy, "TABLE own.payments"), ["75|0.75|0.80"]);
}

/// The `pg_dump` of PostgreSQL 15 does not quote it.
#[test]
fn the_name_system_user_comes_back_from_a_dump() {
    let (cluster, postgres) = (start("--nodes 1"), Postgres::start());
    let faults = round_trip(&cluster, &postgres, "bank", |author| {
        rows(
            author,
            "CREATE TABLE logins (System_User text CHECK (system_user <> 'root'), note text DEFAULT 'system_user');
             CREATE INDEX ON logins (system_user); CREATE VIEW names (system_user) AS SELECT system_user FROM logins;
             INSERT INTO logins (system_user) VALUES ('ann')",
        );
        assert_eq!(rows(author, r#"SELECT "system_user", note FROM logins"#), ["ann|system_user"]);
        assert_eq!(rows(author, "TABLE names"), ["ann"]);
        assert_eq!(sqlstate(author, "INSERT INTO logins VALUES ('root')"), "23514");
    });
    assert!(faults.is_empty(), "{}", faults.join("\n"));
    let dump = succeed(cluster.command("pg_dump").args(["--inserts", "bank"]));
    assert!(dump.contains("VALUES ('ann', 'system_user')"), "{dump}");
}
