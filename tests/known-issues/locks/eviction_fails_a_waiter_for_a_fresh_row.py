"""When a third node dies, a waiting UPDATE gets 40001 if its row was replaced just before its transaction began.

Cause (read): a wait that is asked for again is dated by `Acquisition::began`, a guess that may lie before the deletion.

Should: wait, and then update the row.
"""

import time

from harness import Cluster, expect, main


def run(replaces, kills):
    with Cluster(cache_mib=64) as cluster:
        admin = cluster.connect(0)
        for turn in range(5):
            # Many tables, so that some of the rows are the third node's.
            tables = [f"limits_{turn}_{i}" for i in range(12)]
            for table in tables:
                admin.ok(f"create table {table} (id int primary key, v int); insert into {table} values (1, 100)")
            holder, waiters = cluster.connect(0), [cluster.connect(1) for _ in tables]
            holder.ok("begin")
            for table, waiter in zip(tables, waiters, strict=True):
                admin.ok(
                    f"delete from {table}; insert into {table} values (1, 100)"
                    if replaces
                    else f"update {table} set v = 100"
                )
                holder.ok(f"update {table} set v = v + 1 where id = 1")
                waiter.ok("begin")
                waiter.start(f"update {table} set v = v - 5 where id = 1 returning v")
            time.sleep(0.05)
            if kills:
                cluster.kill("node2")
                cluster.up()
            holder.ok("commit")
            answers = [waiter.collect()[-1] for waiter in waiters]
            for each in [*waiters, holder]:
                each.close()
            wrong = [it for it in answers if it.rows != [("96",)]]
            if not expect(not wrong, f"{len(wrong)} of {len(answers)} waiters on a sound node got {wrong[:1]}"):
                return


def replaced_before_the_wait():
    run(True, True)


def control():
    run(False, True)


def control_without_a_death():
    run(True, False)


main(replaced_before_the_wait, control, control_without_a_death)
