"""A longer round trip on loopback, for every process of a run.

The run moves to a network namespace of its own. There, whatever is sent on loopback goes to a TUN device, from which
these processes read it, and to which they write it back when it is due. The kernel's netem could do the same, but many
kernels of virtual machines and containers are built without it.
"""

import ctypes
import fcntl
import multiprocessing
import os
import select
import signal
import socket
import struct
import sys
import time
from collections import deque
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from statistics import median

from . import processes

IS_INSIDE = "TIDEPOOL_BENCHMARK_NAMESPACE"
TUNSETIFF, IFF_TUN, IFF_MULTI_QUEUE, IFF_NO_PI = 0x400454CA, 0x1, 0x100, 0x1000
MTU, BATCH = 60_000, 16
# An idle core takes longer to wake than a short delay lasts. So with cores to spare, a holder polls after each packet.
SHORT_ROUND_TRIP_US, LEAST_CORES_TO_POLL, POLL_SECONDS = 1000, 16, 0.005
MARKS = {0: 0}
"""How to mark a packet so that its round trip takes so many milliseconds more."""
IS_SUSPENDED = multiprocessing.RawValue(ctypes.c_bool, False)


def enter_namespace() -> None:
    """Starts the program again, inside the namespace."""
    # Only a process that has left its parent's namespace may touch loopback.
    if os.environ.get(IS_INSIDE) != str(os.getpid()):
        as_user = ["--map-current-user", "--keep-caps"] * (os.geteuid() != 0)
        command = ["unshare", "--net", *as_user, sys.executable, *sys.argv]
        os.execvpe(command[0], command, os.environ | {IS_INSIDE: str(os.getpid())})
    processes.run(f"ip link set lo mtu {MTU} up".split())
    processes.run("tc qdisc add dev lo clsact".split())


def add_round_trip(microseconds: int) -> int:
    """Returns the microseconds that an idle round trip has gained."""
    before = time_round_trip()
    add_delay_line(microseconds)
    return round((time_round_trip() - before) * 1e6)


@contextmanager
def undelayed() -> Iterator[None]:
    """For what is not measured. At 70 ms, thousands of clients would take minutes to log in, or to leave a queue."""
    was, IS_SUSPENDED.value = IS_SUSPENDED.value, True
    try:
        yield
    finally:
        IS_SUSPENDED.value = was


def prepare_delay(round_trip_ms: int) -> None:
    if round_trip_ms not in MARKS:
        add_delay_line(1000 * round_trip_ms, MARKS.setdefault(round_trip_ms, len(MARKS)))


def add_delay_line(round_trip_us: float, mark: int = 0) -> None:
    """For the packets whose DSCP field is `mark`, or else for all others."""
    device = f"delay{mark}"
    cores = len(os.sched_getaffinity(0))
    polls = round_trip_us < SHORT_ROUND_TRIP_US and cores >= LEAST_CORES_TO_POLL
    queues = [open_queue(device) for _ in range(max(1, cores // (8 if polls else 4)))]
    for setting in "route_localnet=1", "accept_local=1", "rp_filter=0", "../all/rp_filter=0":
        name, value = setting.split("=")
        Path("/proc/sys/net/ipv4/conf", device, name).write_text(value)
    which = f"pref 1 u32 match ip tos {mark << 2:#x} 0xfc" if mark else "pref 2 u32 match u32 0 0"
    processes.run(f"ip link set {device} mtu {MTU} txqueuelen 10000 up".split())
    processes.run(f"tc filter add dev lo egress protocol ip {which} action mirred egress redirect dev {device}".split())
    for queue in queues:
        arguments = queue, round_trip_us / 2e6, polls, not mark
        multiprocessing.get_context("fork").Process(target=hold, args=arguments, daemon=True).start()


def open_queue(device: str) -> int:
    """The kernel keeps each connection to one queue, so its packets stay in order."""
    queue = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
    fcntl.ioctl(queue, TUNSETIFF, struct.pack("16sH22x", device.encode(), IFF_TUN | IFF_MULTI_QUEUE | IFF_NO_PI))
    return queue


def hold(queue: int, seconds: float, polls: bool, can_be_suspended: bool) -> None:
    signal.signal(signal.SIGTERM, signal.SIG_DFL)
    os.setpgid(0, 0)  # so that it outlives a Ctrl-C, while the servers stop
    last_packet = 0.0
    with suppress(OSError):  # a network's delay does not grow when the machines are busy
        if polls:  # the kernel would throttle a real-time process that never sleeps
            os.nice(-20)
        else:
            os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
    packets: deque[tuple[float, bytes]] = deque()
    parent = os.getppid()
    while os.getppid() == parent:
        now = time.monotonic()
        patience = max(0, packets[0][0] - now) if packets else 1
        if select.select([queue], [], [], 0 if polls and now - last_packet < POLL_SECONDS else patience)[0]:
            last_packet = time.monotonic()
            delay = 0 if can_be_suspended and IS_SUSPENDED.value else seconds
            with suppress(BlockingIOError):
                for _ in range(BATCH):
                    packets.append((time.monotonic() + delay, os.read(queue, MTU)))
        while packets and packets[0][0] <= time.monotonic():
            os.write(queue, packets.popleft()[1])


def time_round_trip() -> float:
    with socket.socket(type=socket.SOCK_DGRAM) as mirror:
        mirror.bind(("127.0.0.1", 0))
        mirror.settimeout(10)
        times = []
        for _ in range(51):
            began = time.monotonic()
            for _ in "there", "back":
                mirror.sendto(b".", mirror.getsockname())
                mirror.recv(1)
            times.append(time.monotonic() - began)
    return median(times)
