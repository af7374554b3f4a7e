//! Whether `pg_hba_file_rules` shows the rules that the source goes by.
//!
//! That view reads the files as they are now, loaded or not. And it drops the quotes that make a keyword a plain name.

use std::collections::BTreeSet;
use std::path::Path;

use postgres::Client;

use crate::Error;
use crate::inventory::objects;

const KEYWORDS: [&str; 6] = ["all", "sameuser", "samerole", "samegroup", "samehost", "samenet"];

/// Of a file or a directory: whether it has changed, whether it is a directory, and its text.
/// A file that is moved into place keeps its time of modification. Both times are in whole seconds.
const FILE: &str = "
    SELECT greatest(modification, change) > pg_conf_load_time(), isdir, CASE WHEN NOT isdir THEN pg_read_binary_file($1) END
    FROM pg_stat_file($1, true) WHERE isdir IS NOT NULL";

/// Why the view can't be trusted, if it can't.
pub(crate) fn doubt(source: &mut Client) -> Result<Option<String>, Error> {
    if objects(source, "SELECT current_setting('is_superuser')")? != ["on"] {
        return Ok(Some("only a superuser can read it".into()));
    }
    // While a file has an error, the server goes by an earlier one.
    let errors = "SELECT error FROM pg_hba_file_rules WHERE error IS NOT NULL";
    if let Some(error) = objects(source, errors)?.first() {
        return Ok(Some(format!("it has an error: {error}")));
    }
    let mut paths = objects(source, "SELECT setting FROM pg_settings WHERE name = 'hba_file'")?;
    let mut seen = BTreeSet::new();
    while let Some(path) = paths.pop() {
        if !seen.insert(path.clone()) {
            continue;
        }
        let Some(file) = source.query_opt(FILE, &[&path])? else {
            if was_perhaps_removed(source, &path)? {
                return Ok(Some(format!(
                    "{path} is missing, and may have been there when the server last loaded its rules"
                )));
            }
            continue;
        };
        if file.get(0) {
            return Ok(Some(format!("{path} has changed since the server last loaded it")));
        } else if file.get(1) {
            let sql =
                "SELECT $1 || '/' || name FROM pg_ls_dir($1) name WHERE name ~ '^[^.].*[.]conf$'";
            paths.extend(source.query(sql, &[&path])?.iter().map(|row| row.get::<_, String>(0)));
            continue;
        }
        let text = String::from_utf8_lossy(file.get(2)).replace("\\\r\n", "").replace("\\\n", "");
        for words in text.lines().map(words) {
            if let Some(word) = words.iter().find(|it| is_quoted_keyword(it)) {
                return Ok(Some(format!(
                    "{path} has {word} in quotes, which make it a plain name"
                )));
            }
            let beside = |name: &str| Path::new(&path).with_file_name("").join(unquoted(name));
            paths.extend(included(&words).map(|name| beside(name).display().to_string()));
        }
    }
    Ok(None)
}

/// Whether the nearest directory above a missing file has changed.
fn was_perhaps_removed(source: &mut Client, path: &str) -> Result<bool, Error> {
    for directory in Path::new(path).ancestors().skip(1) {
        if let Some(found) = source.query_opt(FILE, &[&directory.display().to_string()])? {
            return Ok(found.get(0));
        }
    }
    Ok(true)
}

/// With their quotes, and up to the comment.
fn words(line: &str) -> Vec<&str> {
    let outside_quotes = |wanted: &'static str| {
        let mut is_quoted = false;
        move |character| {
            is_quoted ^= character == '"';
            !is_quoted && wanted.contains(character)
        }
    };
    let rule = line.find(outside_quotes("#")).map_or(line, |comment| &line[..comment]);
    rule.split(outside_quotes(" \t\r,")).filter(|it| !it.is_empty()).collect()
}

fn unquoted(word: &str) -> String {
    word.replace('"', "")
}

fn is_quoted_keyword(word: &str) -> bool {
    let name = unquoted(word);
    word.starts_with('"') && (name.starts_with('+') || KEYWORDS.contains(&&*name))
}

/// The files and directories that a line names.
fn included<'a>(words: &'a [&str]) -> impl Iterator<Item = &'a str> {
    let directive = match words {
        ["include" | "include_if_exists" | "include_dir", name] => Some(*name),
        _ => None,
    };
    words.iter().filter_map(|it| it.strip_prefix('@')).chain(directive)
}
