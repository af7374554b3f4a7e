//! The views of the whole cluster.

use std::thread;

use tidepool_testbed::postgres::NoTls;
use tidepool_testbed::{eventually, rows};

use crate::start;

#[test]
fn a_lock_wait_is_shown_with_its_blocker_on_another_node() {
    let cluster = start("");
    let [mut holder, mut waiter, mut watcher] = [0, 1, 2].map(|node| cluster.connect(node));
    let create = "CREATE TABLE cells (id int PRIMARY KEY, n int); INSERT INTO cells VALUES (1, 0)";
    holder.batch_execute(create).unwrap();
    holder.batch_execute("SET application_name = teller; BEGIN").unwrap();
    holder.batch_execute("UPDATE cells SET n = 1 WHERE id = 1").unwrap();
    let waiting = thread::spawn(move || waiter.execute("DELETE FROM cells WHERE id = $1", &[&1]));

    let waits = "SELECT node, query, waited_ms > 0, blocker_node, blocker_query, blocker_state
                 FROM tidepool_lock_waits";
    eventually("the wait is shown", || !rows(&mut watcher, waits).is_empty());
    assert_eq!(
        rows(&mut watcher, waits),
        ["node1|DELETE FROM cells WHERE id = $1|t|\
          node0|UPDATE cells SET n = 1 WHERE id = 1|idle in transaction"]
    );
    let activity = "SELECT node, application, state, waits_for FROM tidepool_activity ORDER BY 1";
    assert_eq!(
        rows(&mut watcher, activity),
        ["node0|teller|idle in transaction|", "node1||active|lock", "node2||active|"]
    );
    let all = "SELECT usename, pid = pg_backend_pid() FROM pg_stat_activity ORDER BY 2";
    assert_eq!(rows(&mut watcher, all), ["tidepool|f", "tidepool|f", "tidepool|t"]);
    holder.batch_execute("COMMIT").unwrap();
    assert_eq!(waiting.join().unwrap().unwrap(), 1);
}

#[test]
fn hot_pages_and_queries_show_no_data_to_those_who_may_not_read_it() {
    let cluster = start("--nodes 2");
    let mut owner = cluster.connect(0);
    owner
        .batch_execute(
            "CREATE ROLE guest LOGIN PASSWORD 'guest';
             CREATE TABLE cells (id int PRIMARY KEY, n int);
             INSERT INTO cells SELECT id, 0 FROM generate_series(1, 5000) id",
        )
        .unwrap();
    let mut guest = cluster.config(1).user("guest").password("guest").connect(NoTls).unwrap();
    let hottest = "SELECT first_key IS NOT NULL FROM tidepool_hot_pages
                   WHERE table_name = 'cells' AND writes_per_second > 10 LIMIT 1";
    eventually("both see the page", || {
        for _ in 0..50 {
            owner.batch_execute("UPDATE cells SET n = n + 1 WHERE id = 2500").unwrap();
        }
        let (of_owner, of_guest) = (rows(&mut owner, hottest), rows(&mut guest, hottest));
        assert_ne!(of_guest, ["t"]);
        of_owner == ["t"] && of_guest == ["f"]
    });
    let others = "SELECT query FROM tidepool_activity WHERE user_name = 'tidepool'";
    assert_eq!(rows(&mut guest, others), ["<insufficient privilege>"]);

    cluster.kill("store2");
    let states = "SELECT store, split_part(state, ':', 1) FROM tidepool_stores";
    assert_eq!(rows(&mut guest, states), ["0|serving", "1|serving", "2|unreachable"]);
}
