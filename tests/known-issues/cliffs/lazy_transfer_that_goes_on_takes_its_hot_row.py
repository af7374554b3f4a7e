"""Under `increments = lazy`, a transfer that does not read its hot row should keep sharing it. These have a twentieth
of the rate.

Cause: a read of any row, the clock and a savepoint take the turns for the transaction alone (txn/src/transaction/
turns.rs). Two draws from one sequence in two statements leave no room for another transaction's id between them
(coordinator/draws_in_rank.rs). See journal/turns-in-rank.md.
"""

from _merchant_bank import RECORD, keeps_up, usual
from _throng import own_network
from harness import main


def going_on_to(what, *more):
    keeps_up(what, lambda client: usual(client) + list(more), is_lazy=True)


def read_of_a_cold_row():
    going_on_to("a read", ("select amount from transfers where id = 1",))


def second_id_of_the_sequence():
    going_on_to("a second id", ("select nextval('transfers_id_seq')",))


def savepoint():
    keeps_up("a savepoint", lambda client: [*usual(client)[:2], ("savepoint s",), (RECORD, 1)], is_lazy=True)


def control():
    going_on_to("now()", ("select now()",))


own_network()
main(read_of_a_cold_row, second_id_of_the_sequence, savepoint, control)
