# Behind HAProxy, a rollout dropped connections that should wait

Area: operations. Kind: stop. Outcome: fixed.

A tester's clients connected again in a rollout, and were hung up on.

**Cause.** The new program had no good status to be patient with, so it answered 503 until it served. And between the two programs, nothing listened for the check. Either has HAProxy mark the node down within 100 ms.

**Fix.** A patient check gets 200 for as long as new clients wait in the socket's queue. The socket for HTTP is passed on like that for SQL. Release 0.6 neither passes it on nor takes it, so a rollout from or to that release still has the gap.

Test: cluster `a_patient_balancer_hears_nothing_of_a_rollout`. Cost: none.
