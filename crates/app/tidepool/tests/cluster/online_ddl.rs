//! Each kind of DDL that lets writers go on, raced against writers of each kind on several nodes.

use std::io::Write;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use tidepool_testbed::postgres::Error;
use tidepool_testbed::{Client, Cluster, eventually, rows, succeed};

use crate::start;

const LEDGER: &str = "
    CREATE TABLE accounts (id int PRIMARY KEY, balance int); INSERT INTO accounts SELECT generate_series(1, 50), 0;
    CREATE TABLE postings (id bigint, month int, account int, code bigint, note varchar(20), PRIMARY KEY (id, month))
        PARTITION BY LIST (month);
    CREATE TABLE past PARTITION OF postings FOR VALUES IN (1); CREATE TABLE present PARTITION OF postings FOR VALUES IN (2);
    CREATE TABLE rest PARTITION OF postings DEFAULT;
    INSERT INTO postings SELECT n, 1 + n % 2, 1 + n % 50, -n FROM generate_series(1, 3000) n;
    CREATE FUNCTION twice(bigint) RETURNS bigint IMMUTABLE LANGUAGE sql AS 'SELECT 2 * $1';
    CREATE FUNCTION pass() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN new; END'";

/// It ends where it began.
const MIGRATIONS: &[&str] = &[
    "CREATE UNIQUE INDEX CONCURRENTLY by_code ON present (code)",
    "CREATE INDEX CONCURRENTLY by_function ON present (twice(code)) WHERE account > 9",
    "CREATE INDEX CONCURRENTLY by_terms ON present USING gin ((ARRAY[code, account]))",
    "CREATE INDEX by_account ON ONLY postings (account, code)",
    "CREATE INDEX CONCURRENTLY present_by_account ON present (account, code)",
    "ALTER INDEX by_account ATTACH PARTITION present_by_account",
    "REINDEX TABLE CONCURRENTLY postings",
    "DROP INDEX CONCURRENTLY by_terms",
    "CREATE UNIQUE INDEX by_twice ON present (twice(code))",
    "DROP INDEX CONCURRENTLY by_function",
    "ALTER TABLE present ADD CONSTRAINT known FOREIGN KEY (account) REFERENCES accounts NOT VALID",
    "ALTER TABLE present VALIDATE CONSTRAINT known",
    "ALTER TABLE postings ADD CONSTRAINT coded CHECK (code IS NOT NULL) NOT VALID",
    "ALTER TABLE postings VALIDATE CONSTRAINT coded",
    "ALTER TABLE postings ALTER code SET NOT NULL, ALTER note TYPE varchar(40)",
    "CREATE TRIGGER pass BEFORE INSERT ON present FOR EACH ROW EXECUTE FUNCTION pass()",
    "ANALYZE postings, accounts",
    "ALTER TABLE postings DETACH PARTITION past",
    "CREATE INDEX CONCURRENTLY ON past (note)",
    "ALTER TABLE postings ATTACH PARTITION past FOR VALUES IN (1)",
    "CREATE TABLE future PARTITION OF postings FOR VALUES IN (3)",
    "REINDEX TABLE present",
    "DROP TABLE future",
    "DROP TRIGGER pass ON present",
    "DROP INDEX by_account, by_twice",
    "DROP INDEX CONCURRENTLY by_code",
    "ALTER TABLE present DROP CONSTRAINT known",
    "ALTER TABLE postings DROP CONSTRAINT coded, ALTER code DROP NOT NULL",
];

/// The writers share a few rows, so that one meets the entries of another who has a newer definition.
fn write(client: &mut Client, style: u64, fresh: u64) -> Result<(), Error> {
    let (shared, account) = (1 + 2 * (fresh % 8), 1 + fresh % 50);
    let recode = format!("UPDATE postings SET code = {fresh} WHERE id = {shared} AND month = 2");
    let insert = |id| format!("INSERT INTO postings VALUES ({id}, 2, {account}, {id})");
    match style {
        // All in hand, so it speculates.
        0 => client.batch_execute(&format!("{recode}; {}", insert(fresh + 1))),
        1 => ["BEGIN", &insert(fresh + 1), "SELECT count(*) FROM postings WHERE id = 1", &recode, "COMMIT"].iter().try_for_each(|it| client.batch_execute(it)),
        2 => client.batch_execute(&format!(
            "SET LOCAL tidepool.transaction_memory = 0; {recode};
             INSERT INTO present SELECT n, 2, {account}, n FROM generate_series({fresh} + 1, {fresh} + 40) n;
             DELETE FROM postings WHERE month = 2 AND id BETWEEN {fresh} + 2 AND {fresh} + 40"
        )),
        3 => {
            let upsert = "INSERT INTO postings VALUES ($1, $2, 1, $3) ON CONFLICT (id, month) DO UPDATE SET code = $3";
            client.execute(upsert, &[&(shared as i64), &2, &(fresh as i64)])?;
            client.batch_execute(&insert(fresh + 1))
        }
        4 => {
            let mut copy = client.copy_in("COPY present (id, month, account, code) FROM STDIN")?;
            writeln!(copy, "{0}\t2\t{account}\t{0}", fresh + 1).unwrap();
            copy.finish().map(drop)
        }
        // A statement that is under way for a while, with the definition that it began with.
        _ => client.batch_execute(&format!("{recode} AND pg_sleep(0.02) IS NOT NULL; {}", insert(fresh + 1))),
    }
}

fn migrate(cluster: &Cluster, commits: &AtomicU64) {
    let mut admin = cluster.connect(0);
    for migration in MIGRATIONS {
        let before = commits.load(Ordering::Relaxed);
        eventually("the writers go on", || commits.load(Ordering::Relaxed) > before + 6);
        rows(&mut admin, migration);
        let check = "SELECT coalesce(tidepool_check_table('present'), 'sound')";
        assert_eq!(rows(&mut admin, check), ["sound"], "after {migration}");
    }
}

#[test]
fn no_writer_fails_or_misses_an_index() {
    let cluster = start("--nodes 3");
    rows(&mut cluster.connect(0), LEDGER);
    let (is_done, commits, numbers) =
        (AtomicBool::new(false), AtomicU64::new(0), AtomicU64::new(10_000));
    std::thread::scope(|threads| {
        for style in 0..6 {
            let (mut client, is_done, commits, numbers) =
                (cluster.connect(style % 3), &is_done, &commits, &numbers);
            threads.spawn(move || {
                while !is_done.load(Ordering::Relaxed) {
                    let outcome =
                        write(&mut client, style.into(), numbers.fetch_add(43, Ordering::Relaxed));
                    outcome.unwrap_or_else(|error| panic!("writer {style}: {error:?}"));
                    commits.fetch_add(1, Ordering::Relaxed);
                }
            });
        }
        // Whichever indexes there are, they must agree with the table at a snapshot that may be older than they.
        threads.spawn(|| {
            let mut reader = cluster.connect(1);
            while !is_done.load(Ordering::Relaxed) {
                rows(&mut reader, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM postings WHERE month = 2");
                let mut sum = |test| rows(&mut reader, &format!("SELECT sum(code) FROM postings WHERE month = 2 AND {test}"));
                assert_eq!(sum("account = 10 AND code > -99"), sum("account + 0 = 10 AND code + 0 > -99"));
                rows(&mut reader, "COMMIT");
            }
        });
        let migrating = threads.spawn(|| (0..2).for_each(|_| migrate(&cluster, &commits))).join();
        is_done.store(true, Ordering::Relaxed);
        migrating.unwrap();
    });
    let written = rows(&mut cluster.connect(2), "SELECT count(*) FROM postings WHERE id > 3000");
    assert_eq!(written, [commits.into_inner().to_string()]);
    succeed(&mut cluster.tidepool(&["check"]));
}
