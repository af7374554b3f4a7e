//! While the stores give no pages, a statement waits out the bound once, whoever does its work.

use std::time::{Duration, Instant};

use tidepool_testbed::{Relay, eventually};

use crate::control::behind_relays;
use crate::greedy_clients::raw;
use crate::start;

const TWO_BOUNDS: Duration = Duration::from_secs(60);

#[test]
fn neither_workers_nor_samples_make_a_statement_wait_twice() {
    let cluster = start("--nodes 1 --threads 2");
    let fill =
        "CREATE TABLE t AS SELECT id, md5(id::text) AS note FROM generate_series(1, 20000) id";
    raw(&cluster, 0).query(fill).lines();
    eventually("no replay will load them", || {
        cluster.metric("tidepool_untrimmed_log_bytes") == 0.0
    });
    let (relays, _running) = behind_relays(&cluster, "node0");
    let statements = [
        "SELECT count(*) FROM t WHERE md5(note) > ''",
        "UPDATE t SET note = ''",
        "SELECT count(*) FROM pg_stats",
    ];
    let mut clients = statements.map(|_| raw(&cluster, 0));
    for client in &mut clients {
        client.query("SET debug_parallel_query = on; SELECT count(*) FROM pg_class").lines();
    }
    relays.iter().for_each(Relay::cut_pages);
    let began = Instant::now();
    for (client, statement) in clients.iter_mut().zip(statements) {
        client.query(statement).send();
    }
    for (client, statement) in clients.iter_mut().zip(statements) {
        assert!(!client.is_silent_for(TWO_BOUNDS) && began.elapsed() < TWO_BOUNDS, "{statement}");
        assert_eq!(client.lines(), ["ERROR 57P03"], "{statement}");
    }
}
