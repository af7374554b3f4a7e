# A node with a bare command line admitted cleartext from other machines

Area: access. Kind: security. Outcome: fixed.

Found by the review of `69d893fa`, among the manual's caveats.

**Cause.** TLS was required only once a certificate was given, since `tidepool workload` and the auditor spoke none.

**Fix.** `--require-tls` defaults to `remote`. The workload uses TLS off loopback, and on it if the server insists. The auditor starts its nodes with `never`.

**Cost.** A remote client without TLS gets 28000 until it turns TLS on.

**Test.** `off_loopback_tls_is_required_or_its_lack_is_shown` in `cluster/strangers.rs`, which asserted the old default. It now expects of no flag what it expected of `remote`, and runs the workload.
