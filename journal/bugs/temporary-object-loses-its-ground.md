# Another connection could drop what a temporary object needed

Area: statements. Kind: wrong. Outcome: fixed.

Shown by `temporary_object_loses_its_ground.py`. Only its own connection knew of a temporary object. So another could drop its column's type, the table
under it or its owner, or only rename one of those. It then failed with 55000, and a table's rows were out of reach.

Each temporary definition is now copied to a register, in the commit that makes it. DROP, DROP COLUMN, ALTER COLUMN TYPE and DROP ROLE look there, and refuse as
PostgreSQL does. After a CASCADE or a renaming, the object's own connection mends it, with the code that the DDL itself uses.

To store them in the catalog itself was rejected: every temporary table would make every shard reload it. So was letting the DDL edit the others'
definitions, which would need a lock on each temporary table, for every statement that uses one.

The first version mended against the cached catalog, which just after a commit lacks what that commit has made. A temporary table lost the trigger whose
function came with it. The generated differential test found it. Mending now waits for a catalog that is as new as the connection's last DDL.

Cost: one more row in the commit that creates a temporary object, and a small commit after the one that drops it. ON COMMIT DROP and DELETE ROWS pay neither.
A DROP of a lasting object reads the register.

Tests: `together/temporary-grounds.txt`, against PostgreSQL, and `a_temporary_object_keeps_its_owner_and_its_type_while_its_connection_lasts`.
