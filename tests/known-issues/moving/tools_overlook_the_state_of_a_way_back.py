"""`status` does not say that a way back has stopped, and `go-back --accept-loss` does not check that tidepool is down.

Should: `status` names the way back, and at most one side takes writes.
"""

from _moving import OLD, SMALL, cut_over, eventually, go_back, old, tool
from _postgres import SOURCE, mentions, postgres
from harness import PASSWORD, Cluster, expect, main
from pgwire import Conn, Lost, SqlError

SCHEMA = f"""create user app password '{PASSWORD}'; create table payments (id int primary key);
    alter table payments owner to app"""


def can_pay(endpoint, database, payment):
    try:
        Conn(endpoint, "app", PASSWORD, database).ok(f"insert into payments values ({payment})")
    except (Lost, SqlError):
        return False
    return True


def returns(how):
    with postgres() as source, Cluster(**SMALL) as cluster:
        source.ok(SCHEMA)
        assert cut_over(cluster, "--way-back")[0]
        assert can_pay(cluster.endpoint(), "tidepool", 1)
        how(cluster)
        are_open = can_pay(SOURCE, "bank", 2), can_pay(cluster.endpoint(), "tidepool", 3)
        expect(not all(are_open), "both sides take payments")


def accept_loss_beside_a_live_cluster():
    returns(lambda cluster: tool(cluster, "go-back", OLD, "--accept-loss"))


def status_after_a_stop():
    with postgres() as source, Cluster(**SMALL) as cluster:
        source.ok(SCHEMA)
        assert cut_over(cluster, "--way-back")[0]
        follower = old()
        follower.ok("alter table payments add check (id < 0)")
        assert can_pay(cluster.endpoint(), "tidepool", 1)
        assert eventually(lambda: follower.ok("select from pg_stat_subscription_stats where apply_error_count > 1"))
        expect(
            mentions(tool(cluster, "status")[1], "way back", "way_back", "slot"), "status does not name the way back"
        )


def control():
    returns(go_back)


main(accept_loss_beside_a_live_cluster, status_after_a_stop, control)
