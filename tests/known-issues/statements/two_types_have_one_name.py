"""(Minor.) Two types of one schema should never have the same name in `pg_type`.

An array's type is named by an underscore before its element's name. If a type of that name exists, PostgreSQL gives
the array another. Here both are listed under the one name, and `information_schema.columns.udt_name` is the same
for a column of each. Drivers look types up by name: JDBC's own test `getCorrectSQLTypeForShadowedTypes` fails.
Release 0.5 does the same.

Promise: PostgreSQL's answer, or 0A000, but for the listed differences (docs/compatibility.md).

Cause (read): `Type::name` in crates/sql/types/src/types.rs makes an array's name from its element's each time, and
nothing looks for a clash.
"""

from harness import Cluster, main, same


def check(first, second):
    with Cluster(nodes=1) as cluster:
        client = cluster.connect()
        for name in first, second:
            answer = client.query(f"create type {name} as enum ('open')")[-1]
            if answer.state == "0A000":
                return
            assert not answer.state, answer
        twice = client.ok("select typname from pg_type group by typnamespace, typname having count(*) > 1")
        same("names that two types of a schema share", twice, [])


def underscore_first():
    check("_status", "status")


def underscore_second():
    check("status", "_status")


def control():
    check("status", "old_status")


main(underscore_first, underscore_second, control)
