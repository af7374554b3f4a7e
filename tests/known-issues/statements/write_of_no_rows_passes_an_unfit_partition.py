"""Four kinds of statement succeed, where PostgreSQL gives 55000 for a published partition without a replica identity.

None of them updates or deletes a row there, so a subscriber misses nothing.

Cause (read): `plan/unfit_partitions` judges only an UPDATE, DELETE or MERGE that is run, and always prunes.

Should: 55000, as in PostgreSQL 18.
"""

from harness import Cluster, main, same

TABLES = """create table parent (k int primary key); insert into parent values (1), (2);
    create table t (k int references parent on delete cascade, n int, unique (k, n)) partition by list (k);
    create table fit partition of t for values in (1); alter table fit replica identity full;
    create table unfit partition of t for values in (2); create publication p for table t"""


def is_refused(sql: str) -> None:
    with Cluster(nodes=1) as cluster:
        client = cluster.connect()
        client.ok(TABLES)
        same(sql, client.query(sql)[-1].state, "55000")


def upsert_that_inserts() -> None:
    is_refused("insert into t values (2, 1) on conflict (k, n) do update set n = 2")


def cascade_without_children() -> None:
    is_refused("delete from parent where k = 2")


def pruning_turned_off() -> None:
    is_refused("set enable_partition_pruning = off; delete from t where k = 1")


def explain() -> None:
    is_refused("explain delete from t")


def control() -> None:
    is_refused("delete from t")


main(upsert_that_inserts, cascade_without_children, pruning_turned_off, explain, control)
