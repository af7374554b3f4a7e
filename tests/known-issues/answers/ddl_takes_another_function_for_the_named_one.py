"""CREATE OR REPLACE, DROP and GRANT touch only the function with the signature that they name.

Arrays of two tables' rows are different types. So are two domains, and a domain and its base type.
"""

from harness import Cluster, main, same

SCHEMA = """create table credits (amount numeric); create table debits (amount numeric, reason text);
    create domain eur as numeric(12, 2); create domain jpy as numeric(12, 0);
    create function post(credits[]) returns text language sql as $$select 'credited'$$;
    create function fee(eur) returns text language sql as $$select 'euros'$$;
    revoke execute on function post, fee from public"""
POST, FEE = "select post('{}'::credits[])", "select fee(1::eur)"


def check(ddl, question, wanted):
    with Cluster(nodes=1) as cluster:
        client = cluster.connect()
        client.ok(SCHEMA)
        said, result = client.query(ddl)[-1], client.query(question)[0]
        same(f'after "{ddl}" ({said}), {question}', result.state or result.rows[0][0], wanted)


def replace():
    check(
        "create or replace function post(debits[]) returns text language sql as $$select 'debited'$$", POST, "credited"
    )


def drop_by_rows():
    check("drop function if exists post(debits[])", POST, "credited")


def drop_by_domain():
    check("drop function if exists fee(jpy)", FEE, "euros")


def drop_by_base_type():
    check("drop function if exists fee(numeric)", FEE, "euros")


def grant():
    check(
        "grant execute on function post(debits[]) to public",
        "select has_function_privilege('public', 'post'::regproc::oid, 'execute')",
        "f",
    )


def control():
    check("create or replace function post(debits) returns text language sql as $$select 'debited'$$", POST, "credited")


main(replace, drop_by_rows, drop_by_domain, drop_by_base_type, grant, control)
