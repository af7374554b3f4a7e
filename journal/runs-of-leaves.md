# Neighbouring leaves share a home

**Problem.** The goal was 10 frames for a transaction of `browse`, and far fewer for sysbench's `oltp_read_write`. On 11 nodes of one thread with 48 clients,
`0f2cabe1` sent 24 and 60. Frames carry several messages when the nodes are busy, so these vary with the machine.

| For a transaction, on `0f2cabe1` | `browse` | sysbench |
|---|---|---|
| Operations that leave the node | 17.0 | 35.8 |
| Waits: reads by key, which include one local guess for each query that needs it | 9.2 | 13.2 |
| Waits: scans; locks; a sequence; the commit | 2.0; 2.0; 1.0; 0.9 | 3.8; 3.8; 0; 0.9 |
| Waits: snapshots | 0.005 | 0.016 |

Snapshots were gone already. sysbench's largest item is its four ranges of 100 rows, each on three or four leaves with as many homes.

| Option | Verdict |
|---|---|
| Hash a page's number without its low bits | Neighbours are made by different shards, so their numbers aren't near. |
| Move a leaf to its neighbour when scans cross them | Every node needs a hint for every leaf, and it all starts again with each epoch. Not built. |
| Give a new leaf its source's home seven times in eight | Under random inserts the first home would get a third of 10,000 leaves. Not built. |
| **Choose the numbers of leaves that are made in order, so that runs share a home** | Chosen (`cache/src/runs.rs`). A home stays a function of the id, and nothing stored changes. |

**The gain by itself.** sysbench with 4 tables of 250,000 rows, test builds, one run of 4 s each on four busy cores. Pages were sent home at once
(`placement=operations`), as they are after a long run or a restart.

| | Frames | Socket writes | The nodes' µs |
|---|---|---|---|
| Before | 56.5 | 64.6 | 7,123 |
| After | 46.9 | 54.9 | 6,205 |

With the default placement and 100,000 rows, most leaves were still at the node that had loaded them, and it was 65.4 against 61.6.

**The price.** Sixteen neighbouring leaves of a large table are at one shard, so a hot range there is spread less finely. Small trees
are spread more evenly than by lot, and a busy tail as before. A change of members breaks up some runs, and only a rewrite of the table makes them again.

## Not solved

`browse` can't reach 10 by its reads. They are five trips that no copy can serve, since each reads a page that is being written: the account, its entries twice,
and the new transfer twice. That is 9 frames on 11 nodes if none is shared, and the transfer itself has the rest. sysbench's ten reads by key are 18 in the same way.
