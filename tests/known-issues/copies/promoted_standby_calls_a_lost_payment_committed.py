"""After a promotion or a restore, `pg_xact_status` says `committed` of a payment that the cluster does not have.

A client takes its transaction's id, and the first site is lost before that transaction has reached the archive. The
client does as the manual says, and
asks. The standby says `in progress`: ask again. It is promoted, and gives the same ids to new transactions. The
answer is now `committed`, so the client
does not send its payment again. The same happens to an id whose transaction was rolled back. PostgreSQL reuses ids
after a failover too, but here
the manual calls the answer final, sends the client to "any node", and names the standby.

Promise: T12, docs/guarantees.md, "When the answer to a commit is lost".

Cause (read): the ids' sequence goes on from its last archived position (`take_over` in
crates/app/tools/backup/src/standby.rs, and restore.rs).
It is stored some way ahead, so the first lost ids are skipped, and get `aborted`. Those beyond are drawn again.
Incarnations are skipped, and ids are not.

Should: `aborted`, NULL or an error for a transaction that the cluster does not have, and never `committed`.
"""

from _prepared_sites import ask, catch_up, standby_of, stop
from harness import Cluster, expect, main

COUNT = 5000


def pay(client, first, count):
    """Each payment is a transaction of its own. Returns their ids."""
    ids = []
    for start in range(first, first + count, 500):
        answers = client.query(
            "".join(
                f"begin; insert into payments values ({it}) returning pg_current_xact_id(); commit;"
                for it in range(start, start + 500)
            )
        )
        ids += [answer.rows[0][0] for answer in answers if answer.rows]
    assert len(ids) == count
    return ids


def judge(second, ids):
    client = second.connect()
    pay(client, 1000000, COUNT)
    kept = {int(it) for (it,) in client.ok("select id from payments where id < 1000000")}
    asked = [(payment, ids[payment]) for payment in range(0, len(ids), 50)]
    answers = [(payment, id, client.query(f"select pg_xact_status('{id}')")[-1].rows) for payment, id in asked]
    false = [(payment, id) for payment, id, rows in answers if rows == [("committed",)] and payment not in kept]
    print(f"{len(kept)} of {len(ids)} payments have survived")
    expect(
        not false,
        (
            f"{len(false)} of {len(asked)} ids are called committed, though their payments "
            f"are missing. (payment, id): {false[:2]}"
        ),
    )


def take_over(is_archived):
    with Cluster(nodes=2) as first, Cluster(nodes=2, offset=500) as second:
        client = first.connect()
        client.ok("create table payments (id int primary key)")
        with standby_of(first, second) as (place, backup):
            ids = pay(client, 0, 500)
            catch_up(first, second)
            if not is_archived:
                backup.kill()  # the link between the sites goes first
            ids += pay(client, 500, COUNT)
            if is_archived:
                catch_up(first, second)
            backup.kill()
            stop(first)
            print("the standby says:", ask(second, f"select pg_xact_status('{ids[-1]}')"))
            second.cli("promote", "--from", place, check=True)
        judge(second, ids)


def promoted():
    take_over(is_archived=False)


def restored():
    with Cluster(nodes=2) as first, Cluster(nodes=2, offset=500) as second:
        client = first.connect()
        client.ok("create table payments (id int primary key)")
        ids = pay(client, 0, 500)
        first.cli("backup", "--to", first.scratch + "/place", check=True)
        ids += pay(client, 500, COUNT)
        stop(first)
        second.cli("restore", "--from", first.scratch + "/place", check=True)
        judge(second, ids)


def control():
    take_over(is_archived=True)


main(promoted, restored, control)
