//! What serde skips is silently lost on its way to a worker, into a temporary file, or into a template's copy.

use std::path::Path;

/// Each file that may skip something, how often, and why that loses nothing. For a field that only the
/// stored form lacks, see `stored_form`.
const HARMLESS: [(&str, usize, &str); 11] = [
    ("catalog/src/feed/recording.rs", 1, "names, and a table that needs them gets no workers"),
    (
        "catalog/src/object.rs",
        3,
        "a reason for a snapshot, which a worker is given, and two marks that are stored apart and that no worker needs",
    ),
    ("ddl/src/copy/records.rs", 1, "a buffer"),
    ("query/src/execute/explain.rs", 1, "a stopwatch"),
    ("query/src/expr.rs", 3, "a variant, which fails the encoding, and a mark for the planner"),
    ("query/src/expression.rs", 5, "only a self-contained expression is sent"),
    (
        "query/src/node/mod.rs",
        6,
        "variants, which fail the encoding, a check that the leader makes, and ways to read and lock less",
    ),
    (
        "query/src/node/scan.rs",
        2,
        "a way to read fewer rows, and one for queues, which no worker takes",
    ),
    ("query/src/node/write.rs", 4, "ways to lock in fewer round trips"),
    (
        "query/src/write/layout.rs",
        2,
        "a stamp, which only its own process knows, and a way to lock less",
    ),
    ("types/src/error.rs", 1, "a cause, which concerns only its own transaction"),
];

fn count_skips(root: &Path, path: &Path, found: &mut Vec<(String, usize)>) {
    if path.is_dir() && !path.ends_with("tests") {
        path.read_dir().unwrap().for_each(|it| count_skips(root, &it.unwrap().path(), found));
    } else if path.extension().is_some_and(|it| it == "rs") {
        let text = std::fs::read_to_string(path).unwrap();
        let attributes = text.split("#[serde(").skip(1).filter_map(|it| it.split_once(")]"));
        let count = attributes.filter(|(attribute, _)| attribute.contains("skip")).count();
        let name = path.strip_prefix(root).unwrap().display().to_string();
        found.extend((count > 0).then_some((name, count)));
    }
}

#[test]
fn nothing_that_matters_is_skipped() {
    let (root, mut found) = (Path::new(env!("CARGO_MANIFEST_DIR")).parent().unwrap(), Vec::new());
    count_skips(root, root, &mut found);
    found.sort();
    assert_eq!(found, HARMLESS.map(|(name, count, _)| (name.to_owned(), count)));
}
