# PARTITION OF took a column that was named twice

Area: SQL. Kind: wrong. Outcome: fixed.

From the replay of PostgreSQL's regression tests. `PARTITION OF parted (b NOT NULL, b DEFAULT 1)` ran, where PostgreSQL gives 42701.

**Cause.** Only the declaration of a column looked for its name, and a partition declares none.

**Fix.** A partition's list is checked by itself.

**Test.** `named_twice` in the differential script `partitions.sql`.
