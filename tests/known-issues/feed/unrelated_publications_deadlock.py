"""Two transactions that share no table and no publication deadlock: each loads its own table and then publishes it.
One gets 40P01 and loses its load.

New since 3175e4f6. Siblings: an open CREATE PUBLICATION keeps out large loads into unrelated tables, and (even
with no slot) the making of any other publication.
The manual has only the opposite wait, and only "while there is a slot". Breaks D1 (PostgreSQL's locks or weaker,
but for the listed exceptions).

Cause (read): `is_followed` enters the database's `unfollowed_loads` lock until the commit, and `prepare_to_publish`
closes it until the commit, slot or no slot (catalog/src/feed.rs).
"""

import contextlib

from harness import Cluster, main, same

ROWS = b"".join(b"%d\t%s\n" % (n, b"x" * 500) for n in range(120000))


@contextlib.contextmanager
def two(has_slot):
    with Cluster(nodes=2, flags=["--threads", 1]) as cluster:
        a, b = cluster.connect(0), cluster.connect(1)
        a.ok("create table a (id int primary key, body text); create table b (id int primary key, body text)")
        if has_slot:
            a.ok("select pg_create_logical_replication_slot('watch', 'pgoutput', true)")
        yield a, b


def load_and_publish(has_slot=True):
    with two(has_slot) as (a, b):
        a.ok("begin; copy a from stdin", [ROWS])
        b.ok("begin; copy b from stdin", [ROWS])
        a.start("create publication of_a for table a; commit")
        b.start("create publication of_b for table b; commit")
        same("the errors", [a.collect()[-1].state, b.collect()[-1].state], [None, None])


def beside_an_open_publication(has_slot, statement):
    with two(has_slot) as (a, b):
        a.ok("begin; create publication of_a for table a")
        b.ok("set lock_timeout = '2s'")
        same(f'the error of "{statement}"', b.query(statement, [ROWS])[-1].state, None)


def load_waits():
    beside_an_open_publication(True, "copy b from stdin")


def publication_waits_without_a_slot():
    beside_an_open_publication(False, "create publication of_b for table b")


def control():
    load_and_publish(has_slot=False)


main(load_and_publish, load_waits, publication_waits_without_a_slot, control)
