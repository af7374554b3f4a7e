"""A pipelined transfer that begins with `SELECT set_config(..., true)` must be about as quick as one that begins with
SET LOCAL. It is some 60 times slower.

That is how programs name their user for an audit trigger or a policy, since SET takes no parameter. With no delay
between the servers it is still 14 times slower.

Promises: hot rows don't make throughput collapse (the brief). docs/connections.md lists what makes a pipeline give
up its overlap. A SELECT does so only *after* the increments, "so put reads first", and this one is first.

Cause (read). `source_of` (session/src/functions.rs) does not list `set_config`, so `call_built_in` makes the
attempt final and observes `Source::Anything`. Nothing is assumed for the rest of the transaction: it joins no chain
and has no rank, and holds the hot row for itself through its draw and its commit.
"""

from _merchant_bank import keeps_up, usual
from _throng import own_network
from harness import main


def after(*first):
    return lambda client: [first, *usual(client)]


def set_config_first():
    keeps_up("set_config", after("select set_config('app.teller', $1, true)", 7))


def control():
    keeps_up("SET LOCAL", after("set local app.teller = 7"))


own_network()
main(set_config_first, control)
