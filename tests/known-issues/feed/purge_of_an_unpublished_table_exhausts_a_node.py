"""A plain DELETE of wide rows from a table that NO slot follows takes a node from 0.4 to 4.6 GB, and fails with
53200.

10,000 documents of 1 MB are purged. The only publication has another table. New since 3175e4f6: before, the
capture passed over that table, and the DELETE succeeded in flat memory.

Breaks N6, L1 and C3.

Cause (read): `Role::Unfollowed` makes `Images::plan` (feed/src/capture/images.rs) read the old row beneath each
intent of every table. A batch of deletions is small, so it has
thousands of keys. `take_window` holds all their old rows at once, and `find_changes` copies them. Past
MOST_OLD_BYTES_OF_ONE_COMMIT all slots would be lost too (not seen).

Should: the DELETE succeeds, the slots stay whole, and the node's memory is bounded. The script needs 6 GB of
memory, about 1 GB of disk, and two to four minutes for each case.
"""

from harness import Cluster, expect, main, same


def peak_mib(cluster):
    def of(pid):
        return int(next(line for line in open(f"/proc/{pid}/status") if line.startswith("VmHWM")).split()[1]) >> 10

    return max(of(p["pid"]) for name, p in cluster.processes().items() if name.startswith("node"))


def run(has_slot):
    with Cluster(nodes=2, flags=["--threads", 1]) as cluster:
        c = cluster.connect(timeout=200)
        c.ok(
            "create table documents (id int primary key, body text); create table accounts (id int "
            "primary key); create publication books for table accounts"
        )
        c.ok("create database other")
        for first in range(1, 10000, 100):
            c.ok(f"insert into documents select i, repeat('x', 1000000) from generate_series({first}, {first + 99}) i")
        cluster.connect(db="other").ok("select pg_create_logical_replication_slot('of_another_database', 'pgoutput')")
        if has_slot:
            c.ok("select pg_create_logical_replication_slot('books', 'pgoutput')")
        before = peak_mib(cluster)
        same("the error of the DELETE", c.query("delete from documents")[-1].state, None)
        c.query("select pg_current_wal_lsn()")  # It waits for the capture.
        same(
            "the lost slots",
            c.ok("select slot_name, invalidation_reason from pg_replication_slots where wal_status = 'lost'"),
            [],
        )
        expect(peak_mib(cluster) < before + 1024, f"a node's peak went from {before} to {peak_mib(cluster)} MiB")


def purge():
    run(True)


def control():
    run(False)


main(purge, control)
