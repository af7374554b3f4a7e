//! Every kind of write, across every boundary of a backup, must come out the same in each copy.
//!
//! Each pair of small writes has a row of its own, once with a boundary between the two and once
//! without. Each large transaction has a table of its own, and is open across a boundary. At the last
//! one it never ends.

use std::collections::BTreeMap;

use rand::SeedableRng;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use tidepool_testbed::{Background, Client, Cluster, eventually, rows, succeed};

use crate::archives::{followed, now, stop};
use crate::backups::{restore, wait_for_the_archive};
use crate::start;
use crate::takeovers::standing_by;

/// Each boundary has 200 accounts of its own. They are in the base, so that the log only edits them.
const SCHEMA: &str = "
    CREATE TABLE accounts (id int PRIMARY KEY, day int, spent bigint, debt numeric, tag int, memo text);
    CREATE INDEX ON accounts (tag);
    INSERT INTO accounts SELECT id, 1, 100, -9e23, 0, '' FROM generate_series(200, 1399) id;
    CREATE TABLE receipts (id serial PRIMARY KEY, boundary int);
    CREATE TABLE diary (boundary int)";

/// Of the row `$id`, which may be there or not.
const SMALL: &[&str] = &[
    "INSERT INTO accounts VALUES ($id, 7, 7, 7, 7, 'new') ON CONFLICT (id) DO UPDATE SET day = 70",
    "UPDATE accounts SET tag = $id, memo = repeat('long', 3000) WHERE id = $id",
    "UPDATE accounts SET spent = spent + 25 WHERE id = $id",
    "UPDATE accounts SET day = day + 1, spent = 0 WHERE id = $id",
    "UPDATE accounts SET day = day - 1, spent = NULL, memo = 'set' WHERE id = $id",
    "UPDATE accounts SET debt = debt + 900000000000000000000000.25 WHERE id = $id",
    "DELETE FROM accounts WHERE id = $id",
    "DELETE FROM accounts WHERE id = $id; INSERT INTO accounts VALUES ($id, 9, 9, 9, 9, 'again')",
    "DELETE FROM accounts WHERE id = -$id; UPDATE accounts SET id = -id WHERE id = $id",
    "SET LOCAL tidepool.transaction_memory = 0; UPDATE accounts SET memo = 'x' WHERE id = -1;
     UPDATE accounts SET spent = 2 * spent, tag = 1 WHERE id BETWEEN $id AND $id; SELECT txid_current()",
];

const FILL: &str = "SELECT n, n % 7, repeat('x', 200) FROM generate_series(1001, 2500) n";

/// Before the boundary and after it, on the table `$t`. All of them spill, or load in bulk.
const LARGE: &[(&str, &str)] = &[
    ("UPDATE $t SET n = n + 1", "DELETE FROM $t WHERE id % 3 = 0; COMMIT"),
    ("UPDATE $t SET id = id + 5000", "ROLLBACK"),
    ("SAVEPOINT one; DELETE FROM $t", "ROLLBACK TO one; INSERT INTO $t $fill; COMMIT"),
    ("SELECT FROM $t FOR UPDATE", "COMMIT; UPDATE $t SET n = n + 1 WHERE id = 900"),
    ("TRUNCATE $t; INSERT INTO $t $fill", "UPDATE $t SET n = n + 1 WHERE id = 2400; COMMIT"),
    ("TRUNCATE $t; INSERT INTO $t $fill", "ROLLBACK"),
    (
        "CREATE TABLE $t_new (LIKE $t INCLUDING ALL); INSERT INTO $t_new $fill",
        "DROP TABLE $t; COMMIT",
    ),
    ("CREATE TABLE $t_new AS $fill", "ALTER TABLE $t_new ADD PRIMARY KEY (n); COMMIT"),
    ("UPDATE $t SET memo = 'indexed'; CREATE INDEX ON $t (memo, id)", "COMMIT"),
    (
        "ALTER TABLE $t ALTER n TYPE numeric USING n * 1.5",
        "COMMIT; UPDATE $t SET n = n + 1 WHERE id = 1",
    ),
    ("UPDATE $t SET n = -n", "DROP TABLE $t; COMMIT"),
    (
        "CREATE TEMP TABLE own (LIKE $t INCLUDING ALL); INSERT INTO own $fill; COMMIT;
         UPDATE own SET n = n + 1 WHERE id = 2000; BEGIN; UPDATE own SET n = -n",
        "COMMIT; UPDATE own SET n = n + 1 WHERE id = 2000; UPDATE own SET n = 2 * n;
         INSERT INTO $t TABLE own; DROP TABLE own",
    ),
    (
        "CREATE TABLE $t_all (LIKE $t) PARTITION BY RANGE (id);
         CREATE TABLE $t_high PARTITION OF $t_all DEFAULT; INSERT INTO $t_all $fill",
        "ALTER TABLE $t_all ATTACH PARTITION $t FOR VALUES FROM (0) TO (1001);
         UPDATE $t_all SET id = id + 3000 WHERE id % 2 = 0; COMMIT",
    ),
    (
        "CREATE MATERIALIZED VIEW $t_view AS TABLE $t",
        "UPDATE $t SET n = 0; REFRESH MATERIALIZED VIEW $t_view; COMMIT",
    ),
];

/// The rows of every table, in order, and the definitions of its indexes.
pub type Contents = BTreeMap<String, Vec<String>>;

pub fn contents(client: &mut Client) -> Result<Contents, tidepool_testbed::postgres::Error> {
    let mut texts =
        |sql: &str| client.query(sql, &[]).map(|all| all.iter().map(|it| it.get(0)).collect());
    let mut contents = Contents::new();
    let tables: Vec<String> =
        texts("SELECT relname::text FROM pg_class WHERE relkind IN ('r', 'm') AND oid >= 16384")?;
    for table in tables {
        contents
            .insert(table.clone(), texts(&format!("SELECT t::text FROM {table} t ORDER BY 1"))?);
    }
    contents.insert("indexes".into(), texts("SELECT indexdef FROM pg_indexes ORDER BY 1")?);
    Ok(contents)
}

#[track_caller]
pub fn assert_has(cluster: &Cluster, expected: &Contents, what: &str) {
    let found = contents(&mut cluster.connect(0)).unwrap();
    assert_eq!(Vec::from_iter(found.keys()), Vec::from_iter(expected.keys()), "{what}");
    for ((table, found), expected) in found.iter().zip(expected.values()) {
        let difference = found.iter().zip(expected).find(|(found, expected)| found != expected);
        assert_eq!((difference, found.len()), (None, expected.len()), "{table} of {what}");
    }
}

pub fn side_by_side<Job: Send, T: Send>(
    jobs: impl IntoIterator<Item = Job>,
    work: impl Fn(Job) -> T + Sync,
) -> Vec<T> {
    std::thread::scope(|scope| {
        let threads = Vec::from_iter(jobs.into_iter().map(|job| scope.spawn(|| work(job))));
        threads.into_iter().map(|thread| thread.join().unwrap()).collect()
    })
}

struct Writer<'a> {
    cluster: &'a Cluster,
    random: StdRng,
    boundary: usize,
    /// What is left to do after the boundary.
    small: Vec<Vec<String>>,
    large: Vec<(Client, String)>,
}

impl Writer<'_> {
    fn new(cluster: &Cluster, boundary: usize) -> Writer<'_> {
        let (random, (small, large)) = (StdRng::seed_from_u64(boundary as u64), Default::default());
        Writer { cluster, random, boundary, small, large }
    }

    fn finish(&mut self) {
        self.send_small();
        side_by_side(self.large.drain(..), |(mut client, sql)| drop(rows(&mut client, &sql)));
    }

    fn send_small(&mut self) {
        self.small.shuffle(&mut self.random);
        side_by_side(self.small.chunks(16), |some| {
            let mut clients = [0, 1].map(|node| self.cluster.connect(node));
            for (count, sql) in some.iter().flatten().enumerate() {
                rows(&mut clients[count % 2], sql);
            }
        });
        self.small.clear();
    }

    /// Writes up to the next boundary, and returns what has been committed there.
    fn advance(&mut self) -> Contents {
        self.finish();
        self.boundary += 1;
        let (boundary, admin) = (self.boundary, &mut self.cluster.connect(0));
        let (first_id, pairs) = (200 * boundary, SMALL.len() * SMALL.len());
        rows(admin, &format!("INSERT INTO diary VALUES ({boundary})"));
        let write =
            |kind: usize, row: usize| SMALL[kind].replace("$id", &(first_id + row).to_string());
        let first = |row| write(row % pairs / SMALL.len(), row);
        let second = |row| write(row % SMALL.len(), row);
        self.small.extend((0..pairs).map(|row| vec![first(row), second(row)]));
        self.small.extend((pairs..2 * pairs).map(|row| vec![first(row)]));
        self.send_small();
        self.small.extend((pairs..2 * pairs).map(|row| vec![second(row)]));

        let text = |sql: &str, kind| {
            sql.replace("$fill", FILL).replace("$t", &format!("t{boundary}_{kind}"))
        };
        let table =
            "CREATE TABLE $t (id int PRIMARY KEY, n int, memo text); CREATE INDEX ON $t (n);
                     INSERT INTO $t SELECT n, n, repeat('y', 50) FROM generate_series(1, 1000) n";
        let clients = side_by_side(0..LARGE.len(), |kind| {
            let mut client = self.cluster.connect(((boundary + kind) % 2) as u16);
            rows(&mut client, &text(table, kind));
            (kind, client)
        });
        let committed = contents(admin).unwrap();
        self.large = side_by_side(clients, |(kind, mut client)| {
            let (before, after) = LARGE[kind];
            rows(&mut client, "SET tidepool.transaction_memory = '32kB'");
            rows(&mut client, &text(&format!("BEGIN; {before}"), kind));
            (client, text(after, kind))
        });
        committed
    }
}

#[test]
fn a_restore_and_a_promoted_standby_have_every_row_of_their_source() {
    let (source, heir) = (start("--nodes 2"), start("--nodes 2"));
    let (archive, mut writer) = (source.scratch().join("archive"), Writer::new(&source, 0));
    let receipt = "INSERT INTO receipts (boundary) VALUES (0)";
    rows(&mut source.connect(1), &format!("{SCHEMA}; {receipt}"));
    let reaches = |expected: &Contents| {
        let reader = &mut heir.connect(1);
        let count = expected.len();
        eventually("the standby has come so far", || {
            contents(reader).is_ok_and(|it| it.len() == count)
        });
        assert_has(&heir, expected, "the standby");
    };

    // The start of the log, and then the reading of the rows, which is slow.
    writer.advance();
    let mut command = source.tidepool(&["backup", "--follow", "--mib-per-second", "1", "--to"]);
    let mut backup = Background::start(command.arg(&archive));
    let expected = writer.advance();
    backup.output_line();
    wait_for_the_archive(&archive);

    // The standby's first copy, and a moment to go back to.
    let standby = standing_by(&heir, &archive);
    let (moment, at_the_moment) = (now(), expected);
    reaches(&at_the_moment);

    // Both tools start again, and the backup takes a new base, which the last restore starts from.
    let expected = writer.advance();
    reaches(&expected);
    drop((backup, standby));
    let mut command = source.tidepool(&["backup", "--follow", "--every", "1s", "--to"]);
    let mut backup = Background::start(command.arg(&archive));
    (0..2).for_each(|_| drop(backup.output_line()));
    stop(backup);
    let (backup, _standby) = (followed(&source, &archive), standing_by(&heir, &archive));

    // The end, with every large transaction still open.
    let expected = writer.advance();
    stop(backup);
    drop(writer);
    succeed(heir.tidepool(&["promote", "--from"]).arg(&archive));
    let (latest, earlier) = (restore(&archive, &[]), restore(&archive, &["--at", &moment]));

    let go_on = |cluster: &Cluster, expected: &Contents, what: &str| {
        assert_has(cluster, expected, what);
        let mut writer = Writer::new(cluster, 5);
        writer.advance();
        writer.finish();
        let client = &mut cluster.connect(1);
        // The rows that the open transactions had locked are free.
        for table in
            expected.keys().filter(|it| it.starts_with('t') && it.matches('_').count() == 1)
        {
            rows(client, &format!("UPDATE {table} SET n = n + 1"));
        }
        rows(client, &format!("{receipt}; DELETE FROM receipts"));
        succeed(&mut cluster.tidepool(&["check"]));
        contents(client).unwrap()
    };
    let clusters = [
        (&source, &expected, "the source"),
        (&latest, &expected, "the restore"),
        (&heir, &expected, "the promoted standby"),
        (&earlier, &at_the_moment, "the restore to a moment"),
    ];
    let afterwards =
        side_by_side(clusters, |(cluster, expected, what)| go_on(cluster, expected, what));
    for (copy, _, what) in &clusters[1..3] {
        assert_has(copy, &afterwards[0], what);
    }
}
