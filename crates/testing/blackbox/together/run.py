"""Runs every large mechanism at once through faults. Start it with `scripts/audit together`."""

import argparse
import json
import os
import random
import signal
import subprocess
import sys
import threading
import time
import traceback
from collections import Counter
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from pathlib import Path

import psycopg
from check import broken_promises, unnoticed_lies
from clients import ACCOUNTS, Clients, Connection, ask, connect, obstruct, reload, restock, sweep, transfer

PORTS = {"first": 6000, "standby": 6500, "restored": 7000, "subscriber": 7500}
FAULTS = "kill-node,pause-node,leave,slow-node,kill-store,kill-tools,lose-packets,pause-store,kill-standby"
SCHEMA = Path(__file__).with_name("schema.sql").read_text()
TABLES = ["(SELECT id, balance, tag FROM accounts)", "deeds", "shelves", "stock", "rates"]
PATIENCE_SECONDS = 180


def await_answer(site: str, sql: str) -> None:
    deadline = time.time() + PATIENCE_SECONDS
    while time.time() < deadline:
        with suppress(psycopg.Error):
            if ask(PORTS[site], sql) == [(True,)]:
                return
        time.sleep(0.2)
    raise TimeoutError(f"{site}: {sql}")


class Campaign:
    def __init__(self, options: argparse.Namespace) -> None:
        self.options = options
        self.dir: Path = options.dir.resolve()
        self.archive = str(self.dir / "archive")
        self.clients = Clients([PORTS["first"] + node for node in range(options.nodes)])
        self.threads: list[threading.Thread] = []
        self.tools: list[subprocess.Popen[bytes]] = []

    def start(self, site: str, *words: str) -> subprocess.Popen[bytes]:
        with (self.dir / f"{site}-{words[0]}.log").open("a") as log:
            return subprocess.Popen([self.options.program, *words, "--dir", self.dir / site], stdout=log, stderr=log)

    def command(self, site: str, *words: str) -> None:
        if self.start(site, *words).wait(PATIENCE_SECONDS):
            raise RuntimeError(f"{site}: {words} has failed")

    def up(self, site: str) -> None:
        nodes, threads = (self.options.nodes, self.options.threads) if site == "first" else (2, 1)
        shape = f"--port {PORTS[site]} --nodes {nodes} --threads {threads} --cache-mib {self.options.cache_mib}"
        self.command(site, "up", *shape.split(), "--placement", self.options.placement)

    def start_tools(self) -> None:
        self.tools = [self.start("first", "backup", "--follow", "--every", "40s", "--to", self.archive)]
        while subprocess.run(
            [self.options.program, "restore", "--dry-run", "--from", self.archive], capture_output=True, check=False
        ).returncode:
            time.sleep(0.5)
        self.tools.append(self.start("standby", "standby", "--from", self.archive))

    def subscribe(self) -> None:
        data, port = self.dir / "subscriber", PORTS["subscriber"]
        subprocess.run(["install", "-d", "-o", "postgres", data], check=True)
        settings = f"-p {port} -k '' -c fsync=off -c jit=off -c wal_retrieve_retry_interval=200ms"
        for program, *words in [
            ["initdb", "-NU", "tidepool", "-A", "trust", str(data)],
            ["pg_ctl", "start", "-D", str(data), "-l", f"{data}/log", "-o", settings],
            ["createdb", "-h", "127.0.0.1", "-p", str(port), "-U", "tidepool", "tidepool"],
        ]:
            command = ["runuser", "-u", "postgres", "--", f"{os.environ['PG_BIN']}/{program}", *words]
            subprocess.run(command, check=True, cwd="/", stdout=subprocess.DEVNULL)
        hosts = ",".join(f"127.0.0.1:{it}" for it in self.clients.ports)
        url = f"postgres://tidepool:{os.environ['PGPASSWORD']}@{hosts}/tidepool?connect_timeout=2"
        ask(port, f"{SCHEMA} ALTER TABLE accounts ADD extra int")
        ask(port, f"CREATE SUBSCRIPTION copy CONNECTION '{url}' PUBLICATION everything")
        await_answer("subscriber", "SELECT bool_and(srsubstate = 'r') FROM pg_subscription_rel")

    def add_client(self, step: Callable[[Connection], object], pause: float, site: str = "first") -> None:
        ports = self.clients.ports if site == "first" else [PORTS[site]]
        self.threads.append(threading.Thread(target=self.clients.repeat, args=(step, pause, ports), daemon=True))
        self.threads[-1].start()

    def send(self, number: signal.Signals, prefix: str, site: str = "first") -> None:
        for process in json.loads((self.dir / site / "cluster.json").read_text())["processes"]:
            if prefix in ("", process["name"]):
                with suppress(ProcessLookupError, FileNotFoundError):
                    os.kill(process["pid"], number)
                    ends = number in (signal.SIGKILL, signal.SIGTERM)
                    while ends and Path(f"/proc/{process['pid']}/cmdline").read_text():
                        time.sleep(0.001)

    def inflict(self, fault: str) -> None:
        self.clients.note("fault", name=fault)
        victim = f"store{random.randrange(3)}" if "store" in fault else f"node{random.randrange(self.options.nodes)}"
        match fault:
            case "kill-node" | "kill-store" | "kill-all":
                self.send(signal.SIGKILL, "" if fault == "kill-all" else victim)
            case "leave":
                self.send(signal.SIGTERM, victim)
            case "pause-node" | "pause-store" | "slow-node":
                for seconds in [0.08] * 40 if fault == "slow-node" else [random.uniform(0.2, 3)]:
                    self.send(signal.SIGSTOP, victim)
                    time.sleep(seconds)
                    self.send(signal.SIGCONT, victim)
                    time.sleep(0.02)
            case "kill-tools":
                for tool in self.tools:
                    tool.kill()
                    tool.wait()
                self.start_tools()
            case "kill-standby":
                self.send(signal.SIGKILL, "", "standby")
                time.sleep(1)
                self.up("standby")
            case "lose-packets":
                rule = "type filter hook input priority 0; numgen random mod 100 < 2 drop;"
                subprocess.run(["nft", f"table ip lossy {{ chain input {{ {rule} }}; }}"], check=True)
                time.sleep(4)
                subprocess.run(["nft", "delete table ip lossy"], check=True)
            case _ if fault != "calm":
                raise ValueError(f"there is no fault {fault}")
        time.sleep(1)
        self.up("first")

    def begin(self) -> None:
        self.up("first")
        self.up("standby")
        ask(PORTS["first"], f"{SCHEMA} CREATE PUBLICATION everything FOR ALL TABLES")
        ask(PORTS["first"], f"INSERT INTO accounts SELECT generate_series(0, {ACCOUNTS - 1})")
        ask(PORTS["first"], "INSERT INTO shelves VALUES (1), (2), (3)")
        works = [(transfer, 0.005)] * 6 + [(restock, 0.2), (obstruct, 0.2)] * 2 + [(sweep, 0.5), (reload, 3)]
        for work, pause in works:
            self.add_client(partial(self.clients.transact, work=work), pause)
        self.add_client(self.clients.look_up, 5)
        self.add_client(self.clients.migrate, 2)
        self.subscribe()
        # A standby can't follow past these (docs/backups.md), so it comes after them.
        for _ in range(3):
            self.inflict("kill-all")
            time.sleep(3)
        self.start_tools()
        await_answer("standby", "SELECT count(*) > 0 FROM deeds")
        for site in ("first", "standby", "subscriber"):
            self.add_client(partial(self.clients.report, site), 1, site)

    def end(self) -> None:
        """Each site inherits some prepared transactions, and commits them itself."""
        self.clients.ending.set()
        for thread in self.threads:
            thread.join(PATIENCE_SECONDS)
            if thread.is_alive():
                raise TimeoutError("a client is stuck")
        with connect(PORTS["first"]) as link:
            prepared = [self.clients.transact(link, it, stays_prepared=True) for it in (sweep, restock, reload)]
        await_answer("standby", f"SELECT count(*) = 1 FROM pg_prepared_xacts WHERE gid = '{prepared[-1]}'")
        self.tools[0].terminate()
        self.tools[0].wait(PATIENCE_SECONDS)
        self.inflict("kill-all")
        self.read_end("first", prepared)
        self.command("standby", "promote", "--from", self.archive)
        self.read_end("standby", prepared)
        self.up("restored")
        self.command("restored", "restore", "--from", self.archive)
        self.read_end("restored", prepared)
        await_answer("subscriber", f"SELECT count(*) = 1 FROM deeds WHERE id = {prepared[-1]}")
        self.read_end("subscriber", [])

    def read_end(self, site: str, prepared: list[int]) -> None:
        port = PORTS[site]
        for number in prepared:
            self.clients.probe(port, number)
            ask(port, f"COMMIT PREPARED '{number}'")
        digest = "SELECT md5(string_agg(it::text, '' ORDER BY it::text COLLATE \"C\"))"
        digests = [ask(port, f"{digest} FROM {table} it")[0][0] for table in TABLES]
        self.clients.note("end", site=site, digests=digests, deeds=[it for (it,) in ask(port, "SELECT id FROM deeds")])
        with connect(port) as link:
            self.clients.report(site, link)
        if site != "subscriber":
            self.clients.note("check", site=site, status=self.start(site, "check").wait(PATIENCE_SECONDS))

    def run(self) -> None:
        self.begin()
        faults = self.options.faults.split(",")
        for turn in range(self.options.count):
            self.inflict(faults[turn % len(faults)])
            time.sleep(random.uniform(1, 5))
        self.end()


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program")
    parser.add_argument("dir", type=Path)
    for flag, default in {"--nodes": 4, "--threads": 2, "--cache-mib": 64, "--count": 20}.items():
        parser.add_argument(flag, type=int, default=default)
    parser.add_argument("--placement", default="adaptive")
    parser.add_argument("--faults", default=FAULTS)
    campaign = Campaign(parser.parse_args())
    if os.getpid() != 1:
        parser.error("it disturbs the network and leaves processes, so it needs namespaces of its own")
    os.environ["PGPASSWORD"] = os.environ["TIDEPOOL_PASSWORD"] = os.urandom(12).hex()
    campaign.dir.mkdir()
    try:
        campaign.run()
    except (OSError, RuntimeError, subprocess.SubprocessError, psycopg.Error):
        traceback.print_exc()
        campaign.clients.note("error", state="unfinished")
    record = list(campaign.clients.record)
    (campaign.dir / "history.jsonl").write_text("".join(json.dumps(it) + "\n" for it in record))
    print(dict(Counter(" ".join(filter(None, map(it.get, ("kind", "outcome", "site", "state")))) for it in record)))
    broken = list(broken_promises(record))
    for promise, count in Counter(name for name, _ in broken).items():
        print(f"BROKEN {promise}, {count} times. First:", next(it for name, it in broken if name == promise))
    if broken:
        return 1
    missed = list(unnoticed_lies(record))
    print(f"lies about {missed} went unnoticed" if missed else "every promise was kept, and every lie was noticed")
    return int(bool(missed))


if __name__ == "__main__":
    sys.exit(main())
