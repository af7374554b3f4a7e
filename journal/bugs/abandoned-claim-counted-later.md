# A claim that led to no takeover counted after the primary was paired anew

Area: backups. Kind: loss. Outcome: fixed.

A tester interrupted a forced `promote` just after its claim, opened the primary again and paired it. A later `promote` at the standby then needed no consent and closed no one, and a switchover lost the slots.

**Cause.** The primary took that claim's number for its own term. It passed a term only after a handover.

**Fix.** It also passes a claim that no segment has followed, by making the next one.

Test: `two_writers::a_claim_that_led_to_no_takeover_does_not_count_after_a_new_pairing`.
