"""Once the feed has shown a change of a row, it should show each later change of that row.

A deferred increment is prepared. Its table is then published, and another increment of the row commits, which the
feed sends. COMMIT PREPARED then changes the row again, and the feed says nothing, with no error. The consumer's
copy of the balance stays wrong. Under `locked`, and in PostgreSQL, the second increment comes last and the copy is
right.

Cause: `confirm_shared_increments` (catalog/src/feed/recording.rs) compares the publications at PREPARE, but a
prepared reservation goes on sharing its row until its decision.
"""

from _consumer import changes
from _two import has_answered
from harness import Cluster, expect, main


def run(setting):
    with Cluster(nodes=2, flags=["--threads", 1]) as cluster:
        admin, early, late = cluster.connect(), cluster.connect(0), cluster.connect(1)
        admin.ok(
            "create table fees (id int primary key, total int); insert into fees values (1, 0); create publication p"
        )
        admin.ok("select pg_create_logical_replication_slot('s', 'pgoutput')")
        for each in early, late:
            each.ok(f"set tidepool.increments = {setting}")
        for sql in "begin", "update fees set total = total + 1 where id = 1", "prepare transaction 'x'":
            early.ok(sql)
        admin.ok("alter publication p add table fees")
        late.start("update fees set total = total + 100 where id = 1")
        has_answered(late, 1)
        early.ok("commit prepared 'x'")
        assert not late.collect()[-1].state
        sent, stored = (
            [int(new["total"]) for _, _, _, new in changes(admin, "s")],
            int(admin.one("select total from fees")),
        )
        expect(sent[-1] == stored, f"the row holds {stored}, but the feed has sent {sent} and no more")


def deferred():
    run("deferred")


def by_default():
    run("committing")


def lazy():
    run("lazy")


def control():
    run("locked")


main(deferred, by_default, lazy, control)
