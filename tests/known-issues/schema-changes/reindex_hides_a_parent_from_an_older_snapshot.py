"""After REINDEX CONCURRENTLY of a unique index that a foreign key refers to, an open REPEATABLE READ or SERIALIZABLE
transaction is told that a parent does not exist, which has been there all along and which it can select.

What a user sees: a valid payment fails with 23503, "Key (iban)=(...) is not present in table". No client retries
that error. The same comes at COMMIT for
a deferred key, after a plain REINDEX, and after a new unique index with a new foreign key.

Promise: D6 (a snapshot that is older than an index does without it), D2 (CONCURRENTLY work disturbs no one), Q1.

Cause (read): `check_snapshot` marks the index as too new only for the planner. `CatalogSession::check_references`
(crates/sql/catalog/src/references.rs) still asks `view.require` for the entry in the new tree, at the transaction's
old snapshot, where that tree is empty.

Should: the insert succeeds, as in PostgreSQL. 40001 would at least be no wrong answer, and this script lets it pass.
"""

from _ddl import has_answered
from harness import Cluster, expect, main, same

INDEX = "create unique index accounts_iban on accounts (iban)"
KEY = "alter table payments add foreign key (iban) references accounts (iban)"


def beside(
    ddl, before=f"{INDEX}; {KEY}", isolation="repeatable read", payment="insert into payments values (1, 'DE01')"
):
    with Cluster(2, ["--threads", 1]) as cluster:
        a, b = cluster.connect(0), cluster.connect(1)
        a.ok(f"""create table accounts (id int primary key, iban text); insert into accounts values (1, 'DE01');
                 create table payments (id int primary key, iban text); create table rates (rate int); {before}""")
        b.ok(f"begin isolation level {isolation}; select from rates")
        a.start(ddl)
        has_answered(a, 3)  # PostgreSQL's REINDEX CONCURRENTLY waits for the snapshot
        same("the parent, selected", b.ok("select id from accounts where iban = 'DE01'"), [("1",)])
        last = b.query(payment + "; commit", [b"1\tDE01\n"])[-1]
        expect(last.state in (None, "40001"), f"a payment to an account that exists: {last}")
        b.query("rollback")
        assert not a.collect()[-1].state


ONLINE = "reindex index concurrently accounts_iban"


def concurrently():
    beside(ONLINE)


def serializable():
    beside(ONLINE, isolation="serializable")


def deferred():
    beside(ONLINE, before=f"{INDEX}; {KEY} initially deferred")


def copy():
    beside(ONLINE, payment="copy payments from stdin")


def plain_reindex():
    beside("reindex table accounts")


def new_index_and_key():
    beside(f"{INDEX}; {KEY}", before="")


def control():
    beside("analyze accounts")


main(concurrently, serializable, deferred, copy, plain_reindex, new_index_and_key, control)
