# Flat programs, in one envelope

**The problem.** A transfer that is sent a statement at a time (`orm`) took 700,000 instructions on four nodes, and no function had more than 2% of them.
A version that was compiled by hand, with no errors, timeouts or statistics, took 472,000.

**How we knew where.** Callgrind's tree, with generic functions kept apart (`VALGRIND_OPTS=--demangle=no`). The connections' tasks had 322,000 of the 698,000.
Of those, 43,000 only prefetched, about 70,000 were the protocol and the session, and about 80,000 were operators and values.

## The options

| | For | Against |
|---|---|---|
| A lane from the socket to the transaction, beside the session | The bound above | Every rule of the session would be written twice |
| Calling the operators' own steps without their tree | No rule moves | It keeps their slots, budget and resumable evaluation, which is half of their cost |
| **A flat program in place of the operators, and a cheaper envelope for all** | One place for each rule. PL/pgSQL and simple queries get it unasked. | The envelope's layers stay |

A flat program (`query/src/plan/flat.rs`) is chosen when a statement is planned, and runs inside `Plan::run`, after the host has admitted it.
The lock on one row and DO NOTHING became functions that it shares with the operators. If a lock turns out to need a snapshot, the operators go on from there, and do not try again.
