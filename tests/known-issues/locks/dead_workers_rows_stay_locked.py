"""If a node dies during a large UPDATE, rows after the one that the UPDATE waits for stay locked.

A payment that locks in the same order then deadlocks with it. One of the two gets 40P01, and no row is wrong.

Cause: only a worker knows the keys that it has locked (`Transaction::withdraw_pieces`). The leader undoes a dead
one's pieces, but their intents stay until the transaction ends.

Should: both commit, as when no node dies.
"""

import time

from harness import Cluster, expect, main

ROWS, HELD = 20000, 3000


def run(is_killed):
    with Cluster(flags=["--threads", 2]) as cluster:
        batch, payment, probe = (cluster.connect(node) for node in (0, 1, 1))
        batch.ok(f"""create table accounts (id int primary key, balance bigint, note text);
            insert into accounts select g, 0, repeat('x', 500) from generate_series(1, {ROWS}) g""")
        payment.ok(f"begin; select from accounts where id = {HELD} for update")
        batch.start("update accounts set balance = balance + 1")
        time.sleep(0.4)
        if is_killed:
            cluster.kill("node2")
        time.sleep(4)
        later = f"select id from accounts where id > {HELD}"
        held = probe.ok(f"{later} except select id from ({later} for update skip locked) free order by 1")
        second_leg = payment.query(f"update accounts set balance = 1 where id = {held[0][0] if held else ROWS}")[-1]
        payment.query("rollback")
        large = batch.collect()[-1]
        expect(not second_leg.state and not large.state, f"{len(held)} later rows were locked: {second_leg}, {large}")


def killed():
    run(is_killed=True)


def control():
    run(is_killed=False)


main(killed, control)
