"""Asks a few questions of one small cluster, and compares each answer with the right one, in any order."""

from harness import Cluster, same
from pgwire import SqlError


def ask(schema, *questions, may_refuse=False):
    """Each question is a statement and its rows. With `may_refuse`, 0A000 is right too."""
    with Cluster(nodes=1, flags=["--threads", 1]) as cluster:
        client = cluster.connect()
        client.ok(schema)
        for sql, wanted in questions:
            result = client.query(sql)[-1]
            if result.state == "0A000" and may_refuse:
                continue
            if result.state:
                raise SqlError(result)
            rows = [tuple(None if it is None else str(it) for it in row) for row in wanted]
            same(sql, sorted(result.rows, key=repr), sorted(rows, key=repr))
