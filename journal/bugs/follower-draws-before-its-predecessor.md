# When the epoch changed, a later entry of an account got a lower id

Area: fast-paths. Kind: wrong. Outcome: fixed.

Shown by `fast-paths/follower_draws_before_its_predecessor.py`.

**Cause.** A writer's last draw lets its followers draw as soon as it is served. But the writer counted as having promised only once it had the
answer. If a new epoch made it drop that answer, it drew again, above its followers. A cancel request could drop the answer too.

**Fix.** The promise counts from the moment that the draw is sent, until it is known not to have been served. Any further draw then breaks it,
and the writer and its followers run again, unseen.

**Test.** `a_writer_whose_last_draw_is_lost_does_not_commit_ahead_of_its_follower` in the node's `scenarios/chains.rs`, which fails without the fix.
