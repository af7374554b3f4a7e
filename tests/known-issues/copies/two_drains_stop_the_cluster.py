"""`drain` refuses the last node, "so there is no one to hand over to". Two drains at once must leave one too."""

import threading
import time

from harness import Cluster, expect, main


def run(at_once):
    with Cluster(nodes=2, flags=["--threads", 1]) as cluster:
        for _ in range(5):
            drains = [threading.Thread(target=cluster.cli, args=("drain", name)) for name in ("node0", "node1")]
            for drain in drains:
                drain.start()
                if not at_once:
                    drain.join()
            for drain in drains:
                drain.join()
            time.sleep(1)
            if not expect(len(cluster.dead()) < 2, "both nodes have exited, and the cluster is down"):
                return
            cluster.up()


def at_once():
    run(True)


def control():
    run(False)


main(at_once, control)
