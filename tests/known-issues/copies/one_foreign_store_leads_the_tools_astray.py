"""`--stores` has two stores of the bank and, by a slip, one of another cluster with the same secret.

"One store with another cluster's directory must not lead the process there" (book.rs). A tool must act on the bank,
or refuse.
"""

import contextlib
import time

from _by_hand import sites
from harness import expect, main, same


@contextlib.contextmanager
def two_clusters(slip=True):
    with sites("bank", "test", "heir") as (bank, test, heir):
        for site in bank, test:
            site.start()
            site.connect().ok(f"create table whose (name text); insert into whose values ('{site.name}')")
        for _ in range(3):  # More has happened to its members.
            test.stop("node1")
            test.node(1)
            test.wait("node1")
        yield bank, test, heir, ",".join([bank.address(0), bank.address(1), (test if slip else bank).address(2)])


def backup(slip=True):
    with two_clusters(slip) as (bank, test, heir, listed):
        done = bank.cli("backup", "--to", bank.scratch + "/archive", stores=listed)
        print(done.stdout, end="")
        if done.returncode:
            return expect(slip, "the backup failed")
        heir.start()
        heir.cli("restore", "--from", bank.scratch + "/archive", check=True)
        same("whose rows the backup has", heir.connect().one("select name from whose"), "bank")


def status():
    with two_clusters() as (bank, test, _, listed):
        bank.kill("node0", "node1")
        time.sleep(3)
        done = bank.cli("status", stores=listed)
        expect(done.returncode, f"the bank has no node, and its status exits with 0:\n{done.stdout}")


def control():
    backup(slip=False)


main(backup, status, control)
