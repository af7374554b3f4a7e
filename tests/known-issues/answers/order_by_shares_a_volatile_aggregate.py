"""A volatile aggregate that is only a part of an ORDER BY key shares the select list's, and so runs half as often.

Cause: `repeats_output` (query/src/bind/select.rs) holds for all parts of a key.
"""

from harness import Cluster, main, same


def drawn(key: str, wanted: str) -> None:
    with Cluster(nodes=1) as cluster:
        client = cluster.connect()
        client.ok(f"create sequence s; select sum(nextval('s')) from generate_series(1, 2) order by {key}")
        same("the values drawn", client.one("select currval('s')"), wanted)


def part_of_a_key() -> None:
    drawn("sum(nextval('s')) + 1", "4")


def control() -> None:
    drawn("sum(nextval('s'))", "2")


main(part_of_a_key, control)
