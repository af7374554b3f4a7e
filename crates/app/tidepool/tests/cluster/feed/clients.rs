//! Other people's consumers, and the commands of docs/change-feed.md and docs/way-back.md.

use serde_json::{Value, json};
use tidepool_testbed::{Background, PASSWORD, eventually, fail, repository, rows, succeed};

use crate::clients::client;
use crate::importing::Move;
use crate::start;

/// The examples under a heading.
fn documented(heading: &str) -> Vec<&'static str> {
    let page = concat!(
        include_str!("../../../../../../docs/change-feed.md"),
        include_str!("../../../../../../docs/way-back.md")
    );
    let section =
        page.split("\n## ").find(|section| section.starts_with(heading)).expect("a section");
    section.split("```").skip(1).step_by(2).map(|block| block.split_once('\n').unwrap().1).collect()
}

#[test]
fn debezium_takes_a_snapshot_and_resumes_at_another_node() {
    let cluster = start("--nodes 2");
    let mut writer = cluster.connect(1);
    rows(
        &mut writer,
        "CREATE TYPE state AS ENUM ('open', 'shut');
         CREATE TABLE accounts (id bigint PRIMARY KEY, balance numeric(12, 2) DEFAULT 0, state state, tags text[]);
         INSERT INTO accounts VALUES (1, 100, 'open', '{a}')",
    );
    let follow = |node| {
        let jars = repository("target/clients/jars/debezium/*");
        let mut java = client(
            &cluster,
            &format!("java -XX:TieredStopAtLevel=1 -cp {} debezium/Follow.java", jars.display()),
        );
        Background::start(
            java.arg(cluster.scratch().join("offsets"))
                .env("PGPORT", cluster.port(node).to_string()),
        )
    };
    let next = |engine: &mut Background| {
        let event: Value = serde_json::from_str(&engine.output_line()).unwrap();
        json!([event["op"], event["before"]["id"], event["after"]])
    };
    let account = |balance| json!({"id": 1, "balance": balance, "state": "open", "tags": ["a"]});

    let mut engine = follow(0);
    assert_eq!(next(&mut engine), json!(["r", null, account("100.00")]));
    rows(&mut writer, "UPDATE accounts SET balance = balance + 0.5 WHERE id = 1");
    assert_eq!(next(&mut engine), json!(["u", null, account("100.50")]));
    assert_eq!(engine.finish(), "");

    rows(&mut writer, "UPDATE accounts SET balance = balance - 1 WHERE id = 1");
    cluster.kill("node0");
    rows(&mut writer, "DELETE FROM accounts");
    let mut engine = follow(1);
    assert_eq!(next(&mut engine), json!(["u", null, account("99.50")]));
    assert_eq!(next(&mut engine), json!(["d", 1, null]));
    assert_eq!(engine.finish(), "");
}

#[test]
fn the_documented_consumers_work() {
    let schema = "CREATE TABLE accounts (id int PRIMARY KEY, holder text, balance int); CREATE TABLE transfers (amount int)";
    let it = Move::new(schema);
    it.target(&format!("{schema}; INSERT INTO accounts VALUES (1, 'Ann', 100)"));
    let [publish, subscribe] = documented("A PostgreSQL subscriber")[..] else {
        panic!("two steps")
    };
    it.target(publish);
    it.source(
        &subscribe
            .replace("node-a,node-b", "127.0.0.1")
            .replace("5433", &it.cluster.port(0).to_string())
            .replace("dbname=bank", "dbname=tidepool"),
    );
    eventually("the table is copied", || it.source("TABLE accounts") == ["1||100"]);

    let script = documented("A first look").concat();
    let printed = succeed(
        it.cluster.command("bash").args(["-ec", &script.replace("-d bank", "-d tidepool")]),
    );
    assert!(
        printed.contains(
            "table public.accounts: UPDATE: id[integer]:1 holder[text]:'Ann' balance[integer]:110"
        ),
        "{printed}"
    );
    eventually("the change arrives", || it.source("TABLE accounts") == ["1||110"]);
    let watch = documented("Watching slots")[0];
    eventually("it is confirmed", || {
        it.target(watch)[0].starts_with("warehouse|t|reserved|0 bytes|512 GB|00:")
    });
}

fn cut_over_with_a_way_back() -> Move {
    let it = Move::new(
        "CREATE USER teller PASSWORD 'secret'; CREATE SCHEMA ledger AUTHORIZATION teller; SET ROLE teller;
         CREATE TABLE ledger.entries (id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY, amount int);
         CREATE SEQUENCE ledger.receipts CACHE 100; INSERT INTO ledger.entries (amount) VALUES (1), (2)",
    );
    succeed(&mut way_back_command(&it, 0));
    it.target("INSERT INTO ledger.entries (amount) VALUES (3); UPDATE ledger.entries SET amount = amount + 10");
    it
}

fn way_back_command(it: &Move, step: usize) -> std::process::Command {
    let ours = format!("postgres://tidepool@127.0.0.1:{}/tidepool", it.cluster.port(0));
    let mut shell = it.cluster.command("bash");
    shell.args([
        "-ec",
        &documented("Set up and return")[step].replacen("tidepool", crate::TIDEPOOL, 1),
    ]);
    shell
        .env("OLD", it.postgres.url("postgres"))
        .env("NEW", ours)
        .env("TIDEPOOL_PASSWORD", PASSWORD);
    shell
}

#[test]
fn a_bank_goes_back_with_its_rows_and_sequences() {
    let it = cut_over_with_a_way_back();
    let mut teller = it.target_as("teller").unwrap();
    let receipt = rows(&mut teller, "SELECT nextval('ledger.receipts')").concat();
    rows(&mut teller, "CREATE TABLE ledger.later (n int PRIMARY KEY)");
    assert!(fail(&mut way_back_command(&it, 1)).contains("does not follow ledger.later"));

    let mut admin = it.postgres.connect("postgres");
    rows(&mut admin, "SET default_transaction_read_only = off");
    rows(&mut admin, "CREATE TABLE ledger.later (n int PRIMARY KEY)");
    rows(&mut admin, "ALTER TABLE ledger.later OWNER TO teller");
    rows(&mut teller, "INSERT INTO ledger.later VALUES (7)");
    rows(&mut admin, "ALTER SUBSCRIPTION tidepool_way_back REFRESH PUBLICATION");
    eventually("it is copied", || {
        it.source("SELECT DISTINCT srsubstate FROM pg_subscription_rel") == ["r"]
    });

    let paying = std::thread::spawn(move || {
        (0..)
            .take_while(|_| {
                teller.batch_execute("INSERT INTO ledger.entries (amount) VALUES (5)").is_ok()
            })
            .count()
    });
    eventually("it pays", || it.target("SELECT count(*) > 10 FROM ledger.entries") == ["t"]);
    succeed(&mut way_back_command(&it, 1));
    let paid = paying.join().unwrap();
    assert!(it.target_as("teller").is_none());
    assert_eq!(it.target("SELECT count(*) FROM pg_replication_slots"), ["0"]);
    assert_eq!(it.source("TABLE ledger.later"), ["7"]);
    assert_eq!(
        it.source("TABLE ledger.entries ORDER BY 1"),
        it.target("TABLE ledger.entries ORDER BY 1")
    );
    let next = format!(
        "INSERT INTO ledger.entries (amount) VALUES (0) RETURNING id > 3 + {paid}, nextval('ledger.receipts') > {receipt}"
    );
    assert_eq!(rows(&mut it.source_as("teller").unwrap(), &next), ["t|t"]);
}

#[test]
fn a_bank_goes_back_from_a_cluster_that_is_gone() {
    let it = cut_over_with_a_way_back();
    eventually("it has caught up", || {
        it.source("SELECT sum(amount) FROM ledger.entries") == ["36"]
    });
    it.target("ALTER ROLE teller PASSWORD 'secret'");
    it.cluster.kill_all();
    fail(&mut way_back_command(&it, 1));
    succeed(&mut it.cluster.tidepool(&["go-back", &it.postgres.url("postgres"), "--accept-loss"]));
    let next = "INSERT INTO ledger.entries (amount) VALUES (0) RETURNING id";
    assert_eq!(rows(&mut it.source_as("teller").unwrap(), next), ["4"]);
}
