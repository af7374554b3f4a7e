"""An array of a table's rows should have a type of its own, as in PostgreSQL, or be refused with 0A000.

Here it passes for `record[]`. `'payments[]'::regtype` gives `record[]` and equals `'refunds[]'::regtype`,
`pg_type.typarray` is 0, and a parameter or a column of that type is described to the client as oid 2287. So drivers
can't send a batch of rows as one parameter: asyncpg refuses `INSERT INTO payments SELECT * FROM
unnest($1::payments[])` ("input of anonymous composite types is not supported"), and JDBC's
`createArrayOf("payments", ...)` finds no array type. Three of that driver's own tests fail so. Release 0.5 does the
same.

Promise: PostgreSQL's answer, or 0A000, but for the listed differences (docs/compatibility.md). This one is not
listed.

Cause (read): crates/sql/catalog/src/type_links.rs gives every relation's row type `Type::RECORD.array_oid()` as its
array's oid, and `row_type` in crates/sql/catalog/src/system/objects.rs gives it 0, so that `types` lists no array
for it.
"""

import struct

from harness import Cluster, main, same
from pgwire import msg, z


def parameter_type(client, sql):
    "The oid by which the server describes $1, or None if it refuses with 0A000."
    client.send(msg(b"P", b"\0" + z(sql) + b"\0\0") + msg(b"D", b"S\0") + msg(b"S"))
    found = None
    while True:
        kind, body = client.read()
        if kind == b"t":
            found = struct.unpack("!hI", body)[1]
        if kind == b"E":
            assert client.fields(body)["C"] == "0A000", body
        if kind == b"Z":
            return found


def check(create):
    with Cluster(nodes=1) as cluster:
        client = cluster.connect()
        client.ok(create.format("payments") + "(id int, amount numeric)")
        client.ok(create.format("refunds") + "(reason text)")
        answer = client.query("select 'payments[]'::regtype::text, 'payments[]'::regtype = 'refunds[]'::regtype")[-1]
        if answer.state != "0A000":
            same(
                "the array's type, and whether it is another table's too",
                [list(row) for row in answer.rows],
                [["payments[]", "f"]],
            )
        oid = parameter_type(client, "select sum(amount) from unnest($1::payments[])")
        if oid is not None:
            element = client.one(f"select typelem::regtype from pg_type where oid = {oid}")
            same("the elements of the parameter, as a driver looks them up", element, "payments")


def table():
    check("create table {} ")


def control():
    check("create type {} as ")


main(table, control)
