"""A parameter whose first use is a domain's has that domain as its type, so every use sees the same rounded value.
Or else it gets 0A000.

node-postgres, pgx and psycopg (for strings) leave a parameter's type to the server.
"""

from _extended import SYNC, answers, run
from harness import Cluster, main, same

SCHEMA = """create domain eur as numeric(12, 2);
    create table accounts (id int primary key, balance eur); insert into accounts values (1, 100), (2, 100);
    create table postings (account int, amount eur)"""
CHARGE = "with posted as (insert into postings values (1, $1)) update accounts set balance = balance - $1 where id = 1"
BOOKS = "select (select sum(balance) from accounts) + (select coalesce(sum(amount), 0) from postings)"


def books_after(sql, amount):
    with Cluster(nodes=1) as cluster:
        client = cluster.connect()
        client.ok(SCHEMA)
        said = answers(client, run(sql, [amount]) + SYNC)
        if said[0] == "ERROR 0A000":
            return
        assert said[0].startswith("UPDATE"), said
        same(f"the money in the books after {amount} has moved", client.one(BOOKS), "200.00")


def column():
    books_after(CHARGE, "0.125")


def cast():
    books_after("update accounts set balance = case id when 1 then balance + $1::eur else balance - $1 end", "0.125")


def control():
    books_after(CHARGE, "0.13")


main(column, cast, control)
