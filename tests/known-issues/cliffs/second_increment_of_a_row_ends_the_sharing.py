"""A pipelined transfer that adds to one row twice must still overlap with the others. It has a twentieth of the rate
or less.

In `hot_row_twice` the merchant is credited, and then charged the fee. In `payer_twice` the fee is taken from the
payer, whose row no one else uses, after the transfer has been recorded. `control` makes that second increment on
another row.

Promises: writers overlap if "both only increment, and the node already has the COMMIT of each" (docs/increments.md,
which excepts a second increment only for lazy ones); hot rows don't make throughput collapse (the brief).

Cause (read). A slot has room for one premise, so `Transaction::increment` (txn/src/transaction/increments.rs)
refuses a row that it has added to, and the statement locks it. That turns all earlier increments into locks, and
rules out a rank. The chain does not help: the hot row's forecast is that of its first increment and so is wrong, or
the lock comes after what was taken for the last draw.
"""

from _merchant_bank import CREDIT, DEBIT, RECORD, keeps_up
from _throng import own_network
from harness import main

ADD = "update accounts set balance = balance + $2 where id = $1"


def hot_row_twice():
    keeps_up("two increments", lambda it: [(DEBIT, 2 + it), (ADD, 1, 2), (ADD, 1, -1), (RECORD, 1)])


def payer_twice():
    keeps_up("two increments", lambda it: [(ADD, 2 + it, -2), (CREDIT, 1), (RECORD, 1), (ADD, 2 + it, 1)])


def control():
    keeps_up("another row", lambda it: [(ADD, 2 + it, -2), (CREDIT, 1), (RECORD, 1), (ADD, 1000 + it, 1)])


own_network()
main(hot_row_twice, payer_twice, control)
