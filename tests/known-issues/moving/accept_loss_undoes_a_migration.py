"""`go-back --accept-loss` forces row security again, though a migration had lifted that on both sides.

Cause: the way back lifts it too, so without tidepool nothing shows the migration.

Should: the table's owner still sees its row.
"""

from _moving import OLD, SMALL, cut_over, go_back, old, tool
from _postgres import needs_postgresql, postgres
from harness import Cluster, main, same


def run(is_lost):
    with postgres() as source, Cluster(**SMALL) as cluster:
        source.ok("""create user app; create table accounts (id int primary key); insert into accounts values (1);
            alter table accounts owner to app, enable row level security, force row level security""")
        assert cut_over(cluster, "--way-back")[0]
        for side in old(), cluster.connect():
            side.ok("alter table accounts no force row level security")
        if is_lost:
            cluster.kill("node0")
            assert tool(cluster, "go-back", OLD, "--accept-loss")[0]
        else:
            assert go_back(cluster)[0]
        same("the owner's rows", old().ok("set role app; table accounts"), [("1",)])


def without_tidepool():
    run(is_lost=True)


def control():
    run(is_lost=False)


needs_postgresql(16)
main(without_tidepool, control)
