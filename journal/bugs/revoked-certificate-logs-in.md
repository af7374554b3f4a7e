# A revoked certificate logged in if an older list came first

Area: access. Kind: security. Outcome: fixed.

An operator appended the authority's new list to the file of `--tls-client-crl`, and the certificate that it revoked still logged in. A list that had expired was trusted too.

**Cause.** rustls consults only the first list that speaks for a certificate, and checks no list's end unless it is asked to.

**Fix.** Any list of its authority that names a certificate now revokes it, and the lists' ends are enforced. An end would then have needed a restart of every node each few days,
so the file is read again when a handshake finds it changed. Sessions of TLS 1.2 are no longer resumed, which would have skipped the check. The log says why a certificate was refused.

**Wrong guess.** The first fix sorted the lists, newest first. A list that was signed ahead of time then hid today's. And a list that was appended to a file without a last line break
was passed over by the reader of PEM. So no order decides any more, and a file with a part that can't be read is refused whole.

**With it.** A node's own certificate may be of version 1, as `openssl x509 -req` makes it before 3.2. A client's still may not, since that would take a second verifier of chains. The log says so, with the remedy.

**Test.** pgwire `certificates`.
