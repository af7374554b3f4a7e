# A notification from before an UNLISTEN came after a new LISTEN

Area: fast-paths. Kind: wrong. Outcome: fixed.

Newly found, by reading. PostgreSQL drops it.

**Cause.** What arrived during the transaction that said UNLISTEN stayed in the session's mailbox. That is sifted only as it is emptied, and a session
with no channels doesn't empty it.

**Fix.** Before a session joins a channel, it drops all that waits for channels which it doesn't listen to.

**Test.** `a_new_listen_hears_nothing_from_before_an_unlisten` in `cluster/leftovers.rs`, seen to fail.
