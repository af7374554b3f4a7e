"""After a dump is restored, a call may reach a later overload, if only a domain tells the two apart.

That is so in checks, indexes and generated columns, and anywhere if the domain has a length or a collation.
In a policy or a trigger it is so too, if the later overload is the one for the domain.

Cause: the text of such a call has no cast to the domain (`type_names` in ddl/src/settle.rs, and `casts_of_argument`).

Should: the restored call reaches the function that it reached before.
"""

from _dump import restored
from harness import Cluster, main, same


def run(base, definition, statement):
    with Cluster(nodes=1, flags=["--threads", 1]) as cluster:
        cluster.connect().ok(f"""create domain code as {base};
            create function kind(code) returns text immutable return 'code';
            {definition};
            create function kind(text) returns text immutable return 'text'""")
        same("the function that was called", restored(cluster).one(statement), "code")


def in_a_generated_column():
    table = "create table t (it text generated always as (kind('EUR')) stored)"
    run("varchar", table, "insert into t default values returning it")


def of_a_limited_length():
    run("varchar(3)", "create view v as select kind('EUR')", "table v")


def control():
    run("varchar", "create view v as select kind('EUR')", "table v")


main(in_a_generated_column, of_a_limited_length, control)
