"""In the binary format, a table's row names the base type for a column that is of a domain, while `pg_attribute`
names the domain.

A driver that builds its decoder from the catalog rejects the value. With asyncpg, `SELECT t FROM accounts t` or
`array_agg(t)` fails with
OutdatedSchemaCacheError (`row_out`). The other way, a parameter of the row's type that is labelled as the catalog
says gets 42804 (`row_in`).

Promise: Q2 (types in text and binary), Q1.

Cause (read): a `RecordType` has only the base types of its fields, and crates/sql/types/src/format/binary.rs writes
and expects their oids.

Should: the oid of each field is its `atttypid`, as in PostgreSQL.
"""

import struct

from _extended import SYNC, answers, bind, execute, parse, run
from harness import Cluster, main, same


def with_table(column, work):
    with Cluster(nodes=1, flags=["--threads", 1]) as cluster:
        client = cluster.connect()
        client.ok(
            f"create domain cents as int check (value >= 0); create table accounts (balance "
            f"{column}); insert into accounts values (5)"
        )
        oid = int(
            client.one(
                "select atttypid from pg_attribute where attrelid = 'accounts'::regclass and attname = 'balance'"
            )
        )
        work(client, struct.pack("!iIii", 1, oid, 4, 5))


def send(client, row):
    client.send(parse("", "select t from accounts t") + bind("", binary_results=True) + execute() + SYNC)
    values = [body[6:] for kind, body in iter(client.read, (b"Z", b"I")) if kind == b"D"]
    same("the row", [it.hex() for it in values], [row.hex()])


def receive(client, row):
    client.ok("create function balance_of(a accounts) returns int language sql as $$select a.balance$$")
    same(
        "the answer",
        answers(client, run("select balance_of($1)", [row]) + SYNC, messages=True),
        [("5",), "SELECT 1", "ready I"],
    )


def row_out():
    with_table("cents", send)


def row_in():
    with_table("cents", receive)


def control():
    with_table("int", send), with_table("int", receive)


main(row_out, row_in, control)
