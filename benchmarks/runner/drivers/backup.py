"""A backup, a restore and a check of a bank. TIDEPOOL_STORE_KEY_FILE and TIDEPOOL_BACKUP_KEY_FILE add encryption."""

import shutil
import time
from collections.abc import Iterator
from pathlib import Path

from ..cases import BenchmarkError
from ..results import Step
from ..servers import Tidepool
from ..window import Window
from .driver import Driver

BOOKS = "SELECT count(*), sum(id::numeric * balance) FROM accounts; SELECT count(*), sum(amount) FROM transfers"
# Of its key and its row but for the holder, before compression.
BYTES_FOR_AN_ACCOUNT = 18


class Backup(Driver):
    def steps(self) -> Iterator[Step]:
        cluster, archive = self.trial.server, self.trial.scratch / "archive"
        if not isinstance(cluster, Tidepool):
            raise BenchmarkError("this case needs a cluster that the runner has started")
        self.books = self.trial.sql(BOOKS)
        yield self.time(cluster, "backup", "backup", "--to", archive)
        cluster.stop()
        shutil.rmtree(archive)
        cluster.revive()
        step = self.time(cluster, "backup from empty caches", "backup", "--to", archive)
        step.notes.append(f"{sum(path.stat().st_size for path in archive.rglob('*')) >> 20} MiB archived")
        yield step
        cluster.stop()
        shutil.rmtree(cluster.folder)
        cluster.revive()
        yield self.time(cluster, "restore", "restore", "--from", archive)
        yield self.time(cluster, "check", "check")

    def time(self, cluster: Tidepool, name: str, verb: str, *arguments: str | Path) -> Step:
        window = Window(self.trial)
        with window.open([]) as meter:
            cluster.command(verb, *arguments)
            seconds = time.time() - meter.began
        size = self.case.number("accounts") * (BYTES_FOR_AN_ACCOUNT + self.case.number("holder_bytes"))
        return window.charge(Step(name=name, seconds=round(seconds, 3), notes=[f"{size / 1e6 / seconds:.0f} MB/s"]))

    def audit(self) -> list[str]:
        return [] if self.trial.sql(BOOKS) == self.books else ["the restored books equal the first"]
