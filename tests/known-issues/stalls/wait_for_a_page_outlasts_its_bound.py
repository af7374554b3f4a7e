"""While the stores give no pages, a large query or write fails only after 60 s, and a query of `pg_stats` waits 30
s for each table. Other statements fail after 30 s.

Breaks "A request waits without bound only for a lock. Otherwise it fails after ... 30 s of waiting for a page"
(docs/guarantees.md).

Cause (read): a worker's "did not answer in time" counts as a failure that the leader hides. It then does the work
again itself, and waits as long
once more (crates/sql/query/src/workers/team.rs, and `Delegating::take_back`). For `pg_stats` it is a guess: an
error in sampling one table is passed over.

Should: each gets an error after about 30 s.
"""

import time

from _slow_log import PAGES, node_behind_proxies
from harness import expect, main
from pgwire import Lost

TABLES = [
    (
        f"create table {name} (id int primary key, pad text); insert into {name} select i, "
        f"md5(i::text) from generate_series(1, 20000) i"
    )
    for name in ("a", "b", "c")
]


def fails_in_time(statement):
    with node_behind_proxies(PAGES, TABLES) as (cluster, proxies):
        client = cluster.connect(timeout=50)
        proxies.stall(55)
        began = time.time()
        try:
            result = client.query(statement)[-1]
        except Lost:
            result = None
        proxies.open.set()
        print(f"{time.time() - began:.0f} s: {result}")
        expect(result is not None, f'"{statement}" had no answer after 50 s')


def large_query():
    fails_in_time("select count(*) from a where md5(md5(pad)) > ''")


def large_update():
    fails_in_time("update a set pad = 'y'")


def statistics():
    fails_in_time("select count(*) from pg_stats")


def control():
    fails_in_time("select pad from a where id = 7777")


main(large_query, large_update, statistics, control)
