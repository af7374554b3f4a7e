//! Random transactions of three clients, interleaved alike on PostgreSQL and on three nodes.
//!
//! After each statement, both must have given the same answer or both must be waiting. A schedule
//! ends early where tidepool is stricter, since the two then go their own ways.

use std::time::Duration;

use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use tidepool_testbed::{Cluster, PASSWORD, Postgres, RawClient, describe};

use crate::start;

const STEPS: usize = 40;

const SCHEMA: &str = "
    CREATE TABLE parents (id int PRIMARY KEY, code int UNIQUE, n int NOT NULL CHECK (n >= 0), kind int DEFAULT 0);
    CREATE INDEX ON parents (kind);
    CREATE TABLE children (
        id int PRIMARY KEY, parent int REFERENCES parents <action>,
        code int REFERENCES parents (code) <action>, n int DEFAULT 0);
    CREATE TABLE totals (id int PRIMARY KEY, n int);
    INSERT INTO parents VALUES (1, 1, 5, 0), (2, 2, 5, 1);
    INSERT INTO children VALUES (1, 1);
    INSERT INTO totals VALUES (1, 0);
    CREATE FUNCTION pay(a int, b int) RETURNS text LANGUAGE plpgsql AS $$ BEGIN
        UPDATE parents SET n = n + 3 WHERE id = a;
        IF NOT FOUND THEN RETURN 'no payee'; END IF;
        BEGIN
            UPDATE parents SET n = n - 4 WHERE id = b;
            INSERT INTO children VALUES (a + b, b);
        EXCEPTION WHEN integrity_constraint_violation THEN RETURN SQLSTATE;
        END;
        RETURN 'paid';
    END $$;
    CREATE FUNCTION tally() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
        UPDATE totals SET n = n + 1 WHERE id = 1;
        RETURN NULL;
    END $$;
    <trigger>";

const STATEMENTS: &[&str] = &[
    "UPDATE parents SET n = n + <key> WHERE <row>",
    "UPDATE parents SET n = n - 1 - <key> WHERE <row>",
    "UPDATE parents SET n = n - 3 WHERE id = <key> AND n >= 3",
    "UPDATE parents SET n = n * 2, kind = 1 - kind WHERE <row> RETURNING n",
    "UPDATE parents SET code = <key> + 1 WHERE <row>",
    "UPDATE parents SET n = parents.n + 1 FROM children WHERE parent = parents.id AND children.id = <key>",
    "DELETE FROM parents WHERE <row>",
    "INSERT INTO parents VALUES (<key>, <key> + 1, <key>)",
    "INSERT INTO parents VALUES (<key>, <key>, 1) ON CONFLICT <arbiter> DO NOTHING",
    "INSERT INTO parents VALUES (<key>, <key>, 1) ON CONFLICT <arbiter> DO UPDATE SET n = parents.n + 1 RETURNING id, n",
    "MERGE INTO parents USING (SELECT <key> AS key) given ON id = key WHEN MATCHED AND n > 5 THEN DELETE
        WHEN MATCHED THEN UPDATE SET n = n + 1 WHEN NOT MATCHED THEN INSERT VALUES (key, key + 5, 1)",
    "SELECT * FROM parents WHERE <row> FOR <strength> <policy>",
    "SELECT id FROM parents ORDER BY id LIMIT 1 FOR <strength> <policy>",
    "SELECT * FROM parents LEFT JOIN children ON parent = parents.id ORDER BY parents.id, children.id",
    "INSERT INTO children VALUES (<key>, <key>)",
    "INSERT INTO children VALUES (<key>, NULL, <key>)",
    "UPDATE children SET parent = <key> WHERE id = <key>",
    "UPDATE children SET n = n + 1 WHERE id = <key>",
    "DELETE FROM children WHERE id = <key>",
    "SELECT pay(<key>, <key>)",
    "SELECT n FROM totals",
];

fn choices(blank: &str) -> &'static [&'static str] {
    match blank {
        "action" => &[
            "",
            "ON DELETE RESTRICT",
            "ON DELETE CASCADE ON UPDATE CASCADE",
            "ON DELETE SET NULL ON UPDATE SET NULL",
            "DEFERRABLE INITIALLY DEFERRED",
        ],
        "arbiter" => &["(id)", "(code)"],
        "key" => &["1", "2", "3"],
        "level" => &["READ COMMITTED", "READ COMMITTED", "READ COMMITTED", "REPEATABLE READ"],
        "policy" => &["", "", "NOWAIT", "SKIP LOCKED"],
        "row" => &["id = <key>", "id = <key>", "code = <key>", "id = <key> AND n > 2 * <key>"],
        "statement" => STATEMENTS,
        "strength" => &["UPDATE", "NO KEY UPDATE", "SHARE", "KEY SHARE"],
        "trigger" => &[
            "",
            "",
            "CREATE TRIGGER tally AFTER INSERT OR DELETE ON children FOR EACH ROW EXECUTE FUNCTION tally()",
        ],
        _ => unreachable!("{blank}"),
    }
}

/// Fills each `<blank>` with one of its choices.
fn fill(template: &str, random: &mut SmallRng) -> String {
    let mut text = template.to_owned();
    while let Some(start) = text.find('<') {
        let end = start + text[start..].find('>').unwrap();
        let choice = choices(&text[start + 1..end]).choose(random).unwrap();
        text.replace_range(start..=end, choice);
    }
    text
}

#[derive(Debug, PartialEq)]
enum Reaction {
    /// With the status of the transaction afterwards.
    Answered(Vec<String>, u8),
    /// For these clients.
    Waits(Vec<usize>),
}

/// One database's clients.
struct Side {
    clients: Vec<(RawClient, String)>,
    watcher: RawClient,
    /// Lists whom the session `$` waits for.
    blockers: &'static str,
}

impl Side {
    fn new(schema: &str, blockers: &'static str, connect: impl Fn(u16) -> RawClient) -> Side {
        let mut watcher = connect(0);
        let made = watcher.query(schema).lines();
        assert!(made.last().unwrap().starts_with("CREATE"), "{made:?}");
        let client = |number| {
            let mut client = connect(number);
            let process_id = client.query("SELECT pg_backend_pid()").lines().remove(0);
            (client, process_id)
        };
        Side { clients: (0..3).map(client).collect(), watcher, blockers }
    }

    fn reaction(&mut self, client: usize) -> Reaction {
        loop {
            let (connection, process_id) = &mut self.clients[client];
            if !connection.is_silent_for(Duration::from_millis(10)) {
                let messages = connection.exchange();
                let status = messages.last().unwrap().1[0];
                return Reaction::Answered(messages.iter().filter_map(describe).collect(), status);
            }
            let listed = self.watcher.query(&self.blockers.replace('$', process_id)).lines();
            let blockers: Vec<_> =
                (0..3).filter(|&it| listed.contains(&self.clients[it].1)).collect();
            if !blockers.is_empty() {
                return Reaction::Waits(blockers);
            }
        }
    }

    /// tidepool's list of waits lags, so a wait that was not expected gets some time to end.
    fn reaction_like(&mut self, client: usize, expected: &Reaction) -> Reaction {
        for _ in 0..30 {
            match (self.reaction(client), expected) {
                (Reaction::Waits(ours), Reaction::Waits(theirs))
                    if ours.iter().any(|it| theirs.contains(it)) =>
                {
                    return Reaction::Waits(theirs.clone());
                }
                (Reaction::Waits(_), _) => {}
                (answer, _) => return answer,
            }
        }
        self.reaction(client)
    }
}

/// The differences that docs/connections.md admits to.
fn is_admitted(ours: &Reaction, theirs: &Reaction) -> bool {
    let Reaction::Answered(lines, _) = ours else { return true };
    let has = |answers: [&str; 2]| lines.iter().any(|line| answers.contains(&line.as_str()));
    has(["ERROR 40001", "ERROR 40P01"])
        || matches!(theirs, Reaction::Waits(_)) && has(["ERROR 23505", "INSERT 0 0"])
}

fn draw_query(random: &mut SmallRng, status: u8, has_savepoint: &mut bool) -> String {
    *has_savepoint &= status != b'I';
    let template = match (status, random.random_range(0..20)) {
        (b'I', ..7) => "BEGIN ISOLATION LEVEL <level>",
        (b'I', ..14) => "BEGIN ISOLATION LEVEL <level>; <statement>",
        (b'I', _) => "<statement>",
        (b'E', _) | (_, 0) if *has_savepoint => "ROLLBACK TO s",
        (b'E', _) | (_, 1) => "ROLLBACK",
        (_, 2..5) => "COMMIT",
        (_, 5..7) => "SAVEPOINT s",
        (_, 7) => "<statement>; <statement>",
        (_, 8) => "<statement>; COMMIT",
        _ => "<statement>",
    };
    *has_savepoint |= template == "SAVEPOINT s";
    fill(template, random)
}

/// Returns how many steps came out alike.
fn play(seed: u64, postgres: &Postgres, cluster: &Cluster) -> usize {
    let (random, name) = (&mut SmallRng::seed_from_u64(seed), format!("s{seed}"));
    let schema = format!("CREATE SCHEMA {name}; {}", fill(SCHEMA, random));
    let increments = if seed.is_multiple_of(3) { "locked" } else { "committing" };
    let log_in = |port, user, setting| {
        let parameters = [("user", user), ("search_path", name.as_str()), setting];
        RawClient::log_in_with(port, PASSWORD, &parameters).unwrap()
    };
    let mut theirs = Side::new(&schema, "SELECT unnest(pg_blocking_pids($))", |_| {
        log_in(postgres.port(), "postgres", ("deadlock_timeout", "1h"))
    });
    let blockers = "SELECT blocker_pid FROM tidepool_lock_waits WHERE pid = $";
    let mut ours = Side::new(&schema, blockers, |node| {
        log_in(cluster.port(node), "tidepool", ("tidepool.increments", increments))
    });

    let (mut statuses, mut savepoints) = ([b'I'; 3], [false; 3]);
    let (mut waiter, mut story) = (None, schema);
    for step in 0..STEPS {
        let free: Vec<_> = (0..3).filter(|&client| Some(client) != waiter).collect();
        let client = *free.choose(random).unwrap();
        let query = draw_query(random, statuses[client], &mut savepoints[client]);
        story += &format!("\n{client}> {query}");
        let earlier = waiter.take();
        for side in [&mut theirs, &mut ours] {
            side.clients[client].0.query(&query).send();
        }
        for client in std::iter::once(client).chain(earlier) {
            let expected = theirs.reaction(client);
            story += &format!("\n   {client}: {expected:?}");
            // Which of two waiters goes first, or loses a deadlock, is open.
            if earlier.is_some_and(|it| it != client) && matches!(expected, Reaction::Waits(_)) {
                return step;
            }
            let got = ours.reaction_like(client, &expected);
            if got != expected {
                assert!(is_admitted(&got, &expected), "seed {seed}: {story}\ntidepool: {got:?}");
                return step;
            }
            match got {
                Reaction::Answered(_, status) => statuses[client] = status,
                Reaction::Waits(_) => waiter = Some(client),
            }
        }
    }
    STEPS
}

/// `TIDEPOOL_SCHEDULES` asks for more of them.
#[test]
fn random_schedules_come_out_as_on_postgres() {
    const THREADS: u64 = 6;
    let count = std::env::var("TIDEPOOL_SCHEDULES").map_or(90, |count| count.parse().unwrap());
    let (postgres, cluster) = (&Postgres::start(), &start("--nodes 3"));
    let alike: usize = std::thread::scope(|threads| {
        let share = |first| {
            let seeds = (first..count).step_by(THREADS as usize);
            threads.spawn(move || seeds.map(|seed| play(seed, postgres, cluster)).sum::<usize>())
        };
        let shares: Vec<_> = (0..THREADS).map(share).collect();
        shares.into_iter().map(|share| share.join().unwrap()).sum()
    });
    println!("{alike} steps came out alike");
    assert!(alike > count as usize * STEPS / 2, "most schedules ended early");
}
