"""Beside holders of FOR UPDATE that write nothing, plain transfers now and then fail a REPEATABLE READ insert of a
child with 40001, or show in half to FOR KEY SHARE.

No row is ever written under FOR UPDATE, so PostgreSQL fails no insert and shows only the snapshot's sums. It is a
race, of about 1 in 1,000 to 5,000 statements.

Promise: T3.

Cause (likely): `View::wait_to_share_key` (txn/src/transaction/identity.rs) takes any version after `begin_wait` for
the holder's. The holder may have
ended, and a plain update committed, before the waiting request arrives.

Should: every insert succeeds, and every sum is 500.
"""

import random
import time
from concurrent.futures import ThreadPoolExecutor

from harness import Cluster, main, same


def insert(client, x, y):
    client.ok("begin isolation level repeatable read; select 1")
    state = (
        client.query(f"insert into posting values ({x})")[-1].state
        or client.query(f"insert into posting values ({y})")[-1].state
    )
    client.ok("commit")
    return state


def add_up(client, *_):
    answer = client.query("select balance from account order by id for key share")[-1]
    return answer.state != "40001" and sum(int(row[0]) for row in answer.rows) != 500 and answer


def play(attempt, lock="update", seconds=20):
    with Cluster(nodes=2) as cluster:
        cluster.connect().ok("""create table account (id int primary key, balance int); insert into account \
select generate_series(1, 5), 100;
                                create table posting (account int references account)""")
        end, wrong = time.time() + seconds, []

        def work(number):
            client = cluster.connect(number % 2)
            while time.time() < end and not wrong:
                x, y = sorted(random.sample(range(1, 6), 2))
                if number < 3:
                    for sql in (
                        "begin",
                        f"select from account where id = {x} for {lock}",
                        "commit",
                        "begin",
                        f"update account set balance = balance - 1 where id = {x}",
                        f"update account set balance = balance + 1 where id = {y}",
                        "commit",
                    ):
                        client.ok(sql)
                elif outcome := attempt(client, x, y):
                    wrong.append(outcome)

        with ThreadPoolExecutor(6) as pool:
            list(pool.map(work, range(6)))
        same("wrong outcomes", wrong, [])


def foreign_key():
    play(insert)


def key_share():
    play(add_up)


def control():
    for attempt in insert, add_up:
        play(attempt, "no key update", 5)


main(foreign_key, key_share, control)
