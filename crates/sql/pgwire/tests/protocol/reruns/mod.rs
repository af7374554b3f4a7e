//! Every cause of a rerun, crossed with all that a second run must take back or must not repeat.
//!
//! On tidepool a transaction meets the cause. On PostgreSQL it runs undisturbed, after whatever another client did
//! meanwhile. Every answer, the tables and the session must come out the same. The only other outcome allowed is the
//! cause's own error, where there can be no second run, and then nothing may be left of the transaction.

mod cases;

use std::cell::OnceCell;
use std::collections::{BTreeMap, BTreeSet};
use std::mem::ManuallyDrop;
use std::time::Duration;

use cases::{Case, Cause, Feature, INSPECTION, Place, SCHEMA};
use rand::SeedableRng;
use rand::rngs::SmallRng;
use tidepool_base::switches::Marks;
use tidepool_testbed::{Postgres, RawClient};
use tidepool_txn::MemoryEngine;

use crate::server::TestServer;

type Counts = BTreeMap<&'static str, u64>;

thread_local! {
    /// They count until the thread ends, when what they would put back is gone.
    static MARKS: OnceCell<ManuallyDrop<Marks>> = const { OnceCell::new() };
}

/// Those of the server's thread.
fn counts(server: &TestServer) -> Counts {
    server.ask(|_| {
        MARKS.with(|marks| marks.get_or_init(|| ManuallyDrop::new(Marks::start())).counts())
    })
}

#[track_caller]
fn run(client: &mut RawClient, sql: &str) {
    let lines = client.query(sql).lines();
    assert!(!lines.iter().any(|line| line.starts_with("ERROR")), "{sql}: {lines:?}");
}

/// One server's clients.
struct Side {
    teller: RawClient,
    rival: RawClient,
    usher: RawClient,
}

impl Side {
    fn new(connect: impl Fn() -> RawClient) -> Side {
        Side { teller: connect(), rival: connect(), usher: connect() }
    }

    fn reset(&mut self) {
        run(&mut self.teller, "DISCARD ALL");
        run(&mut self.teller, "DROP SCHEMA IF EXISTS s CASCADE; CREATE SCHEMA s");
        run(&mut self.rival, "SET search_path = s");
        run(&mut self.rival, SCHEMA);
        let settings =
            "SET search_path = s; SET timezone = 'UTC'; SET tidepool.transaction_memory = '16kB'";
        run(
            &mut self.teller,
            &format!(
                "{settings}; LISTEN news; DECLARE held CURSOR WITH HOLD FOR SELECT generate_series(1, 9)"
            ),
        );
    }

    /// A statement that has often guessed wrong stops guessing, so each case spells its own. A comment would not do that.
    fn send(&mut self, statements: &[String], number: usize, is_extended: bool) -> &mut RawClient {
        let blanks = format!("{number:b}").replace('0', " ").replace('1', "\t");
        let spelled = statements.iter().map(|sql| format!("{sql}{blanks}"));
        match is_extended {
            true => spelled.fold(&mut self.teller, |it, sql| it.extended(&sql)).sync().send(),
            false => self.teller.query(&Vec::from_iter(spelled).join("; ")).send(),
        }
    }

    /// What does not depend on the values of sequences, and what does.
    fn inspect(&mut self) -> (Vec<String>, Vec<String>) {
        let mut lines = self.teller.query("COMMIT").lines();
        // It may have had to wait for that.
        self.rival.lines();
        lines.retain(|line| !line.starts_with("WARNING"));
        let mut drawn = Vec::new();
        for sql in INSPECTION {
            let shows_drawn = sql.contains("FROM log") || sql.contains("nextval");
            if shows_drawn { &mut drawn } else { &mut lines }
                .extend(self.teller.query(sql).lines());
        }
        (lines, drawn)
    }

    /// Whether so many transactions have come to wait, and not the teller to its answer.
    fn comes_to_wait(&self, server: &TestServer, waiters: usize) -> bool {
        while server.ask(MemoryEngine::waiting) < waiters {
            if !self.teller.is_silent_for(Duration::from_millis(1)) {
                return false;
            }
        }
        true
    }

    /// Sends the request so that it meets the cause, if the statements before that let it.
    fn meet(
        &mut self,
        server: &TestServer,
        case: &Case,
        request: &[String],
        number: usize,
    ) -> Vec<String> {
        let (first, then) = case.cause.rival().unwrap_or_default();
        run(&mut self.rival, first);
        match case.cause {
            Cause::Rehearsal => server.ask(|it| it.set_crowded(true)),
            Cause::Cascade => server.ask(|it| it.fail_next_predecessor(true)),
            Cause::Deadlock => run(&mut self.usher, "SELECT pg_advisory_lock(1)"),
            _ => {}
        }
        self.send(request, number, case.is_extended);
        let waits = self.comes_to_wait(server, 1);
        assert_eq!(waits, case.cause.rival().is_some(), "{case:?}");
        if case.cause == Cause::NewDefinition && number % 4 < 2 {
            std::thread::sleep(tidepool_txn::LONG_WAIT);
        }
        if case.cause == Cause::Recovery {
            server.ask(MemoryEngine::recover);
        }
        self.rival.query(then).send();
        if case.cause == Cause::Deadlock {
            self.comes_to_wait(server, 2);
            run(&mut self.usher, "SELECT pg_advisory_unlock(1)");
        }
        let answer = self.teller.lines();
        server.ask(|it| it.set_crowded(false));
        server.ask(|it| it.fail_next_predecessor(false));
        answer
    }
}

/// Plays all the cases of a cause, and returns the server's marks.
fn play(cause: Cause) -> Counts {
    let (server, postgres) = (TestServer::start(), Postgres::start());
    let mut ours = Side::new(|| server.connect());
    let mut theirs = Side::new(|| RawClient::log_in(postgres.port(), "postgres", "").unwrap());
    let mut met = BTreeSet::new();
    let cases = Case::all(cause, &mut SmallRng::seed_from_u64(cause as u64));
    for (number, case) in cases.iter().enumerate() {
        let [earlier, main] = case.requests();
        let story = format!("{case:?}\n{earlier:#?}\n{main:#?}");
        let [our_start, their_start] = [&mut ours, &mut theirs].map(|side| {
            side.reset();
            side.send(&earlier, number, false).lines()
        });
        assert_eq!(our_start, their_start, "{story}");

        let before = counts(&server);
        let answer = ours.meet(&server, case, &main, number);
        let after = counts(&server);
        let has_risen = |mark| after.get(mark) > before.get(mark);
        let has_rerun = has_risen(cause.mark());
        // A second run that inherits locks draws anew, so there the numbers in rows may differ.
        let draws =
            case.features.iter().any(|it| matches!(it.0, Feature::Sequence | Feature::Handler));
        let leaves_gap =
            draws && has_risen("second_run_keeps_locks") && cause != Cause::GuardAfterWait;
        let blur = |lines: Vec<String>| -> Vec<String> {
            let blur = |line: String| match leaves_gap && line.starts_with('(') {
                true => line.replace(|it: char| it.is_ascii_digit(), ""),
                false => line,
            };
            lines.into_iter().map(blur).collect()
        };
        let is_refused =
            cause.error().is_some() && answer.last().map(String::as_str) == cause.error();
        let (first, then) = cause.rival().unwrap_or_default();
        run(&mut theirs.rival, &format!("{first}; {then}"));
        theirs.rival.query("").send();
        if is_refused {
            let is_final = case.is_midway || case.features.iter().any(|it| it.2 == Place::Before);
            assert!(is_final, "nothing kept it from running again: {story}");
            // PostgreSQL does what came before the cause, and fails there.
            let done = answer.iter().filter(|line| !line.starts_with(['(', 'E'])).count();
            let failing: Vec<_> =
                main[..done].iter().cloned().chain(["SELECT 1 / 0".to_owned()]).collect();
            let expected = theirs.send(&failing, number, case.is_extended).lines();
            assert_eq!(answer[..answer.len() - 1], expected[..expected.len() - 1], "{story}");
        } else {
            let expected = theirs.send(&main, number, case.is_extended).lines();
            assert_eq!(blur(answer), blur(expected), "{story}");
        }
        let [our_end, their_end] = [&mut ours, &mut theirs].map(Side::inspect);
        assert_eq!(our_end.0, their_end.0, "{story}");
        assert_eq!(blur(our_end.1), blur(their_end.1), "{story}");

        // A premise is found wrong later, so it meets what follows it too.
        if let ([(feature, _, place)], true) = (&case.features[..], has_rerun || is_refused)
            && (*place != Place::After || cause.error().is_none())
        {
            met.insert(*feature);
        }
    }
    assert_eq!(met, BTreeSet::from(Feature::ALL), "what {cause:?} has met");
    let counts = counts(&server);
    assert!(counts.contains_key(cause.mark()), "{counts:?}");
    counts
}

#[track_caller]
fn play_and_expect(causes: &[Cause], marks: &[&str]) {
    let counts: Vec<Counts> = std::thread::scope(|threads| {
        let playing =
            Vec::from_iter(causes.iter().map(|&cause| threads.spawn(move || play(cause))));
        playing.into_iter().map(|thread| thread.join().unwrap()).collect()
    });
    for mark in marks {
        assert!(counts.iter().any(|it| it.contains_key(mark)), "no {mark} in {counts:?}");
    }
}

const UNDONE: [&str; 3] =
    ["rerun_meets_a_handler", "rerun_meets_a_cursor", "rerun_meets_a_notification"];
const IN_MIDWAY: [&str; 2] = ["rerun_in_midway", "rerun_meets_a_savepoint"];

#[test]
fn a_wrong_premise_never_shows() {
    play_and_expect(&Cause::ALL[..4], &[&UNDONE[..], &IN_MIDWAY].concat());
}

#[test]
fn nor_does_a_rehearsal_a_failed_predecessor_or_ddl() {
    play_and_expect(
        &Cause::ALL[4..7],
        &[&UNDONE[..], &IN_MIDWAY, &["second_run_keeps_locks"]].concat(),
    );
}

#[test]
fn an_abort_is_hidden_whole_or_reported() {
    play_and_expect(
        &Cause::ALL[7..10],
        &[&UNDONE[..], &IN_MIDWAY, &["rerun_meets_a_spill"]].concat(),
    );
}

#[test]
fn nor_does_a_wrong_premise_after_a_wait() {
    play_and_expect(&Cause::ALL[10..], &[&UNDONE[..], &IN_MIDWAY].concat());
}

#[test]
fn a_second_run_shares_an_increment_only_if_nothing_but_the_commit_follows() {
    const MISS: &str = "UPDATE accounts SET n = n - 500 WHERE id = 1 AND n >= 500";
    const FEE: &str = "UPDATE own SET n = n + 1 WHERE id = 1";
    let server = TestServer::start();
    let mut side = Side::new(|| server.connect());
    side.reset();
    let later = "CREATE FUNCTION nothing() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
        CREATE CONSTRAINT TRIGGER later AFTER INSERT ON past INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION nothing();
        CREATE FUNCTION charge() RETURNS int LANGUAGE sql AS 'UPDATE own SET n = n + 1 WHERE id = 1; SELECT n FROM own WHERE id = 1'";
    run(&mut side.rival, later);
    run(&mut side.teller, "CLOSE held");
    let requests: [(&[&str], bool); 8] = [
        (&[MISS, FEE], true),
        (&["BEGIN", MISS, FEE, "COMMIT"], true),
        (&["BEGIN", MISS, FEE], false),
        (&[MISS, FEE, "SELECT n FROM own"], false),
        (&["BEGIN", MISS, FEE, "SAVEPOINT s", "COMMIT"], false),
        (&[MISS, "INSERT INTO past VALUES (NULL)", FEE], false),
        (&[MISS, "SELECT charge()"], false),
        (&[MISS, "UPDATE rates SET percent = charge()"], false),
    ];
    let both_ways = requests.iter().flat_map(|it| [(it, false), (it, true)]);
    // Each runs a second time, until its first statement has guessed wrong so often that it stops guessing.
    for (&(request, shares), is_extended) in both_ways {
        let shared = || counts(&server).get("last_increment_shares_its_row").copied();
        let (teller, before) = (&mut side.teller, shared());
        let answer = match is_extended {
            true => request.iter().fold(teller, |it, sql| it.extended(sql)).sync().lines(),
            false => teller.query(&request.join("; ")).lines(),
        };
        assert!(!answer.iter().any(|line| line.starts_with("ERROR")), "{answer:?}");
        run(&mut side.teller, "COMMIT");
        assert_eq!(shared() > before, shares, "{request:?}");
    }
}
