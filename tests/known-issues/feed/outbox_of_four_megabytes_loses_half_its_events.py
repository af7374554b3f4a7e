"""A transaction inserts 40,000 events of 100 bytes (4 MB) and deletes them. Only about 20,000 (2 MB) reach the
feed. No error, and default settings.

Promise: C5, and docs/change-feed.md, whose exceptions begin with "a transaction of over 8 MB". With
`max_parallel_workers = 0` all come.

Cause (read): `must_write_alone` (catalog/src/feed.rs) compares `written_bytes` with 8 MB, but that counts the notes
themselves, the deletions and each row's overhead.
So the DELETE hires workers halfway, and those leave no notes.
"""

from _feed import changes_of
from harness import main, same

SCHEMA = "create table outbox (id int primary key, event text); create publication books for all tables"
BATCH = "insert into outbox select n, repeat('e', 100) from generate_series(1, 40000) n; delete from outbox"


def run(transaction):
    same("the events", sum("INSERT" in line for line in changes_of(SCHEMA, transaction)), 40000)


def batch():
    run(BATCH)


def control():
    run("set local max_parallel_workers = 0; " + BATCH)


main(batch, control)
