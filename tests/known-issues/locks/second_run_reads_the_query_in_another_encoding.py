"""A query string that changes `client_encoding` is read a second time, in the new encoding, if a later statement of
it has to run again.

- `stores_garbled_text`: a session in UTF8 sends `SET client_encoding = 'LATIN1'; INSERT ... 'Müller'; UPDATE ...`.
  The UPDATE is an increment
  that finds no row. All succeeds, and the table has 'MÃ¼ller'. If the UPDATE finds its row, the table has 'Müller'.
- `stores_other_letters`: from WIN1252 to LATIN9, '€' is stored as a control character.
- `fails_for_valid_text`: from LATIN1 to UTF8 the string fails in its middle with 22021.

Promise: Q7, Q1, and that a second run does not show (crates/sql/session/README.md).

Cause (read): `Connection::run_script` (crates/sql/pgwire/src/connection.rs) offers a rerun point between two
statements of a string, whose input is the whole
message. On a rerun `handle` converts that message again with `in_utf8`, by the encoding at the rerun point and not
the one in which it arrived.

Should: as in PostgreSQL, the whole string is read once, in the encoding that held when it arrived.
"""

from _extended import answers
from harness import Cluster, main, same
from pgwire import msg

CODECS = {"UTF8": "utf8", "LATIN1": "latin1", "WIN1252": "cp1252"}


def check(before, after, name, account):
    with Cluster(nodes=1, flags=["--threads", 1]) as cluster:
        reader, client = cluster.connect(), cluster.connect()
        reader.ok(
            "create table accounts (id int primary key, balance int); insert into accounts values (1, 0); "
            "create table payees (id int primary key, name text)"
        )
        client.ok(f"set client_encoding = '{before}'")
        text = (
            f"set client_encoding = '{after}'; insert into payees values (1, '{name}'); update accounts "
            f"set balance = balance + 1 where id = {account}"
        )
        answer = answers(client, msg(b"Q", text.encode(CODECS[before]) + b"\0"), messages=True)
        same("errors", [it for it in answer if it.startswith("ERROR")], [])
        same("the name", reader.ok("select name from payees"), [(name,)])


def stores_garbled_text():
    check("UTF8", "LATIN1", "Müller", 99)


def stores_other_letters():
    check("WIN1252", "LATIN9", "5 €", 99)


def fails_for_valid_text():
    check("LATIN1", "UTF8", "Müller", 99)


def control():
    check("UTF8", "LATIN1", "Müller", 1)


main(stores_garbled_text, stores_other_letters, fails_for_valid_text, control)
