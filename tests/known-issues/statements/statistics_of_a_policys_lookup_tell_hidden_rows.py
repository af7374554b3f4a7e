"""The statistics views must not tell of rows that a policy or a view hides, also if that looks another table up, as
most do.

A teller asks for a range of balances, and gets no row. The policy's lookup in `branches` runs once for each hidden
row in the range, and `pg_stat_user_tables.idx_scan` of `branches` counts that. Twenty questions give another
branch's exact balance. With a SECURITY DEFINER function the teller needs no right on `branches`. PostgreSQL counts
these too, so this does not run with PEER.

Cause (read): `relations_view` in crates/sql/session/src/monitoring.rs hides only `rows_read`, and only by the
counted table's own rights (`may_count_rows_read`). Scans are shown to all, and those made for a hidden row are
counted like any other.
"""

from harness import PASSWORD, Cluster, expect, main

HIDDEN = 731_942
POLICY = """alter table accounts enable row level security; grant select on accounts to teller;
    create policy own on accounts using (%s)"""


def check(guard, relation="accounts"):
    with Cluster(nodes=1, flags=["--threads", 1]) as cluster:
        cluster.connect().ok(f"""create role teller login password '{PASSWORD}';
            create table branches (id int primary key, teller text);
                insert into branches select g, case g when 0 then 'teller' end from generate_series(0, 500) g;
            create table accounts (id int primary key, branch int, balance int); create index on accounts (balance);
            insert into accounts select g, 0, -g from generate_series(1, 5000) g;
                insert into accounts values (0, 7, {HIDDEN});
            create function is_mine(b int) returns bool stable security definer language plpgsql
                as 'begin return exists (select from branches where id = b and teller = session_user); end';
            {guard}; analyze""")
        teller = cluster.connect(user="teller")

        def counted():
            return int(
                teller.one("select coalesce(sum(idx_scan), 0) from pg_stat_user_tables where relname = 'branches'")
            )

        low, high = 0, 2**20
        while low < high:
            middle, before = (low + high) // 2, counted()
            assert teller.ok(f"select id from {relation} where balance between {low} and {middle}") == []
            low, high = (low, middle) if counted() > before else (middle + 1, high)
        expect(low != HIDDEN, f"the teller has worked out that a hidden account holds {low}")


def subquery():
    check(
        "grant select on branches to teller;"
        + POLICY % "exists (select from branches b where b.id = branch and b.teller = current_user)"
    )


def function():
    check(POLICY % "is_mine(branch)")


def view():
    check(
        "create view mine with (security_barrier) as select * from accounts where is_mine(branch); "
        "grant select on mine to teller",
        "mine",
    )


def control():
    check(POLICY % "branch = 0")


main(subquery, function, view, control)
