# A column could not take the name by which a definition means a whole row

Area: names. Kind: wrong. Outcome: fixed.

Newly found. Under a check or a policy with `to_jsonb(memo)`, `ALTER TABLE memo ADD memo text` was refused with 0A000.

**Cause.** No style of respelling told the row from the column.

**Fix.** One more writes it as `memo.*`. A row that is an output by itself can't be written so, and that change is still refused.

**Test.** `cluster/meanings.rs::a_whole_row_stays_one_when_a_column_takes_its_name`.
