"""What a superuser writes on the source after a cutover is confirmed there, and never reaches tidepool.

Cause: the cutover only makes read-only the default, which BEGIN READ WRITE overrides, and can't keep a superuser out.

Should: the write is refused or copied.
"""

from _moving import SMALL, cut_over, eventually
from _postgres import SOURCE, postgres
from harness import Cluster, expect, main
from pgwire import Conn, Lost, SqlError


def run(attribute):
    with postgres() as source, Cluster(**SMALL) as cluster:
        source.ok(f"""create user app {attribute}; create table payments (id int primary key);
            grant insert on payments to app""")
        assert cut_over(cluster)[0]
        try:
            Conn(SOURCE, "app", db="bank").ok("begin read write; insert into payments values (1); commit")
        except (Lost, SqlError) as refusal:
            print("refused:", refusal)
            return
        target = cluster.connect()
        expect(eventually(lambda: target.ok("table payments"), 2), "tidepool lacks a confirmed payment")


def superuser():
    run("superuser")


def control():
    run("nosuperuser")


main(superuser, control)
