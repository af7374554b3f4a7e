"""Each workload has a schema, the roles of its clients, the queries that read its books, and two checks.

`check_books` is given each copy of the books. `check_reads` holds what clients saw against the final ones.
Both yield a promise and the evidence against it.
"""
from . import counters, feeds, large, ledger, migrations, partitions, payday, procedures, standby  # noqa: F401

WORKLOADS = [ledger, large, procedures, partitions, migrations, feeds, counters]
