"""A valid COPY of over 40 MiB fails with 23503 because of a row that was in the table before. A smaller one
succeeds.

The table has one old row without a parent. Such rows come of `session_replication_role = replica` or DISABLE
TRIGGER ALL,
as restores, subscribers and migrations use them. Every row of the COPY has its parent, and PostgreSQL loads them.
The
error names a key that is nowhere in the file. It takes one session and no fault, and is no race.

Promises: Q1, L1 (loads of any size).

Cause (read): a load that has gone private copies the old rows into its new trees. `Loader::finish`
(ddl/src/bulk/loader.rs) then calls `check_parents`, which checks all rows of the table, and not only the loaded
ones.

Should: load the rows, as the smaller COPY does.
"""

from harness import Cluster, main, same


def load(orphan, rows=45000):
    with Cluster(flags=["--threads", 2]) as cluster:
        client = cluster.connect()
        client.ok("""create table accounts (id int primary key);
                     create table postings (id int primary key, account int references accounts, note text);
                     insert into accounts values (1), (2);
                     insert into postings values (0, 2, 'old')""")
        client.ok(orphan)
        data = "".join(f"{id}\t1\t{'x' * 1000}\n" for id in range(1, rows + 1)).encode()
        result = client.query("copy postings from stdin", [data])[-1]
        if same("the answer", result.tag or str(result), f"COPY {rows}"):
            same("the rows", client.one("select count(*) from postings"), str(rows + 1))


AS_REPLICA = "set session_replication_role = replica; delete from accounts where id = 2; reset session_replication_role"
DISABLED = (
    "alter table accounts disable trigger all; delete from accounts where id = 2; "
    "alter table accounts enable trigger all"
)


def after_replica_mode():
    load(AS_REPLICA)


def after_disabled_triggers():
    load(DISABLED)


def control():
    load(AS_REPLICA, rows=30000)
    load("select")


main(after_replica_mode, after_disabled_triggers, control)
