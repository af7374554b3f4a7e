"""A root authority, an issuing one below it, and a server that asks clients for certificates. With PEER set, that is a
PostgreSQL from PG_BIN.
"""

import contextlib
import datetime
import os
import shutil
import signal
import subprocess
import tempfile
import time

from _postgres import SOURCE, postgres
from harness import PEER, Cluster

CONFIG = """[ca]
default_ca = it
[it]
database = {0}.index
serial = {0}.serial
crlnumber = {0}.number
certificate = {0}.crt
private_key = {0}.key
new_certs_dir = .
default_md = sha256
policy = any
unique_subject = no
[any]
commonName = supplied
[authority]
basicConstraints = critical,CA:true
keyUsage = keyCertSign,cRLSign
[leaf]
basicConstraints = CA:false
subjectAltName = DNS:localhost,IP:127.0.0.1,DNS:dc1.bank.test,DNS:dc2.bank.test
"""


KEY = "-newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes"


def moment(seconds):
    return (datetime.datetime.now(datetime.UTC) + datetime.timedelta(seconds=seconds)).strftime("%y%m%d%H%M%SZ")


class Office:
    def __enter__(s):
        s.dir = tempfile.mkdtemp(prefix="defect-")
        return s

    def __exit__(s, *_):
        shutil.rmtree(s.dir)

    def openssl(s, line):
        subprocess.run(["/usr/bin/openssl", *line.split()], cwd=s.dir, check=True, capture_output=True)

    def read(s, name):
        return open(f"{s.dir}/{name}").read()

    def write(s, name, text):
        with open(f"{s.dir}/{name}.part", "w") as f:
            f.write(text)
        os.replace(f"{s.dir}/{name}.part", f"{s.dir}/{name}")

    def join(s, name, *parts):
        s.write(name, "".join(map(s.read, parts)))

    def issue(s, name, by=None, kind="leaf", seconds=86400):
        "Without `by`, it signs itself."
        for end, text in (
            ("cnf", CONFIG.format(name)),
            ("index", ""),
            ("serial", "1" + os.urandom(8).hex()[1:] + "\n"),
            ("number", "01\n"),
        ):
            s.write(f"{name}.{end}", text)
        s.openssl(f"req -new {KEY} -keyout {name}.key -out {name}.csr -subj /CN={name}")
        s.openssl(
            f"ca -batch -notext -config {by or name}.cnf {'' if by else '-selfsign'} -extensions {kind}"
            f" -in {name}.csr -out {name}.crt"
            f" -startdate {moment(-30 * 86400)} -enddate {moment(seconds)}"
        )

    def revoke(s, name, by):
        s.openssl(f"ca -config {by}.cnf -revoke {name}.crt -crl_reason CACompromise")

    def lists(s, *authorities):
        "Writes their latest lists to `clients.crl`."
        for it in authorities:
            s.openssl(f"ca -config {it}.cnf -gencrl -crldays 7 -out {it}.crl")
        s.join("clients.crl", *(it + ".crl" for it in authorities))

    @contextlib.contextmanager
    def server(s, crl=True):
        """It trusts `clients.crt`. Yields a function that has it read its files again, and one that logs in as `teller`
        with these certificates, and returns None if that works or else what was said."""
        s.issue("server")
        role, names = "create role teller login", ["server.crt", "server.key", "clients.crt"] + ["clients.crl"] * crl

        def login(endpoint, db):
            def attempt(*chain):
                s.join("shown.crt", *(it + ".crt" for it in chain))
                url = f"postgres://teller@{endpoint}/{db}?sslmode=require&sslcert={s.dir}/shown.crt&sslkey={s.dir}/{chain[0]}.key"
                done = subprocess.run(
                    ["psql", "-Xwc", "select", url], capture_output=True, text=True, env={"PATH": os.environ["PATH"]}
                )
                return done.stderr.strip() if done.returncode else None

            return attempt

        if PEER:
            with postgres() as c:
                data = c.one("show data_directory")

                def reload():
                    for name in names:
                        shutil.chown(shutil.copy(f"{s.dir}/{name}", data), os.stat(data).st_uid)
                    c.ok("select pg_reload_conf()"), time.sleep(1)

                with open(data + "/pg_hba.conf", "w") as f:
                    f.write("host all postgres all trust\nhostssl all teller all cert\n")
                for sql in (
                    role,
                    "alter system set ssl = on",
                    "alter system set ssl_ca_file = 'clients.crt'",
                    f"alter system set ssl_crl_file = '{'clients.crl' * crl}'",
                ):
                    c.ok(sql)
                reload()
                yield reload, login(SOURCE, "bank")
            return
        env = {
            "TIDEPOOL_TLS_" + flag: f"{s.dir}/{name}"
            for flag, name in zip(("CERTIFICATE", "KEY", "CLIENT_CA", "CLIENT_CRL"), names, strict=False)
        }
        os.environ.update(env)
        try:
            with Cluster(nodes=1) as cluster:
                cluster.connect().ok(role)

                def reload():
                    cluster.signal("node0", signal.SIGHUP), time.sleep(1)
                    # A node that is down would refuse everyone.
                    cluster.up(), cluster.connect().ok("select 1")

                yield reload, login(cluster.endpoint(), "tidepool")
        finally:
            for name in env:
                del os.environ[name]
