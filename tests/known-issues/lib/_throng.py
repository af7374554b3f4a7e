"""Thousands of clients on one machine, a slower network between the servers, and what the nodes say of themselves
meanwhile.
"""

import collections
import contextlib
import fcntl
import functools
import hashlib
import multiprocessing
import os
import random
import re
import resource
import select
import struct
import subprocess
import sys
import threading
import time

from harness import PEER, PORT
from pgwire import SqlError, msg, z

FORK = multiprocessing.get_context("fork")


PER_PROCESS = 9000


hashlib.pbkdf2_hmac = functools.cache(hashlib.pbkdf2_hmac)  # or each login would cost the client a millisecond


def simple(sql):
    return msg(b"Q", z(sql))


class Throng:
    """Each client sends the steps of `work(number)` one after another, and again after `pause` seconds;
    with `once`, it then stops.

    They log in at once, and begin at `go()`. A client that loses its connection stays away."""

    def __init__(s, cluster, count, work, nodes=None, setup=None, pause=0, once=False, processes=1):
        nodes, parts = nodes or range(cluster.nodes), max(processes, -(-count // PER_PROCESS))
        s.state, s.done, s.pipes, s.children = FORK.RawValue("i", 0), FORK.RawArray("q", parts), [], []
        for part in range(parts):
            ours, theirs = FORK.Pipe()
            clients = [(number, nodes[number // parts % len(nodes)]) for number in range(part, count, parts)]
            s.children.append(
                FORK.Process(
                    target=s.serve, args=(cluster, clients, work, setup, pause, once, part, theirs), daemon=True
                )
            )
            s.children[-1].start()
            theirs.close()
            s.pipes.append(ours)
        for pipe in s.pipes:
            pipe.recv()

    def __enter__(s):
        return s

    def __exit__(s, *_):
        for child in s.children:
            child.kill()
            child.join()

    def go(s):
        s.state.value = 1

    def count(s):
        return sum(s.done)

    def stop(s, patience=30):
        """Waits for the open requests. Gives the counts (`ok`, `lost`, `unanswered` and each SQLSTATE), and the
        longest wait."""
        s.state.value = 2 + patience
        reports = [pipe.recv() for pipe in s.pipes]
        return dict(sum((it[0] for it in reports), collections.Counter())), round(max(it[1] for it in reports), 2)

    def serve(s, cluster, clients, work, setup, pause, once, part, pipe):
        resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
        random.seed()
        poll, all, counts, longest, resting, busy = (
            select.epoll(),
            {},
            collections.Counter(),
            0,
            collections.deque(),
            set(),
        )

        def log_in(some):
            for number, node in some:
                c = cluster.connect(node)
                if setup:
                    c.send(setup)
                    for result in c.collect():
                        if result.state:
                            raise SqlError(result)
                c.f.close()
                c.s.setblocking(True)
                c.number, c.input, c.error = number, b"", None
                all[c.s.fileno()] = c
                poll.register(c.s, select.EPOLLIN)

        threads = [threading.Thread(target=log_in, args=(clients[it::4],)) for it in range(4)]
        for it in threads:
            it.start()
        for it in threads:
            it.join()
        assert len(all) == len(clients), "not all could log in"
        pipe.send(None)
        while not s.state.value:
            time.sleep(0.002)

        def send(c, data):
            with contextlib.suppress(OSError):
                c.s.sendall(data)

        def begin(c):
            c.steps, c.began, c.error = iter(work(c.number)), time.time(), None
            busy.add(c)
            send(c, next(c.steps))

        resting.extend((time.time() + pause * it / len(all), c) for it, c in enumerate(all.values()))
        deadline = None
        while deadline is None or busy and time.time() < deadline:
            if deadline is None and s.state.value > 1:
                deadline = time.time() + s.state.value - 2
            for _ in range(500):
                if deadline or not resting or resting[0][0] > time.time():
                    break
                begin(resting.popleft()[1])
            for fd, _ in poll.poll(0 if resting and not pause and not deadline else 0.002):
                c = all[fd]
                try:
                    data = c.s.recv(65536)
                except OSError:
                    data = b""
                if not data:
                    poll.unregister(fd)
                    if c in busy:
                        counts[c.error or "lost"] += 1
                        busy.remove(c)
                        longest = max(longest, time.time() - c.began)
                    continue
                c.input += data
                if found := re.search(rb"VERROR\0C(\w{5})\0|VFATAL\0C(\w{5})\0", c.input):
                    c.error = c.error or (found[1] or found[2]).decode()
                if c.input[-6:-1] != b"Z\0\0\0\5":
                    continue
                status, c.input = c.input[-1:], b""
                if step := (status != b"I" and simple("rollback") if c.error else next(c.steps, None)):
                    send(c, step)
                    continue
                now = time.time()
                counts[c.error or "ok"] += 1
                s.done[part] += not c.error
                longest = max(longest, now - c.began)
                busy.remove(c)
                if not once:
                    resting.append((now + pause, c))
        counts["unanswered"] = len(busy)
        pipe.send((+counts, max([longest] + [time.time() - c.began for c in busy])))
        time.sleep(3600)


def sh(line):
    subprocess.run(line, shell=True, check=True)


class SlowNetwork:
    """Holds each packet between the servers for half of `round_trip(ms)`. Clients and monitors are spared. It
    needs `own_network`."""

    def __init__(s):
        s.half, tun = FORK.RawValue("d", 0), os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
        fcntl.ioctl(tun, 0x400454CA, struct.pack("16sH22x", b"slow", 0x1001))
        sh(
            "sysctl -qw net.ipv4.conf.slow.route_localnet=1 net.ipv4.conf.slow.accept_local=1 "
            "net.ipv4.conf.slow.rp_filter=0 net.ipv4.conf.all.rp_filter=0"
        )
        sh("ip link set slow mtu 60000 txqueuelen 10000 up && tc qdisc add dev lo clsact")
        for port in [*range(PORT + 100, PORT + 116), *range(PORT + 300, PORT + 312)]:
            for end in "sport", "dport":
                sh(
                    f"tc filter add dev lo egress protocol ip pref 1 u32 match ip {end} {port} 0xffff action "
                    f"mirred egress redirect dev slow"
                )
        s.child = FORK.Process(target=s.carry, args=(tun,), daemon=True)
        s.child.start()
        os.close(tun)

    def round_trip(s, ms):
        s.half.value = ms / 2000

    def __enter__(s):
        return s

    def __exit__(s, *_):
        sh("tc qdisc del dev lo clsact")
        s.child.kill()
        s.child.join()

    def carry(s, tun):
        with contextlib.suppress(OSError):
            os.nice(-15)
        held = collections.deque()
        while True:
            select.select([tun], [], [], max(0, held[0][0] - time.monotonic()) if held else 1)
            with contextlib.suppress(BlockingIOError):
                for _ in range(64):
                    held.append((time.monotonic() + s.half.value, os.read(tun, 65536)))
            while held and held[0][0] <= time.monotonic():
                os.write(tun, held.popleft()[1])


def each_second(throng, seconds, at=None):
    "The throng's rate in each second. `at` has what to do before some of them."
    if at is None:
        at = {}
    rates, began = [], time.time()
    for second in range(seconds):
        before = throng.count()
        if second in at:
            at[second]()
        time.sleep(max(0, began + second + 1 - time.time()))
        rates.append(throng.count() - before)
    return rates


def own_network():
    "Starts the script again in a network namespace, where it has all ports."
    if PEER:
        return
    if os.environ.get("THRONG_INSIDE") != str(os.getpid()):
        os.execvpe(
            "unshare", ["unshare", "-n", sys.executable, *sys.argv], dict(os.environ, THRONG_INSIDE=str(os.getpid()))
        )
    sh("ip link set lo mtu 60000 up")
    with open("/proc/sys/net/ipv4/ip_local_port_range", "w") as f:
        f.write("33000 65000")


SYNC = msg(b"S")


def call(name, *args):
    values = b"".join(struct.pack("!i", len(it)) + it for it in (str(a).encode() for a in args))
    return msg(b"B", b"\0" + z(name) + b"\0\0" + struct.pack("!h", len(args)) + values + b"\0\0") + msg(b"E", b"\0" * 5)


def parse(name, sql):
    return msg(b"P", z(name) + z(sql) + b"\0\0")
