//! An increment whose condition reads another column goes by an earlier sight of it, but never by an outdated one.

use tidepool_testbed::rows;

use crate::start;

#[test]
fn a_column_that_was_seen_before_is_judged_anew() {
    let cluster = start("--nodes 2 --threads 1");
    let (teller, manager) = (&mut cluster.connect(0), &mut cluster.connect(1));
    let schema = "CREATE TABLE tills (id int PRIMARY KEY, n int, state text); INSERT INTO tills VALUES (1, 0)";
    manager.batch_execute(schema).unwrap();
    let pay = "UPDATE tills SET n = n + 1 WHERE id = 1 AND state <> 'shut' RETURNING state";
    // Under these, every row counts as one that others want too.
    for increments in ["lazy", "deferred"] {
        teller.batch_execute(&format!("SET tidepool.increments = {increments}")).unwrap();
        for state in ["open", "open", "watched", "shut", "shut", "open"] {
            manager.batch_execute(&format!("UPDATE tills SET state = '{state}'")).unwrap();
            assert_eq!(rows(teller, pay), Vec::from_iter((state != "shut").then_some(state)));
        }
    }
    assert_eq!(rows(manager, "SELECT n FROM tills"), ["8"]);
}

#[test]
fn no_condition_is_tried_on_a_hidden_row() {
    let cluster = start("--nodes 1 --threads 1");
    let client = &mut cluster.connect(0);
    let schema = "CREATE TABLE tills (id int PRIMARY KEY, n int, tenant text, pin text);
        INSERT INTO tills VALUES (1, 0, 'me', '0000'), (2, 0, 'you', '4711');
        CREATE VIEW mine WITH (security_barrier) AS SELECT * FROM tills WHERE tenant = 'me';
        ALTER TABLE tills ENABLE ROW LEVEL SECURITY; CREATE POLICY own ON tills USING (tenant = 'me');
        CREATE ROLE me; GRANT ALL ON tills, mine TO me; SET ROLE me; SET tidepool.increments = lazy";
    client.batch_execute(schema).unwrap();
    let scans = "SELECT idx_scan FROM pg_stat_user_tables WHERE relname = 'tills'";
    for probe in [
        "UPDATE tills SET n = n + 1 WHERE id = 2 AND pin LIKE '#%'",
        "UPDATE mine SET n = n + 1 WHERE id = 2 AND pin LIKE '#%'",
        "UPDATE tills SET n = n + 1 WHERE id = 2 RETURNING 1 / (left(pin, 1)::int - #)",
        "WITH paid AS (UPDATE tills SET n = n + 1 WHERE id = 2 RETURNING 1 / (left(pin, 1)::int - #)) SELECT * FROM paid",
    ] {
        let [wrong, right] = ["3", "4"].map(|guess| {
            let before: u64 = rows(client, scans)[0].parse().unwrap();
            assert!(rows(client, &probe.replace('#', guess)).is_empty());
            rows(client, scans)[0].parse::<u64>().unwrap() - before
        });
        assert_eq!(wrong, right, "{probe}");
    }
}
