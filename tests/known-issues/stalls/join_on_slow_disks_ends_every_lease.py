"""While the stores sync slowly, one node's join, leave or death aborts every open transaction on all other nodes.

What a user sees. The stores' disks have a slow spell, in which a sync takes a second (0.6 s is enough). That alone
fails nothing.
Then one node is drained, or added, or dies. All the others lose their leases for seconds, though none is evicted.
Their open transactions
get 57P03 "it has no lease from the stores", sessions with advisory locks are ended with 57P01, and listeners are
disconnected.
0f2cabe1 only delays them.

Promise. F4: a join or a leave aborts no transaction of another node. F3: an eviction rolls back only that node's
transactions, and the
others keep their advisory locks. storage/membership/README.md says that a voter grants leases "with no leader and
no disk".

Cause (read). A grant names the revision of its voter's log, committed or not (`Grantor::grant` in
storage/membership/src/grants.rs, from
`tentative_state`). A node throws away a grant whose revision it has not seen (`LeaseClient::handle_frame` in
client.rs), and it sees only
committed states. So from the moment when any entry is in two voters' memory until it has been synced and committed,
no node can
renew. Entries that follow each other add up. After 0.5 s of that the holders of advisory locks are ended, and after
1.5 s all transactions.

Should: an entry that does not evict a node leaves its lease alone, however long it takes to commit.
The script delays the stores' syncs with strace.
"""

import signal
import subprocess
import time

from harness import Cluster, expect, main
from pgwire import Lost, SqlError


def on_slow_disks(change):
    with Cluster(3, flags=["--threads", 1]) as cluster:
        cluster.connect().ok("create table t (id int primary key, v int); insert into t values (1, 1)")
        holder, writer = cluster.connect(0), cluster.connect(1)
        holder.ok("select pg_advisory_lock(1)")
        writer.ok("begin")
        writer.ok("update t set v = 2 returning v")
        pids = ",".join(str(cluster.processes()[f"store{number}"]["pid"]) for number in range(3))
        tracer = subprocess.Popen(
            [
                "strace",
                "-f",
                "-qq",
                "-o",
                "/dev/null",
                "-p",
                pids,
                "-e",
                "trace=fsync,fdatasync",
                "-e",
                "inject=fsync,fdatasync:delay_enter=1s",
            ]
        )
        try:
            time.sleep(2)
            change(cluster)
            time.sleep(8)
        finally:
            tracer.kill()
        time.sleep(2)
        if any("no longer a member" in cluster.log(name) for name in ("node0", "node1")):
            raise RuntimeError("a bystander was evicted")
        for who, connection, sql in (
            ("the holder of an advisory lock", holder, "select 1"),
            ("an open transaction", writer, "commit"),
        ):
            try:
                connection.ok(sql)
            except (SqlError, Lost) as error:
                expect(False, f"{who} on another node got: {error}")


def add_a_node(cluster):
    cluster.nodes += 1
    cluster.up(check=False)


def a_leave():
    on_slow_disks(lambda cluster: cluster.signal("node2", signal.SIGTERM))


def a_join():
    on_slow_disks(add_a_node)


def a_death():
    on_slow_disks(lambda cluster: cluster.kill("node2"))


def control():
    on_slow_disks(lambda cluster: None)


main(a_leave, a_join, a_death, control)
