"""A round trip through pg_dump and psql."""

import subprocess

from _postgres import PROGRAMS
from harness import PASSWORD


def restored(cluster):
    """Dumps the cluster's database into a new one, and connects to that."""
    server = f"postgres://{cluster.user}:{PASSWORD}@{cluster.endpoint()}"
    copy = cluster.database + "_restored"
    cluster.connect().ok(f"create database {copy}")
    dump = subprocess.check_output([f"{PROGRAMS}/pg_dump", f"{server}/{cluster.database}"])
    subprocess.check_output([f"{PROGRAMS}/psql", "-X", "-v", "ON_ERROR_STOP=1", f"{server}/{copy}"], input=dump)
    return cluster.connect(db=copy)
