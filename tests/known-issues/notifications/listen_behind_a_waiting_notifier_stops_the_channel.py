"""A LISTEN waits for as long as any notifier of its channel waits for a row, and every other NOTIFY on that channel
then waits behind the LISTEN, on all nodes.

One transaction holds a row and is idle. A payment, sent whole, adds to that row and then says NOTIFY, so it waits.
A worker connects to a node that has no listener yet, and says LISTEN: it hangs. From then on each payment that
notifies that channel hangs too, though it shares no row with anyone, until the idle transaction ends. If it is the
row's holder that says LISTEN, it gets 40P01 at its COMMIT. In PostgreSQL, LISTEN and NOTIFY never wait for another
transaction's row.

Breaks (only the listed waits and failures: docs/connections.md lists none for LISTEN or NOTIFY), (a hot row holds
back only its own waiters). Default settings, no fault.

Cause (read; `control` sends the same statements one at a time): `Notifications::post` in
crates/sql/session/src/notify/pending.rs enters the channel's table lock while the increment is still only assumed,
and takes the row's lock afterwards (`place_in_order`, or the commit). `join_channels` closes that table lock, so it
waits, and newcomers queue behind it.

Should: the LISTEN and the other payment are answered while the row is held.
"""

import select

from harness import Cluster, expect, main, same

PAYMENT = ["begin", "update accounts set balance = balance + 1 where id = 1", "notify payments, '1'", "commit"]


def answered(c, seconds):
    return bool(select.select([c.s], [], [], seconds)[0])


def play(is_whole, then):
    with Cluster(nodes=3, flags=["--threads", 1]) as cluster:
        holder, payer = cluster.connect(0), cluster.connect(1)
        holder.ok("create table accounts (id int primary key, balance int); insert into accounts values (1, 0), (2, 0)")
        holder.ok("begin; update accounts set balance = 5 where id = 1")
        payer.start("; ".join(PAYMENT if is_whole else PAYMENT[:2]))
        assert not answered(payer, 1), "the payment does not wait for the row"
        then(cluster, holder)
        assert not payer.collect()[-1].state


def a_worker_listens(cluster, holder):
    worker, other = cluster.connect(2), cluster.connect(0)
    worker.start("listen payments")
    expect(answered(worker, 5), "LISTEN has waited for 5 s")
    other.start("update accounts set balance = balance + 1 where id = 2; notify payments, '2'")
    expect(answered(other, 15), "a payment on a free row has waited for 15 s")
    holder.ok("commit")
    assert not worker.collect()[-1].state and not other.collect()[-1].state


def the_holder_listens(cluster, holder):
    same("the holder's LISTEN and COMMIT", holder.query("listen payments; commit")[-1].state, None)


def stall():
    play(True, a_worker_listens)


def deadlock():
    play(True, the_holder_listens)


def control():
    play(False, a_worker_listens)
    play(False, the_holder_listens)


main(stall, deadlock, control)
