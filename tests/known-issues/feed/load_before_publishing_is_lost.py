"""BEGIN; a large COPY; ATTACH PARTITION (or ALTER PUBLICATION ADD TABLE); COMMIT. The loaded rows are not sent,
though an UPDATE of one of them is. A smaller load comes whole. No error.

Promise: C1, and "definitions and publications apply as of the end of a transaction" (docs/change-feed.md). The
feed's README promises at least a gap, at which readers fail.
(PostgreSQL sends nothing from before the ATTACH, whatever its size. Here the size decides.)

Cause (read): the load fills private trees, since the table is not followed yet, and leaves a Renewal note that says
that its rows are the old ones (`go_private`, ddl/src/bulk/loader.rs).
`prepare_to_publish` waits only for the loads of others.
"""

from harness import Cluster, main, same

ATTACH = "alter table payments attach partition january default"


def run(publish, count):
    with Cluster(nodes=2, flags=["--threads", 1]) as cluster:
        c = cluster.connect()
        c.ok("""create table payments (id int primary key, body text) partition by range (id); create table \
january (id int primary key, body text);
                create publication books for table payments (id) with (publish_via_partition_root)""")
        c.ok("select pg_create_logical_replication_slot('watch', 'pgoutput')")
        c.ok(
            f"begin; copy january from stdin; {publish}; update january set body = '' where id = 1; commit",
            [b"".join(b"%d\t%s\n" % (n, b"x" * 1000) for n in range(count))],
        )
        kinds = dict(
            c.ok("""select chr(get_byte(data, 0)), count(*)
                             from pg_logical_slot_get_binary_changes('watch', null, null, 'proto_version', '1', \
'publication_names', 'books') group by 1""")
        )
        same(f"the inserts among {kinds}", int(kinds.get("I", 0)), count)


def attach():
    run(ATTACH, 60000)


def add_table():
    run("alter publication books add table january (id)", 60000)


def control():
    run(ATTACH, 3000)


main(attach, add_table, control)
