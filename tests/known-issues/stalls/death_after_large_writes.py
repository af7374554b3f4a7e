"""A node's death just after a large UPDATE keeps the others waiting for over 2 s, on busy cores.

Cause: no table is served until the logs are replayed, and those hold all that has not been saved to pages.

Should: a second or two at most, as after any other death.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from harness import Cluster, expect, main

SCHEMA = """create table small (id int primary key, n int); insert into small values (1, 0);
    create table big (id int primary key, n int, code text); create index on big (n); create index on big (code)"""


def run(work: str) -> None:
    with Cluster(nodes=3, flags=["--threads", 2], cache_mib=1024) as cluster:
        bystander, victim = cluster.connect(0), cluster.connect(2, timeout=200)
        bystander.ok(SCHEMA)
        victim.ok("insert into big select i, i, md5(i::text) from generate_series(1, 1500000) i")
        victim.ok(work)
        longest, end = 0.0, time.monotonic() + 14
        with ThreadPoolExecutor() as pool:
            killing = pool.submit(cluster.kill, "node2")
            while (began := time.monotonic()) < end:
                bystander.query("update small set n = n + 1")
                longest = max(longest, time.monotonic() - began)
                time.sleep(0.005)
            killing.result()
        print(f"the longest wait was {longest:.1f} s")
        expect(longest <= 2, "an unrelated row waited for over 2 s")


def after_an_update() -> None:
    run("update big set n = n + 1, code = md5(code)")


def control() -> None:
    run("select pg_sleep(45)")


main(after_an_update, control)
