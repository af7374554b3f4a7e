# An index could be attached with a partition's bounds

Area: statements. Kind: promise. Outcome: fixed.

Found by `scripts/replay-regression`. `ALTER TABLE an_index ATTACH PARTITION another FOR VALUES ...` attached the index.

**Cause.** It was taken for ALTER INDEX, and the bounds were not looked at.

**Fix.** It gets 42P17, as in PostgreSQL.

**Test.** The differential script `partitions.sql`.
