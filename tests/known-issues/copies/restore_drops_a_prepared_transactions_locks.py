"""After a restore, a large prepared transaction no longer holds the rows that it has only locked.

A settlement locks its accounts with FOR UPDATE or FOR SHARE, checks them, writes its entries elsewhere, and is
prepared. In a
restored cluster it is listed, and can be committed. But meanwhile anyone can change or delete those accounts,
without a wait.
If it has inserted rows that refer to accounts which it had locked, the accounts can be deleted, and COMMIT PREPARED
then leaves rows that break the foreign key. A large INSERT into a table with EXCLUDE loses that constraint's locks
too, so a
room is booked twice. A standby loses the locks too if it was built after the PREPARE.
A crash keeps them, and so does a standby that was following at the time.

Promise: two-phase-commit.md, "It keeps its locks on rows ... After a crash, a restart, a restore or a standby's
promotion, they are back before any statement can write" (X2), and constraints hold (Q3).

Cause (read): a transaction that spills keeps its row locks as intents in the pages, and not in its record of
PREPARE.
A copy drops every intent that writes nothing: `Outcomes::decode` (tools/backup/src/large.rs) in the log, and `show`
(`Uncommitted::All`), `uncover_rows` and `insert_tagged` (btree/src/leaf/uncommitted.rs) in a base.

Should: the rows stay locked until the transaction is finished.
"""

from _sites import second_site
from harness import main, same

ROWS = 100_000


def make_accounts(first):
    first.connect().ok(f"""create table accounts (id int primary key, balance numeric);
        create table entries (account int references accounts, amount numeric);
        insert into accounts select n, 100 from generate_series(1, {ROWS}) n""")


def prepare(first, lock, rows):
    first.connect().ok(f"""begin;
        insert into entries values (7, 100), (8, 100);
        select count(*) from (select from accounts where id <= {rows} {lock}) locked;
        prepare transaction 'settlement'""")


def scenario(how, lock="for update", rows=ROWS, is_in_the_base=False):
    def before(first):
        make_accounts(first)
        if is_in_the_base:
            prepare(first, lock, rows)

    with second_site(how, before, lambda first: is_in_the_base or prepare(first, lock, rows)) as heir:
        teller = heir.connect()
        same("prepared transactions", teller.ok("select gid from pg_prepared_xacts"), [("settlement",)])
        teller.ok("set lock_timeout = '1s'")
        same(
            "an update of a locked account",
            teller.query("update accounts set balance = 0 where id = 9")[-1].state,
            "55P03",
        )
        same(
            "a deletion of an account that it refers to",
            teller.query("delete from accounts where id = 7")[-1].state,
            "55P03",
        )
        teller.ok("commit prepared 'settlement'")
        orphans = "select account from entries except select id from accounts"
        same("entries without an account", teller.ok(orphans), [])


def bookings(how, rows):
    def setup(first):
        first.connect().ok("""create extension btree_gist;
            create table bookings (id int primary key, room int, during int4range, exclude using gist (room with \
=, during with &&))""")

    def work(first):
        first.connect().ok(f"""begin; insert into bookings select n, n, '[1,10)' from generate_series(1, {rows}) n;
            prepare transaction 'season'""")

    with second_site(how, setup, work) as heir:
        clerk = heir.connect()
        clerk.ok("set lock_timeout = '1s'")
        clerk.query("insert into bookings values (0, 7, '[5,6)')")
        clerk.ok("commit prepared 'season'")
        same("bookings of one room at one time", clerk.one("select count(*) from bookings where room = 7"), "1")


def exclusion_constraint():
    bookings("restore", ROWS)


def restore():
    scenario("restore")


def restore_for_share():
    scenario("restore", lock="for share")


def restore_of_a_later_backup():
    scenario("restore", is_in_the_base=True)


def standby_built_later():
    scenario("promote", is_in_the_base=True)


def control():
    scenario("restore", rows=100)
    scenario("restart")
    scenario("promote")
    bookings("restart", ROWS)


main(restore, restore_for_share, restore_of_a_later_backup, standby_built_later, exclusion_constraint, control)
