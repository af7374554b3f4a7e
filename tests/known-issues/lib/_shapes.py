"""Chains with chosen extensions. With PEER set to anything, the server is PostgreSQL."""

import os

from _chain_of_trust import KEY
from _offices import SETTINGS, sign

CA, LEAF = "basicConstraints=critical,CA:true\nkeyUsage=keyCertSign,cRLSign\n", "basicConstraints=CA:false\n"


BASE = SETTINGS.replace(
    "commonName = supplied", "organizationName = optional\ncommonName = supplied\nemailAddress = optional"
)


def make(o, name, by=None, ext=CA, subject=None, key=KEY, serial=None, **how):
    by = by or name
    for end, text in (
        ("cnf", BASE.format(name)),
        ("index", ""),
        ("serial", "1" + os.urandom(8).hex()[1:] + "\n"),
        ("number", "01\n"),
    ):
        o.write(f"{name}.{end}", text)
    if serial:
        o.write(by + ".serial", serial + "\n")
    o.write("ext", f"[it]\n{ext}\n[bank]\nO=bank\n")
    o.openssl(f"req -new {key} -keyout {name}.key -out {name}.csr -subj {subject or '/O=bank/CN=' + name}")
    sign(o, name, name, by, kind="it -extfile ext", **how)


def chain(o, root=None, issuing=None, teller=None, revoke=None, trusted=("root", "issuing")):
    if teller is None:
        teller = {}
    if issuing is None:
        issuing = {}
    if root is None:
        root = {}
    (
        make(o, "root", **root),
        make(o, "issuing", "root", **issuing),
        make(o, "teller", "issuing", **{"ext": LEAF, **teller}),
    )
    if revoke:
        o.revoke(*revoke)
    o.join("clients.crt", *(it + ".crt" for it in trusted)), o.lists("root", "issuing")
