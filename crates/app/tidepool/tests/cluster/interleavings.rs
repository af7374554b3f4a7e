//! Random transactions of three clients, interleaved alike on PostgreSQL and on three nodes.
//!
//! After each statement, both must have given the same answer or both must be waiting. A schedule
//! ends early at a difference that the documents name, since the two then go their own ways.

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
    CREATE TABLE ledger (id int, day int, n int, PRIMARY KEY (id, day)) PARTITION BY LIST (day);
    CREATE TABLE ledger_1 PARTITION OF ledger FOR VALUES IN (1);
    CREATE TABLE ledger_2 PARTITION OF ledger FOR VALUES IN (2);
    CREATE TABLE ledger_3 (LIKE ledger INCLUDING ALL);
    INSERT INTO ledger VALUES (1, 1, 10), (2, 2, 10);
    CREATE FUNCTION held() RETURNS bigint LANGUAGE plpgsql STABLE AS 'BEGIN RETURN (SELECT sum(n) FROM parents); END';
    CREATE FUNCTION others(a int) RETURNS TABLE (other int) LANGUAGE plpgsql STABLE
        AS 'BEGIN RETURN QUERY SELECT n FROM parents WHERE id != a; END';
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
    "SELECT n, held() FROM parents WHERE id = <key> FOR <strength>",
    "UPDATE parents SET n = held() % 9 WHERE <row> RETURNING n, held()",
    "SELECT id, other FROM parents, others(id) ORDER BY id, other",
    "<on the ledger>",
    "<on the ledger>",
    "<on the ledger>",
    "<definition>",
];
const ON_THE_LEDGER: &[&str] = &[
    "INSERT INTO ledger VALUES (<key>, <key>, 1)",
    "UPDATE ledger SET n = n + 1 WHERE id = <key> RETURNING day, n",
    "UPDATE ledger SET day = <key> WHERE id = <key>",
    "DELETE FROM ledger_1 WHERE id = <key>",
    "SELECT * FROM ledger ORDER BY id, day",
    "SELECT * FROM ledger WHERE id = <key> AND day = <key> FOR <strength> <policy>",
];
const DEFINITIONS: &[&str] = &[
    "ALTER TABLE ledger ATTACH PARTITION ledger_3 FOR VALUES IN (3)",
    "ALTER TABLE ledger ATTACH PARTITION ledger_3 FOR VALUES IN (3)",
    "ALTER TABLE ledger DETACH PARTITION ledger_2",
    "ALTER TABLE totals ADD COLUMN note int",
    "ALTER TABLE children ADD CHECK (n >= 0)",
    "TRUNCATE ledger",
];

const DEFINING: [&str; 2] = ["ALTER TABLE", "TRUNCATE"];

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
        "cursor" => &[
            "SELECT id, n, held() FROM parents ORDER BY id",
            "SELECT * FROM parents ORDER BY id FOR <strength>",
            "SELECT * FROM ledger ORDER BY id, day",
        ],
        "definition" => DEFINITIONS,
        "key" => &["1", "2", "3"],
        "level" => &["READ COMMITTED", "READ COMMITTED", "READ COMMITTED", "REPEATABLE READ"],
        "on the ledger" => ON_THE_LEDGER,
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

impl Reaction {
    fn says(&self, line: &str) -> bool {
        matches!(self, Reaction::Answered(lines, _) if lines.iter().any(|it| it == line))
    }

    fn waits(&self) -> bool {
        matches!(self, Reaction::Waits(_))
    }
}

/// What a client has sent since it was last idle.
#[derive(Default)]
struct Sent {
    last: String,
    all: String,
}

/// A step that has come out differently.
struct Difference<'a> {
    ours: &'a Reaction,
    theirs: &'a Reaction,
    client: usize,
    sent: &'a [Sent; 3],
    /// Another client, which was waiting when this one's query came.
    waiter: Option<usize>,
}

impl Difference<'_> {
    fn asks(&self, parts: &[&str]) -> bool {
        parts.iter().any(|part| self.sent[self.client].last.contains(part))
    }

    /// Whether it waits for a client that has sent one of these.
    fn waits_for(&self, parts: &[&str]) -> bool {
        let Reaction::Waits(blockers) = self.ours else { return false };
        blockers.iter().any(|&it| parts.iter().any(|part| self.sent[it].all.contains(part)))
    }

    fn others_have(&self, parts: &[&str]) -> bool {
        let others = (0..3).filter(|&it| it != self.client);
        others.into_iter().any(|it| parts.iter().any(|part| self.sent[it].all.contains(part)))
    }

    /// The words by which docs/connections.md admits to it, if it does.
    fn admission(&self) -> Option<&'static str> {
        let Difference { ours, theirs, .. } = *self;
        let own = &self.sent[self.client].all;
        let (updates, inserts) =
            (self.asks(&["UPDATE parents", "pay("]), self.asks(&["INSERT", "MERGE", "pay("]));
        let is_duplicate = |it: &Reaction| {
            ["ERROR 23505", "INSERT 0 0", "(23505)"].iter().any(|line| it.says(line))
        };
        let (defines, undoes) = (self.asks(&DEFINING), self.waits_for(&["SAVEPOINT", "pay("]));
        let waiter_has = |parts: &[&str]| {
            self.waiter.is_some_and(|it| parts.iter().any(|part| self.sent[it].last.contains(part)))
        };
        let admissions = [
            (
                "Any UPDATE waits for a row's writer before it checks constraints",
                updates && ours.waits() && (theirs.says("ERROR 23514") || theirs.says("(23514)")),
            ),
            (
                "An INSERT of an existing key waits for a holder of FOR NO KEY UPDATE",
                inserts
                    && is_duplicate(theirs)
                    && self.waits_for(&["NO KEY UPDATE", "DO UPDATE", "MERGE", "UPDATE parents"]),
            ),
            (
                "An INSERT with ON CONFLICT may wait for a writer of its other unique keys",
                self.asks(&["ON CONFLICT"])
                    && self.waits_for(&["DELETE FROM parents", "INTO parents", "UPDATE parents"]),
            ),
            (
                "An existing key is refused at once",
                theirs.waits() && is_duplicate(ours) && (inserts || self.asks(&["SET code"])),
            ),
            (
                "ROLLBACK TO gives up the locks on rows since the savepoint, but not those on tables",
                undoes && (defines || self.waits_for(&DEFINING)),
            ),
            (
                "FOR SHARE queues behind a writer that is waiting for the row",
                (self.asks(&["FOR SHARE"]) || self.asks(&["FETCH"]) && own.contains("FOR SHARE"))
                    && self.waiter.is_some()
                    && !ours.says("ERROR 40P01")
                    && !ours.says("ERROR 40001"),
            ),
            (
                "A DELETE or an update of a unique key that waits for a foreign key's check holds the row meanwhile",
                waiter_has(&["SET code", "DELETE FROM parents", "MERGE"])
                    && (ours.says("ERROR 40P01")
                        || ours.says("ERROR 55P03")
                        || *ours == Reaction::Waits(Vec::from_iter(self.waiter))),
            ),
            (
                "a statement waits for a row's holder even if the row has changed since its snapshot",
                own.contains("REPEATABLE READ") && theirs.says("ERROR 40001") && ours.waits(),
            ),
            (
                "whose insert turns out to be a duplicate, runs again as if it had arrived later",
                inserts
                    && theirs.says("ERROR 40001")
                    && !ours.waits()
                    && own.matches(';').count() <= 3,
            ),
            (
                "A foreign key's check that has waited for its parent accepts another row under the same key",
                self.asks(&["children"])
                    && theirs.says("ERROR 23503")
                    && !ours.waits()
                    && self.others_have(&["DELETE FROM parents", "MERGE"])
                    && self.others_have(&["INTO parents"]),
            ),
            (
                "A transaction that waits for a row may have entered the tables of its later statements",
                defines && self.waiter.is_some_and(|it| *ours == Reaction::Waits(vec![it])),
            ),
            (
                "NOWAIT and SKIP LOCKED never wait",
                self.asks(&["NOWAIT", "SKIP LOCKED"])
                    && theirs.waits()
                    && !ours.waits()
                    && self.asks(&["KEY SHARE"]),
            ),
            (
                "DETACH PARTITION waits for the users of the parent, but keeps out only those of the partition",
                self.asks(&["ledger"])
                    && theirs.waits()
                    && !ours.waits()
                    && self.others_have(&["DETACH"]),
            ),
            (
                "ATTACH PARTITION counts as a user of its table while it waits",
                waiter_has(&["ATTACH"]) && defines && ours.says("ERROR 40P01"),
            ),
            (
                "ALTER TABLE is not refused because a foreign key's check is deferred",
                defines && theirs.says("ERROR 55006") && !ours.waits() && own.contains("children"),
            ),
        ];
        admissions.into_iter().find(|it| it.1).map(|it| it.0)
    }
}

fn is_documented(words: &str) -> bool {
    let document = include_str!("../../../../../docs/connections.md");
    document.split_whitespace().collect::<Vec<_>>().join(" ").contains(words)
}

fn draw_query(random: &mut SmallRng, status: u8, sent: &Sent) -> String {
    let (has_savepoint, has_cursor) =
        (sent.all.contains("SAVEPOINT"), sent.all.contains("DECLARE"));
    let template = match (status, random.random_range(0..22)) {
        (b'I', ..8) => "BEGIN ISOLATION LEVEL <level>",
        (b'I', ..15) => "BEGIN ISOLATION LEVEL <level>; <statement>",
        (b'I', _) => "<statement>",
        (b'E', _) | (_, 0) if has_savepoint => "ROLLBACK TO s",
        (b'E', _) | (_, 1) => "ROLLBACK",
        (_, 2..5) => "COMMIT",
        (_, 5..7) => "SAVEPOINT s",
        (_, 7) => "<statement>; <statement>",
        (_, 8) => "<statement>; COMMIT",
        (_, 9..15) if has_cursor => "FETCH 1 c",
        (_, 9..11) => "DECLARE c CURSOR FOR <cursor>",
        _ => "<statement>",
    };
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

    let (mut statuses, mut sent) = ([b'I'; 3], <[Sent; 3]>::default());
    let (mut waiter, mut story) = (None, schema);
    for step in 0..STEPS {
        let free: Vec<_> = (0..3).filter(|&client| Some(client) != waiter).collect();
        let client = *free.choose(random).unwrap();
        if statuses[client] == b'I' {
            sent[client].all.clear();
        }
        let query = draw_query(random, statuses[client], &sent[client]);
        sent[client].all += &format!("{query}; ");
        sent[client].last.clone_from(&query);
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
                let waiter = earlier.filter(|&it| it != client);
                let difference =
                    Difference { ours: &got, theirs: &expected, client, sent: &sent, waiter };
                let Some(words) = difference.admission() else {
                    panic!("seed {seed}: {story}\ntidepool: {got:?}");
                };
                assert!(is_documented(words), "{words}");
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
