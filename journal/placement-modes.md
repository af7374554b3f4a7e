# What should travel: the three modes side by side

**Problem.** [The baseline](baseline.md) falls to about 1,100 transfers a second at 24 nodes. Pages
travel, and a row is locked through the log's sync. The question was how much each remedy gives, and
whether choosing per page can match the better fixed mode everywhere.

Commit `10ec7ec`, one 32-core machine, `tidepool workload`, pipelined, single runs of 4 s, all audits
passing. The 24-node `adaptive` and `operations` runs shared a spell in which the host withheld a lot
of CPU, so they compare with each other but understate both against the rest.

| Transfers a second (pages moved for each) | 1 node | 4 | 12 | 24 |
|---|---|---|---|---|
| `baseline`: pages and locks (`pgbench`, 96 clients) | 5,865 | 9,920 (2.3) | not run | 1,071 (4) |
| `pages`, with escrow | 52,900 | 45,400 (2.05) | 70,400 (2.56) | 83,200 (2.67) |
| `operations` | 57,900 | 108,600 (0.007) | 146,100 (0.011) | 115,000 (0.011) |
| `adaptive` | 48,400 | 110,500 (0.003) | 139,600 (0.005) | 115,900 (0.005) |

With one node the three modes are the same code, so that column shows the noise. There were 960
clients and 1 million accounts, and at 24 nodes 1,200 and 3 million.

| 24 nodes | `pages` | `operations` | `adaptive` |
|---|---|---|---|
| `--hot 100` | not run | 106,300 | 112,200 |
| one employer pays everyone | not run | 92,500 | 102,500 |
| each node has its own accounts | 176,200 | 132,100 | 169,700 |
| 19 reads for each transfer | 14,300 | 21,500 | 18,400 |

**Chosen: `adaptive`.** It matches `operations` where pages are shared and `pages` where they are not.

**Wrong guesses.**

- We expected travelling pages to collapse. With escrow they don't: 83,000 a second. Since an
  operation runs wherever it finds its page, nothing queues for a page. It was the locks.
- The read-mostly run moved 0.44 pages a transfer, and we blamed the rule for calling a node a page's
  main user. Raising its threshold from 4 visits to 9 changed nothing (21,100 and 22,000 a second, on
  another machine), because on a fresh cluster only 0.006 move. That run had followed the one with
  private ranges, and every page was on its way back home. We left the threshold alone.
