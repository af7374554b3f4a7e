"""Small helpers for scripts that run DDL beside other work."""

import os
import select
import subprocess

from harness import PASSWORD


def has_answered(connection, seconds):
    """Whether the query that was started on the connection has been answered within so many seconds."""
    return bool(select.select([connection.s], [], [], seconds)[0])


def outcome(results):
    """Of the last statement: its SQLSTATE, or else its rows, or else its tag."""
    return results[-1].state or results[-1].rows or results[-1].tag


def client(cluster, program, *arguments, node=0, db=None):
    """Starts one of PostgreSQL's programs."""
    host, port = cluster.endpoint(node).rsplit(":", 1)
    line = [
        os.path.join(os.environ.get("PG_BIN", ""), program),
        "-h",
        host,
        "-p",
        port,
        "-U",
        cluster.user,
        "-d",
        db or cluster.database,
        *arguments,
    ]
    return subprocess.Popen(
        line,
        env=dict(os.environ, PGPASSWORD=PASSWORD),
        text=True,
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        stderr=subprocess.PIPE,
    )


def restore(cluster, script):
    """Runs a plain dump in a new database. Returns that one's name, and psql's errors."""
    name = "restored_" + os.urandom(4).hex()
    cluster.connect().ok(f"create database {name}")
    errors = client(cluster, "psql", "-q", db=name).communicate(script, timeout=60)[1]
    return name, [line for line in errors.splitlines() if "ERROR" in line]
