# An import from a replica copied unlogged tables as empty

Area: moving. Kind: loss. Outcome: fixed.

Found by an independent test of the operator's tools: `import_from_a_replica_empties_unlogged_tables.py`. The import said that the checksums matched.

**Cause.** A replica gives such a table's size as 0, so no piece was read, and PostgreSQL never got to refuse.

**Fix.** The import names them before it copies anything. With `--skip-unsupported` they are created empty, and listed as left out.

**Test.** `importing::an_unlogged_table_of_a_replica_does_not_pass_for_an_empty_one`.

**Cost.** None.
