"""Under `confine_code`, a grantee's trigger should have only its maker's rights (docs/moving.md).

Restored from a dump of PostgreSQL's, it passes its maker's arguments to a superuser's function, which runs unconfined.

Cause: such a dump is the same whoever made the trigger, and the owner's own must keep its rights.
"""

from harness import Cluster, expect, main

SCHEMA = """create role app; create table t (id int); grant trigger on t to app; create table vault (id int);
    create function wipe() returns trigger language plpgsql as
        $$ begin execute format('delete from %s', tg_argv[0]); return null; end $$"""
TRIGGER = "create trigger it after insert on t execute function wipe('vault')"


def fire(making):
    with Cluster(1, ["--threads", 1], cache_mib=128) as cluster:
        admin = cluster.connect()
        admin.ok(SCHEMA), admin.ok(f"{making}; {TRIGGER}"), admin.ok("reset role; set tidepool.confine_code = on")
        expect(admin.query("insert into t values (1)")[-1].state == "42501", "the trigger has emptied the vault")


def restored():
    fire("set check_function_bodies = false")


def control():
    fire("set role app")


main(restored, control)
