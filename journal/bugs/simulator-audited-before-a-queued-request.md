# The simulator audited before a queued request had run

Area: stalls. Kind: promise. Outcome: fixed.

Found by the simulator, and traced by a review. `--seed 930019 --stack full --ranks --shortcuts all=default,seem_busy=on` failed the rule `durable` shortly before `18fd8b36`: "the last power cut has changed the tables". Nothing was lost. The second audit had one transfer more.

**Cause.** The checker was wrong. A client sent a whole transfer at 30.2319 s and hung up 0.9 ms later. The simulated admission control (`sql/turnstile.rs`), which holds 3% of requests for up to 300 ms, held this one for 296.4 ms.
A client that hangs up within 50 ms [has not given up on its request](../../docs/overload.md), so the transfer then ran, as it would on PostgreSQL. Its outcome was recorded as unknown.
But the director took "no client is left" for "no request is left", and began the first audit at 30.5238 s. The transfer waited for the audit's locks and committed behind it.

**Fix.** Before that audit, the director demands that every session has ended. The comparison of the two audits is as it was, and a session that outlives its client for good now fails too. Runs without a first audit still cut the power beside such requests.

**Test.** That seed passes on that build with only this change: the transfer commits at 30.535 s, and the audit begins at 30.574 s. Later builds take another course, and 100 runs of its shape at `48aa13e4` did not show it. So no seed in CI fails without the change.

**Cost.** None to the product.
