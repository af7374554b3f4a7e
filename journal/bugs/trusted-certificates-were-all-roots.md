# Every certificate in a file of authorities was taken for a root

Area: access. Kind: security. Outcome: fixed.

A tester found three ways in. An expired authority in `--tls-client-ca` still admitted its clients, and so did an issuing authority that the root had revoked.
And a client's own certificate in that file could sign one for any user. `--ldap-ca` and an import's `sslrootcert` had the same fault.

**Cause.** Each became a trust anchor of rustls, which is only a name and a key. A path ended at the first one, and nothing looked at its dates, its constraints or the lists.

**Fix.** `tidepool_net::authorities` serves all three. Only a certificate that nothing else in the file could have signed is a root. The others are intermediates, which webpki checks as if the peer had sent them.
A root's dates, basic constraints, path length and usages are checked too, and every signer needs `keyCertSign`. One that is no authority vouches only for itself.
A server's self-signed certificate is now taken as it is, and a refusal of the directory's certificate is logged in plain words.

That fix shut out sound chains, and [was replaced](revocation-was-inferred-from-an-error.md).

**Cost.** With a root and an issuing authority in the file, `--tls-client-crl` needs the lists of both, as in PostgreSQL.

Tests: `authorities::*` of pgwire, and `directory::a_directory_is_trusted_by_its_own_certificate_and_not_by_an_expired_authority`.
