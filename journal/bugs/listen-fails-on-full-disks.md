# On full disks, LISTEN fails, though reads are promised to go on

Area: stores. Kind: promise. Outcome: left.

Newly found, by `scripts/audit-bank` with 24 nodes: while the disks were full, nine listeners got 53100. With few nodes it seldom
shows, since each of them has the channel listed already.

A node's first LISTEN on a channel commits a row to the list of listeners (`notify/pending.rs`, `join_channels`), and the stores
have no room for it. The error is true, and nothing is lost or missed. But LISTEN is allowed to a READ ONLY transaction, and the audit
counts it as a read. It fails on `01ec486` too, there with 08007. A fix would let that row use the stores' reserve, or keep the list in memory.

`tests/known-issues/stores/listen_fails_on_full_disks.py` shows it.
