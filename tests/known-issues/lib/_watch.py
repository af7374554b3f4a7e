"""Helpers for the scripts on memory and time."""

import os
import threading
import time

from harness import PEER, expect
from pgwire import Lost


def resident_mib(pid):
    try:
        with open(f"/proc/{pid}/statm") as f:
            return int(f.read().split()[1]) * os.sysconf("SC_PAGESIZE") >> 20
    except OSError:
        return 0


class Ceiling:
    """Stands in for a container's limit: it kills a node that passes `mib`, and lists it in `killed`."""

    def __init__(s, cluster, mib):
        s.cluster, s.mib, s.killed, s.done = cluster, mib, [], threading.Event()
        s.thread = threading.Thread(target=s.watch)

    def __enter__(s):
        s.thread.start()
        return s

    def __exit__(s, *_):
        s.done.set()
        s.thread.join()

    def watch(s):
        while not PEER and not s.done.wait(0.01):
            try:
                processes = s.cluster.processes()
            except (OSError, ValueError):
                continue
            for name, it in processes.items():
                if name.startswith("node") and resident_mib(it["pid"]) > s.mib:
                    s.killed.append(name)
                    s.cluster.kill(name)


def stays_within_memory(cluster, client, sql, limit_mib):
    """The statement may answer, or fail with a limit's error. No node may reach three times its --memory-mib."""
    with Ceiling(cluster, 3 * limit_mib) as ceiling:
        try:
            outcome = client.query(sql)[-1]
        except Lost as error:
            outcome = error
        time.sleep(1)
    if expect(
        not ceiling.killed,
        f"{ceiling.killed} passed {3 * limit_mib} MiB, with --memory-mib {limit_mib}; the client got: {outcome}",
    ):
        if isinstance(outcome, Lost) or outcome.state not in (None, "53200", "54000", "54001", "57014"):
            raise RuntimeError(outcome)


def obeys_its_timeout(cluster, sql, settings="select"):
    """With a timeout of 1 s it gets 12 s. Then one client of each node, who was there before, asks for SELECT 1."""
    client = cluster.connect(timeout=12)
    others = [cluster.connect(node, timeout=3) for node in range(cluster.nodes)]
    client.ok(settings)
    client.ok("set statement_timeout = '1s'")
    try:
        outcome = client.query(sql)[-1]
    except Lost as error:
        expect(False, f"11 s after its timeout the statement has not ended ({error})")
    else:
        if outcome.state not in (None, "57014", "54000", "54001"):
            raise RuntimeError(outcome)
        time.sleep(2)
    for node, other in enumerate(others):
        try:
            other.ok("select 1")
        except Lost as error:
            expect(False, f"another client's SELECT 1 on node{node}: {error}")
