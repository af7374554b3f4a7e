"""`pg_stat_statements` keeps the value of ALTER ROLE ... SET if it is written without quotes.

Cause: `statistics/text.rs` takes a name for a constant only in a statement that begins with SET.

Should: it shows no constant.
"""

from harness import Cluster, main, same


def run(value):
    with Cluster(nodes=1, flags=["--threads", 1]) as cluster:
        client = cluster.connect()
        client.ok("create role app; create extension if not exists pg_stat_statements")
        client.ok(f"alter role app set app.key = {value}")
        same("texts with the value", client.ok("select query from pg_stat_statements where query ~ 'sesame'"), [])


def as_a_name():
    run("sesame")


def control():
    run("'sesame'")


main(as_a_name, control)
