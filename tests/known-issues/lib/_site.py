"""A cluster whose stores and nodes are started one by one, as on separate machines, with writers that remember
their commits."""

import json
import os
import random
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
import urllib.request

from harness import PASSWORD, PORT, TIDEPOOL, expect
from pgwire import Conn, Lost


def own_namespaces():
    """Runs the script again with a network and mounts of its own."""
    if not os.environ.get("OWN_NAMESPACES"):
        os.environ["OWN_NAMESPACES"] = "1"
        os.execvp("unshare", ["unshare", "-nm" if os.getuid() == 0 else "-rnm", sys.executable, *sys.argv])
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


def wait(what, seconds, step=0.1):
    end = time.time() + seconds
    while time.time() < end:
        if what():
            return True
        time.sleep(step)
    return False


class Site:
    """Store i listens on PORT + 100 + i, and node i takes SQL on PORT + i."""

    def __init__(s, stores=3, nodes=2, zones=None, store_flags=(), cache_mib=64, disks=None, program=TIDEPOOL):
        disks = disks or {}
        s.count, s.nodes, s.zones, s.store_flags, s.cache_mib = (
            stores,
            nodes,
            dict(enumerate(zones or ())),
            store_flags,
            cache_mib,
        )
        s.root, s.running, s.mounts, s.disks, s.program = tempfile.mkdtemp(prefix="site-"), {}, [], disks, program
        s.listed, s.began, s.writers = list(range(stores)), time.time(), None
        with open(os.open(s.root + "/secret", os.O_CREAT | os.O_WRONLY, 0o600), "w") as f:
            f.write(os.urandom(24).hex())
        s.env = dict(os.environ, TIDEPOOL_SECRET_FILE=s.root + "/secret", TIDEPOOL_PASSWORD=PASSWORD)

    def __enter__(s):
        try:
            for i, mib in s.disks.items():
                s.mount(i, mib)
            for i in range(s.count):
                s.store(i)
            done = s.cli("init")
            assert done.returncode == 0, done.stderr
            for i in range(s.nodes):
                s.node(i)
            assert wait(lambda: all(s.ready(f"n{i}") for i in range(s.nodes)), 60), "the nodes did not start"
        except BaseException:
            s.__exit__()
            raise
        return s

    def __exit__(s, *_):
        if s.writers:
            s.writers.going = False
        s.kill(*s.running)
        for path in s.mounts:
            subprocess.run(["umount", "-l", path])
        if os.environ.get("KEEP"):
            print("kept", s.root)
        else:
            shutil.rmtree(s.root, ignore_errors=True)

    def say(s, *what):
        print(f"{time.time() - s.began:6.1f}", *what, flush=True)

    def address(s, i):
        return f"127.0.0.1:{PORT + 100 + i}"

    def list(s, listed=None):
        return ",".join(map(s.address, s.listed if listed is None else listed))

    def dir(s, i):
        return f"{s.root}/disk{i}/data"

    def http(s, name):
        return PORT + (200 if name[0] == "s" else 400) + int(name[1:])

    def mount(s, i, mib):
        """Gives store i a disk of that size, or resizes it."""
        path = f"{s.root}/disk{i}"
        os.makedirs(path, exist_ok=True)
        subprocess.run(
            ["mount", "-t", "tmpfs", "-o", ("remount," if path in s.mounts else "") + f"size={mib}m", "tmpfs", path],
            check=True,
        )
        if path not in s.mounts:
            s.mounts.append(path)

    def spawn(s, name, *args, program=None):
        assert not s.alive(name), name
        group = {"group": 5000 + s.http(name) - PORT} if os.environ.get("GROUPS_FOR_CUTS") else {}
        with open(f"{s.root}/{name}.log", "a") as log:
            s.running[name] = subprocess.Popen(
                [program or s.program, *map(str, args)],
                env=s.env,
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                start_new_session=True,
                **group,
            )

    def store(s, i, listed=None, dir=None, program=None, flags=()):
        zone = ["--zone", s.zones[i]] if s.zones.get(i) else []
        s.spawn(
            f"s{i}",
            "store",
            "--dir",
            dir or s.dir(i),
            "--listen",
            s.address(i),
            "--http",
            f"127.0.0.1:{s.http(f's{i}')}",
            "--stores",
            s.list(listed),
            *zone,
            *s.store_flags,
            *flags,
            program=program,
        )

    def node(s, i, listed=None, program=None):
        s.spawn(
            f"n{i}",
            "node",
            "--name",
            f"n{i}",
            "--sql",
            f"127.0.0.1:{PORT + i}",
            "--listen",
            f"127.0.0.1:{PORT + 300 + i}",
            "--http",
            f"127.0.0.1:{s.http(f'n{i}')}",
            "--stores",
            s.list(listed),
            "--threads",
            1,
            "--cache-mib",
            s.cache_mib,
            program=program,
        )

    def alive(s, name):
        return name in s.running and s.running[name].poll() is None

    def signal(s, number, *names):
        for name in names:
            if s.alive(name):
                s.running[name].send_signal(number)

    def kill(s, *names):
        s.signal(signal.SIGKILL, *names)
        for name in names:
            if name in s.running:
                s.running[name].wait()

    def stop(s, *names):
        s.signal(signal.SIGTERM, *names)
        for name in names:
            s.running[name].wait(60)

    def pause(s, *names):
        s.signal(signal.SIGSTOP, *names)

    def resume(s, *names):
        s.signal(signal.SIGCONT, *names)

    def wipe(s, i):
        shutil.rmtree(s.dir(i), ignore_errors=True)

    def log(s, name):
        with open(f"{s.root}/{name}.log", errors="replace") as f:
            return f.read()

    def get(s, name, path):
        try:
            with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(
                f"http://127.0.0.1:{s.http(name)}{path}", timeout=2
            ) as r:
                return r.status, r.read().decode()
        except urllib.error.HTTPError as e:
            return e.code, e.read().decode()
        except Exception as e:
            return 0, str(e)

    def ready(s, name):
        return s.get(name, "/ready")[0] == 200

    def metric(s, name, prefix):
        return sum(
            float(line.split()[-1])
            for line in s.get(name, "/metrics")[1].splitlines()
            if line.startswith("tidepool_" + prefix)
        )

    def cli(s, *args, listed=None, timeout=60, program=None):
        command = [program or s.program, *map(str, args), "--stores", s.list(listed)]
        try:
            return subprocess.run(command, env=s.env, capture_output=True, text=True, timeout=timeout)
        except subprocess.TimeoutExpired as e:
            return subprocess.CompletedProcess(command, None, (e.stdout or b"").decode(), (e.stderr or b"").decode())

    def status(s, listed=None):
        done = s.cli("status", listed=listed)
        return done.stdout + done.stderr

    def facts(s, listed=None):
        try:
            return json.loads(s.cli("status", "--json", listed=listed).stdout)
        except ValueError:
            return {}

    def connect(s, node=0, timeout=60):
        return Conn(f"127.0.0.1:{PORT + node}", "tidepool", PASSWORD, "tidepool", timeout)

    def fill(s, mib, table="ballast"):
        """About that many MiB that don't compress."""
        c = s.connect()
        c.ok(f"create table if not exists {table} (id bigserial primary key, pad text)")
        for _ in range(mib):
            c.ok(
                f"copy {table} (pad) from stdin",
                [b"".join(os.urandom(500).hex().encode() + b"\n" for _ in range(1000))],
            )
        c.close()

    def write(s, threads=4, pause=0.002):
        s.writers = Writers(s, threads, pause)
        return s.writers


class Writers:
    """Each commit inserts a row and adds one to a counter."""

    def __init__(s, site, threads, pause):
        s.site, s.pause, s.going, s.acked, s.refused, s.errors, s.last = (
            site,
            pause,
            True,
            set(),
            set(),
            {},
            time.time(),
        )
        c = site.connect()
        c.ok(
            "create table paid (id bigint primary key, account int, pad text); create table totals "
            "(account int primary key, n bigint, pad text)"
        )
        c.ok("insert into totals select g, 0, repeat(md5(g::text), 10) from generate_series(0, 4999) g")
        s.threads = [threading.Thread(target=s.run, args=(i,), daemon=True) for i in range(threads)]
        for t in s.threads:
            t.start()

    def run(s, me):
        c, n = None, 0
        while s.going:
            try:
                c = c or s.site.connect(random.randrange(s.site.nodes), timeout=15)
                n += 1
                id, account = me * 10**9 + n, random.randrange(5000)
                results = c.query(
                    f"insert into paid values ({id}, {account}, '{os.urandom(100).hex()}'); update totals "
                    f"set n = n + 1 where account = {account}"
                )
                state = results[-1].state
                if not state:
                    s.acked.add(id)
                    s.last = time.time()
                else:
                    s.errors.setdefault(state, [0, results[-1].message])[0] += 1
                    if state in ("40001", "40P01", "57P03", "53100"):
                        s.refused.add(id)
                    time.sleep(0.05)
                    if state == "57P03":
                        c = c.close()
                time.sleep(s.pause)
            except Lost:
                c = c and c.close()
                time.sleep(0.1)

    def commits_within(s, seconds):
        before = len(s.acked)
        return wait(lambda: len(s.acked) > before + len(s.threads), seconds)

    def stop(s):
        s.going = False
        for t in s.threads:
            t.join(20)

    def compare(s, node=0):
        """Whether every acknowledged commit is there, whole."""
        acked, refused, c = set(s.acked), set(s.refused), s.site.connect(node)
        c.ok("begin isolation level repeatable read")
        rows, totals = c.ok("select id, account from paid"), c.ok("select account, n from totals")
        c.close()
        ids, counts = {int(r[0]) for r in rows}, {}
        for _, account in rows:
            counts[account] = counts.get(account, 0) + 1
        torn = [a for a, n in totals if int(n) != counts.get(a, 0)]
        return all(
            [
                expect(not acked - ids, f"{len(acked - ids)} of {len(acked)} acknowledged commits are gone"),
                expect(not refused & ids, f"{len(refused & ids)} refused commits are there"),
                expect(not torn and len(totals) == 5000, f"{len(torn)} totals of {len(totals)} differ from their rows"),
            ]
        )


def nft(rules):
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)


def cut(site, side, others):
    """Drops all traffic on the links between two sets of processes. Needs own_namespaces() and GROUPS_FOR_CUTS."""

    def group(name):
        return 5000 + site.http(name) - PORT

    def port(name):
        return site.http(name) - 100

    rules = "add table ip cuts\nadd chain ip cuts out { type filter hook output priority 0; }\n"
    for callers, callees in ((side, others), (others, side)):
        for a in callers:
            for b in callees:
                rules += f"add rule ip cuts out meta skgid {group(a)} tcp dport {port(b)} ct mark set 1\n"
    nft(rules + "add rule ip cuts out ct mark 1 drop\n")


def mend():
    nft("add table ip cuts\ndelete table ip cuts\n")


def throttle(rate, queue):
    """All traffic then shares that rate, behind a queue of that time. Needs own_namespaces(). None lifts it."""
    shaper = ["tbf", "rate", rate, "burst", "128k", "latency", queue] if rate else ["pfifo"]
    subprocess.run(["tc", "qdisc", "replace", "dev", "lo", "root", *shaper], check=True)


def headline(site, listed=None):
    """The status without its tables."""
    return " | ".join(
        line.strip()
        for line in site.status(listed).split("NODE")[0].splitlines()
        if line.strip() and not line.startswith(("No backup", "Limited"))
    )


def at_rest(site, listed=None):
    """Whether the status is that of a cluster that can lose a store, with nothing left to move."""
    facts = site.facts(listed)
    return facts.get("is_up") and facts["spare_stores"] >= 1 and not facts["healing"]


def slices_of(site, i, listed=None):
    return sum(
        it["log_slices"] + it["page_slices"]
        for it in site.facts(listed).get("stores", ())
        if it["address"] == site.address(i)
    )


def leader(site):
    return next(int(it["name"].split()[1]) for it in site.facts()["stores"] if it["leads"])


def runaway_file(site, i, pause):
    """Another program fills the disk of store i, and takes whatever is freed there, until the event is set."""
    path, done = f"{site.root}/disk{i}", threading.Event()

    def grow():
        with open(path + "/runaway", "ab", 0) as f:
            os.posix_fallocate(f.fileno(), 0, max(1, shutil.disk_usage(path).free - (8 << 20)))
            while not done.is_set():
                try:
                    f.write(bytes(4096))
                except OSError:
                    time.sleep(pause)

    threading.Thread(target=grow, daemon=True).start()
    assert wait(lambda: shutil.disk_usage(path).free == 0, 20, 0.01)
    return done


def real_disk(site, i, mib=300):
    """Gives store i a file system that can be frozen. Call it before `with site`."""
    path, image = f"{site.root}/disk{i}", f"{site.root}/image{i}"
    os.makedirs(path)
    subprocess.run(
        f"truncate -s {mib}M {image} && mkfs.ext4 -q {image} && mount -o loop {image} {path}", shell=True, check=True
    )
    site.mounts.append(path)
    return path
