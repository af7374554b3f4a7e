# Clients with an old password locked out those with the new one

Area: access. Kind: promise. Outcome: fixed.

Found by the review of `69d893fa`: `access/stale_password_locks_the_application_out.py`. Behind one proxy, every login with the right password timed out.

**Cause.** After wrong passwords a right one was held back too, for up to 5 s, which is a usual time limit.

**Fix.** A right password waits for 1 s at most. libpq's shortest limit is 2 s.

**Cost.** A guesser who hangs up after a second of silence gets one guess a second on each connection, and not one in five.

**Test.** `only_a_guesser_waits_and_longer_each_time` in `pgwire/src/throttle.rs`, which asserted the 5 s.
