"""What a machine can do, measured before the job. The limits are counted from this."""

import os
import socket
import time
import zlib
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from statistics import median

from .barrier import Barrier, call

PORT, STREAM_SECONDS, DISK_MIB = 7601, 1, 64
BLOCK = os.urandom(1 << 20)


def measure(me: str, next_host: str, folder: Path, barrier: Barrier) -> dict[str, float]:
    """The machines stand in a ring, and each sends to the next."""
    with socket.create_server((me, PORT)) as door, call(next_host, PORT) as out, door.accept()[0] as into:
        with ThreadPoolExecutor(1) as pool:
            pool.submit(echo_then_drain, into)
            barrier.wait()
            round_trip = typical_seconds(lambda: (out.send(b"."), out.recv(1)))
            barrier.wait()
            network = time_stream(out)
    barrier.wait()
    with (path := folder / "probe").open("wb", buffering=0) as file:
        path.unlink()

        def save(data: bytes) -> None:
            file.write(data)
            os.fdatasync(file.fileno())

        sync = typical_seconds(lambda: save(BLOCK[:4096]))
        disk = (DISK_MIB << 20) / typical_seconds(lambda: save(BLOCK * DISK_MIB), 1)
    return {
        "cores": len(os.sched_getaffinity(0)),
        "speed": 1 / typical_seconds(lambda: zlib.compress(BLOCK[:65536])),
        "round_trip": round_trip,
        "network_bytes": network,
        "sync": sync,
        "disk_bytes": disk,
    }


def typical_seconds(act: Callable[[], object], repeats: int = 51) -> float:
    times = []
    for _ in range(repeats):
        began = time.monotonic()
        act()
        times.append(time.monotonic() - began)
    return median(times)


def echo_then_drain(line: socket.socket) -> None:
    while line.recv(1) == b".":
        line.sendall(b".")
    while line.recv(len(BLOCK)):
        pass
    line.sendall(b".")


def time_stream(line: socket.socket) -> float:
    """Bytes a second, until the last has arrived."""
    began, sent = time.monotonic(), 0
    line.sendall(b"!")
    while time.monotonic() - began < STREAM_SECONDS:
        sent += line.send(BLOCK)
    line.shutdown(socket.SHUT_WR)
    line.recv(1)
    return sent / (time.monotonic() - began)
