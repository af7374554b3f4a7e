//! The rules of `unspecified.txt`: which statements may be answered differently, and how far.

use regex_automata::meta::Regex;

use crate::client::{Answer, Table};

pub struct Rule {
    pub reason: &'static str,
    pub latitude: Latitude,
    pattern: Regex,
}

/// Except with the first three, both servers must succeed, and give the same columns.
pub enum Latitude {
    /// The one in `answers.txt`. Only for statements that are named by their lines.
    Recorded,
    /// Only tidepool succeeds.
    Success,
    /// The same rows, in columns of other types.
    Types,
    /// Any rows, but some.
    Rows,
    /// The same rows, in another order.
    Order,
    /// The same rows, except in these columns.
    Columns(Vec<&'static str>),
    /// One query, for which PostgreSQL has the same plan as for its own.
    Wording,
}

impl Rule {
    pub fn parse(text: &'static str) -> Vec<Rule> {
        let (mut rules, mut reason) = (Vec::new(), "");
        for line in text.lines().filter(|line| !line.is_empty() && !line.starts_with('#')) {
            let Some(line) = line.strip_prefix("    ") else {
                reason = line;
                continue;
            };
            let (latitude, pattern) = match line.split_once(" of ") {
                Some(("the success", pattern)) => (Latitude::Success, pattern),
                Some(("the types", pattern)) => (Latitude::Types, pattern),
                Some(("the rows", pattern)) => (Latitude::Rows, pattern),
                Some(("the order", pattern)) => (Latitude::Order, pattern),
                Some(("the wording", pattern)) => (Latitude::Wording, pattern),
                Some((columns, pattern)) => {
                    (Latitude::Columns(columns.split(", ").collect()), pattern)
                }
                None => (Latitude::Recorded, line),
            };
            let pattern = Regex::new(&format!("(?is){pattern}")).expect("a valid pattern");
            rules.push(Rule { reason, latitude, pattern });
        }
        rules
    }

    pub fn covers(&self, test: &str, line: usize, sql: &str) -> bool {
        let matches = |text: String| self.pattern.is_match(&text);
        match self.latitude {
            // It is not shown the statement, and one that takes every line takes none.
            Latitude::Recorded => {
                matches(format!("{test}:{line}:")) && !matches(format!("{test}:0:"))
            }
            _ => matches(format!("{test}:{line}: {sql}")),
        }
    }
}

/// An answer as `answers.txt` has it: the SQLSTATE, or the tag and a hash of the rows.
pub fn summary(answer: &Answer) -> String {
    let of_table = |table: &Table| {
        let fnv = |hash: u32, byte| (hash ^ u32::from(byte)).wrapping_mul(0x0100_0193);
        format!("{} {:08x}", table.tag, format!("{:?}", table.rows).bytes().fold(0x811c_9dc5, fnv))
    };
    answer.sqlstate.clone().unwrap_or_else(|| answer.results.iter().map(of_table).collect())
}

/// The rows without some columns, in order.
pub fn without<'t>(table: &'t Table, free: &[&str]) -> Vec<Vec<&'t Option<Vec<u8>>>> {
    let fixed = |row: &'t Vec<Option<Vec<u8>>>| {
        let values = row.iter().zip(&table.columns);
        values.filter(|(_, column)| !free.contains(&column.0.as_str())).map(|it| it.0).collect()
    };
    let mut rows: Vec<_> = table.rows.iter().map(fixed).collect();
    rows.sort();
    rows
}

#[cfg(test)]
mod tests {
    use super::Rule;

    #[test]
    fn a_rule_that_checks_nothing_must_name_its_lines() {
        let rules = Rule::parse(
            "Reason\n    ^vacuum:\n    explain\n    ^vacuum:5:\n    the rows of explain",
        );
        let covered: Vec<_> = rules.iter().map(|it| it.covers("vacuum", 5, "EXPLAIN t")).collect();
        assert_eq!(covered, [false, false, true, true]);
        assert!(!Rule::parse(super::super::UNSPECIFIED).is_empty());
    }
}
