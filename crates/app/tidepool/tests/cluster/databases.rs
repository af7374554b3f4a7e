//! Several databases in one cluster.

use tidepool_testbed::{
    Client, Cluster, PASSWORD, Postgres, RawClient, eventually, rows, sqlstate, succeed,
};

use crate::start;

fn connect(cluster: &Cluster, node: u16, user: &str, database: &str) -> Result<Client, String> {
    let url = format!("postgres://{user}:{PASSWORD}@127.0.0.1:{}/{database}", cluster.port(node));
    Client::connect(&url, tidepool_testbed::postgres::NoTls)
        .map_err(|error| error.code().unwrap().code().to_owned())
}

#[test]
fn databases_share_only_their_roles() {
    let cluster = start("--nodes 2");
    let mut admin = connect(&cluster, 0, "tidepool", "postgres").unwrap();
    rows(&mut admin, &format!("CREATE ROLE app LOGIN CREATEDB PASSWORD '{PASSWORD}'"));
    let mut app = connect(&cluster, 1, "app", "postgres").unwrap();
    rows(&mut app, "CREATE DATABASE one");
    rows(&mut app, "CREATE DATABASE two");
    rows(&mut app, "ALTER DATABASE two SET TimeZone = 'Asia/Tokyo'");
    assert_eq!(sqlstate(&mut app, "CREATE DATABASE one"), "42P04");
    let [mut one, mut two] = ["one", "two"].map(|name| connect(&cluster, 0, "app", name).unwrap());
    for (client, zone) in [(&mut one, "UTC"), (&mut two, "Asia/Tokyo")] {
        client.batch_execute("BEGIN; CREATE TABLE t AS SELECT current_database()").unwrap();
        assert_eq!(rows(client, "SELECT pg_try_advisory_lock(1)"), ["t"]);
        assert_eq!(rows(client, "SHOW TimeZone"), [zone]);
    }
    for (client, name) in [(&mut one, "one"), (&mut two, "two")] {
        rows(client, "COMMIT");
        assert_eq!(rows(client, "TABLE t"), [name]);
    }
    assert_eq!(sqlstate(&mut admin, "TABLE t"), "42P01");

    rows(&mut admin, "ALTER DATABASE one OWNER TO tidepool");
    rows(&mut admin, "REVOKE CONNECT ON DATABASE one FROM PUBLIC");
    assert_eq!(connect(&cluster, 1, "app", "one").err().unwrap(), "42501");
    rows(&mut admin, "DROP DATABASE two WITH (FORCE)");
    assert!(two.batch_execute("TABLE t").is_err());
    assert_eq!(connect(&cluster, 1, "app", "two").err().unwrap(), "3D000");
    assert_eq!(sqlstate(&mut admin, "DROP ROLE app"), "2BP01", "it owns a table in one");
    assert_eq!(sqlstate(&mut admin, "DROP DATABASE one"), "55006");
}

#[test]
fn a_copy_of_a_template_has_a_life_of_its_own() {
    let cluster = start("--nodes 2");
    let mut admin = cluster.connect(0);
    rows(&mut admin, "CREATE DATABASE model");
    connect(&cluster, 0, "tidepool", "model")
        .unwrap()
        .batch_execute(include_str!("bank.sql"))
        .unwrap();
    rows(&mut admin, "CREATE DATABASE copy TEMPLATE model");
    let mut model = connect(&cluster, 0, "tidepool", "model").unwrap();
    let mut copy = connect(&cluster, 1, "tidepool", "copy").unwrap();
    let total = "SELECT count(*), sum(balance), min(state) FROM ledger.accounts";
    let before = rows(&mut model, total);

    model.batch_execute("BEGIN; TRUNCATE ledger.accounts CASCADE").unwrap();
    assert_eq!(rows(&mut copy, total), before);
    drop(model);
    rows(&mut admin, "DROP DATABASE model");
    rows(&mut copy, "INSERT INTO ledger.accounts (customer, balance) VALUES (1, 0)");
    assert_eq!(
        sqlstate(&mut copy, "UPDATE ledger.accounts SET customer = 0 WHERE id = 5"),
        "23503"
    );
    rows(&mut copy, "SELECT tidepool_check_table('ledger.customers'), count_moods()");
    drop(copy);

    // All of it goes back out, and is accepted by PostgreSQL.
    let (postgres, script) = (Postgres::start(), cluster.scratch().join("all.sql"));
    succeed(cluster.command("pg_dumpall").args(["-d", &cluster.url(), "-f"]).arg(&script));
    succeed(
        cluster
            .command("psql")
            .args(["-qX", "-v", "ON_ERROR_STOP=1", &postgres.url("postgres"), "-f"])
            .arg(&script),
    );
    assert_eq!(
        rows(&mut postgres.connect("copy"), "SELECT count(*) FROM ledger.accounts"),
        ["5001"]
    );
}

#[test]
fn a_channel_belongs_to_its_database() {
    let cluster = start("--nodes 1");
    let mut listener = RawClient::log_in(cluster.port(0), "tidepool", PASSWORD).unwrap();
    listener.query("LISTEN news").lines();
    rows(&mut connect(&cluster, 0, "tidepool", "postgres").unwrap(), "NOTIFY news, 'elsewhere'");
    rows(&mut cluster.connect(0), "NOTIFY news, 'here'");
    eventually("it is sent", || !listener.is_silent_for(std::time::Duration::from_millis(10)));
    assert_eq!(listener.query("").lines(), ["notification news: here"]);
}

#[test]
fn a_database_may_order_its_text_as_a_language_does() {
    let cluster = start("--nodes 1");
    let mut admin = cluster.connect(0);
    let create = "CREATE DATABASE german LOCALE_PROVIDER icu ICU_LOCALE 'de-DE'";
    assert_eq!(sqlstate(&mut admin, create), "22023");
    rows(&mut admin, &format!("{create} TEMPLATE template0"));
    let mut client = connect(&cluster, 0, "tidepool", "german").unwrap();
    rows(&mut client, "CREATE TABLE towns (name text PRIMARY KEY)");
    rows(&mut client, "INSERT INTO towns VALUES ('Zell'), ('aurich'), ('Öhringen'), ('Bonn')");
    assert_eq!(
        rows(&mut client, "TABLE towns ORDER BY name"),
        ["aurich", "Bonn", "Öhringen", "Zell"]
    );
    assert_eq!(rows(&mut client, "SELECT max(name) FROM towns WHERE name < 'p'"), ["Öhringen"]);
    assert_eq!(rows(&mut client, "SELECT min(name COLLATE \"C\") FROM towns"), ["Bonn"]);
    assert_eq!(
        rows(&mut client, "SELECT min(n) FROM generate_series(8, 12) n WHERE n > '8'"),
        ["9"]
    );
}
