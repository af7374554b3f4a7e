//! New scripts, from `grammar.txt`.
//!
//! Changing the tests' scripts finds little that needs two definitions to meet, since each script has
//! many names of its own. These scripts are short and have a dozen names between them.

use std::collections::{BTreeMap, HashMap};

use fastrand::Rng;
use tidepool_types::{Category, Function};

use crate::mutate::{EXTREMES, TYPES};

/// Below so many rules, each takes its first choice.
const MAX_DEPTH: usize = 10;
const EXTREME_DIGITS: [&str; 8] =
    ["0", "-1", "65535", "2147483647", "-2147483648", "9223372036854775807", "1e308", "NaN"];

pub struct Grammar {
    /// A choice is there as many times as its weight says.
    rules: HashMap<&'static str, Vec<&'static str>>,
    functions: Vec<Function>,
    /// The seeds' quoted strings that are cast, by the name of the type.
    literals: BTreeMap<String, Vec<String>>,
}

impl Grammar {
    pub fn new(statements: &[Vec<String>]) -> Grammar {
        let mut literals = BTreeMap::<_, Vec<_>>::new();
        for words in statements.iter().flat_map(|words| words.windows(4)) {
            if words[0].len() > 1 && words[0].starts_with('\'') && words[1..3] == [":", ":"] {
                literals.entry(words[3].clone()).or_default().push(words[0].clone());
            }
        }
        let mut rules = HashMap::from([
            ("extreme", EXTREMES.split(' ').collect()),
            ("built-in-type", TYPES.split(' ').collect::<Vec<_>>()),
        ]);
        let mut name = "";
        let lines = include_str!("grammar.txt").lines();
        for line in lines.filter(|line| !line.is_empty() && !line.starts_with('#')) {
            let Some(choice) = line.strip_prefix("    ") else {
                name = line;
                continue;
            };
            let weighted = choice.split_once("* ").and_then(|it| Some((it.0.parse().ok()?, it.1)));
            let (weight, choice) = weighted.unwrap_or((1, choice));
            rules.entry(name).or_default().extend(std::iter::repeat_n(choice, weight));
        }
        let functions = tidepool_types::listed_functions().into_iter().map(|it| it.1).collect();
        Grammar { rules, functions, literals }
    }

    /// One choice of a rule, with a statement on each line.
    pub fn generate(&self, rule: &str, random: &mut Rng) -> String {
        let text = self.expand(rule, "1", 0, random);
        let top = random.usize(2..60);
        let mut lines = Vec::new();
        for line in text.replace("{top}", &top.to_string()).split(" ;; ") {
            let storeys = if line.contains("{this}") { top } else { 1 };
            lines.extend((1..=storeys).map(|this| {
                line.replace("{this}", &this.to_string())
                    .replace("{below}", &(this - 1).to_string())
            }));
        }
        lines.join("\n")
    }

    fn expand(&self, rule: &str, variable: &str, depth: usize, random: &mut Rng) -> String {
        let choices = match rule {
            "variable" => return variable.to_owned(),
            "call" => return self.call(variable, depth, random),
            "literal" => {
                let of = random.choice(self.literals.keys());
                return of.and_then(|of| self.literal(of, random)).unwrap_or_default();
            }
            _ => self.rules.get(rule).unwrap_or_else(|| panic!("there is no rule {rule}")),
        };
        // Most of a script should be valid, and each further part makes that less likely.
        let is_deep = depth > random.usize(MAX_DEPTH / 2..=MAX_DEPTH);
        let may_recur = choices.iter().any(|choice| choice.contains('<'));
        let choice = choices[if is_deep && may_recur { 0 } else { random.usize(..choices.len()) }];
        match choice.strip_prefix("[[").and_then(|rest| rest.split_once("]] ")) {
            Some((wrapper, core)) => {
                let (before, after) = wrapper.split_once('#').expect("a wrapper has a hole");
                let times = (1 << random.u32(..10)).min(12_000 / wrapper.len());
                let core = self.fill(core, variable, depth, random);
                before.repeat(times) + &core + &after.repeat(times)
            }
            None => self.fill(choice, variable, depth, random),
        }
    }

    fn fill(&self, mut rest: &str, variable: &str, depth: usize, random: &mut Rng) -> String {
        let mut text = String::new();
        while let Some((before, (reference, after))) =
            rest.split_once('<').and_then(|(before, it)| Some((before, it.split_once('>')?)))
        {
            let (rule, variable) = reference.split_once(" of ").unwrap_or((reference, variable));
            text += before;
            text += &self.expand(rule, variable, depth + 1, random);
            rest = after;
        }
        text + rest
    }

    /// One that the tests use, sometimes with an extreme number in it.
    fn literal(&self, of: &str, random: &mut Rng) -> Option<String> {
        let mut text = random.choice(self.literals.get(of)?)?.clone();
        let digits =
            Vec::from_iter(text.match_indices(|it: char| it.is_ascii_digit()).map(|it| it.0));
        if let Some(at) = random.choice(digits).filter(|_| random.u8(..3) == 0) {
            text.replace_range(at..=at, random.choice(EXTREME_DIGITS)?);
        }
        Some(format!("{text}::{of}"))
    }

    fn call(&self, variable: &str, depth: usize, random: &mut Rng) -> String {
        let function = &self.functions[random.usize(..self.functions.len())];
        let arguments = function.arguments.iter().map(|of| {
            if let Some(literal) =
                self.literal(&of.to_string(), random).filter(|_| random.u8(..4) > 0)
            {
                return literal;
            }
            let template = match of.category() {
                Category::Pseudo | Category::Unknown => "<any>".to_owned(),
                Category::String => "<text>".to_owned(),
                Category::Numeric if random.bool() => format!("(<int>)::{of}"),
                _ => format!("(<extreme>)::{of}"),
            };
            self.fill(&template, variable, depth + 1, random)
        });
        format!("{}({})", function.name, arguments.collect::<Vec<_>>().join(", "))
    }
}
