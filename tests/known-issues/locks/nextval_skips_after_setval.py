"""After a statement has drawn some dozens of values, `setval(s, 5000)` is followed by `nextval` 5513, not 5001.

The sequence skips 512 values or more, with one session, no fault and no other user. No value is repeated. Whether it
shows depends on how many were drawn before: 65 or 100 do it, 10 do not. Code that hands out ranges with `setval`,
or numbers
anew for each batch, gets other numbers than on PostgreSQL.

Promises: Q1, L2. docs/compatibility.md lists when a sequence skips, and this is not among the cases.

Cause (read): a draw that leaves the dispenser low spawns `ordered::stock` in the background (`draw_unremembered` in
catalog/src/drawing.rs). If `setval` comes before that task has locked the counter, the task takes its block out of
the
*new* position. The dispenser refuses the block for its old generation, and the values are gone. It is a race
between two
tasks of one thread, which `setval` wins if nothing makes the session wait in between.

Should: `nextval` gives the value after the one that was set.
"""

from harness import Cluster, main, same


def with_a_sequence(work):
    with Cluster(flags=["--threads", 2]) as cluster:
        client = cluster.connect()
        client.ok("create table tickets (place int, number bigint)")
        work(client)


def set_after(sizes):
    def work(client):
        got = {}
        for size in sizes:
            client.ok(f"create sequence s{size}")
            got[size] = client.one(
                f"select nextval('s{size}') from generate_series(1, {size}); select "
                f"setval('s{size}', 5000); select nextval('s{size}')"
            )
        same("nextval after setval, by the number of earlier draws", got, dict.fromkeys(sizes, "5001"))

    with_a_sequence(work)


def in_one_query_string():
    set_after([65, 100, 129, 600])


def in_one_insert():
    def work(client):
        client.ok("create sequence s")
        client.ok(
            "insert into tickets select g, case when g % 100 = 0 then setval('s', g * 10) else "
            "nextval('s') end from generate_series(1, 300) g"
        )
        same(
            "the numbers",
            client.ok("select number from tickets where place in (101, 201) order by 1"),
            [("1001",), ("2001",)],
        )

    with_a_sequence(work)


def control():
    set_after([1, 3, 10])


main(in_one_query_string, in_one_insert, control)
