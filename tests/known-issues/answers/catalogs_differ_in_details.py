"""The catalogs leave out two options that have no effect, and print a default's moment in UTC.

Causes: the stored forms of a view and a sequence have no place for those options. A default is kept as text.

Should: each as in PostgreSQL.
"""

from harness import Cluster, main, same


def shows(statements, wanted):
    with Cluster(nodes=1, flags=["--threads", 1]) as cluster:
        same(statements, cluster.connect().one(statements), wanted)


def no_barrier():
    shows(
        """create view v with (security_barrier = false) as select 1;
        select reloptions from pg_class where relname = 'v'""",
        "{security_barrier=false}",
    )


def unlogged_sequence():
    shows("create unlogged sequence s; select relpersistence from pg_class where relname = 's'", "u")


def zone_of_a_default(zone="Asia/Tokyo", offset="+09"):
    shows(
        f"""set timezone = '{zone}'; create table t (at timestamptz default '2020-01-01');
        select pg_get_expr(adbin, adrelid) from pg_attrdef""",
        f"'2020-01-01 00:00:00{offset}'::timestamp with time zone",
    )


def control():
    zone_of_a_default("UTC", "+00")


main(no_barrier, unlogged_sequence, zone_of_a_default, control)
