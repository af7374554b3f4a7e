//! A slot of `69d893fa`, whose commits have no events. See `tests/last-release/make-feed`.

use tidepool_testbed::rows;

use crate::last_release::Written;

#[test]
fn a_slot_of_the_last_release_gets_what_was_unread_uncaptured_or_prepared() {
    let cluster = Written::named("feed").start("first");
    let client = &mut cluster.connect(1);
    let twice = "UPDATE accounts SET balance = balance + 10 WHERE id = 1; ".repeat(2);
    for sql in [&twice, "COMMIT PREPARED 'small'", "COMMIT PREPARED 'large'", &twice] {
        rows(client, sql);
    }
    let changes = rows(
        client,
        "SELECT regexp_replace(data, '^table \\S+ |id.integer.*:', '', 'g')
         FROM pg_logical_slot_get_changes('s', NULL, NULL) WHERE data LIKE 'table%'",
    );
    let runs = changes.chunk_by(PartialEq::eq).map(|run| format!("{} {}", run.len(), run[0]));
    let expected = [
        ["1 UPDATE: 1", "100 INSERT: 2"].as_slice(),
        &["1 UPDATE: 5", "300 INSERT: 6"],
        &["1 UPDATE: 15", "1 UPDATE: 25"],
        &["1 TRUNCATE: (no-flags)", "1 UPDATE: 4", "200 INSERT: 3"],
        &["1 UPDATE: 35", "1 UPDATE: 45"],
    ];
    assert_eq!(Vec::from_iter(runs), expected.concat());
}
