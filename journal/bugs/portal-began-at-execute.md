# A portal took its snapshot and its locks at Execute, and not at Bind

Area: statements. Kind: wrong. Outcome: fixed.

Shown by `statements/portal_begins_at_execute.py`. A driver's cursor saw later writes, and after DDL a row
argument was read by its old positions.

Bind only kept the arguments. Now `Session::begin_portal` enters the table locks, and opens a query as DECLARE
does. The connection skips that only if the portal's Execute is the very next thing in its input, so that
nothing can tell, and the fast paths stay. A portal that has to be bound again is refused with 0A000 if a row
parameter has other fields, or if its names have come to mean other objects. A second cause: a prepared
statement never renewed a parameter of a table's row type after DDL.

Test: `crates/sql/pgwire/tests/protocol/portals.rs`. Cost: a query whose Bind and Execute arrive apart takes a
snapshot that it might have done without.

The test of the protocol was run against a cluster of `01ec486`, and failed there.
