"""Faults of the links between a cluster's processes: delay, loss and cuts. They need root and nftables.

Each process runs with a group id of its own, by which the kernel tells its connections from the others' on loopback.
Clients and monitors are spared, so they can still ask a node that is cut off.
"""

import subprocess
import threading
from typing import Any

from . import network
from .cases import BenchmarkError
from .servers import Tidepool

FIRST_GROUP = 47000
MOST_VICTIMS = 32


def tell_apart(cluster: Tidepool) -> None:
    """Starts all processes again, each in its group."""
    cluster.stop()
    nft("flush ruleset")  # or the last case's rules would mark the new connections
    for number, process in enumerate(cluster.processes.values()):
        process["group"] = FIRST_GROUP + number
        cluster.spawn(process)
    for process in cluster.processes.values():
        cluster.await_ready(process)


class Links:
    """A connection has a bit in its mark for each victim that is one of its ends."""

    def __init__(self, cluster: Tidepool, victims: list[dict[str, Any]]) -> None:
        if len(victims) > MOST_VICTIMS or any("group" not in victim for victim in victims):
            raise BenchmarkError(f"faults of links need a new cluster, and take {MOST_VICTIMS} processes at most")
        self.bits = {victim["name"]: 1 << number for number, victim in enumerate(victims)}
        self.rules: dict[tuple[str, int], str] = {}
        self.lock = threading.Lock()
        spared = ", ".join(port(it[key]) for it in cluster.processes.values() for key in ("sql", "http") if key in it)
        sparing = f"tcp sport {{ {spared} }} accept; tcp dport {{ {spared} }} accept;"
        marking = "".join(
            f"{whose} ct mark set ct mark or {self.bits[it['name']]};"
            for it in victims
            for whose in (f"meta skgid {it['group']}", f"tcp dport {port(it['listen'])}")
        )
        # A packet that is dropped on its way out is reported to its sender, so they are dropped on the way in.
        nft(f"""flush ruleset
            table faults {{
                chain delay {{ }}
                chain loss {{ }}
                chain output {{ type filter hook output priority 0; {sparing} {marking} jump delay; }}
                chain input {{ type filter hook input priority 0; {sparing} jump loss; }}
            }}""")

    def delay(self, victims: list[dict[str, Any]], round_trip_ms: int) -> None:
        self.change("delay", victims, f"ip dscp set {network.MARKS[round_trip_ms]}")

    def lose(self, victims: list[dict[str, Any]], percent: float) -> None:
        chance = f"numgen random mod 10000 < {round(percent * 100)} " * (percent < 100)
        self.change("loss", victims, f"{chance}drop" if percent else "")

    def change(self, chain: str, victims: list[dict[str, Any]], verdict: str) -> None:
        """Without victims, it concerns every link."""
        with self.lock:
            self.rules[chain, sum(self.bits[victim["name"]] for victim in victims)] = verdict
            script = ["flush chain faults delay", "flush chain faults loss"]
            for (where, bits), what in self.rules.items():
                script += [f"add rule faults {where} {f'ct mark and {bits} != 0' if bits else ''} {what}"] * bool(what)
            nft("\n".join(script))


def port(address: str) -> str:
    return address.rpartition(":")[2]


def nft(script: str) -> None:
    done = subprocess.run(["nft", "-f", "-"], input=script + "\n", capture_output=True, text=True, check=False)
    if done.returncode:
        raise BenchmarkError(f"nft failed: {done.stderr.strip()[:400]}")
