"""Asks a few questions of one small cluster, and compares each answer with the right one."""

from harness import Cluster, expect, same


def ask(schema, *questions, nodes=1, threads=1):
    """Each question is a statement and its rows, in any order. A statement with None is only run."""
    with Cluster(nodes=nodes, flags=["--threads", threads], cache_mib=128) as cluster:
        client = cluster.connect(timeout=100)
        client.ok(schema)
        for sql, wanted in questions:
            if wanted is None:
                client.ok(sql)
                continue
            result = client.query(sql)[-1]
            if result.state:
                expect(False, f"{sql}: {result!r}")
                continue
            rows = [tuple(None if it is None else str(it) for it in row) for row in wanted]
            same(sql, sorted(result.rows, key=repr), sorted(rows, key=repr))
