//! How many digits an expression or a function leaves for the number that it draws, as in `'INV-' || lpad(nextval('s')::text, 6, '0')`.
//!
//! It goes by tokens, so as to read PL/pgSQL too. A part of unknown length counts as empty: too little room would make ids repeat.

use std::collections::BTreeMap;
use std::rc::Rc;

use pg_query::protobuf::Token;
use tidepool_catalog::{Function, Object, ObjectId, Sequence, StoredSql};

/// Of parentheses, and of functions that call functions.
const DEEPEST_NESTING: usize = 64;
const DEEPEST_CALL: usize = 4;

enum Item {
    /// Also an operator or a mark.
    Word(String),
    Literal(String),
    Integer(i64),
    /// What is between its commas. Mere parentheses have no name.
    Call(String, Vec<Vec<Item>>),
}

pub(crate) struct Text(Vec<Item>);

impl Text {
    pub fn of(sql: &str) -> Text {
        let (mut open, mut items) = (Vec::<(Vec<Item>, String, Vec<Vec<Item>>)>::new(), Vec::new());
        let mut follows_name = false;
        for token in pg_query::scan_tokens(sql).unwrap_or_default() {
            let text = sql.get(token.start as usize..token.end as usize).unwrap_or_default();
            match token.token() {
                Token::SqlComment | Token::CComment => continue,
                Token::Ascii40 if open.len() == DEEPEST_NESTING => return Text(Vec::new()),
                Token::Ascii40 => {
                    let name = match items.pop_if(|_| follows_name) {
                        Some(Item::Word(name)) => name,
                        _ => String::new(),
                    };
                    open.push((std::mem::take(&mut items), name, Vec::new()));
                }
                Token::Ascii44 if let Some((.., arguments)) = open.last_mut() => {
                    arguments.push(std::mem::take(&mut items));
                }
                Token::Ascii41 if let Some((outer, name, mut arguments)) = open.pop() => {
                    arguments.push(std::mem::replace(&mut items, outer));
                    items.push(Item::Call(name, arguments));
                }
                Token::Sconst => {
                    items.push(Item::Literal(text.trim_matches('\'').replace("''", "'")))
                }
                _ => items
                    .push(text.parse().map_or_else(|_| Item::Word(name_in(text)), Item::Integer)),
            }
            follows_name = matches!(items.last(), Some(Item::Word(it)) if it.starts_with(|it: char| it.is_alphabetic() || it == '_'));
        }
        Text(items)
    }

    /// Of a condition such as `id > 0 AND id < 1000000`.
    pub fn upper_bounds(&self, column: &str) -> Vec<i64> {
        fn collect(items: &[Item], column: &str, bounds: &mut Vec<i64>) {
            if items.iter().any(|it| it.is("or") || it.is("not")) {
                return;
            }
            for start in 0..items.len() {
                match &items[start..] {
                    [Item::Call(name, inner), ..] if name.is_empty() || name == "and" => {
                        collect(&inner[0], column, bounds);
                    }
                    [it, operator, Item::Integer(bound), ..]
                        if it.is(column) && (operator.is("<") || operator.is("<=")) =>
                    {
                        bounds.push(*bound);
                    }
                    [it, operator, _, _, Item::Integer(bound), ..]
                        if it.is(column) && operator.is("between") =>
                    {
                        bounds.push(*bound)
                    }
                    _ => {}
                }
            }
        }
        let mut bounds = Vec::new();
        collect(&self.0, column, &mut bounds);
        bounds
    }

    fn statements(&self) -> impl Iterator<Item = &[Item]> {
        self.0.split(|it| it.is(";"))
    }
}

fn name_in(text: &str) -> String {
    match text.strip_prefix('"').and_then(|it| it.strip_suffix('"')) {
        Some(quoted) => quoted.replace("\"\"", "\""),
        None => text.to_ascii_lowercase(),
    }
}

impl Item {
    fn is(&self, word: &str) -> bool {
        matches!(self, Item::Word(it) if it == word)
    }

    /// The length that it gives its first argument.
    fn width(&self) -> Option<u32> {
        let Item::Call(name, arguments) = self else { return None };
        match (name.as_str(), arguments.get(1)?.first()?) {
            ("lpad" | "rpad" | "left" | "right", Item::Integer(width)) => (*width).try_into().ok(),
            ("to_char", Item::Literal(pattern)) => {
                Some(pattern.trim_start_matches("FM").chars().count() as u32)
            }
            _ => None,
        }
    }

    fn length(&self) -> u32 {
        self.width().unwrap_or_else(|| match self {
            Item::Literal(text) => text.chars().count() as u32,
            Item::Call(name, inner) if name.is_empty() => length_of(&inner[0]),
            _ => 0,
        })
    }
}

/// Of the operands of `||`.
fn length_of(items: &[Item]) -> u32 {
    let is_choice = items.iter().any(|it| it.is("case") || it.is("if") || it.is("where"));
    let is_joined =
        |at: Option<usize>| at.and_then(|it| items.get(it)).is_some_and(|it| it.is("||"));
    let is_operand =
        |at: usize| !is_choice || is_joined(at.checked_sub(1)) || is_joined(Some(at + 1));
    let lengths = (0..items.len()).filter(|&it| is_operand(it)).map(|it| items[it].length());
    if is_choice { lengths.max().unwrap_or(0) } else { lengths.fold(0, u32::saturating_add) }
}

/// Each sequence, and how many digits of it there is room for.
type Found = Vec<(ObjectId, Option<u32>)>;

/// Names count without their schemas, since a function's path is not known.
pub(crate) struct Draws<'a> {
    sequences: BTreeMap<&'a str, Vec<&'a Sequence>>,
    functions: BTreeMap<&'a str, Vec<ObjectId>>,
    bodies: BTreeMap<ObjectId, (&'a Function, Option<Rc<Text>>)>,
    /// By a function and the room for its result.
    of_calls: BTreeMap<(ObjectId, Option<u32>), Found>,
}

impl<'a> Draws<'a> {
    pub fn of(objects: impl Iterator<Item = &'a Object>) -> Draws<'a> {
        let mut draws = Draws {
            sequences: BTreeMap::new(),
            functions: BTreeMap::new(),
            bodies: BTreeMap::new(),
            of_calls: BTreeMap::new(),
        };
        for object in objects {
            match object {
                Object::Sequence(it) => draws.sequences.entry(&it.name).or_default().push(it),
                Object::Function(it) => {
                    draws.functions.entry(&it.name).or_default().push(it.id);
                    draws.bodies.insert(it.id, (it, None));
                }
                _ => {}
            }
        }
        draws
    }

    pub fn in_text(&mut self, sql: &StoredSql, room: Option<u32>) -> Found {
        let mut found = Vec::new();
        self.visit(&Text::of(sql).0, room, 0, &mut found);
        // It says which of two namesakes it means, unless a function draws.
        let means_another = |id: &ObjectId| {
            let mut namesakes =
                self.sequences.values().filter(|all| all.iter().any(|it| it.id == *id)).flatten();
            !sql.uses.contains(id) && namesakes.any(|it| sql.uses.contains(&it.id))
        };
        found.retain(|it| !means_another(&it.0));
        found
    }

    /// What it assigns to that column of NEW.
    pub fn in_trigger(&mut self, function: ObjectId, column: &str, room: Option<u32>) -> Found {
        let mut found = Vec::new();
        for statement in self.body_of(function).iter().flat_map(|it| it.statements()) {
            let is_target = |it: &[Item]| {
                it[0].is("new") && it[2].is(column) && (it[3].is(":=") || it[3].is("="))
            };
            let is_after_into =
                |it: &[Item]| it[0].is("into") && it[1].is("new") && it[3].is(column);
            if let Some(at) = statement.windows(4).rposition(is_target) {
                self.visit(&statement[at..], room, 1, &mut found);
            } else if statement.windows(4).any(is_after_into) {
                self.visit(statement, room, 1, &mut found);
            }
        }
        found
    }

    fn body_of(&mut self, function: ObjectId) -> Option<Rc<Text>> {
        let (function, text) = self.bodies.get_mut(&function)?;
        Some(text.get_or_insert_with(|| Text::of(&function.body).into()).clone())
    }

    fn in_call(&mut self, function: ObjectId, room: Option<u32>, depth: usize) -> Found {
        if let Some(found) = self.of_calls.get(&(function, room)) {
            return found.clone();
        }
        let mut found = Vec::new();
        for statement in self.body_of(function).iter().flat_map(|it| it.statements()) {
            // What it writes elsewhere is not its result.
            if !statement.iter().any(|it| it.is("insert") || it.is("update") || it.is("perform")) {
                self.visit(statement, room, depth + 1, &mut found);
            }
        }
        found.sort();
        found.dedup();
        self.of_calls.insert((function, room), found.clone());
        found
    }

    fn visit(&mut self, items: &[Item], room: Option<u32>, depth: usize, found: &mut Found) {
        let whole = if items.iter().any(|it| it.is("||")) { length_of(items) } else { 0 };
        for item in items {
            let Item::Call(name, arguments) = item else { continue };
            let room = room.map(|it| it.saturating_sub(whole.saturating_sub(item.length())));
            let within = |taken: u32| room.map(|it| it.saturating_sub(taken));
            let room = match (
                name.as_str(),
                &arguments[0][..],
                arguments.get(1).and_then(|it| it.first()),
            ) {
                ("nextval", [Item::Literal(path), ..], _) => {
                    let last = path.rsplit('.').next().map(name_in).unwrap_or_default();
                    found.extend(
                        self.sequences.get(&*last).into_iter().flatten().map(|it| (it.id, room)),
                    );
                    continue;
                }
                ("to_char", _, Some(Item::Literal(pattern))) => {
                    Some(pattern.matches(['0', '9']).count() as u32)
                }
                ("format", [Item::Literal(pattern), ..], _) => {
                    within(pattern.split("%s").map(|it| it.chars().count() as u32).sum())
                }
                ("concat", ..) => {
                    within(arguments.iter().map(|it| length_of(it)).fold(0, u32::saturating_add))
                }
                _ => item.width().or(room),
            };
            arguments.iter().for_each(|it| self.visit(it, room, depth, found));
            if depth < DEEPEST_CALL {
                for function in self.functions.get(name.as_str()).cloned().unwrap_or_default() {
                    found.extend(self.in_call(function, room, depth));
                }
            }
        }
    }
}
