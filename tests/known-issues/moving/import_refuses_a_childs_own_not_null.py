"""An import from PostgreSQL 18 can't create a child that makes an inherited column NOT NULL, as a primary key does.

Cause: that version's pg_dump writes `NOT NULL id` as a constraint of the table, which is a syntax error here
(`add_constraint` in ddl/src/table/constraint.rs). The import says so before it copies anything.

Should: import the child, as from earlier versions.
"""

from _moving import OLD, SMALL, tool, url
from _postgres import needs_postgresql, postgres
from harness import Cluster, expect, main


def imports(constraint: str) -> None:
    with postgres() as source, Cluster(**SMALL) as cluster:
        source.ok(f"create table payments (id int); create table archived ({constraint}) inherits (payments)")
        succeeded, said = tool(cluster, "import", OLD, "--to", url(cluster))
        expect(succeeded, said)


def own_primary_key() -> None:
    imports("primary key (id)")


def control() -> None:
    imports("unique (id)")


needs_postgresql(18)
main(own_primary_key, control)
