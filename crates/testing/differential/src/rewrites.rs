//! The planner must change neither an answer nor how often a function runs.
//!
//! PostgreSQL gets each statement with its parts as subqueries. tidepool gets some of them as views or functions.

use std::io;

use rand::RngExt;
use rand::rngs::StdRng;

use crate::client::Protocol;
use crate::grammar::Grammar;
use crate::{Pair, QUERIES, TABLES};

const REWRITES: &str = include_str!("../grammar/rewrites.txt");
const FUNCTIONS: &str = include_str!("../grammar/rewrites.sql");
const TAKE_CALLS: &str =
    "WITH taken AS (DELETE FROM calls RETURNING *) SELECT *, count(*) FROM taken GROUP BY 1, 2";

/// A statement, with what makes its parts and what drops them.
#[derive(Default)]
struct Wrapped {
    before: String,
    statement: String,
    after: String,
}

impl Pair {
    pub(crate) fn run_rewrites(
        &mut self,
        statements: usize,
        random: &mut StdRng,
    ) -> io::Result<()> {
        let grammar = Grammar::parse(&[QUERIES, REWRITES].concat(), self.version);
        self.on_both(&[TABLES, FUNCTIONS].concat())?;
        for count in 0..statements {
            if count % 50 == 0 {
                self.on_both(&grammar.generate("refill", 0, random))?;
            }
            let marked = grammar.generate("rewritten", random.random_range(2..6), random);
            let differences = self.report.differences.len();
            let plain =
                marked.replace("{{", "(").replace("}}", ")").replace("/* fence */", "OFFSET 0");
            self.compare_wrapped(&plain, &wrap(marked, random))?;
            if self.report.differences.len() > differences {
                self.on_both(&grammar.generate("refill", 0, random))?;
            }
        }
        Ok(())
    }

    fn compare_wrapped(&mut self, plain: &str, wrapped: &Wrapped) -> io::Result<()> {
        self.report.statements += 1;
        let mut ours = self.tidepool.ask(&wrapped.before, Protocol::Simple)?;
        if ours.sqlstate.is_none() {
            ours = self.tidepool.ask(&wrapped.statement, Protocol::Simple)?;
            self.tidepool.rows(&wrapped.after)?;
        }
        if ours.sqlstate.as_deref() == Some("0A000") {
            *self.report.refusals.entry(ours.message).or_default() += 1;
            return Ok(());
        }
        let mut theirs = self.postgres.ask(plain, Protocol::Simple)?;
        for table in ours.results.iter_mut().chain(&mut theirs.results) {
            table.columns.iter_mut().for_each(|column| column.2 = -1);
        }
        let blamed = format!("{}{}", wrapped.before, wrapped.statement);
        self.judge(&blamed, ours, theirs);
        self.check(TAKE_CALLS, Protocol::Simple, &format!("the calls of {blamed}"))
    }
}

/// Innermost parts first.
fn wrap(statement: String, random: &mut StdRng) -> Wrapped {
    const RETURNS: &str =
        "RETURNS TABLE (id int, k int, big bigint, amount numeric, name text, flag bool, day date)";
    let mut wrapped = Wrapped { statement, ..Wrapped::default() };
    for number in 0.. {
        let Some(end) = wrapped.statement.find("}}") else { break };
        let start = wrapped.statement[..end].rfind("{{").expect("marks come in pairs");
        let query = &wrapped.statement[start + 2..end];
        let is_volatile = query.contains("logged") || query.contains("passed_on");
        let (name, volatility) = match is_volatile {
            true => (format!("logged_{number}"), "VOLATILE"),
            false => (format!("part_{number}"), "STABLE"),
        };
        let (kind, part, definition) = match random.random_range(0..3) {
            0 => ("VIEW", name, format!("AS {query}")),
            1 => (
                "FUNCTION",
                format!("{name}()"),
                format!("{RETURNS} {volatility} LANGUAGE sql AS $${query}$$"),
            ),
            _ => ("", format!("({query})"), String::new()),
        };
        if !kind.is_empty() {
            wrapped.before += &format!("CREATE {kind} {part} {definition};\n");
            wrapped.after.insert_str(0, &format!("DROP {kind} {part};"));
        }
        wrapped.statement.replace_range(start..end + 2, &part);
    }
    wrapped
}
