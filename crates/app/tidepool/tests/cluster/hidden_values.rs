//! Nothing that is computed from a withheld column or a hidden row reaches the role.

use std::io::Write;

use tidepool_testbed::{Client, Cluster, rows, sqlstate};

use crate::start;

fn as_clerk(setup: &str) -> (Cluster, Client) {
    let cluster = start("--nodes 1 --threads 1");
    let mut client = cluster.connect(0);
    for sql in ["CREATE ROLE clerk", setup, "ANALYZE", "SET ROLE clerk"] {
        rows(&mut client, sql);
    }
    (cluster, client)
}

#[test]
fn tableoid_and_the_where_of_copy_take_select() {
    let (_cluster, clerk) = &mut as_clerk(
        "CREATE TABLE clients (id int, risk text DEFAULT 'high') PARTITION BY LIST (risk);
         CREATE TABLE risky PARTITION OF clients DEFAULT; INSERT INTO clients VALUES (1);
         CREATE VIEW places AS SELECT tableoid::regclass AS place FROM clients; GRANT SELECT ON places TO clerk;
         CREATE VIEW ids AS SELECT id FROM clients; GRANT ALL ON ids TO clerk;
         GRANT SELECT (id), INSERT (id), UPDATE (id), DELETE ON clients TO clerk",
    );
    for sql in [
        "SELECT tableoid FROM clients",
        "SELECT id FROM clients c ORDER BY (SELECT c.tableoid)",
        "INSERT INTO clients (id) VALUES (2) RETURNING tableoid",
        "UPDATE clients SET id = 1 RETURNING old.tableoid",
        "UPDATE clients SET id = 1 RETURNING new.tableoid",
        "DELETE FROM clients WHERE tableoid = 0",
    ] {
        assert_eq!(sqlstate(clerk, sql), "42501", "{sql}");
    }
    for column in ["old.tableoid", "new.tableoid", "tableoid"] {
        assert_eq!(sqlstate(clerk, &format!("UPDATE ids SET id = 1 RETURNING {column}")), "42703");
    }
    assert_eq!(rows(clerk, "TABLE places"), ["risky"]);
    let copy = |condition: &str| format!("COPY clients (id) FROM STDIN WHERE {condition}");
    let mut writer = clerk.copy_in(&copy("id = 3")).unwrap();
    writer.write_all(b"3\n4\n").unwrap();
    assert_eq!(writer.finish().unwrap(), 1);
    assert_eq!(sqlstate(clerk, &copy("risk = 'high'")), "42501");
    assert_eq!(sqlstate(clerk, &copy("clients::text LIKE '%high%'")), "42501");
}

#[test]
fn statistics_count_no_rows_that_a_parents_policy_or_a_view_hides() {
    let (_cluster, clerk) = &mut as_clerk(
        "CREATE TABLE guarded (id int PRIMARY KEY, is_private bool) PARTITION BY HASH (id);
         CREATE TABLE middle PARTITION OF guarded FOR VALUES WITH (MODULUS 1, REMAINDER 0) PARTITION BY LIST (id);
         CREATE TABLE leaf PARTITION OF middle DEFAULT;
         INSERT INTO guarded SELECT n, n > 5 FROM generate_series(1, 300) n;
         CREATE TABLE viewed (LIKE guarded INCLUDING ALL); CREATE TABLE open (LIKE guarded INCLUDING ALL);
         INSERT INTO viewed TABLE guarded; INSERT INTO open TABLE guarded;
         ALTER TABLE guarded ENABLE ROW LEVEL SECURITY; CREATE POLICY retail ON guarded USING (NOT is_private);
         CREATE VIEW retail WITH (security_barrier) AS SELECT * FROM viewed WHERE NOT is_private;
         GRANT SELECT ON guarded, retail, open TO clerk",
    );
    for name in ["guarded", "retail", "open"] {
        rows(
            clerk,
            &format!("SELECT * FROM {name} WHERE id BETWEEN 1 AND 20; SELECT * FROM {name}"),
        );
    }
    let counted = "SELECT relname FROM pg_stat_user_tables WHERE seq_tup_read + idx_tup_fetch > 0
        UNION SELECT relname FROM pg_stat_user_indexes WHERE idx_tup_read > 0 ORDER BY 1";
    assert_eq!(rows(clerk, counted), ["open"]);
    rows(clerk, "RESET ROLE");
    assert_eq!(rows(clerk, counted), ["open", "viewed"]);
}

#[test]
fn explain_shows_the_same_whether_or_not_hidden_rows_meet_a_condition() {
    let (_cluster, clerk) = &mut as_clerk(
        "CREATE TABLE clients (id int PRIMARY KEY, is_private bool, balance numeric);
         INSERT INTO clients SELECT n, n % 10 = 0, CASE n % 10 WHEN 0 THEN 5000 ELSE n END FROM generate_series(1, 300) n;
         CREATE INDEX ON clients (balance); ALTER TABLE clients ENABLE ROW LEVEL SECURITY;
         CREATE POLICY retail ON clients USING (NOT is_private);
         CREATE VIEW by_with WITH (security_barrier) AS
             WITH everyone AS (TABLE clients) SELECT * FROM everyone WHERE NOT is_private;
         CREATE TABLE listed AS SELECT id FROM clients WHERE NOT is_private;
         CREATE VIEW by_join WITH (security_barrier) AS SELECT * FROM clients JOIN listed USING (id);
         GRANT SELECT ON clients, by_with, by_join TO clerk;
         CREATE FUNCTION richer(numeric) RETURNS int8 LANGUAGE plpgsql
             AS 'BEGIN RETURN (SELECT count(*) FROM clients WHERE balance BETWEEN $1 AND 9999); END'",
    );
    for query in [
        "SELECT * FROM clients WHERE balance BETWEEN ? AND 9999",
        "SELECT * FROM by_with WHERE balance BETWEEN ? AND 9999",
        "SELECT * FROM by_join WHERE balance BETWEEN ? AND 9999",
        "SELECT richer(?)",
    ] {
        for options in ["COSTS", "ANALYZE, TIMING off"] {
            let [below, above] = ["4999", "5001"].map(|bound| {
                let sql = format!("EXPLAIN ({options}) {}", query.replace('?', bound));
                let lines = rows(clerk, &sql).into_iter().filter(|it| !it.contains("Time"));
                Vec::from_iter(lines.map(|it| it.replace(bound, "?")))
            });
            assert_eq!(below, above, "{query}");
        }
    }
    let shown = rows(clerk, "EXPLAIN (ANALYZE, COSTS off) TABLE by_join");
    assert!(shown[0].contains("rows=270"), "{shown:?}");
}
