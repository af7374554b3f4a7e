"""While the log is slow, a `statement_timeout` of 1 s does not end a large write in an open transaction, or a
function of a slot. They wait until the log is back, or for 10 s.

The known issue names only a commit's wait. None of these statements commits its client's transaction.

Breaks "A cancellation or a timeout ends any wait, though one for a page may take 2 s more" (docs/guarantees.md).

Cause (read): two kinds of wait don't watch the interrupt.
- `Transaction::land_batches` (crates/compute/txn/src/transaction/spill/batch.rs) stops only for `Terminated`, and
  the error is sent only after it.
  `Crew::withdraw` (crates/sql/query/src/execute/delegating/crew.rs) likewise waits for its workers.
- `Session::call_feed_function` (crates/sql/session/src/replication/functions.rs) awaits its errands without
  `Transaction::wait_for`.

Should: each of them gets an error within about 3 s.
"""

import time

from _slow_log import node_behind_proxies
from harness import expect, main

FILL = "insert into {} select i, repeat('x', 200) from generate_series({}, {}) i"


def ends_in_time(before, statement, stall=8):
    with node_behind_proxies() as (cluster, proxies):
        client = cluster.connect()
        client.ok("create table t (id int primary key, pad text); create table u (id int primary key, pad text)")
        client.ok(FILL.format("t", 1, 20000))
        client.ok(before)
        client.ok("set statement_timeout = '1s'")
        timer, began = proxies.stall(stall), time.time()
        result = client.query(statement)[-1]
        took = time.time() - began
        timer.join()
        expect(took < 5, f'with a timeout of 1 s, "{statement}" took {took:.1f} s and got {result.state or "no error"}')


SPILLED = "begin; set local max_parallel_workers = 0; set local tidepool.transaction_memory = '64kB'; " + FILL.format(
    "u", 1, 2000
)
SLOT = "select pg_create_logical_replication_slot('s', 'test_decoding')"


def large_update():
    ends_in_time("begin; " + FILL.format("u", 1, 5000), "update t set pad = 'y'")


def spilling_insert():
    ends_in_time(SPILLED, FILL.format("u", 2001, 9000))


def peek_at_a_slot():
    ends_in_time(SLOT, "select count(*) from pg_logical_slot_peek_changes('s', null, null)")


def drop_a_slot():
    ends_in_time(SLOT, "select pg_drop_replication_slot('s')")


def control():
    ends_in_time("begin", "select pg_sleep(7)")
    ends_in_time(SPILLED, FILL.format("u", 2001, 9000), stall=0)


main(large_update, spilling_insert, peek_at_a_slot, drop_a_slot, control)
