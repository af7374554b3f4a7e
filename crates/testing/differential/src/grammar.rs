//! Random statements from a grammar.
//!
//! ```text
//! # A comment.
//! name = one alternative | another, with an <other.rule>
//!     | a third, on a line of its own
//! name = a second group, as likely as the whole of the first
//! until 15: name = a group for which later versions of PostgreSQL have other answers
//! ```
//!
//! A rule's first group must lead to an end, since it is the only one taken once a statement is
//! deep enough. `$a` is a name that is new each time its alternative is taken. `<rule =$a $b>`
//! expands the rule with just those names in scope, `<rule +$a>` adds to the scope, and `<row>`
//! is any name in it. `<nothing>` is just that.

use std::collections::BTreeMap;

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;

#[derive(Default)]
pub struct Grammar {
    rules: BTreeMap<String, Vec<Vec<String>>>,
}

struct Expansion<'a> {
    grammar: &'a Grammar,
    random: &'a mut StdRng,
    names: usize,
    output: String,
}

impl Grammar {
    pub fn parse(text: &str, version: u32) -> Grammar {
        let mut grammar = Grammar::default();
        grammar.add("nothing", vec![String::new()]);
        for line in text
            .replace("\n    ", " ")
            .lines()
            .filter(|line| !line.is_empty() && !line.starts_with('#'))
        {
            let (last, rule) = line
                .strip_prefix("until ")
                .and_then(|rest| rest.split_once(": "))
                .unwrap_or(("99", line));
            let (name, alternatives) =
                rule.split_once(" = ").unwrap_or_else(|| panic!("not a rule: {line}"));
            if version <= last.parse().expect("a version") {
                grammar.add(
                    name,
                    alternatives
                        .split(" | ")
                        .map(|alternative| alternative.trim().into())
                        .collect(),
                );
            }
        }
        grammar
    }

    pub fn add(&mut self, name: &str, group: Vec<String>) {
        self.rules.entry(name.into()).or_default().push(group);
    }

    pub fn has(&self, name: &str) -> bool {
        self.rules.contains_key(name)
    }

    pub fn generate(&self, rule: &str, depth: usize, random: &mut StdRng) -> String {
        let mut expansion = Expansion { grammar: self, random, names: 0, output: String::new() };
        expansion.expand(rule, depth, &[]);
        expansion.output
    }
}

impl Expansion<'_> {
    fn expand(&mut self, rule: &str, depth: usize, scope: &[&str]) {
        if rule == "row" {
            return self.output.push_str(scope.choose(self.random).expect("a row in scope"));
        }
        let groups = &self.grammar.rules[rule];
        let open = if depth == 0 { &groups[..1] } else { groups };
        let chosen = open.choose(self.random).and_then(|group| group.choose(self.random));
        let mut text = chosen.expect("an alternative").clone();
        self.names += 1;
        for letter in ['a', 'b', 'c'] {
            text = text.replace(&format!("${letter}"), &format!("{letter}{}", self.names));
        }
        // Only a rule with a choice of groups can recurse, so only it uses up depth.
        let depth = depth.saturating_sub(usize::from(groups.len() > 1));
        let mut rest = text.as_str();
        while let Some((plain, after)) = rest.split_once('<') {
            self.output.push_str(plain);
            let (reference, following) = after.split_once('>').unwrap_or_default();
            let (name, change) = reference.split_once(' ').unwrap_or((reference, "+"));
            if name != "row" && !self.grammar.has(name) {
                self.output.push('<');
                rest = after;
                continue;
            }
            let kept = if change.starts_with('+') { scope } else { &[] };
            let scope: Vec<&str> =
                kept.iter().copied().chain(change[1..].split_whitespace()).collect();
            self.expand(name, depth, &scope);
            rest = following;
        }
        self.output.push_str(rest);
    }
}
