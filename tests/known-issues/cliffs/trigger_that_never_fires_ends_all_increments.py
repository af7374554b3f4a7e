"""`SET balance = balance + 1` by the primary key must be an increment whatever else its table has. Beside a trigger or
a generated column it is none.

The trigger here is `AFTER UPDATE OF touched`, and never fires. The generated column depends only on the id. Either
takes a lazy bank to a twentieth of its rate, as if it had not declared `lazy`. A trigger that does fire, such as
one that sets `updated_at`, and a row security policy do the same, also to pipelined transfers.

Promise: docs/increments.md, "What counts as an increment", lists the conditions, and all hold here. The only tables
that it excepts are those with certain CHECKs. No page speaks of triggers, generated columns or policies.

Cause (read). `IncrementPlan::does` (query/src/plan/increment.rs) admits no `Duty::Trigger`, even with `fires:
false`, and no `Duty::GeneratedColumns`. `IncrementPlan::find` gives up at any policy.
"""

from _merchant_bank import keeps_up
from _throng import own_network
from harness import main

TRIGGER = """create function note() returns trigger language plpgsql as $$ begin return new; end $$;
    create trigger note after %s on accounts for each row execute function note()"""


def trigger_for_another_column():
    keeps_up("a trigger that never fires", is_lazy=True, more_schema=TRIGGER % "update of touched")


def generated_column():
    keeps_up(
        "a generated column",
        is_lazy=True,
        more_schema="alter table accounts add branch int generated always as (id / 100) stored",
    )


def control():
    keeps_up("a trigger for deletions", is_lazy=True, more_schema=TRIGGER % "delete")


own_network()
main(trigger_for_another_column, generated_column, control)
