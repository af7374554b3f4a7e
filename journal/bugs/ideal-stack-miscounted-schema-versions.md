# The simulator's ideal stack let a commit pass with an outdated schema

Area: snapshots. Kind: wrong. Outcome: no bug.

One seed of `--sql` failed the rule `definitions`: a statement that had waited for a key called a function that was replaced meanwhile.

**Cause.** A node's schema versions go on rising across its incarnations, so a real shard subtracts the earlier ones from a commit's premise.
The ideal stack's stand-in did not. After a rejoin it refused nearly every such commit, and let one through when the schema had
changed exactly as often as before the rejoin. The product was right.

**Fix.** `ideal/node.rs` subtracts them too.
