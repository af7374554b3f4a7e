"""What a case runs on: a new cluster, a new PostgreSQL, or a server that is running already."""

import json
import os
import re
import secrets
import shutil
import subprocess
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from . import processes
from .cases import HERE, ROOT, BenchmarkError, Case
from .results import NULL

DIRECT = urllib.request.build_opener(urllib.request.ProxyHandler({}))
DEFAULT_PROGRAM = ROOT / "target/release/tidepool"


@dataclass(frozen=True)
class Site:
    """Where a new server lives."""

    folder: Path
    port: int
    uses_tls: bool


class Server:
    """One that someone else started. Its user, password and database come from the environment."""

    is_postgres = False
    most_clients = 1_000_000

    def __init__(self, label: str, endpoints: list[tuple[str, int]]) -> None:
        self.label, self.endpoints = label, endpoints
        self.login: dict[str, str] = {}
        self.processes: dict[str, dict[str, Any]] = {}
        """Those that events may name."""

    def start(self, site: Site, case: Case) -> None:
        pass

    def revive(self) -> None:
        """Starts whatever the last case left dead."""

    def stop(self) -> None:
        pass

    def roots(self) -> list[tuple[str, int]]:
        """The role and the id of each process whose costs count, with those of its descendants."""
        return []

    def metrics(self) -> dict[tuple[str, int, str], float]:
        return {}

    def panics(self) -> list[str]:
        return []

    def build(self) -> str:
        return "running"


class Tidepool(Server):
    def __init__(self, label: str, program: Path, nodes: int, threads: int) -> None:
        super().__init__(label, [])
        self.program, self.nodes, self.threads = program, nodes, threads
        self.login = {"PGUSER": "tidepool", "PGDATABASE": "tidepool", "PGPASSWORD": secrets.token_hex(12)}
        self.strangers: list[tuple[str, subprocess.Popen[str]]] = []
        """Processes that `tidepool down` doesn't know of, with their roles."""

    def start(self, site: Site, case: Case) -> None:
        self.folder = site.folder
        self.endpoints = [("127.0.0.1", site.port + node) for node in range(self.nodes)]
        self.flags = {"nodes": str(self.nodes), "threads": str(self.threads or ""), "port": str(site.port)}
        self.flags |= {key.replace("_", "-"): case.text(key) for key in ("stores", "cache_mib", "placement")}
        # Schedules time a node's handover from its SIGTERM, and the load's clients are no pool.
        os.environ.setdefault("TIDEPOOL_RETIRE_SECONDS", "0")
        os.environ["TIDEPOOL_RELAY"] = case.text("relay")
        os.environ["TIDEPOOL_MAX_CONNECTIONS"] = case.text("max_connections")
        self.revive()

    def command(self, verb: str, *arguments: str | Path) -> str:
        password = {"TIDEPOOL_PASSWORD": self.login["PGPASSWORD"]}
        return processes.run([self.program, verb, "--dir", self.folder, *arguments], os.environ | password)

    def revive(self) -> None:
        self.command("up", *(f"--{name}={value}" for name, value in self.flags.items() if value))
        self.processes = {it["name"]: it for it in json.loads((self.folder / "cluster.json").read_text())["processes"]}

    def stop(self) -> None:
        while self.strangers:
            with self.strangers.pop()[1] as stranger:
                stranger.kill()
        if (self.folder / "cluster.json").exists():
            self.command("down")

    def having_role(self, role: str) -> list[dict[str, Any]]:
        return [process for process in self.processes.values() if process["role"] == role]

    def spawn(self, process: dict[str, Any]) -> None:
        with open(process["log"], "a") as log:
            child = subprocess.Popen(
                process["argv"], stdout=log, stderr=log, start_new_session=True, text=True, group=process.get("group")
            )
        process["pid"] = child.pid
        self.strangers.append(("", child))

    def await_ready(self, process: dict[str, Any]) -> None:
        while not get(process, "ready"):
            if processes.has_ended(process["pid"]):
                raise BenchmarkError(f"{process['name']} ended before it was ready")
            time.sleep(0.02)

    def roots(self) -> list[tuple[str, int]]:
        helpers = [(role, child.pid) for role, child in self.strangers if role]
        return helpers + [(process["role"] + "s", process["pid"]) for process in self.processes.values()]

    def metrics(self) -> dict[tuple[str, int, str], float]:
        known = list(self.processes.values())
        with ThreadPoolExecutor(8) as pool:
            pages = pool.map(lambda process: get(process, "metrics"), known)
        return {
            (process["role"] + "s", process["pid"], name): float(value)
            for process, page in zip(known, pages, strict=True)
            for name, value in re.findall(r"^tidepool_(.+) (\S+)$", page, re.MULTILINE)
        }

    def panics(self) -> list[str]:
        logs = sorted(self.folder.glob("logs/*.log"))
        return [f"{log.stem} {it}" for log in logs for it in re.findall(r"panicked at .*\n.*", log.read_text())[:1]]

    def build(self) -> str:
        """Cargo's name for the profile that made it, if it is still where Cargo put it."""
        return self.program.parent.name


def get(process: dict[str, Any], path: str) -> str:
    """Nothing, unless it answers with success."""
    try:
        with DIRECT.open(f"http://{process['http']}/{path}", timeout=1) as answer:
            return str(answer.read().decode()) or "ok"
    except OSError:
        return ""


class Postgres(Server):
    is_postgres = True
    most_clients = 1000
    SCRIPT = HERE / "payday/postgres"

    def __init__(self, standbys: int) -> None:
        self.environment = dict(os.environ)
        with suppress(BenchmarkError):
            self.environment.setdefault("PG_BIN", processes.run([ROOT / "scripts/find-postgresql", "18"]).strip())
        self.version = processes.run([self.SCRIPT, "version"], self.environment).split()[2]
        super().__init__(f"PostgreSQL {self.version.partition('.')[0]}" + f" +{standbys}" * bool(standbys), [])
        self.standbys = standbys
        self.login = {"PGUSER": "postgres", "PGDATABASE": "postgres", "PGPASSWORD": "none"}

    def start(self, site: Site, case: Case) -> None:
        self.folder, self.endpoints = site.folder, [("127.0.0.1", site.port)]
        # Its disk is flash, and compiling a statement costs more than it saves in any of these cases.
        settings = ["random_page_cost = 1.1", "jit = off", f"max_worker_processes = {(os.cpu_count() or 1) + 8}"]
        if site.uses_tls:
            key, certificate = site.folder.with_name("server.key"), site.folder.with_name("server.crt")
            request = "openssl req -x509 -nodes -subj /CN=localhost -newkey ec -pkeyopt ec_paramgen_curve:P-256"
            processes.run([*request.split(), "-keyout", key, "-out", certificate])
            if os.geteuid() == 0:
                shutil.chown(key, "postgres")
            settings += ["ssl = on", f"ssl_key_file = '{key}'", f"ssl_cert_file = '{certificate}'"]
        command = [str(self.SCRIPT), "start", str(site.folder), str(site.port), str(self.standbys)]
        processes.run(command, self.environment | {"PG_SETTINGS": "\n".join(settings)})

    def stop(self) -> None:
        if (self.folder / "primary/PG_VERSION").exists():
            processes.run([self.SCRIPT, "stop", self.folder], self.environment)

    def roots(self) -> list[tuple[str, int]]:
        return [("postgres", int(path.read_text().split()[0])) for path in self.folder.glob("*/postmaster.pid")]

    def build(self) -> str:
        return self.version


class NullCluster(Server):
    """Passes a transfer's messages and does no work. Its nodes have one thread, and `threads` only sets the rate."""

    def __init__(self, label: str, nodes: int, threads: int) -> None:
        super().__init__(label, [])
        self.nodes, self.threads = nodes, threads
        self.children: list[subprocess.Popen[bytes]] = []

    def start(self, site: Site, case: Case) -> None:
        if case.text("driver") != "workload":
            raise BenchmarkError("the null program takes only the cases that are like `workload`")
        self.program = site.folder.with_name("null")
        processes.run(["cc", "-O2", "-o", self.program, HERE / "null/null.c", "-lm"])
        self.endpoints = [("127.0.0.1", site.port + node) for node in range(self.nodes)]
        nodes = ",".join(f"{host}:{port}" for host, port in self.endpoints)
        stores = [f"127.0.0.1:{site.port + self.nodes + store}" for store in range(int(case.number("stores")))]
        commands = {f"store{number}": ["store", address] for number, address in enumerate(stores)}
        commands |= {f"node{node}": ["node", str(node), nodes, ",".join(stores)] for node in range(self.nodes)}
        for name, words in commands.items():
            self.children.append(subprocess.Popen([self.program, *words], stdout=subprocess.PIPE))
            self.processes[name] = {"name": name, "role": words[0], "pid": self.children[-1].pid}
        if not all(child.stdout and child.stdout.readline() for child in self.children):
            raise BenchmarkError("the null program did not start")

    def stop(self) -> None:
        while self.children:
            with self.children.pop() as child:
                child.kill()

    def roots(self) -> list[tuple[str, int]]:
        return [(process["role"] + "s", process["pid"]) for process in self.processes.values()]

    def build(self) -> str:
        return NULL


def choose(requests: list[str], shapes: list[str]) -> list[Server]:
    """A request is `postgres`, `postgres+STANDBYS`, `null`, `HOST:FIRST-LAST,...` or a program, after any `LABEL=`."""
    servers: list[Server] = []
    for request in requests:
        label, _, what = request.rpartition("=")
        if found := re.fullmatch(r"postgres(?:\+(\d+))?", what):
            servers.append(Postgres(int(found[1] or 0)))
            servers[-1].label = label or servers[-1].label
        elif what == NULL:
            servers += [NullCluster(f"{label or what} {shape}", *read_shape(shape)) for shape in shapes]
        elif all(parts := [re.fullmatch(r"([^/]+):(\d+)(?:-(\d+))?", part) for part in what.split(",")]):
            ranges = ((it[1], range(int(it[2]), int(it[3] or it[2]) + 1)) for it in parts if it)
            servers.append(Server(label or what, [(host, port) for host, ports in ranges for port in ports]))
        else:
            program = DEFAULT_PROGRAM if what == "tidepool" else Path(what).absolute()
            if not program.is_file():
                raise BenchmarkError(f"there is no program {program}; `cargo build --release` makes one")
            servers += [Tidepool(f"{label or what} {shape}", program, *read_shape(shape)) for shape in shapes]
    return servers


def read_shape(shape: str) -> tuple[int, int]:
    if not (found := re.fullmatch(r"([1-9]\d*)(?:x([1-9]\d*))?", shape)):
        raise BenchmarkError(f"a shape is NODES or NODESxTHREADS, such as 6x4, not '{shape}'")
    return int(found[1]), int(found[2] or 0)
