//! The files of `cross/`, each of which lists the entries of one axis.

/// A heading, `== name | words`, and the lines below it.
#[derive(Clone, Copy)]
pub struct Entry {
    pub name: &'static str,
    words: &'static str,
    pub body: &'static str,
}

pub const WRITES: &str = include_str!("../../cross/writes.sql");
pub const TABLES: &str = include_str!("../../cross/tables.sql");
pub const DDL: &str = include_str!("../../cross/ddl.sql");
pub const THRESHOLDS: &str = include_str!("../../cross/thresholds.txt");

pub fn entries(file: &'static str) -> Vec<Entry> {
    let entry = |text: &'static str| {
        let (heading, body) = text.split_once('\n').unwrap_or((text, ""));
        let (name, words) = heading.split_once(" | ").unwrap_or((heading, ""));
        Entry { name, words, body: body.trim() }
    };
    file.strip_prefix("== ").expect("it begins with a heading").split("\n== ").map(entry).collect()
}

impl Entry {
    pub fn has(&self, tag: &str) -> bool {
        self.words.split(' ').any(|word| word == tag)
    }

    /// Whether a cell has every `+tag` that this asks for, and no `-tag`.
    pub fn fits(&self, has: impl Fn(&str) -> bool) -> bool {
        self.words.split(' ').all(|word| match word.split_at_checked(1) {
            Some(("+", tag)) => has(tag),
            Some(("-", tag)) => !has(tag),
            _ => true,
        })
    }

    pub fn value(&self, key: &str) -> Option<&'static str> {
        self.words.split(' ').find_map(|word| word.strip_prefix(key)?.strip_prefix('='))
    }

    pub fn numbers(&self, key: &str) -> Option<Vec<usize>> {
        Some(self.value(key)?.split(',').map(|it| it.parse().expect("a number")).collect())
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    /// These files choose a large write's way, so each constant in them must be listed.
    const CHOOSERS: [&str; 9] = [
        "compute/txn/src/transaction/spill/mod.rs",
        "sql/ddl/src/bulk/loader.rs",
        "sql/ddl/src/copy/chunks.rs",
        "sql/query/src/execute/delegating/crew.rs",
        "sql/query/src/execute/delegating/mod.rs",
        "sql/query/src/execute/delegating/suitability.rs",
        "sql/query/src/execute/inserter.rs",
        "sql/query/src/execute/modify.rs",
        "sql/query/src/write/checks.rs",
    ];

    /// As the list spells them.
    fn constants_of(file: &str) -> BTreeSet<String> {
        let source = std::fs::read_to_string(tidepool_testbed::repository("crates").join(file));
        let constant = |line: &str| {
            let declared = line.trim_start_matches("pub ").strip_prefix("const ")?;
            let (name, value) = (declared.split_once(':')?.0, declared.split_once(" = ")?.1);
            Some(format!("{file} {name} = {}", value.trim_end_matches(';')))
        };
        source.expect(file).lines().filter_map(constant).collect()
    }

    #[test]
    fn the_list_of_thresholds_agrees_with_the_code() {
        let listed = BTreeSet::from_iter(entries(THRESHOLDS).iter().flat_map(|it| it.body.lines()));
        for line in &listed {
            let found = constants_of(line.split_once(' ').unwrap().0);
            assert!(found.contains(*line), "mend cross/thresholds.txt, and its sizes, for {line}");
        }
        for constant in CHOOSERS.into_iter().flat_map(constants_of) {
            assert!(listed.contains(&*constant), "cross/thresholds.txt lacks {constant}");
        }
    }
}
