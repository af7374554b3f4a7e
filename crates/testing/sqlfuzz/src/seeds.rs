//! Where fuzzing starts: the SQL of the other tests. A script has one statement on each line.

use std::fs;
use std::path::Path;

const SOURCES: [&str; 7] = [
    "../differential/scripts",
    "../../sql/query/tests/sql/scripts",
    "../../sql/ddl/tests/scenarios",
    "../../sql/pgwire/tests/scenarios/alone",
    "../../sql/pgwire/tests/scenarios/together",
    "../../sql/pgwire/tests/scenarios/queueing",
    "../../sql/pgwire/tests/scenarios/unlike",
];

pub fn seeds() -> Vec<String> {
    let files = SOURCES.into_iter().flat_map(files_in);
    let scripts = files.map(|(_, text)| match text.lines().any(|line| prompted(line).is_some()) {
        true => of_transcript(&text),
        false => of_plain_sql(&text),
    });
    scripts.collect()
}

/// The scripts that have found a bug, by name.
pub fn findings() -> Vec<(String, String)> {
    files_in("findings")
}

fn files_in(directory: &str) -> Vec<(String, String)> {
    let entries = fs::read_dir(Path::new(env!("CARGO_MANIFEST_DIR")).join(directory));
    let paths = entries.expect("the sources are there").flatten().map(|entry| entry.path());
    let mut files: Vec<_> = paths
        .filter_map(|path| Some((path.display().to_string(), fs::read_to_string(path).ok()?)))
        .collect();
    files.sort();
    files
}

/// What follows a prompt such as `a> `.
fn prompted(line: &str) -> Option<&str> {
    let (client, sql) = line.split_once("> ")?;
    (client.len() <= 8 && client.bytes().all(|byte| byte.is_ascii_alphanumeric())).then_some(sql)
}

fn of_transcript(text: &str) -> String {
    let text = text.replace("\n ", " ");
    text.lines().filter_map(prompted).flat_map(|sql| [sql, "\n"]).collect()
}

/// A statement ends with a semicolon at the end of a line, outside `$$`.
fn of_plain_sql(text: &str) -> String {
    let mut script = String::new();
    for line in text.lines().filter(|line| !line.starts_with("--")) {
        script += line.trim();
        let has_ended = line.ends_with(';') && script.matches("$$").count().is_multiple_of(2);
        script.push(if has_ended { '\n' } else { ' ' });
    }
    script
}
