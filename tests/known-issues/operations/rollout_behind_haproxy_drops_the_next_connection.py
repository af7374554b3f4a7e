"""In a rollout, clients get 57P03, and "their next connection waits until the new node serves" (docs/upgrading.md).

Behind the shipped HAProxy file it often does not. The new program answers `/ready?draining=404&patient` with 503
until it serves, so HAProxy marks the node down after 100 ms. It then closes the connections that wait in the node's
queue, and with all nodes down it drops every new one. A client that reconnects once, as the manual lets it, fails
its payment. Run this from the project's root, for deploy/haproxy.cfg.

Cause (HAProxy's log shows "Layer7 wrong status, code: 503"; the rest was read): `ready` in
crates/app/server/src/http.rs is patient only after a good status of the same program, and a `Successor` does not
inherit that.
"""

import os
import re
import subprocess
import threading
import time

from harness import PASSWORD, PORT, TIDEPOOL, Cluster, expect, main
from pgwire import Conn, Lost, SqlError

SHIPPED = os.environ.get("HAPROXY_CFG", "deploy/haproxy.cfg")


def roll_out(by_proxy):
    with Cluster(nodes=2, flags=["--threads", 1], cache_mib=128) as cluster:
        other = cluster.scratch + "/other"
        build = re.search(r"build (\w+)", cluster.cli("--version").stdout)[1]
        with open(os.open(other, os.O_CREAT | os.O_WRONLY, 0o700), "wb") as f:
            f.write(open(TIDEPOOL, "rb").read().replace(build.encode(), b"0123456789abcdef"))
        settings = re.sub(r"(?m)^ *server .*\n", "", open(SHIPPED).read()).replace(
            "0.0.0.0:5432", f"127.0.0.1:{PORT + 900}"
        )
        for i in range(2):
            http = cluster.processes()[f"node{i}"]["http"].split(":")[-1]
            settings += f"    server node{i} {cluster.endpoint(i)} port {http}\n"
        with open(cluster.scratch + "/haproxy.cfg", "w") as f:
            f.write(settings)
        proxy = subprocess.Popen(["haproxy", "-q", "-db", "-f", cluster.scratch + "/haproxy.cfg"])
        time.sleep(1)
        cluster.connect().ok("create table payments (id serial primary key)")
        refusals, in_doubt, going = [], [], True

        def client(me):
            while going:
                try:
                    c = Conn(
                        f"127.0.0.1:{PORT + 900}" if by_proxy else cluster.endpoint(me % 2),
                        "tidepool",
                        PASSWORD,
                        "tidepool",
                    )
                except Lost as refusal:
                    refusals.append(str(refusal)), time.sleep(0.05)
                    continue
                try:
                    while going:
                        c.ok("insert into payments default values"), time.sleep(0.01)
                except (Lost, SqlError) as error:
                    if "57P0" not in str(error):
                        in_doubt.append(str(error))

        clients = [threading.Thread(target=client, args=(i,)) for i in range(4)]
        try:
            for it in clients:
                it.start()
            for program in [other, TIDEPOOL] * 7:
                if refusals:
                    break
                teller = cluster.connect()
                teller.ok("begin; insert into payments default values")  # One slow transaction uses up the 300 ms.
                subprocess.run([program, "rollout", "--dir", cluster.dir, "--log", "error"], check=True)
                time.sleep(1.5)
        finally:
            going = False
            for it in clients:
                it.join()
            proxy.terminate(), proxy.wait()
        expect(not refusals, f"{len(refusals)} connections failed in place of waiting: {set(refusals)}")
        expect(not in_doubt, f"{len(in_doubt)} payments were left in doubt: {set(in_doubt)}")


def behind_haproxy():
    roll_out(True)


def control():
    roll_out(False)


main(behind_haproxy, control)
