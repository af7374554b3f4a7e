"""The functions of an aggregate made by CREATE AGGREGATE compare text by its argument's collation."""

from _answers import ask
from harness import main

SCHEMA = """create table payees (name text collate "de-x-icu"); insert into payees values ('Zeiss'), ('Ärzte');
    create function earlier(text, text) returns text language sql strict as 'select least($1, $2)';
    create aggregate earliest(text) (sfunc = earlier, stype = text)"""


def aggregate():
    ask(SCHEMA, ("select earliest(name) from payees", [("Ärzte",)]), may_refuse=True)


def control():
    ask(SCHEMA, ("select earlier(min(name), max(name)) from payees", [("Ärzte",)]))


main(aggregate, control)
