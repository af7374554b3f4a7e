# Our own rules for chains of certificates had gaps

Area: access. Kind: security. Outcome: fixed.

Testers found seven chains that logged in though PostgreSQL refuses them: a revoked authority's earlier certificate, a revoked authority in a gap of the file, a list for another partition, an expired small root,
a certificate that is only for servers, and names outside constraints on mail or on directories. An authority whose `extendedKeyUsage` had an OID under 2.25 admitted no one.

**Cause.** webpki verifies a narrow profile up to a bare key, and all the rest was ours. Each of three rounds of fixes added rules, and missed others.

**Fix.** [OpenSSL verifies the chain](../chains-by-openssl.md).

**Test.** The last four of `authorities::*` in pgwire.

**Cost.** The program links the system's OpenSSL. Some weak or malformed chains that 0.6 admitted are refused, as by PostgreSQL. The changelog names them.
