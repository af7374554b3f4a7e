//! A cheaper way to run a statement must give the same answer as the plain way.

use std::collections::BTreeMap;

use fastrand::Rng;
use tidepool_base::switches::Marks;
use tidepool_txn::Increments;

use crate::connection::{Connection, Database, block_on};

/// Replaces each `{one|of|these}` with one of them, outermost first.
fn draw(pattern: &str, random: &mut Rng) -> String {
    let Some(start) = pattern.find('{') else { return pattern.to_owned() };
    let (mut depth, mut edges) = (0, vec![start]);
    for (at, letter) in pattern.char_indices().skip_while(|(at, _)| *at < start) {
        depth += i32::from(letter == '{') - i32::from(letter == '}');
        if depth == 0 || (depth == 1 && letter == '|') {
            edges.push(at);
        }
        if depth == 0 {
            break;
        }
    }
    let choice = random.usize(..edges.len() - 1);
    let (chosen, rest) =
        (&pattern[edges[choice] + 1..edges[choice + 1]], &pattern[edges[edges.len() - 1] + 1..]);
    format!("{}{}", &pattern[..start], draw(&format!("{chosen}{rest}"), random))
}

fn outcome(connection: &mut Connection, sql: &str) -> String {
    match block_on(connection.run(sql, &[])) {
        Ok(answer) => format!("{} {:?}", answer.count, answer.rows),
        Err(error) => error.state.to_string(),
    }
}

#[test]
fn escrow_admits_only_what_a_lock_would() {
    let (random, mut escrowed) = (&mut Rng::with_seed(1), 0);
    for _ in 0..150 {
        let of = draw(
            "{smallint|integer|bigint|numeric|numeric(5, 2)|numeric(4)|numeric(30, 14)}",
            random,
        );
        let check = draw(
            "{true|c >= 0|c > 0|0 <= c AND c < 900|c BETWEEN -1.5 AND 50|c - 5 >= 0|c <> 7|c >= d|d < 9 AND c <= 100}",
            random,
        );
        let databases = [Database::new(), Database::new()];
        let [mut locking, mut escrowing] = databases.each_ref().map(Database::connect);
        locking.increments = Increments::Locked;
        for connection in [&mut locking, &mut escrowing] {
            connection.rows(&format!("CREATE TABLE t (id int PRIMARY KEY, c {of}, d int, s text, b bool, CHECK ({check}))"));
            connection.rows("INSERT INTO t VALUES (1, 10, 5, 'open', true), (2, 20, 8, NULL, false), (3, NULL, 1, 'shut', NULL)");
        }
        for _ in 0..60 {
            let amount =
                "{1|1|3|5|10|990|0.5|2.25|0.001|32760|2147483640|9223372036854775800|NULL|1e30}";
            let sql = draw(
                &format!(
                    "UPDATE t SET c = {{c + {amount}|c - {amount}|{amount} + c|c + {amount} - {amount}|c - ({amount} + 1)}}\
                     {{||, d = d + 1|, d = d - 2}} WHERE id = {{1|1|1|2|2|3|4}}\
                     {{||| AND c {{>|>=|=|<|<=}} {{5|10|10.5|20}}| AND c - {amount} >= 0| AND {amount} <= c| AND d < 7\
                     | AND s = 'open'| AND s IS NULL| AND b| AND NOT b| AND s = NULL| AND id = 2}}"
                ),
                random,
            );
            let requests = databases[1].engine.requests();
            assert_eq!(
                outcome(&mut escrowing, &sql),
                outcome(&mut locking, &sql),
                "{of}, {check}: {sql}"
            );
            escrowed += usize::from(databases[1].engine.requests() == requests + 1);
            assert_eq!(escrowing.rows("TABLE t"), locking.rows("TABLE t"), "{of}, {check}: {sql}");
        }
    }
    assert!(escrowed > 500, "only {escrowed} updates were increments");
}

#[test]
fn other_spellings_of_an_increment_do_what_a_lock_would() {
    let (random, mut escrowed) = (&mut Rng::with_seed(3), BTreeMap::<_, u64>::new());
    let amount = "{1|1|1|3|5|10|990|0.5|2.25|32760|9223372036854775800|NULL}";
    let sum = format!(
        "{{t.c + {amount}|COALESCE(t.c, {{0|7|NULL}}) {{+|-}} {amount}|COALESCE(t.c + {amount}, 4)\
         |{{GREATEST|LEAST}}(t.c {{+|-}} {amount}, {{0|10|20.0|NULL}})\
         |CASE WHEN t.c IS {{|NOT}} NULL THEN {{1|t.c + 1}} ELSE t.c + {amount} END\
         |CASE WHEN {{now() IS NULL|now() IS NOT NULL|t.b|NOT t.b|t.c >= 10|t.c - 5 < 0|t.s = 'open'|t.d > 1 AND t.b}} \
           THEN {{t.c - {amount}|t.c|0|t.d + 1}} {{|WHEN t.d = 5 THEN t.c + 2}} {{ELSE t.c + {amount}|ELSE t.c|}} END}}"
    );
    let (others, id) = ("{||, d = t.d + 1|, s = 'set'|, b = NULL}", "{1|1|2|2|3|4|5}");
    let test = "{true|true|t.c >= 10|COALESCE(t.c, 0) < 15|t.s = 'open'|t.d = 5.0}";
    let returning = "RETURNING {id|id, code|1, id + 1|s|b, d|t.d::text|n|c|id / 0}";
    let row = format!("({id}, {{'a'|'b'|'c'|'d'|NULL}}, {amount}, 1)");
    let spellings = [
        format!("UPDATE t SET c = {sum}{others} WHERE id = {id} AND {test}"),
        format!(
            "UPDATE t SET c = t.c + 1{others} WHERE {{id = {id}|code = 'a'|code = 'b'}} AND {test} {returning}"
        ),
        format!(
            "INSERT INTO t (id, code, c, d) VALUES {row}{{||, {row}}} ON CONFLICT ({{id|id|code}}) DO UPDATE \
             SET c = {{{sum}|t.c + excluded.c|excluded.c + COALESCE(t.c, 0)}}{others} WHERE {test} {{||{returning}}}"
        ),
        format!(
            "UPDATE t SET c = t.c + {{1|(SELECT {{n|n / 0|NULL::int}} FROM u WHERE id = {{1|1|2|3}})}} \
             WHERE id = (SELECT {{n|n + 1}} FROM u WHERE id = {{1|1|1|2|3}} {{|AND n > 1}}) {{|{returning}}}"
        ),
    ];
    for round in 0..120 {
        let of = draw("{smallint|integer|bigint|numeric|numeric(5, 2)}", random);
        let check = draw("{true|c >= 0|COALESCE(c, 0) <= 100|c >= d}", random);
        let databases = [Database::new(), Database::new()];
        let [mut locking, mut escrowing] = databases.each_ref().map(Database::connect);
        locking.increments = Increments::Locked;
        escrowing.increments = [Increments::Committing, Increments::Deferred][round % 2];
        for connection in [&mut locking, &mut escrowing] {
            connection.rows(&format!(
                "CREATE TABLE t (id int PRIMARY KEY, code text UNIQUE, c {of}, d int, s text, b bool, n numeric DEFAULT 1.0, CHECK ({check}))"
            ));
            connection.rows("INSERT INTO t VALUES (1, 'a', 10, 5, 'open', true), (2, 'b', 20, 8, NULL, false), (3, 'c', NULL, 1, 'shut', NULL)");
            connection.rows("CREATE TABLE u (id int PRIMARY KEY, n int)");
            connection.rows("INSERT INTO u VALUES (1, 0), (2, 2)");
        }
        for _ in 0..60 {
            let spelling = random.usize(..spellings.len());
            let sql = draw(&spellings[spelling], random);
            let first = draw("UPDATE u SET n = {1|2|n + 0} WHERE id = 1", random);
            let is_open = spelling == 3 || random.bool();
            let [escrowed_outcome, locked_outcome] = [&mut escrowing, &mut locking].map(|it| {
                ["BEGIN", &first].iter().filter(|_| is_open).for_each(|sql| _ = it.rows(sql));
                let (marks, outcome) = (Marks::start(), outcome(it, &sql));
                *escrowed.entry(spelling).or_default() += marks.count("statement_increments");
                if is_open {
                    it.rows(if outcome.contains('[') { "COMMIT" } else { "ROLLBACK" });
                }
                (outcome, it.rows("TABLE t"))
            });
            assert_eq!(escrowed_outcome, locked_outcome, "{of}, {check}: {sql}");
        }
    }
    assert!(escrowed.values().all(|&count| count > 100), "too few were increments: {escrowed:?}");
}

#[test]
fn indexes_and_pushdown_change_no_answer() {
    let random = &mut Rng::with_seed(2);
    let mut connection = Database::new().connect();
    connection
        .rows("CREATE TABLE indexed (k int, n int, a int, b int, s text, PRIMARY KEY (k, n))");
    for index in [
        "(a, b DESC)",
        "(b NULLS FIRST)",
        "(s DESC NULLS LAST, a)",
        "((a + b))",
        "(n) WHERE a > 2",
        "(a) WHERE b <= 3 AND n <> 1",
    ] {
        connection.rows(&format!("CREATE INDEX ON indexed {index}"));
    }
    connection.rows("CREATE UNIQUE INDEX ON indexed (n, a, k)");
    connection.rows(
        "INSERT INTO indexed SELECT i / 40, i % 40, nullif(i * 7 % 6, 5), nullif(i * 11 % 7, 6), \
         (ARRAY['a', 'ab', 'abc', 'b', '', NULL])[1 + i * 5 % 7] FROM generate_series(0, 299) i",
    );
    let (column, number) = ("{k|n|a|b|(a + b)}", "{0|1|2|3|4|7|NULL}");
    let condition = format!(
        "{{{column} {{=|=|<|<=|>|>=|<>}} {number}|{column} IS {{NOT |}}NULL|{column} IN ({number}, {number}, 5)\
         |{column} BETWEEN {number} AND {number}|({{a|k}} = 1 OR {{a|k}} = {number})|(k, n) > ({number}, {number})|a > 2\
         |s {{=|>|<=|LIKE}} {{'a'|'ab'|'a%'|'_b'|''|'ab%'}}|{column} IN (SELECT generate_series({number}, 3))}}"
    );
    let key = format!("{{{column}|s}} {{||DESC}} {{|||NULLS FIRST|NULLS LAST}}");
    let filter = format!("WHERE {condition}{{| AND {condition}| AND {condition} AND {condition}}}");
    let query = format!(
        "{{SELECT * FROM t {{|{filter}|{filter}}} ORDER BY {{|{key}, |{key}, {key}, }}{{k, n|k DESC, n DESC}} {{|LIMIT 3|LIMIT 70 OFFSET 2}}\
         |SELECT {{min|max}}({column}), {{min|max}}(s) FROM t {{|{filter}}}\
         |SELECT {column}, count(*), sum(n * a) FILTER (WHERE {condition}), avg(b) FROM t {{|{filter}}} GROUP BY 1 ORDER BY 1\
         |SELECT x, count(*), sum(n) FROM generate_series(0, 4) x {{|LEFT}} JOIN t ON {column} = x AND {{n = 3|{condition}}} GROUP BY 1 ORDER BY 1\
         |SELECT x FROM generate_series(0, 9) x WHERE {{|NOT}} EXISTS (SELECT FROM t {filter} AND {column} = x) ORDER BY 1}}"
    );
    for round in 0..3000 {
        if round == 2000 {
            // The rest must also see writes that the owners of the pages know nothing of.
            connection.rows("BEGIN");
            connection.rows("UPDATE indexed SET a = b, b = a, n = n + 100 WHERE n % 9 = 0");
            connection.rows("DELETE FROM indexed WHERE k = 3 AND a = 1");
        }
        let sql = draw(&query, random);
        let [planned, plain] = ["NOT MATERIALIZED", "MATERIALIZED"]
            .map(|how| connection.rows(&format!("WITH t AS {how} (SELECT * FROM indexed) {sql}")));
        assert_eq!(planned, plain, "{sql}");
    }
}
