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
    "SELECT n FROM jobs WHERE n > 0 ORDER BY id LIMIT 1 FOR SHARE SKIP LOCKED",
    "SELECT n FROM jobs ORDER BY id DESC LIMIT 5",
    "SELECT count(*) FROM jobs",
    "SELECT id FROM outbox WHERE state = 'new' ORDER BY label LIMIT 5",
    "SELECT id FROM outbox WHERE state = 'new' ORDER BY label DESC LIMIT 5",
];
const JOBS: u32 = 12_000;
const FEW_PAGES: u64 = 12;

pub fn pages_visited(client: &mut Client, scan: &str) -> u64 {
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

/// The owners choose the rows of the first two. The third has a condition that they don't know.
const HEADS: [&str; 3] =
    ["ORDER BY id", "WHERE state = 'new' ORDER BY rank", "WHERE id % 1 = 0 ORDER BY id"];
const QUEUE: &str = "
    CREATE TABLE queue (id int PRIMARY KEY, rank int, state text, pad text);
    CREATE INDEX ON queue (rank) WHERE state = 'new'";

fn enqueue(first: i32, last: i32) -> String {
    let ids = format!("generate_series({first}, {last}) n");
    format!("INSERT INTO queue SELECT n, n, 'new', repeat('.', 200) FROM {ids}")
}

fn dequeue(head: &str, count: u32) -> String {
    format!(
        "WITH head AS (SELECT id FROM queue {head} LIMIT {count} FOR UPDATE SKIP LOCKED)
         DELETE FROM queue WHERE id = ANY (ARRAY(SELECT id FROM head)) RETURNING id"
    )
}

#[test]
fn workers_take_each_job_once_and_none_finds_a_long_queue_empty() {
    let cluster = start("");
    let mut client = cluster.connect(0);
    client.batch_execute(QUEUE).unwrap();
    for head in HEADS {
        client.batch_execute(&enqueue(1, 1200)).unwrap();
        let mut taken: Vec<u32> = std::thread::scope(|scope| {
            let workers = [0, 1, 2, 0, 1, 2, 0, 1, 2, 0].map(|node| {
                let mut client = cluster.connect(node);
                let batches =
                    (0..60).map(move |turn| rows(&mut client, &dequeue(head, 1 + turn % 3)));
                scope.spawn(|| batches.flatten().collect::<Vec<_>>())
            });
            let taken = workers.into_iter().flat_map(|worker| worker.join().unwrap());
            taken.map(|id| id.parse().unwrap()).collect()
        });
        taken.sort_unstable();
        assert!(taken.into_iter().eq(1..=1200), "{head}");
    }
}

#[test]
fn a_job_that_is_put_behind_the_head_is_the_next_to_be_taken() {
    let cluster = start("");
    let mut clients = [0, 1, 2].map(|node| cluster.connect(node));
    clients[0].batch_execute(QUEUE).unwrap();
    clients[0].batch_execute(&enqueue(1, 3000)).unwrap();
    assert_eq!(rows(&mut clients[0], &dequeue(HEADS[0], 2000)).len(), 2000);
    for turn in 0..90 {
        let (head, late) = (HEADS[turn / 30], 1 + turn as i32 * 21);
        assert_eq!(rows(&mut clients[turn % 3], &dequeue(head, 1)), [(2001 + turn).to_string()]);
        clients[(turn + 1) % 3].batch_execute(&enqueue(late, late)).unwrap();
        assert_eq!(rows(&mut clients[turn % 3], &dequeue(head, 1)), [late.to_string()]);
    }
}

#[test]
fn a_lone_worker_gets_both_jobs_of_a_commit_or_neither() {
    let cluster = start("--nodes 2 --threads 1");
    let (mut worker, mut clerk) = (cluster.connect(0), cluster.connect(1));
    rows(&mut worker, &format!("{QUEUE}; {}", enqueue(2, 999)));
    // The rows between the two jobs are another's, and take the worker many steps to pass.
    let mut holder = cluster.connect(1);
    rows(&mut holder, "BEGIN; SELECT FROM queue FOR UPDATE");
    let commit = format!("{}; {}", enqueue(1, 1), enqueue(1000, 1000));
    for head in HEADS.into_iter().chain(["WHERE rank % 999 = 1 ORDER BY id"]) {
        let mut taken = 0;
        std::thread::scope(|scope| {
            let clerk = scope.spawn(|| {
                for _ in 0..60 {
                    rows(&mut clerk, &commit);
                    while rows(&mut clerk, "SELECT FROM queue WHERE id IN (1, 1000)").len() == 2 {}
                }
            });
            while !clerk.is_finished() {
                let mut jobs = rows(&mut worker, &dequeue(head, 2));
                jobs.sort();
                taken += jobs.len();
                if !jobs.is_empty() && jobs != ["1", "1000"] {
                    rows(&mut worker, "DELETE FROM queue WHERE id IN (1, 1000)");
                }
            }
        });
        assert_eq!(taken, 120, "{head}");
    }
}

#[test]
fn a_claim_goes_by_its_snapshot_and_checks_a_newer_version_again() {
    let cluster = start("--nodes 2 --threads 1");
    let (mut worker, mut clerk) = (cluster.connect(0), cluster.connect(1));
    rows(
        &mut clerk,
        &format!("{QUEUE}; {}; UPDATE queue SET state = 'old' WHERE id = 599", enqueue(1, 600)),
    );
    rows(
        &mut clerk,
        "CREATE TABLE held AS SELECT id FROM generate_series(1, 9000) id WHERE id NOT IN (599, 600)",
    );
    // Job 599 is new only while it is held. Job 600 comes and goes.
    let changes = [
        "INSERT INTO held VALUES (599); UPDATE queue SET state = CASE id WHEN 599 THEN 'new' ELSE 'old' END WHERE id >= 599",
        "DELETE FROM held WHERE id = 599; UPDATE queue SET state = CASE id WHEN 599 THEN 'old' ELSE 'new' END WHERE id >= 599",
    ];
    for key in ["id", "rank"] {
        let claim = format!(
            "SELECT id, state FROM queue WHERE state = 'new' AND id NOT IN (TABLE held) ORDER BY {key} LIMIT 2 FOR UPDATE SKIP LOCKED"
        );
        std::thread::scope(|scope| {
            let claiming = scope.spawn(|| {
                for _ in 0..60 {
                    let claimed = rows(&mut worker, &claim);
                    assert!(claimed.is_empty() || claimed == ["600|new"], "{key}: {claimed:?}");
                }
            });
            while !claiming.is_finished() {
                changes.iter().for_each(|sql| drop(rows(&mut clerk, sql)));
            }
        });
        assert_eq!(rows(&mut worker, &claim), ["600|new"]);
    }
}

#[test]
fn a_claim_does_not_follow_a_unique_key_to_a_row_that_got_it_later() {
    let cluster = start("--nodes 2 --threads 1");
    let (mut worker, mut clerk) = (cluster.connect(0), cluster.connect(1));
    rows(
        &mut clerk,
        "CREATE TABLE payouts (id int PRIMARY KEY, account int, is_ready bool); CREATE UNIQUE INDEX ON payouts (account) WHERE is_ready;
         INSERT INTO payouts SELECT id, 0, id = 1 FROM generate_series(1, 3000) id;
         CREATE TABLE held AS SELECT generate_series(1, 9000) id; ANALYZE",
    );
    // Payout 2 is ready only while its account is held.
    let pass = |from: u32, to: u32| {
        format!(
            "UPDATE payouts SET is_ready = false WHERE id = {from}; UPDATE payouts SET is_ready = true WHERE id = {to}"
        )
    };
    let changes = [
        pass(1, 2) + "; INSERT INTO held VALUES (0)",
        pass(2, 1) + "; DELETE FROM held WHERE id = 0",
    ];
    let claim = "SELECT id FROM payouts WHERE is_ready AND account NOT IN (TABLE held) ORDER BY account LIMIT 1 FOR UPDATE SKIP LOCKED";
    std::thread::scope(|scope| {
        let claiming =
            scope.spawn(|| (0..100).for_each(|_| assert_ne!(rows(&mut worker, claim), ["2"])));
        while !claiming.is_finished() {
            changes.iter().for_each(|sql| drop(rows(&mut clerk, sql)));
        }
    });
    assert_eq!(rows(&mut worker, claim), ["1"]);
}
