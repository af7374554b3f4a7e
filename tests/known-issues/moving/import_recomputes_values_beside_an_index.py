"""An import changes stored generated values, with only a warning, if their function calls one that has been replaced.

It takes an index of the same table that calls a user's function.

Cause: such a table's generated columns can't be read without running that function as the importing role
(journal/bugs/import-recomputes-values-beside-a-check.md).

Should: keep the values, or stop.
"""

from _moving import SMALL, tool
from _postgres import command, postgres
from harness import Cluster, main, same


def run(key):
    with postgres() as source, Cluster(**SMALL) as cluster:
        source.ok(f"""create function rate() returns int immutable return 1;
            create function fee(int) returns int immutable return $1 * rate();
            create table payments (amount int primary key, fee int generated always as (fee(amount)) stored);
            create function day(int) returns int immutable return $1; create index on payments ({key});
            insert into payments values (10)""")
        source.ok("create or replace function rate() returns int immutable return 2")
        if tool(cluster, *command(cluster))[0]:
            same("the payments", cluster.connect().ok("table payments"), [("10", "10")])


def beside_an_index():
    run("day(amount)")


def control():
    run("abs(amount)")


main(beside_an_index, control)
