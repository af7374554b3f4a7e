# Chains under overload

**Problem.** On 24 nodes `journal-hot` did 26,600 transfers a second with 384 clients, and 8,500 with 1,536, at a p99 of a second.
The counters showed few cascades (0.07 a commit) and many withdrawn offers (0.35), so our first guess was the time limit on
offers. That was the last link of the cause, and not the first:

1. Two transfers from one busy customer follow each other on that account. The second reaches the bank's account first. Neither
   can commit, and dropping it drops everyone behind it on the bank's account.
2. That counted as a thousand wrong forecasts. The row then took none for 4,000 commits, and each of those cost a round trip.
3. Its queue outlasted the 25 ms after which a writer withdraws its offers, which dropped more followers.

**Options for the first.**

| Option | Verdict |
|---|---|
| Forecast only a transaction's last lock | No inversions, but a hot account that is locked first would pass on once a round trip. |
| A follower waits until its predecessor is durable before it takes another hot row | A link of the customer's chain then costs four round trips, which at 100 transfers a second is half of its time. |
| **The crowded row sets the follower aside until its predecessor has come** (`compute/cache/src/overtaking.rs`) | Built. It only delays a message, so it needs no argument for safety. |

**For the second,** a chain's length is now a window, as in TCP: a commit widens it by one, and a dropped follower narrows it by one.
Only a forecast that was really wrong runs up a debt. **For the third,** the limit follows how long commits take
(`compute/node/src/patience.rs`). We did not build a limit on running transactions for each node, since payday needs 60 there, and
24 times that is the overload.

| Six nodes on eight cores; clients | 120 | 480 | 1,500 |
|---|---|---|---|
| Before: transfers a second (p99, ms) | 12,053 (16) | 12,229 (197) | 4,914 (957) |
| With the first two | 13,298 (15) | 17,552 (52) | 13,929 (303) |

**Haste made it slower.** A node that held a chained row sent its frames past the relay, and didn't rest, for 3 ms. In `journal` one
transfer in twenty is chained, which kept most nodes in a hurry most of the time. But no one waits for a writer that has made a
forecast. With 576 clients and the relay always on, `journal` did 37,000 a second with that haste and 41,800 without (single runs
of 5 s on a quiet machine). Now only a writer without a forecast hurries.
