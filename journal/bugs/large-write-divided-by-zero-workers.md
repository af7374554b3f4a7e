# A large write on an evicted node divided by zero

Area: bulk. Kind: promise. Outcome: fixed.

`large-statements/large_write_divides_by_zero_workers.py`, from the review of `69d893fa`: the client got XX000 in place of 57P03.

**Cause.** A piece's size is a share for each allowed worker, and an evicted node has none.

**Fix.** It counts at least one.

**Test.** `pieces_have_a_size_when_no_shard_is_left` in `sql/query/src/execute/delegating/mod.rs`.

**Cost.** None.
