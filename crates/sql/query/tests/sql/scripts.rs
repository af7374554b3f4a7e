//! Runs the files in `scripts/`. Each holds statements and what they must print:
//!
//! ```text
//! -- A comment.
//! > SELECT 1 + $1, 'one statement may go on'
//!   || ' over indented lines' \bind 2
//! 3 | one statement may go on over indented lines
//! b> UPDATE accounts SET balance = 0
//! (waits)
//! ```
//!
//! A name before `>` is another connection. After a statement, `\bind` gives its parameters,
//! `\describe` prints its types, and `\requests` counts its round trips to the engine.
//!
//! To write a script, leave the answers out, run with `REWRITE=1`, and read what came.

use std::collections::BTreeMap;
use std::fmt::Write;
use std::pin::Pin;
use std::task::{Context, Poll, Waker};

use tidepool_base::switches::Marks;
use tidepool_base::{Shortcut, Shortcuts};
use tidepool_query::Command;
use tidepool_txn::MemoryEngine;

use crate::connection::{Answer, Connection, Database};

macro_rules! scripts {
    ($($name:ident),*) => {$(
        #[test]
        fn $name() {
            check(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/sql/scripts/", stringify!($name), ".sql"));
        }
    )*};
}

scripts!(expressions, joins, subqueries, grouping, windows, writes, plans, increments, locks);

type Running = Pin<Box<dyn Future<Output = (Connection, String)>>>;

/// Flat programs must give the operators' answers, after the same waits and round trips.
fn check(path: &str) {
    let script = std::fs::read_to_string(path).unwrap();
    for is_flat in [false, true] {
        let _switches = Shortcuts::current().with(Shortcut::FlatPrograms, is_flat).set_for_thread();
        let printed = run(&script);
        if std::env::var_os("REWRITE").is_some() {
            return std::fs::write(path, printed).unwrap();
        }
        for (number, (expected, found)) in (1..).zip(script.lines().zip(printed.lines())) {
            assert_eq!(found, expected, "{path}:{number}, flat: {is_flat}");
        }
        assert_eq!(printed.lines().count(), script.lines().count(), "{path}");
    }
}

#[test]
fn statements_by_key_take_every_step_of_a_flat_program() {
    let marks = Marks::start();
    check(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/sql/scripts/keys.sql"));
    let steps = ["computes", "reads", "searches", "locks", "updates", "deletes", "inserts"];
    for step in steps.into_iter().chain([
        "meets_a_conflict",
        "decodes_the_rest",
        "declines",
        "needs_a_snapshot",
    ]) {
        let count = marks.count(&format!("flat_program_{step}"));
        assert!(count > 0 || !cfg!(debug_assertions), "none {step}");
    }
    assert!(marks.count("update_is_spliced") > 0 || !cfg!(debug_assertions));
}

fn run(script: &str) -> String {
    let (database, mut printed) = (Database::new(), String::new());
    let mut idle: BTreeMap<&str, Connection> = BTreeMap::new();
    let mut running: Vec<(&str, Running)> = Vec::new();
    let mut lines = script.lines().peekable();
    while let Some(line) = lines.next() {
        let Some((name, first)) =
            line.split_once("> ").filter(|(name, _)| name.len() <= 1 && !line.starts_with('-'))
        else {
            if line.is_empty() || line.starts_with("-- ") {
                writeln!(printed, "{line}").unwrap();
            }
            continue;
        };
        let mut statement = first.to_owned();
        writeln!(printed, "{line}").unwrap();
        while let Some(more) = lines.next_if(|line| line.starts_with("  ")) {
            statement += more;
            writeln!(printed, "{more}").unwrap();
        }
        let connection = idle.remove(name).unwrap_or_else(|| database.connect());
        running
            .insert(0, (name, Box::pin(perform(connection, statement, database.engine.clone()))));

        // Everyone runs until all that are left wait for a lock, also on a second look.
        let mut quiet_rounds = 0;
        while quiet_rounds < 2 {
            let before = running.len();
            running.retain_mut(|(other, work)| {
                match work.as_mut().poll(&mut Context::from_waker(Waker::noop())) {
                    Poll::Pending => true,
                    Poll::Ready((connection, answer)) => {
                        let prefix =
                            if *other == name { String::new() } else { format!("{other}: ") };
                        answer
                            .lines()
                            .for_each(|line| writeln!(printed, "{prefix}{line}").unwrap());
                        idle.insert(other, connection);
                        false
                    }
                }
            });
            let is_quiet = running.len() == before && running.len() == database.engine.waiting();
            quiet_rounds = if is_quiet { quiet_rounds + 1 } else { 0 };
        }
        if !idle.contains_key(name) {
            printed += "(waits)\n";
        }
    }
    printed
}

async fn perform(
    mut connection: Connection,
    statement: String,
    engine: std::rc::Rc<MemoryEngine>,
) -> (Connection, String) {
    let mut parts = statement.split(" \\");
    let (sql, options) = (parts.next().unwrap_or_default().trim_end(), parts.collect::<Vec<_>>());
    let bound = options.iter().find_map(|option| option.strip_prefix("bind"));
    let parameters: Vec<_> = bound.unwrap_or_default().split_whitespace().collect();
    let (requests, reruns) = (engine.requests(), connection.reruns);
    let mut text = match connection.run(sql, &parameters).await {
        Ok(answer) => show(&answer, options.contains(&"describe")),
        Err(error) => format!("ERROR {error}\n"),
    };
    if options.contains(&"requests") {
        let again = if connection.reruns > reruns { ", in two runs" } else { "" };
        writeln!(text, "(requests: {}{again})", engine.requests() - requests).unwrap();
    }
    (connection, text)
}

fn show(answer: &Answer, describes: bool) -> String {
    let Some(plan) = &answer.plan else { return String::new() };
    let mut lines = Vec::new();
    if describes {
        lines.extend((1..).zip(plan.parameters()).map(|(number, of)| format!("${number} {of}")));
        let columns = plan.columns().unwrap_or_default().iter();
        lines.push(
            columns
                .map(|it| format!("{} {}", it.name, it.data_type.to_sql()))
                .collect::<Vec<_>>()
                .join(" | "),
        );
    }
    // Leading spaces would read as more of the statement.
    let margin = if plan.command() == Command::Explain { ": " } else { "" };
    lines.extend(answer.rows.iter().map(|row| format!("{margin}{}", row.join(" | "))));
    match plan.command() {
        Command::Select if answer.rows.is_empty() => lines.push("(no rows)".into()),
        Command::Select | Command::Explain => {}
        command => {
            lines.push(format!("{} {}", format!("{command:?}").to_uppercase(), answer.count))
        }
    }
    lines.iter().filter(|line| !line.is_empty()).map(|line| format!("{line}\n")).collect()
}
