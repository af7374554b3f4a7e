"""A cutover with --way-back succeeds with no warning, and the way back is dead from the first ordinary write to
some table.

PostgreSQL's apply worker fails at that commit again and again, so no later commit of any table arrives. Only
PostgreSQL's log says so.
`go-back` fails after two minutes. If tidepool is gone, `go-back --accept-loss` opens a database that lacks
everything since.

- owner_without_the_right: from 16 on, the worker writes as each table's owner. It fails if that role has given up
  UPDATE. (FORCE ROW LEVEL SECURITY does the same.)
- json_without_a_key: the import tells the operator to set REPLICA IDENTITY FULL on a table without a key. The
  worker can't compare `json` or `point`.
- truncate_of_a_partitioned_table: the stream names the partitions, and their parent's foreign key refuses that. The
  import handles this for the other direction.

Promise: docs/change-feed.md, "The way back": "The old PostgreSQL then subscribes to tidepool", and docs/moving.md:
"To be able to return within seconds".

Cause (read; PostgreSQL's log proves each): `subscribe` in crates/app/tools/import/src/way_back.rs does not set
run_as_owner, and nothing checks
before the cutover that PostgreSQL can apply changes to these tables.

Should: PostgreSQL gets the commits, or the cutover names the table and refuses or warns.
"""

from _postgres import mentions, needs_postgresql, postgres
from _source import SMALL, cut_over, last_error, old, within
from harness import Cluster, expect, main


def check(schema, work, about, least=15):
    needs_postgresql(least)
    with postgres() as source, Cluster(**SMALL) as cluster:
        source.ok("create role app; create table beat (id int primary key);" + schema)
        code, said = cut_over(cluster, "--way-back")
        if mentions(said, *about) and mentions(said, "way back", "way-back", "go-back") and (code or "arning" in said):
            return
        assert code == 0
        c, pg = cluster.connect(), old()
        c.ok(work)
        c.ok("insert into beat values (1)")
        expect(
            within(15, lambda: pg.one("select count(*) from beat") == "1"),
            f"a later commit never reaches PostgreSQL: {last_error(pg)}",
        )


TENANTS = """create table invoices (id int primary key, tenant text); alter table invoices owner to app;
    create policy own on invoices using (tenant = current_user); alter table invoices enable row level security;"""


def owner_without_the_right():
    check(
        """create role clerk; create table lines (id int primary key, state text); insert into lines values (1, 'open');
        alter table lines owner to app; revoke all on lines from app; grant select, insert on lines to app; \
grant select, update on lines to clerk""",
        "set role clerk; update lines set state = 'paid'; reset role",
        ["lines"],
        16,
    )


def json_without_a_key():
    check(
        (
            "create table events (at int, body json); alter table events replica identity "
            "full; insert into events values (1, '{}')"
        ),
        "delete from events where at < 2",
        ["events"],
    )


def truncate_of_a_partitioned_table():
    check(
        """create table batches (id int primary key); create table items (id int primary key, batch int \
references batches) partition by range (id);
        create table items_1 partition of items default""",
        "truncate batches, items",
        ["items", "batches"],
    )


def control():
    check(TENANTS, "set role app; insert into invoices values (1, 'app'); reset role", ["invoices"])


main(owner_without_the_right, json_without_a_key, truncate_of_a_partitioned_table, control)
