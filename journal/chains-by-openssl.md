# OpenSSL verifies chains of certificates

**Problem.** We promise PostgreSQL's checks. With webpki below and 600 lines of our own above, [three](bugs/trusted-certificates-were-all-roots.md) [rounds](bugs/revocation-was-inferred-from-an-error.md)
[of fixes](bugs/constrained-root-shut-its-clients-out.md) each admitted or refused some chain wrongly, and [eight more](bugs/own-rules-for-chains-had-gaps.md) were known.

| Option | For | Against |
|---|---|---|
| More rules of our own | No new library | The reference is OpenSSL's behaviour, which we could only ever approach |
| webpki alone | Least code | Tried in the first round. It checks nothing of an anchor, and refused seven chains that PostgreSQL admits |
| OpenSSL, compiled in | No library to install | A longer first build, and a release of ours for each of its fixes |
| The system's OpenSSL | It is what PostgreSQL calls, and the system keeps it up to date | `libssl-dev` to build, and `libssl3` to run |

We chose the last. TLS itself stays with rustls, which also checks the handshake's signature and a server's name.

**What is still ours,** since 0.6 allowed it or the manual promises it:

- A file may lack the root. The chain that OpenSSL has found is then verified with its top as the anchor. `PARTIAL_CHAIN` alone would stop at the first certificate of the file, which was the first round's bug.
  With lists in use, a file that has any root needs whole chains: no one can tell a gap from an unrelated authority, and a client need not send the revoked one between.
- Two authorities may have one name and no key identifiers. OpenSSL takes the first, so we take a wrong one out and ask again.
- Every list counts. OpenSSL goes by the best one, so we also look each link up in all lists that its signer has signed.

**A wrong guess.** We took the top of OpenSSL's chain for a root or an orphan. But it also stops at a new key that an old one of the same name has signed, which an existing test showed.
