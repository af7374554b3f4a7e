//! `lost-commits` tells the whole difference between two sites, or says what it lacks.

use std::collections::BTreeMap;
use std::io::Write;

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use serde_json::{Value, json};
use tidepool_testbed::postgres::{Client, SimpleQueryMessage};
use tidepool_testbed::{Background, eventually, rows, succeed};

use crate::archives::stop;
use crate::switchovers::{PAYMENTS, Pair};

const DEFINITIONS: &str = "CREATE TYPE status AS ENUM ('pending', 'settled');
    CREATE TYPE amount AS (value numeric, currency text, status status);
    CREATE DOMAIN positive AS numeric(9, 2) CHECK (VALUE >= 0); CREATE ROLE clerk";
const SPILLING: &str = "BEGIN; SET LOCAL tidepool.transaction_memory = '64kB'";

/// Each with an expression that gives another value for each `g`.
const KEYS: [(&str, &str); 8] = [
    ("int", "g"),
    ("numeric(12, 2)", "g / 4.0"),
    ("char(12)", "'k' || g"),
    ("positive", "g"),
    ("amount", "(g, 'EUR', 'settled')::amount"),
    ("int[]", "ARRAY[g, 1]"),
    ("interval", "g * interval '1 hour'"),
    ("uuid", "md5(g::text)::uuid"),
];
const VALUES: [(&str, &str); 8] = [
    ("status", "(enum_range(NULL::status))[1 + g % 2]"),
    ("amount[]", "ARRAY[(g, 'a\"b', 'pending')::amount, NULL]"),
    ("jsonb", "jsonb_build_object('g', g)"),
    ("timestamptz", "to_timestamp(g)"),
    ("float8", "nullif(g % 5, 0) / 3.0"),
    ("regclass", "(ARRAY['public.total', 'public.payments'])[1 + g % 2]::regclass"),
    ("regrole", "'clerk'::regrole"),
    ("int4range", "int4range(g, g + 2)"),
];

/// How often each table has each row.
type Contents = BTreeMap<(String, String), i64>;

struct Generated {
    name: String,
    key: &'static str,
    value: &'static str,
    next: u32,
}

impl Generated {
    fn insert(&mut self, count: u32) -> String {
        let (Generated { name, key, value, .. }, first) = (&*self, self.next);
        let sql = format!(
            "INSERT INTO {name} SELECT {key}, {value}, g, 0 FROM generate_series({first}, {first} + {count} - 1) g"
        );
        self.next += count;
        sql
    }

    fn change(&mut self, random: &mut StdRng) -> String {
        let (name, key, value) = (self.name.clone(), self.key, self.value);
        let (some, one) =
            (format!("g % 7 = {}", random.random_range(0..7)), random.random_range(0..20));
        match random.random_range(0..12) {
            0 | 1 => self.insert(random.random_range(1..30)),
            2 => self.insert(1500),
            3 => format!("DELETE FROM {name} WHERE {some}"),
            4 => format!(
                "UPDATE {name} SET v = (SELECT {value} FROM (SELECT {name}.g + 1 AS g) s), n = n + 1 WHERE {some}"
            ),
            5..=7 => format!(
                "UPDATE {name} SET n = n + 25 WHERE k = (SELECT {key} FROM (SELECT {one} AS g) s)"
            ),
            8 => format!(
                "UPDATE {name} SET k = (SELECT {key} FROM (SELECT {} AS g) s) WHERE g = {one}",
                {
                    self.next += 1;
                    self.next - 1
                }
            ),
            9 => format!(
                "ALTER TABLE {name} ALTER n TYPE {} USING n + (g = {one})::int",
                ["int", "bigint"][one % 2]
            ),
            10 => format!("UPDATE {name} SET n = n + 1"),
            _ => format!("TRUNCATE {name}; {}", self.insert(20)),
        }
    }
}

fn contents(client: &mut Client, tables: &[String]) -> Contents {
    let mut all = Contents::new();
    rows(client, "SET search_path = ''");
    for table in tables {
        for message in client.simple_query(&format!("TABLE public.{table}")).unwrap() {
            let SimpleQueryMessage::Row(row) = message else { continue };
            let columns = row.columns().iter().enumerate();
            let row = Value::from_iter(columns.map(|(at, it)| (it.name(), row.get(at))));
            *all.entry((table.clone(), canonical(&row))).or_default() += 1;
        }
    }
    all
}

fn canonical(row: &Value) -> String {
    format!("{:?}", BTreeMap::from_iter(row.as_object().unwrap()))
}

/// Each line must start from a row that is there, and change it.
fn apply(contents: &mut Contents, line: &Value) {
    let Some(table) = line["table"].as_str() else { return };
    let (old, mut new) = (line.get("was").expect("it is known"), line["put"].clone());
    if let Some(edits) = line["edit"].as_array() {
        new = old.clone();
        let number = |it: &Value| it.as_str().unwrap().parse::<i64>().unwrap();
        for edit in edits {
            let field = &mut new[edit["column"].as_str().unwrap()];
            let sum = edit.get("add").map(|it| (number(field) + number(it)).to_string().into());
            *field = sum.unwrap_or(edit["set"].clone());
        }
    }
    assert_ne!(*old, new, "{line}");
    for (row, step) in [(old, -1), (&new, 1)].into_iter().filter(|it| !it.0.is_null()) {
        let count = contents.entry((table.to_owned(), canonical(row))).or_default();
        *count += step;
        assert!(*count >= 0, "no such row: {line}");
    }
}

/// The second site gets all that has been committed so far, and nothing later.
fn lose_touch(pair: &Pair, backup: Background) {
    pair.run(0, "INSERT INTO payments VALUES (1)");
    pair.await_answer(1, PAYMENTS, &["1".into()]);
    stop(backup);
}

fn depose(pair: &Pair) {
    succeed(&mut pair.command(1, "promote --accept-loss --from"));
    let mut backup = pair.tool(0);
    eventually("the site is closed for good", || backup.has_ended());
}

fn list(pair: &Pair) -> (Option<i32>, Vec<Value>) {
    let output = pair.command(0, "lost-commits").output().unwrap();
    eprintln!("{}", String::from_utf8_lossy(&output.stderr));
    let lines = serde_json::Deserializer::from_slice(&output.stdout).into_iter();
    (output.status.code(), lines.map(Result::unwrap).collect())
}

#[track_caller]
fn assert_lists_the_difference(pair: &Pair, tables: &[String]) -> Vec<Value> {
    let (code, lines) = list(pair);
    assert_eq!(code, Some(0));
    let [old, mut new] = [0, 1].map(|site| contents(&mut pair.sites[site].connect(0), tables));
    assert_ne!(old, new);
    lines.iter().for_each(|line| apply(&mut new, line));
    new.retain(|_, count| *count != 0);
    let differs = |it: &(_, &i64)| old.get(it.0) != new.get(it.0);
    assert_eq!(old.iter().chain(&new).find(differs), None);
    lines
}

#[test]
fn the_lines_lead_from_the_new_site_to_the_old_one() {
    for seed in 0..3 {
        let (pair, random) = (Pair::small(), &mut StdRng::seed_from_u64(seed));
        let [client, straddler, prepared] = &mut [(); 3].map(|()| pair.sites[0].connect(0));
        rows(client, DEFINITIONS);
        let mut tables = Vec::new();
        for number in 0..12 {
            let ((key_type, key), (value_type, value)) =
                (KEYS[number % 8], VALUES[(number + 3 * seed as usize) % 8]);
            let mut table = Generated { name: format!("t{number}"), key, value, next: 0 };
            let constraint = ["PRIMARY KEY", "PRIMARY KEY", "UNIQUE", ""].choose(random).unwrap();
            rows(
                client,
                &format!(
                    "CREATE TABLE t{number} (k {key_type} {constraint}, v {value_type}, g int, n bigint)"
                ),
            );
            rows(client, &table.insert(20));
            tables.push(table);
        }
        let names = Vec::from_iter(tables.iter().map(|it| it.name.clone()));
        let [early, late, held, tables @ ..] = &mut tables[..] else { unreachable!() };
        let mut work = |client: &mut Client, count| {
            for _ in 0..count {
                rows(client, ["BEGIN", "BEGIN", SPILLING].choose(random).unwrap());
                for _ in 0..random.random_range(1..4) {
                    let change = tables[random.random_range(0..tables.len())].change(random);
                    match random.random_ratio(1, 6) {
                        true => rows(client, &format!("SAVEPOINT s; {change}; ROLLBACK TO s")),
                        false => rows(client, &change),
                    };
                }
                rows(client, if random.random_ratio(1, 8) { "ROLLBACK" } else { "COMMIT" });
            }
        };

        // One large transaction has intents in the base, in the archived log and in the spool.
        rows(
            straddler,
            &format!("{SPILLING}; {}; DELETE FROM t0 WHERE g % 3 = 0", early.insert(2000)),
        );
        let [backup, _standby] = pair.tools();
        work(client, 15);
        rows(straddler, &format!("UPDATE t1 SET n = 5; {}", late.insert(2000)));
        rows(
            prepared,
            &format!(
                "{SPILLING}; UPDATE t2 SET n = 7; {}; PREPARE TRANSACTION 'p'",
                held.insert(2000)
            ),
        );
        lose_touch(&pair, backup);
        work(client, 30);
        rows(
            straddler,
            "UPDATE t0 SET n = 1 WHERE g % 2 = 0; SAVEPOINT s; DELETE FROM t1; ROLLBACK TO s; COMMIT",
        );
        rows(prepared, "COMMIT PREPARED 'p'");
        rows(client, "UPDATE t1 SET n = n + 1 WHERE g < 30");
        work(client, 30);
        depose(&pair);
        assert_lists_the_difference(&pair, &names);
    }
}

#[test]
fn a_load_is_listed_from_its_start_and_without_the_rows_that_it_has_copied() {
    let pair = Pair::small();
    let client = &mut pair.sites[0].connect(0);
    rows(
        client,
        "CREATE TABLE t (id int PRIMARY KEY, n int, pad text); INSERT INTO t SELECT -generate_series(1, 50), 0",
    );
    let [backup, _standby] = pair.tools();
    let (mut load, pad) = (client.copy_in("COPY t FROM STDIN").unwrap(), "x".repeat(4000));
    (0..15_000).for_each(|id| writeln!(load, "{id}\t0\t{pad}").unwrap());
    load.flush().unwrap();
    lose_touch(&pair, backup);
    (15_000..16_000).for_each(|id| writeln!(load, "{id}\t0\t{pad}").unwrap());
    load.finish().unwrap();
    rows(client, "UPDATE t SET n = n + 25 WHERE id = -7");
    depose(&pair);
    let lines = assert_lists_the_difference(&pair, &["t".into()]);
    assert_eq!(lines.iter().filter(|it| it["table"] == "t").count(), 16_001);
}

#[test]
fn a_change_goes_by_the_definitions_of_its_moment_or_is_said_to_be_missing() {
    let pair = Pair::small();
    rows(&mut pair.sites[0].connect(0), DEFINITIONS);
    pair.run(0, "CREATE TABLE t (k numeric PRIMARY KEY, s status, n int); INSERT INTO t VALUES (1.5, 'pending', 1)");
    let [backup, _standby] = pair.tools();
    lose_touch(&pair, backup);
    for sql in [
        "UPDATE t SET s = 'settled'",
        "ALTER TYPE status RENAME VALUE 'settled' TO 'done'; ALTER TABLE t RENAME TO u",
        "ALTER TABLE u DROP n, ADD note text DEFAULT 'none'",
        "ALTER TABLE u ALTER k TYPE numeric(5, 2)",
        "DROP TABLE u",
        "DELETE FROM payments",
    ] {
        pair.run(0, sql);
    }
    depose(&pair);
    let (code, lines) = list(&pair);
    let changes = lines.iter().filter(|it| it["table"].is_string());
    let changes =
        Vec::from_iter(changes.map(|it| json!([it["table"], it["was"], it["put"], it["rebuilt"]])));
    let expected = [
        json!(["t", {"k": "1.5", "s": "pending", "n": "1"}, {"k": "1.5", "s": "settled", "n": "1"}, null]),
        json!(["u", {"k": "1.5", "s": "done", "note": "none"}, null, true]),
        json!(["u", null, {"k": "1.50", "s": "done", "note": "none"}, true]),
        json!(["payments", {"id": "1", "number": "1"}, null, null]),
    ];
    assert_eq!((code, &changes[..]), (Some(0), &expected[..]));
    assert!(lines.iter().any(|it| it["dropped"] == "u"));

    let moved = pair.archive.with_file_name("moved");
    std::fs::rename(&pair.archive, &moved).unwrap();
    let (code, partial) = list(&pair);
    assert_eq!(code, Some(1));
    assert!(partial.iter().any(|it| it["dropped"].is_string() && it["missing"].is_string()));
    assert!(partial.iter().any(|it| it["delete"] == true && it["key"] == json!({"id": "1"})));
    let found = succeed(pair.command(0, "lost-commits").arg("--from").arg(moved));
    assert_eq!(found.lines().count(), lines.len());
}
