# A query string or a pipeline was told to retry after it had committed

Area: sessions. Kind: wrong. Outcome: fixed.

`BEGIN; UPDATE ...; COMMIT; SELECT ...` in one request could commit, and then end in 57P03, "it did not commit", if its node was paused.
Most drivers report only a request's last error, so a client that obeyed paid twice. 40001, 40P01, 53100 and 57014 could do the same.

**Cause.** Only procedures and slots were remembered as a committed part, and in the state of the transaction block, which COMMIT clears.
Two of the ways to an error asked that state. A connection's last word did not.

**Fix.** Whatever does something lasting tells the connection's output (`Client::note_commit`). The one function that writes errors turns those five into 08007,
until a ReadyForQuery has been *sent*. One that is only in the buffer may be taken back, when a later transaction of the request runs again.

**Options.** PostgreSQL gives 40001, 40P01 and 57014 there too, and they could have stayed. But the manual says that they mean "nothing has committed", and a retry loop can't tell the difference.
A commit that changed nothing does not count, so a pool's `SET` or reset in the same request spoils no retry.

**Test.** pgwire `after_commits`.
