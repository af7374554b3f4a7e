//! Replays PostgreSQL's own regression tests, from a checkout of it, against both servers.
//!
//! The tests build on each other, so both databases must go on holding the same things. A statement
//! that tidepool refuses is not sent to PostgreSQL, and one that fails is rolled back there.

mod rules;
mod script;

use std::collections::BTreeMap;
use std::path::Path;
use std::{fmt, fs, io};

use postgres::Config;

use self::rules::{Latitude, Rule};
use self::script::Step;
use crate::client::Row;
use crate::client::{Answer, Client};
use crate::{describe, ends_with_order_by};

const UNSPECIFIED: &str = include_str!("../../regression/unspecified.txt");
const ANSWERS: &str = include_str!("../../regression/answers.txt");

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
            let rules: Vec<_> = rules.iter().filter(|rule| rule.covers(test, line, &sql)).collect();
            let outcome = sessions
                .compare(&format!("{test}:{line}"), &sql, &data, &rules)
                .or_else(|error| {
                    sessions = Sessions::connect(postgres, tidepool)
                        .map_err(|_| io::Error::other(format!("{place}: {error}")))?;
                    io::Result::Ok(Outcome::Different(
                        Difference::LostConnection,
                        error.to_string(),
                    ))
                })?;
            findings.add(place, outcome);
        }
    }
    Ok(findings)
}

enum Outcome {
    Same,
    Refused(String),
    Different(Difference, String),
    /// With the reason why it may differ.
    Unspecified(&'static str, String),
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

    fn compare(
        &mut self,
        place: &str,
        sql: &str,
        data: &[u8],
        rules: &[&Rule],
    ) -> io::Result<Outcome> {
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
        let record = format!("{place}: {}", rules::summary(&ours));
        let answers = format!("postgres: {left}\n  tidepool: {right}\n  in short: {record}");
        for rule in rules {
            if self.is_within(&rule.latitude, &theirs, &ours, &record)? {
                return Ok(Outcome::Unspecified(rule.reason, answers));
            }
        }
        Ok(Outcome::Different(difference, answers))
    }

    fn is_within(
        &mut self,
        latitude: &Latitude,
        theirs: &Answer,
        ours: &Answer,
        record: &str,
    ) -> io::Result<bool> {
        let is_recorded = || ANSWERS.lines().any(|line| line == record);
        let ([left], [right], None, None) =
            (&theirs.results[..], &ours.results[..], &theirs.sqlstate, &ours.sqlstate)
        else {
            return Ok(match latitude {
                Latitude::Success => theirs.sqlstate.is_some() && ours.sqlstate.is_none(),
                _ => matches!(latitude, Latitude::Recorded) && is_recorded(),
            });
        };
        Ok(match latitude {
            Latitude::Recorded => is_recorded(),
            Latitude::Success => false,
            Latitude::Types => left.rows == right.rows,
            _ if left.columns != right.columns => false,
            Latitude::Rows => !right.rows.is_empty(),
            Latitude::Order => rules::without(left, &[]) == rules::without(right, &[]),
            Latitude::Columns(free) => rules::without(left, free) == rules::without(right, free),
            Latitude::Wording => match (&left.rows.concat()[..], &right.rows.concat()[..]) {
                ([Some(left)], [Some(right)]) => {
                    let plan = self.plan_of(left)?;
                    plan.is_some() && plan == self.plan_of(right)?
                }
                _ => false,
            },
        })
    }

    /// What PostgreSQL makes of a query, in full. `None` if it fails.
    fn plan_of(&mut self, query: &[u8]) -> io::Result<Option<Vec<Row>>> {
        let (begin, end) = match self.postgres.is_in_block() {
            true => ("SAVEPOINT wording", "ROLLBACK TO wording; RELEASE wording"),
            false => ("BEGIN", "ROLLBACK"),
        };
        let explain = format!("EXPLAIN (VERBOSE, COSTS OFF) {}", String::from_utf8_lossy(query));
        self.postgres.rows(begin)?;
        let mut answer = self.postgres.ask_with_data(&explain, &[])?;
        self.postgres.rows(end)?;
        Ok(answer.results.pop().map(|plan| plan.rows))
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
    fn add(&mut self, place: String, outcome: Outcome) {
        self.statements += 1;
        let text = |answers| format!("{place}\n  {answers}");
        match outcome {
            Outcome::Same => {}
            Outcome::Refused(message) => *self.refusals.entry(message).or_default() += 1,
            Outcome::Different(difference, answers) => {
                self.differences.entry(difference).or_default().push(text(answers))
            }
            Outcome::Unspecified(reason, answers) => {
                self.unspecified.entry(reason).or_default().push(text(answers))
            }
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
