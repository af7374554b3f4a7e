"""The default of a polymorphic parameter has a say in the call's types, just as if it had been written in the
call."""

from _answers import ask
from harness import main

SCHEMA = (
    "create function interest(cents anycompatible, rate anycompatible default 0.035) returns "
    "anycompatible language sql as 'select cents * rate'"
)


def omitted():
    ask(SCHEMA, ("select interest(100000::bigint)", [("3500.000",)]), may_refuse=True)


def control():
    ask(SCHEMA, ("select interest(100000::bigint, 0.035)", [("3500.000",)]))


main(omitted, control)
