"""Events on a schedule, from a case's `at`: SECOND:ACTION:TARGET, separated by commas. README.md lists them."""

import itertools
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
from typing import Any

from . import processes
from .cases import BenchmarkError, Case
from .costs import Meter
from .servers import Tidepool
from .trial import Trial

SIGNALS = {"kill": signal.SIGKILL, "term": signal.SIGTERM, "pause": signal.SIGSTOP, "resume": signal.SIGCONT}
ACTIONS = [*SIGNALS, "wipe", "swap", "restart", "roll", "churn", "login", "backup", "add", "forget"]


def read_schedule(case: Case) -> list[tuple[float, str, str]]:
    schedule = []
    for event in filter(None, case.text("at").split(",")):
        if not (found := re.fullmatch(rf"(\d+(?:\.\d+)?):({'|'.join(ACTIONS)}):(\w+)", event)):
            raise BenchmarkError(f"an event is SECOND:ACTION:TARGET, not '{event}'; actions: {', '.join(ACTIONS)}")
        schedule.append((float(found[1]), found[2], found[3]))
    return sorted(schedule, key=lambda event: event[0])


class Faults:
    """Makes ready for the events. They happen between `start` and `finish`."""

    def __init__(self, trial: Trial) -> None:
        self.trial, self.schedule, self.is_over = trial, read_schedule(trial.case), threading.Event()
        self.threads: list[threading.Thread] = []
        self.notes: list[str] = []
        self.errors: list[str] = []
        self.backups: list[subprocess.Popen[str]] = []
        if not self.schedule:
            return
        if not isinstance(trial.server, Tidepool):
            raise BenchmarkError("events need a cluster that the runner has started")
        self.cluster = trial.server
        if any(action == "add" for _, action, _ in self.schedule):
            self.list_more_stores()

    def start(self, meter: Meter) -> None:
        def follow() -> None:
            for second, action, target in self.schedule:
                if self.is_over.wait(max(0, meter.began + second - time.time())):
                    raise BenchmarkError(f"the run ended before {second:g}:{action}:{target}")
                self.act(action, target)

        self.meter = meter
        self.in_background("", follow)

    def finish(self) -> None:
        self.is_over.set()
        for thread in self.threads:
            thread.join()
        for backup in self.backups:
            backup.terminate()
            backup.wait()

    def in_background(self, what: str, work: Callable[[], object]) -> None:
        def timed() -> None:
            began = time.monotonic()
            try:
                work()
                self.notes += [f"{what} after {time.monotonic() - began:.1f} s"] * bool(what)
            except (BenchmarkError, OSError) as error:
                self.errors.append(f"{what or 'an event'}: {error}")

        thread = threading.Thread(target=timed, daemon=True)
        thread.start()
        self.threads.append(thread)

    def act(self, action: str, target: str) -> None:
        whole: dict[str, tuple[str, Callable[[], object]]] = {
            "roll": ("all restarted", self.roll),
            "churn": ("", self.churn),
            "forget": ("", self.forget_pages),
            "login": (f"{target} logins", lambda: self.log_in(target)),
            "backup": ("backup complete", lambda: self.back_up(target == "follow")),
            "add": ("stores added", self.add_stores),
        }
        if action in whole:
            self.in_background(*whole[action])
        elif not (process := self.cluster.processes.get(target)) or (
            action in ("wipe", "swap") and "dir" not in process
        ):
            raise BenchmarkError(f"there is no {target} to {action}")
        elif action == "wipe":
            shutil.rmtree(process["dir"])
        elif action == "swap":
            os.rename(process["dir"], tempfile.mkdtemp(dir=self.trial.scratch))
        elif action == "restart":
            self.cluster.spawn(process)
            self.in_background(f"{target} ready", lambda: self.cluster.await_ready(process))
        else:
            self.meter.sample()
            os.kill(process["pid"], SIGNALS[action])

    def restart(self, process: dict[str, Any], how: signal.Signals, rest: float = 0) -> None:
        os.kill(process["pid"], how)
        while not processes.has_ended(process["pid"]):
            time.sleep(0.02)
        time.sleep(rest)
        self.cluster.spawn(process)
        self.cluster.await_ready(process)

    def roll(self) -> None:
        for process in self.cluster.having_role("store") + self.cluster.having_role("node"):
            self.meter.sample()
            self.restart(process, signal.SIGTERM)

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

    def log_in(self, clients: str) -> None:
        """They stand for other machines, so their own work has the lowest priority."""
        if not clients.isdigit():
            raise BenchmarkError(f"login takes a count of clients, not '{clients}'")
        script = self.trial.scratch / "login.sql"
        script.write_text("SELECT balance FROM accounts WHERE id = 1")
        command = ["nice", "-n19", "pgbench", "-n", "-t1", f"--file={script}"]
        crowd = [
            subprocess.Popen(
                [*command, f"-c{count}", f"-j{count}"], env=self.trial.environment(node), stdout=subprocess.DEVNULL
            )
            for node, count in enumerate(self.trial.clients_by_endpoint(int(clients)))
        ]
        if sum(abs(pgbench.wait()) for pgbench in crowd):
            raise BenchmarkError("a client failed")

    def back_up(self, follows: bool) -> None:
        archive = tempfile.mkdtemp(dir=self.trial.scratch)
        command = [str(self.cluster.program), "backup", f"--dir={self.cluster.folder}", f"--to={archive}"]
        backup = subprocess.Popen(
            command + ["--follow"] * follows, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True
        )
        self.backups.append(backup)
        self.cluster.strangers.append(("backup", backup))
        if not (backup.stdout and backup.stdout.readline()):  # which says that it is complete
            raise BenchmarkError("the backup failed")

    def list_more_stores(self) -> None:
        """Starts three empty stores, and restarts the nodes with the longer list."""

        def later(address: str, step: int) -> str:
            return f"127.0.0.1:{int(address.rpartition(':')[2]) + step}"

        last, folder = self.cluster.having_role("store")[-1], self.cluster.folder
        listed = last["argv"][last["argv"].index("--stores") + 1]
        self.longer_list = ",".join([listed, *(later(listed, step) for step in (1, 2, 3))])
        for step in 1, 2, 3:
            name = f"store{listed.count(',') + step}"
            own = {"listen": later(listed, step), "http": later(last["http"], step), "dir": str(folder / name)}
            changes = {last[key]: value for key, value in own.items()} | {listed: self.longer_list}
            argv = [changes.get(word, word) for word in last["argv"]]
            self.cluster.processes[name] = last | own | {"name": name, "log": folder / f"logs/{name}.log", "argv": argv}
            self.cluster.spawn(self.cluster.processes[name])
        for node in self.cluster.having_role("node"):
            node["argv"] = [self.longer_list if word == listed else word for word in node["argv"]]
            self.restart(node, signal.SIGTERM)

    def add_stores(self) -> None:
        secret = self.cluster.folder / "secret"
        processes.run([self.cluster.program, "add-stores", "--stores", self.longer_list, "--secret-file", secret])
