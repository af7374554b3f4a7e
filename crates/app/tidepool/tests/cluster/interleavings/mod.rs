//! Random transactions of three clients, interleaved alike on PostgreSQL and on three nodes.
//!
//! After each statement, both must have given the same answer or both must be waiting. A schedule
//! ends early at a difference that the documents name, since the two then go their own ways.
//! With the wide grammar, a client of a fourth node must also find the same rows locked after each step.
//!
//! `TIDEPOOL_SCHEDULES` asks for more schedules, and `TIDEPOOL_FIRST_SCHEDULE` for others.

mod admissions;
mod grammar;
mod probes;

use std::time::Duration;

use rand::SeedableRng;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use tidepool_testbed::{Cluster, PASSWORD, Postgres, RawClient, describe};

use self::admissions::{Difference, admission_of_fewer_locks, is_documented};
use self::grammar::{DEFINING, Grammar, NEXT_ROW, PIPELINE, PORTAL};
use crate::start;
use crate::switches::unusual_clusters;

const STEPS: usize = 40;
/// From here on, increments are lazy.
const FIRST_LAZY_SCHEDULE: u64 = 1 << 32;
/// The client that only probes.
const PROBER: usize = 3;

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
        Side { clients: (0..=PROBER as u16).map(client).collect(), watcher, blockers }
    }

    fn send(&mut self, client: usize, query: &str) {
        let client = &mut self.clients[client].0;
        if let Some(statements) = query.strip_prefix(PIPELINE) {
            statements.split("; ").fold(client, RawClient::extended).sync().send();
        } else if let Some(query) = query.strip_prefix(PORTAL) {
            client.parse("", query).bind("p", "", &[]).execute("p", 1).sync().send();
        } else if query == NEXT_ROW {
            client.execute("p", 1).sync().send();
        } else {
            client.query(query).send();
        }
    }

    /// `None` if it waits, which PostgreSQL's FOR KEY SHARE may in spite of NOWAIT.
    fn probe(&mut self, query: &str) -> Option<Vec<String>> {
        self.send(PROBER, query);
        if let Reaction::Answered(lines, _) = self.reaction(PROBER) {
            return Some(lines);
        }
        self.clients[PROBER].0.cancel();
        self.clients[PROBER].0.exchange();
        None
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
    /// One of its statements has waited, and then matched no row.
    has_waited_in_vain: bool,
}

/// Fails with the first probe whose answers differ.
fn compare_locks(
    [theirs, ours]: [&mut Side; 2],
    random: &mut SmallRng,
    sent: &[Sent; 3],
    waiter: Option<usize>,
) -> Result<(), String> {
    let may_be_closed = sent.iter().any(|it| DEFINING.iter().any(|part| it.all.contains(part)));
    for probe in probes::draw_probes(random, waiter.is_some()) {
        let Some(expected) = theirs.probe(&probe) else { continue };
        let got = ours.clients[PROBER].0.query(&probe).lines();
        // The steps compare the locks on tables.
        let is_closed = may_be_closed && [&expected, &got].iter().any(|it| it[0] == "ERROR 55P03");
        let is_admitted = || {
            probes::finds_more_free(&got, &expected)
                && admission_of_fewer_locks(sent).is_some_and(is_documented)
        };
        if got != expected && !is_closed && !is_admitted() {
            return Err(format!("{probe}\nPostgreSQL: {expected:?}\ntidepool:   {got:?}"));
        }
    }
    Ok(())
}

/// Returns how many steps came out alike, or the story of a difference.
fn play(
    grammar: Grammar,
    seed: u64,
    postgres: &Postgres,
    cluster: &Cluster,
) -> Result<usize, String> {
    let (random, name) = (&mut SmallRng::seed_from_u64(seed), format!("s{seed}"));
    let schema = format!("CREATE SCHEMA {name}; {}", grammar.draw_schema(random));
    let increments = match seed % 6 {
        _ if seed >= FIRST_LAZY_SCHEDULE => "lazy",
        0 | 3 => "locked",
        1 if grammar == Grammar::Wide => "deferred",
        _ => "committing",
    };
    let log_in = |port, user, setting| {
        let parameters = [("user", user), ("search_path", name.as_str()), setting];
        RawClient::log_in_with(port, PASSWORD, &parameters).unwrap()
    };
    let mut theirs = Side::new(&schema, "SELECT unnest(pg_blocking_pids($))", |_| {
        log_in(postgres.port(), "postgres", ("deadlock_timeout", "1h"))
    });
    let blockers = "SELECT blocker_pid FROM tidepool_lock_waits WHERE pid = $";
    let mut ours = Side::new(&schema, blockers, |client| {
        log_in(
            cluster.port(client % grammar.nodes()),
            "tidepool",
            ("tidepool.increments", increments),
        )
    });

    let (mut statuses, mut sent) = ([b'I'; 3], <[Sent; 3]>::default());
    let (mut waiter, mut story) = (None, format!("seed {seed}, {increments}: {schema}"));
    for step in 0..STEPS {
        let free: Vec<_> = (0..3).filter(|&client| Some(client) != waiter).collect();
        let client = *free.choose(random).unwrap();
        if statuses[client] == b'I' {
            sent[client] = Sent::default();
        }
        let query = grammar.draw_query(random, statuses[client], &sent[client]);
        sent[client].all += &format!("{query}; ");
        sent[client].last.clone_from(&query);
        story += &format!("\n{client}> {query}");
        let earlier = waiter.take();
        for side in [&mut theirs, &mut ours] {
            side.send(client, &query);
        }
        for client in std::iter::once(client).chain(earlier) {
            let expected = theirs.reaction(client);
            story += &format!("\n   {client}: {expected:?}");
            // Which of two waiters goes first, or loses a deadlock, is open.
            if earlier.is_some_and(|it| it != client) && matches!(expected, Reaction::Waits(_)) {
                return Ok(step);
            }
            let got = ours.reaction_like(client, &expected);
            if got != expected {
                let waiter = earlier.filter(|&it| it != client);
                let difference = Difference {
                    ours: &got,
                    theirs: &expected,
                    client,
                    sent: &sent,
                    waiter,
                    increments,
                };
                let further = difference.further_admission().filter(|_| grammar == Grammar::Wide);
                let Some(words) = difference.admission().or(further) else {
                    return Err(format!("{story}\ntidepool: {got:?}"));
                };
                assert!(is_documented(words), "{words}");
                return Ok(step);
            }
            match got {
                Reaction::Answered(lines, status) => {
                    let is_vain =
                        earlier == Some(client) && lines.iter().any(|it| it.ends_with(" 0"));
                    let was_vain = &mut sent[client].has_waited_in_vain;
                    (statuses[client], *was_vain) =
                        (status, status != b'I' && (*was_vain || is_vain));
                }
                Reaction::Waits(_) => waiter = Some(client),
            }
        }
        if increments == "lazy"
            && waiter.is_some_and(|it| admissions::may_be_past_booking(&sent, it))
        {
            return Ok(step);
        } else if grammar == Grammar::Wide {
            let locks = compare_locks([&mut theirs, &mut ours], random, &sent, waiter);
            locks.map_err(|difference| format!("{story}\n{PROBER}> {difference}"))?;
        }
    }
    Ok(STEPS)
}

fn play_all(grammar: Grammar, offset: u64, usual_count: u64) {
    let number = |name, usual| std::env::var(name).map_or(usual, |it| it.parse().unwrap());
    let (first, count) =
        (offset + number("TIDEPOOL_FIRST_SCHEDULE", 0), number("TIDEPOOL_SCHEDULES", usual_count));
    let cluster = start(&format!("--nodes {}", grammar.nodes()));
    let played = play_some(grammar, first, count, &Postgres::start(), &cluster);
    assert!(played > 0.5, "most schedules ended early");
}

/// Returns the share of their steps that were played.
fn play_some(
    grammar: Grammar,
    first: u64,
    count: u64,
    postgres: &Postgres,
    cluster: &Cluster,
) -> f64 {
    const THREADS: usize = 6;
    let outcomes: Vec<_> = std::thread::scope(|threads| {
        let share = |thread| {
            let seeds = (first..first + count).skip(thread).step_by(THREADS);
            let outcome =
                move |seed| play(grammar, seed, postgres, cluster).map_err(|it| println!("{it}\n"));
            threads.spawn(move || Vec::from_iter(seeds.map(outcome)))
        };
        let shares: Vec<_> = (0..THREADS).map(share).collect();
        shares.into_iter().flat_map(|share| share.join().unwrap()).collect()
    });
    let alike: usize = outcomes.iter().flatten().sum();
    println!("{alike} steps came out alike");
    assert!(outcomes.iter().all(Result::is_ok), "the schedules above came out differently");
    alike as f64 / (count as f64 * STEPS as f64)
}

#[test]
fn random_schedules_come_out_as_on_postgres() {
    play_all(Grammar::Basic, 0, 90);
}

#[test]
fn random_schedules_hold_the_locks_that_postgres_does() {
    play_all(Grammar::Wide, 0, 60);
}

#[test]
fn random_schedules_with_lazy_increments_differ_only_as_the_manual_says() {
    play_all(Grammar::Wide, FIRST_LAZY_SCHEDULE, 60);
}

#[test]
fn random_schedules_come_out_alike_with_other_shortcuts() {
    const COUNT: u64 = 6;
    let (postgres, mut played) = (Postgres::start(), Vec::new());
    for cluster in unusual_clusters("--nodes 4") {
        for grammar in [Grammar::Basic, Grammar::Wide] {
            let first = played.len() as u64 * COUNT;
            played.push(play_some(grammar, first, COUNT, &postgres, &cluster));
        }
    }
    assert!(played.iter().sum::<f64>() > played.len() as f64 / 2.0, "most schedules ended early");
}
