"""A node is demoted for its own work, when its clients' large results fill its network link.

What a user sees: three nodes have equal links, with no loss and no delay of their own. Eight connections to one of
them export a
table with COPY TO, as a parallel dump does. Within two seconds that node is demoted, "because its answers took 25
ms". Its /ready
says 503, and each of its clients, the exporters too, is disconnected with 57P03 at its next transaction. There is
no fault.

Promise: F11 (never for its own work; docs/operations.md: "such as a big statement"), N2 (overload refuses no one).

Cause (read; the control, in which the clients take the same rows at half the link's rate, shows that the full link
decides):
heartbeats queue behind the results. `Stopwatch::count_frame` in crates/compute/node/src/transport/stopwatch.rs
discounts
only bulk on that very channel between two nodes, and not what goes to clients. `Field::excuse` in
crates/storage/membership/src/demotion.rs excuses only the lag of threads, which are idle here.

Should: the node is not demoted, and its clients are served.

It makes network namespaces of its own, and needs iproute2.
"""

import os
import shutil
import subprocess
import sys
import tempfile
import threading
import time
import urllib.request

from harness import PASSWORD, PORT, TIDEPOOL, expect, main, same
from pgwire import Conn, Lost, SqlError

if not os.environ.get("OWN_NAMESPACES"):
    os.environ["OWN_NAMESPACES"] = "1"
    os.execvp("unshare", ["unshare", "-nm" if os.getuid() == 0 else "-rnm", sys.executable, *sys.argv])


def sh(script):
    subprocess.run(["sh", "-ec", script], check=True)


sh(
    "mount -t tmpfs tmpfs /run; ip link set lo up; ip link add name br0 type bridge; ip addr "
    "add 10.77.0.1/24 dev br0; ip link set br0 up"
)


class Machines:
    """Three stores and some nodes, each in a network namespace of its own, on one bridge."""

    def __init__(s, nodes=3, flags=(), threads=1, cache=256):
        s.root, s.running, s.flags = (
            tempfile.mkdtemp(prefix="defect-"),
            {},
            ["--threads", threads, "--cache-mib", cache, *flags],
        )
        s.ip = {f"s{i}": f"10.77.0.{10 + i}" for i in range(3)} | {f"n{i}": f"10.77.0.{20 + i}" for i in range(nodes)}
        with open(os.open(s.root + "/secret", os.O_CREAT | os.O_WRONLY, 0o600), "w") as f:
            f.write(os.urandom(24).hex())
        s.env = dict(
            os.environ,
            TIDEPOOL_SECRET_FILE=s.root + "/secret",
            TIDEPOOL_PASSWORD=PASSWORD,
            TIDEPOOL_STORES=",".join(f"{s.ip[f's{i}']}:{PORT + 1}" for i in range(3)),
        )

    def start(s, name):
        ip = s.ip[name]
        role = (
            ["store", "--dir", f"{s.root}/{name}"]
            if name[0] == "s"
            else ["node", "--name", name, "--sql", f"{ip}:{PORT}", *s.flags]
        )
        with open(f"{s.root}/{name}.log", "a") as log:
            s.running[name] = subprocess.Popen(
                [
                    "nsenter",
                    f"--net=/run/netns/{name}",
                    TIDEPOOL,
                    *map(str, role),
                    "--listen",
                    f"{ip}:{PORT + 1}",
                    "--http",
                    f"{ip}:{PORT + 2}",
                ],
                env=s.env,
                stdout=log,
                stderr=log,
            )

    def __enter__(s):
        try:
            for n, ip in s.ip.items():
                sh(
                    f"ip netns add {n}; ip link add name v{n} type veth peer name eth0 netns {n}; ip link set v{n} "
                    f"master br0 up; ip -n {n} addr add {ip}/24 dev eth0; ip -n {n} link set eth0 up; ip -n {n} "
                    f"link set lo up; ip neigh flush dev br0"
                )
                s.start(n)
            subprocess.run([TIDEPOOL, "init"], env=s.env, check=True, capture_output=True, timeout=60)
            end = time.time() + 60
            while not all(map(s.ready, s.ip)):
                assert time.time() < end, "the cluster did not start"
                time.sleep(0.1)
        except BaseException:
            s.__exit__()
            raise
        return s

    def __exit__(s, *_):
        for name, process in s.running.items():
            process.kill()
            process.wait()
            sh(f"ip link del v{name}; ip netns del {name}")
        shutil.rmtree(s.root, ignore_errors=True)

    def get(s, name, path="/ready"):
        try:
            with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(
                f"http://{s.ip[name]}:{PORT + 2}{path}", timeout=3
            ) as r:
                return r.status, r.read().decode()
        except urllib.error.HTTPError as e:
            return e.code, e.read().decode()
        except OSError as e:
            return 0, str(e)

    def ready(s, name):
        return s.get(name)[0] == 200

    def connect(s, name, timeout=100):
        return Conn(f"{s.ip[name]}:{PORT}", "tidepool", PASSWORD, "tidepool", timeout)

    def log(s, name):
        with open(f"{s.root}/{name}.log", errors="replace") as f:
            return f.read()

    def verdicts(s):
        return sorted(
            line for n in s.ip if n[0] == "s" for line in s.log(n).splitlines() if "demoted" in line or "evict" in line
        )

    def shape(s, mbit, queue_ms):
        """Gives every machine the same link, both ways."""
        for n in s.ip:
            for where in (f"tc qdisc replace dev v{n}", f"tc -n {n} qdisc replace dev eth0"):
                sh(f"{where} root tbf rate {mbit}mbit burst 128k latency {queue_ms}ms")


MBIT, EXPORTERS, ROWS = 200, 8, 1000


def export(connection, pause, end):
    try:
        while time.time() < end:
            connection.start("copy documents to stdout")
            while connection.read()[0] != b"Z":
                time.sleep(pause)
    except Lost:
        pass


def attempt(pause):
    with Machines() as machines:
        bystander = machines.connect("n1")
        bystander.ok(f"""create table documents (id int primary key, body text);
                         insert into documents select g, repeat(md5(g::text), 300) from generate_series(1, {ROWS}) g""")
        bystander.ok("copy documents to stdout")
        machines.shape(MBIT, queue_ms=50)
        time.sleep(2)
        assert not machines.verdicts(), "this machine is too busy"
        end = time.time() + 10
        exporters = [
            threading.Thread(target=export, args=(machines.connect("n1"), pause, end)) for _ in range(EXPORTERS)
        ]
        for it in exporters:
            it.start()
        try:
            while time.time() < end:
                bystander.ok("select 1")
                time.sleep(0.1)
        except (Lost, SqlError) as error:
            expect(False, f"another client of the node got {error}")
        for it in exporters:
            it.join()
        same("demotions", [line.split("WARN ")[-1] for line in machines.verdicts() if "demoted a node" in line], [])


def full_link():
    attempt(pause=0)


def control():
    attempt(pause=2 * EXPORTERS * 9600 * 8 / (MBIT * 1e6))


main(full_link, control)
