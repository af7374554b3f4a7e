# A stored setting that no longer applied kept libpq from logging in

Area: access. Kind: promise. Outcome: fixed.

Found by the review of `69d893fa`: `access/stale_setting_locks_a_role_out.py`.

**Cause.** The warning was sent before AuthenticationOk.

**Fix.** It is kept until after. Sending AuthenticationOk first, as PostgreSQL does, would keep libpq from trying the next host when the session can't start. It costs nothing.

**Test.** `a_stored_setting_that_no_longer_applies_is_only_a_warning` in `cluster/logins.rs`.
