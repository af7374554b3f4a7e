# Deadlocks through a session's advisory locks

A session's advisory locks outlive its transactions, so a second transaction, the holder, keeps them.
The deadlock detector knew only transactions. If B waited for A's holder while A's running
transaction waited for B's row, it saw a chain, and both hung.

The holder now names the session's running transaction as its *companion*. Nodes report the pairs
with their waits, and the coordinator counts a wait for either as a wait for both. It has to go both
ways, since the holder also waits, when the session asks for another lock. The session already asked
the holder at the start of each transaction whether a recovery had taken its locks; the same request
now carries the companion. A session without such locks makes no request.

Two other designs were reasoned about, and not tried:

- *An edge from the holder to its companion.* It has no ticket and no age, so it would need rules of
  its own in the test that a wait lasts for two rounds, and in the choice of the victim.
- *A client's id in every wait.* That makes each lock request longer, for the sake of a rare case.

`crates/sql/pgwire/tests/scenarios/together/advisory.txt` has both directions, with PostgreSQL's answers.
