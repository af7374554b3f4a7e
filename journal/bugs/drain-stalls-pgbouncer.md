# A drain stalled PgBouncer behind HAProxy

Area: operations. Kind: stop. Outcome: fixed.

A tester drained a node, and all payments stood still for 15 s.

**Cause.** The node failed `/ready` and refused logins at the same instant. Until its next check, HAProxy sent the pool's new connections there, and PgBouncer took the refusal for an outage.

**Fix.** If another node stays, `/ready` fails a second before logins do.

Test: cluster `a_balancer_has_time_to_notice_a_drain_before_logins_fail`. Cost: a drain takes a second longer.
