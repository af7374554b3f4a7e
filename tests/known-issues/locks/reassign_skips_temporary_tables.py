"""REASSIGN OWNED passes over another connection's temporary table, which only that connection's catalog has."""

from harness import Cluster, main, same


def run(kind):
    with Cluster(nodes=1) as cluster:
        admin, user = cluster.connect(), cluster.connect()
        admin.ok("create role leaver superuser; create role heir")
        user.ok(f"set role leaver; create {kind} table notes (line text)")
        admin.ok("reassign owned by leaver to heir")
        same("the owner", user.one("select relowner::regrole::text from pg_class where relname = 'notes'"), "heir")


def temporary():
    run("temporary")


def control():
    run("")


main(temporary, control)
