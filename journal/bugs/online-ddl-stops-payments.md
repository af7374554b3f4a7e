# DDL on an old partition stopped all payments while a report was open

Area: statements. Kind: stop. Outcome: fixed.

Shown by `online_ddl_stops_payments.py`. Nearly all DDL closed its table and every ancestor, and newcomers queued behind it.

Each statement now keeps out only whom PostgreSQL's lock does, and users enter the partitions that they reach. [The design](../online-ddl.md) has the rest.

Cost: a statement through a parent enters one more lock for each partition that it reads, and two for each that it writes. SELECT FOR UPDATE enters one more. None of them is a message.

Tests: `together/lock-levels.txt`, against PostgreSQL, and `unlike/old-partitions.txt`.
