# One request outlasted an audit's patience of 12 s

Area: stores. Kind: stop. Outcome: no bug.

Listed without a script, from `journal/audits/rehearsals-and-survivors.md`. That run paused a node for 10 s, and had clients that linger with their locks. Its record was not kept, so the request itself can't be traced.

It was tried again with 18 clients on three hot rows, and three pauses of 10 s. The longest wait was 10.3 s on the paused node, and 1.6 s on the others. A request that has already queued for a lingering
lock for 2 s, and whose node is then paused, takes 12 s with nothing wrong, and no promise bounds that. This explains it, but does not prove it. One way to wait without end did exist, and
[is fixed](write-waits-for-a-page.md); it needed an unreadable page, which that run should not have had.
