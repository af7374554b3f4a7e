"""`tableoid` needs no privilege, and so gives away a partition key that the role may not read. (Known issue K10.)

What a user sees: `clients` is partitioned by `risk`, and a clerk is granted only `id` and `name`. `SELECT risk` is
refused, but
`SELECT name, tableoid::regclass` tells each client's partition, and `pg_class` tells the partition's bound.
PostgreSQL 15 and
18 give 42501. journal/bugs/small-leniencies-in-rights.md says that this reveals nothing.

Promise: A3 (grants allow no more than PostgreSQL's).

Cause (read): `hide_unreadable` in crates/sql/query/src/bind/security.rs lists only the table's live columns, and
not the slot of `tableoid`.

Should: `tableoid` takes SELECT on the table, or on that column.
"""

import os

from harness import PASSWORD, Cluster, expect, main


def attempt(query, columns="(id, name)", state="42501"):
    with Cluster(nodes=1) as cluster:
        clerk = "clerk_" + os.urandom(3).hex()
        cluster.connect().ok(f"""create user {clerk} password '{PASSWORD}';
            create table clients (id int, name text, risk text) partition by list (risk);
            create table clients_1 partition of clients for values in ('low');
            create table clients_2 partition of clients for values in ('under investigation');
            insert into clients values (1, 'first', 'low'), (2, 'second', 'under investigation');
            grant select {columns}, update (name) on clients to {clerk}""")
        own = cluster.connect(user=clerk)
        assert not state or own.query("select risk from clients")[-1].state == "42501"
        result = own.query(query)[-1]
        expect(result.state == state, f"{query}: {result}")


BOUNDS = "select name, pg_get_expr(relpartbound, oid) from clients join pg_class on oid = clients.tableoid"


def selected():
    attempt(BOUNDS)


def in_a_condition():
    attempt("select name from clients where tableoid = 'clients_2'::regclass")


def returned():
    attempt("update clients set name = name returning id, tableoid::regclass")


def control():
    attempt(BOUNDS, "", None)


main(selected, in_a_condition, returned, control)
