# A revocation was inferred from webpki's choice of error, and sound chains were refused

Area: access. Kind: security. Outcome: fixed.

A tester attacked [the check of whole chains](trusted-certificates-were-all-roots.md).

- A certificate that any but the longest-lived list revoked logged in, if the client also sent an expired certificate with its authority's name (0.6 too), or the file had one.
- A root that was renewed in another type of string could not revoke its issuing authority.
- Seven chains that 0.6 and PostgreSQL admit were refused: two generations under the same names, and issuing authorities with critical policies or an algorithm that ring lacks.
- An authority with a serial number of 32 bytes stopped every node in a rollout.
- A leaf's `keyUsage` was not checked.

**Cause.** webpki consults one list for each link, and returns the highest-ranked error of all the paths that it tried. We asked it again with other lists, and took any error but `CertRevoked` for "not revoked".
The file's issuing authorities were given to it as intermediates, which must meet its narrow profile. Their signers were found by the bytes of a name, and x509-cert parsed them strictly.

**Fix.** Every certificate of the file is an anchor again, as in 0.6, and webpki gets no lists. For each path that it verifies, `Ascent` follows the chain on through the file, and checks every link's dates and constraints.
Each link is looked up in every list that its signer's key has signed. Signers are found by signature, and names compared as OpenSSL does. `tidepool_net::certificate` decodes only the fields that a check needs.

Trying every order of lists would have cost a power of their number, and still hung on the ranking. A library with more algorithms needs CMake or OpenSSL.

**Cost.** Where ring lacks a root's algorithm, its lists are taken by name and key identifier. They can revoke anything, but vouch only for an authority that the file has. Unknown critical extensions of a certificate in the file are ignored, as in 0.6.
A leaf whose `keyUsage` rules out TLS is now refused.

Tests: `authorities::*` of pgwire from `an_expired_namesake_hides_no_revocation` on, and `certificates::an_issuing_authority_in_the_file_is_admitted_and_revoked_whatever_its_roots_algorithm`.
