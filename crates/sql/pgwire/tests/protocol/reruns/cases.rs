//! What makes a request run again, and what else its transaction may have done by then.

use rand::RngExt;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;

pub const SCHEMA: &str = "
    CREATE TABLE accounts (id int PRIMARY KEY, name text UNIQUE, n int CHECK (n >= 0));
    CREATE TABLE cards (id int PRIMARY KEY, account int REFERENCES accounts);
    CREATE TABLE big (id int PRIMARY KEY, n int); CREATE INDEX ON big (n);
    CREATE TABLE own (id int PRIMARY KEY, n int);
    CREATE TABLE log (id serial PRIMARY KEY, note text);
    CREATE TABLE rates AS SELECT 5 AS percent;
    CREATE TABLE past (at timestamptz CHECK (at < clock_timestamp()));
    CREATE SEQUENCE ordered;
    INSERT INTO accounts VALUES (1, 'ann', 100), (2, 'bob', 100); INSERT INTO own VALUES (1, 0), (2, 0);
    INSERT INTO big SELECT generate_series(1, 120), 0;
    CREATE FUNCTION fee() RETURNS int LANGUAGE sql AS 'SELECT 1';
    CREATE FUNCTION rate() RETURNS int STABLE LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT percent FROM rates); END';
    CREATE FUNCTION open_cursor(c refcursor) RETURNS refcursor LANGUAGE plpgsql AS
        'BEGIN OPEN c FOR SELECT generate_series(1, 9); MOVE c; RETURN c; END';
    CREATE FUNCTION next_of(c refcursor) RETURNS int LANGUAGE plpgsql AS
        'DECLARE n int; BEGIN FETCH c INTO n; RETURN n; END';
    CREATE FUNCTION zone() RETURNS text LANGUAGE sql SET timezone = 'Asia/Tokyo' AS
        'UPDATE own SET n = n + 1 WHERE id = 2; SELECT current_setting(''timezone'')'";

/// Shows all that a case may have left, in the tables and in its session.
pub const INSPECTION: [&str; 10] = [
    "SELECT * FROM accounts ORDER BY name",
    "SELECT * FROM cards ORDER BY id",
    "SELECT n, count(*) FROM big GROUP BY n ORDER BY n",
    "SELECT count(*) FROM big WHERE n = 1",
    "SELECT * FROM own ORDER BY id",
    "SELECT * FROM log ORDER BY id",
    "SELECT nextval('ordered'), nextval('log_id_seq')",
    "SELECT relname FROM pg_class WHERE relnamespace = current_schema::regnamespace AND relname LIKE 'made%' ORDER BY 1",
    "SELECT current_setting('timezone'), current_setting('application_name'), array(SELECT pg_listening_channels() ORDER BY 1)",
    "FETCH held",
];

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Cause {
    TakenKey,
    FailedGuard,
    MissingParent,
    Clock,
    Rehearsal,
    Cascade,
    NewDefinition,
    Rebuild,
    Recovery,
    Deadlock,
    GuardAfterWait,
}

impl Cause {
    pub const ALL: [Cause; 11] = {
        use Cause::*;
        [
            TakenKey,
            FailedGuard,
            MissingParent,
            Clock,
            Rehearsal,
            Cascade,
            NewDefinition,
            Rebuild,
            Recovery,
            Deadlock,
            GuardAfterWait,
        ]
    };

    /// Each can stand in PL/pgSQL too, once its SELECT is a PERFORM.
    pub fn statements(self) -> &'static [&'static str] {
        const CREDIT: &str = "UPDATE accounts SET n = n + 1 WHERE id = 1";
        const DOUBLE: &str = "UPDATE accounts SET n = 2 * n WHERE id = 1";
        match self {
            Cause::TakenKey => &["INSERT INTO accounts VALUES (1, 'cy', 7) ON CONFLICT DO NOTHING"],
            Cause::FailedGuard => &["UPDATE accounts SET n = n - 500 WHERE id = 1 AND n >= 500"],
            Cause::GuardAfterWait => {
                &[DOUBLE, "UPDATE accounts SET n = n - 500 WHERE id = 2 AND n >= 500"]
            }
            Cause::MissingParent => &["INSERT INTO cards VALUES (1, 9)"],
            Cause::Clock => &[CREDIT, "INSERT INTO past VALUES ('2000-01-01')"],
            Cause::Rehearsal => &["SELECT n FROM accounts WHERE id = 1 FOR NO KEY UPDATE", DOUBLE],
            Cause::Cascade | Cause::Recovery => &[DOUBLE],
            Cause::NewDefinition => &[CREDIT, "INSERT INTO cards VALUES (fee(), 2)"],
            Cause::Rebuild => &["UPDATE accounts SET n = n + rate()"],
            Cause::Deadlock => &[
                "SELECT n + rate() FROM accounts WHERE id = 1 AND pg_advisory_xact_lock(1)::text = ''",
            ],
        }
    }

    /// What another client does before the request comes, and what it does once that waits.
    pub fn rival(self) -> Option<(&'static str, &'static str)> {
        const HOLD: &str = "BEGIN; SELECT FROM accounts WHERE id = 1 FOR NO KEY UPDATE";
        Some(match self {
            Cause::NewDefinition => (
                HOLD,
                "CREATE OR REPLACE FUNCTION fee() RETURNS int LANGUAGE sql AS 'SELECT 2'; COMMIT",
            ),
            Cause::Rebuild => {
                ("BEGIN; ALTER TABLE rates ALTER percent TYPE int USING percent + 0", "COMMIT")
            }
            Cause::Recovery | Cause::GuardAfterWait => (HOLD, "ROLLBACK"),
            Cause::Deadlock => ("BEGIN; LOCK rates", "LOCK accounts; COMMIT"),
            _ => return None,
        })
    }

    /// What the server counts when it runs a request again for this.
    pub fn mark(self) -> &'static str {
        match self {
            Cause::TakenKey | Cause::FailedGuard | Cause::MissingParent => {
                "rerun_after_a_wrong_premise"
            }
            Cause::GuardAfterWait => "second_run_keeps_awaited_locks",
            Cause::Clock => "observation_cannot_wait",
            Cause::Rehearsal => "rerun_after_a_rehearsal",
            Cause::Cascade => "rerun_after_a_cascade",
            Cause::NewDefinition => "rerun_after_new_definitions",
            Cause::Rebuild => "rerun_after_a_rebuild",
            Cause::Recovery => "rerun_after_a_recovery",
            Cause::Deadlock => "rerun_after_a_deadlock",
        }
    }

    /// The error that the documents allow where there can be no second run. A wrong premise never reaches a client.
    pub fn error(self) -> Option<&'static str> {
        match self {
            Cause::Rebuild | Cause::Recovery => Some("ERROR 40001"),
            Cause::Deadlock => Some("ERROR 40P01"),
            _ => None,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Feature {
    Spill,
    Savepoint,
    Handler,
    Cursor,
    Sequence,
    Notification,
    Ddl,
    Setting,
}

impl Feature {
    pub const ALL: [Feature; 8] = {
        use Feature::*;
        [Spill, Savepoint, Handler, Cursor, Sequence, Notification, Ddl, Setting]
    };

    /// The ways to use it. `#` stands for a number that is new in the transaction.
    pub fn ways(self) -> &'static [&'static [&'static str]] {
        match self {
            Feature::Spill => &[&["UPDATE big SET n = n + 1"]],
            Feature::Savepoint => &[
                &["SAVEPOINT s", "UPDATE own SET n = n + 10 WHERE id = 1"],
                &[
                    "SAVEPOINT t",
                    "UPDATE own SET n = n + 100 WHERE id = 1",
                    "ROLLBACK TO t",
                    "RELEASE t",
                ],
            ],
            Feature::Handler => {
                &[&["DO $$BEGIN INSERT INTO log (note) VALUES ('tried'); PERFORM 1 / 0;
                    EXCEPTION WHEN others THEN INSERT INTO log (note) VALUES (SQLSTATE); END$$"]]
            }
            Feature::Cursor => &[
                &["SELECT open_cursor('c#')", "SELECT next_of('c#')"],
                &["SELECT next_of('held')"],
                &["DECLARE d# CURSOR FOR SELECT id FROM own ORDER BY id", "FETCH d#", "CLOSE d#"],
            ],
            Feature::Sequence => &[
                &["SELECT nextval('ordered')", "SELECT lastval()"],
                &["INSERT INTO log (note) VALUES ('a'), ('b') RETURNING id"],
                &["SELECT setval('ordered', nextval('ordered') + 10)"],
            ],
            Feature::Notification => {
                &[&["NOTIFY news, '#'"], &["SELECT pg_notify('news', '#')"], &["LISTEN more"]]
            }
            Feature::Ddl => &[&["CREATE TABLE made# AS SELECT sum(n) FROM own"]],
            Feature::Setting => &[
                &["SELECT zone()"],
                &["SET application_name = 'a#'"],
                &[
                    "SELECT set_config('timezone', 'Asia/Tokyo', current_setting('timezone') <> 'UTC')",
                ],
            ],
        }
    }
}

/// Where a feature stands.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Place {
    /// In a request that has had its answer, so that the rerun point is in midway.
    Earlier,
    Before,
    After,
}

#[derive(Debug)]
pub struct Case {
    pub cause: Cause,
    pub features: Vec<(Feature, &'static [&'static str], Place)>,
    pub is_midway: bool,
    pub is_in_handler: bool,
    pub is_extended: bool,
    /// Whether the COMMIT comes with the request.
    pub has_commit: bool,
}

impl Case {
    /// Every cause with every way of every feature in every place, both alone and among others.
    pub fn all(cause: Cause, random: &mut SmallRng) -> Vec<Case> {
        const PLACES: [Place; 3] = [Place::Earlier, Place::Before, Place::After];
        let uses =
            Feature::ALL.into_iter().flat_map(|it| it.ways().iter().map(move |&way| (it, way)));
        let uses: Vec<_> =
            uses.flat_map(|(it, way)| PLACES.map(|place| (it, way, place))).collect();
        let mut cases = Vec::new();
        for (&first, is_alone) in uses.iter().flat_map(|it| [(it, true), (it, false)]) {
            let others = if is_alone { 0 } else { random.random_range(0..4) };
            let features: Vec<_> = uses.sample(random, others).copied().chain([first]).collect();
            let is_midway =
                features.iter().any(|it| it.2 == Place::Earlier) || !is_alone && random.random();
            // PostgreSQL's own deadlocks can be caught, and so can ours once there can be no second run.
            let may_wrap = cause != Cause::Deadlock && (first.0 == Feature::Handler || !is_alone);
            let is_in_handler = may_wrap && (is_alone || random.random_bool(0.3));
            let (is_extended, has_commit) = (random.random(), random.random());
            cases.push(Case { cause, features, is_midway, is_in_handler, is_extended, has_commit });
        }
        cases
    }

    /// The statements of the earlier request, and those of the one that meets the cause.
    pub fn requests(&self) -> [Vec<String>; 2] {
        let at = |wanted: Place| {
            let numbered = self.features.iter().enumerate().filter(move |(_, it)| it.2 == wanted);
            numbered.flat_map(|(number, it)| {
                it.1.iter().map(move |sql| sql.replace('#', &number.to_string()))
            })
        };
        let mut cause: Vec<String> =
            self.cause.statements().iter().map(|&sql| sql.to_owned()).collect();
        if self.is_in_handler {
            let body = cause.join("; ").replace("SELECT ", "PERFORM ");
            let handler = "EXCEPTION WHEN others THEN INSERT INTO log (note) VALUES (SQLSTATE)";
            cause = vec![format!("DO $$BEGIN {body}; {handler}; END$$")];
        }
        let (mut earlier, mut main) = (Vec::new(), Vec::new());
        match self.is_midway {
            true => earlier.extend(
                ["BEGIN", "SELECT 1"].map(str::to_owned).into_iter().chain(at(Place::Earlier)),
            ),
            false => main.push("BEGIN".to_owned()),
        }
        main.extend(at(Place::Before).chain(cause).chain(at(Place::After)));
        main.extend(self.has_commit.then(|| "COMMIT".to_owned()));
        [earlier, main]
    }
}
