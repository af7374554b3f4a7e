# A revoked certificate logged in if an older list came first

Area: access. Kind: security. Outcome: fixed.

An operator appended the authority's new list to the file of `--tls-client-crl`, and the certificate that it revoked still logged in. A list that had expired was trusted too.

**Cause.** rustls consults only the first list that speaks for a certificate, and checks no list's end unless it is asked to.

**Fix.** The lists are sorted by their time and then their number, newest first, and their ends are enforced. An end would then have needed a restart of every node each few days,
so the file is read again when a handshake finds it changed. Sessions of TLS 1.2 are no longer resumed, which would have skipped the check. The log says why a certificate was refused.

**With it.** A node's own certificate may be of version 1, as `openssl x509 -req` makes it before 3.2. A client's still may not, since that would take a second verifier of chains. The log says so, with the remedy.

**Test.** pgwire `certificates`.
