//! Statements of every kind, tried by roles with random grants and policies.

use std::io;

use rand::prelude::*;

use crate::Pair;
use crate::client::Protocol;
use crate::grammar::Grammar;

const OBJECTS: &str = include_str!("../grammar/rights.sql");
const GRAMMAR: &str = include_str!("../grammar/rights.txt");
const GRANTS_IN_A_ROUND: usize = 60;
const STATEMENTS_FOR_A_GRANT: usize = 5;

impl Pair {
    /// Fails only where tidepool allows or shows more than PostgreSQL, or something else. What it
    /// denies besides is counted with its refusals.
    pub(crate) fn run_rights(&mut self, statements: usize, random: &mut StdRng) -> io::Result<()> {
        let schema = self.schema.clone();
        let grammar = Grammar::parse(&GRAMMAR.replace('@', &schema), self.version);
        let roles = ["a", "b", "c"].map(|letter| format!("{schema}_{letter}"));
        for _ in 0..statements.div_ceil(GRANTS_IN_A_ROUND * STATEMENTS_FOR_A_GRANT) {
            self.on_both(&roles.each_ref().map(|role| format!("CREATE ROLE {role};")).concat())?;
            self.on_both(OBJECTS)?;
            let mut history = String::new();
            for _ in 0..GRANTS_IN_A_ROUND {
                let grant = grammar.generate("grant", 1, random);
                if self.compare_outcome(&grant)? {
                    history.extend(["\n    ", &grant, ";"]);
                }
                for _ in 0..STATEMENTS_FOR_A_GRANT {
                    let [role, statement] =
                        ["role", "statement"].map(|it| grammar.generate(it, 1, random));
                    let known = self.report.differences.len();
                    self.try_as(&role, &statement)?;
                    self.report
                        .differences
                        .iter_mut()
                        .skip(known)
                        .for_each(|it| it.push_str(&history));
                }
            }
            self.on_both(&format!(
                "DROP SCHEMA {schema} CASCADE; DROP ROLE {};
                 CREATE SCHEMA {schema}; GRANT USAGE ON SCHEMA {schema} TO PUBLIC",
                roles.join(", ")
            ))?;
        }
        Ok(())
    }

    fn try_as(&mut self, role: &str, statement: &str) -> io::Result<()> {
        let writes = ["INSERT", "UPDATE", "DELETE", "WITH", "MERGE"]
            .iter()
            .any(|it| statement.starts_with(it));
        let effects =
            if writes { "; RESET ROLE; TABLE account; TABLE entry; TABLE card" } else { "" };
        let sql = format!("BEGIN; SET LOCAL ROLE {role}; {statement}{effects}");
        self.report.statements += 1;
        let ours = self.tidepool.ask(&sql, Protocol::Simple)?;
        let theirs = self.postgres.ask(&sql, Protocol::Simple)?;
        match ours.sqlstate.as_deref() {
            Some("0A000" | "42501") if theirs.sqlstate.is_none() => {
                let kind = statement.split_whitespace().take(2).collect::<Vec<_>>().join(" ");
                let reason = ours.message.replace(&self.schema, "");
                *self.report.refusals.entry(format!("{kind}: {reason}")).or_default() += 1;
            }
            // Which of two mistakes comes first tells nothing of any row.
            Some(state) if ["0A", "42"].contains(&&state[..2]) && theirs.sqlstate.is_some() => {
                self.report.errors += 1
            }
            // Nor does which of two rows fails first, if the role may get as far in PostgreSQL.
            Some("22012" | "P0004")
                if theirs.sqlstate.is_some()
                    && !theirs.message.starts_with("permission denied") =>
            {
                self.report.errors += 1
            }
            _ => self.judge(&sql, ours, theirs),
        }
        self.on_both("ROLLBACK")
    }
}
