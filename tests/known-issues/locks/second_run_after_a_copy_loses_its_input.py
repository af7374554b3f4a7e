"""A query string has COPY FROM STDIN and then other statements. If one of those has to run again, the session
panics, or a later COPY loads the wrong rows.

- `update_finds_no_row`: `COPY staging FROM STDIN; UPDATE accounts SET balance = balance + 1 WHERE id = 99` ends
  with FATAL XX000 "the position was kept",
  and the load is rolled back. The same string works if the row exists.
- `insert_meets_a_duplicate`: the same in place of 23505.
- `load_was_committed`: the same in a later transaction of the string, after the load has committed.
- `second_copy_gets_the_first_ones_rows`: a client that sends its data along with the string, without waiting, has
  the rows of the first COPY loaded into both
  tables. Both say "COPY", the rows of the second are dropped, and all commits.

Promise: Q1, Q2 (COPY, and several statements in a string), and that a second run does not show
(crates/sql/session/README.md).

Cause (read; the panic's message proves the first part): `Connection::run_script`
(crates/sql/pgwire/src/connection.rs) offers a rerun point before each statement, with
the position of the Query message. `copy_in` has meanwhile consumed later input, and has dropped the message with
`make_room(self.input.position())`. So `Input::rewind` panics.
If nothing was dropped, the rewind also brings back the first COPY's data, which the next COPY then reads.

Should: the string gives the tags, errors and rows that PostgreSQL gives.
"""

from _extended import answers, query
from harness import Cluster, main, same
from pgwire import Lost, msg

SETUP = """create table accounts (id int primary key, balance int); insert into accounts values (1, 0);
           create table staging (id int primary key, note text); create table other (id int primary key, note text)"""
ROWS = b"1\ta\n2\tb\n"
INCREMENT = "update accounts set balance = balance + 1 where id = "


def check(rest, tags, count):
    with Cluster(nodes=1, flags=["--threads", 1]) as cluster:
        reader, client = cluster.connect(), cluster.connect()
        reader.ok(SETUP)
        try:
            got = [it.state or it.tag for it in client.query("copy staging from stdin; " + rest, [ROWS])]
        except Lost as error:
            got = str(error)
        same("the answers", got, ["COPY 2", *tags])
        same("rows loaded", reader.one("select count(*) from staging"), count)


def two_copies(account):
    with Cluster(nodes=1, flags=["--threads", 1]) as cluster:
        client = cluster.connect()
        client.ok(SETUP)

        def data(rows):
            return msg(b"d", rows) + msg(b"c")

        print(
            answers(
                client,
                query(f"copy staging from stdin; {INCREMENT}{account}; copy other from stdin")
                + data(ROWS)
                + data(b"7\tz\n"),
            )
        )
        same("the second table", client.ok("select * from other order by id"), [("7", "z")])


def update_finds_no_row():
    check(INCREMENT + "99", ["UPDATE 0"], "2")


def insert_meets_a_duplicate():
    check("insert into accounts values (1, 0)", ["23505"], "0")


def load_was_committed():
    check(f"commit; {INCREMENT}99", ["COMMIT", "UPDATE 0"], "2")


def second_copy_gets_the_first_ones_rows():
    two_copies(99)


def control():
    check(INCREMENT + "1", ["UPDATE 1"], "2"), two_copies(1)


main(update_finds_no_row, insert_meets_a_duplicate, load_was_committed, second_copy_gets_the_first_ones_rows, control)
