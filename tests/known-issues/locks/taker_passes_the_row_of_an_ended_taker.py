"""A worker's SKIP LOCKED passes a free job, though it has just read what the job's last worker committed.

It takes a worker that leaves its job in the table, a taker whose transaction has done nothing yet, and a release that
is slower than the commit. The last worker's COMMIT has not been answered by then, and the next try finds the job.
This drops packets with `nft`, in a network namespace of its own, and tries until the pages lie as it needs.

Cause: a transaction's first take asks no other taker whether it has ended (journal/bugs/locks-end-one-by-one.md).

Should: take the job.
"""

import contextlib
import os
import random
import subprocess
import sys
import threading
import time

from harness import Cluster, main, same
from pgwire import Lost

if not os.environ.get("OWN_NETWORK"):
    inside = ["unshare", "-n", "sh", "-c", 'ip link set lo up && exec "$@"', "-", sys.executable, *sys.argv]
    if subprocess.run(["unshare", "-n", "true"], check=False).returncode:
        sys.exit(2)
    os.execvpe("unshare", inside, dict(os.environ, OWN_NETWORK="1", TIDEPOOL_TOLERATED_SILENCE_MS="1500"))


def cut_briefly(cluster, one, other):
    sockets = subprocess.run(["ss", "-Htnp"], capture_output=True, text=True, check=True).stdout.splitlines()

    def ports_of(node):
        owner = f"pid={cluster.processes()[f'node{node}']['pid']},"
        return {tuple(end.split(":")[-1] for end in line.split()[3:5]) for line in sockets if owner in line}

    links = ports_of(one) & {(b, a) for a, b in ports_of(other)}
    rules = "".join(f"tcp sport {a} tcp dport {b} drop; " for a, b in links)
    table = "table ip loss { chain packets { type filter hook input priority 0; " + rules + "}; }"
    subprocess.run(["nft", table], check=True)
    timer = threading.Timer(0.3, subprocess.run, [["nft", "delete table ip loss"]])
    timer.start()
    return timer


def finds_the_job(cluster, n, before):
    nodes = random.sample(range(3), 3)
    last, taker = cluster.connect(nodes[0]), cluster.connect(nodes[1])
    take = f"select id from job{n} order by id limit 1 for update skip locked"
    last.ok(f"""create table job{n} (id int primary key); insert into job{n} values (1);
        create table flag{n} (id int primary key, n int); insert into flag{n} values (1, 0)""")
    last.ok(f"begin; {take}; update flag{n} set n = 1 where id = 1")
    timer = cut_briefly(cluster, nodes[0], nodes[2])
    try:
        last.start("commit")
        while taker.one(f"select n from flag{n} where id = 1") != "1":
            pass
        found = taker.ok(f"{before.format(n)}; {take}")
    finally:
        timer.join()
    last.collect()
    return same("the job", found, [("1",)])


def run(seconds, before):
    end, tries = time.time() + seconds, 0
    while time.time() < end:
        # A node that loses packets too often is demoted.
        flags = ["--threads", 1, "--placement", "operations"]
        with Cluster(flags=flags, cache_mib=64) as cluster, contextlib.suppress(Lost):
            for n in range(12):
                if not finds_the_job(cluster, n, before):
                    return
                tries += 1
                time.sleep(0.4)
    assert tries >= 10


def first_act():
    run(150, "")


def control():
    run(20, "select from flag{} for share")


main(first_act, control)
