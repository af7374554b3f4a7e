"""Events on a schedule, from a case's `at`: SECOND:ACTION:TARGET[:ARGUMENT], with commas. README.md lists them."""

import itertools
import json
import os
import re
import shutil
import signal
import subprocess
import tempfile
import threading
import time
from collections.abc import Callable
from contextlib import suppress
from typing import Any, NamedTuple

from . import followers, links, neighbours, processes
from .cases import BenchmarkError, Case
from .costs import Meter
from .servers import Tidepool
from .storm import storm
from .trial import Trial

Process = dict[str, Any]

SIGNALS = {"kill": signal.SIGKILL, "term": signal.SIGTERM, "pause": signal.SIGSTOP, "resume": signal.SIGCONT}
OF_LINKS = ["delay", "lose", "cut", "flap", "silence"]
OF_PROCESSES = [*SIGNALS, *OF_LINKS, "stutter", "crashloop", "wipe", "swap", "restart"]
OF_NEIGHBOURS = ["login", "storm", "operator", "flood", "light", "hog", "compete"]
ACTIONS = [*OF_PROCESSES, *OF_NEIGHBOURS, "heal", "roll", "rollout", "churn"]
ACTIONS += ["backup", "follow", "add", "forget", "time"]
COUNT, DUTY_CYCLE = r"[1-9]\d*", r"[1-9]\d*/[1-9]\d*"
# What must follow these actions, as a pattern and as an example. The others take only a target.
FORMS = {
    "delay": (rf"[\w+]+:{COUNT}", "node1:55"),
    "lose": (r"[\w+]+:\d\d?(\.\d+)?", "node1:5"),
    "flap": (rf"[\w+]+:{DUTY_CYCLE}", "node1:1500/3000"),
    "stutter": (rf"[\w+]+:{DUTY_CYCLE}", "node1:90/100"),
    "crashloop": (rf"[\w+]+:{DUTY_CYCLE}", "node1:500/3000"),
    "hog": (rf"cores:{DUTY_CYCLE}", "cores:20/60"),
    "compete": (rf"cores:{DUTY_CYCLE}", "cores:2/5"),
    "login": (rf"{COUNT}(:tls)?", "5000:tls"),
    "storm": (rf"{COUNT}:{COUNT}", "2000:10"),
    "operator": (COUNT, "6"),
    "flood": (rf"{COUNT}:{COUNT}", "3000:10"),
    "light": (rf"{COUNT}:{COUNT}", "48:10"),
}


class Event(NamedTuple):
    second: float
    action: str
    target: str
    argument: str

    def duty_cycle(self) -> tuple[float, float]:
        """For how many seconds the fault lasts, and in how many it repeats."""
        lasts, period = self.argument.split("/")
        return int(lasts) / 1000, int(period) / 1000


def read_schedule(case: Case) -> list[Event]:
    schedule = []
    for text in filter(None, case.text("at").split(",")):
        if not (found := re.fullmatch(rf"(\d+(?:\.\d+)?):({'|'.join(ACTIONS)}):(.+)", text)):
            raise BenchmarkError(f"an event is SECOND:ACTION:TARGET, not '{text}'; actions: {', '.join(ACTIONS)}")
        pattern, example = FORMS.get(found[2], (r"[\w+]+", "TARGET"))
        if not re.fullmatch(pattern, found[3]):
            raise BenchmarkError(f"'{text}' should be like {found[1]}:{found[2]}:{example}")
        target, _, argument = found[3].partition(":")
        schedule.append(event := Event(float(found[1]), found[2], target, argument))
        if "/" in argument and event.duty_cycle()[0] >= event.duty_cycle()[1]:
            raise BenchmarkError(f"in '{text}', the fault must be shorter than its period")
    return sorted(schedule, key=lambda event: event.second)


def prepare(trial: Trial) -> None:
    """Comes before the load."""
    if isinstance(trial.server, Tidepool) and any(it.action in OF_LINKS for it in read_schedule(trial.case)):
        links.tell_apart(trial.server)


class Faults:
    """Makes ready for the events. They happen between `start` and `finish`."""

    def __init__(self, trial: Trial) -> None:
        self.trial, self.schedule, self.is_over = trial, read_schedule(trial.case), threading.Event()
        self.is_healed = threading.Event()
        self.threads: list[threading.Thread] = []
        self.notes: list[str] = []
        self.errors: list[str] = []
        self.backups: list[subprocess.Popen[str]] = []
        self.victims: dict[str, list[Process]] = {}
        """By target. Roles are looked up once, before the clients start."""
        actions = {event.action for event in self.schedule}
        if actions & {"flood", "light"}:
            neighbours.prepare_flood(trial)
        if isinstance(trial.server, Tidepool):
            self.cluster = trial.server
            self.eras_before = self.eras() if actions else set()
            self.closures_before = self.closures() if actions else {}
        elif actions - {*OF_NEIGHBOURS, "heal", *["stutter"] * bool(trial.server.processes)}:
            raise BenchmarkError("these events need a cluster that the runner has started")
        for event in self.schedule:
            if event.target == "all" and event.action in ("delay", "lose"):
                self.victims["all"] = []
            elif (event.action, event.target) == ("follow", "standby"):
                self.archive = self.back_up(True)
                self.early = shutil.copytree(self.archive, f"{self.archive}-early")
            elif (event.action, event.target) == ("backup", "away"):
                # Under load its first reading would outlast the run.
                self.back_up(True, leaves=True)
            elif event.action in OF_PROCESSES and not self.victims.get(event.target):
                self.victims[event.target] = [it for name in event.target.split("+") for it in self.find(name)]
        if actions & set(OF_LINKS):
            everyone = {victim["name"]: victim for victims in self.victims.values() for victim in victims}
            self.links = links.Links(self.cluster, list(everyone.values()))

    def find(self, name: str) -> list[Process]:
        if name in self.trial.server.processes:
            return [self.trial.server.processes[name]]
        if name not in ("coordinator", "worker", "leader", "zone") or not isinstance(self.trial.server, Tidepool):
            raise BenchmarkError(f"there is no {name}; name a process, or coordinator, worker, leader or zone")
        status, nodes = json.loads(self.cluster.command("status", "--json")), self.cluster.having_role("node")
        coordinator = next(self.cluster.processes[it["name"]] for it in status["nodes"] if it["serves_timestamps"])
        leader = next(self.cluster.processes[f"store{n}"] for n, it in enumerate(status["stores"]) if it["leads"])
        return {
            "coordinator": [coordinator],
            "worker": [next((node for node in nodes if node is not coordinator), coordinator)],
            "leader": [leader],
            "zone": [leader, *nodes[nodes.index(coordinator) % 3 :: 3]],
        }[name]

    def harmed_endpoints(self) -> list[int]:
        harmed = {victim.get("sql") for victims in self.victims.values() for victim in victims}
        return [number for number, it in enumerate(self.trial.server.endpoints) if f"{it[0]}:{it[1]}" in harmed]

    def eras(self) -> set[str]:
        logs = (processes.read(store["log"]) for store in self.cluster.having_role("store"))
        return {era for log in logs for era in re.findall(r"new epoch.* era=(\d+)", log)}

    def closures(self) -> dict[tuple[int, str], float]:
        """For each epoch and node, the milliseconds for which it was closed."""
        opening = re.compile(r"epoch=(\d+) step=Open closed_for=([\d.]+)(\S+)")
        units = {"ns": 1e-6, "µs": 1e-3, "ms": 1, "s": 1e3}
        return {
            (int(epoch), node["name"]): float(time) * units[unit]
            for node in self.cluster.having_role("node")
            for epoch, time, unit in opening.findall(processes.read(node["log"]))
        }

    def describe_closures(self) -> str:
        harmed = {victim["name"] for victims in self.victims.values() for victim in victims}
        longest: dict[int, float] = {}
        for (epoch, name), millis in sorted(self.closures().items() - self.closures_before.items()):
            if name not in harmed:
                longest[epoch] = max(millis, longest.get(epoch, 0))
        return ", ".join(f"{millis:.1f}" for millis in longest.values())

    def start(self, meter: Meter) -> None:
        def follow() -> None:
            try:
                for event in self.schedule:
                    if self.is_over.wait(max(0, meter.began + event.second - time.time())):
                        raise BenchmarkError(f"the run ended before {event.second:g}:{event.action}:{event.target}")
                    self.act(event)
                self.is_over.wait()
            finally:
                self.is_healed.set()

        self.meter = meter
        self.in_background("", follow)

    def finish(self) -> None:
        self.is_over.set()
        for thread in self.threads:
            thread.join()
        for backup in self.backups:
            backup.terminate()
            backup.wait()
        if self.schedule and isinstance(self.trial.server, Tidepool):
            self.notes.append(f"evictions {len(self.eras() - self.eras_before)}")
            if closures := self.describe_closures():
                self.notes.append(f"epochs closed the unharmed nodes for {closures} ms")

    def in_background(self, what: str, work: Callable[[], object]) -> None:
        def timed() -> None:
            began = time.monotonic()
            try:
                work()
                self.notes += [f"{what} after {time.monotonic() - began:.1f} s"] * bool(what)
            except Exception as error:  # a fault that did not happen must fail the run
                self.errors.append(f"{what or 'an event'}: {error}")

        thread = threading.Thread(target=timed, daemon=True)
        thread.start()
        self.threads.append(thread)

    def act(self, event: Event) -> None:
        action, target, is_healed = event.action, event.target, self.is_healed
        whole: dict[str, tuple[str, Callable[[], object]]] = {
            "roll": ("all restarted", self.roll),
            "rollout": ("rolled out", self.roll_out),
            "churn": ("", self.churn),
            "forget": ("", self.forget_pages),
            "login": (f"{target} logins", lambda: neighbours.log_in(self.trial, int(target), bool(event.argument))),
            "storm": ("", lambda: self.notes.append(storm(self.trial, int(target), int(event.argument)))),
            "operator": ("", lambda: self.notes.append(neighbours.time_operator(self.trial, int(target)))),
            "flood": ("", lambda: self.flood(int(target), int(event.argument))),
            "light": ("", lambda: self.light(int(target), int(event.argument))),
            "hog": ("", lambda: neighbours.hog_cores(*event.duty_cycle(), is_healed, goes_first=True)),
            "compete": ("", lambda: neighbours.hog_cores(*event.duty_cycle(), is_healed, goes_first=False)),
            "backup": ("backup complete", lambda: target == "away" or self.back_up(target != "once")),
            "follow": ("", lambda: self.notes.append(self.follow(target))),
            "add": ("stores added", self.add_stores),
            "time": ("", self.time_copies),
        }
        if action in whole:
            self.in_background(*whole[action])
        elif action == "heal":
            self.is_healed = threading.Event()
            is_healed.set()
        elif action in (*OF_LINKS, "stutter", "crashloop"):
            self.in_background("", lambda: self.afflict(event, is_healed))
        else:
            if action in SIGNALS:
                self.meter.sample()
            for process in self.victims[target]:
                self.strike(action, process)

    def strike(self, action: str, process: Process) -> None:
        if action in ("wipe", "swap") and "dir" not in process:
            raise BenchmarkError(f"{process['name']} has no directory to {action}")
        if action == "wipe":
            shutil.rmtree(process["dir"])
        elif action == "swap":
            os.rename(process["dir"], tempfile.mkdtemp(dir=self.trial.scratch))
        elif action == "restart":
            self.cluster.spawn(process)
            self.in_background(f"{process['name']} ready", lambda: self.cluster.await_ready(process))
        else:
            os.kill(process["pid"], SIGNALS[action])

    def afflict(self, event: Event, is_healed: threading.Event) -> None:
        """A fault that lasts, or comes and goes, until it is healed."""
        lasts, period = event.duty_cycle() if "/" in event.argument else (threading.TIMEOUT_MAX / 2, 0)
        for began in itertools.count(time.monotonic(), period):
            if is_healed.wait(max(0, began - time.monotonic())):
                return
            self.switch(event, is_on=True)
            is_healed.wait(max(0, began + lasts - time.monotonic()))
            self.switch(event, is_on=False)

    def switch(self, event: Event, is_on: bool) -> None:
        victims = self.victims[event.target]
        if event.action == "delay":
            self.links.delay(victims, int(event.argument) * is_on)
        elif event.action in OF_LINKS:
            self.links.lose(victims, float(event.argument if event.action == "lose" else 100) * is_on)
        for victim in victims:
            if event.action in ("stutter", "silence"):
                os.kill(victim["pid"], signal.SIGSTOP if is_on else signal.SIGCONT)
            elif event.action == "crashloop" and is_on:
                self.end(victim, signal.SIGKILL)
            elif event.action == "crashloop":
                self.cluster.spawn(victim)

    def flood(self, clients: int, seconds: int) -> None:
        self.notes.append(f"the flood's seconds: {neighbours.flood(self.trial, clients, seconds)}")

    def light(self, clients: int, seconds: int) -> None:
        self.notes.append(neighbours.light_load(self.trial, clients, seconds))

    def time_copies(self) -> None:
        """Notes how fast each store copied the middle eight tenths of what it did."""
        samples: dict[int, list[tuple[float, float]]] = {}
        while not self.is_over.wait(0.1):
            for (_, pid, name), value in self.cluster.metrics().items():
                if name == 'store_copied_bytes_total{lane="pages"}':
                    samples.setdefault(pid, []).append((time.monotonic(), value / 2**20))
        for series in samples.values():
            before, mib = series[0][1], series[-1][1] - series[0][1]
            if mib >= 100:
                first, last = (next(it for it in series if it[1] - before >= mib * share) for share in (0.1, 0.9))
                pace = (last[1] - first[1]) / max(0.1, last[0] - first[0])
                self.notes.append(f"a store copied {mib:.0f} MiB at {pace:.0f} MiB/s")

    def end(self, process: Process, how: signal.Signals) -> None:
        os.kill(process["pid"], how)
        while not processes.has_ended(process["pid"]):
            time.sleep(0.02)

    def restart(self, process: Process, how: signal.Signals, rest: float = 0) -> None:
        self.end(process, how)
        time.sleep(rest)
        self.cluster.spawn(process)
        self.cluster.await_ready(process)

    def roll(self) -> None:
        for process in self.cluster.having_role("store") + self.cluster.having_role("node"):
            self.meter.sample()
            self.restart(process, signal.SIGTERM)

    def roll_out(self) -> None:
        """The same program under another build's number, which costs what a real rollout does."""
        number = processes.run([self.cluster.program, "--version"]).split()[-1].rstrip(")").encode()
        twin = self.trial.scratch / "twin"
        twin.write_bytes(self.cluster.program.read_bytes().replace(number, number[::-1]))
        twin.chmod(0o755)
        self.meter.sample()
        processes.run([twin, "rollout", "--dir", self.cluster.folder])

    def churn(self) -> None:
        for deaths, node in enumerate(itertools.cycle(self.cluster.having_role("node")[1:]), 1):
            self.meter.sample()
            self.restart(node, signal.SIGKILL, rest=2)
            if self.is_over.wait(2):
                self.notes.append(f"{deaths} deaths")
                return

    def forget_pages(self) -> None:
        while not self.is_over.wait(0.5):
            for path in self.cluster.folder.glob("store*/pages/*.segment"):
                with suppress(OSError), path.open() as file:
                    os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)

    def back_up(self, follows: bool, leaves: bool = False) -> str:
        archive = tempfile.mkdtemp(dir=self.trial.scratch)
        command = [str(self.cluster.program), "backup", f"--dir={self.cluster.folder}", f"--to={archive}"]
        backup = subprocess.Popen(
            command + ["--follow"] * follows, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True
        )
        self.backups.append(backup)
        self.cluster.strangers.append(("backup", backup))
        if not (backup.stdout and backup.stdout.readline()):  # which says that it is complete
            raise BenchmarkError("the backup failed")
        if leaves:
            backup.terminate()
        return archive

    def follow(self, what: str) -> str:
        if what == "standby":
            return followers.replay_on_standby(self.trial, self.cluster, self.early, self.archive, self.is_over)
        return followers.follow_feed(self.trial, self.cluster, self.is_over)

    def add_stores(self) -> None:
        """Starts three empty stores, and waits until they have their share."""

        def later(address: str, step: int) -> str:
            return f"127.0.0.1:{int(address.rpartition(':')[2]) + step}"

        last, folder = self.cluster.having_role("store")[-1], self.cluster.folder
        listed = last["argv"][last["argv"].index("--stores") + 1]
        longer_list = ",".join([listed, *(later(listed, step) for step in (1, 2, 3))])
        for step in 1, 2, 3:
            name = f"store{listed.count(',') + step}"
            own = {"listen": later(listed, step), "http": later(last["http"], step), "dir": str(folder / name)}
            changes = {last[key]: value for key, value in own.items()} | {listed: longer_list}
            argv = [changes.get(word, word) for word in last["argv"]]
            self.cluster.processes[name] = last | own | {"name": name, "log": folder / f"logs/{name}.log", "argv": argv}
            self.cluster.spawn(self.cluster.processes[name])
        secret = self.cluster.folder / "secret"
        processes.run([self.cluster.program, "add-stores", "--stores", longer_list, "--secret-file", secret])
