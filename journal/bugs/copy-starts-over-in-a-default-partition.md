# A COPY put a row into the default partition, where no query found it

Area: bulk. Kind: wrong. Outcome: fixed.

Found by reading. A COPY whose commit without locks is refused starts a new transaction, and DDL that was waiting for it gets in between. It then compared
its table and the columns' domains with what it had checked the rows against. But a new partition changes neither, though it narrows the default one.

It now compares the ancestors too, and fails with 40001 as for any other change.

Test: `bulk_steps::a_copy_that_starts_over_puts_no_row_of_a_new_partition_into_the_default_one`, seen to fail.
