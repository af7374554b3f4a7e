//! Statements whose literals and comments change each time, which share a template.

use tidepool_testbed::RawClient;
use tidepool_txn::MemoryEngine;

use crate::server::{TestServer, on_both};

const SCHEMA: &str =
    "CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 0), (2, 0)";

/// Enough for a template to take over.
const ROUNDS: std::ops::Range<i32> = 100..130;

fn run(client: &mut RawClient, name: &str, sql: &str, arguments: &[&str]) -> Vec<String> {
    client.parse(name, sql).bind("", name, arguments).execute("", 0).sync().lines()
}

/// A statement that always guesses wrong learns to stop guessing.
#[test]
fn what_is_learnt_of_one_text_serves_the_others() {
    let requests = |sql: &str, is_simple: bool| {
        let server = TestServer::start();
        let mut client = server.connect();
        client.query(SCHEMA).lines();
        let counts = (100..160).map(|round| {
            let (before, sql) =
                (server.ask(MemoryEngine::requests), sql.replace('#', &round.to_string()));
            let sent = if is_simple { client.query(&sql) } else { client.extended(&sql).sync() };
            assert_eq!(sent.lines(), ["ERROR 23505"]);
            server.ask(MemoryEngine::requests) - before
        });
        let counts = Vec::from_iter(counts);
        (counts[2], counts[30..].iter().copied().min())
    };
    let fixed = requests("INSERT INTO t VALUES (1, 5)", false);
    assert!(Some(fixed.0) > fixed.1, "{fixed:?}");
    for (sql, is_simple) in [
        ("INSERT INTO t VALUES (1, #)", false),
        ("/* # */ INSERT INTO t VALUES (1, 5); -- #", false),
        ("INSERT INTO t VALUES (1, 5); -- #", true),
        (
            "INSERT INTO t (id) SELECT id FROM (VALUES (length(current_user) / length(current_user))) v (id) /* # */",
            true,
        ),
    ] {
        assert_eq!(requests(sql, is_simple).1, fixed.1, "{sql}");
    }
}

#[test]
fn each_text_keeps_its_own_values_and_parameters() {
    on_both(|connect| {
        let mut client = connect();
        client.query(SCHEMA).lines();
        client
            .query("CREATE PROCEDURE add(INOUT a int, b int) LANGUAGE sql AS 'SELECT a + b'")
            .lines();
        for round in ROUNDS {
            let sql =
                format!("/* {round} */ SELECT {round} + $2, 'it''s {round}' FROM t WHERE id = $1;");
            let answer = client.parse("", &sql).message(b'D', b"S\0").sync().exchange();
            assert_eq!(answer[1], (b't', vec![0, 2, 0, 0, 0, 23, 0, 0, 0, 23]));
            for more in [1, 2] {
                client.bind("", "", &["1", &more.to_string()]).execute("", 0);
                assert_eq!(client.sync().lines()[0], format!("({}, it's {round})", round + more));
            }
            assert_eq!(client.bind("", "", &["1", "2", "3"]).sync().lines(), ["ERROR 08P01"]);

            // A portal outlives its statement.
            client.extended(&format!("BEGIN /* {round} */"));
            client.parse("", &format!("SELECT id + {round} FROM t WHERE id > $1 ORDER BY id"));
            client.bind("p", "", &["0"]).execute("p", 1).extended("SELECT 5").execute("p", 1);
            let lines = client.extended(&format!("COMMIT /* {round} */")).sync().lines();
            assert_eq!(
                [&lines[1], &lines[5]],
                [&format!("({})", round + 1), &format!("({})", round + 2)]
            );

            let lines = run(&mut client, "", &format!("CALL add($1, {round})"), &["1"]);
            assert_eq!(lines, [format!("({})", round + 1), "CALL".into()]);
        }
    });
}

#[test]
fn a_text_is_read_again_when_its_table_has_changed() {
    on_both(|connect| {
        let (mut client, mut other) = (connect(), connect());
        client.query(SCHEMA).lines();
        for round in ROUNDS {
            client.parse("", &format!("UPDATE t SET n = '0{round}' WHERE id = $1")).sync().lines();
            other.query("ALTER TABLE t ALTER n TYPE text").lines();
            assert_eq!(client.bind("", "", &["1"]).execute("", 0).sync().lines(), ["UPDATE 1"]);
            assert_eq!(
                other.query("SELECT n FROM t WHERE id = 1").lines()[0],
                format!("(0{round})")
            );
            other.query("ALTER TABLE t ALTER n TYPE int USING n::int").lines();
        }
    });
}

#[test]
fn errors_point_into_the_clients_text() {
    on_both(|connect| {
        let mut client = connect();
        client.query(SCHEMA).lines();
        for round in ROUNDS {
            let comment = format!("/* {} */", "é".repeat(round as usize));
            for (sql, fault) in [
                (format!("{comment} SELECT {round}, nothing FROM t"), "nothing"),
                (format!("{comment} SELECT nothing FROM t"), "nothing"),
                (format!("{comment} SELECT 'a' /* b */\n'c'"), "'c"),
            ] {
                let position = sql[..sql.find(fault).unwrap()].chars().count() + 1;
                for answer in
                    [client.extended(&sql).sync().exchange(), client.query(&sql).exchange()]
                {
                    let error = String::from_utf8_lossy(&answer[0].1);
                    assert!(error.contains(&format!("\0P{position}\0")), "{sql}: {error}");
                }
            }
        }
    });
}

#[test]
fn views_show_the_clients_text() {
    on_both(|connect| {
        let mut client = connect();
        for round in ROUNDS {
            let name = format!("s{round}");
            let sql = format!(
                "SELECT statement FROM pg_prepared_statements WHERE name = $1 /* {round} */"
            );
            assert_eq!(run(&mut client, &name, &sql, &[&name])[0], format!("({sql})"));
            assert_eq!(
                client.query(&format!("EXECUTE {name}('{name}')")).lines()[0],
                format!("({sql})")
            );
        }
    });
}
