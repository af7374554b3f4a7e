"""More ways to issue certificates and lists than `_chain_of_trust` has. With PEER set to anything, the server is
PostgreSQL.
"""

from _chain_of_trust import CONFIG, moment

DAY = 86400
SETTINGS = (
    CONFIG.replace("policy = any", "policy = any\ncrl_extensions = list")
    + """[list]
authorityKeyIdentifier = keyid
[policies]
basicConstraints = critical,CA:true
keyUsage = keyCertSign,cRLSign
certificatePolicies = critical,1.2.3.4
"""
)


def sign(office, name, out, by, kind="authority", seconds=DAY, signing=""):
    "Signs the request of `name`, so a second call renews it with the same key."
    office.openssl(
        f"ca -batch -notext -config {by}.cnf {'-selfsign' * (by == name)} -extensions {kind}"
        f" -in {name}.csr -out {out}.crt"
        f" -startdate {moment(-30 * DAY)} -enddate {moment(seconds)} {signing}"
    )
