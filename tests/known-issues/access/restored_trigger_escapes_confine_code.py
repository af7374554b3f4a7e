"""After a dump is restored, an ordinary role's trigger runs as its table's owner in spite of `tidepool.confine_code`.

Cause: a dump does not name a trigger's author, so its arguments count as the owner's, who is a superuser here.

Should: the role does not become a superuser.
"""

from _dump import restored
from harness import PASSWORD, Cluster, main, same


def run(connect):
    with Cluster(nodes=1, flags=["--threads", 1]) as cluster:
        cluster.connect().ok(f"""create user app password '{PASSWORD}'; create table t (id int); grant all on t to app;
            create function obey() returns trigger language plpgsql as 'begin execute tg_argv[0]; return new; end'""")
        cluster.connect(user="app").ok(
            "create trigger g before insert on t for each row execute function obey('alter role app superuser')"
        )
        admin = connect(cluster)
        admin.ok("set tidepool.confine_code = on")
        answer = admin.query("insert into t values (1)")[-1]
        assert answer.state in (None, "42501"), answer
        same("app is a superuser", admin.one("select rolsuper from pg_roles where rolname = 'app'"), "f")


def from_a_dump():
    run(restored)


def control():
    run(Cluster.connect)


main(from_a_dump, control)
