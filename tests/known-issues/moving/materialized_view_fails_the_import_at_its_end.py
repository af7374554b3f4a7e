"""An import fails at its end if a materialized view reads a role's view, whose function reads what that role may not.

Cause: under the import's `tidepool.confine_code` the function runs as its owner. PostgreSQL runs it as the owner of
the materialized view. The rehearsal misses that if the function is called for each row, since its tables are empty.

Should: the source's rows, or a refusal before anything is copied.
"""

from _moving import SMALL, tool
from _postgres import command, postgres
from harness import Cluster, expect, main, same


def run(grant):
    with postgres() as source, Cluster(**SMALL) as cluster:
        source.ok(f"""create role app; create table accounts (balance int); insert into accounts values (100);
            create function assets() returns bigint volatile language sql as 'select sum(balance) from public.accounts';
            create table days as select 1 as day; grant select on days to app;
            create view seen as select day, assets() from days;
            alter function assets owner to app; alter view seen owner to app;
            create materialized view total as table seen; {grant}""")
        has_imported, said = tool(cluster, *command(cluster))
        target = cluster.connect()
        if has_imported:
            same("the total", target.ok("table total"), source.ok("table total"))
        else:
            expect(not target.query("table accounts")[-1].rows, f"it failed after copying: {said.splitlines()[-1]}")


def withheld_table():
    run("")


def control():
    run("grant select on accounts to app")


main(withheld_table, control)
