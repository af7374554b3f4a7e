//! What waits for DDL, and what does not. PostgreSQL must do the same.

use tidepool_testbed::eventually;

use crate::server::on_both;

#[test]
fn a_concurrent_refresh_waits_for_an_index_build() {
    on_both(|connect| {
        let [mut client, mut builder, mut holder] = [connect(), connect(), connect()];
        holder.query("SELECT pg_advisory_lock(1)").lines();
        let schema = "CREATE FUNCTION held(n int) RETURNS int IMMUTABLE LANGUAGE plpgsql
                AS 'BEGIN PERFORM nextval(''public.calls''), pg_advisory_xact_lock_shared(1); RETURN n; END';
            CREATE SEQUENCE calls; CREATE MATERIALIZED VIEW report AS SELECT 1 AS id; CREATE UNIQUE INDEX ON report (id);
            SET lock_timeout = '200ms'";
        assert_eq!(client.query(schema).lines().last().unwrap(), "SET");
        builder.query("CREATE INDEX CONCURRENTLY ON report (held(id))").send();
        let is_held = "SELECT is_called FROM calls";
        eventually("the build reads rows", || client.query(is_held).lines()[0] == "(t)");
        let refresh = "REFRESH MATERIALIZED VIEW CONCURRENTLY report";
        assert_eq!(client.query(refresh).lines(), ["ERROR 55P03"]);
        holder.query("SELECT pg_advisory_unlock(1)").lines();
        client.query("RESET lock_timeout").lines();
        assert_eq!(builder.lines(), ["CREATE INDEX"]);
        assert_eq!(client.query(refresh).lines(), ["REFRESH MATERIALIZED VIEW"]);
    });
}

#[test]
fn a_copy_waits_only_for_the_partitions_that_hold_its_parents() {
    on_both(|connect| {
        let [mut client, mut migration] = [connect(), connect()];
        let schema = "CREATE TABLE years (year int PRIMARY KEY) PARTITION BY LIST (year);
            CREATE TABLE past PARTITION OF years FOR VALUES IN (1); CREATE TABLE present PARTITION OF years FOR VALUES IN (2);
            INSERT INTO years VALUES (1), (2); CREATE TABLE postings (year int REFERENCES years); SET lock_timeout = '1s'";
        assert_eq!(client.query(schema).lines().last().unwrap(), "SET");
        migration.query("BEGIN; LOCK TABLE past").lines();
        for (row, outcome) in [(b"2\n", "COPY 1"), (b"1\n", "ERROR 55P03")] {
            client.query("COPY postings FROM STDIN").message(b'd', row).message(b'c', &[]);
            assert_eq!(client.lines().last().unwrap(), outcome);
        }
    });
}

#[test]
fn a_view_that_is_not_yet_committed_follows_its_indexs_new_name() {
    on_both(|connect| {
        let [mut client, mut migration] = [connect(), connect()];
        client.query("CREATE TABLE t (id int); CREATE INDEX first ON t (id)").lines();
        client.query("BEGIN; CREATE VIEW named AS SELECT 'first'::regclass").lines();
        let rename = "ALTER INDEX IF EXISTS first RENAME TO second";
        migration.query(&format!("SET LOCAL lock_timeout = 200; {rename}")).lines();
        client.query("COMMIT").lines();
        migration.query(rename).lines();
        assert_eq!(client.query("TABLE named").lines(), ["(second)", "SELECT 1"]);
    });
}
