"""K49 on the real system: a writer of a hot row uses a function that an EARLIER writer of that row has already seen
replaced.

What a user sees: each posting adds 1 to an account's counter, and then writes an entry with the counter and the
result of `fee()`. P, then F, and then three more wait for the account.
Packets between two nodes are lost for 0.4 s, which evicts no one, and meanwhile `fee()` is replaced. P's entry has
the new fee, and F's later entry the old one.
In PostgreSQL F goes on only after P has committed, so it can't have an older definition than P had. Default
settings. It depends on where the pages lie, so the
script tries until it shows. It drops packets with `nft`, in a network namespace of its own.

Promise: T7 (a second writer commits after the first, as if it had waited), T3, D2.

Cause (read; journal/doubts.md names it): F follows P's forecast, and its definitions are checked when its own
claims are granted. From then on it relies on P. But P begins to carry
the premise about the schema only in `Transaction::check_schema` (crates/compute/txn/src/transaction/gate.rs), when
it hears of its grant, and by then the version has risen.

Should: no later holder of the row has an older definition than an earlier one.
"""

import itertools
import os
import random
import subprocess
import sys
import threading
import time

from _two import has_answered
from harness import PEER, Cluster, expect, main
from pgwire import Lost, SqlError

if not PEER and not os.environ.get("OWN_NETWORK"):
    if subprocess.run(["unshare", "-n", "true"]).returncode:
        sys.exit(2)
    os.execvpe(
        "unshare",
        ["unshare", "-n", "sh", "-c", 'ip link set lo up && exec "$@"', "-", sys.executable, *sys.argv],
        dict(os.environ, OWN_NETWORK="1"),
    )


def drop_between(cluster, one, other, seconds):
    """Returns the timer that ends it."""
    sockets = subprocess.run(["ss", "-Htnp"], capture_output=True, text=True, check=True).stdout.splitlines()

    def ports_of(node):
        owner = f"pid={cluster.processes()[f'node{node}']['pid']},"
        return {tuple(end.split(":")[-1] for end in line.split()[3:5]) for line in sockets if owner in line}

    links = ports_of(one) & {(b, a) for a, b in ports_of(other)}
    rules = "".join(f"tcp sport {a} tcp dport {b} drop; tcp sport {b} tcp dport {a} drop; " for a, b in links)
    subprocess.run(
        ["nft", "table ip loss { chain packets { type filter hook input priority 0; " + rules + "}; }"], check=True
    )
    timer = threading.Timer(seconds, subprocess.run, [["nft", "delete table ip loss"]])
    timer.start()
    return timer


def attempt(cluster, n, loses_packets):
    nodes = random.sample(range(4), 4)
    holder, first, second, migrator, neighbour = (cluster.connect(node) for node in nodes + [nodes[1]])
    # A forecast is trusted only if several wait.
    waiters = [first, second] + [cluster.connect(nodes[2]) for _ in range(3)]
    try:
        migrator.ok(f"""create table account{n} (id int primary key, n int); insert into account{n} values (1, 0);
            create table entry{n} (n int primary key, fee int);
            create function fee{n}() returns int language plpgsql as 'begin return 1; end';
            create function post{n}() returns void language plpgsql as $$ declare counter int; begin
                update account{n} set n = n + 1 where id = 1 returning n into counter;
                insert into entry{n} values (counter, fee{n}());
            end $$""")
        for c in waiters:
            c.ok(f"select post{n}()")
        # This draws the account's page to the holder's node.
        for _ in range(40):
            holder.ok(f"update account{n} set n = n where id = 1")
        migrator.ok(f"begin; create or replace function fee{n}() returns int language plpgsql as 'begin return 2; end'")
        holder.ok(f"begin; select from account{n} for update")
        for c in waiters:
            c.start(f"select post{n}()")
            assert not has_answered(c, 0.03)
        timer = loses_packets and not PEER and drop_between(cluster, nodes[0], nodes[1], 0.4)
        try:
            holder.start("rollback")
            time.sleep(0.05)
            migrator.ok("commit")
            # So P's node has read the new definitions before P needs them.
            neighbour.ok(f"select fee{n}()")
        finally:
            if timer:
                timer.join()
        for c in holder, *waiters:
            c.collect()
        return [int(fee) for (fee,) in migrator.ok(f"select fee from entry{n} order by n")]
    finally:
        for c in holder, migrator, neighbour, *waiters:
            c.close()


def race(loses_packets, seconds):
    with Cluster(nodes=4, flags=["--threads", 1], cache_mib=64) as cluster:
        end, done = time.time() + seconds, 0
        for n in itertools.takewhile(lambda _: time.time() < end, itertools.count(1)):
            try:
                fees = attempt(cluster, n, loses_packets)
            except (Lost, SqlError):  # A node that loses packets too often is demoted for a while.
                time.sleep(1)
                continue
            done += 1
            if not expect(fees == sorted(fees), f"in try {n}, the fees in the order of the counter are {fees}"):
                return
        assert done >= 10


def lost_packets():
    race(True, 90)


def control():
    race(False, 15)


main(lost_packets, control)
