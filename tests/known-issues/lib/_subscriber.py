"""A PostgreSQL that subscribes to a small cluster. With PEER, that server must have wal_level = logical."""

import os
import re
import time

import harness
from _postgres import needs_postgresql, postgres
from harness import Cluster


def replicate(schema, transaction, question, options="", schema_there=None):
    """Both sides start with `schema`, and the publisher commits `transaction`. Returns what the subscriber then
    answers to `question`,
    or a sentence if it has stopped at an error."""
    needs_postgresql(15)
    with Cluster(nodes=1, flags=["--threads", 1]) as cluster, postgres() as copy:
        bank, (host, port) = cluster.connect(), cluster.endpoint().split(":")
        bank.ok(schema + "; create table done (id int primary key)")
        copy.ok((schema_there or schema) + "; create table done (id int primary key)")
        bank.ok(f"create publication books for all tables {options}; create publication marks for table done")
        name = "copy_" + os.urandom(4).hex()
        copy.ok(f"""create subscription {name} connection 'host={host} port={port} user={cluster.user} \
password={harness.PASSWORD} dbname={cluster.database}'
                    publication books, marks with (copy_data = false, disable_on_error)""")
        try:
            bank.ok(f"begin; {transaction}; commit")
            bank.ok("insert into done values (1)")
            deadline = time.time() + 40
            while not copy.ok("table done"):
                if copy.one("select subenabled from pg_subscription") == "f":
                    with open(copy.one("show data_directory") + "/log") as log:
                        return "the subscriber has stopped: " + re.findall(r"ERROR: +(.*)", log.read())[-1]
                assert time.time() < deadline, "the subscriber neither follows nor stops"
                time.sleep(0.1)
            return copy.ok(question)
        finally:
            copy.query(f"drop subscription {name}")
