# A cancel ended the transaction of a tentative commit

Area: fast-paths. Kind: promise. Outcome: fixed.

The simulator found it. With `--seed 61 --chains`, the next request was told that the transaction was over.

**Cause.** A commit that had its claims and waited for a predecessor was aborted like a final one.

**Fix.** It gives its claims back, as if one had been refused.

**Test.** That seed, in `the_first_seeds_pass_with_chains`.

**Cost.** None.
