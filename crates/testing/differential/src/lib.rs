//! Sends the same statements to PostgreSQL and to tidepool, and compares the answers: rows, column
//! names, types and modifiers, command tags and SQLSTATEs. tidepool may answer 0A000 instead.
//!
//! Statements come from `scripts/`, written by hand, and from `grammar/`. The grammars avoid only
//! what SQL leaves open, such as which of two errors comes first or which of two equal rows a
//! LIMIT keeps, and what differs between versions of PostgreSQL.

mod calls;
mod client;
mod cross;
mod definitions;
mod grammar;
mod regression;
mod rewrites;
mod rights;
mod sqlsmith;

use std::collections::{BTreeMap, HashSet};
use std::{fmt, io};

use postgres::Config;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use crate::client::{Answer, Client, Protocol, Table};
pub use crate::cross::{Cell, run_cross};
use crate::grammar::Grammar;
pub use crate::regression::{Findings, replay_regression};

const EXPRESSIONS: &str = include_str!("../grammar/expressions.txt");
const QUERIES: &str = include_str!("../grammar/queries.txt");
const TABLES: &str = include_str!("../grammar/tables.sql");
const TIME_ZONES: [&str; 4] = ["UTC", "America/New_York", "Asia/Kolkata", "Australia/Lord_Howe"];

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Subject {
    /// Literals, casts, operators and functions of all types.
    Expressions,
    /// Joins, subqueries, aggregates, windows and set operations.
    Queries,
    /// INSERT, UPDATE and DELETE, against constraints.
    Changes,
    /// Calls that are logged, windows and grouping sets, with parts in views and functions.
    Rewrites,
    /// DDL under views, policies, functions and every other kind of stored definition.
    Definitions,
    /// Statements of every kind, by roles with random grants and policies.
    Rights,
    /// Whatever the program `sqlsmith` makes up. Its rows are not compared.
    Sqlsmith,
}

#[derive(Default)]
pub struct Report {
    pub statements: usize,
    /// Those that failed alike on both.
    pub errors: usize,
    /// How often tidepool answered 0A000, by message.
    pub refusals: BTreeMap<String, usize>,
    pub differences: Vec<String>,
}

/// A connection to each, in a new schema of its own. PostgreSQL's database must be in UTF8, with
/// the locale C.UTF-8.
pub struct Pair {
    postgres: Client,
    tidepool: Client,
    version: u32,
    /// PostgreSQL's.
    config: Config,
    schema: String,
    /// Only in scripts: the modifiers that PostgreSQL reports depend on its plan.
    compares_modifiers: bool,
    pub report: Report,
}

impl Pair {
    pub fn connect(config: &Config, tidepool: &Config) -> io::Result<Pair> {
        let mut postgres = Client::connect(config)?;
        let version = postgres.rows("SET jit = off; SHOW server_version_num")?.concat().concat();
        let mut pair = Pair {
            postgres,
            tidepool: Client::connect(tidepool)?,
            version: version.parse::<u32>().map_err(io::Error::other)? / 10000,
            config: config.clone(),
            schema: format!("differential_{:x}", rand::random::<u64>()),
            compares_modifiers: true,
            report: Report::default(),
        };
        pair.on_both(&format!(
            "CREATE SCHEMA {0}; GRANT USAGE ON SCHEMA {0} TO PUBLIC",
            pair.schema
        ))?;
        pair.on_both(&format!("SET search_path = {}; SET TimeZone = 'UTC'", pair.schema))?;
        Ok(pair)
    }

    /// A statement ends with a semicolon at the end of a line, outside `$$`.
    pub fn run_script(&mut self, script: &str) -> io::Result<()> {
        let mut statement = String::new();
        for line in script.lines() {
            statement.extend([line, "\n"]);
            if line.ends_with(';') && statement.matches("$$").count().is_multiple_of(2) {
                self.compare(statement.trim(), Protocol::Simple)?;
                statement.clear();
            }
        }
        Ok(())
    }

    pub fn run_generated(
        &mut self,
        subject: Subject,
        statements: usize,
        seed: u64,
    ) -> io::Result<()> {
        let random = &mut StdRng::seed_from_u64(seed);
        let mut grammar = Grammar::parse(
            if subject == Subject::Expressions { EXPRESSIONS } else { QUERIES },
            self.version,
        );
        match subject {
            Subject::Expressions => calls::add_to(&mut grammar, &mut self.postgres, self.version)?,
            Subject::Queries | Subject::Changes => self.on_both(TABLES)?,
            Subject::Definitions => return self.run_definitions(statements, random),
            Subject::Rewrites => return self.run_rewrites(statements, random),
            Subject::Rights => return self.run_rights(statements, random),
            Subject::Sqlsmith => {
                self.on_both(TABLES)?;
                self.on_both(&grammar.generate("refill", 0, random))?;
                return self.run_sqlsmith(statements, seed);
            }
        }
        self.compares_modifiers = false;
        for count in 0..statements {
            if count % 500 == 0 {
                self.on_both(&format!(
                    "SET TimeZone = '{}'",
                    TIME_ZONES.choose(random).unwrap_or(&"UTC")
                ))?;
            }
            if count % 100 == 0 && subject != Subject::Expressions {
                self.on_both(&grammar.generate("refill", 0, random))?;
            }
            let (rule, depth) = match subject {
                Subject::Expressions => ("statement", random.random_range(1..5)),
                Subject::Changes => ("changes", random.random_range(1..4)),
                _ => ("statement", random.random_range(1..6)),
            };
            let sql = grammar.generate(rule, depth, random);
            let in_binary = !sql.contains(';') && random.random_bool(0.2);
            let differences = self.report.differences.len();
            self.compare(&sql, if in_binary { Protocol::Binary } else { Protocol::Simple })?;
            if subject == Subject::Changes {
                self.on_both("ROLLBACK")?;
                self.check("TABLE account; TABLE entry; TABLE pair", Protocol::Simple, &sql)?;
                if self.report.differences.len() > differences {
                    self.on_both(&grammar.generate("refill", 0, random))?;
                }
            }
        }
        Ok(())
    }

    fn on_both(&mut self, sql: &str) -> io::Result<()> {
        self.postgres.rows(sql).and(self.tidepool.rows(sql)).map(drop)
    }

    fn compare(&mut self, sql: &str, protocol: Protocol) -> io::Result<()> {
        self.report.statements += 1;
        self.check(sql, protocol, sql)
    }

    /// For statements that may be wrong in several ways at once, so that any error is as good as
    /// another. Returns whether it succeeded.
    fn compare_outcome(&mut self, sql: &str) -> io::Result<bool> {
        self.report.statements += 1;
        let ours = self.tidepool.ask(sql, Protocol::Simple)?;
        if ours.sqlstate.as_deref() == Some("0A000") {
            *self.report.refusals.entry(ours.message).or_default() += 1;
            return Ok(false);
        }
        let (mut theirs, has_succeeded) =
            (self.postgres.ask(sql, Protocol::Simple)?, ours.sqlstate.is_none());
        if ours.sqlstate.as_ref().is_some_and(|it| !it.starts_with("XX"))
            && theirs.sqlstate.is_some()
        {
            theirs.sqlstate.clone_from(&ours.sqlstate);
        }
        self.judge(sql, ours, theirs);
        Ok(has_succeeded)
    }

    /// Compares two answers whose rows are in no order.
    fn judge(&mut self, sql: &str, mut ours: Answer, mut theirs: Answer) {
        ours.results.iter_mut().chain(&mut theirs.results).for_each(|table| table.rows.sort());
        self.note_answers(sql, &ours, &theirs);
    }

    fn note_answers(&mut self, blamed: &str, ours: &Answer, theirs: &Answer) {
        if ours.agrees_with(theirs) {
            self.report.errors += usize::from(ours.sqlstate.is_some());
        } else {
            let (left, right) = (describe(theirs, ours), describe(ours, theirs));
            self.report
                .differences
                .push(format!("{blamed}\n  postgres: {left}\n  tidepool: {right}"));
        }
    }

    /// tidepool goes first, so that what it refuses changes nothing in PostgreSQL either.
    fn check(&mut self, sql: &str, protocol: Protocol, blamed: &str) -> io::Result<()> {
        let blame = |error: io::Error| io::Error::other(format!("{blamed}: {error}"));
        let mut ours = self.tidepool.ask(sql, protocol).map_err(blame)?;
        if ours.sqlstate.as_deref() == Some("0A000") {
            *self.report.refusals.entry(ours.message).or_default() += 1;
            return Ok(());
        }
        let mut theirs = self.postgres.ask(sql, protocol).map_err(blame)?;
        for table in ours.results.iter_mut().chain(&mut theirs.results) {
            if !ends_with_order_by(sql) {
                table.rows.sort();
            }
            if protocol == Protocol::Binary {
                table.forget_null_flags();
            }
            if !self.compares_modifiers {
                table.columns.iter_mut().for_each(|column| column.2 = -1);
            }
        }
        self.note_answers(blamed, &ours, &theirs);
        Ok(())
    }
}

/// Whether the statement has an ORDER BY outside all parentheses.
fn ends_with_order_by(sql: &str) -> bool {
    let is_balanced = |tail: &str| tail.matches('(').count() == tail.matches(')').count();
    !sql.trim_end_matches(';').contains(';')
        && sql.rmatch_indices("ORDER BY").any(|(start, _)| is_balanced(&sql[start..]))
}

/// The first result that the other answer lacks, and the error.
fn describe(answer: &Answer, other: &Answer) -> String {
    let mut results = answer.results.iter().enumerate();
    let differing = results.find(|(index, table)| other.results.get(*index) != Some(table)).map(
        |(index, table)| {
            let theirs: HashSet<_> =
                other.results.get(index).into_iter().flat_map(|table| &table.rows).collect();
            let unique: Vec<_> =
                table.rows.iter().filter(|row| !theirs.contains(row)).cloned().collect();
            let rows = if unique.is_empty() { table.rows.clone() } else { unique };
            Table { columns: table.columns.clone(), rows, tag: table.tag.clone() }.to_string()
        },
    );
    let error = answer.sqlstate.as_ref().map(|sqlstate| format!("{sqlstate} {}", answer.message));
    differing.into_iter().chain(error).collect::<Vec<_>>().join(", then ")
}

impl Report {
    pub fn refused(&self) -> usize {
        self.refusals.values().sum()
    }

    pub fn merge(&mut self, other: Report) {
        self.statements += other.statements;
        self.errors += other.errors;
        self.differences.extend(other.differences);
        for (message, count) in other.refusals {
            *self.refusals.entry(message).or_default() += count;
        }
    }
}

/// The shortest differences, the commonest refusals, and the totals.
impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let shown = formatter.precision().unwrap_or(20);
        let mut differences: Vec<&String> = self.differences.iter().collect();
        differences.sort_by_key(|difference| (difference.find("\n  postgres"), *difference));
        differences.dedup();
        differences
            .iter()
            .take(shown)
            .try_for_each(|difference| writeln!(formatter, "{difference}"))?;
        let mut refusals: Vec<_> = self.refusals.iter().collect();
        refusals.sort_by_key(|(_, count)| std::cmp::Reverse(**count));
        refusals.iter().take(shown).try_for_each(|(message, count)| {
            writeln!(formatter, "{count:>6} x 0A000: {message}")
        })?;
        let share = |count: usize| 100.0 * count as f64 / self.statements.max(1) as f64;
        write!(
            formatter,
            "{} statements: {} different, {} refused ({:.2}%), {} the same error ({:.1}%)",
            self.statements,
            self.differences.len(),
            self.refused(),
            share(self.refused()),
            self.errors,
            share(self.errors),
        )
    }
}
