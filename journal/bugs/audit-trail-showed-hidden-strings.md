# The audit trail logged strings that it says it hides

Area: access. Kind: security. Outcome: fixed.

A tester found a card's number in the log, from the message of a routine's own 42501. A statement that mentioned a password showed the value of `SET app.key` and its `X'...'` strings. And a review noted that a cluster from 0.5 logged all strings by default.

**Cause.** A denial logged any message. The filter for passwords ran in place of the one for constants, and not after it. The default went by the age of the roles.

**Fix.** A message from RAISE is left out. Both filters run. `tidepool.audit_constants` is off unless it is set.

Tests: `passwords::a_new_cluster_logs_no_string_whatever_it_is_called`, `last_release::its_auditors_get_strings_only_if_they_ask`.
