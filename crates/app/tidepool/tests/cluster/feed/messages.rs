//! The same statements on PostgreSQL, with the same outcomes and the same messages.

use std::collections::BTreeMap;

use tidepool_testbed::postgres::{Client, SimpleQueryMessage};
use tidepool_testbed::{Postgres, rows, succeed};

use crate::importing::Move;

fn lines(script: &str) -> impl Iterator<Item = &str> {
    script.lines().filter(|line| !line.starts_with("--"))
}

/// Its rows, or its SQLSTATE.
fn outcome(client: &mut Client, sql: &str) -> Result<Vec<String>, String> {
    let messages = client
        .simple_query(sql)
        .map_err(|error| format!("{:?}", error.code().map(|it| it.code())))?;
    let row = |message| match message {
        SimpleQueryMessage::Row(row) => {
            Some(format!("{:?}", Vec::from_iter((0..row.len()).map(|at| row.get(at)))))
        }
        _ => None,
    };
    Ok(messages.into_iter().filter_map(row).collect())
}

#[test]
fn publications_and_slots_are_kept_refused_and_dumped_as_by_postgresql() {
    let Move { postgres, cluster } = Move::new("SELECT 1");
    let (mut theirs, mut ours) = (postgres.connect("postgres"), cluster.connect(0));
    let dump = |url: &str| {
        let all = succeed(cluster.command("pg_dump").args(["--schema-only", "--no-owner", url]));
        Vec::from_iter(lines(&all).filter(|line| line.contains("PUBLICATION")).map(str::to_owned))
    };
    let mut differences = Vec::new();
    for sql in lines(include_str!("publications.sql")) {
        let (expected, found) = (outcome(&mut theirs, sql), outcome(&mut ours, sql));
        differences
            .extend((expected != found).then(|| format!("{sql}\n  {expected:?}\n  {found:?}")));
        if sql.contains("pnnspid") {
            let expected = dump(&postgres.url("postgres"));
            assert!(expected.len() > 10);
            assert_eq!(dump("tidepool"), expected);
        }
    }
    assert!(differences.is_empty(), "{}", differences.join("\n"));
}

/// Without positions, times and ids. Each change comes with the description of its table that was then in force.
pub fn pgoutput(client: &mut Client, options: &str) -> Vec<String> {
    let sql = format!(
        "SELECT data FROM pg_logical_slot_peek_binary_changes('bytes', NULL, NULL, 'proto_version', '1', {options})"
    );
    let (mut tables, mut types, mut shown) =
        (BTreeMap::new(), BTreeMap::<String, String>::new(), Vec::new());
    let text = |bytes: &[u8]| bytes.escape_ascii().to_string();
    for row in client.query(&sql, &[]).unwrap() {
        let (&kind, body) = row.get::<_, &[u8]>(0).split_first().unwrap();
        let (id, rest) = (text(&body[..4]), &body[4..]);
        match kind {
            b'Y' => _ = types.insert(id, text(rest)),
            b'R' => {
                _ = tables.insert(
                    id,
                    types.iter().fold(text(rest), |all, (id, name)| all.replace(id, name)),
                )
            }
            b'I' | b'U' | b'D' => {
                shown.push(format!("{} {} {}", char::from(kind), tables[&id], text(rest)))
            }
            b'T' => shown.push(format!(
                "T {} {:?}",
                rest[0],
                Vec::from_iter(rest[1..].chunks(4).map(|id| &tables[&text(id)]))
            )),
            b'M' => shown.push(format!("M {} {}", body[0], text(&body[9..]))),
            _ => shown.push(format!("{} of {} bytes", char::from(kind), body.len())),
        }
    }
    shown
}

#[test]
fn both_plugins_send_what_postgresql_sends() {
    let Move { postgres, cluster } = Move::from(Postgres::start(), "SELECT 1");
    let [expected, found] = [postgres.connect("postgres"), cluster.connect(0)].map(|mut client| {
        rows(
            &mut client,
            "SET TimeZone = 'Asia/Tokyo';
             CREATE TYPE state AS ENUM ('open', 'shut'); CREATE DOMAIN score AS numeric(3, 1);
             CREATE TABLE accounts (id int PRIMARY KEY, holder varchar(20), balance numeric(12, 2) CHECK (balance >= 0));
             CREATE TABLE postings (id int, month int, amount bigint, PRIMARY KEY (id, month)) PARTITION BY LIST (month);
             CREATE TABLE postings_1 PARTITION OF postings FOR VALUES IN (1);
             CREATE TABLE postings_2 PARTITION OF postings FOR VALUES IN (2);
             CREATE TABLE notes (n int, words text); ALTER TABLE notes REPLICA IDENTITY FULL;
             CREATE TABLE cards (id int PRIMARY KEY, code text NOT NULL UNIQUE, state state, pins int[], extra jsonb,
                 made timestamptz, \"Chip\" bytea, is_new bool, score score, twice int GENERATED ALWAYS AS (2 * id) STORED);
             ALTER TABLE cards REPLICA IDENTITY USING INDEX cards_code_key;
             CREATE PUBLICATION whole FOR ALL TABLES;
             CREATE PUBLICATION chosen FOR TABLE accounts (id, balance) WHERE (id > 10), postings WITH (publish_via_partition_root);
             CREATE PUBLICATION \"New\" FOR TABLE accounts (id, balance) WHERE (id = 2), postings WITH (publish = 'insert')",
        );
        rows(&mut client, "SELECT pg_create_logical_replication_slot('bytes', 'pgoutput')");
        rows(&mut client, "SELECT pg_create_logical_replication_slot('text', 'test_decoding')");
        lines(include_str!("changes.sql")).for_each(|sql| drop(rows(&mut client, sql)));
        let text = "SELECT data FROM pg_logical_slot_get_changes('text', NULL, $1, 'include-xids', '0', 'skip-empty-xacts', '1')";
        let mut all = Vec::from(["6", "NULL", "NULL"].map(|most| rows(&mut client, &text.replace("$1", most))));
        for options in ["'whole', 'messages', 'on'", "'whole', 'binary', 'true'", "'chosen'", "'chosen, \"New\"'"] {
            all.push(pgoutput(&mut client, &format!("'publication_names', {options}")));
        }
        all
    });
    assert!(expected[1].len() > 80 && expected[2].is_empty());
    assert_same(&expected, &found);
}

/// Each list is one reading of a slot.
pub fn assert_same(expected: &[Vec<String>], found: &[Vec<String>]) {
    for (number, (expected, found)) in expected.iter().zip(found).enumerate() {
        let same = expected.iter().zip(found).take_while(|(theirs, ours)| theirs == ours).count();
        let near = |all: &[String]| all[same..all.len().min(same + 4)].to_vec();
        assert_eq!(near(found), near(expected), "in reading {number}, from message {same} on");
    }
}
