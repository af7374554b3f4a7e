"""On full disks, a prepared transaction that has 16 MB or more in memory can't even be rolled back, and so its
table can't be truncated or dropped to make room.

ROLLBACK PREPARED gets 53100, as does COMMIT PREPARED. TRUNCATE and DROP TABLE wait for the transaction. If that
table is what fills the disks, the
cluster stays read-only until it is given more space. By default only a transaction just short of spilling is so
large.
With a larger `tidepool.transaction_memory`, many are.

Promises: X3, and S11 (on full disks DROP and TRUNCATE work). docs/two-phase-commit.md names 53100 only for COMMIT
PREPARED.

Cause (read; the control agrees): `start_commit` in crates/compute/node/src/transactions/commit.rs lets a finishing
commit through unless it `is_bulk`.
That counts the deletions of the record's own pieces, one for each 16 KiB, and a thousand of those come to 32 KiB.

Should: ROLLBACK PREPARED succeeds, and TRUNCATE after it.

Each store runs on a small tmpfs, in a mount namespace of its own. So this needs `unshare`.
"""

import contextlib
import subprocess
import time

from harness import Cluster, expect, main

ON_TMPFS = 'cd "$0" && mount -t tmpfs -o size=160m tmpfs "$0" && cp -a . "$0" && exec "$@"'


@contextlib.contextmanager
def small_disks():
    """Yields the cluster, and a function that takes all free space."""
    with Cluster(nodes=1) as cluster:
        specs = [it for name, it in cluster.processes().items() if name.startswith("store")]
        cluster.cli("down", "--dir", cluster.dir, check=True)
        stores = [
            subprocess.Popen(
                ["unshare", "-rm", "sh", "-c", ON_TMPFS, it["dir"], *it["argv"]], stderr=subprocess.DEVNULL
            )
            for it in specs
        ]

        def take_space():
            for store, spec in zip(stores, specs, strict=False):
                with (
                    open(f"/proc/{store.pid}/root{spec['dir']}/ballast", "ab", buffering=0) as ballast,
                    contextlib.suppress(OSError),
                ):
                    while True:
                        ballast.write(bytes(1 << 16))

        try:
            time.sleep(1.5)
            assert all(store.poll() is None for store in stores), "the stores could not be started on a tmpfs"
            cluster.up()
            yield cluster, take_space
        finally:
            for store in stores:
                store.kill()


def roll_back(documents, setting=""):
    with small_disks() as (cluster, take_space):
        client = cluster.connect()
        client.ok("create table documents (id int primary key, body text); create table filler (text text)")
        client.ok(f"begin; {setting}")
        for id in range(documents):
            client.ok(f"insert into documents values ({id}, repeat('x', 100000))")
        client.ok("prepare transaction 'upload'")
        for _ in range(3000):
            take_space()
            answer = client.query("insert into filler select md5(random()::text) from generate_series(1, 1000)")[-1]
            if answer.state:
                break
        assert answer.state == "53100", f"the disks did not fill: {answer}"
        client.ok("set lock_timeout = '2s'")
        take_space()
        assert client.query("insert into filler values ('')")[-1].state == "53100", "the disks did not stay full"
        for statement in ["rollback prepared 'upload'", "truncate documents"]:
            answer = client.query(statement)[-1]
            expect(not answer.state, f"{statement}: {answer}")


def just_under_the_spill():
    roll_back(165)


def more_memory():
    roll_back(300, "set local tidepool.transaction_memory = '60MB'")


def control():
    roll_back(10)


def control_spilled():
    roll_back(300)


main(just_under_the_spill, more_memory, control, control_spilled)
