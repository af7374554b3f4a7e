"""One machine's part in the job: start, load, transfers and audit, each begun by all together."""

import json
import os
import resource
import shlex
import subprocess
import sys
import time
from argparse import Namespace
from collections.abc import Iterator
from contextlib import contextmanager
from tempfile import TemporaryFile

from .. import processes
from ..cases import HERE, BenchmarkError
from . import hardware
from .barrier import Barrier
from .record import ROLES, Phase, Record
from .sampler import INTERVAL_SECONDS, Sampler

COPIES_FOR_A_NODE = 3
REST_SECONDS = 2
DRAIN_SECONDS = 10


class Part:
    def __init__(self, options: Namespace) -> None:
        self.options, lists = options, {role: getattr(options, role) for role in ROLES}
        self.hosts = [host for role in ROLES for host in lists[role]]
        if options.me not in self.hosts or len(set(self.hosts)) < len(self.hosts):
            raise BenchmarkError("each host must be in one list, and --me among them")
        role = next(role for role in ROLES if options.me in lists[role])
        self.record, self.is_loader = Record(options.me, role, options.accounts), role == "loaders"
        self.machine = [str(HERE / "machine"), "--me", options.me, "--dir", str(options.dir)]
        self.machine += ["--logs", str(options.logs), *["--reach", str(options.reach)] * bool(options.reach)]
        self.machine += [word for role in ROLES for word in (f"--{role}", ",".join(lists[role]))]
        peers = [host for host in options.nodes if host != options.me] or options.stores
        self.sampler = Sampler(options.me, not self.is_loader, peers, self.record.samples)
        self.barrier = Barrier(options.loaders[0], options.me, len(self.hosts) - 1)
        self.has_any_failed = False

    def play(self) -> None:
        options = self.options
        resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
        for folder in options.dir, options.logs:
            folder.mkdir(parents=True, exist_ok=True)
        next_host = self.hosts[(self.hosts.index(options.me) + 1) % len(self.hosts)]
        self.record.hardware = hardware.measure(options.me, next_host, options.dir, self.barrier)
        try:
            self.barrier.wait()
            processes.run([*self.machine, "start"])
            self.sampler.pid = 0 if self.is_loader else int((options.dir / "pid").read_text())
            self.barrier.wait()
            self.sampler.start()
            processes.run([*self.machine, "load", "--accounts=2"])  # the tables
            with self.phase("load") as phase:
                self.load(phase)
            if self.has_any_failed:  # transfers between missing accounts would measure something else
                return
            for flags in options.run:
                with self.phase(flags) as phase:
                    self.transfer(phase, shlex.split(flags))
            with self.phase("audit") as phase:
                self.work(phase, [*self.machine, "audit"])
        finally:
            processes.run([*self.machine, "kill"])
            self.record.write(options.logs)

    @contextmanager
    def phase(self, name: str) -> Iterator[Phase]:
        time.sleep(REST_SECONDS)
        self.barrier.wait()
        yield (phase := Phase(name, time.time()))
        self.has_any_failed = self.barrier.wait(bool(phase.failure))
        phase.ended = time.time()
        time.sleep(2 * INTERVAL_SECONDS)
        self.record.phases.append(phase)
        self.record.write(self.options.logs)
        if self.barrier.is_first:
            print(f"{name}: {phase.ended - phase.began:.1f} s {phase.failure}", file=sys.stderr, flush=True)

    def load(self, phase: Phase) -> None:
        """Each loader opens an equal range of accounts, through its own share of the nodes."""
        if not self.is_loader:
            return
        accounts, nodes, loaders = self.options.accounts, self.options.nodes, self.options.loaders
        number = loaders.index(self.options.me)
        above, last = (max(2, accounts * it // len(loaders)) for it in (number, number + 1))
        own = nodes[number :: len(loaders)] or nodes
        command = [os.environ.get("TIDEPOOL", "tidepool"), "workload", "load", f"--above={above}", f"--accounts={last}"]
        endpoints = ",".join(f"{node}:5432" for node in own)
        self.work(phase, [*command, f"--endpoints={endpoints}", f"--jobs={COPIES_FOR_A_NODE * len(own)}"])

    def transfer(self, phase: Phase, flags: list[str]) -> None:
        drain = [f"--overtime-seconds={DRAIN_SECONDS}"] * all("--overtime-seconds" not in it for it in flags)
        if printed := self.work(phase, [*self.machine, "run", "--brief-audit", *drain, *flags]):
            phase.summary = json.loads(printed)

    def work(self, phase: Phase, command: list[str]) -> str:
        """A loader runs the command, and returns what it printed. A failure is only noted."""
        if not self.is_loader:
            return ""
        with TemporaryFile("w+") as output, (self.options.logs / "workload.log").open("a") as log:
            with processes.running(command, stdout=output, stderr=subprocess.PIPE) as process:
                self.sampler.pid, line = process.pid, ""
                for line in process.stderr or []:
                    log.write(line)
                    if line.split()[:1] == ["1"]:  # the first second after the warm-up has ended
                        phase.measured_from = time.time() - 1 - phase.began
                if status := process.wait():
                    phase.failure = f"status {status}: {line.strip()}"
            output.seek(0)
            log.write(printed := output.read())
        return printed
