"""A MATCH FULL foreign key accepts a row whose key is partly NULL, if the child has a partial index.

What a user sees: the child has `FOREIGN KEY (a, b) REFERENCES parent MATCH FULL` and the usual index for an optional
reference, `ON child (a, b) WHERE a IS NOT NULL`. `INSERT (NULL, 5)` commits, and so does an UPDATE. No parent has a
5.
PostgreSQL gives 23503. One connection is enough.

Promise: Q3 (foreign keys hold; none is left broken), Q1.

Cause (read; the control shows that the index decides): `CatalogSession::check_references` in
crates/sql/catalog/src/references.rs refuses a mixed key only if `Link::children` still finds a row that has it.
`Link::has_all_children` lets that search use an index that leaves out rows with a NULL in the key, which are the
very rows sought.

Should: each of these writes fails with 23503, whatever indexes the child has.
"""

from harness import Cluster, main, same


def attempt(index, write, deferred=""):
    with Cluster(nodes=1, flags=["--threads", 1]) as cluster:
        c = cluster.connect()
        c.ok(f"""create table parent (a int, b int, primary key (a, b)); insert into parent values (1, 1);
                 create table child (id int primary key, a int, b int, foreign key (a, b) references parent \
match full {deferred});
                 create index on child {index}; insert into child values (0, 1, 1)""")
        same(write, c.query(write)[-1].state, "23503")
        same("rows with half a key", c.ok("select * from child where (a is null) <> (b is null)"), [])


def insert():
    attempt("(a, b) where a is not null", "insert into child values (1, null, 5)")


def update():
    attempt("(a, b) where a is not null and b is not null", "update child set b = null where id = 0")


def deferred():
    attempt("(a, b) where a is not null", "insert into child values (1, null, 5)", "deferrable initially deferred")


def control():
    attempt("(a, b)", "insert into child values (1, null, 5)")


main(insert, update, deferred, control)
