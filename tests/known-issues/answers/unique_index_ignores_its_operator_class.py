"""A unique index compares as its column's type does, even if its operator class is of another string type.

Cause: `index_part` (ddl/src/table/index.rs) keeps no class for a B-tree.
"""

from harness import Cluster, main, same


def stores(column: str, operator_class: str, second: str, state: str | None) -> None:
    with Cluster(nodes=1) as cluster:
        client = cluster.connect()
        client.ok(f"create extension citext; create table t (k {column}); insert into t values ('a')")
        client.ok(f"create unique index on t (k {operator_class})")
        same("the second insert", client.query(f"insert into t values ('{second}')")[0].state, state)


def takes_a_duplicate() -> None:
    stores("varchar", "bpchar_pattern_ops", "a ", "23505")


def refuses_another_case() -> None:
    stores("citext", "text_pattern_ops", "A", None)


def control() -> None:
    stores("citext", "", "A", "23505")


main(takes_a_duplicate, refuses_another_case, control)
