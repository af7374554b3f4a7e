//! Tables whose rows come and go. What a scan costs must not depend on those that have gone.

use tidepool_testbed::postgres::Client;
use tidepool_testbed::{Cluster, eventually, rows, succeed};

use crate::start;

/// The keys are long, so that inner pages are emptied too.
const TABLES: &str = "
    CREATE TABLE jobs (id text PRIMARY KEY, n int);
    CREATE TABLE outbox (id int PRIMARY KEY, label text, state text);
    CREATE INDEX ON outbox (label) WHERE state = 'new'";
const SCANS: [&str; 5] = [
    "SELECT n FROM jobs ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED",
    "SELECT n FROM jobs ORDER BY id DESC LIMIT 5",
    "SELECT count(*) FROM jobs",
    "SELECT id FROM outbox WHERE state = 'new' ORDER BY label LIMIT 5",
    "SELECT id FROM outbox WHERE state = 'new' ORDER BY label DESC LIMIT 5",
];
const JOBS: u32 = 12_000;
const FEW_PAGES: u64 = 12;

fn pages_visited(client: &mut Client, scan: &str) -> u64 {
    let plan = rows(client, &format!("EXPLAIN ANALYZE {scan}"));
    let count = |label: &str| {
        let count = plan.iter().find_map(|line| line.trim().strip_prefix(label));
        count.and_then(|count| count.parse::<u64>().ok()).unwrap_or_else(|| panic!("{plan:?}"))
    };
    count("Local Hits: ") + count("Remote Operations: ")
}

fn add_jobs(client: &mut Client, first: u32, last: u32) {
    let jobs = format!("lpad(n::text, 300, '0'), n FROM generate_series({first}, {last}) n");
    client.batch_execute(&format!("INSERT INTO jobs SELECT {jobs}")).unwrap();
}

fn await_short_scans(cluster: &Cluster) {
    for mut client in [0, 1, 2].map(|node| cluster.connect(node)) {
        for scan in SCANS {
            // A node with old routes may have a short scan before it has shed them all.
            eventually(scan, || (0..20).all(|_| pages_visited(&mut client, scan) <= FEW_PAGES));
            println!("{} pages: {scan}", pages_visited(&mut client, scan));
        }
    }
}

#[test]
fn scans_do_not_visit_the_pages_of_jobs_that_are_done() {
    let cluster = start("");
    let mut clients = [0, 1, 2].map(|node| cluster.connect(node));
    clients[0].batch_execute(TABLES).unwrap();
    add_jobs(&mut clients[0], 1, JOBS);
    clients[0].batch_execute("INSERT INTO outbox SELECT n, id, 'new' FROM jobs").unwrap();

    // A snapshot that sees the jobs keeps their pages.
    let mut auditor = cluster.connect(1);
    let all = "SELECT count(*), sum(n) FROM jobs";
    auditor.batch_execute("BEGIN ISOLATION LEVEL REPEATABLE READ").unwrap();
    let before = rows(&mut auditor, all);
    let take = "DELETE FROM jobs WHERE id IN
                (SELECT id FROM jobs ORDER BY id LIMIT 1333 FOR UPDATE SKIP LOCKED)";
    for turn in 0..9 {
        assert_eq!(clients[turn % 3].execute(take, &[]).unwrap(), 1333);
    }
    clients[2].batch_execute("UPDATE outbox SET state = 'sent' WHERE id <= 11997").unwrap();
    for scan in SCANS {
        let pages = pages_visited(&mut clients[0], scan);
        println!("{pages} pages before: {scan}");
        assert!(pages > 30 * FEW_PAGES, "{pages} pages: {scan}");
    }
    assert_eq!(rows(&mut auditor, all), before);
    auditor.batch_execute("COMMIT").unwrap();

    await_short_scans(&cluster);
    succeed(&mut cluster.tidepool(&["check"]));

    // The keys of retired pages can be used again, and all of it outlasts a power cut.
    add_jobs(&mut clients[1], 5001, 6000);
    cluster.kill_all();
    cluster.up();
    let mut client = cluster.connect(2);
    assert_eq!(rows(&mut client, all), ["1003|5536497"]);
    assert_eq!(client.execute("DELETE FROM jobs WHERE n <= 6000", &[]).unwrap(), 1000);
    await_short_scans(&cluster);
    assert_eq!(rows(&mut client, SCANS[1]), ["12000", "11999", "11998"]);
    succeed(&mut cluster.tidepool(&["check"]));
}
