"""120 REPEATABLE READ transactions, each a few seconds old, and a table of 400 small rows that all change between
one's start and the next. Many get 40001, "the snapshot is too old". They only read. PostgreSQL never fails such a
transaction, so applications do not retry it.

Should: each reads the total of its own moment.

Cause: the limit in docs/guarantees.md, 512 KiB of old versions for a page. So this is documented, but it binds at
about 70 readers.
"""

from harness import Cluster, expect, main


def reports(count):
    with Cluster() as cluster:
        writer, readers = cluster.connect(0), []
        writer.ok(
            "create table positions(id int primary key, amount bigint not null); "
            "insert into positions select g, 0 from generate_series(1, 400) g"
        )
        for i in range(count):
            readers.append(cluster.connect(i % 3))
            readers[-1].ok("begin isolation level repeatable read read only; select 1 from positions where id = 0")
            writer.ok("update positions set amount = amount + 1")
        answers = [c.query("select sum(amount) from positions")[-1] for c in readers]
        failed = [it for it in answers if it.state]
        expect(not failed, f"{len(failed)} of {count} readers: {failed[:1]}")
        expect(all(it.state or it.rows == [(str(400 * i),)] for i, it in enumerate(answers)), "a wrong total")


def many_readers():
    reports(120)


def control():
    reports(25)


main(many_readers, control)
