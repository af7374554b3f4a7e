# A thinner engine

**The problem.** Below `Transaction`, a pipelined transfer passed 15 to 19 messages. Each was a 208-byte enum, which postcard decoded in about 900 instructions and encoded in 550,
and which was copied half a dozen times on each side. Every call of the engine paid for two clocks, a list of wakers and a look at all that could want a round, in code that was compiled anew for each call.

**How we knew.** Callgrind's tree on four nodes, and `perf` by source line. `payday` with 64 clients took 255,000 instructions: 98,000 in the connections, 19,000 to decode and dispatch mail,
15,000 to send it, and 20,000 in `memcpy`.

## The options

| | |
|---|---|
| A serde format with fixed widths, for all messages | Varints were only a fifth of the decoding. The rest was serde's nested results, and their copies. Not built. |
| Boxing operations, so that a move is a pointer's | It touches every handler of the cache, and adds an allocation. Not built. |
| **Layouts by hand for operations and answers, with postcard for whatever is rare in them** | `transport/layout.rs`. The page and the key come first, so a batch is warmed from its bytes, and each message is decoded straight into its handler's argument (`live/mail.rs`). |

## What each change gained

Thousands of instructions for a transfer of `payday`, as sums over the functions concerned. Together they took it **from 255 to 231**.
`orm` with 16 clients went from 585 (670 in an earlier run) to 532, and a read by key from 41 to 39. Several other runs under valgrind ended in a demotion, with either build.

| Change | Before | After |
|---|---|---|
| Decoding in place, and no queue for an answer | 19 | 8 |
| Encoding where the message lies, and visiting only the peers that have mail | 15 | 7 |
| The hub: no clock for a poll that finds nothing, no wakers for a question, and no second set of those who wait | 8.3 | 6.5 |
| One edit is spliced into its row | 3.5 | 2.6 |
| A pruned row is worked out once | 3.6 | 1.8 |

Messages are larger, since numbers have their full width. A frame's cost is its system call, and frames stayed as many.

On four busy cores, 4x1, in three alternating runs of 4 s, the nodes' user µs were these. The host kept a tenth of the time in each first run of the new build.

| | Before | After |
|---|---|---|
| `payday`, 180 clients | 124; 118; 117 | 119; 99; 108 |
| `orm`, 48 clients | 392; 417; 393 | 428; 358; 368 |

**The goals are missed by far:** 350,000 instructions for `orm`, 15,000 for a read by key, and 80 µs for `payday`.

## What failed

By turns on 24x1 with 32 cores, in 16 rounds. The commit "Try rounds without a second poll, and routing ranked locks in batches" has the code.

| | The rate without it | The control |
|---|---|---|
| A thread that has just woken makes its round at once, with one flush and no second `epoll_wait`: `orm` | 0.99 | 1.00 |
| The same: `payday-interactive`, while the host kept 18% | 0.98 | 1.02 |
| Ranked reservations find their leaves in batches, as claims do: `payday`, 2 million accounts | 0.99 | 0.98 |

**Wrong guesses.** That one call for a read by key would bring it near its goal. Of 41,000 instructions, all six calls take 10,000, and most of those are the read. And that ticks are a tenth of `orm`: valgrind
gives each transfer a dozen times as many.

## Where the rest is

- **`payday` on 24x1 waits for rounds, and not for cores.** At 1,080 clients a fifth of the machine is idle, so saved CPU shows only with more clients.
- About a fifth of a shard's time falls on loads and prefetches that miss: footprints, the allocator's next block, routes, homes and pages.
- The rest is code that is cold at each wake-up. So [its layout](profile-guided-builds.md) gains more than any of the above.
- A shard's `Transaction` has 1,912 bytes, a `Want` 120 and an `Item` 272. They are still copied and prefetched whole.
- In `sysbench`, ranges take 1.6 of 4.4 million instructions. For each row, decoding takes 660, and testing again the bounds that chose the range 430. Batches were not built.
