# `pg_dump` failed on a database with a range type over integers or text

Area: moving. Kind: stop. Outcome: fixed.

Newly found, by dumping the schemas of the differential scripts: "query returned 0 rows instead of one". `pg_range` gave the subtype's oid for its operator class, which is wrong for the few classes whose oids
PostgreSQL fixes. It now gives the class's.

Test: `dumps.rs`. The same round trip was seen to fail before the fix.
