//! Other people's clients: the programs in `examples/`, and sysbench.

use std::io::Write;
use std::net::TcpStream;
use std::process::{Command, Stdio};
use std::sync::Once;

use tidepool_testbed::{Background, Cluster, PASSWORD, eventually, repository, rows, succeed};

use crate::{start, words};

const TRANSFERS: usize = 120;

pub fn install_clients() {
    static INSTALLED: Once = Once::new();
    INSTALLED.call_once(|| drop(succeed(Command::new(repository("scripts/setup")).arg("clients"))));
}

/// A program with the cluster's address and the examples' libraries at hand.
pub fn client(cluster: &Cluster, command_line: &str) -> Command {
    install_clients();
    let installed = repository("target/clients");
    let usual = std::env::var("PATH").unwrap();
    let path = format!("{0}:{0}/bin:{0}/python/bin:/usr/sbin:{usual}", installed.display());
    let words = words(command_line);
    let mut command = cluster.command(words[0]);
    command.args(&words[1..]).current_dir(repository("examples"));
    command.env("PATH", path).env("NODE_PATH", installed.join("node_modules"));
    command.env("DATABASE_URL", cluster.url());
    command
}

/// Returns what psql printed, too.
fn start_with_ledger() -> (Cluster, String) {
    let cluster = start("--nodes 2");
    let printed = succeed(&mut client(&cluster, "psql -X -f psql/ledger.sql"));
    (cluster, printed)
}

/// Feeds transfers to an example, kills its node midway, and expects each to be posted once.
fn pays_through_a_failure(cluster: &Cluster, command_line: &str) {
    let survivor = &mut cluster.connect(1);
    let count = "SELECT count(*) FROM transfers";
    let before: usize = rows(survivor, count)[0].parse().unwrap();

    let mut example = Background::start(&mut client(cluster, command_line));
    let transfer = |n: usize| format!("{} {} 1.{:02}\n", 1 + n % 10, 1 + (n + 3) % 10, n % 100);
    example.send(&(0..TRANSFERS / 2).map(transfer).collect::<String>());
    for _ in 0..TRANSFERS / 4 {
        assert!(example.output_line().starts_with("posted"));
    }
    cluster.kill("node0");
    example.send(&(TRANSFERS / 2..TRANSFERS).map(transfer).collect::<String>());
    assert_eq!(example.finish().lines().count(), TRANSFERS - TRANSFERS / 4);

    assert_eq!(rows(survivor, count), [(before + TRANSFERS).to_string()]);
    let out_of_balance = "
        SELECT id FROM accounts WHERE balance <> 1000
            + (SELECT sum(amount) FROM transfers WHERE destination = accounts.id)
            - (SELECT sum(amount) FROM transfers WHERE source = accounts.id)";
    assert_eq!(rows(survivor, out_of_balance), [""; 0]);

    // None of these can be posted without making or destroying money.
    for transfer in ["3 3 5.00\n", "1 2 0.005\n", "1 2 NaN\n"] {
        let mut example = client(cluster, command_line);
        let mut example = example.stdin(Stdio::piped()).stderr(Stdio::null()).spawn().unwrap();
        example.stdin.take().unwrap().write_all(transfer.as_bytes()).unwrap();
        assert!(!example.wait().unwrap().success(), "{transfer}");
    }
    assert_eq!(rows(survivor, "SELECT sum(balance) FROM accounts"), ["10000.00"]);
}

#[test]
fn psql() {
    let (cluster, printed) = start_with_ledger();
    for expected in [
        " customer 1 |  999.90 |        1",
        " public | accounts  | table | tidepool",
        " balance | numeric(14,2) |           | not null |",
        " amount      | numeric                  |           | not null |",
        "\"transfers_source_posted_at_idx\" btree (source, posted_at)",
        "\"transfers_source_fkey\" FOREIGN KEY (source) REFERENCES accounts(id)",
    ] {
        assert!(printed.contains(expected), "no '{expected}' in\n{printed}");
    }
    cluster.kill("node0");
    let mut psql = client(&cluster, &format!("psql -XAt {}", cluster.url()));
    psql.args(["-c", "SELECT sum(balance) FROM accounts"]);
    eventually("the other node answers", || psql.output().unwrap().stdout == b"10000.00\n");
}

#[test]
fn psycopg() {
    pays_through_a_failure(&start_with_ledger().0, "python3 psycopg/pay.py");
}

#[test]
fn jdbc() {
    let java = "java -cp /usr/share/java/postgresql.jar jdbc/Pay.java";
    pays_through_a_failure(&start_with_ledger().0, java);
}

#[test]
fn pgx() {
    pays_through_a_failure(&start_with_ledger().0, "pgx");
}

#[test]
fn node_postgres() {
    pays_through_a_failure(&start_with_ledger().0, "node node-postgres/pay.js");
}

#[test]
fn sqlalchemy_with_alembic() {
    let cluster = start("--nodes 2");
    // `check` reflects the database and compares it with the models.
    for step in ["upgrade head", "downgrade base", "upgrade 1", "upgrade head", "check"] {
        succeed(&mut client(&cluster, &format!("alembic -c sqlalchemy/alembic.ini {step}")));
    }
    pays_through_a_failure(&cluster, "python3 sqlalchemy/pay.py");
}

#[test]
fn postgres_exporter_scrapes_without_an_error() {
    let (cluster, ports) = (start("--nodes 1"), tidepool_testbed::Ports::reserve());
    rows(
        &mut cluster.connect(0),
        "SELECT pg_create_logical_replication_slot('watched', 'pgoutput')",
    );
    let address = format!("127.0.0.1:{}", ports.first);
    let url =
        format!("postgresql://tidepool@127.0.0.1:{}/tidepool?sslmode=disable", cluster.port(0));
    let mut exporter =
        client(&cluster, &format!("prometheus-postgres-exporter --web.listen-address={address}"));
    let _exporter = Background::start(exporter.env("DATA_SOURCE_NAME", url));
    eventually("it listens", || TcpStream::connect(&address).is_ok());
    let mut scrape = TcpStream::connect(&address).unwrap();
    scrape.write_all(b"GET /metrics HTTP/1.0\r\n\r\n").unwrap();
    let metrics = std::io::read_to_string(scrape).unwrap();
    for expected in [
        "pg_up 1",
        "pg_exporter_last_scrape_error 0",
        "pg_scrape_collector_success{collector=\"bgwriter\"} 1",
        "pg_scrape_collector_success{collector=\"database\"} 1",
        "slot_name=\"watched\"",
    ] {
        assert!(metrics.contains(expected), "no {expected} in\n{metrics}");
    }
}

#[test]
fn sysbench_oltp_read_write_on_two_nodes() {
    let cluster = start("--nodes 2");
    let sysbench = |node, rest: &str| {
        let port = cluster.port(node);
        let line = format!(
            "sysbench oltp_read_write --db-driver=pgsql --pgsql-host=127.0.0.1 --pgsql-port={port} \
             --pgsql-user=tidepool --pgsql-db=tidepool --tables=2 --table-size=5000 {rest}"
        );
        Background::start(client(&cluster, &line).arg(format!("--pgsql-password={PASSWORD}")))
    };
    sysbench(0, "prepare").finish();
    for run in [0, 1].map(|node| sysbench(node, "--threads=3 --events=100 --time=0 run")) {
        run.finish();
    }
    // Each transaction puts back the row that it deletes.
    assert_eq!(rows(&mut cluster.connect(1), "SELECT count(*) FROM sbtest1"), ["5000"]);
    sysbench(1, "cleanup").finish();
}
