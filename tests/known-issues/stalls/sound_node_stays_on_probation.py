"""A sound node that was evicted twice never gets back in, while some other node is demoted for stalls.

What a user sees. node1 is restarted twice within 15 s, and is well from then on. node2 stalls for about a second at
a time, and is
demoted for that. node1 stays out for as long as that lasts, and says that "it was demoted for failing again and
again".
So one bad machine costs two nodes, and every further node that restarts twice. The same happens, with no slow node,
while two processes
run under node1's name, as when a replacement was started beside a node that only seemed dead.

Promise. F12: a node that is evicted again within 15 s stays out for 5 to 20 s. F2: it rejoins by itself.

Cause (read). On probation a node must apply with no gap of 400 ms, and it applies only while it reaches every
member. Its probes
then count for only 500 ms (`is_strict` in storage/membership/src/probes.rs). A demoted member may be silent for 1.5
s, so its
stalls are gaps. `Probation::hear` (probation.rs) counts each as another failure of the applicant, and starts its
term again.
It does the same whenever the token changes, so two applicants of one name break each other's trial for ever.

Should: a node is admitted within 20 s of its own last failure.
"""

import subprocess
import threading
import time
import urllib.request

from harness import Cluster, expect, main


def is_ready(http):
    try:
        return urllib.request.urlopen(f"http://{http}/ready", timeout=2).status == 200
    except OSError:
        return False


def restart(cluster, name, *other_flags):
    plan = cluster.processes()[name]
    argv = list(plan["argv"])
    for flag, value in other_flags:
        argv[argv.index(flag) + 1] = value
    return subprocess.Popen(argv, stderr=open(plan["log"], "a"))


def fail_twice(stalls=False, has_twin=False):
    with Cluster(5, flags=["--threads", 1], cache_mib=64) as cluster:
        is_over, started, https = threading.Event(), [], [cluster.processes()["node1"]["http"]]

        def stall():
            began = time.time()
            while not is_over.is_set():
                cluster.pause("node2")
                time.sleep(
                    0.09 if time.time() - began < 4 else 1.1
                )  # Short ones first, so that it is demoted and not evicted.
                cluster.resume("node2")
                time.sleep(0.01 if time.time() - began < 4 else 0.1)

        staller = threading.Thread(target=stall)
        try:
            if stalls:
                staller.start()
                time.sleep(6)
                if "demoted" not in cluster.cli("status").stdout:
                    raise RuntimeError("node2 was not demoted")
            cluster.kill("node1")
            started.append(restart(cluster, "node1"))
            while not is_ready(https[0]):
                time.sleep(0.1)
            started[0].kill()
            started[0].wait()
            started.append(restart(cluster, "node1"))
            if has_twin:
                listen, http, sql = (f"127.0.0.1:{cluster.port + offset}" for offset in (190, 290, 90))
                started.append(restart(cluster, "node1", ("--listen", listen), ("--http", http), ("--sql", sql)))
                https.append(http)
            began = time.time()
            while not any(map(is_ready, https)) and time.time() - began < 60:
                time.sleep(0.2)
            print(f"out for {time.time() - began:.0f} s")
            status = [line.strip() for line in cluster.cli("status").stdout.splitlines() if "!" in line]
            expect(time.time() - began < 60, f"node1 has been well for 60 s, and is still kept out: {status}")
        finally:
            is_over.set()
            if stalls:
                staller.join()
            for process in started:
                process.kill()


def beside_a_demoted_node():
    fail_twice(stalls=True)


def beside_its_own_twin():
    fail_twice(has_twin=True)


def control():
    fail_twice()


main(beside_a_demoted_node, beside_its_own_twin, control)
