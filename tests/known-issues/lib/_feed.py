"""What a slot with test_decoding shows of one transaction. With PEER, that server must have wal_level = logical."""

import os
import time

from harness import Cluster


def changes_of(schema, transaction):
    with Cluster(nodes=2, flags=["--threads", 1]) as cluster:
        bank, slot = cluster.connect(), "watch_" + os.urandom(4).hex()
        bank.ok(schema + "; create table done (id int primary key)")
        bank.ok(f"select pg_create_logical_replication_slot('{slot}', 'test_decoding')")
        try:
            bank.ok(f"begin; {transaction}; commit")
            bank.ok("insert into done values (1)")
            lines, deadline = [], time.time() + 30
            while not any("public.done" in line for line in lines):
                assert time.time() < deadline, "the feed does not get to the last commit"
                lines += [
                    row[0] for row in bank.ok(f"select data from pg_logical_slot_get_changes('{slot}', null, null)")
                ]
            return [
                line.removeprefix("table public.")
                for line in lines
                if line.startswith("table") and "public.done" not in line
            ]
        finally:
            bank.query(f"select pg_drop_replication_slot('{slot}')")
