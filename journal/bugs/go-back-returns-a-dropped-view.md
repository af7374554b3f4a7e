# A return gave back a view or a definer's function that had been dropped

Area: moving. Kind: security. Outcome: fixed.

Found by an independent test of the operator's tools: `go_back_restores_revoked_rights.py`. A role could read through them again, and `go-back` had named nothing.

**Cause.** Rights were compared only on objects that both sides have.

**Fix.** It also names the rights on a view or SECURITY DEFINER function that only PostgreSQL has, unless that is an extension's or lends nothing.

**Test.** `way_back::views_and_definers_that_were_dropped_on_tidepool_are_named`.

**Cost.** One that the import left out as unsupported needs `--accept-old-rights` too.
