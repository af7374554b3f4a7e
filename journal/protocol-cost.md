# What the protocol and the session cost

**Our own messages.** `pgwire`'s message types own their strings and vectors, so each Bind would
allocate several times. The server's half of the protocol is 13 messages, decoded in place in 200
lines. We did not use the library, and did not measure it again. rustls is driven directly too, so
that the connection and a streaming statement can share one socket.

**Measured** with callgrind, since the machine was too busy for times to mean much: a release build
of the `in_memory` example, 2,000 payday transfers from one pgbench client, no TLS. These are
instructions a transfer in user space, less those of the engine in memory, so they cover the
protocol, the session, SQL and the transaction's buffer.

| Style | prepared | other | prepared ÷ other |
|---|---|---|---|
| pipelined | 40,900 | 46,500 (unnamed, parsed each time) | 88% |
| function | 30,400 | 30,500 (simple) | 100% |
| interactive | 61,400 | 67,200 (simple) | 91% |

The profile is flat: the connection's loop is the largest item, at 5,500. It showed one mistake,
fixed since: the iterator over a Bind's values ended by building an error, with two allocations.

**Simple queries.** Parsing an UPDATE takes about 22 µs, so a lexer lifts the literals out and looks
up the template. I first let it lift a literal unless `::` came next. PostgreSQL's regression scripts
found `('2')::interval day`, where the cast's fields decide how the text reads. It now gives up at any
cast, and no template may have an interval parameter.

**Connections.** 5,000 that each run a query a second added 56 MB to the process, or 93 MB with TLS.

**Long statements** are parsed on another thread, but bound on the node's own. An INSERT of 10,000
rows of four values stalled other clients for 38 ms. One of 100,000 rows stalled them for 330 ms and
took the process to 470 MB, which is too near a lease and the memory budget. A query string is now
limited to 500,000 tokens, half of that.
