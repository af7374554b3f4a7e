"""The counters of EXPLAIN ANALYZE tell how many hidden rows meet a comparison, which gives a hidden `numeric` value
to the cent.

What a user sees: a policy, or a `security_barrier` view, hides the private clients from a teller. `WHERE balance >=
x` is still
answered from the index on `balance`, and "Local Hits" and "Remote Operations" count each hidden row that was
fetched and then
dropped. Some 30 questions give the largest hidden balance. PostgreSQL does not call the comparisons of `numeric`
leakproof, applies
them only after the policy, and so shows the same counts for every x. (For integers and text it has the same side
channel.)

Promise: A3 (policies allow no more than PostgreSQL's).

Cause (read): `is_leakproof` in crates/sql/query/src/plan/rewrite.rs passes a comparison of any type below a
barrier, and
execute/explain.rs prints a statement's counters whether or not a scan `is_guarded`.

Should: what EXPLAIN ANALYZE prints does not depend on hidden rows' values. It is enough to leave the counters out
for a guarded plan.
"""

import os
import re

from harness import PASSWORD, Cluster, expect, main

HIDDEN_CENTS = 7351942
POLICY = (
    "alter table clients enable row level security; create policy retail on clients using (not "
    "is_private); grant select on clients to {}"
)
VIEW = (
    "create view retail with (security_barrier) as select * from clients where not "
    "is_private; grant select on retail to {}"
)


def attempt(guard, relation, index="create index on clients (balance)"):
    with Cluster(nodes=1, flags=["--threads", 1]) as cluster:
        admin, teller = cluster.connect(), "teller_" + os.urandom(3).hex()
        admin.ok(f"""create user {teller} password '{PASSWORD}';
            create table clients (id int primary key, is_private bool, balance numeric(12, 2));
            insert into clients select i, i = 77, case i when 77 then {HIDDEN_CENTS / 100} else i / 10 end from \
generate_series(1, 5000) i;
            {index}; {guard.format(teller)}""")
        admin.ok("analyze clients")
        own = cluster.connect(user=teller)
        assert own.one(f"select max(balance) from {relation}") == "500.00"

        def counts(cents):
            query = (
                f"explain (analyze, costs off, timing off) select * from {relation} where "
                f"balance between {cents / 100} and 99999999"
            )
            return [it for (it,) in (own.ok(query) and own.ok(query)) if re.search("Hits|Operations|Removed", it)]

        low, high = 100_000, 1_000_000_000
        beyond_all = counts(high)
        while high - low > 1:
            middle = (low + high) // 2
            low, high = (low, middle) if counts(middle) == beyond_all else (middle, high)
        expect(abs(low - HIDDEN_CENTS) > 1000, f"the teller learned a hidden balance: {low / 100}")


def policy():
    attempt(POLICY, "clients")


def barrier_view():
    attempt(VIEW, "retail")


def control():
    attempt(POLICY, "clients", index="select 1")


main(policy, barrier_view, control)
