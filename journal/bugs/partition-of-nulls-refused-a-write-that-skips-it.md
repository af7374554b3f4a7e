# A partition of NULLs refused a write that rules it out

Area: statements. Kind: promise. Outcome: fixed.

Found by a test of [an earlier fix](replica-identity-went-by-a-guess.md): `null_partition_refuses_an_update_that_skips_it.py`. `WHERE k >= 1` got 55000 for that partition's lack of a replica identity.

**Cause.** What pruning leaves was taken as surely reached, and pruning takes a listed NULL to lie above all values.

**Fix.** Under a condition on the key, a partition that lists NULL is surely reached only by an equality or IS NULL. Otherwise it refuses at its first row.

**Test.** `a_comparison_rules_out_the_partition_of_nulls_that_lacks_a_replica_identity`.

**Cost.** A write of no rows may pass where PostgreSQL refuses it.
