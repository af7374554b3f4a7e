"""An import needs consent if a generated column's function was only moved, and fails if an empty table is dropped.

Causes: SET SCHEMA leaves the same trace as OR REPLACE (`DOUBTS_ABOUT_GENERATED` in import/src/inventory.rs). A table
without blocks is never read, and looks like one that was dropped before its size was (import/src/rows.rs).

Should: both imports succeed.
"""

import os
from pathlib import Path

from _moving import SMALL, tool
from _postgres import PROGRAMS, SOURCE, command, postgres
from harness import Cluster, expect, main


def imports(before: str = "select", after_the_dump: str = "select") -> None:
    with postgres() as source, Cluster(**SMALL) as cluster:
        source.ok("""create schema other; create function fee(int) returns int immutable return $1 / 100;
            create table t (id int primary key, f int generated always as (fee(id)) stored);
            create index on t (fee(id)); create table scratch (id int)""")
        source.ok(before)
        wrapper = Path(cluster.scratch, "pg_dump")
        wrapper.write_text(f"""#!/bin/sh -e
            {PROGRAMS}/pg_dump "$@"
            case "$*" in *post-data*) psql -qX postgres://postgres@{SOURCE}/bank -c '{after_the_dump}' >&2 ;; esac""")
        wrapper.chmod(0o755)
        succeeded, said = tool(cluster, *command(cluster), env={"PATH": f"{cluster.scratch}:{os.environ['PATH']}"})
        expect(succeeded, said)


def moved_function() -> None:
    imports(before="alter function fee set schema other")


def dropped_empty_table() -> None:
    imports(after_the_dump="drop table scratch")


def control() -> None:
    imports()


main(moved_function, dropped_empty_table, control)
