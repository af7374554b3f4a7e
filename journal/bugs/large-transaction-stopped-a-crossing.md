# A large transaction at either end of a gap ended the standby

Area: backups. Kind: stop. Outcome: fixed.

Left by [the design](../crossing-gaps.md), and shown with two updates of the same 140 MB. The standby said that too much must change at once, and exited.

**Cause.** A key can have only one intent that counts. Those of a large transaction that also changed in the gap were all written in the last turn, which takes 128 MiB.

**Fix.** A transaction that has ended in the gap counts as failed on the standby, and its rows are ordinary differences. If one that is open at the goal is in the way, the standby tries again once it has ended.

**Test.** `gaps::a_standby_crosses_a_gap_in_which_a_large_transactions_rows_change_twice`.

**Cost.** Such a transaction's rows are written twice. While it waits, the standby reads the new base again and again. Over 128 MiB of changed definitions are still too much.
