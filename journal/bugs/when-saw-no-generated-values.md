# A BEFORE trigger's WHEN found the generated columns of NEW null

Area: statements. Kind: wrong. Outcome: fixed.

A comparison of random schemas with PostgreSQL found that `WHEN (OLD.* IS DISTINCT FROM NEW.*)` fired for an unchanged row, if a generated column had been added after the trigger.
That is older than increments beside triggers, and needs no partitions.

**Cause.** Generated values were cleared before each WHEN. In PostgreSQL it is PL/pgSQL that clears them, so a WHEN sees the old ones until a function has returned NEW.

**Fix.** They are cleared once the WHEN has held.

**Test.** `alone/generated-columns-in-a-when.txt`.
