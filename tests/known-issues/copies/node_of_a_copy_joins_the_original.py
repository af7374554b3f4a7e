"""A cluster that is started on copies of another's disks is a cluster of its own, and "in `--stores`, any of the
stores will do".

The copy's three stores run at other addresses, with the whole of their own list, and are ready. Its node and its
tools are given
only addresses of the copy. Nothing that they do may reach the original. (Refusing to start them is right too.)
"""

import contextlib
import subprocess
import time

from _by_hand import sites, within
from harness import expect, main, same


@contextlib.contextmanager
def copied():
    with sites("bank", "drill") as (bank, drill):
        bank.start()
        bank.connect().ok(
            "create table accounts (id int primary key); insert into accounts select generate_series(1, 1000)"
        )
        bank.stop(*bank.servers())
        for n in range(3):
            subprocess.run(["cp", "-a", "--sparse=always", bank.dir(n), drill.dir(n)], check=True)
        bank.start(init=False)
        for n in range(3):
            drill.store(n)
        within(20, lambda: all(map(drill.is_ready, drill.servers())))
        yield bank, drill


def rehearse(listed):
    with copied() as (bank, drill):
        drill.node(0, stores=",".join(map(drill.address, listed)))
        if within(20, lambda: drill.is_ready("node0")):
            drill.connect().ok("delete from accounts")
        else:
            assert len(listed) < 3, "the copy does not start"
        same(
            "the original's accounts, after a DELETE at the copy's node",
            bank.connect().one("select count(*) from accounts"),
            "1000",
        )


def node_lists_one_store():
    rehearse([0])


def control():
    rehearse([0, 1, 2])


def drain_as_the_copys_status_advises():
    with copied() as (bank, drill):
        print(drill.cli("drain", "bank1", stores=drill.address(0)).stdout, end="")
        time.sleep(2)
        expect(bank.is_ready("node1"), "`drain` with a store of the copy has stopped the original's node")


main(node_lists_one_store, drain_as_the_copys_status_advises, control)
