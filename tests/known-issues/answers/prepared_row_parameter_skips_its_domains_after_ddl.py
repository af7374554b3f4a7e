"""A parameter that is a table's row has its fields checked by their domains, however often its statement has been
bound again."""

from _extended import SYNC, again, answers, parse
from harness import Cluster, expect, main

SCHEMA = """create domain amount as numeric(12, 2) check (value > 0);
    create table accounts (id int primary key, balance numeric); insert into accounts values (1, 100);
    create table orders (account int, amount amount);
    create function withdraw(wanted orders) returns void language plpgsql as
        $$begin update accounts set balance = balance - wanted.amount where id = wanted.account; end$$"""


def check(meanwhile):
    with Cluster(nodes=1) as cluster:
        client, other = cluster.connect(), cluster.connect()
        client.ok(SCHEMA)
        assert answers(client, parse("withdraw", "select withdraw($1)") + SYNC) == ["ready I"]
        other.ok(meanwhile)
        said = answers(client, again("withdraw", ["(1,-500)"]) + SYNC)
        expect(
            said[0] in ("ERROR 23514", "ERROR 0A000"),
            f"withdrawing -500 gave {said}, and the balance of 100 is now {client.one('select balance from accounts')}",
        )


def new_index():
    check("create index on orders (account)")


def grant():
    check("grant select on orders to public")


def control():
    check("select 1")


main(new_index, grant, control)
