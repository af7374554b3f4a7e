# The login throttle stayed on, and a superuser waited behind a storm

Area: access. Kind: promise. Outcome: fixed.

After one busy moment, an idle node admitted 28 logins a second for as long as five clients kept coming. And in a storm of 2,000 at a busy node, a superuser waited for 12 to 19 s.

**Cause.** The throttle gave each login its time on arrival, and ended only when no one waited. Behind it, all logins shared one queue on their thread.

**Fix.** [Each turn is decided when it comes, and a login that is no part of the storm goes ahead](../pacing-logins.md).

**Tests.** Server `logins` and `background`, pgwire `lobby`, and the benchmark `operator-in-a-storm`.
