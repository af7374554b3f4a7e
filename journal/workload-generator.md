# The load generator, and auditing through failures

**Problem.** pgbench stops at a lost connection, so it cannot measure a node's death, and it cannot
say what became of a commit that was in flight. Payday's audit compares a count of transfers with a
count of acknowledgments; once some outcomes are unknown, a count can only give a range, and a lost
transfer can hide behind an unknown one that did commit.

## Auditing unknown outcomes

All reasoned, and only the last was built.

| Option | Why not |
|---|---|
| Check that the count lies in its range | Blind to exactly the bug that we fear |
| Look each unknown transfer up by (src, dst, amount) | When one employer pays a thousand accounts, about 2% of look-ups would match another transfer |
| Give every transfer a key | Changes the schema, and so what is measured |
| Remember every acknowledged transfer | 45 million in a five-minute run |
| **Count and sum fingerprints in 4,093 buckets, on both sides** | Chosen: one scan, constant memory. In each bucket the surplus must be a subset of its few unknowns |

## Cost

I expected a client written straight on `postgres-protocol` to be much cheaper than pgbench. It is
not. Against PostgreSQL 15, 16 clients, one run of 3 s each on a busy machine, our generator in the
development profile, µs of user + system time for each transfer:

| | pgbench | `tidepool workload` |
|---|---|---|
| pipelined, 10,000 a second | 13 + 37 | 9 + 36 |
| interactive | 14 + 106 | 12 + 114 |

`strace` shows one `sendto` and one `recvfrom` for each exchange, so what is left is the kernel's
loopback path, which no client avoids. The generator earns its place by what it can test.

At a fixed rate its median wait was 1.7 ms where pgbench's was 0.9 ms: tokio's timer rounds up to a
millisecond, and we count from the scheduled moment. The error is against us, so it stays.
