"""`go-back --accept-loss` forces row security again, though a migration had lifted that on both sides.

Cause: the way back lifts it too, so without tidepool nothing shows the migration. It is not enough to
watch PostgreSQL's DDL: in `forced_again` it gets the same statements, and FORCE must come back.

Should: the table's owner still sees its row.
"""

from _moving import OLD, SMALL, cut_over, go_back, old, tool
from _postgres import needs_postgresql, postgres
from harness import Cluster, main, same


def run(is_lost, is_forced_again=False):
    with postgres() as source, Cluster(**SMALL) as cluster:
        source.ok("""create user app; create table accounts (id int primary key); insert into accounts values (1);
            alter table accounts owner to app, enable row level security, force row level security""")
        assert cut_over(cluster, "--way-back")[0]
        for side in old(), cluster.connect():
            side.ok("alter table accounts no force row level security")
        if is_forced_again:
            cluster.connect().ok("alter table accounts force row level security")
        if is_lost:
            cluster.kill("node0")
            assert tool(cluster, "go-back", OLD, "--accept-loss")[0]
        else:
            assert go_back(cluster)[0]
        same("the owner's rows", old().ok("set role app; table accounts"), [] if is_forced_again else [("1",)])


def without_tidepool():
    run(is_lost=True)


def forced_again():
    run(is_lost=True, is_forced_again=True)


def control():
    run(is_lost=False)


needs_postgresql(16)
main(without_tidepool, forced_again, control)
