"""A cluster in a network namespace of its own, in which packets can be dropped between any two processes. It needs
root and nft.
"""

import os
import subprocess
import sys
import time

from harness import Cluster
from pgwire import Lost

if not os.environ.get("HAS_OWN_NETWORK"):
    os.environ["HAS_OWN_NETWORK"] = "1"
    os.execvp(
        "unshare", ["unshare", "--net", "sh", "-c", 'ip link set lo up && exec "$@"', "-", sys.executable, *sys.argv]
    )


def nft(text):
    subprocess.run(["nft", "-f", "-"], input=text, text=True, check=True)


class Hosts(Cluster):
    "Each process runs in a group of its own, by which its calls are known."

    def __init__(s, nodes=3, flags=(), node_flags=(), store_flags=(), **more):
        super().__init__(nodes, flags, **more)
        s.extra, s.running = {"node": node_flags, "store": store_flags}, {}

    def __enter__(s):
        super().__enter__()
        s.cli("down", check=True)
        s.plan = Cluster.processes(s)
        s.group = {name: 1000 + place for place, name in enumerate(s.plan)}
        marks = "".join(f"meta skgid {group} ct state new ct mark set {group}; " for group in s.group.values())
        nft(
            f"flush ruleset\ntable ip t {{ chain out {{ type filter hook output priority 0; {marks}}}\n"
            "chain cuts { type filter hook input priority 0; }\n}"
        )
        for name in s.plan:
            s.start(name)
        s.await_service()
        return s

    def __exit__(s, *_):
        for process in s.running.values():
            process.kill()
            process.wait()
        super().__exit__()

    def start(s, name):
        plan = s.plan[name]
        s.running[name] = subprocess.Popen(
            [*plan["argv"], *map(str, s.extra[plan["role"]])],
            group=s.group[name],
            stdout=subprocess.DEVNULL,
            stderr=open(plan["log"], "a"),
            start_new_session=True,
        )

    def processes(s):
        return {
            name: dict(plan, pid=s.running[name].pid) if name in s.running else plan
            for name, plan in Cluster.processes(s).items()
        }

    def alive(s, name):
        return s.running[name].poll() is None if name in s.running else super().alive(name)

    def serves(s, node, timeout=2):
        try:
            connection = s.connect(node, timeout=timeout)
            try:
                return not connection.query("select pg_current_xact_id()")[-1].state
            finally:
                connection.close()
        except Lost:
            return False

    def await_service(s, seconds=60):
        deadline = time.time() + seconds
        while not all(map(s.serves, range(s.nodes))):
            if time.time() > deadline:
                raise RuntimeError("not all nodes serve")
            time.sleep(0.2)

    def cut(s, sender, receiver, only="", action="drop"):
        "In one direction, whoever has made the connection."

        def port(name):
            return s.plan[name]["listen"].rsplit(":", 1)[1]

        rule = "add rule ip t cuts meta l4proto tcp ct mark %s ct original proto-dst %s ct direction %s %s %s\n"
        nft(
            rule % (s.group[sender], port(receiver), "original", only, action)
            + rule % (s.group[receiver], port(sender), "reply", only, action)
        )

    def part(s, one, other, **how):
        s.cut(one, other, **how)
        s.cut(other, one, **how)

    def heal(s):
        nft("flush chain ip t cuts")
