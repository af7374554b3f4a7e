"""SET CONSTRAINTS inside a trigger can make the check of an updated child come too early, so it gets a needless 23503.

Cause: PostgreSQL drops the check of a row's replaced version. Here a statement's own check stays, and a withdrawn one
is queued anew, where SET CONSTRAINTS finds it.

Should: each commits, since the parent comes in time.
"""

from harness import Cluster, main, same

PARENT = "insert into parent values (5)"


def commits(key, triggers):
    with Cluster(nodes=1, flags=["--threads", 1]) as cluster:
        client = cluster.connect()
        client.ok(f"""create table parent (id int primary key);
            create table child (parent int references parent {key}, n int);
            create function run() returns trigger language plpgsql as 'begin execute tg_argv[0]; return null; end'""")
        for name, when, sql in triggers:
            client.ok(f"""create constraint trigger "{name}" after insert on child {when}
                for each row execute function run('{sql}')""")
        same("the error", client.query("insert into child values (5, 0); update child set n = 2")[-1].state, None)


def deferred_by_a_trigger():
    early = ("A", "", "set constraints all deferred; update child set n = 1")
    commits("deferrable", [early, ("z", "initially deferred", PARENT)])


def immediate_by_a_trigger():
    commits("initially deferred", [("z", "initially deferred", f"set constraints all immediate; {PARENT}")])


def control():
    commits("initially deferred", [("z", "initially deferred", PARENT)])


main(deferred_by_a_trigger, immediate_by_a_trigger, control)
