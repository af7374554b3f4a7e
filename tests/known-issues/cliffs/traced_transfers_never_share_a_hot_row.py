"""A tracer's comment on each statement must not change the rate at a hot row. In the extended protocol it takes it to
a tenth or a twentieth.

Tracers such as sqlcommenter put the request's id into a comment, so no two transfers have the same text. The same
comment with a fixed id costs nothing (`control`), and nor does a changing one in a simple query.

Promises: hot rows don't make throughput collapse (the brief); pipelined transfers keep sharing their busy rows when
they draw a serial id (CHANGELOG.md), and so do lazy ones (docs/increments.md). docs/connections.md lists what gives
that up, and has no word of this.

Cause (read). Whether a draw may share its rows is learnt in `Parsed::drawing_habit` (session/src/statement.rs),
which belongs to the exact text of the transaction's first statement, and begins untrusted. Only simple queries lose
their comments and literals first (session/src/literals.rs). So each such transfer is the first of its kind, and
takes the hot row for itself.
"""

import random

from _merchant_bank import keeps_up, usual
from _throng import own_network
from harness import main


def traced(bits):
    def statements(client):
        comment = f" /*traceparent='00-{random.getrandbits(bits):032x}-01'*/"
        return [(sql + comment, *args) for sql, *args in usual(client)]

    return statements


def pipelined():
    keeps_up("a comment", traced(128))


def lazy():
    keeps_up("a comment", traced(128), is_lazy=True)


def control():
    keeps_up("a fixed comment", traced(0))


own_network()
main(pipelined, lazy, control)
