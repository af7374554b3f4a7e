# Another table's DDL left a gap in a sequence

Area: fast-path. Kind: promise. Outcome: fixed.

Any DDL makes a transaction run again that has used the catalog ahead of a lock. If that lock took over 20 ms, the second run keeps it, and then
can't give its sequence values back. On a starved host a free key takes that long too, so a lone INSERT skipped values where PostgreSQL does not.
A transaction that holds only new keys now lets them go. One that has also waited for a row may still leave a gap, as a rollback does.

Test: `big_transactions::the_scripts_come_out_the_same_if_every_row_is_spilled`, which failed three times in six when six copies shared four cores.
