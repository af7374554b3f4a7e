"""A pipelined transfer that does not read its hot row should keep sharing it. These have a twentieth of the rate.

Cause: the clock must be read under the row's lock (txn/src/transaction/gate.rs), and an UPDATE with FROM is no
increment (query/src/plan/shortcut.rs). See journal/neighbours.md.
"""

from _merchant_bank import DEBIT, RECORD, keeps_up, usual
from _throng import own_network
from harness import main

JOINED = """update accounts set balance = balance + v.amount from (values (1, 1), (0, 1)) v (id, amount)
    where accounts.id = v.id"""


def clock():
    keeps_up("the clock", lambda client: [*usual(client), ("select clock_timestamp()",)])


def join():
    keeps_up("a join", lambda client: [(DEBIT, 2 + client), (JOINED,), (RECORD, 1)])


def control():
    keeps_up("now()", lambda client: [*usual(client), ("select now()",)])


own_network()
main(clock, join, control)
