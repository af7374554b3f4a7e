# A long query string of SET or LISTEN ignored a cancel, and held its thread

Area: stalls. Kind: stop. Outcome: fixed.

Read in the code by the review of `69d893fa` (K54). It has no script. Twelve thousand SETs usually take 0.2 s, but far longer in a shortage of memory, beside many prepared statements.

**Cause.** Only statements that read or write, and SAVEPOINT, looked for a cancel or let others run.

**Fix.** A query string does both at every 64th statement, whatever those are.

**Test.** `a_cancel_ends_a_query_string_of_settings`.

**Cost.** None.

**Not covered.** In a shortage, each statement still [weighs all that its connection keeps](savepoints-were-weighed-one-by-one.md). That is slow, but no hang.
