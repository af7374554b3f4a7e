# A whole day: the convoy was not where we looked

**Problem.** The day's mix stopped at about 43,000 transfers a second, with a p99 of 116 ms at 720
clients and 455 ms at 1,200. Reads stayed under 12 ms, so it was a queue for rows.

**A wrong guess.** We blamed `SELECT ... FOR UPDATE` on busy accounts, which holds its row through the
log's sync. But the busiest account gets only about 13 of those a second. The queue was on the *fee*
account (found by counting, and borne out by the cure). A transfer that has answered its client once
could not speculate again. So its last `UPDATE`, though sent with the `COMMIT`, took the row to
itself: it waited until every committing transfer there had installed, and all later ones waited for
it. That is about 100 times a second, for some six round trips each.

**Chosen: checkpoints in the middle of a transaction** (`crates/sql/session/README.md`), so that the end
of such a transfer is one request. It is taken only when two statements are in hand. Taking one
always would be simpler, but a lone `UPDATE` would then wait twice for each deadlock and timeout, and
gain nothing. The same measurement included two changes to reads, below.

| 24 nodes, 3 million accounts, one run each | 120 clients | 360 | 720 | 1,200 |
|---|---|---|---|---|
| before (`514b43f`): a second (p99, ms) | 20,000 (6.6) | 33,300 (12.5) | 40,900 (116) | 43,700 (455) |
| after (`a0173f6`, `5d29c3e`) | 21,600 (6.2) | 35,700 (10.4) | 47,700 (14.4) | 56,600 (20.3) |

## Round trips in a row

Counted from the code. Only the first four rows are in the table above.

| | Before | Now |
|---|---|---|
| `UPDATE; INSERT; UPDATE; COMMIT` in an open transaction | a reservation, a lock, the commit | the commit |
| A balance that one transaction is writing | 3 | 1, and the wait |
| A balance that several are adding to | 3 | 3 |
| The last ten transfers, by an index | 3, and every row of the index's page | 3, and ten rows |
| An inserted key, then `FOR UPDATE` | 2 | 1 |
| A lock by key that has to wait | 4, and 2 more while holding it | 1; or 3 with other conditions |
| *n* deferred increments, sent together | *n* | 1 |
| An idempotency key with `ON CONFLICT DO NOTHING` | 1, before the commit | none, while conflicts are rare |
| A sum over a table | one for 256 pages | one for 1,024 |

**A bug of that guess.** At first it looked only at the keys that `ON CONFLICT` names. A row that also
collided with a key which the transaction had written got 23505, where PostgreSQL updates. The
generated statements found it. Every unique key must now be untouched, and the table have a primary key.

**Readers took the history's last page from its writer.** Each read counted against the writer's lead,
so the page went home and inserts became remote. Reads no longer count on a page that is often
written. Local operations went from 1.1 to 2.5 a transfer and moved pages from 0.031 to 0.014. The
machine was too busy for the times to mean anything.

**The relay costs this mix a third**: 27,600 a second with it and 43,200 without, at 720 clients, and
41,300 against 61,800 for deferred increments. It saves CPU, but with several round trips in a row the
cores then stand idle. A node now uses it only while most of its requests are commits.

## A hot row among open transactions

If the client waits for every answer, the fee account really is held for a round trip to the client.
From one grant to the next there are six hops: to the node, the client, the node, the coordinator, the
node and the owner. That took 1.4 to 1.9 ms, so the interactive style ends at 24,000 to 32,000 a second,
however many cores are idle.

- **Kept: runs, and word of the timestamp.** Committing increments now tell the owner when they are
  stamped, if the row has a queue, and the queue keeps the two kinds in runs. Not measured alone.
- **Kept: a node that holds up such a row doesn't rest or relay.** In an all-interactive day with 240
  clients, the hot transfers' p99 went from 185 to 29, from 99 to 59, and from 101 to 58 ms in three
  pairs of runs. Throughput was level in the last pair and a quarter to a third lower in the first two,
  when the host was also taking more of the cores away. A fourth comparison was all noise.
- **Removed: claiming index entries while the client sends COMMIT** (`0790199`). Timestamps are now
  asked for beside the claims, which leaves it little to save. Payday did 28,300 with it and 32,300
  without; the interactive day 17,700 at a p99 of 27 ms against 19,600 at 49. One pair of runs.
- **No gain:** letting the installs of held rows wait for a ride (59,100 against 61,800).
- **Not built: passing the row on when COMMIT is received**, with the follower's next request held back
  until the leader is stamped. That is four hops. But the follower's client could take a snapshot on
  another connection and miss the leader's commit, which PostgreSQL never shows.
- **Not built: sending the word by way of the coordinator.** Five hops, and exact, but only if a
  timestamp that is on its way survives a change of epoch, which it doesn't now.
- **Not built: passing on a `FOR UPDATE` lock when stamped**, which would show a value that is not
  durable; **or running the call at the row's owner**, which can't help a client that computes the new
  balance itself.

**Payroll batches** were a suspect too, since they give back all their claims when one row is busy.
Withdrawals of all kinds were 0.0004 a transfer, and the slowest batch took 13 to 26 ms. Left as it is.

**What wider scans broke.** With 1,024 pages at once, one range that stale routes took for a single leaf
wasted all that was read beyond it. A node's first total over a grown table took 22,000 to 48,000
operations for about 9,000 leaves, and we suspect it of audits that ran out of time. A scan now drops the
routes that misled it, and goes on no wider than twice what was of use: about 10,000 operations.
