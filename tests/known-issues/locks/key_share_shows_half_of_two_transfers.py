"""A SELECT ... FOR KEY SHARE that waits for a transfer shows its debit without its credit, if another writer then
changes the credited account.

Every transfer takes both its accounts FOR UPDATE, in order. The reader's sum is 490 of 500, with no error.

Promise: T3, B2, and docs/connections.md (40001 where it "might otherwise show a part of a commit").

Cause: `KeyShares::shows_newest` (query/src/execute/key_shares.rs) looks only at a row's newest commit. If that is
not an awaited one, it goes back to
the snapshot's version, which also hides the awaited commit's write, though `held` lists the row. `has_shown_more`
is false, so nothing fails.

Should: the sum is 500, or 40001.
"""

import collections
import random
import time
from concurrent.futures import ThreadPoolExecutor

from harness import Cluster, expect, main, same

TRANSFER = """begin; select from account where id in ({0}, {1}) order by id for update;
    update account set balance = balance - 10 where id = {0}; update account set balance = balance + 10 where id \
= {1}"""


def play(later):
    with Cluster(nodes=2) as cluster:
        payer, reader, holder = cluster.connect(0), cluster.connect(1), cluster.connect(0)
        payer.ok(
            "create table account (id int primary key, balance int, note text); insert into "
            "account select generate_series(1, 5), 100"
        )
        payer.ok(TRANSFER.format(1, 3))
        # It writes nothing, and only keeps the reader from reaching account 3 before the later writer.
        holder.ok("begin; select from account where id = 2 for update")
        reader.start("select balance from account order by id for key share")
        time.sleep(0.5)
        payer.ok("commit")
        time.sleep(0.5)
        payer.ok(later)
        holder.ok("commit")
        answer = reader.collect()[-1]
        if answer.state != "40001":
            same(f"the sum of {answer}", sum(int(row[0]) for row in answer.rows), 500)


def under_load():
    with Cluster(nodes=2) as cluster:
        cluster.connect().ok(
            "create table account (id int primary key, balance int); insert into "
            "account select generate_series(1, 5), 100"
        )
        end = time.time() + 3

        def work(number):
            client, sums = cluster.connect(number % 2), collections.Counter()
            while time.time() < end:
                if number < 3:
                    client.ok(TRANSFER.format(*random.sample(range(1, 6), 2)))
                    client.ok("commit")
                else:
                    answer = client.query("select balance from account order by id for key share")[-1]
                    sums[answer.state or sum(int(row[0]) for row in answer.rows)] += 1
            return sums

        with ThreadPoolExecutor(6) as pool:
            sums = sum(pool.map(work, range(6)), collections.Counter())
        expect(set(sums) <= {500, "40001"}, f"sums other than 500: {dict(sums)}")


def second_transfer():
    play(TRANSFER.format(3, 4) + "; commit")


def note():
    play("update account set note = 'seen' where id = 3")


def control():
    play("update account set note = 'seen' where id = 5")


main(second_transfer, note, under_load, control)
