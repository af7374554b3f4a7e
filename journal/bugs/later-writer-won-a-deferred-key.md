# A deferred UNIQUE check did not wait for an earlier writer

Area: locks. Kind: wrong. Outcome: fixed.

A tester found it. One writer took a key that was not free, its holder then gave it up, and a later writer's check passed at once. The earlier one got the 23505.

**Cause.** A key that was not free stayed unlocked until its check, so that its holder could still give it up.

**Fix.** Its taker keeps a share of it. To give a key up takes a lock that passes such a share. A check outwaits it, unless the key has two rows anyway (`lock_to_count`).

The tester's script expected PostgreSQL to give the later writer 23505. It gives 40P01, since the earlier one's check waits for the later one too. Here the earlier one commits. A first version gave every taker a share, and deadlocked too.

**Test.** The end of the scenario `deferred-unique-keys.txt`, and `unlike/earlier-taker-of-a-deferred-key.txt`.

**Cost.** Up to two more round trips at a key that another has locked. Two writers that both took a key while a third was giving it up can deadlock, as in PostgreSQL.
A writer that has spilled, or that met another's open insert of the key, still has no share. That stays a known issue.
