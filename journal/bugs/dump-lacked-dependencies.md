# A dump was restored in the wrong order, or stopped at a range

Area: moving. Kind: promise. Outcome: fixed.

Found by a test of the edges: `dump_lacks_dependencies.py`, and `range_of_arrays` in `one_object_stops_pg_dump.py`.

**Cause.** `pg_depend` lacked a publication's tables and schemas, a partition's triggers and a column's type. `pg_opclass` lacked the class of a range's subtype that is no built-in scalar.

**Fix.** They have those rows.

**Test.** `a_dump_has_what_orders_its_restore`, in `cluster/ways_out.rs`.

**Cost.** None.
