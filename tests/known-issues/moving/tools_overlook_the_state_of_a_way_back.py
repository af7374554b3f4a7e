"""`status` does not say that a way back has stopped.

Should: `status` names the way back.
"""

from _moving import SMALL, cut_over, eventually, old, tool
from _postgres import mentions, postgres
from harness import PASSWORD, Cluster, expect, main

SCHEMA = f"""create user app password '{PASSWORD}'; create table payments (id int primary key);
    alter table payments owner to app"""


def status_after_a_stop():
    with postgres() as source, Cluster(**SMALL) as cluster:
        source.ok(SCHEMA)
        assert cut_over(cluster, "--way-back")[0]
        follower = old()
        follower.ok("alter table payments add check (id < 0)")
        cluster.connect(user="app").ok("insert into payments values (1)")
        assert eventually(lambda: follower.ok("select from pg_stat_subscription_stats where apply_error_count > 1"))
        expect(
            mentions(tool(cluster, "status")[1], "way back", "way_back", "slot"), "status does not name the way back"
        )


main(status_after_a_stop)
