//! An import outlasts the source's routine upkeep, and names what its server enforced.

use tidepool_testbed::fail;

use crate::import_differences::{CUT_OVER, assert_names};
use crate::importing::Move;

#[test]
fn new_partitions_are_attached_after_those_that_they_refer_to() {
    let it = Move::new(
        "CREATE TABLE transfers (id int PRIMARY KEY) PARTITION BY LIST (id);
         CREATE TABLE postings (id int PRIMARY KEY REFERENCES transfers) PARTITION BY LIST (id);
         CREATE TABLE transfers_1 PARTITION OF transfers FOR VALUES IN (1)",
    );
    drop(it.follow());
    for table in ["transfers", "postings"] {
        it.source(&format!(
            "CREATE TABLE {table}_2 PARTITION OF {table} FOR VALUES IN (2); INSERT INTO {table} VALUES (2)"
        ));
    }
    it.warnings(CUT_OVER);
    assert_eq!(it.target("TABLE postings"), ["2"]);
}

#[test]
fn vacuum_full_is_told_from_a_rewrite_of_an_added_column() {
    let added = |table: &str, more: &str| {
        format!(
            "CREATE TABLE {table} (id int PRIMARY KEY{more}); INSERT INTO {table} VALUES (1);
             ALTER TABLE {table} ADD fee int DEFAULT 7;"
        )
    };
    let setup = added("with_default", "")
        + &added("with_text", ", memo text")
        + &added("bare", "")
        + "ALTER TABLE with_text ALTER fee DROP DEFAULT; ALTER TABLE bare ALTER fee DROP DEFAULT";
    for table in ["with_default", "with_text", "bare"] {
        let it = Move::new(&setup);
        drop(it.follow());
        it.source("VACUUM FULL with_default, with_text, bare");
        it.source("CLUSTER with_default USING with_default_pkey");
        it.warnings(&["--follow", "--cut-over", "--dry-run"]);
        it.source(&format!("ALTER TABLE {table} ALTER fee TYPE int USING fee * 100"));
        assert_names(&fail(&mut it.import(CUT_OVER)), &["a column rewritten"]);
    }
}

#[test]
fn the_addresses_to_which_the_source_limits_its_clients_are_named() {
    let it = Move::new("CREATE TABLE accounts (id int PRIMARY KEY)");
    assert_names(&it.warnings(&["--follow", "--dry-run"]), &["(host 127.0.0.1 255.255.255.255"]);
}
