//! Changes to a script that mostly leave it SQL. Changing bytes would seldom get past the parser.

use fastrand::Rng;

use crate::generate::Grammar;

pub const EXTREMES: &str = "0 -1 1 2 NULL $1 $2 true 32767 2147483647 -2147483648 9223372036854775807 \
    -9223372036854775808 1e308 1e-20 0.5 1e1000 'NaN' 'infinity' '-infinity' '' 'é😀' '%' '\\' '{}' \
    '{NULL}' '[2147483647:2147483647]={1}' '()' '(,)' '[]' '{\"a\":[1]}' '294276-12-31' \
    '4714-11-24BC' '178000000y' '24:00' ROW() ROW(1,NULL) ARRAY[1,NULL] ARRAY[ROW(1)] DEFAULT \
    count(*) random() now() generate_series(1,3) row_number()OVER() value new old";
pub const TYPES: &str = "int2 int4 int8 numeric numeric(3,5) float4 float8 bool text varchar(1) char(3) \
    \"char\" name bytea date time timetz timestamp timestamptz(0) interval uuid json jsonb oid inet \
    regclass regtype regproc int[] text[] record void unknown refcursor anyelement trigger \
    int4range numrange daterange int8multirange bit(3) varbit money macaddr point polygon path circle \
    hstore citext tsvector tsquery xml ltree lquery jsonpath";
/// `#` stands for what is wrapped, `@` for a name, and `~` for a type.
const AROUND_EXPRESSION: [&str; 16] = [
    "(#)::~",
    "(#)::@",
    "(SELECT #)",
    "(SELECT # FROM @ LIMIT 1)",
    "ROW(#)",
    "ARRAY[#]",
    "(#).@",
    "(#)[1]",
    "(#).*",
    "@(#)",
    "@(#, #)",
    "max(#) OVER (ORDER BY #)",
    "coalesce(#, NULL)",
    "CASE # WHEN # THEN # END",
    "(# IN (SELECT #))",
    "(# || #)",
];
const AROUND_STATEMENT: [&str; 14] = [
    "EXPLAIN #",
    "EXPLAIN (ANALYZE, VERBOSE) #",
    "DO $w$ BEGIN #; END $w$",
    "DO $w$ DECLARE r record; BEGIN FOR r IN # LOOP RAISE NOTICE '%', r; END LOOP; END $w$",
    "DO $w$ BEGIN #; RAISE 'x'; EXCEPTION WHEN OTHERS THEN #; END $w$",
    "CREATE OR REPLACE FUNCTION @() RETURNS SETOF ~ LANGUAGE sql AS $w$ # $w$",
    "CREATE OR REPLACE VIEW @ AS #",
    "CREATE TABLE @ AS #",
    "WITH @ AS (#) SELECT * FROM @",
    "PREPARE w AS #; EXECUTE w; DEALLOCATE w",
    "BEGIN; DECLARE w SCROLL CURSOR WITH HOLD FOR #; FETCH LAST w; COMMIT; CLOSE w",
    "BEGIN; SAVEPOINT w; #; ROLLBACK TO w; #; COMMIT",
    "COPY (#) TO STDOUT",
    "# \\bind 1 2 3",
];
const TRIES_TO_PARSE: usize = 6;

pub struct Mutator {
    /// All the seeds' statements, as tokens.
    statements: Vec<Vec<String>>,
    functions: Vec<&'static str>,
    grammar: Grammar,
}

impl Mutator {
    pub fn new(seeds: &[String]) -> Mutator {
        let statements = seeds.iter().flat_map(|seed| seed.lines()).map(tokens);
        let statements: Vec<_> = statements.filter(|tokens| !tokens.is_empty()).collect();
        let functions = tidepool_types::listed_functions().into_iter().map(|(_, it)| it.name);
        let mut functions: Vec<_> = functions.collect();
        functions.dedup();
        Mutator { grammar: Grammar::new(&statements), statements, functions }
    }

    /// A script that owes nothing to the seeds.
    pub fn invent(&self, seed: u64) -> String {
        self.grammar.generate("script", &mut Rng::with_seed(seed))
    }

    pub fn mutate(&self, script: &str, seed: u64) -> String {
        let random = &mut Rng::with_seed(seed);
        let mut lines: Vec<String> = script.lines().map(str::to_owned).collect();
        let mut names: Vec<_> = tokens(script).into_iter().filter(|word| is_name(word)).collect();
        names.push("t".to_owned());
        for _ in 0..random.usize(1..=2 + lines.len() / 8) {
            let mut change = Change { mutator: self, names: &names, random };
            let (at, other) = (change.index(&lines), change.index(&lines));
            match change.random.u8(..16) {
                _ if lines.is_empty() => lines.push(change.borrowed_statement()),
                0 => drop(lines.remove(at)),
                1 => lines.insert(at, lines[other].clone()),
                2 | 3 => lines.insert(at, change.borrowed_statement()),
                4 if change.random.u8(..8) == 0 => lines.truncate(at + 1),
                5 | 6 => lines.insert(at + 1, self.grammar.generate("statement", change.random)),
                choice => {
                    let mut tries = (0..TRIES_TO_PARSE).map(|_| change.statement(&lines[at]));
                    match tries.find(|line| parses(line)) {
                        // Later statements may need what the original makes.
                        Some(line) if choice < 10 => lines.insert(at + 1, line),
                        Some(line) => lines[at] = line,
                        None => {}
                    }
                }
            }
        }
        lines.join("\n")
    }
}

struct Change<'a> {
    mutator: &'a Mutator,
    /// Those that the script uses.
    names: &'a [String],
    random: &'a mut Rng,
}

impl Change<'_> {
    fn index<T>(&mut self, all: &[T]) -> usize {
        self.random.usize(..all.len().max(1))
    }

    fn pick<T: Clone>(&mut self, all: &[T]) -> T {
        all[self.index(all)].clone()
    }

    fn word_of(&mut self, words: &str) -> String {
        self.pick(&words.split(' ').collect::<Vec<_>>()).to_owned()
    }

    /// One of another script's, with some of its names replaced by this one's.
    fn borrowed_statement(&mut self) -> String {
        let mut words = self.pick(&self.mutator.statements);
        for _ in 0..self.random.u8(..4) {
            let (old, new) = (self.pick(&words), self.pick(self.names));
            if is_name(&old) {
                words.iter_mut().filter(|word| **word == old).for_each(|it| it.clone_from(&new));
            }
        }
        words.concat()
    }

    fn statement(&mut self, line: &str) -> String {
        let mut words = tokens(line);
        if words.is_empty() || self.random.u8(..12) == 0 {
            let template = self.pick(&AROUND_STATEMENT);
            return self.fill(template, line.trim_end_matches(';'));
        }
        if self.random.bool() && self.change_operand(&mut words) {
            return words.concat();
        }
        let part = self.part(&words);
        let old = words[part.clone()].concat();
        let new = match self.random.u8(..12) {
            0 => String::new(),
            1 => format!("{old}, {old}"),
            2 | 3 => self.word_of(EXTREMES),
            4 => self.word_of(TYPES),
            5 | 6 => self.pick(self.names),
            7 => {
                let count = self.random.usize(..3);
                let more: String = (0..count).map(|_| self.word_of(EXTREMES) + ", ").collect();
                format!("{}({more}{old})", self.pick(&self.mutator.functions))
            }
            8 | 9 => {
                let template = self.pick(&AROUND_EXPRESSION);
                self.fill(template, &old)
            }
            choice => {
                let donor = self.pick(&self.mutator.statements);
                let part = donor[self.part(&donor)].concat();
                if choice == 10 { part } else { format!("{old} {part}") }
            }
        };
        words.splice(part, [new]);
        words.concat()
    }

    /// A change that nearly always leaves a statement valid, so that it gets further. A name from
    /// the statement itself may make a definition refer to what it defines.
    fn change_operand(&mut self, words: &mut [String]) -> bool {
        let is_operand = |&index: &usize| {
            let word = &words[index];
            word.starts_with(|first: char| first.is_ascii_digit() || first == '\'')
                || word.eq_ignore_ascii_case("value")
        };
        let operands: Vec<_> = (0..words.len()).filter(is_operand).collect();
        let names: Vec<_> = words.iter().filter(|word| is_name(word)).cloned().collect();
        if operands.is_empty() || names.is_empty() {
            return false;
        }
        let word = &mut words[self.pick(&operands)];
        *word = match self.random.u8(..6) {
            0 => self.word_of("NULL $1 DEFAULT"),
            1 => format!("{word}::{}", self.pick(&names)),
            2 => format!("{}({word})", self.pick(&names)),
            _ => self.word_of(EXTREMES),
        };
        true
    }

    /// Mostly one token, with any parentheses that follow it. Else a longer balanced run.
    fn part(&mut self, words: &[String]) -> std::ops::Range<usize> {
        let start = self.index(words);
        let start = start - usize::from(words[start] == " " && start > 0);
        let wanted = if self.random.u8(..4) == 0 { self.random.usize(1..12) } else { 1 };
        let (mut end, mut depth) = (start, 0);
        while let Some(word) = words.get(end)
            && (depth > 0 || end - start < wanted || word == "(")
        {
            depth += i32::from(word == "(") - i32::from(word == ")");
            if depth < 0 {
                break;
            }
            end += 1;
        }
        start..end
    }

    fn fill(&mut self, template: &str, inner: &str) -> String {
        let (name, data_type) = (self.pick(self.names), self.word_of(TYPES));
        template.replace('@', &name).replace('~', &data_type).replace('#', inner)
    }
}

/// The seeds write keywords in upper case.
fn is_name(word: &str) -> bool {
    word.starts_with(|first: char| first.is_ascii_lowercase())
}

fn parses(line: &str) -> bool {
    tidepool_query::parse(line.split(" \\").next().unwrap_or(line)).is_ok()
}

/// Words, quoted strings and single marks. The bodies of functions are split like the rest.
fn tokens(mut text: &str) -> Vec<String> {
    let is_in_word = |letter: char| letter.is_alphanumeric() || "_$".contains(letter);
    let mut tokens = Vec::new();
    while let Some(first) = text.chars().next() {
        let length = match first {
            '\'' => text[1..].find('\'').map_or(1, |end| end + 2),
            _ if is_in_word(first) => text.find(|it| !is_in_word(it)).unwrap_or(text.len()),
            _ => first.len_utf8(),
        };
        tokens.push(text[..length].to_owned());
        text = if first == ' ' { text.trim_start_matches(' ') } else { &text[length..] };
    }
    tokens
}
