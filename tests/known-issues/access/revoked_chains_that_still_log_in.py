"""PostgreSQL (PEER=1) refuses each of these logins. All get in here, as in 0.6.

`earlier_certificate`: the root revokes the issuing authority's certificate that is in the file. The client sends
that authority's earlier, unexpired one (same key).

`gap_in_the_file`: the file has the root and the issuing authority, but not the one between. The root's list revokes
that, and the client sends it. (PostgreSQL admits no one with such a file.)

`other_partition`: the only list of the authority is a partition. It vouches for a certificate that names no
distribution point, whose status is unknown.

`expired_small_root`: the root in the file has expired, and has an RSA key of 1024 bits. (PostgreSQL admits no one
under such a key.)

`only_for_servers`: nsCertType=server. `email_outside`: the subject's emailAddress is outside the authority's name
constraints.

Promise: docs/security.md, "Every link of a chain is checked for its dates, its constraints and its revocation, also
if `--tls-client-ca` has it".

Cause (read), in crates/common/net/src: `Authorities::verify` tries the peer's certificates after the file's was
found revoked. `Ascent::climb` takes for a top whatever has no signer in the file, and `Certificate::authorship_of`
calls a signature disproven when ring only refuses the key's size. `List::covers` in pgwire/src/revocations.rs has
`Ok(None) => true`.
"""

from _chain_of_trust import Office
from _offices import DAY, sign
from _shapes import CA, LEAF, chain, make
from harness import expect, main


def refuses(prepare, *shown):
    with Office() as o:
        prepare(o)
        with o.server() as (_, login):
            expect(login("teller", *shown), "it logs in")


def renewed_and_revoked(o):
    chain(o), o.join("earlier.crt", "issuing.crt"), sign(o, "issuing", "issuing", "root"), o.revoke("issuing", "root")
    o.join("clients.crt", "root.crt", "issuing.crt"), o.lists("root", "issuing")


def three(o, *trusted):
    (
        make(o, "root"),
        make(o, "middle", "root"),
        make(o, "issuing", "middle"),
        make(o, "teller", "issuing", LEAF),
        o.revoke("middle", "root"),
    )
    o.join("clients.crt", *(it + ".crt" for it in trusted)), o.lists("root", "middle", "issuing")


def partition(o, ext=LEAF):
    chain(o, teller=dict(ext=ext))
    o.write(
        "issuing.cnf",
        o.read("issuing.cnf").replace("[list]\n", "[list]\nissuingDistributionPoint=critical,@part\n")
        + "[part]\nfullname=URI:http://bank.test/1.crl\n",
    )
    o.lists("root", "issuing")


def expired_root(bits):
    refuses(lambda o: chain(o, root=dict(key=f"-newkey rsa:{bits} -nodes", seconds=-DAY)))


def earlier_certificate():
    refuses(renewed_and_revoked, "earlier")


def gap_in_the_file():
    refuses(lambda o: three(o, "root", "issuing"), "issuing", "middle")


def other_partition():
    refuses(partition)


def expired_small_root():
    expired_root(1024)


def only_for_servers():
    refuses(lambda o: chain(o, teller=dict(ext=LEAF + "nsCertType=server")))


def email_outside():
    refuses(
        lambda o: chain(
            o,
            issuing=dict(ext=CA + "nameConstraints=critical,permitted;email:bank.test"),
            teller=dict(subject="/CN=teller/emailAddress=t@other.test"),
        )
    )


def control():
    (
        refuses(renewed_and_revoked),
        refuses(lambda o: three(o, "root", "middle", "issuing"), "issuing", "middle"),
        expired_root(2048),
    )
    refuses(lambda o: partition(o, LEAF + "crlDistributionPoints=URI:http://bank.test/2.crl"))


main(
    earlier_certificate, gap_in_the_file, other_partition, expired_small_root, only_for_servers, email_outside, control
)
