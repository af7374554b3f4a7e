"""Two calls of a volatile function are both made, though they are spelled alike."""

from _answers import ask
from harness import main

SCHEMA = """create table cards (id serial);
    create function issue() returns setof int language sql as 'insert into cards default values returning id' """


def sets():
    ask(SCHEMA, ("select issue() as own, issue() as spare", [(1, 2)]), may_refuse=True)


def control():
    ask(SCHEMA.replace("setof ", ""), ("select issue() as own, issue() as spare", [(1, 2)]))


main(sets, control)
