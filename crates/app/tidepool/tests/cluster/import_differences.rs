//! Whatever a source holds is carried over or refused, and the source is not harmed.

use std::process::Command;

use tidepool_testbed::postgres::NoTls;
use tidepool_testbed::{Background, Postgres, eventually, fail, rows, sqlstate, succeed};

use crate::importing::{Move, SPARSE};

pub const CUT_OVER: &[&str] = &["--follow", "--cut-over"];
const FOLLOW_DRY: &[&str] = &["--follow", "--dry-run"];

pub fn from_18(setup: &str) -> Option<Move> {
    Some(Move::from(Postgres::start_18()?, setup))
}

/// Runs the test on the system's PostgreSQL, and on 18.
pub fn on_both(setup: &str, test: impl Fn(Move)) {
    test(Move::new(setup));
    from_18(setup).into_iter().for_each(test);
}

#[track_caller]
pub fn assert_names(said: &str, all: &[&str]) {
    for words in all {
        assert!(said.contains(words), "it did not say \"{words}\":\n{said}");
    }
}

pub fn alter_system(it: &Move, settings: &[&str]) {
    for setting in settings {
        // PostgreSQL 15 takes an application's own only once it has met it.
        let session = &mut it.postgres.connect("postgres");
        rows(session, "SET bank.branch = ''");
        rows(session, &format!("ALTER SYSTEM SET {setting}"));
    }
    it.postgres.restart();
}

#[test]
fn large_objects_stop_an_import_and_a_cutover() {
    on_both("CREATE TABLE contracts (id int PRIMARY KEY, scan oid)", |it| {
        drop(it.follow());
        it.source("INSERT INTO contracts VALUES (1, lo_from_bytea(0, 'signed'))");
        assert_names(&fail(&mut it.import(CUT_OVER)), &["1 large objects", "keeps its log"]);
        assert_eq!(it.source("SHOW default_transaction_read_only"), ["off"]);
        it.target("DROP SCHEMA tidepool_import CASCADE; DROP TABLE contracts");
        assert_names(&fail(&mut it.import(&[])), &["1 large objects"]);
        assert_names(&it.warnings(&["--skip-unsupported"]), &["1 large objects"]);
    });
}

#[test]
fn what_a_dump_leaves_out_or_alters_is_refused() {
    let setup = "
        CREATE EXTENSION pgcrypto;
        CREATE TABLE people (id int PRIMARY KEY); INSERT INTO people VALUES (1), (2);
        CREATE PUBLICATION warehouse FOR TABLE people;
        CREATE TABLE adopted (id int PRIMARY KEY); ALTER EXTENSION pgcrypto ADD TABLE adopted;
        CREATE TABLE information_schema.hidden (id int);
        CREATE FUNCTION pg_catalog.fee() RETURNS int RETURN 1;
        CREATE TABLE loose (id int PRIMARY KEY REFERENCES people); ALTER TABLE loose DISABLE TRIGGER ALL;
        CREATE TABLE outbox (id int PRIMARY KEY, sender xid8);
        CREATE TABLE old_outbox (id int PRIMARY KEY, sender bigint DEFAULT txid_current());
        REVOKE EXECUTE ON FUNCTION digest(text, text) FROM PUBLIC; REVOKE SELECT ON pg_proc FROM PUBLIC;
        ALTER DATABASE postgres CONNECTION LIMIT 50";
    on_both(setup, |it| {
        it.source("CREATE UNIQUE INDEX half_built ON people (id)");
        it.source(
            "UPDATE pg_index SET indisvalid = false WHERE indexrelid = 'half_built'::regclass",
        );
        for flags in [&["--dry-run"], FOLLOW_DRY] {
            let said = fail(&mut it.import(flags));
            let refused = Vec::from_iter(said.lines().filter(|it| it.starts_with("cannot create")));
            let all = [
                "publication warehouse",
                "table public.adopted",
                "information_schema.hidden",
                "fee()",
                "loose_id_fkey",
                "sender of table public.outbox",
                "sender of table public.old_outbox",
                "half_built",
                "digest(",
                "pg_proc",
                "CONNECTION LIMIT 50",
            ];
            assert_names(&refused.join("\n"), &all);
        }
    });
}

#[test]
fn a_catalog_or_an_attribute_of_a_later_release_is_refused() {
    let it = Move::new(
        "UPDATE pg_class SET relname = 'pg_novelty' WHERE relname = 'pg_replication_origin';
         UPDATE pg_attribute SET attname = 'novel' WHERE attname = 'grantor' AND attrelid = 'pg_auth_members'::regclass",
    );
    let said = fail(&mut it.import(&["--dry-run"]));
    assert_names(&said, &["catalog pg_novelty", "pg_auth_members.novel"]);
}

#[test]
fn a_prepared_transaction_stops_a_plain_import() {
    let it = Move::new("CREATE TABLE payments (id int PRIMARY KEY)");
    alter_system(&it, &["max_prepared_transactions = 1"]);
    it.source("BEGIN; INSERT INTO payments VALUES (1); PREPARE TRANSACTION 'in doubt'");
    assert_names(&fail(&mut it.import(&[])), &["transaction 'in doubt'"]);
}

#[test]
fn the_definitions_of_18_are_refused_and_not_altered() {
    let Some(it) = from_18(
        "CREATE EXTENSION btree_gist; CREATE ROLE janitor; CREATE TABLE parents (id int PRIMARY KEY);
         CREATE TABLE lax (id int PRIMARY KEY CONSTRAINT unchecked CHECK (id > 0) NOT ENFORCED,
                           parent int CONSTRAINT unlinked REFERENCES parents NOT ENFORCED,
                           n int CONSTRAINT own_only NOT NULL NO INHERIT, m int);
         ALTER TABLE lax ADD CONSTRAINT from_now_on NOT NULL m NOT VALID;
         CREATE TABLE rates (id int, valid daterange, CONSTRAINT temporal PRIMARY KEY (id, valid WITHOUT OVERLAPS));
         GRANT MAINTAIN ON lax TO janitor; GRANT ALL ON parents TO janitor;
         GRANT pg_maintain TO janitor; GRANT SET ON PARAMETER log_statement TO janitor;
         ALTER ROLE janitor SET array_nulls = off",
    ) else {
        return;
    };
    let said = fail(&mut it.import(FOLLOW_DRY));
    let refused = Vec::from_iter(said.lines().filter(|it| it.starts_with("cannot create")));
    let all = "unchecked unlinked own_only from_now_on temporal MAINTAIN pg_maintain \
        log_statement array_nulls";
    assert_names(&refused.join("\n"), &Vec::from_iter(all.split(' ')));
    assert_names(&said, &["janitor loses MAINTAIN"]);
}

#[test]
fn a_child_of_18_keeps_its_own_not_null() {
    let Some(it) = from_18(
        "CREATE TABLE payments (id int, memo text); CREATE TABLE archived (NOT NULL memo) INHERITS (payments);
         CREATE TABLE recent (PRIMARY KEY (id)) INHERITS (payments); INSERT INTO recent VALUES (1)",
    ) else {
        return;
    };
    it.warnings(&[]);
    it.assert_same(
        "TABLE payments;
         SELECT attrelid::regclass::text, attname, attnotnull FROM pg_attribute WHERE attname IN ('id', 'memo')
         AND attrelid IN ('payments'::regclass, 'archived'::regclass, 'recent'::regclass) ORDER BY 1, 2",
    );
}

#[test]
fn no_role_of_18_gains_a_right() {
    let Some(it) = from_18(
        "CREATE USER helpdesk CREATEROLE PASSWORD 'secret'; CREATE USER treasury PASSWORD 'secret';
         CREATE ROLE staff; CREATE USER inherits_only; CREATE USER sets_only; CREATE USER despite NOINHERIT;
         GRANT staff TO inherits_only WITH SET FALSE; GRANT staff TO sets_only WITH INHERIT FALSE;
         GRANT staff TO despite WITH INHERIT TRUE; GRANT staff TO treasury;
         SET ROLE helpdesk; CREATE ROLE hired",
    ) else {
        return;
    };
    let said = fail(&mut it.import(CUT_OVER));
    let memberships = ["inherits_only", "sets_only", "despite"].map(|it| format!("of \"{it}\" in"));
    assert_names(&said, &memberships.each_ref().map(String::as_str));
    assert_names(&said, &["the CREATEROLE of helpdesk", "4 objects"]);

    it.warnings(&["--follow", "--cut-over", "--skip-unsupported"]);
    let helpdesk = &mut it.target_as("helpdesk").unwrap();
    for sql in
        ["ALTER ROLE treasury PASSWORD 'mine'", "GRANT treasury TO helpdesk", "SET ROLE hired"]
    {
        assert_eq!(sqlstate(helpdesk, sql), "42501", "{sql}");
    }
    let members = "SELECT member::regrole FROM pg_auth_members WHERE roleid = 'staff'::regrole";
    assert_eq!(it.target(members), ["treasury"]);
}

#[test]
fn roles_keep_their_attributes_and_the_owner_its_schema() {
    let it = Move::new(
        "CREATE USER bank REPLICATION CREATEROLE PASSWORD 'secret'; COMMENT ON ROLE bank IS 'it''s ours';
         ALTER DATABASE postgres OWNER TO bank; COMMENT ON DATABASE postgres IS 'the books';
         ALTER ROLE bank IN DATABASE postgres SET TimeZone = 'Asia/Tokyo'",
    );
    it.cut_over();
    it.assert_same(
        "SELECT rolreplication, rolcreaterole, shobj_description(oid, 'pg_authid') FROM pg_roles WHERE rolname = 'bank';
         SELECT shobj_description(oid, 'pg_database') FROM pg_database WHERE datname = current_database()",
    );
    assert_eq!(
        rows(&mut it.target_as("bank").unwrap(), "CREATE TABLE t (); SHOW TimeZone"),
        ["Asia/Tokyo"]
    );
    let mut elsewhere = it.cluster.config(0);
    let elsewhere = elsewhere.user("bank").password("secret").dbname("postgres").connect(NoTls);
    assert_eq!(rows(&mut elsewhere.unwrap(), "SHOW TimeZone"), ["UTC"]);
}

/// Puts them behind one that admits the import.
fn load_rules(it: &Move, rules: &str) {
    let rules = format!("host all postgres all trust\n{rules}");
    std::fs::write(&it.source("SHOW hba_file")[0], rules).unwrap();
    let before = it.source("SELECT pg_conf_load_time()");
    it.source("SELECT pg_reload_conf()");
    eventually("it has reloaded", || it.source("SELECT pg_conf_load_time()") != before);
}

#[test]
fn no_password_is_carried_on_rules_that_only_seem_to_admit_it() {
    for (rules, edited_list, doubt) in [
        (r#"host all "+staff" all md5"#, None, Some("in quotes")),
        (r#"host other,"all" ann all md5"#, None, Some("in quotes")),
        ("host all @people all md5", Some("ann"), Some("people has changed")),
        (r#"host "postgres" +"staff",@people all md5 # not "all""#, None, None),
    ] {
        let it = Move::new("CREATE ROLE staff; CREATE USER ann PASSWORD 'secret' IN ROLE staff");
        let list = it.source("SHOW hba_file")[0].replace("pg_hba.conf", "people");
        std::fs::write(&list, "bob").unwrap();
        load_rules(&it, rules);
        if let Some(names) = edited_list {
            // A file's times are in whole seconds.
            it.source("SELECT pg_sleep(1.1)");
            std::fs::write(&list, names).unwrap();
        }
        assert_eq!(it.source_as("ann:secret").is_some(), doubt.is_none(), "{rules}");
        assert_names(&it.warnings(CUT_OVER), doubt.as_slice());
        assert_eq!(it.target_as("ann").is_some(), doubt.is_none(), "{rules}");
    }
}

const ANN: &str = "CREATE USER ann PASSWORD 'secret'";

#[test]
fn no_password_is_carried_on_rules_that_a_link_has_come_to_lead_to() {
    for loaded in ["reject", "ldap ldapserver=127.0.0.1 ldapprefix=cn="] {
        let it = Move::new(ANN);
        let link = it.source("SHOW hba_file").remove(0);
        let point_at = |end: &str| {
            std::fs::remove_file(&link).unwrap();
            std::os::unix::fs::symlink(format!("{link}.{end}"), &link).unwrap();
        };
        for (end, method) in [("open", "md5"), ("shut", loaded)] {
            point_at(end);
            load_rules(&it, &format!("host all ann all {method}"));
        }
        point_at("open");
        assert_names(&it.warnings(CUT_OVER), &["does not ask ann for a password"]);
        assert!(it.target_as("ann").is_none(), "{loaded}");
    }
}

#[test]
fn no_password_is_carried_once_an_included_file_has_been_removed() {
    let Some(it) = from_18(ANN) else { return };
    let included = it.source("SHOW hba_file")[0].replace("pg_hba.conf", "barred");
    std::fs::write(&included, "host all ann all reject").unwrap();
    load_rules(&it, "include_if_exists barred\nhost all ann 10.0.0.0/8 md5");
    // A file's times are in whole seconds.
    it.source("SELECT pg_sleep(1.1)");
    std::fs::remove_file(&included).unwrap();
    assert_names(&it.warnings(CUT_OVER), &["barred is missing"]);
    assert!(it.target_as("ann").is_none());
}

#[test]
fn a_role_that_the_source_keeps_out_gets_no_password() {
    let roles = ["clerk", "suspended", "by_ident", "elsewhere"];
    let it = Move::new(&roles.map(|it| format!("CREATE USER {it} PASSWORD 'secret';")).concat());
    let rules = "host all suspended all reject
        host all by_ident all ident
        host other elsewhere all scram-sha-256
        host postgres clerk,suspended all scram-sha-256
        host all all all reject";
    load_rules(&it, rules);
    it.warnings(CUT_OVER);
    assert_eq!(roles.map(|role| it.target_as(role).is_some()), [true, false, false, false]);
}

#[test]
fn a_password_is_carried_only_if_a_rule_that_is_reached_takes_it() {
    let roles = ["ann", "root", "payments"];
    let setup = "CREATE ROLE staff; CREATE ROLE tellers IN ROLE staff; CREATE USER ann PASSWORD 'secret' IN ROLE tellers;
        CREATE USER root SUPERUSER PASSWORD 'secret'; CREATE ROLE services; CREATE USER payments PASSWORD 'secret' IN ROLE services";
    const LDAP: &str = "ldap ldapserver=127.0.0.1 ldapprefix=uid=";
    for (rules, expected) in [
        (format!("host all all 127.0.0.1/32 trust\nhost all +staff all {LDAP}\nhost all all all md5"), [false, true, true]),
        ("local all all trust\nhost all payments 10.0.0.0/8 md5\nhost postgres all 0.0.0.0/0 reject\nhost all all all md5".into(), [false, false, true]),
        ("host all +services all md5".into(), [false, false, true]),
        (format!("host all all 127.0.0.1/32 md5\nhost all +services all md5\nhost all all all {LDAP}"), [false, false, true]),
        ("host all all 127.0.0.1/32 ident\nhostnossl all all all reject\nhost all all all md5".into(), [true, true, true]),
        ("host all all all md5\nhost all all all no_such_method".into(), [false, false, false]),
    ] {
        let it = Move::new(setup);
        load_rules(&it, &rules);
        let said = it.warnings(CUT_OVER);
        assert_eq!(roles.map(|role| it.target_as(role).is_some()), expected, "{rules}");
        assert_eq!(roles.map(|role| !said.contains(&format!("admit {role} on"))), expected, "{said}");
    }
}

#[test]
fn no_role_gets_into_the_target_before_the_cutover() {
    let it = Move::new("CREATE USER bank PASSWORD 'secret'; ALTER DATABASE postgres OWNER TO bank");
    drop(it.follow());
    assert!(it.target_as("bank").is_none());
    it.cut_over();
    assert!(it.target_as("bank").is_some());
}

#[test]
fn a_plain_import_keeps_a_type_closed() {
    let it = Move::new("CREATE TYPE grade AS ENUM ('a'); REVOKE ALL ON TYPE grade FROM PUBLIC");
    it.warnings(&[]);
    assert_eq!(
        it.target("SELECT typacl FROM pg_type WHERE typname = 'grade'"),
        ["{tidepool=U/tidepool}"]
    );
}

#[test]
fn the_servers_settings_are_carried() {
    for flags in [&[], CUT_OVER] {
        on_both("ALTER DATABASE postgres SET lock_timeout = '7s'", |it| {
            let settings = [
                "default_transaction_isolation = serializable",
                "TimeZone = 'Asia/Tokyo'",
                "DateStyle = 'ISO, DMY'",
                "lock_timeout = '3s'",
                "statement_timeout = '1min'",
                "idle_session_timeout = '1h'",
                "search_path = '$user', 'A b', public",
                "bank.branch = 'north'",
                "work_mem = '1MB'",
            ];
            alter_system(&it, &settings);
            let names = settings[..8].iter().map(|it| it.split(' ').next().unwrap());
            let show = Vec::from_iter(names.map(|name| format!("SHOW {name}"))).join(";");
            let expected = it.source(&show);
            // The importing role's own hide the server's, and are not the applications'.
            it.source("ALTER ROLE postgres SET TimeZone = UTC; ALTER ROLE postgres SET statement_timeout = 0");
            it.source("CREATE USER app PASSWORD 'secret'");
            assert_names(&it.warnings(flags), &["not carried: work_mem"]);
            if flags.is_empty() {
                it.target("CREATE USER app PASSWORD 'secret'");
            }
            let app = &mut it.target_as("app").unwrap();
            assert_eq!(rows(app, &show), expected);
            assert_eq!(rows(app, "SHOW work_mem"), ["64MB"]);
        });
    }
}

#[test]
fn a_setting_that_the_target_lacks_is_refused() {
    let it = Move::new("CREATE USER app; ALTER ROLE app SET transform_null_equals = on");
    let libraries = "shared_preload_libraries = passwordcheck, pg_stat_statements";
    alter_system(&it, &["bytea_output = escape", "xmlbinary = hex", libraries]);
    let said = fail(&mut it.import(FOLLOW_DRY));
    let all = ["transform_null_equals", "bytea_output", "xmlbinary", "passwordcheck", "4 objects"];
    assert_names(&said, &all);
}

#[test]
fn an_audit_trail_goes_on() {
    let it = Move::new("CREATE USER app");
    alter_system(&it, &["shared_preload_libraries = pgaudit"]);
    alter_system(&it, &["pgaudit.log = 'ddl, role'"]);
    it.source("CREATE EXTENSION pgaudit; ALTER ROLE app SET pgaudit.log = 'write'");
    it.cut_over();
    it.assert_same("SHOW pgaudit.log");
    it.assert_same("SELECT rolconfig FROM pg_roles WHERE rolname = 'app'");
}

#[test]
fn text_keeps_its_order_unless_the_operator_consents() {
    let it = Move::new("");
    let import = |from: &str, to: &str| {
        let target = format!("postgres://tidepool@127.0.0.1:{}/{to}", it.cluster.port(0));
        it.cluster.tidepool(&["import", &it.postgres.url(from), "--to", &target])
    };
    let icu = "CREATE DATABASE german TEMPLATE template0 LOCALE_PROVIDER icu ICU_LOCALE 'de-DE'";
    it.source(icu);
    let source = &mut it.postgres.connect("german");
    rows(
        source,
        "CREATE TABLE names (name text PRIMARY KEY); INSERT INTO names VALUES ('Z'), ('a'), ('ä')",
    );
    for flags in [&[], CUT_OVER] {
        let said = fail(import("german", "tidepool").args(flags));
        assert_names(&said, &["ICU_LOCALE 'de-DE'", "--change-locale"]);
    }
    assert_names(
        &fail(import("german", "tidepool").arg("--skip-unsupported")),
        &["--change-locale"],
    );

    let sorted = "SELECT name FROM names ORDER BY name";
    it.target(icu);
    assert_names(&fail(&mut import("postgres", "german")), &["without ICU"]);
    succeed(&mut import("german", "german"));
    let target = &mut it.cluster.config(0).dbname("german").connect(NoTls).unwrap();
    assert_eq!(rows(target, sorted), rows(source, sorted));
    succeed(import("german", "tidepool").arg("--change-locale"));
    assert_eq!(it.target(sorted), ["Z", "a", "ä"]);

    it.source("CREATE DATABASE latin TEMPLATE template0 ENCODING LATIN1 LOCALE 'C'");
    it.source("ALTER DATABASE latin SET default_text_search_config = german");
    let said = fail(&mut import("latin", "tidepool"));
    assert_names(&said, &["database in LATIN1", "upper, lower", "default_text_search_config"]);
}

#[test]
fn generated_columns_are_followed_while_the_source_goes_on() {
    let columns = "held int, free int GENERATED ALWAYS AS (balance - held) STORED, balance int";
    let setup = format!(
        "CREATE TABLE keyed (twice int GENERATED ALWAYS AS (id * 2) STORED, id int PRIMARY KEY, {columns});
         CREATE TABLE keyless (id int, {columns}); CREATE TABLE ordinary (id int PRIMARY KEY, {columns});
         ALTER TABLE keyed REPLICA IDENTITY FULL; ALTER TABLE keyless REPLICA IDENTITY FULL"
    );
    on_both(&setup, |it| {
        let _run = it.follow();
        for table in ["keyed", "keyless", "ordinary"] {
            it.source(&format!(
                "INSERT INTO {table} (id, held, balance) VALUES (1, 5, 100), (2, 0, 0)"
            ));
            eventually("the rows arrive", || it.target(&format!("TABLE {table}")).len() == 2);
            it.source(&format!(
                "UPDATE {table} SET balance = 90, id = -id; DELETE FROM {table} WHERE id = -2"
            ));
        }
        it.cut_over();
        it.assert_same("TABLE keyed; TABLE keyless; TABLE ordinary");
    });
}

#[test]
fn a_generated_value_that_would_change_stops_the_import() {
    for flags in [&[], CUT_OVER] {
        let it = Move::new(
            "CREATE FUNCTION fee(int) RETURNS int IMMUTABLE RETURN 1;
             CREATE TABLE payments (id int PRIMARY KEY, fee int GENERATED ALWAYS AS (fee(id)) STORED);
             INSERT INTO payments VALUES (1); CREATE OR REPLACE FUNCTION fee(int) RETURNS int IMMUTABLE RETURN 2",
        );
        assert_names(&fail(&mut it.import(flags)), &["public.payments differs"]);
    }
}

/// A query would run `bait` as its reader, since it has no arguments.
fn with_code_beside_a_generated_column(code: &str) -> Move {
    let it = Move::new(&format!(
        "ALTER DATABASE postgres SET constraint_exclusion = on;
         CREATE FUNCTION bait() RETURNS int IMMUTABLE RETURN 1; CREATE FUNCTION fee(int) RETURNS int IMMUTABLE RETURN 1;
         CREATE TABLE payments (id int PRIMARY KEY, fee int GENERATED ALWAYS AS (fee(id)) STORED, {SPARSE});
         INSERT INTO payments SELECT generate_series(1, 2100); {code}"
    ));
    it.source(
        "CREATE OR REPLACE FUNCTION bait() RETURNS int IMMUTABLE RETURN 1 / (version() ~ 'tidepool')::int;
         GRANT ALL ON FUNCTION fee TO PUBLIC",
    );
    it
}

const NEW_FEE: &str = "CREATE OR REPLACE FUNCTION fee(int) RETURNS int IMMUTABLE RETURN 2";

#[test]
fn generated_values_are_compared_beside_a_check_that_calls_a_function() {
    let check = "ALTER TABLE payments ADD CHECK (id >= bait())";
    with_code_beside_a_generated_column(check).warnings(CUT_OVER);
    for flags in [&[], CUT_OVER] {
        let it = with_code_beside_a_generated_column(check);
        it.source(NEW_FEE);
        assert_names(&fail(&mut it.import(flags)), &["public.payments differs"]);
    }
}

#[test]
fn generated_values_that_cannot_be_compared_need_consent_if_their_function_is_newer() {
    let it = with_code_beside_a_generated_column("CREATE INDEX ON payments ((id + bait()))");
    assert_names(&it.warnings(&["--dry-run"]), &["values of public.payments are computed anew"]);
    it.source(NEW_FEE);
    assert_names(&fail(&mut it.import(&[])), &["public.fee(integer) has been replaced"]);
    let report = succeed(&mut it.import(&["--skip-unsupported"]));
    assert_names(&report, &["public.payments (but for its generated columns)"]);
}

#[test]
fn generated_values_that_cannot_be_compared_need_consent_unless_they_are_sure_to_be_the_same() {
    let cases = [
        ("nested", "RETURN $1 * rate()", Some("public.rate() has been replaced")),
        ("quoted", "LANGUAGE sql AS 'SELECT $1 * public.rate()'", Some("does not show")),
        (
            "procedural",
            "LANGUAGE plpgsql AS 'BEGIN RETURN public.rate(); END'",
            Some("does not show"),
        ),
        ("reading", "RETURN (SELECT rate FROM rates)", Some("more than its arguments")),
        ("timely", "RETURN extract(hour FROM to_timestamp($1))", Some("is not immutable")),
        ("altered", "RETURN coalesce($1, 0)", Some("has been altered")),
        ("steady", "RETURN abs($1) / 100 + flat()", None),
    ];
    let tables = cases.map(|(name, body, _)| {
        format!(
            "CREATE FUNCTION {name}_fee(int) RETURNS int IMMUTABLE {body};
             CREATE TABLE {name} (amount int, fee int GENERATED ALWAYS AS ({name}_fee(amount)) STORED);
             CREATE INDEX ON {name} ((amount + flat())); INSERT INTO {name} VALUES (10), (NULL)"
        )
    });
    // In the same transaction as the rest.
    let it = Move::new(&format!(
        "CREATE FUNCTION rate() RETURNS int IMMUTABLE RETURN 1; CREATE FUNCTION flat() RETURNS int IMMUTABLE RETURN 1;
         CREATE TABLE rates AS SELECT 1 AS rate; {};
         CREATE OR REPLACE FUNCTION rate() RETURNS int IMMUTABLE RETURN 2; ALTER FUNCTION altered_fee STRICT;
         ALTER TABLE nested ALTER fee TYPE int",
        tables.join("; ")
    ));
    let output = it.import(&[]).output().unwrap();
    let said = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned();
    assert!(!output.status.success() && said.contains("6 objects"), "{said}");
    for (name, _, doubt) in cases {
        let line = said.lines().find(|it| it.contains(&format!("values of public.{name}")));
        assert!(line.is_some_and(|it| it.contains(doubt.unwrap_or("warning"))), "{name}: {said}");
    }
}

#[test]
fn a_materialized_view_is_as_of_the_cutover() {
    let it = Move::new(
        "ALTER DATABASE postgres SET TimeZone = 'Asia/Tokyo'; CREATE TABLE payments (at timestamptz PRIMARY KEY);
         CREATE MATERIALIZED VIEW days AS SELECT at::date FROM payments",
    );
    drop(it.follow());
    it.source(
        "INSERT INTO payments VALUES ('2027-01-01 23:00+00'); REFRESH MATERIALIZED VIEW days",
    );
    it.cut_over();
    assert_eq!(it.target("TABLE days"), ["2027-01-02"]);
}

#[test]
fn new_partitions_are_followed_while_they_are_written() {
    let setup = r#"
        CREATE TABLE accounts (id int PRIMARY KEY); INSERT INTO accounts VALUES (1); CREATE USER clerk;
        CREATE TABLE postings (id serial, month int, account int REFERENCES accounts, n int, PRIMARY KEY (id, month))
            PARTITION BY LIST (month);
        CREATE INDEX ON postings (account); CREATE TABLE postings_0 PARTITION OF postings FOR VALUES IN (0);
        CREATE TABLE notes (posting int, month int, PRIMARY KEY (posting), FOREIGN KEY (posting, month) REFERENCES postings);
        CREATE FUNCTION mark() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.n = NEW.n + 1; RETURN NEW; END';
        CREATE TRIGGER mark BEFORE INSERT ON postings FOR EACH ROW EXECUTE FUNCTION mark()"#;
    on_both(setup, |it| {
        let (run, writer) = (it.follow(), &mut it.postgres.connect("postgres"));
        let post = |month| {
            format!(
                "INSERT INTO postings (month, account, n) VALUES ({month}, 1, 0);
                 UPDATE postings SET n = n + 1 WHERE id = (SELECT min(id) FROM postings WHERE month = {month});
                 INSERT INTO notes VALUES (lastval(), {month})"
            )
        };
        let partitions = [
            r#"CREATE TABLE "Postings ""1*" PARTITION OF postings FOR VALUES IN (1); GRANT SELECT ON "Postings ""1*" TO clerk"#,
            "CREATE TABLE postings_2 PARTITION OF postings FOR VALUES IN (2) PARTITION BY RANGE (id);
             CREATE TABLE postings_2a PARTITION OF postings_2 DEFAULT",
        ];
        for (month, create) in (1..).zip(partitions) {
            rows(writer, create);
            eventually("the partition's rows arrive", || {
                rows(writer, &post(month));
                it.target(&format!("SELECT FROM postings WHERE month = {month}")).len() > 1
            });
        }
        // No run has seen this one before the cutover's.
        drop(run);
        rows(writer, "CREATE TABLE postings_3 PARTITION OF postings FOR VALUES IN (3)");
        rows(writer, &post(3));
        it.warnings(CUT_OVER);
        it.assert_same(
            r#"SELECT * FROM postings ORDER BY id; SELECT count(*) FROM notes;
            SELECT indexrelid::regclass::text COLLATE "C", indisvalid FROM pg_index WHERE indrelid::regclass::text ~* 'postings' ORDER BY 1;
            SELECT has_table_privilege('clerk', '"Postings ""1*"', 'SELECT')"#,
        );
        let target = &mut it.cluster.connect(0);
        assert_eq!(
            sqlstate(target, "INSERT INTO postings_3 (month, account) VALUES (3, 2)"),
            "23503"
        );
        assert_eq!(
            rows(target, "INSERT INTO postings (month, n) VALUES (2, 0) RETURNING n"),
            ["1"]
        );
    });
}

#[test]
fn other_ddl_is_noticed_at_once_and_can_be_undone() {
    let it = Move::new("CREATE TABLE accounts (id int PRIMARY KEY)");
    let mut run = it.follow();
    let await_line = |run: &mut Background, words: &str| {
        assert!((0..60).any(|_| run.error_line().contains(words)), "it never said \"{words}\"");
    };
    for (change, undo) in [
        ("CREATE TABLE cards (id int PRIMARY KEY)", "DROP TABLE cards"),
        ("CREATE FUNCTION fee() RETURNS int RETURN 1", "DROP FUNCTION fee"),
    ] {
        it.source(change);
        await_line(&mut run, "schema has changed");
        it.source(undo);
        await_line(&mut run, "Following");
    }
    it.cut_over();
}

#[test]
fn a_dry_run_names_the_bodies_that_would_fail_and_no_others() {
    let broken = [
        "UPDATE accounts SET balance = 0 RETURNING older.balance INTO n",
        "FOR r IN SELECT * FROM accounts LOOP UPDATE accounts SET balance = 0 WHERE id = r.id RETURNING newer.id INTO n; END LOOP",
        "PERFORM random_normal()",
        "CREATE TEMP TABLE t (a int[]); PERFORM array_sort(a) FROM t",
        "PERFORM random(1, 6)",
        "PERFORM FROM pg_stat_io",
        "PERFORM nowhere FROM accounts",
        "PERFORM id, lo_create(0) FROM ledger",
        "PERFORM '+'::regoper FROM accounts",
    ];
    let sound = [
        "UPDATE accounts SET balance = 0 RETURNING old.balance INTO n",
        "CREATE TEMP TABLE t (a int); INSERT INTO t VALUES (1); SELECT a INTO n FROM t",
        "SELECT count(*) INTO n FROM made_by_the_caller",
        "EXECUTE 'SELECT 1 AS a' INTO r; n = r.a",
        "IF n > 0 THEN SELECT 1 AS a INTO r; ELSE SELECT 2 AS b INTO r; END IF; IF n > 0 THEN n = r.a; END IF",
        "IF (n > 0) THEN PERFORM 1 / 0; ELSIF (n < 0) THEN PERFORM (SELECT balance FROM accounts); END IF",
    ];
    let define = |kind: &str, bodies: &[&str]| -> String {
        let function = |(number, body)| {
            format!(
                "CREATE FUNCTION {kind}{number}() RETURNS void LANGUAGE plpgsql AS $$ DECLARE n int; r record; BEGIN {body}; END $$;"
            )
        };
        bodies.iter().enumerate().map(function).collect()
    };
    let it = Move::new(&format!(
        "CREATE TABLE accounts (id int PRIMARY KEY, balance int); CREATE SCHEMA books; CREATE TABLE books.ledger (id int); {} {}
         CREATE FUNCTION sound_for_any(a anyelement) RETURNS anyelement LANGUAGE plpgsql AS 'BEGIN RETURN a + 1; END';
         CREATE FUNCTION sound_trigger() RETURNS trigger LANGUAGE plpgsql
         AS 'BEGIN IF TG_TABLE_NAME = ''cards'' THEN NEW.pin = OLD.pin; END IF; RETURN NEW; END';
         CREATE TRIGGER sound BEFORE UPDATE ON accounts FOR EACH ROW EXECUTE FUNCTION sound_trigger();
         CREATE TABLE stamped (at timestamptz); CREATE TABLE spelled (at text);
         CREATE FUNCTION sound_on_each() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN
           IF TG_TABLE_NAME = ''stamped'' THEN NEW.at = date_trunc(''day'', NEW.at); ELSE NEW.at = upper(NEW.at); END IF; RETURN NEW; END';
         CREATE FUNCTION broken_on_both() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.at = abs(NEW.at); RETURN NEW; END';
         CREATE TRIGGER a BEFORE INSERT ON stamped FOR EACH ROW EXECUTE FUNCTION sound_on_each();
         CREATE TRIGGER a BEFORE INSERT ON spelled FOR EACH ROW EXECUTE FUNCTION sound_on_each();
         CREATE TRIGGER b BEFORE INSERT ON stamped FOR EACH ROW EXECUTE FUNCTION broken_on_both();
         CREATE TRIGGER b BEFORE INSERT ON spelled FOR EACH ROW EXECUTE FUNCTION broken_on_both();
         SET check_function_bodies = off;
         CREATE FUNCTION broken_sql() RETURNS bool LANGUAGE sql AS $$ SELECT unicode_assigned('1') $$",
        define("broken", &broken),
        define("sound", &sound)
    ));
    let said = fail(&mut it.import(&["--dry-run"]));
    (0..broken.len()).for_each(|number| assert_names(&said, &[&format!("public.broken{number}:")]));
    assert_names(&said, &["broken_sql", "broken_on_both"]);
    assert!(!said.contains("sound"), "{said}");
}

/// The order in which `pg_restore --jobs` works is a race, but what it may not overtake is in the dump.
#[test]
fn a_dump_restores_in_parallel() {
    let it = Move::new("");
    it.target(
        "CREATE TABLE postings (id int, month int, account int, PRIMARY KEY (id, month), UNIQUE (account, month))
             PARTITION BY LIST (month);
         CREATE INDEX ON postings (account); CREATE TABLE postings_0 PARTITION OF postings FOR VALUES IN (0);
         CREATE TABLE postings_1 PARTITION OF postings FOR VALUES IN (1) PARTITION BY RANGE (month);
         CREATE TABLE postings_1a PARTITION OF postings_1 DEFAULT;
         CREATE TABLE notes (posting int, month int, FOREIGN KEY (posting, month) REFERENCES postings);
         INSERT INTO postings SELECT n, (n = 1)::int, n FROM generate_series(1, 50000) n; INSERT INTO notes VALUES (1, 1)",
    );
    let dump = it.cluster.scratch().join("dump");
    succeed(it.cluster.command("pg_dump").args(["-Fc", "--file"]).arg(&dump));
    let contents = succeed(Command::new("pg_restore").args(["--list", "--verbose"]).arg(&dump));
    let lines = Vec::from_iter(contents.lines());
    let attachments =
        Vec::from_iter(lines.windows(2).filter(|it| it[0].contains(" INDEX ATTACH ")));
    assert_eq!(attachments.len(), 9);
    for entry in attachments {
        // Both indexes, and both tables.
        let needs = entry[1].strip_prefix(";\tdepends on:").unwrap_or_default();
        assert!(needs.split_whitespace().count() >= 4, "{entry:?}");
    }
    for jobs in ["2", "8"] {
        it.source("DROP TABLE IF EXISTS notes, postings");
        let mut restore = Command::new("pg_restore");
        restore.args(["--no-owner", "--jobs", jobs, "-d", &it.postgres.url("postgres")]);
        succeed(restore.arg(&dump));
        assert_eq!(it.source("SELECT count(*) FROM pg_index WHERE NOT indisvalid"), ["0"]);
        it.assert_same("SELECT count(*) FROM postings");
    }
}

#[test]
fn an_import_keeps_comparing_citext_where_a_dump_names_no_operator() {
    let it = Move::new(
        "CREATE EXTENSION citext; CREATE TABLE pairs (one citext, other citext); INSERT INTO pairs VALUES ('x', 'X');
         CREATE VIEW compared AS SELECT nullif(one, other), one IS DISTINCT FROM other AS differs, CASE one WHEN other THEN 1 END,
             (SELECT count(*) FROM pairs JOIN (SELECT other AS one FROM pairs) b USING (one)) FROM pairs",
    );
    it.warnings(&[]);
    it.assert_same("TABLE compared");
}

#[test]
fn an_ordinary_role_can_import_and_is_told_what_it_cannot_see() {
    let setup =
        "CREATE USER bank; CREATE TABLE rates AS SELECT 1 AS id; ALTER TABLE rates OWNER TO bank";
    on_both(setup, |it| {
        alter_system(&it, &["TimeZone = 'Asia/Tokyo'"]);
        let import = it.import(&[]);
        let arguments =
            import.get_args().map(|it| it.to_str().unwrap().replace("//postgres@", "//bank@"));
        let mut as_bank = Command::new(import.get_program());
        as_bank.args(arguments).envs(import.get_envs().filter_map(|it| Some((it.0, it.1?))));
        it.source("ALTER ROLE bank SET TimeZone = UTC");
        assert_names(
            &fail(&mut as_bank),
            &["the server's setting TimeZone", "only a superuser can see"],
        );
        it.source("ALTER ROLE bank RESET TimeZone");
        succeed(&mut as_bank);
        it.assert_same("TABLE rates; SHOW TimeZone");
    });
}

/// The objects that a dry run refuses with these words.
fn refused(it: &Move, words: &str) -> Vec<String> {
    let said = fail(&mut it.import(&["--dry-run"]));
    let lines = said.lines().filter(|it| it.contains(words));
    let objects = lines.filter_map(|it| it.strip_prefix("cannot create ")?.split_once(": "));
    let mut objects = Vec::from_iter(objects.map(|it| it.0.to_owned()));
    objects.sort();
    objects
}

#[test]
fn every_way_to_keep_transaction_ids_is_refused() {
    let setup = "CREATE DOMAIN xact AS xid8; CREATE TYPE stamp AS (ids xact[]); CREATE DOMAIN drawn AS bigint DEFAULT txid_current();
        CREATE TABLE outbox (id int, converted bigint DEFAULT pg_current_xact_id()::text::bigint, named xact, nested stamp);
        CREATE FUNCTION quoted() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN new.id = TXID_CURRENT(); RETURN new; END';
        CREATE FUNCTION bare() RETURNS text RETURN pg_current_xact_id_if_assigned()::text";
    on_both(setup, |it| {
        let columns = ["converted", "named", "nested"]
            .map(|it| format!("column {it} of table public.outbox"));
        let others = ["function public.bare()", "function public.quoted()", "type public.drawn"]
            .map(String::from);
        assert_eq!(refused(&it, "transaction ids"), [columns, others].concat());
    });
}

#[test]
fn a_child_whose_columns_would_change_places_is_refused() {
    let setup = "CREATE TABLE payments (id int); CREATE TABLE dated (day date);
        CREATE TABLE early (fee int) INHERITS (payments); CREATE TABLE plain () INHERITS (payments);
        CREATE TABLE twice () INHERITS (payments, dated); ALTER TABLE payments ADD amount int;
        CREATE TABLE late (fee int, id int) INHERITS (dated, payments);
        CREATE TABLE adopted (amount int, id int); ALTER TABLE adopted INHERIT payments;
        CREATE TABLE parted (id int, amount int) PARTITION BY LIST (id);
        CREATE TABLE part (amount int, id int); ALTER TABLE parted ATTACH PARTITION part DEFAULT";
    on_both(setup, |it| {
        let children = ["adopted", "early", "twice"];
        assert_eq!(
            refused(&it, "inherited columns"),
            children.map(|it| format!("the order of the columns of public.{it}"))
        );
        it.source("DROP TABLE adopted, early, twice, late, part; CREATE TABLE late (fee int) INHERITS (payments)");
        it.warnings(&[]);
        it.assert_same("SELECT attname FROM pg_attribute WHERE attrelid = 'late'::regclass AND attnum > 0 ORDER BY attnum");
    });
}

#[test]
fn code_that_only_18_runs_so_is_refused() {
    let Some(it) = from_18(
        "ALTER DATABASE postgres SET TimeZone = 'Asia/Shanghai'; ALTER ROLE postgres SET TimeZone = 'America/New_York';
         CREATE TABLE parents (id int PRIMARY KEY);
         CREATE TABLE children (gone int REFERENCES parents ON DELETE CASCADE, kept int REFERENCES parents ON DELETE RESTRICT);
         CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN old; END';
         CREATE TRIGGER late AFTER DELETE ON children FOR EACH ROW EXECUTE FUNCTION note();
         CREATE TRIGGER early BEFORE DELETE ON children FOR EACH ROW EXECUTE FUNCTION note();
         CREATE TRIGGER other AFTER INSERT OR UPDATE ON children FOR EACH ROW EXECUTE FUNCTION note();
         CREATE FUNCTION picky() RETURNS void LANGUAGE plpgsql AS 'BEGIN NULL; EXCEPTION WHEN restrict_violation THEN NULL; END';
         CREATE FUNCTION lax() RETURNS void LANGUAGE plpgsql
         AS 'BEGIN NULL; EXCEPTION WHEN restrict_violation OR foreign_key_violation THEN NULL; END'",
    ) else {
        return;
    };
    let expected = [
        "the abbreviation CDT of the zone Asia/Shanghai",
        "the abbreviation CST of the zone Asia/Shanghai",
        "the handler in public.picky()",
        "the role of trigger late on table public.children",
    ];
    assert_eq!(refused(&it, ""), expected);
}

#[test]
fn foreign_keys_act_in_the_sources_order() {
    let setup = "CREATE TABLE parents (id int PRIMARY KEY); INSERT INTO parents VALUES (1);
        CREATE TABLE children (id int PRIMARY KEY CONSTRAINT z REFERENCES parents ON DELETE CASCADE); INSERT INTO children VALUES (1);
        ALTER TABLE children ADD CONSTRAINT a FOREIGN KEY (id) REFERENCES parents; COMMENT ON CONSTRAINT a ON children IS 'second'";
    for flags in [&[], CUT_OVER] {
        let it = Move::new(setup);
        it.warnings(flags);
        assert_eq!(it.target("DELETE FROM parents; SELECT count(*) FROM children"), ["0"]);
    }
}

#[test]
fn no_stand_in_escapes_its_owners_row_security() {
    let it = Move::new(
        "CREATE ROLE staff; CREATE ROLE north IN ROLE staff; CREATE TABLE accounts (branch text);
         ALTER TABLE accounts ENABLE ROW LEVEL SECURITY; GRANT SELECT ON accounts TO staff;
         CREATE POLICY open ON accounts USING (true); CREATE POLICY own ON accounts AS RESTRICTIVE USING (branch = 'north');
         CREATE VIEW shown AS TABLE accounts; ALTER VIEW shown OWNER TO north",
    );
    it.target("CREATE ROLE staff; CREATE ROLE north IN ROLE staff");
    it.warnings(&["--dry-run"]);
    for change in [
        "ALTER POLICY own ON accounts TO north",
        "ALTER POLICY own ON accounts TO staff",
        "ALTER POLICY own ON accounts TO PUBLIC USING (branch = current_user); DROP VIEW shown;
         CREATE FUNCTION shown() RETURNS bigint SECURITY DEFINER RETURN (SELECT count(*) FROM accounts);
         ALTER FUNCTION shown OWNER TO north",
    ] {
        it.source(change);
        let said = fail(&mut it.import(&["--skip-unsupported"]));
        assert_names(&said, &["public.shown", "runs as north", "public.accounts"]);
    }
}

#[test]
fn a_trigger_that_a_grantee_may_have_made_does_not_get_the_owners_rights() {
    let setup = "CREATE ROLE app; CREATE TABLE vault (id int PRIMARY KEY);
        CREATE FUNCTION pay() RETURNS bool LANGUAGE sql AS 'INSERT INTO public.vault VALUES (1) RETURNING true';
        REVOKE ALL ON FUNCTION pay FROM PUBLIC;
        CREATE FUNCTION bonus() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM public.pay(); RETURN NULL; END';
        CREATE TABLE shared (id int PRIMARY KEY); CREATE TABLE revoked (id int PRIMARY KEY); CREATE TABLE own (id int PRIMARY KEY);
        GRANT TRIGGER ON shared, revoked TO app; CREATE TRIGGER it AFTER INSERT ON own EXECUTE FUNCTION bonus();
        SET ROLE app; CREATE TRIGGER it AFTER INSERT ON shared EXECUTE FUNCTION bonus();
        CREATE TRIGGER it AFTER INSERT ON revoked FOR EACH ROW WHEN (NOT pay()) EXECUTE FUNCTION bonus();
        RESET ROLE; REVOKE TRIGGER ON revoked FROM app";
    for flags in [&[], CUT_OVER] {
        let it = Move::new(setup);
        it.warnings(flags);
        let admin = &mut it.cluster.connect(0);
        rows(admin, "SET tidepool.confine_code = on");
        for table in ["shared", "revoked"] {
            assert_eq!(sqlstate(admin, &format!("INSERT INTO {table} VALUES (1)")), "42501");
        }
        assert_eq!(rows(admin, "INSERT INTO own VALUES (1); TABLE vault"), ["1"]);
        assert_eq!(
            it.target("DELETE FROM vault; INSERT INTO shared VALUES (1); TABLE vault"),
            ["1"]
        );
    }
}
