"""A cluster that is started as "Deploy" says, process by process. All of a script's clusters have one secret, as
sites with one /etc/tidepool do."""

import contextlib
import os
import shutil
import signal
import subprocess
import tempfile
import time
import urllib.request

from harness import PASSWORD, PORT, TIDEPOOL
from pgwire import Conn


def within(seconds, holds):
    deadline = time.time() + seconds
    while not holds():
        if time.time() > deadline:
            return False
        time.sleep(0.1)
    return True


@contextlib.contextmanager
def sites(*names, stores=3):
    scratch = tempfile.mkdtemp(prefix="defect-")
    with open(os.open(scratch + "/secret", os.O_WRONLY | os.O_CREAT, 0o600), "w") as f:
        f.write(os.urandom(32).hex())
    made = [Site(scratch, name, PORT + 500 * at, stores) for at, name in enumerate(names)]
    try:
        yield made
    finally:
        for site in made:
            site.kill(*site.running)
        if os.environ.get("KEEP"):
            print("kept", scratch)
        else:
            shutil.rmtree(scratch, ignore_errors=True)


class Site:
    def __init__(s, scratch, name, port, stores):
        s.scratch, s.name, s.port, s.count, s.running = scratch, name, port, stores, {}
        s.stores, s.secret = ",".join(map(s.address, range(stores))), scratch + "/secret"

    def address(s, store):
        return f"127.0.0.1:{s.port + 300 + store}"

    def dir(s, store):
        return f"{s.scratch}/{s.name}-store{store}"

    def env(s, stores):
        return dict(
            os.environ, TIDEPOOL_PASSWORD=PASSWORD, TIDEPOOL_SECRET_FILE=s.secret, TIDEPOOL_STORES=stores or s.stores
        )

    def log(s, name):
        return open(f"{s.scratch}/{s.name}-{name}.log", errors="replace").read()

    def connect(s, node=0, **more):
        return Conn(f"127.0.0.1:{s.port + node}", **{**dict(user="tidepool", password=PASSWORD, db="tidepool"), **more})

    def spawn(s, name, *args, stores=None):
        with open(f"{s.scratch}/{s.name}-{name}.log", "a") as log:
            s.running[name] = subprocess.Popen([TIDEPOOL, *map(str, args)], env=s.env(stores), stdout=log, stderr=log)

    def cli(s, *args, stores=None, check=False, timeout=90):
        done = subprocess.run(
            [TIDEPOOL, *map(str, args)],
            env=s.env(stores),
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
            timeout=timeout,
        )
        if check and done.returncode:
            raise RuntimeError(f"tidepool {args[0]}: {done.stdout}")
        return done

    def store(s, n, *flags, stores=None, dir=None):
        s.spawn(
            f"store{n}",
            "store",
            "--dir",
            dir or s.dir(n),
            "--listen",
            s.address(n),
            "--http",
            f"127.0.0.1:{s.port + 400 + n}",
            *flags,
            stores=stores,
        )

    def node(s, n, *flags, stores=None, name=None):
        s.spawn(
            f"node{n}",
            "node",
            "--name",
            name or f"{s.name}{n}",
            "--sql",
            f"127.0.0.1:{s.port + n}",
            "--listen",
            f"127.0.0.1:{s.port + 100 + n}",
            "--http",
            f"127.0.0.1:{s.port + 200 + n}",
            "--cache-mib",
            128,
            "--threads",
            1,
            *flags,
            stores=stores,
        )

    def is_ready(s, name):
        port = s.port + (200 + int(name[4:]) if name.startswith("node") else 400 + int(name[5:]))
        try:
            return (
                urllib.request.build_opener(urllib.request.ProxyHandler({}))
                .open(f"http://127.0.0.1:{port}/ready", timeout=2)
                .status
                == 200
            )
        except OSError:
            return False

    def wait(s, *names, seconds=40):
        if not within(seconds, lambda: all(map(s.is_ready, names))):
            raise RuntimeError(f"{s.name}: not all of {names} are ready")

    def start(s, init=True, nodes=2):
        for n in range(s.count):
            s.store(n)
        if init:
            s.cli("init", check=True)
        for n in range(nodes):
            s.node(n)
        s.wait(*s.servers())

    def servers(s):
        return sorted(name for name in s.running if name.startswith(("node", "store")))

    def kill(s, *names, how=signal.SIGKILL):
        for name in names:
            process = s.running.pop(name)
            process.send_signal(how)
            try:
                process.wait(10)
            except subprocess.TimeoutExpired:
                process.kill()
                process.wait()

    def stop(s, *names):
        s.kill(*names, how=signal.SIGTERM)

    def tool(s, *args, says):
        s.spawn(args[0], *args)
        if not within(60, lambda: says in s.log(args[0])):
            raise RuntimeError(s.log(args[0]))
