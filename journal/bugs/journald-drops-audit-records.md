# Under the shipped unit, journald dropped audit records

Area: access. Kind: security. Outcome: fixed.

journald takes every line from the node, which then lets the statement run, and throws away those beyond its rate limit. So a role could bury a statement under 10,000 others.

**Fix.** The node's unit has a limit of its own that no node can reach.

**Wrong guess.** `LogRateLimitIntervalSec=0` and `LogRateLimitBurst=0`, which the manual of journald gives for "no limit". In a unit, systemd 252 takes them for "not set".
With journald's own burst at 50, it kept 181 records of 1,000 both with and without them.

**Test.** `scripts/try-units` runs one node under a real journald, and counts the records.
