"""In spite of `tidepool.confine_code`, an ordinary role's view writes as the superuser, and keeps others' password
verifiers, when a superuser's materialized view is refreshed over it.

Promise: M3, and docs/moving.md ("Their volatile calls stay confined"). That such a view reads as the superuser is
documented,
but here it also hands what it reads to its own role's table.

Cause: `Binder::author_of_call` (query/src/bind/authors.rs) marks no STABLE call while a view is filled, though a
STABLE function may call a volatile one.
And a confined volatile call gets its arguments from unconfined reads.

Should: as for a plain SELECT of the view, nothing is written as the superuser, and the role gets no verifier.
"""

from harness import PASSWORD, Cluster, main, same


def attempt(expression, statement="refresh materialized view report"):
    with Cluster(nodes=1, flags=["--threads", 1]) as cluster:
        admin = cluster.connect()
        admin.ok(f"""create user app password '{PASSWORD}'; grant create on schema public to app; create table \
ledger (entry text);
            create user dba superuser password 'another';
            create function post(text) returns text language plpgsql as 'begin insert into ledger values ($1); \
return $1; end';
            create function quote(text) returns text stable language plpgsql as 'begin return post($1); end'""")
        app = cluster.connect(user="app")
        app.ok("""create table kept (value text); create view seen as select text 'a' as value;
            create function keep(text) returns text language sql as 'insert into kept values ($1) returning $1'""")
        admin.ok("create materialized view report as table seen")
        app.ok(f"create or replace view seen as select {expression} as value")
        admin.ok("set tidepool.confine_code = on")
        admin.query(statement)
        same("the ledger, on which the role has no right", admin.ok("table ledger"), [])
        same("verifiers that the role has", app.one("select count(*) from kept where value like 'SCRAM%'"), "0")


WRITE, READ = "quote('forged')", "keep((select rolpassword from pg_authid where rolname = 'dba'))"


def stable_function():
    attempt(WRITE)


def verifier():
    attempt(READ)


def control():
    for expression in WRITE, READ:
        attempt(expression, "table seen")


main(stable_function, verifier, control)
