"""sqlsmith fails as it reads the catalogs.

Cause: `pg_type` has no row for the type `internal`.

Should: it writes its first query.
"""

import subprocess

from harness import PASSWORD, Cluster, expect, main


def first_query():
    with Cluster(nodes=1, flags=["--threads", 1]) as cluster:
        cluster.connect().ok("create table t (id int primary key)")
        target = f"postgresql://{cluster.user}:{PASSWORD}@{cluster.endpoint()}/{cluster.database}"
        command = ["sqlsmith", f"--target={target}", "--dry-run", "--max-queries=1", "--seed=1"]
        done = subprocess.run(command, capture_output=True, text=True, timeout=60)
        expect(done.returncode == 0, f"sqlsmith ended with {done.returncode}: {done.stderr}")


main(first_query)
