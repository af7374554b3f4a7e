"""A value is checked when it is put in a view's column of a domain, in a variable with that column's %TYPE, or in a
procedure's output of a domain."""

from harness import Cluster, expect, main

SCHEMA = """create domain amount as numeric(12, 2) not null check (value > 0);
    create table accounts (id int primary key, balance numeric); insert into accounts values (1, 100);
    create table orders (account int, amount amount); insert into orders values (1, 5);
    create view withdrawals as select account, amount from orders;
    create function withdraw() returns trigger language plpgsql as
        $$begin update accounts set balance = balance - new.amount where id = new.account; return new; end$$;
    create trigger withdraw instead of insert or update on withdrawals for each row execute function withdraw();
    create procedure less_fee(inout x amount) language sql as 'select x - 10' """


def refused(sql):
    with Cluster(nodes=1) as cluster:
        client = cluster.connect()
        client.ok(SCHEMA)
        result = client.query(sql)[-1]
        expect(
            result.state in ("23514", "23502", "0A000"),
            f"{sql}: {result}, and the balance of 100 is now {client.one('select balance from accounts')}",
        )


def insert():
    refused("insert into withdrawals values (1, -500)")


def omitted():
    refused("insert into withdrawals (account) values (1)")


def update():
    refused("update withdrawals set amount = -500")


def variable():
    refused("do $$declare x withdrawals.amount%type := -500; begin update accounts set balance = balance - x; end$$")


def procedure():
    refused("call less_fee(3)")


def control():
    refused("do $$declare x orders.amount%type := -500; begin update accounts set balance = balance - x; end$$")


main(insert, omitted, update, variable, procedure, control)
