//! Scripts in which several clients take turns, with the answers that each must get.
//!
//! ```text
//! # A comment.
//! a> UPDATE t SET n = 1     client a sends a simple query, which indented lines continue
//! UPDATE 1                  its answer: rows, command tags, notices and errors
//! a| BEGIN; UPDATE ...      the same as one pipeline of the extended protocol, split at "; "
//! b& UPDATE t SET n = 2     b sends a query, which must wait for a lock
//! b<                        b's answer comes now
//! b!                        b hangs up; its next line opens a new connection
//! ```
//!
//! The same script is played against tidepool and against PostgreSQL. With `TIDEPOOL_RECORD=1`, a
//! script that is played is rewritten with the answers that it got.

use std::collections::BTreeMap;
use std::path::Path;
use std::time::Duration;

use crate::{RawClient, eventually};

/// A slow machine can make a statement seem to wait, but never the opposite.
const WAIT: Duration = Duration::from_millis(150);

/// Plays these scripts, or directories of them, from `crates/sql/pgwire/tests/scenarios`, all at once, each in a
/// schema of its own. `port_of` gets 0 for client a, 1 for b and so on.
pub fn play_all(
    directories: &[&str],
    parameters: &[(&str, &str)],
    password: &str,
    port_of: impl Fn(u16) -> u16 + Sync,
) {
    let root = crate::repository("crates/sql/pgwire/tests/scenarios");
    let scripts = directories.iter().map(|it| root.join(it)).flat_map(|it| match it.read_dir() {
        Ok(entries) => entries.map(|entry| entry.expect("a script").path()).collect(),
        Err(_) => vec![it],
    });
    let play_in_schema = |path: &Path| {
        let schema = format!("s{:x}", rand::random::<u64>());
        let parameters = [parameters, &[("search_path", &schema)]].concat();
        let connect = |client| {
            RawClient::log_in_with(port_of(client), password, &parameters).expect("a login")
        };
        assert_eq!(connect(0).query(&format!("CREATE SCHEMA {schema}")).lines(), ["CREATE SCHEMA"]);
        play(path, connect);
    };
    std::thread::scope(|threads| {
        for path in scripts {
            // So that a client which waits in vain says in which script.
            let thread = std::thread::Builder::new().name(path.display().to_string());
            thread.spawn_scoped(threads, move || play_in_schema(&path)).expect("a thread");
        }
    });
}

/// Plays one script. `connect` gets 0 for client a, 1 for b and so on.
pub fn play(path: &Path, connect: impl Fn(u16) -> RawClient) {
    let script = std::fs::read_to_string(path).expect("a script");
    let (mut clients, mut played) = (BTreeMap::new(), String::new());
    let mut lines = script.lines().zip(1..).peekable();
    let (mut differences, mut watcher) = (Vec::new(), None);
    while let Some((line, number)) = lines.next() {
        played += &format!("{line}\n");
        let Some((name, verb)) = step_of(line) else { continue };
        let mut sql = line[2..].trim().to_owned();
        while let Some((more, _)) = lines.next_if(|(line, _)| line.starts_with(' ')) {
            played += &format!("{more}\n");
            sql += &format!("\n{more}");
        }
        let client = clients.entry(name).or_insert_with(|| connect(u16::from(name - b'a')));
        let _step = Step(path, number);
        let answer = match verb {
            b'>' => client.query(&sql).lines(),
            b'|' => sql.split("; ").fold(client, RawClient::extended).sync().lines(),
            b'&' => {
                let watcher = watcher.get_or_insert_with(|| connect(0));
                let step = format!("{}:{number} waits for a lock", path.display());
                match comes_to_wait(client.query(&sql).send(), watcher, &step) {
                    true => Vec::new(),
                    false => vec!["(did not wait)".to_owned()],
                }
            }
            b'<' => client.lines(),
            _ => clients.remove(&name).map(|_| Vec::new()).unwrap_or_default(),
        };
        let is_answer = |(line, _): &(&str, _)| {
            !line.is_empty() && !line.starts_with('#') && step_of(line).is_none()
        };
        let expected: Vec<_> =
            std::iter::from_fn(|| lines.next_if(is_answer)).map(|(line, _)| line).collect();
        if answer != expected {
            differences.push(format!(
                "line {number}: {line}\n  expected {expected:?}\n  got      {answer:?}"
            ));
        }
        played.extend(answer.iter().map(|line| format!("{line}\n")));
    }
    if std::env::var_os("TIDEPOOL_RECORD").is_some() {
        return std::fs::write(path, played).expect("a writable script");
    }
    assert!(differences.is_empty(), "{}:\n{}", path.display(), differences.join("\n"));
}

/// Names the line at which a script has panicked, as it does if the server is silent.
struct Step<'a>(&'a Path, i32);

impl Drop for Step<'_> {
    fn drop(&mut self) {
        if std::thread::panicking() {
            eprintln!("at {}:{}", self.0.display(), self.1);
        }
    }
}

/// Silence alone may be a statement that has yet to reach its lock, so the server must say so too.
/// One without a cluster lists no sessions, and there silence has to do.
fn comes_to_wait(client: &RawClient, watcher: &mut RawClient, step: &str) -> bool {
    let question = format!(
        "SELECT pg_blocking_pids(pid) <> '{{}}' FROM pg_stat_activity WHERE pid = {}",
        client.process_id()
    );
    let mut is_silent = client.is_silent_for(WAIT);
    eventually(step, || {
        let is_settled = !is_silent || watcher.query(&question).lines()[0] != "(f)";
        is_silent &= client.is_silent_for(Duration::from_millis(1));
        is_settled
    });
    is_silent
}

fn step_of(line: &str) -> Option<(u8, u8)> {
    match *line.as_bytes() {
        [name @ b'a'..=b'z', verb @ (b'>' | b'|' | b'&' | b'<' | b'!'), ..] => Some((name, verb)),
        _ => None,
    }
}
