//! The terms of an inverted (GIN) index: what a value is listed under, and what a search reads.
//!
//! A term is a hash, of an array's element or of a document's scalar together with the keys above
//! it. So `{"a": [1, {"b": 2}]}` has the terms for `a: 1` and `a.b: 2`. Whatever contains that
//! document has both. Other values may have them too, so every row that is found is checked.

use std::collections::BTreeSet;

use tidepool_base::Key;

use crate::json::path::{Node, Path, Predicate, Step};
use crate::{Boxed, Comparison, Json, KeyOrder, Type, Value};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Term(pub u64);

/// Which terms a row must have to meet a condition.
#[derive(Debug, PartialEq, Eq)]
pub enum Search {
    All(BTreeSet<Term>),
    Any(BTreeSet<Term>),
}

impl Term {
    /// The start of the terms of an index's `part`th column.
    fn first(part: usize) -> Term {
        Term(0xcbf2_9ce4_8422_2325).then(b'c', &[part as u8])
    }

    /// FNV-1a, because it is stored.
    fn then(self, kind: u8, bytes: &[u8]) -> Term {
        let all = [kind].into_iter().chain(bytes.iter().copied());
        Term(all.fold(self.0, |hash, byte| (hash ^ u64::from(byte)).wrapping_mul(0x0100_0000_01b3)))
    }

    /// Equal values, such as 1.0 and 1.00, have equal keys.
    fn with_value(self, value: &Value) -> Term {
        let mut key = Key::new();
        value.write_key(KeyOrder::ASCENDING, &mut key);
        self.then(b'v', &key)
    }

    fn with_member(self, name: &str) -> Term {
        self.then(b'm', name.as_bytes())
    }

    /// For what `?` finds: a key or a string at the top of a document.
    fn with_name(self, name: &str) -> Term {
        self.then(b'?', name.as_bytes())
    }

    /// Each run of three characters, in lower case. Whatever has the text in it has them all.
    fn add_trigrams(self, text: &str, terms: &mut BTreeSet<Term>) {
        let letters: Vec<char> = text.chars().map(crate::letters::lower).collect();
        terms.extend(
            letters.windows(3).map(|run| self.then(b't', String::from_iter(run).as_bytes())),
        );
    }

    fn add_scalars(self, document: &Json, terms: &mut BTreeSet<Term>) {
        match document {
            Json::Array(elements) => elements.iter().for_each(|it| self.add_scalars(it, terms)),
            Json::Object(members) => members
                .iter()
                .for_each(|(name, value)| self.with_member(name).add_scalars(value, terms)),
            Json::Number(number) => _ = terms.insert(self.with_value(&number.clone().into())),
            Json::String(text) => _ = terms.insert(self.then(b's', text.as_bytes())),
            Json::Bool(truth) => _ = terms.insert(self.then(b'b', &[(*truth).into()])),
            Json::Null => _ = terms.insert(self.then(b'n', &[])),
        }
    }
}

/// `with_names` adds the terms for `?`, which the class `jsonb_path_ops` does without.
pub fn terms_of(value: &Value, part: usize, with_names: bool) -> BTreeSet<Term> {
    let (first, mut terms) = (Term::first(part), BTreeSet::new());
    match value {
        Value::Array(array) => terms.extend(
            array.elements.iter().filter(|it| !it.is_null()).map(|it| first.with_value(it)),
        ),
        Value::Jsonb(document) => {
            first.add_scalars(document, &mut terms);
            let name = |it: &Json| {
                if let Json::String(text) = it { Some(first.with_name(text)) } else { None }
            };
            match &**document {
                _ if !with_names => {}
                Json::Object(members) => {
                    terms.extend(members.iter().map(|it| first.with_name(&it.0)))
                }
                Json::Array(elements) => terms.extend(elements.iter().filter_map(name)),
                scalar => terms.extend(name(scalar)),
            }
        }
        Value::Boxed(boxed) if let Boxed::Hstore(pairs) = &**boxed => {
            first.add_scalars(&pairs.to_json(false), &mut terms);
            terms.extend(pairs.0.iter().filter(|_| with_names).map(|it| first.with_name(&it.0)));
        }
        Value::Boxed(boxed) if let Boxed::Vector(vector) = &**boxed => {
            terms.extend(vector.0.keys().map(|lexeme| first.with_name(lexeme)))
        }
        Value::Text(text) => first.add_trigrams(text, &mut terms),
        _ => {}
    }
    terms
}

impl Search {
    /// Whether an index can help with `column operator value`.
    pub fn serves(operator: &str, column: &Type, with_names: bool) -> bool {
        match column {
            Type::Text | Type::Varchar(_) => ["~~", "~~*"].contains(&operator),
            Type::TsVector => operator == "@@",
            Type::Array(_) | Type::Jsonb | Type::Hstore => {
                ["@>", "&&", "@@", "@?"].contains(&operator)
                    || (with_names && ["?", "?|", "?&"].contains(&operator))
            }
            _ => false,
        }
    }

    /// `None` if a row may meet the condition whatever its terms are, as with `@> '{}'`.
    pub fn new(operator: &str, value: &Value, part: usize) -> Option<Search> {
        let first = Term::first(part);
        let names = || {
            let names =
                value.as_array().map_or(std::slice::from_ref(value), |array| &array.elements);
            names.iter().filter_map(|name| Some(first.with_name(name.as_str().ok()?))).collect()
        };
        let all = match operator {
            _ if value.is_null() => return Some(Search::Any(BTreeSet::new())),
            _ if let Ok(query) = value.as_query() => {
                let terms =
                    |lexemes: Vec<&str>| lexemes.iter().map(|it| first.with_name(it)).collect();
                match query.needs_all() {
                    all if all.is_empty() => return query.needs_any().map(terms).map(Search::Any),
                    all => terms(all),
                }
            }
            "~~" | "~~*" => {
                let (Value::Text(pattern), mut terms) = (value, BTreeSet::new()) else {
                    return None;
                };
                pattern
                    .split(['%', '_', '\\'])
                    .for_each(|part| first.add_trigrams(part, &mut terms));
                terms
            }
            "&&" => return Some(Search::Any(terms_of(value, part, false))),
            "?" | "?|" => return Some(Search::Any(names())),
            "?&" => names(),
            "@>" => terms_of(value, part, false),
            _ => {
                let (path, mut terms) = (Path::parse(value.as_str().ok()?).ok()?, BTreeSet::new());
                let mut needs = Needs { document: first, terms: &mut terms };
                match (&path.root, operator) {
                    (Node::Test(predicate), "@@") => needs.of_test(predicate, None),
                    (root, "@?") => _ = needs.of_path(root, None),
                    _ => {}
                }
                terms
            }
        };
        (!all.is_empty()).then_some(Search::All(all))
    }
}

/// Gathers the terms without which a JSON path finds nothing: those of `path == scalar`.
struct Needs<'a> {
    document: Term,
    terms: &'a mut BTreeSet<Term>,
}

impl Needs<'_> {
    /// Also returns the keys above the path's items, if it says what they are.
    fn of_path(&mut self, node: &Node, current: Option<Term>) -> Option<Term> {
        match node {
            Node::Document => Some(self.document),
            Node::Current => current,
            Node::Access(from, step) => match (self.of_path(from, current)?, step) {
                (above, Step::Member(name)) => Some(above.with_member(name)),
                (above, Step::EveryElement | Step::Elements(_)) => Some(above),
                (above, Step::Filter(predicate)) => {
                    self.of_test(predicate, Some(above));
                    Some(above)
                }
                _ => None,
            },
            _ => None,
        }
    }

    fn of_test(&mut self, predicate: &Predicate, current: Option<Term>) {
        match predicate {
            Predicate::And(left, right) => {
                [left, right].into_iter().for_each(|it| self.of_test(it, current))
            }
            Predicate::Exists(path) => _ = self.of_path(path, current),
            Predicate::Compare(Comparison::Equal, path, Node::Literal(scalar))
            | Predicate::Compare(Comparison::Equal, Node::Literal(scalar), path) => {
                if let Some(above) = self.of_path(path, current) {
                    above.add_scalars(scalar, self.terms);
                }
            }
            _ => {}
        }
    }
}
