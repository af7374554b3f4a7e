//! The pages' owners make of a table's rows just what the reader would have.

use fastrand::Rng;

use crate::connection::{Connection, Database, block_on};

const INTEGERS: &[&str] =
    &["i", "k", "small", "big", "late", "3", "-7", "2147483000", "k::int2", "small::int8"];
const NUMERICS: &[&str] =
    &["money", "rate", "loose", "k", "1.50", "0.0001", "92233720368547758", "big::numeric"];
const TESTS: &[&str] = &["=", "<>", "<", "<=", ">", ">="];

/// The extreme values are rare, so that most pages have none.
fn with_rows() -> Connection {
    let mut connection = Database::new().connect();
    let insert = |first: i32, late: &str| {
        format!(
            "INSERT INTO t SELECT i, nullif(i * 37 % 23 - 9, 7), i % 200 - 100,
               CASE i WHEN 900 THEN -9223372036854775808 WHEN 2100 THEN 9223372036854775807 ELSE i * 7919 % 1000 END,
               nullif(i * 7919 % 2000 - 999, 1) / 100.0, i % 7 / 10000.0,
               CASE WHEN i = 1500 THEN 'NaN' ELSE round(i % 5 / 2.0, i / 700) END,
               CASE WHEN i = 2500 THEN 'infinity' WHEN i % 9 > 0 THEN date '2020-01-01' + i / 10 END,
               timestamp '2020-01-01' + i * interval '150 min', nullif(i % 3, 2) = 1,
               nullif(repeat('é', i % 3) || left(md5((i % 11)::text), i % 4), 'é'), i % 2 {late}
             FROM generate_series({first}, {first} + 1499) i"
        )
    };
    for sql in [
        "CREATE TABLE t (i int PRIMARY KEY, k int, small int2, big int8, money numeric(12, 2), rate numeric(9, 4),
           loose numeric, day date, at timestamp, flag bool, word text, code char(3)) PARTITION BY RANGE (i)",
        "CREATE TABLE t0 PARTITION OF t FOR VALUES FROM (0) TO (1800)",
        "CREATE TABLE t1 PARTITION OF t FOR VALUES FROM (1800) TO (9999)",
        &insert(1, ""),
        "ALTER TABLE t ADD late int DEFAULT 4",
        &insert(1501, ", nullif(i % 6, 5)"),
    ] {
        connection.rows(sql);
    }
    connection
}

fn pick(random: &mut Rng, all: &[&str]) -> String {
    all[random.usize(..all.len())].to_owned()
}

fn number(random: &mut Rng) -> String {
    let leaves = if random.bool() { INTEGERS } else { NUMERICS };
    (0..random.usize(..3)).fold(pick(random, leaves), |left, _| {
        format!(
            "({left} {} {})",
            pick(random, &["+", "-", "*", "+", "-", "*", "/", "%"]),
            pick(random, leaves)
        )
    })
}

fn condition(random: &mut Rng) -> String {
    let test = pick(random, TESTS);
    match random.usize(..12) {
        0 => format!(
            "({} {} {})",
            condition(random),
            pick(random, &["AND", "OR"]),
            condition(random)
        ),
        1 => format!("NOT ({})", condition(random)),
        2 => format!(
            "day {test} {}",
            pick(random, &["at", "date '2020-05-05'", "timestamp '2020-05-05 10:00'"])
        ),
        3 => format!("word {test} {}", pick(random, &["''", "'éc'", "'c4c'"])),
        4 => format!(
            "word {}",
            pick(
                random,
                &[
                    "LIKE '%c%'",
                    "NOT LIKE '_c%'",
                    "LIKE '%é_'",
                    "IN ('c', 'éé', '')",
                    "IN ('c', NULL)"
                ]
            )
        ),
        5 => format!(
            "{} IS {} NULL",
            pick(random, &["k", "word", "late"]),
            pick(random, &["", "NOT"])
        ),
        6 => "flag".to_owned(),
        _ => format!("{} {test} {}", number(random), number(random)),
    }
}

#[test]
fn conditions_groups_and_bounds_give_the_same_at_the_owners() {
    let (connection, random, mut answered) = (&mut with_rows(), &mut Rng::with_seed(1), 0);
    for round in 0..900 {
        let keys =
            ["k", "flag", "word, code", "loose", "late", "i / 500", "ROLLUP (flag, late)", "()"];
        let (keys, filter, value) = (pick(random, &keys), condition(random), number(random));
        let call = format!("{}({value})", pick(random, &["sum", "avg", "count", "max", "stddev"]));
        let order = pick(random, &["", "DESC", "NULLS FIRST", "DESC NULLS LAST"]);
        let sql = match round % 3 {
            0 => format!("SELECT i, word, late FROM t WHERE {filter} ORDER BY i + 0"),
            1 => format!(
                "SELECT {call}, min(i), count(*) FILTER (WHERE {filter}) FROM t GROUP BY {keys} ORDER BY 2, 3, 1"
            ),
            _ => format!(
                "SELECT i FROM t ORDER BY {} {order}, -i LIMIT {}",
                pick(random, &["k", "day", "word", "money"]),
                round / 3
            ),
        };
        let at_reader = format!("WITH t AS MATERIALIZED (TABLE t) {sql}");
        let [pushed, plain] =
            [&sql, &at_reader].map(|sql| block_on(connection.run(sql, &[])).ok().map(|it| it.rows));
        assert!(pushed == plain, "{sql}: {pushed:.9?} and {plain:.9?}");
        answered += usize::from(pushed.is_some());
    }
    assert!(answered > 700, "{answered}");
    let plan = connection
        .rows("EXPLAIN ANALYZE SELECT flag, sum(money) FROM t GROUP BY 1")
        .concat()
        .concat();
    assert_eq!(plan.matches("aggregated at the pages' owners").count(), 2, "{plan}");
}
