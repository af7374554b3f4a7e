"""A foreign key's check that has waited for its parent accepts another row under the same key, if the child has an
AFTER trigger.

What a user sees: A deletes account 1 and opens a new account 1 for someone else. B's payment to the old account was
waiting for A. Without a trigger B gets 23503, as in PostgreSQL.
With any AFTER INSERT trigger on `payment`, such as one for an audit, the payment commits, and belongs to the new
owner. No fault and no race.

Promise: T14 (a statement never takes another row for the one it waited for: none, 23503 or 40001).

Cause (read; the control agrees): before a trigger, `Agenda::check_due` (crates/sql/query/src/write/agenda.rs) calls
`check_early`, which swallows the 23503 since a later write might mend it.
`check_through` then checks again with a new view. By then the wait is over and forgotten, and the new row passes.

Should: 23503 or 40001.
"""

from _two import has_answered, outcome
from harness import Cluster, expect, main

AUDIT = """create function audit() returns trigger language plpgsql as 'begin return null; end';
           create trigger audit after insert or update on payment for each %s execute function audit()"""


def race(trigger, write="insert into payment values (1, 1)", key="id"):
    with Cluster(nodes=2, flags=["--threads", 1]) as cluster:
        a, b = cluster.connect(0), cluster.connect(1)
        a.ok(f"""create table account (id int primary key, iban int unique, owner text); insert into account \
values (1, 1, 'old');
                 create table payment (id int primary key, account int references account ({key})); insert into \
payment values (0, null)""")
        if trigger:
            a.ok(AUDIT % trigger)
        a.ok("begin; delete from account where id = 1; insert into account values (1, 1, 'new')")
        b.start(write)
        assert not has_answered(b, 0.5)
        a.ok("commit")
        got = outcome(b.collect()[-1])
        expect(
            got in ("23503", "40001"),
            f"{got}; payments now go to {a.ok('select distinct owner from payment join account on account = iban')}",
        )


def row_trigger():
    race("row")


def statement_trigger():
    race("statement")


def update():
    race("row", "update payment set account = 1 where id = 0")


def by_a_unique_key():
    race("row", key="iban")


def control():
    race(None)


main(row_trigger, statement_trigger, update, by_a_unique_key, control)
