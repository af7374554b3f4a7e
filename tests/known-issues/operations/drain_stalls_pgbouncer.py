"""In a drain, a node "closes a connection when its pool tests it ... The pool then takes another, and no request
fails" (docs/pools.md).

Behind the shipped HAProxy file, a planned drain stops all payments of a PgBouncer for 15 s. The node refuses logins
and closes tested connections from the same instant, but HAProxy learns of the drain only at its next check, up to
250 ms later. Meanwhile `leastconn` sends the pool's new connection to that very node. PgBouncer takes the refused
login for an outage: waiting clients stand still for its server_login_retry, and new ones get 08P01. The control
tells HAProxy first. Run this from the project's root, for deploy/haproxy.cfg.

Cause (PgBouncer's log shows "login failed: the database system is shutting down"; the rest was read): a leaving
node (crates/app/server/src/node/leaving.rs) gives a balancer no time between failing `/ready` and turning logins
away.
"""

import os
import re
import socket
import subprocess
import threading
import time

from _paired_bank import soon
from harness import PASSWORD, PORT, Cluster, expect, main
from pgwire import Conn, Lost, SqlError

SHIPPED = os.environ.get("HAPROXY_CFG", "deploy/haproxy.cfg")


def restart_in_turn(warns_the_proxy):
    with Cluster(nodes=2, flags=["--threads", 1], cache_mib=128) as cluster:
        settings = re.sub(r"(?m)^ *server .*\n", "", open(SHIPPED).read()).replace(
            "0.0.0.0:5432", f"127.0.0.1:{PORT + 900}"
        )
        settings = settings.replace("global\n", f"global\n    stats socket {cluster.scratch}/admin level admin\n")
        for i in range(2):
            http = cluster.processes()[f"node{i}"]["http"].split(":")[-1]
            settings += f"    server node{i} {cluster.endpoint(i)} port {http}\n"
        with open(cluster.scratch + "/haproxy.cfg", "w") as f:
            f.write(settings)
        with open(cluster.scratch + "/pgbouncer.ini", "w") as f:
            f.write(f"""[databases]
tidepool = host=127.0.0.1 port={PORT + 900} user=tidepool password={PASSWORD}
[pgbouncer]
listen_addr = 127.0.0.1
listen_port = {PORT + 901}
unix_socket_dir =
auth_type = any
pool_mode = transaction
server_check_delay = 0
log_connections = 0
""")
        os.chmod(cluster.scratch, 0o711)
        tools = [
            subprocess.Popen(["haproxy", "-q", "-db", "-f", cluster.scratch + "/haproxy.cfg"]),
            subprocess.Popen(
                ["pgbouncer", *["-u", "nobody"] * (os.geteuid() == 0), cluster.scratch + "/pgbouncer.ini"],
                stderr=open(cluster.scratch + "/pgbouncer.log", "w"),
            ),
        ]
        time.sleep(1)
        cluster.connect().ok("create table payments (id serial primary key)")
        failures, waits, going = [], [0], True

        def client():
            c = None
            while going:
                began = time.time()
                try:
                    c = c or Conn(f"127.0.0.1:{PORT + 901}", "tidepool", PASSWORD, "tidepool")
                    c.ok("insert into payments default values")
                except (Lost, SqlError) as error:
                    c = failures.append(str(error))
                waits.append(time.time() - began), time.sleep(0.01)

        def tell_the_proxy(name, state):
            with socket.socket(socket.AF_UNIX) as admin:
                (
                    admin.connect(cluster.scratch + "/admin"),
                    admin.send(f"set server tidepool/{name} state {state}\n".encode()),
                    admin.recv(100),
                )

        clients = [threading.Thread(target=client) for _ in range(4)]
        try:
            for it in clients:
                it.start()
            for name in ["node0", "node1"] * 4:
                time.sleep(1.5)
                if failures or max(waits) > 5:
                    break
                if warns_the_proxy:
                    tell_the_proxy(name, "drain")
                cluster.cli("drain", name, check=True)
                soon(20, lambda name=name: not cluster.alive(name)), cluster.up()
                if warns_the_proxy:
                    tell_the_proxy(name, "ready")
        finally:
            going = False
            for it in clients:
                it.join()
            for it in tools:
                it.kill(), it.wait()
        print(*[line for line in open(cluster.scratch + "/pgbouncer.log") if "ERROR" in line][:3])
        expect(not failures, f"{len(failures)} payments failed: {set(failures)}")
        expect(max(waits) < 5, f"all payments stood still for {max(waits):.0f} s")


def rolling_restart():
    restart_in_turn(False)


def control():
    restart_in_turn(True)


main(rolling_restart, control)
