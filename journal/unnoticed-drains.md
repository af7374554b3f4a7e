# Drains that a pool does not notice

**The problem.** A drain ended each connection at its next transaction, with 57P03. That is safe to retry, but to a service on Spring Boot, Hibernate and HikariCP it looked like a crash.
The payment failed, and with an error that had no SQLSTATE among its causes, so the manual's rule for retries never fired. And behind the shipped HAProxy file, a frozen node held its clients for 9 s.

**Why it is hard.** HikariCP tests a connection only if it has rested for 0.5 s, and otherwise keeps it for 30 minutes. It prefers those that it used last, so under load a few never rest.
It drops a connection when a call on it fails, and the protocol has no other way to mark one.

Three rolling restarts of three nodes, behind HAProxy, at about 300 payments a second from `examples/spring`, without retries. Single runs on a busy machine:

| | Failed payments | Each drain took |
|---|---|---|
| Before | 36 of 6,005 | 0.2 s |
| Serving on for 5 s, and ending a connection at its pool's test. HikariCP's defaults | 41 of 20,029 | 5.1 s |
| The same, with a test at each use (`aliveBypassWindowMs=-1`) | 0 of 5,593 | 0.2 s |
| The same, with a lifetime of 30 s and a deadline of 40 s | 0 of 53,341 | 20 to 28 s |
| HikariCP's defaults, and `tidepool.retire_after_commit` | **0 of 6,450** | 0.2 s |

So serving on gains nothing by itself for this pool, unless the deadline is over half an hour.

**The one call whose failure is ignored.** After each transaction, Hibernate and Spring turn autocommit on again, and only log a failure of that. pgjdbc sends nothing then, unless the last
ReadyForQuery showed an open transaction: then it sends COMMIT. So the node shows one, and fails that COMMIT. HikariCP sees class 08 and drops the connection, and the payment has already succeeded.
The session runs no statement after it has shown that status, so no client can lose work to it.

**Why that is off by default.** Code that uses the pool by hand sees the failure in `close()`, and pgjdbc's XA sees it in its commit. They would get an unknown outcome for a payment that has committed,
where they get a plain "retry" today. Nothing on the wire tells them from Spring. So a role or a connection has to ask for it.

| Not chosen | Why |
|---|---|
| A default deadline of 31 minutes | It needs no setting, but every stop of a node with one busy client would take that long |
| Closing every connection that has rested for 0.5 s | Only some pools test it then. The rest would fail a request that a long deadline was meant to save. It is done, at 2 s, for those that have asked |
| Telling the client by a parameter's status | It would be truthful, and work outside transactions. But no pool reads one, so each application would need code |
| Turning it on where the statements look like Hibernate's | Hibernate under XA sends the same ones, and its one-phase commit is a plain COMMIT |
| Passing the socket on to the next process | It needs the state of TLS and of the session, and does not outlast a machine's restart |

**A frozen node.** HAProxy needed five failed checks, each of 1 s and 1 s apart. It now needs three of 0.5 s, and the longest payment went from 9.7 s to 1.8 s. But a 503 comes at once, so three would fit into 0.1 s,
and one recovery would make HAProxy hang up on every client of every node. So with `patient`, a node repeats its last good status for 4 s. It only hides trouble that the node can tell its clients of itself.

**What is left.** A service that sets nothing still fails its busy connections' next payments. Connections don't move back to a node that has returned, until their pool renews them.
