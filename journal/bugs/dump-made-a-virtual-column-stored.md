# A dump made a virtual column a stored one

Area: schema-changes. Kind: wrong. Outcome: fixed.

A known issue (`schema-changes/restored_virtual_column_keeps_its_rounding.py`). After a restore and ALTER TYPE, equal amounts had fees of 0.80 and 0.75.

**Cause.** The catalog must call it stored, since pg_dump before 18 would print any other kind as a default.

**Fix.** Under a dump's empty search path, its expression starts with a comment. tidepool reads that back as VIRTUAL, and PostgreSQL ignores it.

**Test.** `a_virtual_column_comes_back_as_one`.

**Cost.** None. In PostgreSQL the column still becomes a stored one.
