"""Under READ COMMITTED a statement gets 40001 because its row was replaced while an EARLIER statement was waiting
for another row.

What a user sees: programs take turns by a row, and then replace or change a second row. B sends `UPDATE turn ...;
SELECT ... FROM doc WHERE id = 1 FOR UPDATE`
in one query string, and waits for A at `turn`. A deletes doc 1, inserts it anew, and commits. In PostgreSQL B's
second statement
begins only now, and finds the new row. Here it fails with 40001, which a READ COMMITTED program does not expect. It
never waited for that row.
The manual allows this only within one statement's list of keys. No fault and no race.

Promise: T3 (only the listed 40001s).

Cause (read; the control agrees): the assumed increment and the next statement's lock share one request.
`Acquisition::prepare_to_wait`
(crates/compute/node/src/transactions/acquire.rs) ties all later items to the rows that are there now, and marks
them `is_behind`. `Acquisition::ask` clears that mark
when it asks again, so the refusal is kept as a row that was waited for, and `View::expect_same_row` fails the
second run.

Should: the second statement finds the new row.
"""

from _two import has_answered, outcome
from harness import Cluster, main, same

TURN = "update turn set n = n + 1 where id = 1"


def after_a_wait(first, second, wanted):
    with Cluster(nodes=2, flags=["--threads", 1]) as cluster:
        a, b = cluster.connect(0), cluster.connect(1)
        a.ok("""create table turn (id int primary key, n int); insert into turn values (1, 0); create table \
visit (turn int references turn);
                create table doc (id int primary key, n int); insert into doc values (1, 1)""")
        a.ok("begin; select from turn for update")
        b.start(f"{first}; {second}")
        assert not has_answered(b, 0.5)
        a.ok("delete from doc; insert into doc values (1, 7); commit")
        same(second, outcome(b.collect()[-1]), wanted)


def for_update():
    after_a_wait(TURN, "select n from doc where id = 1 for update", [("7",)])


def delete():
    after_a_wait(TURN, "delete from doc where id = 1", "DELETE 1")


def after_a_foreign_key():
    after_a_wait("insert into visit values (1)", "select n from doc where id = 1 for update", [("7",)])


def control():
    after_a_wait("update turn set n = 5 where id = 1", "select n from doc where id = 1 for update", [("7",)])


main(for_update, delete, after_a_foreign_key, control)
