"""An authority whose extendedKeyUsage has an OID under 2.25 admits no client. PostgreSQL and release 0.6 admit them.

Cause: `check_may_sign` (crates/common/net/src/authorities.rs) decodes every purpose, and takes no arc above 32 bits.
"""

from _chain_of_trust import Office
from _shapes import CA, chain
from harness import expect, main


def uuid_purpose():
    with Office() as office:
        purposes = "extendedKeyUsage=clientAuth,2.25.329800735698586629295641978511506172918"
        chain(office, issuing=dict(ext=CA + purposes))
        with office.server() as (_, login):
            expect(not login("teller"), "a valid certificate is refused")


main(uuid_purpose)
