//! An import outlasts the source's routine upkeep, and names what its server enforced.

use tidepool_testbed::{Background, eventually, fail};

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
fn a_table_that_was_rewritten_twice_is_judged_by_its_rows() {
    let moved = |first_rewrite: &str| {
        let it = Move::new(
            "CREATE TABLE accounts (id int PRIMARY KEY); INSERT INTO accounts VALUES (1);
             ALTER TABLE accounts ADD fee int DEFAULT 7; ALTER TABLE accounts ALTER fee DROP DEFAULT",
        );
        drop(it.follow());
        for sql in [first_rewrite, "VACUUM FULL accounts", "INSERT INTO accounts VALUES (2, 8)"] {
            it.source(sql);
        }
        it
    };
    let flags = [CUT_OVER, &["--skip-comparison", "all"]].concat();
    let it = moved("VACUUM FULL accounts");
    it.warnings(&[CUT_OVER, &["--dry-run"]].concat());
    it.warnings(&flags);
    assert_eq!(it.target("TABLE accounts ORDER BY id"), ["1|7", "2|8"]);
    let it = moved("ALTER TABLE accounts ALTER fee TYPE int USING fee * 100");
    assert_names(&fail(&mut it.import(&flags)), &["public.accounts", "differs"]);
}

#[test]
fn a_rehearsal_does_not_wait_for_a_partition_that_no_one_takes_in() {
    let it = Move::new("CREATE TABLE postings (id int PRIMARY KEY) PARTITION BY LIST (id)");
    let rehearsal = [CUT_OVER, &["--dry-run"]].concat();
    drop(it.follow());
    it.source("CREATE TABLE postings_1 PARTITION OF postings FOR VALUES IN (1)");
    let mut run = Background::start(&mut it.import(&rehearsal));
    eventually("it ends", || run.has_ended());
    assert_names(&run.error_line(), &["new partitions", "rehearse again"]);

    let _following = it.follow();
    it.source("CREATE TABLE postings_2 PARTITION OF postings FOR VALUES IN (2)");
    it.warnings(&rehearsal);
}

#[test]
fn a_materialized_view_that_its_owner_could_not_fill_is_named_before_the_copy() {
    let it = Move::new(
        "CREATE ROLE app; CREATE TABLE accounts AS SELECT 100 AS balance; CREATE TABLE loans AS SELECT 7 AS due;
         GRANT SELECT ON loans TO app; ALTER TABLE loans ENABLE ROW LEVEL SECURITY; CREATE POLICY open ON loans USING (true);
         CREATE MATERIALIZED VIEW owed AS TABLE loans; ALTER TABLE owed OWNER TO app;
         CREATE FUNCTION assets() RETURNS bigint RETURN (SELECT sum(balance) FROM accounts);
         CREATE VIEW seen AS SELECT assets(); ALTER FUNCTION assets OWNER TO app; ALTER VIEW seen OWNER TO app;
         CREATE MATERIALIZED VIEW total AS TABLE seen; CREATE MATERIALIZED VIEW twice AS SELECT 2 * assets FROM total",
    );
    assert_names(
        &fail(&mut it.import(&["--dry-run"])),
        &["public.owed", "public.total", "3 objects"],
    );
    it.warnings(&["--skip-unsupported"]);
    it.assert_same("TABLE accounts");
}

#[test]
fn the_addresses_to_which_the_source_limits_its_clients_are_named() {
    let it = Move::new("CREATE TABLE accounts (id int PRIMARY KEY)");
    assert_names(&it.warnings(&["--follow", "--dry-run"]), &["(host 127.0.0.1 255.255.255.255"]);
}

#[test]
fn the_rows_of_new_partitions_may_refer_to_each_other() {
    let it = Move::new(
        "CREATE TABLE debits (id int PRIMARY KEY, other int) PARTITION BY LIST (id);
         CREATE TABLE credits (id int PRIMARY KEY, other int REFERENCES debits) PARTITION BY LIST (id);
         ALTER TABLE debits ADD FOREIGN KEY (other) REFERENCES credits; CREATE INDEX ON debits (other);
         CREATE FUNCTION clear() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.other = NULL; RETURN NEW; END';
         CREATE TRIGGER clear BEFORE INSERT ON debits FOR EACH ROW EXECUTE FUNCTION clear();
         CREATE TRIGGER clear BEFORE INSERT ON credits FOR EACH ROW EXECUTE FUNCTION clear();
         ALTER TABLE credits ENABLE ALWAYS TRIGGER clear",
    );
    drop(it.follow());
    for table in ["debits", "credits"] {
        it.source(&format!(
            "CREATE TABLE {table}_1 PARTITION OF {table} FOR VALUES IN (1); INSERT INTO {table} VALUES (1)"
        ));
    }
    it.source("UPDATE debits SET other = 1; UPDATE credits SET other = 1");
    it.warnings(CUT_OVER);
    assert_eq!(it.target("TABLE debits; TABLE credits"), ["1|1"; 2]);
}

#[test]
fn a_record_may_have_other_types_on_another_branch() {
    let function = |name, last| {
        format!(
            "CREATE FUNCTION {name}(is_flat bool) RETURNS int LANGUAGE plpgsql AS $$ DECLARE it record; BEGIN
                 IF is_flat THEN SELECT 1 AS rate INTO it; ELSE SELECT 'abc'::text AS rate INTO it; END IF;
                 IF is_flat THEN RETURN it.rate + 1; ELSE RETURN {last}(it.rate); END IF;
             END $$"
        )
    };
    let it = Move::new(&function("fee", "length"));
    it.source(&function("broken", "missing"));
    assert_names(&fail(&mut it.import(&[])), &["public.broken", "1 objects"]);
    it.source("DROP FUNCTION broken");
    it.warnings(&[]);
    it.assert_same("SELECT fee(true), fee(false)");
}

#[test]
fn an_import_gives_up_if_only_pg_dump_cannot_connect() {
    let it = Move::new("CREATE TABLE accounts (id int PRIMARY KEY)");
    let mut run =
        Background::start(it.import(&["--follow"]).env("PGTARGETSESSIONATTRS", "standby"));
    eventually("it gives up", || run.has_ended());
    while !run.error_line().starts_with("error: pg_dump") {}
}
