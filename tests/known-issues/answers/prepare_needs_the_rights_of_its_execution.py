"""A statement can't be prepared or described by a role that may not run it, though it will run under another role.

A pool logs in as a role with no rights of its own, prepares its statements when it connects, and runs each after
`SET LOCAL ROLE`.
In PostgreSQL that works, since rights are checked when a statement runs. Here the Parse, the PREPARE or the
Describe gets 42501.

Promise: Q1. The manual names this difference only for CREATE VIEW.

Cause (read): the binder checks rights as it binds (`require` in crates/sql/query/src/bind/mod.rs, and
bind/security.rs), and `Session::parse` and `Session::prepared` bind.

Should: preparing succeeds, and only an execution without the right gets 42501.
"""

import os

from _extended import SYNC, again, answers, describe, parse, query
from harness import Cluster, expect, main, same

SQL = "select balance from accounts where id = $1"


RUN = again("s", [1]) + SYNC


def check(preparing, running=RUN, inherits=False):
    pool, teller = (f"{name}_{os.urandom(4).hex()}" for name in ("pool", "teller"))
    with Cluster(nodes=1, flags=["--threads", 1]) as cluster:
        cluster.connect().ok(f"""create table accounts (id int primary key, balance int); insert into accounts \
values (1, 5); create role {teller}; grant select on accounts to {teller};
                                 create role {pool} login password 'a-long-secret' \
{"" if inherits else "noinherit"} in role {teller}""")
        client = cluster.connect(user=pool, password="a-long-secret")
        same(
            "errors in preparing",
            [it for it in answers(client, preparing, messages=True) if it.startswith("ERROR")],
            [],
        )
        client.ok(f"begin; set local role {teller}")
        same("rows", [it for it in answers(client, running) if isinstance(it, tuple)], [("5",)])
        client.query("rollback")
        if not inherits:
            expect(("5",) not in answers(client, running), "it ran without the right")


def by_the_protocol():
    check(parse("s", SQL) + describe("S", "s") + SYNC)


def by_sql():
    check(query("prepare s as " + SQL), query("execute s(1)"))


def control():
    check(parse("s", SQL) + describe("S", "s") + SYNC, inherits=True)


main(by_the_protocol, by_sql, control)
