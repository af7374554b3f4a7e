//! PostgreSQL's own tools carry everything, in both directions.

use tidepool_testbed::postgres::{Config, NoTls};
use tidepool_testbed::{Postgres, rows, sqlstate, succeed};

use crate::start;

#[test]
fn the_manuals_way_out_works_with_a_role_named_postgres() {
    let (cluster, postgres) = (start("--nodes 1"), Postgres::start());
    let client = &mut cluster.connect(0);
    rows(client, "CREATE USER postgres; CREATE USER teller");
    rows(client, "CREATE DATABASE bank OWNER teller");
    rows(
        &mut cluster.config(0).dbname("bank").connect(NoTls).unwrap(),
        "CREATE TABLE postings (cents int); INSERT INTO postings VALUES (25); GRANT SELECT ON postings TO teller",
    );
    let manual =
        include_str!("../../../../../docs/moving.md").split_once("## Out again").unwrap().1;
    let script = manual.split_once("```sh").unwrap().1.split_once("```").unwrap().0;
    let script = script
        .replace("node-a", "127.0.0.1")
        .replace("=1 postgres", &format!("=1 {}", postgres.url("postgres")));
    succeed(cluster.command("bash").args(["-eo", "pipefail", "-c", &script]));
    let owner = "SELECT datdba::regrole FROM pg_database WHERE datname = 'bank'";
    assert_eq!(rows(&mut postgres.connect("postgres"), owner), ["teller"]);
    let mut config: Config = postgres.url("postgres").parse().unwrap();
    let bank = &mut config.dbname("bank").connect(NoTls).unwrap();
    rows(bank, "SET ROLE teller");
    assert_eq!(rows(bank, "TABLE postings"), ["25"]);
    assert_eq!(sqlstate(bank, "DELETE FROM postings"), "42501");
}

#[test]
fn a_newer_dumps_grants_are_understood() {
    let cluster = start("--nodes 1");
    let client = &mut cluster.connect(0);
    rows(
        client,
        "CREATE ROLE tellers; CREATE USER app; CREATE TABLE postings (id int);
         GRANT INSERT, MAINTAIN ON postings TO tellers; GRANT tellers TO app WITH INHERIT TRUE GRANTED BY tidepool",
    );
    assert_eq!(rows(client, "SELECT has_table_privilege('app', 'postings', 'INSERT')"), ["t"]);
    for option in ["INHERIT FALSE", "SET FALSE", "ADMIN OPTION"] {
        assert_eq!(sqlstate(client, &format!("GRANT tellers TO app WITH {option}")), "0A000");
    }
}

#[test]
fn a_dump_has_what_orders_its_restore() {
    let cluster = start("--nodes 1");
    let client = &mut cluster.connect(0);
    rows(
        client,
        "CREATE TYPE status AS ENUM ('open'); CREATE TABLE currencies (code text, s status) PARTITION BY LIST (code);
         CREATE TABLE rest PARTITION OF currencies DEFAULT; CREATE PUBLICATION feed FOR TABLE currencies;
         CREATE FUNCTION is_known(c text) RETURNS bool STABLE RETURN EXISTS (SELECT FROM currencies WHERE code = c);
         CREATE DOMAIN currency AS text CHECK (is_known(VALUE)); CREATE TYPE versions AS RANGE (subtype = int[]);
         CREATE FUNCTION charge() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END';
         CREATE TRIGGER charge BEFORE INSERT ON currencies FOR EACH ROW EXECUTE FUNCTION charge()",
    );
    rows(client, "CREATE DATABASE copy");
    let script = "pg_dump | psql -X -v ON_ERROR_STOP=1 copy";
    succeed(cluster.command("bash").args(["-o", "pipefail", "-c", script]));
    // A parallel restore fails only now and then without these.
    let links = "SELECT classid::regclass::text FROM pg_depend
        WHERE refclassid IN ('pg_trigger'::regclass, 'pg_publication'::regclass) ORDER BY 1";
    assert_eq!(rows(client, links), ["pg_publication_rel", "pg_trigger"]);
}
