"""One node whose connections break at every large packet stops the whole cluster, and is never evicted or demoted.

What a user sees. Something on one node's path (a firewall, a tunnel, a bad card under encryption) ends a connection
whenever
it carries a packet of over 1,400 bytes. New connections and small packets get through. Within seconds no node
commits any
more, for as long as the fault lasts, though two nodes and all stores are sound. The status says UP. If the large
packets are
only dropped, as in `control`, the node is evicted in 1.5 s and the others go on.

Promise. F13 (it serves with two stores and one node) and docs/faults.md ("None of that needs an operator").
storage/membership/README.md says that a node which "can neither commit nor let go of its locks" is condemned.

Cause (read). A node's health is judged by whether anything arrives, and never by whether its work moves.
- To the stores: each new link answers an empty probe before the append is sent again, and any reply resets
  `waiting_since`
  (`Channel::finish_call` in storage/client/src/client/channel.rs). So `reach` never says Lost for half a second,
  though the node
  itself knows that its log has not synced for 10 s and more (`is_log_overdue`). Its commits keep their locks, and
  hold the watermark.
- To a peer: any frame, a heartbeat too, resets `silence` (`Channel::receive` in
  compute/node/src/transport/channel.rs). A channel
  whose oldest frame has not been acknowledged for a minute makes no complaint.

Should: a node whose log or channel makes no progress for a second or two, while others' do, is evicted, and the
others go on.
It needs root and nft, and runs in a network namespace of its own.
"""

import os
import random
import threading
import time

from _hosts import Hosts
from harness import expect, main
from pgwire import Lost, SqlError

STORES, PEERS = ["store0", "store1", "store2"], ["node0", "node2"]


def write_beside_a_bad_path(to, action):
    with Hosts(3, flags=["--threads", 1], cache_mib=64) as cluster:
        cluster.connect().ok(
            "create table t (id int primary key, note text); insert into t select g, '' from generate_series(0, 499) g"
        )
        commits, is_over = [], threading.Event()

        def write(node):
            connection = None
            while not is_over.wait(0.01):
                try:
                    connection = connection or cluster.connect(node)
                    connection.ok(
                        f"update t set note = '{os.urandom(random.choice([50, 50, 1000])).hex()}' "
                        f"where id = {random.randrange(500)}"
                    )
                    if node != 1:
                        commits.append(time.time())
                except (SqlError, Lost):
                    connection = None
                    time.sleep(0.2)

        for node in 0, 1, 2, 0, 1, 2:
            threading.Thread(target=write, args=(node,), daemon=True).start()
        time.sleep(3)
        if not commits:
            raise RuntimeError("nothing commits without a fault")
        for name in to:
            cluster.cut("node1", name, only="meta length > 1400", action=action)
        time.sleep(45)
        times = [it for it in commits if it > time.time() - 46] + [time.time()]
        status = cluster.cli("status").stdout.splitlines()[0]
        is_over.set()
        gap = max(later - earlier for earlier, later in zip(times, times[1:], strict=False))
        expect(gap < 15, f"the two sound nodes committed nothing for {gap:.0f} s of the 45. The status: {status}")


def on_the_way_to_the_stores():
    write_beside_a_bad_path(STORES, "reject with tcp reset")


def on_the_way_to_its_peers():
    write_beside_a_bad_path(PEERS, "reject with tcp reset")


def control():
    write_beside_a_bad_path(STORES + PEERS, "drop")


main(on_the_way_to_the_stores, on_the_way_to_its_peers, control)
