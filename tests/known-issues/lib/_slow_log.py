"""A node whose links to the stores pass through proxies. While `stall()` lasts, those for its log (or its pages)
carry nothing. It keeps its lease."""

import contextlib
import socket
import subprocess
import threading
import time

from harness import PORT, Cluster
from pgwire import Lost, SqlError

LOG, PAGES, PLACE_IN_GREETING = 1, 2, 44  # a link's service, and where its greeting names that


class Proxies:
    def __init__(s, service):
        s.service, s.open, s.port = service, threading.Event(), PORT + 500
        s.open.set()
        s.doors = []

    def before(s, store):
        s.port += 1
        door = socket.create_server(("127.0.0.1", s.port))
        s.doors.append(door)
        threading.Thread(target=s.accept, args=(door, int(store.split(":")[1])), daemon=True).start()
        return f"127.0.0.1:{door.getsockname()[1]}"

    def accept(s, door, port):
        while True:
            try:
                node, _ = door.accept()
            except OSError:
                return
            greeting = node.recv(PLACE_IN_GREETING + 1, socket.MSG_PEEK | socket.MSG_WAITALL)
            store, exempt = socket.create_connection(("127.0.0.1", port)), greeting[-1:] != bytes([s.service])
            for a, b in (node, store), (store, node):
                threading.Thread(target=s.carry, args=(a, b, exempt), daemon=True).start()

    def carry(s, a, b, exempt):
        with contextlib.suppress(OSError):
            for data in iter(lambda: a.recv(1 << 16), b""):
                if not exempt:
                    s.open.wait()
                b.sendall(data)

    def stall(s, seconds):
        s.open.clear()
        timer = threading.Timer(seconds, s.open.set)
        timer.daemon = True
        timer.start()
        return timer


@contextlib.contextmanager
def node_behind_proxies(service=LOG, setup=()):
    """Gives a cluster of one node with two threads, and the proxies."""
    with Cluster(nodes=1, flags=["--threads", 2]) as cluster:
        for sql in setup:
            cluster.connect().ok(sql)
        if setup:
            time.sleep(10)  # for a checkpoint, so that the next start reads none of these pages
        proxies, argv = Proxies(service), cluster.processes()["node0"]["argv"]
        cluster.kill("node0")
        stores = argv.index("--stores") + 1
        argv[stores] = ",".join(proxies.before(store) for store in argv[stores].split(","))
        node = subprocess.Popen(argv, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        try:
            for _ in range(150):
                try:
                    cluster.connect().ok("create table if not exists ready (id int primary key)")
                    break
                except (Lost, SqlError):
                    time.sleep(0.2)
            yield cluster, proxies
        finally:
            node.kill()
            node.wait()
            for door in proxies.doors:
                door.shutdown(socket.SHUT_RDWR)
                door.close()
