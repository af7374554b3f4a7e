//! Every form of write gives the same rows with workers as without, whether or not its plan can be handed to them.

use tidepool_testbed::rows;

use crate::start;

const SCHEMA: &str = "
    CREATE TABLE accounts (id int PRIMARY KEY, balance int, postings bigint, turnover bigint);
    INSERT INTO accounts SELECT id, id, 0, 0 FROM generate_series(1, 600) id;
    CREATE TABLE keyless AS TABLE accounts;
    CREATE TABLE parted (LIKE accounts INCLUDING ALL) PARTITION BY RANGE (id);
    CREATE TABLE low PARTITION OF parted FOR VALUES FROM (0) TO (400);
    CREATE TABLE high PARTITION OF parted DEFAULT;
    INSERT INTO parted TABLE accounts;
    CREATE VIEW shown AS SELECT * FROM accounts WHERE balance > 0;
    CREATE TABLE postings AS SELECT id AS account, id + leg AS amount FROM accounts, generate_series(1, 2) leg;
    CREATE INDEX ON postings (account)";
const TOTALS: &str =
    "(postings, turnover) = (SELECT count(*), sum(amount) FROM postings WHERE account = t.id)";

#[test]
fn a_write_of_any_shape_is_the_same_with_workers() {
    let cluster = start("--nodes 2 --threads 1");
    let client = &mut cluster.connect(0);
    rows(client, SCHEMA);
    let merge = "MERGE INTO accounts t USING generate_series(1, 700) s ON s = t.id";
    let upsert = "INSERT INTO accounts AS t SELECT generate_series(1, 700) ON CONFLICT (id)";
    let join = "generate_series(1, 500) s WHERE s + 0 = t.id + 0";
    // Each with its table, and whether workers take it.
    let cases = [
        ("accounts", format!("UPDATE accounts t SET {TOTALS} RETURNING id"), false),
        ("accounts", format!("UPDATE accounts t SET {TOTALS}"), false),
        ("accounts", format!("UPDATE accounts t SET balance = -s, {TOTALS} FROM {join}"), false),
        ("accounts", format!("UPDATE shown t SET {TOTALS} WHERE id + 0 > 0"), false),
        ("keyless", format!("UPDATE keyless t SET {TOTALS}"), false),
        ("parted", format!("UPDATE parted t SET {TOTALS} RETURNING old.*"), false),
        (
            "accounts",
            format!("{merge} WHEN MATCHED THEN UPDATE SET {TOTALS} RETURNING s, t.*"),
            true,
        ),
        ("accounts", format!("{upsert} DO UPDATE SET {TOTALS} RETURNING old.balance, *"), true),
        ("accounts", format!("UPDATE shown t SET (balance, postings) = (s, 1) FROM {join}"), true),
        ("parted", format!("UPDATE parted t SET id = -s FROM {join} RETURNING s"), true),
        ("parted", format!("DELETE FROM parted t USING {join} RETURNING s, balance"), true),
        ("keyless", "INSERT INTO keyless TABLE accounts RETURNING *".into(), true),
    ];
    for (table, statement, is_delegated) in cases {
        let settings =
            ["max_parallel_workers = 0", "debug_parallel_query = off", "debug_parallel_query = on"];
        let [serial, usual, forced] = settings.map(|setting| {
            let all = format!("SELECT * FROM {table} ORDER BY id");
            rows(client, &format!("BEGIN; SET LOCAL {setting}; {statement}; {all}; ROLLBACK"))
        });
        assert!(usual == serial && forced == serial, "{statement}");
        let explain =
            format!("BEGIN; SET LOCAL {}; EXPLAIN ANALYZE {statement}; ROLLBACK", settings[2]);
        let plan = rows(client, &explain).join("\n");
        assert_eq!(plan.contains("Writers Launched"), is_delegated, "{statement}\n{plan}");
    }
}
