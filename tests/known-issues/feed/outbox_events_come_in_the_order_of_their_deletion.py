"""Outbox events come in the order in which they were deleted, not written. With random keys and one DELETE at the
end, "closed" comes before "opened".

Promise: "Rows come as they were first touched" (docs/change-feed.md), C1. PostgreSQL sends the INSERTs in their
order.

Cause (read): `TableWriter::remove` leaves the note at the deletion, and `add_changes` (feed/src/capture/window.rs)
sends both halves at the note's place.
"""

from _feed import changes_of
from harness import main, same

SCHEMA = "create table outbox (id uuid primary key, event text); create publication books for all tables"
EVENTS = ["opened", "credited", "debited", "closed"]


def run(key):
    inserts = "".join(f"insert into outbox values ({key(n)}::uuid, '{event}');" for n, event in enumerate(EVENTS))
    lines = changes_of(SCHEMA, inserts + "delete from outbox")
    same("the events", [line.split("'")[-2] for line in lines if "INSERT" in line], EVENTS)


def random_keys():
    run(lambda n: f"md5('{n}')")


def control():
    run(lambda n: f"'{n:032}'")


main(random_keys, control)
