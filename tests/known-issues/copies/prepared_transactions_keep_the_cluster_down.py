"""Prepared transactions take every node past --memory-mib without bound, and after the kernel has killed the nodes,
they can't start again.

Each page on which a prepared transaction has a lock stays in memory, whatever --cache-mib says. Here 1,600 small
ones, of the 10,000 allowed,
lock 50 rows each, as when a transaction manager has stopped finishing them. Every PREPARE succeeds. The log says
"over --memory-mib:
stopping long transactions ... stopped=0". When a node dies, the others must take its pages too. And a node that
starts loads them all before it
serves, so it is killed again, and no one can send ROLLBACK PREPARED. Only machines with more memory help. Any role
that may lock rows can do it.
(The script kills a node at three times its limit, as a container would.)

Breaks docs/operations.md: a node needs its cache and about 256 MiB, and past `--memory-mib` it refuses with 53200
and goes on. Also
docs/two-phase-commit.md, by which a forgotten transaction holds up only those who need its locks.

Cause (read): a page with a lock is never evicted. `take_place_among_prepared` (sql/session/src/two_phase.rs) bounds
the number of
transactions, and not their locks or pages. `Pledging` (compute/node/src/recovery/prepared.rs) pledges all locks
again before the cluster opens.

Should: keep such locks without their pages, or refuse PREPARE with 53200 in time. After a restart it should serve
within its limit.
"""

import os
import subprocess
import time

from _watch import Ceiling
from harness import Cluster, expect, main
from pgwire import Lost, SqlError

MEMORY_MIB = 400
os.environ.update(TIDEPOOL_MEMORY_MIB=str(MEMORY_MIB), TIDEPOOL_THREADS="1")
COUNT, ROWS = 1600, 50
LOCK = "select from docs where id between {} and {} for update"
ADD = "do $$ begin for at in {}..{} loop update docs set uses = uses + 1 where id = at; end loop; end $$"


def load(cluster):
    client = cluster.connect()
    client.ok("create table docs(id int primary key, uses bigint not null, body text)")
    for first in range(0, COUNT * ROWS, 500):
        client.ok(f"insert into docs select i, 0, repeat('x', 30000) from generate_series({first}, {first + 499}) i")
    return client


def run_all(client, work, ending="prepare transaction 'p{}'"):
    for number in range(COUNT):
        outcome = client.query(
            f"begin; {work.format(number * ROWS, (number + 1) * ROWS - 1)}; {ending.format(number)}"
        )[-1]
        if outcome.state not in (None, "53200", "54000"):
            raise SqlError(outcome)
        if outcome.state:
            client.query("rollback")


def stays_up(*args):
    with Cluster(nodes=2, cache_mib=128) as cluster:
        client = load(cluster)
        with Ceiling(cluster, 3 * MEMORY_MIB) as ceiling:
            try:
                run_all(client, *args)
            except (Lost, SqlError):
                if not ceiling.killed:
                    raise
            time.sleep(3)
        expect(not ceiling.killed, f"{ceiling.killed} passed {3 * MEMORY_MIB} MiB, with --memory-mib {MEMORY_MIB}")


def locks():
    stays_up(LOCK)


def increments():
    stays_up(ADD)


def restart():
    """The limit is enforced only from the restart on."""
    with Cluster(nodes=2, cache_mib=128) as cluster:
        run_all(load(cluster), LOCK)
        for name in "node0", "node1":
            cluster.kill(name)
        with Ceiling(cluster, 3 * MEMORY_MIB) as ceiling:
            for _ in range(3):
                try:
                    cluster.up(check=False, timeout=20)
                    cluster.connect(timeout=10).ok("rollback prepared 'p0'")
                    break
                except (Lost, SqlError, subprocess.TimeoutExpired):
                    time.sleep(2)
            else:
                expect(False, "after three starts, no prepared transaction could be rolled back")
        expect(not ceiling.killed, f"{ceiling.killed} passed {3 * MEMORY_MIB} MiB while starting")


def control():
    stays_up(LOCK, "commit")


main(locks, increments, restart, control)
