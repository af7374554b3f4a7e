//! Replays PostgreSQL's own regression tests, from a checkout of it, against both servers.
//!
//! The tests build on each other, so both databases must go on holding the same things. A statement
//! that tidepool refuses is not sent to PostgreSQL, and one that fails is rolled back there.

mod script;

use std::collections::BTreeMap;
use std::path::Path;
use std::{fmt, fs, io};

use postgres::Config;
use regex_automata::meta::Regex;

use self::script::Step;
use crate::client::{Answer, Client};
use crate::{describe, ends_with_order_by};

const UNSPECIFIED: &str = include_str!("../../regression/unspecified.txt");

/// Replays the tests in the order of their schedule. Both databases must be empty.
pub fn replay_regression(
    checkout: &Path,
    postgres: &Config,
    tidepool: &Config,
) -> io::Result<Findings> {
    let directory = checkout.join("src/test/regress").canonicalize()?;
    let schedule = fs::read_to_string(directory.join("parallel_schedule"))?;
    let tests = schedule.lines().filter_map(|line| line.strip_prefix("test:"));
    let (rules, mut findings) = (Rule::parse(UNSPECIFIED), Findings::default());
    for test in tests.flat_map(str::split_whitespace) {
        let script = fs::read(directory.join(format!("sql/{test}.sql")))?;
        let mut sessions = Sessions::connect(postgres, tidepool)?;
        for step in script::steps(&String::from_utf8_lossy(&script), &directory) {
            let Step::Statement { line, sql, data } = step else {
                sessions = Sessions::connect(postgres, tidepool)?;
                continue;
            };
            let place = format!("{test}:{line}: {sql}");
            let outcome = sessions.compare(&sql, &data).or_else(|error| {
                sessions = Sessions::connect(postgres, tidepool)
                    .map_err(|_| io::Error::other(format!("{place}: {error}")))?;
                io::Result::Ok(Outcome::Different(Difference::LostConnection, error.to_string()))
            })?;
            findings.add(place, outcome, &rules);
        }
    }
    Ok(findings)
}

enum Outcome {
    Same,
    Refused(String),
    Different(Difference, String),
}

/// The worst first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Difference {
    LostConnection,
    OtherRows,
    SuccessForError,
    ErrorForSuccess,
    OtherSqlstate,
}

struct Sessions {
    postgres: Client,
    tidepool: Client,
}

impl Sessions {
    fn connect(postgres: &Config, tidepool: &Config) -> io::Result<Sessions> {
        let connect = |config| {
            let mut client = Client::connect(config)?;
            client.rows("SET TimeZone = 'America/Los_Angeles'; SET statement_timeout = '20s'")?;
            io::Result::Ok(client)
        };
        Ok(Sessions { postgres: connect(postgres)?, tidepool: connect(tidepool)? })
    }

    fn compare(&mut self, sql: &str, data: &[u8]) -> io::Result<Outcome> {
        let mut ours = self.tidepool.ask_with_data(sql, data)?;
        let mut theirs = match ours.sqlstate.as_deref() {
            Some("0A000") => {
                self.fail_postgres()?;
                return Ok(Outcome::Refused(ours.message));
            }
            Some(sqlstate) => self.try_on_postgres(sql, data, sqlstate)?,
            None => self.postgres.ask_with_data(sql, data)?,
        };
        for table in ours.results.iter_mut().chain(&mut theirs.results) {
            if !ends_with_order_by(&sql.to_uppercase()) {
                table.rows.sort();
            }
            table.columns.iter_mut().for_each(|column| column.2 = -1);
        }
        let difference = match (&theirs.sqlstate, &ours.sqlstate) {
            (None, None) if ours.results != theirs.results => Difference::OtherRows,
            (Some(_), None) => Difference::SuccessForError,
            (None, Some(_)) => Difference::ErrorForSuccess,
            (theirs, ours) if theirs != ours => Difference::OtherSqlstate,
            _ => return Ok(Outcome::Same),
        };
        let (left, right) = (describe(&theirs, &ours), describe(&ours, &theirs));
        Ok(Outcome::Different(difference, format!("postgres: {left}\n  tidepool: {right}")))
    }

    /// Asks PostgreSQL about a statement that has failed on tidepool, and undoes it.
    fn try_on_postgres(&mut self, sql: &str, data: &[u8], sqlstate: &str) -> io::Result<Answer> {
        let is_about_blocks = |sqlstate: &str| matches!(sqlstate, "25P01" | "25001" | "2D000");
        if !self.postgres.is_in_block() && !is_about_blocks(sqlstate) {
            self.postgres.rows("BEGIN")?;
            let mut answer = self.postgres.ask_with_data(sql, data)?;
            if answer.sqlstate.is_none() {
                answer.sqlstate =
                    self.postgres.ask_with_data("SET CONSTRAINTS ALL IMMEDIATE", &[])?.sqlstate;
            }
            self.postgres.rows("ROLLBACK")?;
            if !answer.sqlstate.as_deref().is_some_and(is_about_blocks) {
                return Ok(answer);
            }
        }
        let answer = self.postgres.ask_with_data(sql, data)?;
        self.fail_postgres()?;
        Ok(answer)
    }

    /// Leaves PostgreSQL's transaction as a failed statement has left tidepool's.
    fn fail_postgres(&mut self) -> io::Result<()> {
        let sql = if self.tidepool.is_in_block() { "BEGIN; SELECT 1 / 0" } else { "ROLLBACK" };
        self.postgres.ask_with_data(sql, &[]).map(drop)
    }
}

/// Why some statements may be answered differently.
struct Rule {
    reason: &'static str,
    statements: Regex,
}

impl Rule {
    fn parse(text: &'static str) -> Vec<Rule> {
        let (mut rules, mut reason) = (Vec::new(), "");
        for line in text.lines().filter(|line| !line.is_empty() && !line.starts_with('#')) {
            let Some(pattern) = line.strip_prefix("    ") else {
                reason = line;
                continue;
            };
            let statements = Regex::new(&format!("(?is){pattern}"));
            rules.push(Rule { reason, statements: statements.expect("a valid pattern") });
        }
        rules
    }
}

#[derive(Default)]
pub struct Findings {
    statements: usize,
    /// By message.
    refusals: BTreeMap<String, usize>,
    /// By reason.
    unspecified: BTreeMap<&'static str, Vec<String>>,
    differences: BTreeMap<Difference, Vec<String>>,
}

impl Findings {
    fn add(&mut self, place: String, outcome: Outcome, rules: &[Rule]) {
        self.statements += 1;
        let (difference, answers) = match outcome {
            Outcome::Same => return,
            Outcome::Refused(message) => return *self.refusals.entry(message).or_default() += 1,
            Outcome::Different(difference, answers) => (difference, answers),
        };
        let text = format!("{place}\n  {answers}");
        match rules.iter().find(|rule| rule.statements.is_match(&place)) {
            Some(rule) if difference != Difference::LostConnection => {
                self.unspecified.entry(rule.reason).or_default().push(text);
            }
            _ => self.differences.entry(difference).or_default().push(text),
        }
    }

    /// Whether a statement went through and gave something else than PostgreSQL gives.
    pub fn has_wrong_answers(&self) -> bool {
        self.differences.keys().any(|difference| *difference <= Difference::SuccessForError)
    }
}

impl fmt::Display for Findings {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let shown = formatter.precision().unwrap_or(20);
        for (difference, cases) in &self.differences {
            for case in cases.iter().take(shown) {
                writeln!(formatter, "{difference:?} at {case}")?;
            }
        }
        for (reason, cases) in &self.unspecified {
            for case in cases.iter().take(shown) {
                writeln!(formatter, "{reason}, at {case}")?;
            }
        }
        let mut refusals: Vec<_> = self.refusals.iter().collect();
        refusals.sort_by_key(|(_, count)| std::cmp::Reverse(**count));
        for (message, count) in refusals.iter().take(shown) {
            writeln!(formatter, "{count:>6} x 0A000: {message}")?;
        }
        for (reason, cases) in &self.unspecified {
            writeln!(formatter, "{:>6} x may differ: {reason}", cases.len())?;
        }
        for (difference, cases) in &self.differences {
            writeln!(formatter, "{:>6} x {difference:?}", cases.len())?;
        }
        let refused: usize = self.refusals.values().sum();
        let share = 100.0 * refused as f64 / self.statements.max(1) as f64;
        write!(formatter, "{} statements, {refused} refused ({share:.1}%)", self.statements)
    }
}
