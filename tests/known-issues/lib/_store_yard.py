"""Stores and nodes that are started one by one, as on separate machines, and a ledger that knows what was
acknowledged.
"""

import json
import os
import random
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time

from harness import PASSWORD, PORT, TIDEPOOL, same
from pgwire import Conn, Lost


def until(holds, seconds):
    deadline = time.time() + seconds
    while not holds():
        if time.time() > deadline:
            return False
        time.sleep(0.05)
    return True


class Ledger:
    "Clients that pay all the time. Each payment is a row, and a step of its client's counter."

    def __init__(s, yard, clients=4, pause=0.01, rows=20000):
        s.yard, s.pause, s.rows, s.is_over, s.wrong = yard, pause, rows, False, []
        s.acknowledged, s.refused, s.last, s.longest = set(), set(), time.time(), 0
        c = yard.connect()
        c.ok("create table payments (id bigint primary key, account int, note text)")
        c.ok("create index on payments (account)")
        c.ok("create table accounts (id int primary key, paid int, note text)")
        c.ok(f"insert into accounts select i, 0, repeat(md5(i::text), 8) from generate_series(1, {rows}) i")
        c.close()
        s.last = time.time()
        s.threads = [threading.Thread(target=s.pay, args=(i,), daemon=True) for i in range(clients)]
        for thread in s.threads:
            thread.start()

    def pay(s, client):
        c, number = None, client << 32
        while not s.is_over:
            try:
                c = c or s.yard.connect(random.randrange(s.yard.nodes), timeout=5)
                number, account = number + 1, random.randint(1, s.rows)
                state = c.query(
                    f"insert into payments values ({number}, {account}, repeat('x', 200)); "
                    f"update accounts set paid = paid + 1 where id = {account}"
                )[-1].state
                if not state:
                    s.acknowledged.add(number)
                    s.longest, s.last = max(s.longest, time.time() - s.last), time.time()
                elif state in ("40001", "40P01", "57P03", "53100"):
                    s.refused.add(number)
                elif state != "08007":
                    s.wrong.append(state)
            except Lost:
                if c:
                    c.close()
                c = None
                time.sleep(0.05)
            time.sleep(s.pause)

    def flows(s, seconds=30, count=200):
        "Whether so many more payments succeed in that time. They touch nearly every slice."
        before = len(s.acknowledged)
        return until(lambda: len(s.acknowledged) >= before + count, seconds)

    def audit(s, node=0):
        acknowledged, refused = set(s.acknowledged), set(s.refused)
        c = s.yard.connect(node)
        c.ok("begin isolation level repeatable read")
        found = {int(row[0]) for row in c.ok("select id from payments")}
        odd = c.ok(
            "select count(*) from accounts a left join (select account, count(*) n from payments group by 1) p on "
            "account = id "
            "where paid <> coalesce(n, 0)"
        )[0][0]
        c.close()
        return all(
            [
                same("acknowledged payments that are gone", len(acknowledged - found), 0),
                same("refused payments that are there", len(refused & found), 0),
                same("accounts that differ from their payments", odd, "0"),
            ]
        )

    def end(s):
        s.is_over = True
        for thread in s.threads:
            thread.join()


def nft(text):
    subprocess.run(["nft", "-f", "-"], input=text, text=True, check=True)


def build_of(program):
    return re.search(r"build (\w{16})", subprocess.run([program, "--version"], capture_output=True, text=True).stdout)[
        1
    ]


class Yard:
    "`zones` has a letter for each store, or a dash for one without a zone."

    host = "127.0.0.1"

    def __init__(s, zones="---", nodes=2, program=TIDEPOOL, store_flags=(), node_flags=(), offset=0):
        s.zones, s.nodes, s.program, s.port = list(zones), nodes, program, PORT + offset
        s.store_flags, s.node_flags, s.running, s.env = list(store_flags), list(node_flags), {}, {}
        s.dir = tempfile.mkdtemp(prefix="defect-")
        s.listed = ",".join(map(s.address, range(len(s.zones))))
        with open(os.open(s.dir + "/secret", os.O_WRONLY | os.O_CREAT, 0o600), "w") as f:
            f.write(os.urandom(24).hex())
        os.mkdir(s.dir + "/programs")

    def __enter__(s):
        try:
            for name in s.names():
                s.start(name)
            done = s.cli("init")
            if done.returncode:
                raise RuntimeError(done.stderr)
            s.id = re.search(r"cluster (\w+)", done.stdout)[1]
            if not until(s.is_whole, 90):
                raise RuntimeError("the cluster did not start")
        except BaseException:
            s.__exit__()
            raise
        return s

    def __exit__(s, *_):
        s.kill(*s.running)
        if os.environ.get("KEEP"):
            print("kept", s.dir)
        else:
            shutil.rmtree(s.dir, ignore_errors=True)

    def stores(s):
        return [f"store{i}" for i in range(len(s.zones))]

    def names(s):
        return s.stores() + [f"node{i}" for i in range(s.nodes)]

    def address(s, store):
        return f"127.0.0.1:{s.port + 100 + store}"

    def http(s, name):
        return f"127.0.0.1:{s.port + (200 if name[0] == 's' else 400) + int(name.lstrip('storend'))}"

    def data(s, name):
        return f"{s.dir}/{name}"

    def environment(s):
        return dict(
            os.environ,
            **{
                "TIDEPOOL_STORES": s.listed,
                "TIDEPOOL_SECRET_FILE": s.dir + "/secret",
                "TIDEPOOL_PASSWORD": PASSWORD,
                "TIDEPOOL_PROGRAMS": s.dir + "/programs",
                **s.env,
            },
        )

    def start(s, name, *flags, program=None):
        i = int(name.lstrip("storend"))
        if name[0] == "s":
            argv = [
                "store",
                "--dir",
                s.data(name),
                "--listen",
                s.address(i).replace("127.0.0.1", s.host),
                *s.store_flags,
            ] + ["--zone", s.zones[i]] * (s.zones[i] != "-")
        else:
            argv = [
                "node",
                "--name",
                name,
                "--listen",
                f"127.0.0.1:{s.port + 300 + i}",
                "--sql",
                f"127.0.0.1:{s.port + i}",
                "--threads",
                1,
                "--cache-mib",
                128,
                *s.node_flags,
            ]
        with open(f"{s.dir}/{name}.log", "a") as log:
            s.running[name] = subprocess.Popen(
                [program or s.program, *map(str, [*argv, "--http", s.http(name), *flags])],
                env=s.environment(),
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                start_new_session=True,
                group=s.group(name),
            )

    def group(s, name):
        return 1000 + 100 * (name[0] == "n") + int(name.lstrip("storend"))

    def prepare_cuts(s):
        "Before any process starts, and only in a network of the script's own. Calls are known by their caller's group."
        assert os.environ.get("HAS_OWN_NETWORK")
        marks = "".join(
            f"meta skgid {group} ct state new ct mark set {group}; "
            for group in [*range(1000, 1030), *range(1100, 1105)]
        )
        nft(
            f"flush ruleset\ntable ip t {{ chain out {{ type filter hook output priority 0; {marks}}}\n"
            "chain cuts { type filter hook input priority 0; }\n}"
        )
        return s

    def cut_off(s, name):
        port = s.port + (100 if name[0] == "s" else 300) + int(name.lstrip("storend"))
        nft(
            f"add rule ip t cuts ct mark {s.group(name)} drop\nadd rule ip t cuts meta l4proto tcp ct original "
            f"proto-dst {port} drop"
        )

    def mend(s):
        nft("flush chain ip t cuts")

    def alive(s, name):
        return name in s.running and s.running[name].poll() is None

    def send(s, number, *names):
        for name in names:
            if s.alive(name):
                s.running[name].send_signal(number)

    def kill(s, *names, how=signal.SIGKILL):
        s.send(how, *names)
        for name in names:
            s.running[name].wait()

    def stop(s, *names):
        s.kill(*names, how=signal.SIGTERM)

    def log(s, name):
        return open(f"{s.dir}/{name}.log", errors="replace").read()

    def command(s, *args, program=None):
        return subprocess.Popen(
            [program or s.program, *map(str, args)],
            env=s.environment(),
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
        )

    def cli(s, *args, program=None, timeout=120):
        return subprocess.run(
            [program or s.program, *map(str, args)],
            env=s.environment(),
            capture_output=True,
            text=True,
            timeout=timeout,
        )

    def status(s):
        done = s.cli("status", "--json")
        return (
            json.loads(done.stdout)
            if done.stdout
            else dict(is_up=False, spare_stores=0, healing=None, problems=[done.stderr])
        )

    def problems(s):
        return s.status()["problems"]

    def is_whole(s):
        health = s.status()
        return health["is_up"] and health["spare_stores"] > 0 and not health["problems"] and not health.get("healing")

    def connect(s, node=0, timeout=60):
        return Conn(f"127.0.0.1:{s.port + node}", "tidepool", PASSWORD, "tidepool", timeout)

    def other_build(s, digits="0123456789abcdef"):
        """A copy of the program that differs only in its build's digest, as in the project's own tests. Both are
        put in --programs."""
        own, other = build_of(s.program), f"{s.dir}/programs/{digits}"
        with open(other, "wb") as f:
            f.write(open(s.program, "rb").read().replace(own.encode(), digits.encode()))
        os.chmod(other, 0o755)
        if not os.path.exists(f"{s.dir}/programs/{own}"):
            os.symlink(s.program, f"{s.dir}/programs/{own}")
        return other


def own_network():
    "Runs the script again in namespaces of its own. It needs root."
    if not os.environ.get("HAS_OWN_NETWORK"):
        os.environ["HAS_OWN_NETWORK"] = "1"
        os.execvp(
            "unshare",
            [
                "unshare",
                "--net",
                "--mount",
                "sh",
                "-c",
                'ip link set lo up && exec "$@"',
                "-",
                sys.executable,
                *sys.argv,
            ],
        )
