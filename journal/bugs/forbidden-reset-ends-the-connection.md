# A RESET that is never allowed ended the connection

Area: access. Kind: promise. Outcome: fixed.

Found by a test of [the fix](failed-reset-is-handed-on.md): `access/failed_reset_ends_the_connection.py`. `RESET max_connections` got FATAL 08007 in place of ERROR 55P02.

**Cause.** `may_pass` (`session/src/request.rs`) took all of class 55 for failures that pass.

**Fix.** 55P02 is none, and it leaves nothing for a pool's next client, since no one could have changed that setting. It costs nothing.

**Test.** `a_reset_that_is_never_allowed_is_an_ordinary_error` in `protocol/resets.rs`.
