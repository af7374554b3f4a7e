"""A transaction can't send more than 32 MiB of notifications, counting 128 bytes more for each. So a batch on a table
whose trigger notifies each row fails with 54000, every time.

The usual trigger, `pg_notify('changes', row_to_json(new)::text)`, allows about 35,000 rows of 800 bytes; one that
sends only the id allows 250,000. It fails though no one listens. PostgreSQL's queue holds 8 GB, and it runs both.
No page of the manual has this limit: compatibility.md says that a transaction's writes may have any size.

Cause (read): `MAX_PENDING_BYTES` in `Notifications::request`, crates/sql/session/src/notify/pending.rs. Pending
notifications never spill.

Should: the UPDATE commits, or the manual lists the limit.
"""

from harness import Cluster, expect, main


def batch(rows, width, payload):
    with Cluster(nodes=1, flags=["--threads", 1]) as cluster:
        c = cluster.connect(timeout=120)
        c.ok(f"""create table accounts (id int primary key, rate int, notes text);
            insert into accounts select g, 0, repeat('x', {width}) from generate_series(1, {rows}) g;
                 create function tell() returns trigger language plpgsql as $$ begin perform pg_notify('changes',
                     {payload}::text); return null; end $$;
                 create trigger tell after update on accounts for each row execute function tell()""")
        c.ok("set work_mem = '1GB'")  # For the queue of AFTER triggers, whose limit is in the manual.
        result = c.query("update accounts set rate = 1")[-1]
        assert result.state in (None, "54000"), result
        expect(not result.state, f"an UPDATE of {rows} rows: {result}")


def whole_rows():
    batch(40000, 800, "row_to_json(new)")


def only_ids():
    batch(260000, 0, "new.id")


def control():
    batch(30000, 800, "row_to_json(new)")


main(whole_rows, only_ids, control)
