"""The holder of a mutex should not find rows locked by transactions that have yet to get past that mutex.

Under `lazy`, a transaction that is only booked on the branch row inserts a child, and so takes FOR KEY SHARE on its
parent ahead of its turn. The branch's holder then skips that job with SKIP LOCKED, or gets 55P03 from NOWAIT,
though no one has booked or changed the job. In PostgreSQL, and under `committing`, the other is still waiting.

Cause: `may_go_without_turns` (txn/src/transaction/turns.rs) lets `Premise::Present` through, and
`handle_probe_of_end` (node/src/transactions/acquire.rs) calls that lock a real one.
"""

from _lazy_pair import BRANCHES, MUTEX, Second
from _two import outcome
from harness import PEER, Cluster, main, same


def run(setting):
    with Cluster() as cluster:
        holder, other = cluster.connect(0), Second(cluster.connect(1))
        holder.ok(
            BRANCHES
            + """create table jobs (id int primary key); insert into jobs values (1), (2);
                create table notes (id int primary key, job int references jobs)"""
        )
        for each in [] if PEER else [holder, other.connection]:
            each.ok(f"set tidepool.increments = {setting}")
        holder.ok("begin")
        holder.ok(MUTEX)
        other.run("begin", MUTEX, "insert into notes values (1, 1)")
        for sql in (
            "select id from jobs order by id limit 1 for update skip locked",
            "select id from jobs where id = 1 for update nowait",
        ):
            same(sql, outcome(holder.query(sql)[-1]), [("1",)])


def lazy():
    run("lazy")


def control():
    run("committing")


main(lazy, control)
