# `go-back --accept-loss` left a quiet cluster open, and hung on a frozen one

Area: moving. Kind: loss. Outcome: fixed.

A second reading of [its last fix](accept-loss-leaves-both-sides-open.md) found four faults. They have no script.

- With a mistyped password or URL, a cluster that sent nothing for two seconds passed for dead, and both sides were open.
- So did one that answered, but had lost its slot.
- A node that took the connection and never answered held the command for ever.
- After a failure it said that PostgreSQL still followed, but had disabled the subscription. The next run lost all commits since.

**Cause.** It watched the worker, which is silent when idle, stuck or disabled. The driver's timeout covers only the socket.

**Fix.** PostgreSQL tries to log in to tidepool, by a subscription that is rolled back. A database is also known by its grant to the way back's role. The first contact has a deadline, and a failure enables the subscription again.

**Cost.** Up to 30 s beside a cluster that is frozen or out of reach, and two seconds less beside a dead one.

**Test.** The three tests on accepting loss in `cluster/closed_sides.rs`.
