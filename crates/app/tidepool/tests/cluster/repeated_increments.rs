//! A row that a transfer adds to several times stays shared, and its CHECK holds after each step.

use std::thread;

use tidepool_testbed::postgres::error::SqlState;
use tidepool_testbed::rows;

use crate::start;

const BANK: &str = "
    CREATE TABLE tills (id int PRIMARY KEY, n int NOT NULL CHECK (n >= 0));
    CREATE TABLE entries (id bigserial PRIMARY KEY, first int, second int, third int);
    INSERT INTO tills VALUES (1, 0)";

fn steps([first, second, third]: [i32; 3]) -> [String; 6] {
    let add = |amount| format!("UPDATE tills SET n = n + {amount} WHERE id = 1");
    let record = format!("INSERT INTO entries VALUES (DEFAULT, {first}, {second}, {third})");
    ["BEGIN".to_owned(), add(first), add(second), record, add(third), "COMMIT".to_owned()]
}

#[test]
fn a_further_increment_after_the_draw_keeps_the_rank() {
    let cluster = start("--nodes 3 --threads 1");
    let client = &mut cluster.connect(0);
    client.batch_execute(BANK).unwrap();
    (0..30).for_each(|_| client.batch_execute(&steps([3, -1, 1]).join("; ")).unwrap());
    assert_eq!(rows(client, "SELECT n FROM tills"), ["90"]);
    assert!(cluster.metric("tidepool_ranked_draws_total") > 10.0);
}

#[test]
fn no_step_overdraws_in_the_order_of_the_ids() {
    const AMOUNTS: [[i32; 3]; 5] = [[4, -1, 1], [-3, 3, 1], [1, 1, -5], [-2, -2, 3], [2, -4, 1]];
    let cluster = start("--nodes 3 --threads 1");
    let auditor = &mut cluster.connect(0);
    for (increments, is_whole) in [("committing", true), ("lazy", false), ("deferred", false)] {
        auditor.batch_execute(&format!("DROP TABLE IF EXISTS tills, entries; {BANK}")).unwrap();
        thread::scope(|threads| {
            for number in 0..10 {
                let mut client = cluster.connect(number % 3);
                client.batch_execute(&format!("SET tidepool.increments = {increments}")).unwrap();
                let steps = steps(AMOUNTS[usize::from(number) % 5]);
                let requests = if is_whole { vec![steps.join("; ")] } else { steps.to_vec() };
                threads.spawn(move || {
                    for _ in 0..15 {
                        let outcome = requests.iter().try_for_each(|it| client.batch_execute(it));
                        let Err(error) = outcome else { continue };
                        let is_expected = match error.code() {
                            Some(&SqlState::CHECK_VIOLATION) => true,
                            Some(&SqlState::T_R_SERIALIZATION_FAILURE) => increments == "lazy",
                            Some(&SqlState::T_R_DEADLOCK_DETECTED) => increments == "deferred",
                            _ => false,
                        };
                        assert!(is_expected, "{increments}: {error:?}");
                        client.batch_execute("ROLLBACK").unwrap();
                    }
                });
            }
        });
        let books =
            "SELECT n = (SELECT sum(first + second + third) FROM entries), n >= 0 FROM tills";
        assert_eq!(rows(auditor, books), ["t|t"], "{increments}");
        // Deferred increments keep no order of ids.
        let overdrawn = "SELECT count(*) FROM (SELECT *, sum(first + second + third) OVER (ORDER BY id) AS n FROM entries) e
            WHERE least(n, n - third, n - third - second) < 0";
        assert!(increments == "deferred" || rows(auditor, overdrawn) == ["0"], "{increments}");
    }
}

#[test]
fn the_feed_has_each_step_in_its_place() {
    let cluster = start("--nodes 3 --threads 1");
    let client = &mut cluster.connect(0);
    client.batch_execute(&format!("{BANK}; ALTER TABLE tills REPLICA IDENTITY FULL")).unwrap();
    rows(client, "SELECT pg_create_logical_replication_slot('books', 'test_decoding')");
    let [begin, first, second, record, third, commit] = steps([5, -2, 1]);
    let transfer = [begin, first, second, record, third.clone(), third, commit].join("; ");
    (0..10).for_each(|_| client.batch_execute(&transfer).unwrap());
    assert!(cluster.metric("tidepool_ranked_draws_total") > 0.0);
    let changes = r"SELECT coalesce(array_to_string(regexp_match(data, 'n\[integer\]:(\d+).*n\[integer\]:(\d+)'), '>'), 'entry')
        FROM pg_logical_slot_get_changes('books', NULL, NULL) WHERE data LIKE 'table%'";
    let expected = (0..10).flat_map(|number| {
        let step = |old, new| format!("{}>{}", 5 * number + old, 5 * number + new);
        [step(0, 5), step(5, 3), "entry".to_owned(), step(3, 4), step(4, 5)]
    });
    assert_eq!(rows(client, changes), Vec::from_iter(expected));
}
