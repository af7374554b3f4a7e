# The third store: neither waiting for it nor burying it

**The problem.** A commit needs two stores. The third may be dead, paused or slow, and the node must
neither wait for it nor keep memory for it, yet must be able to use it at once when another dies.

**Resending on a timer** was rejected by reasoning: a slow store would get everything twice, exactly
when it can't keep up. Calls are numbered and answered in order instead, so a skipped number proves a
loss, and silence is probed with empty calls. Nothing is sent twice unless it was lost.

**Logs with gaps.** If a store took only the next entry of a log, then after a cut it would be useless
until it had been refilled, which might take longer than the 500 ms that a client may wait. So a store
acknowledges from the writer's durable point on, and fills its gaps from its peers.

**Deltas, not pages, when a store is behind.** Fetching every page that differs is simpler. But a
delta is about 170 bytes and a page about 8,000, so a store that missed a second of writes would be
sent up to fifty times what it missed (reasoned, not measured). Each piece therefore carries its version on
disk, and a peer sends only what follows the asker's version.

**Measured** with `examples/load` (24 clients, 30,000 entries and about 200,000 page writes a second,
40,000 pages, a shared machine with a load average near 10):

| Store 0 | Appends, p99 in the worst second | Longest append | Ready again after |
|---|---|---|---|
| killed, and returned empty 2 s later | 15.4 ms | 21.5 ms | 7 s |
| killed, and returned with its disk | 8.4 ms | 35.3 ms | not within the 6 s that the run went on |

The second row disappointed. With so few pages each is written five times a second, so after two
seconds nearly all differ and many have a new image; the time goes into round trips of one question
at a time.

**Pacing a catch-up.** While nodes write, a store rests after each portion, in proportion to the time that the
portion took. Single runs with 30 million accounts at 100,000 transfers a second (`5f12820`), over the first 17 s:

| Portion | Rest | p99 in the worst seconds, ms | Ready after |
|---|---|---|---|
| 1 MiB | none | 37, 31, 25 | 26 s |
| 1 MiB | twice as long (chosen) | 33, 19, 18 | 31 s |
| 256 KiB | as long | 48, 47, 20 | not seen |

That is hardly a difference, and each run had one spike that we can't explain. At 120,000 a second on a noisy
host (`ad12424`) the cluster fell a second behind, with no slow syncs. The rest follows the stores' queues, and does
not see nodes that are short of processors on the same machine.

The rest was later replaced by a set pace, since [it took a slow network for a busy store](three-hundred-gigabytes.md).
