"""Reads the counters of a machine and of its process, a few times a second."""

import os
import random
import re
import socket
import threading
import time
from collections import defaultdict
from contextlib import suppress
from pathlib import Path

from .. import processes, servers
from .record import Sample

INTERVAL_SECONDS, HTTP_PORT = 0.25, 7480
TICK_SECONDS = 1 / os.sysconf("SC_CLK_TCK")
METRICS = r"^tidepool_(?!\w+_bucket)(\S+) (\S+)$"


class Sampler(threading.Thread):
    """It keeps more than the table shows, since a second run on many machines is dear."""

    def __init__(self, me: str, is_server: bool, peers: list[str], samples: list[Sample]) -> None:
        super().__init__(daemon=True)
        self.me, self.is_server, self.peers, self.samples = me, is_server, peers, samples
        self.device = device_towards(peers[0])
        self.pid = 0
        """The server's, or that of the loader's newest command."""
        self.ticks: dict[int, list[str]] = {}
        self.metrics: Sample = {}

    def run(self) -> None:
        while True:
            sample = {"time": time.time()} | self.of_machine() | self.of_process()
            self.samples.append(sample | self.of_server() | self.round_trip())
            time.sleep(max(0, sample["time"] + INTERVAL_SECONDS - time.time()))

    def of_machine(self) -> Sample:
        ticks = processes.read("/proc/stat").split()[1:9]
        user, nice, kernel, idle, disk, hard, soft, stolen = (int(it) * TICK_SECONDS for it in ticks)
        devices = (line.replace(":", " ").split() for line in processes.read("/proc/net/dev").splitlines())
        traffic = next(fields for fields in devices if fields[0] == self.device)
        times = {"busy": user + nice + kernel + hard + soft, "idle": idle, "disk": disk, "stolen": stolen}
        return times | {"sent_bytes": int(traffic[9]), "sent_packets": int(traffic[10])}

    def of_process(self) -> Sample:
        if fields := processes.stat(pid := self.pid):
            self.ticks[pid] = fields
        found: defaultdict[str, float] = defaultdict(float)
        for fields in self.ticks.values():
            found["user"] += int(fields[11]) * TICK_SECONDS
            found["kernel"] += int(fields[12]) * TICK_SECONDS
        for thread in Path(f"/proc/{pid}/task").glob("*") if self.is_server else []:
            name = processes.read(thread / "comm").strip()
            if name.startswith("shard") and (times := processes.read(thread / "schedstat").split()):
                found[name] = int(times[0]) / 1e9
                found["without_a_core"] += int(times[1]) / 1e9
        return dict(found)

    def of_server(self) -> Sample:
        """One that does not answer keeps its last values."""
        page = servers.get({"http": f"{self.me}:{HTTP_PORT}"}, "metrics") if self.is_server else ""
        found = re.findall(METRICS, page, re.MULTILINE)
        self.metrics |= {name.replace("_total", ""): float(value) for name, value in found}
        return self.metrics

    def round_trip(self) -> Sample:
        """A handshake is answered by the peer's kernel, so it times the network alone."""
        began = time.monotonic()
        with suppress(OSError), socket.create_connection((random.choice(self.peers), HTTP_PORT), 1):
            return {"round_trip": time.monotonic() - began}
        return {}


def device_towards(host: str) -> str:
    route = processes.run(["ip", "-o", "route", "get", socket.gethostbyname(host)]).split()
    return route[route.index("dev") + 1]
