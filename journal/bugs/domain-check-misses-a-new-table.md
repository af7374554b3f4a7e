# ALTER DOMAIN missed a table that was made while it waited

Area: bulk. Kind: wrong. Outcome: fixed.

`bulk/domain_check_misses_new_table.py`: a value that breaks the new check was committed.

**Cause.** It listed the domain's tables once, before it waited for them, and LIKE did not enter the domain's lock.

**Fix.** It lists them again until there is no new one, which covers partitions and children, since their makers hold the parent. LIKE
enters the domain's lock too, since its model may be temporary.

**Test.** `a_new_check_of_a_domain_covers_tables_that_are_made_while_it_waits` among the cluster tests of `bulk_steps.rs`, which failed
before the fix.
