//! Each thing that a table may ask of a write shows as a duty, and so turns off the shortcuts that don't do it.

use std::cell::RefCell;
use std::collections::BTreeSet;

use tidepool_catalog::{Relation, SearchPath};
use tidepool_query::{Duty, Event, Host, TableLayout};

use crate::connection::Database;

const PLAIN: &str = "CREATE TABLE t (a int, b int)";
const TRIGGER: &str =
    "CREATE FUNCTION f() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END'";

/// What is asked of an INSERT, an UPDATE of `a`, one of `b`, and a DELETE, beyond what every table asks.
fn duties(schema: &[&str]) -> [String; 4] {
    let mut connection = Database::new().connect();
    schema.iter().chain(&["TABLE t"]).for_each(|sql| _ = connection.rows(sql));
    let environment = connection.environment();
    let found = environment.viewer.catalog.resolve_relation_text(&SearchPath::default(), "t");
    let Ok(Relation::Table(table)) = found else { panic!("there is no table t") };
    let layout = TableLayout::new(&environment, table, &[]).unwrap();
    let writes: [(_, &[u16]); 4] =
        [(Event::Insert, &[]), (Event::Update, &[0]), (Event::Update, &[1]), (Event::Delete, &[])];
    writes.map(|(event, assigned)| {
        let (asked, name) = (RefCell::new(BTreeSet::new()), |duty: Duty| format!("{duty:?}"));
        assert!(layout.is_served_by(&[event], assigned, |duty| {
            asked.borrow_mut().insert(name(duty));
            true
        }));
        let mut asked = asked.into_inner();
        for undone in &asked {
            assert!(!layout.is_served_by(&[event], assigned, |duty| name(duty) != *undone));
        }
        assert!(asked.remove("Checks") && asked.remove("FeedEvents"));
        Vec::from_iter(asked).join(", ")
    })
}

#[test]
fn a_plain_table_asks_nothing_more() {
    assert_eq!(duties(&[PLAIN]), [""; 4]);
}

#[test]
fn a_duty_about_a_column_says_whether_the_write_changes_it() {
    let parted = "CREATE TABLE whole (a int, b int) PARTITION BY RANGE (a)";
    let cases: [(_, &[_]); 8] = [
        ("Key", &["CREATE TABLE t (a int PRIMARY KEY, b int)"]),
        ("Key", &[PLAIN, "CREATE INDEX ON t ((a + 1))"]),
        ("Key", &[PLAIN, "CREATE INDEX ON t ((1)) WHERE a > 0"]),
        ("DeferrableKey", &["CREATE TABLE t (a int UNIQUE DEFERRABLE, b int)"]),
        ("Exclusion", &["CREATE TABLE t (a int, b int, EXCLUDE (a WITH =))"]),
        ("Routing", &["CREATE TABLE t (a int, b int) PARTITION BY HASH (a)"]),
        ("Routing", &["CREATE TABLE t (a int, b int) PARTITION BY LIST ((a % 2))"]),
        ("Bounds", &[parted, "CREATE TABLE t PARTITION OF whole DEFAULT"]),
    ];
    for (duty, schema) in cases {
        let expected = [true, true, false, true].map(|it| format!("{duty} {{ changes: {it} }}"));
        assert_eq!(duties(schema), expected, "{schema:?}");
    }
}

#[test]
fn a_generated_key_changes_with_what_it_is_made_of() {
    let schema = "CREATE TABLE t (a int, b int, c int GENERATED ALWAYS AS (a + 1) STORED UNIQUE)";
    let expected = [true, true, false, true]
        .map(|it| format!("GeneratedColumns {{ changes: {it} }}, Key {{ changes: {it} }}"));
    assert_eq!(duties(&[schema]), expected);
}

#[test]
fn a_foreign_key_is_a_duty_at_both_ends() {
    for (option, is_plain) in [("", true), ("DEFERRABLE", false), ("NOT VALID", false)] {
        let key = format!("ALTER TABLE t ADD FOREIGN KEY (a) REFERENCES parent {option}");
        let expected = [true, true, false, true]
            .map(|changes| format!("{:?}", Duty::Parents { changes, is_plain }));
        assert_eq!(duties(&[PLAIN, "CREATE TABLE parent (id int PRIMARY KEY)", &key]), expected);
    }
    let both = |changes| format!("{:?}, {:?}", Duty::Children { changes }, Duty::Key { changes });
    assert_eq!(
        duties(&[
            "CREATE TABLE t (a int PRIMARY KEY, b int)",
            "CREATE TABLE child (a int REFERENCES t)"
        ]),
        ["Key { changes: true }".into(), both(true), both(false), both(true)]
    );
}

#[test]
fn a_trigger_is_a_duty_of_its_events() {
    let on = |events| {
        duties(&[PLAIN, TRIGGER, &format!("CREATE TRIGGER it {events} ON t EXECUTE FUNCTION f()")])
    };
    let duty = |is_before, fires| format!("{:?}", Duty::Trigger { is_before, fires });
    assert_eq!(on("BEFORE INSERT"), [&duty(true, true), "", "", ""]);
    assert_eq!(on("AFTER DELETE"), ["", "", "", &duty(false, true)]);
    assert_eq!(on("AFTER UPDATE OF a"), ["", &duty(false, true), &duty(false, false), ""]);
}

#[test]
fn a_published_table_without_a_key_must_refuse_changes() {
    let duty = "ReplicaIdentity";
    assert_eq!(duties(&[PLAIN, "CREATE PUBLICATION it FOR TABLE t"]), ["", duty, duty, duty]);
}

#[test]
fn a_check_that_needs_the_session_keeps_the_write_there() {
    let schema = "CREATE TABLE t (a int CHECK (a > random()), b int)";
    assert_eq!(duties(&[schema]), ["OwnSession"; 4]);
}
