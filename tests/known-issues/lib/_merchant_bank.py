"""A small bank whose transfers all credit one merchant, with a slow network between its servers."""

import contextlib
import time

from _throng import SYNC, SlowNetwork, Throng, call, each_second, parse
from harness import PEER, Cluster, expect, same

SCHEMA = """create table accounts (id int primary key, balance bigint not null, touched timestamptz);
    insert into accounts select generate_series(1, 5000), 0;
    create table transfers (id bigserial primary key, amount int)"""


@contextlib.contextmanager
def bank(work, is_lazy, more_schema="", nodes=3, trip_ms=10, is_warm=True):
    "A warm one has had one client on each node for a second. The books are checked at the end."
    with contextlib.nullcontext() if PEER else SlowNetwork() as net, Cluster(nodes, ["--threads", 1]) as cluster:
        cluster.connect().ok(f"{SCHEMA}; {more_schema}")
        if is_lazy:
            cluster.connect().ok(f"alter database {cluster.database} set tidepool.increments = lazy")
        if is_warm:
            with Throng(cluster, nodes, work) as first:
                first.go(), time.sleep(1), first.stop()
        if net:
            net.round_trip(trip_ms)
        yield cluster
        if net:
            net.round_trip(0)
        books = (
            "select sum(balance), sum(balance) filter (where id = 1) - (select count(*) from transfers) from accounts"
        )
        same("the books", cluster.connect().ok(books), [("0", "0")])


def unnamed(sql, *args):
    return parse("", sql) + call("", *args)


def send(statements, is_lazy):
    "As one pipeline, or under `lazy` a statement at a time."
    messages = [unnamed(*it) for it in [("begin",), *statements, ("commit",)]]
    return [it + SYNC for it in messages] if is_lazy else [b"".join(messages) + SYNC]


DEBIT, CREDIT = (f"update accounts set balance = balance {sign} 1 where id = $1" for sign in "-+")


RECORD = "insert into transfers (amount) values ($1)"


def usual(client):
    return [(DEBIT, 2 + client), (CREDIT, 1), (RECORD, 1)]


def rate_of(statements, is_lazy=False, more_schema=""):
    "Transfers a second. `statements(client)` gives each as its text and arguments."

    def work(client):
        return send(statements(client), is_lazy)

    with bank(work, is_lazy, more_schema) as cluster, Throng(cluster, 90, work) as clients:
        clients.go()
        rates = each_second(clients, 6)
    print(f"  {rates}")
    return sum(rates[-4:]) / 4


def keeps_up(what, statements=usual, is_lazy=False, more_schema=""):
    twin, got = rate_of(usual, is_lazy), rate_of(statements, is_lazy, more_schema)
    expect(3 * got > twin, f"{got:.0f} transfers a second with {what}, and {twin:.0f} without")
