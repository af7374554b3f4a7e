"""A bank with 1,000 accounts, and copies of its stores' directories for a drill at other addresses. Nothing runs
yet."""

import contextlib
import signal
import subprocess

from _by_hand import sites, within
from harness import same


@contextlib.contextmanager
def copied(how=signal.SIGTERM):
    with sites("bank", "drill") as (bank, drill):
        bank.start()
        bank.connect().ok(
            "create table accounts (id int primary key); insert into accounts select generate_series(1, 1000)"
        )
        bank.kill(*sorted(bank.servers(), reverse=how == signal.SIGKILL), how=how)
        for n in range(3):
            subprocess.run(["cp", "-a", "--sparse=always", bank.dir(n), drill.dir(n)], check=True)
        yield bank, drill


def rehearse(bank, drill):
    if within(10, lambda: drill.is_ready("node0")):
        drill.connect().query("delete from accounts")
    same(
        "the original's accounts, after a DELETE at the copy's node",
        bank.connect().one("select count(*) from accounts"),
        "1000",
    )
