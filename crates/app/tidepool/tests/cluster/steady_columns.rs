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
