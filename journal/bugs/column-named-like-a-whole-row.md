# A column could not take the name by which a definition means a whole row

Area: names. Kind: wrong. Outcome: fixed.

Newly found. Under a view with `to_jsonb(memo)`, `ALTER TABLE memo ADD memo text` was refused with 0A000.

**Cause.** No style of respelling told the row from the column.

**Fix.** One more writes it as `memo.*`. A row that is an output by itself can't be written so, and that change is still refused.

**Test.** `dependents.sql` in the differential scripts, which also goes through a dump.
