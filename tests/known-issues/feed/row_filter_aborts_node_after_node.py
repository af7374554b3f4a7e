"""A publication's row filter aborts each node that a consumer reads its slot from: "thread 'blocking-1' has
overflowed its stack".

CREATE PUBLICATION accepts the filter, and a query with the same condition answers. The filter is stored in the
stream with the changes,
so the crash comes again after every restart, and after the filter has been altered. A consumer that is given
several hosts, as
docs/change-feed.md advises, takes all nodes down in turn. The owner of a published table can plant it; only the
consumer needs REPLICATION.

Breaks docs/connections.md: too deep an expression gets 54001, and a bug in SQL ends only its session.

Cause (the thread is proved, the rest read): `Binder::compare_rows` (sql/query/src/bind/operator.rs) makes two
levels of `Expr` for each column, and the
limit on nesting counts none of them. So 30 comparisons of 100 columns are 6,000 levels, and 12 KB of text. The
shards' threads have room for
that. But `Reader::next` (sql/feed/src/reader.rs) binds, evaluates and drops the filter (`Shown::new`,
`Shown::admits`) on a thread of
`blocking::unblock`, which has 2 MiB.

Should: refuse the filter, or send the changes, or fail only the consumer.
"""

import time

from harness import Cluster, main, same
from pgwire import Lost

PEEK = (
    "select count(*) from pg_logical_slot_peek_binary_changes('s', null, null, "
    "'proto_version', '1', 'publication_names', 'p')"
)


def nested(count, operator):
    text = "(v > 0)"
    for _ in range(count):
        text = f"(({'v,' * 99}{text}) {operator} ({'w,' * 99}true))"
    return text


def survives(condition, later="select"):
    with Cluster(nodes=3) as cluster:
        client = cluster.connect()
        client.ok("create table t(id int primary key, v int, w int); alter table t replica identity full")
        made = client.query(f"create publication p for table t where ({condition})")[-1]
        if made.state in ("54001", "54000", "0A000"):
            return
        client.ok("select pg_create_logical_replication_slot('s', 'pgoutput')")
        client.ok("insert into t values (1, 1, 1)")
        same("a query with that condition", client.one(f"select count(*) from t where {condition}"), "1")
        client.ok(later)
        for node in range(3):
            for _ in range(20):
                try:
                    outcome = cluster.connect(node).query(PEEK)[-1]
                except Lost:
                    break
                if outcome.state not in ("55006", "57P03", "40001"):
                    break
                time.sleep(0.5)
            time.sleep(1)
        same("dead processes", cluster.dead(), [])


def ordered_rows():
    survives(nested(30, "<="))


def equal_rows():
    survives(nested(100, "="))


def filter_was_taken_back():
    survives(nested(30, "<="), later="alter publication p set table t")


def control():
    survives(nested(2, "<="))


main(ordered_rows, equal_rows, filter_was_taken_back, control)
