"""`INSERT ... SELECT` of one 1 MB row takes 1.5 GB, and stalls its thread for seconds, if the row comes after the
256th.

The row has an array of 100,000 composites, one of whose fields is an enum of 180 labels. As the 200th row of the
statement
it takes some 15 MB. As the 300th it takes the node far past `--memory-mib`, and only then gets 53200. The need
grows with
elements times labels, so a larger row could exhaust the machine (not tried). It takes one session and no fault, and
is no race.

Promises: N6, L2 (one thread's rows and errors).

Cause (read; `max_parallel_workers = 0` avoids it): after 256 rows `Delegating` sends each row through a `Piece`
(execute/delegating/piece.rs), even if it hires no worker. That serializes `Value`s with serde, and a `Record` has
its
whole `RecordType`, with all labels of its enums. So each element is written with a copy of its type and gets one of
its own when it
is read. Nothing counts that memory, and nothing yields. `Budget::write_block` spills values in the same form.

Should: copy the row with about the memory that it takes as the 200th.
"""

import os

from harness import PEER, Cluster, expect, main, same
from pgwire import Lost

LIMIT_MIB = 1024


def copy(place, setting="select"):
    os.environ["TIDEPOOL_MEMORY_MIB"] = str(LIMIT_MIB)
    with Cluster(flags=["--threads", 2], cache_mib=64) as cluster:
        client = cluster.connect(timeout=200)
        labels = ", ".join(f"'C{number:02}'" for number in range(180))
        client.ok(f"create type currency as enum ({labels}); create type price as (amount int, currency currency)")
        client.ok(f"""create table goods (id int primary key, history price[]); create table archive (like goods);
                      insert into goods select generate_series(1, 400);
                      update goods set history = array(select (g, 'C01')::price from generate_series(1, 100000) \
g) where id = {place}""")
        client.ok(setting)
        try:
            result = client.query("insert into archive select * from goods order by id")[-1]
        except Lost as error:
            return expect(False, f"the connection was lost: {error}")
        same("the answer", result.tag or str(result), "INSERT 0 400")
        if not PEER:
            with open(f"/proc/{cluster.processes()['node0']['pid']}/status") as status:
                peak = next(int(line.split()[1]) >> 10 for line in status if line.startswith("VmHWM"))
            expect(peak <= LIMIT_MIB, f"the node took {peak} MiB, with --memory-mib {LIMIT_MIB}")


def as_the_300th_row():
    copy(300)


def control():
    copy(200)
    copy(300, "set max_parallel_workers = 0")


main(as_the_300th_row, control)
