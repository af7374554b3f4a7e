# A sweep rewrote any number of wide rows in one commit

Area: large-transactions. Kind: promise. Outcome: fixed.

Newly found, by reading, beside `wide_rows_do_not_spill`. A sweep took all the rows of a scan or of a lock's reply, and a batch all the
bases of its blind writes. Past 112 MiB that commit is refused. The background sweep would then fail at the same place for ever, and a
client that sweeps for the sake of marks would get 54000.

**Fix.** Each rewrites about 4 MiB in one commit.

**Test.** `wide_rows_are_spilled_and_swept_a_few_at_a_time` in `compute/txn/tests/spilling`, which fails without that bound.
