//! Whether an index's entries may depend on the settings of those who wrote them.
//!
//! A function may be declared IMMUTABLE and still follow the time zone, say. That works while all clients set the same, but
//! their settings are stored nowhere, so the upgrade can't rebuild such an index. A body is bound only when it runs, so
//! this goes by its words, and errs toward yes.

use std::collections::BTreeSet;

use tidepool_types::Type;

use crate::{Catalog, Function, Index, Object, ObjectId, SearchPath, Table};

/// In the names of the types and built-ins that follow the time zone, the styles, the language of text search or the role.
const FRAGMENTS: [&str; 11] = [
    "date",
    "time",
    "interval",
    "tsrange",
    "tsmultirange",
    "tstz",
    "to_ts",
    "ts_",
    "current_",
    "_privilege",
    "pg_has_role",
];
const WORDS: [&str; 6] = ["now", "age", "user", "session_user", "show", "execute"];
/// These give a name its schema unless the path finds it.
const NAMERS: [&str; 6] =
    ["pg_typeof", "format_type", "regclass", "regtype", "regproc", "regprocedure"];

impl Catalog {
    /// `path` is the one that a rebuild would have.
    pub fn may_follow_settings(&self, table: &Table, index: &Index, path: &SearchPath) -> bool {
        let reached = self.reached_by(index.texts().flat_map(|it| &it.uses).copied());
        let searched = self.schemas_to_search(path, None);
        let follows = |object: &&Object| {
            object.columns().iter().any(|it| has_time(&it.data_type))
                || match object {
                    Object::Function(it) => {
                        has_sign(&it.definition) || self.may_follow_path(it, &searched)
                    }
                    Object::Table(it) => it.has_row_security,
                    Object::View(it) => has_sign(&it.query),
                    Object::Domain(it) => has_time(&it.base),
                    Object::Composite(it) => it.definition.fields.iter().any(|it| has_time(&it.1)),
                    _ => false,
                }
        };
        reached.iter().any(|it| matches!(it, Object::Function(_)))
            && (index.reads.iter().any(|&at| has_time(&table.column(at).data_type))
                || index.texts().any(|it| has_sign(it))
                || reached.iter().any(follows))
    }

    /// These objects, and all that their functions and views mention.
    fn reached_by(&self, named: impl Iterator<Item = ObjectId>) -> Vec<&Object> {
        let (mut reached, mut seen, mut waiting) =
            (Vec::new(), BTreeSet::new(), Vec::from_iter(named));
        while let Some(id) = waiting.pop() {
            let Some(object) = self.object(id).filter(|_| seen.insert(id)) else { continue };
            reached.push(object);
            match object {
                Object::View(view) => waiting.extend(&view.depends_on),
                Object::Function(function) => {
                    let text = function.definition.to_lowercase();
                    let is_mentioned = |it: &&Object| mentions(&text, it.name()).next().is_some();
                    waiting.extend(self.objects().filter(is_mentioned).map(Object::id));
                }
                _ => {}
            }
        }
        reached
    }

    /// Whether another path could give a name in its body another meaning.
    fn may_follow_path(&self, function: &Function, searched: &[ObjectId]) -> bool {
        if function.body_uses.is_some() || function.settings.iter().any(|it| it.0 == "search_path")
        {
            return false;
        }
        let body = function.body.to_lowercase().replace('"', "");
        let shows_names = NAMERS.iter().any(|it| body.contains(it));
        let homes = || self.objects().filter_map(|it| Some((it.name(), it.schema()?)));
        homes().any(|(name, home)| {
            let is_bare = mentions(&body, name).any(|before| !before.trim_end().ends_with('.'));
            (is_bare || shows_names) && !searched.contains(&home)
                || is_bare && homes().any(|other| other.0 == name && other.1 != home)
        })
    }
}

fn is_in_word(letter: char) -> bool {
    letter.is_alphanumeric() || letter == '_'
}

/// The text before each place where it has this name.
pub(crate) fn mentions<'t>(text: &'t str, name: &str) -> impl Iterator<Item = &'t str> {
    let name = name.to_lowercase();
    let around = text.match_indices(&name).map(|(at, it)| (&text[..at], &text[at + it.len()..]));
    let whole = around.filter(|it| !it.0.ends_with(is_in_word) && !it.1.starts_with(is_in_word));
    Vec::from_iter(whole.map(|it| it.0)).into_iter()
}

fn has_sign(text: &str) -> bool {
    let text = text.to_lowercase();
    text.split(|it| !is_in_word(it))
        .any(|word| WORDS.contains(&word) || FRAGMENTS.iter().any(|it| word.contains(it)))
}

fn has_time(of: &Type) -> bool {
    use Type::*;
    match of {
        Date | TimeTz(_) | Time(_) | Timestamp(_) | TimestampTz(_) | Interval(_) => true,
        Array(element) => has_time(element),
        _ if let Some(range) = of.range_type() => has_time(&range.subtype()),
        _ => of.fields().unwrap_or_default().iter().any(|field| has_time(&field.1)),
    }
}
