//! Every repeatable construct of SQL, at every size up to its limit, as an ordinary role.
//!
//! Tiny and huge statements are not enough: the huge ones are refused early, and it is the sizes just
//! below a limit that overflow a stack or meet a quadratic loop. Any answer will do but XX000, if it
//! comes in time and the node lives. `growth.txt` has the constructs.
//!
//! Stack frames differ between builds, so `scripts/grow-sql` runs this against the release build too,
//! and only there goes on to the sizes that take seconds. `GROW` chooses the lines that contain it.

use std::sync::Mutex;
use std::time::{Duration, Instant};

use tidepool_testbed::{Cluster, RawClient, describe, repository, succeed};

const SETUP: &str = "
    CREATE EXTENSION citext; CREATE EXTENSION hstore; CREATE EXTENSION ltree; CREATE EXTENSION pg_trgm;
    CREATE USER host PASSWORD 'guest' SUPERUSER;
    CREATE USER guest PASSWORD 'guest' CREATEROLE; GRANT ALL ON SCHEMA public TO guest; SET ROLE guest;
    CREATE TYPE pair AS (a int, b int);
    CREATE TABLE t (id int PRIMARY KEY, a int, \"and\" int, s text, v int[], j jsonb, p pair);
    CREATE INDEX ON t (a);
    INSERT INTO t SELECT i, i, i, 'x', '{1}', '{}', (1, 1)::pair FROM generate_series(1, 3) i";
const LANES: usize = 4;
const MEMORY: (&str, &str) = ("TIDEPOOL_MEMORY_MIB", "1500");
const TIMEOUT: Duration = Duration::from_secs(1);
/// The promise is about a second more. The rest is for a busy machine.
const PATIENCE: Duration = Duration::from_secs(6);
/// Each is at most half as much again as the last, so that none skips the band below a limit of depth.
const DEEP: [usize; 18] =
    [1, 2, 3, 5, 8, 12, 18, 27, 40, 60, 90, 135, 200, 300, 450, 600, 900, 1200];
const WIDE: [usize; 8] = [1490, 1800, 2700, 4000, 5400, 16_000, 60_000, 240_000];
const MAX_TEXT_BYTES: usize = 16 << 20;

#[test]
fn no_size_of_any_construct_harms_a_node() {
    let release = std::env::var("TIDEPOOL_RELEASE").ok();
    let sizes = [&DEEP[..], if release.is_some() { &WIDE } else { &WIDE[..1] }].concat();
    let text = std::fs::read_to_string(repository("crates/app/tidepool/tests/cluster/growth.txt"));
    let (text, chosen) = (text.unwrap(), std::env::var("GROW").unwrap_or_default());
    let is_construct = |line: &&str| !line.is_empty() && !line.starts_with("--");
    let constructs =
        Mutex::new(text.lines().filter(is_construct).filter(|it| it.contains(&chosen)));
    let next = || constructs.lock().unwrap().next();
    let failures = Mutex::new(Vec::new());
    let lane = || {
        let program = release.as_deref().unwrap_or(crate::TIDEPOOL);
        let cluster = Cluster::start_in(&[MEMORY], program, &["--nodes", "1"]);
        cluster.connect(0).batch_execute(SETUP).unwrap();
        while let Some(construct) = next() {
            if let Err(failure) = grow(&cluster, construct, &sizes) {
                eprintln!("{failure}: {construct}");
                failures.lock().unwrap().push(format!("{failure}: {construct}"));
                if cluster.process("node0").find().is_some() {
                    cluster.kill("node0");
                }
                succeed(cluster.tidepool(&["up"]).envs([MEMORY]));
            }
        }
    };
    std::thread::scope(|scope| (0..LANES).for_each(|_| _ = scope.spawn(lane)));
    assert_eq!(failures.into_inner().unwrap().join("\n"), "");
}

fn grow(cluster: &Cluster, construct: &str, sizes: &[usize]) -> Result<(), String> {
    let user = if construct.starts_with("/* superuser */") { "host" } else { "guest" };
    let login = [("user", user), ("database", "tidepool")];
    let client = &mut RawClient::log_in_with(cluster.port(0), "guest", &login)?;
    run(client, &format!("SET statement_timeout = {}", TIMEOUT.as_millis()))?;
    let mut next_size = 0;
    for &size in sizes {
        let sql = spell(construct, size);
        if size < next_size || sql.len() > MAX_TEXT_BYTES {
            continue;
        }
        // The padding has it parsed on another thread, as a long text is.
        let sql = format!("BEGIN; {sql} /* {} */", " ".repeat(size % 2 * 4096));
        let state = run(client, &sql).map_err(|failure| format!("{failure} at size {size}"))?;
        run(client, "ROLLBACK").map_err(|failure| format!("{failure} after size {size}"))?;
        match state.as_deref() {
            Some("57014" | "53200") => next_size = 8 * size,
            Some(state) if size == 1 => return Err(format!("{state}, so it tests nothing")),
            _ => {}
        }
    }
    Ok(())
}

/// Gives the SQLSTATE, if there is an error.
fn run(client: &mut RawClient, sql: &str) -> Result<Option<String>, String> {
    client.query(sql).send();
    let (sent, mut state, mut is_cancelled) = (Instant::now(), None, false);
    loop {
        // Each statement of a script has a timeout of its own.
        if sent.elapsed() > TIMEOUT + TIMEOUT / 4 && !std::mem::replace(&mut is_cancelled, true) {
            client.cancel();
        } else if sent.elapsed() > TIMEOUT + PATIENCE {
            return Err("no answer".to_owned());
        }
        if client.is_silent_for(TIMEOUT / 10) {
            continue;
        }
        match client.receive().ok_or("the connection ended")? {
            (b'Z', _) => return Ok(state),
            error @ (b'E', _) => match describe(&error).unwrap_or_default().split_once(' ') {
                Some((_, "XX000")) => return Err(String::from_utf8_lossy(&error.1).into_owned()),
                words => state = words.map(|(_, state)| state.to_owned()),
            },
            _ => {}
        }
    }
}

fn spell(construct: &str, size: usize) -> String {
    let construct = construct.replace("‹n›", &size.to_string());
    let mut parts = construct.split(['«', '»']);
    let mut sql = String::new();
    while let Some(once) = parts.next() {
        sql += once;
        let Some(repeated) = parts.next() else { break };
        for turn in 1..=size {
            sql +=
                &repeated.replace("‹i›", &turn.to_string()).replace("‹h›", &(turn - 1).to_string());
        }
    }
    sql
}
