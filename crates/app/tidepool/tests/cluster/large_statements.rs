//! What a small statement does, a large one does too, and in bounded memory.

use std::io::Write;

use tidepool_testbed::postgres::Client;
use tidepool_testbed::rows;

use crate::shortages::peak_mib;
use crate::start;

/// Copies rows of an id, a parent and a kilobyte. Returns their count, or the SQLSTATE.
fn copy(client: &mut Client, statement: &str, pairs: impl Iterator<Item = (u32, u32)>) -> String {
    let (mut writer, note) = (client.copy_in(statement).unwrap(), "x".repeat(1000));
    let data = String::from_iter(pairs.map(|(id, parent)| format!("{id}\t{parent}\t{note}\n")));
    writer.write_all(data.as_bytes()).unwrap();
    writer.finish().map_or_else(|error| error.code().unwrap().code().into(), |it| it.to_string())
}

/// A table that its own transaction has made is loaded in private from a megabyte on.
#[test]
fn a_private_load_checks_the_parents_of_just_its_own_rows() {
    let cluster = start("--nodes 1 --threads 2");
    let (client, load) = (&mut cluster.connect(0), "COPY postings FROM STDIN");
    rows(client, "CREATE TABLE accounts (id int PRIMARY KEY); INSERT INTO accounts VALUES (1)");
    rows(client, "SET work_mem = '64kB'");
    for (orphan, outcome) in [(0, "3000"), (3000, "23503"), (4500, "23503"), (5999, "23503")] {
        rows(
            client,
            "BEGIN; CREATE TABLE postings (id int PRIMARY KEY, account int REFERENCES accounts, note text);
             SET session_replication_role = replica",
        );
        assert_eq!(copy(client, load, (0..3000).map(|id| (id, 2))), "3000");
        rows(client, "RESET session_replication_role");
        let pairs = (3000..6000).map(|id| (id, if id == orphan { 2 } else { 1 }));
        assert_eq!(copy(client, load, pairs), outcome, "row {orphan} has no parent");
        rows(client, "ROLLBACK");
    }
}

#[test]
fn a_load_in_parts_finds_a_parent_in_a_later_part() {
    let cluster = start("--nodes 1 --threads 2");
    let client = &mut cluster.connect(0);
    rows(
        client,
        "CREATE TABLE postings (id int PRIMARY KEY, reversed_by int REFERENCES postings, note text);
         CREATE FUNCTION is_wanted(int) RETURNS bool LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN $1 > 0; END'",
    );
    let load = "COPY postings FROM STDIN WHERE is_wanted(id)";
    assert_eq!(copy(client, load, (1..=6000).map(|id| (id, 6002 - id))), "23503");
    assert_eq!(copy(client, load, (1..=6000).map(|id| (id, 6001 - id))), "6000");
}

#[test]
fn returned_rows_spill_when_they_are_read_in_parts() {
    let cluster = start("--nodes 1 --threads 2");
    let client = &mut cluster.connect(0);
    rows(client, "CREATE TABLE letters (id int PRIMARY KEY, body text); SET work_mem = '1MB'");
    let mut transaction = client.transaction().unwrap();
    let fill =
        "INSERT INTO letters SELECT generate_series(0, 7999), repeat('x', 10000) RETURNING *";
    let portal = transaction.bind(fill, &[]).unwrap();
    for first in (0..8000).step_by(1000) {
        let part = transaction.query_portal(&portal, 1000).unwrap();
        assert!(part.iter().map(|row| row.get::<_, i32>(0)).eq(first..first + 1000));
    }
    assert!(transaction.query_portal(&portal, 1000).unwrap().is_empty());
    transaction.commit().unwrap();
    rows(
        client,
        "DO $$ DECLARE letter record; total int = 0; BEGIN
           FOR letter IN DELETE FROM letters RETURNING * LOOP total = total + length(letter.body); END LOOP;
           ASSERT total = 80000000;
         END $$",
    );
}

#[test]
fn a_set_of_wide_values_spills() {
    let cluster = start("--nodes 1 --threads 2");
    let client = &mut cluster.connect(0);
    rows(
        client,
        "CREATE TABLE kept AS SELECT lpad(id::text, 12000, '0') body FROM generate_series(2, 7000, 2) id;
         CREATE TABLE drafts AS SELECT id, lpad(id::text, 12000, '0') body
         FROM unnest('{1, 2, 3, 4, 3333, 3334, 6999, 7000, 7001}'::int[]) id",
    );
    let tidy = "SELECT id FROM drafts WHERE body NOT IN (SELECT body FROM kept) ORDER BY id";
    assert_eq!(rows(client, tidy), ["1", "3", "3333", "6999", "7001"]);
    let closure = "WITH RECURSIVE it AS (SELECT body FROM kept UNION SELECT body FROM it) SELECT count(*) FROM it";
    assert_eq!(rows(client, closure), ["3500"]);
}

#[test]
fn a_late_row_is_copied_without_a_type_for_each_of_its_records() {
    let cluster = start("--nodes 1 --threads 2");
    let client = &mut cluster.connect(0);
    let labels = Vec::from_iter((0..180).map(|number| format!("'C{number}'"))).join(", ");
    let schema = format!(
        "CREATE TYPE currency AS ENUM ({labels}); CREATE TYPE price AS (amount int, currency currency);
         CREATE TABLE goods (id int PRIMARY KEY, history price[]); CREATE TABLE archive (LIKE goods);
         INSERT INTO goods SELECT generate_series(1, 400);
         UPDATE goods SET history = ARRAY(SELECT (it, 'C1')::price FROM generate_series(1, 50000) it) WHERE id = 300"
    );
    rows(client, &schema);
    let before = peak_mib(&cluster, "node0");
    rows(client, "INSERT INTO archive SELECT * FROM goods ORDER BY id");
    let growth = peak_mib(&cluster, "node0") - before;
    assert!(growth < 200, "the node grew by {growth} MiB");
    assert_eq!(rows(client, "SELECT id FROM archive JOIN goods USING (id, history)"), ["300"]);
}
