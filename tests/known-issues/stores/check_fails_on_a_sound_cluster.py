"""`check` exits with 1 only if it finds a problem. Each of these clusters is sound, and serves."""

import subprocess
import time

from harness import TIDEPOOL, Cluster, expect, main


def check(cluster):
    done = cluster.cli("check")
    expect(not done.returncode, f"the check failed: {(done.stdout + done.stderr).strip()}")


def index_function(call="squeeze"):
    """An indexed function calls another of the schema public, without naming that."""
    with Cluster(nodes=1, flags=["--threads", 1]) as cluster:
        cluster.connect().ok(f"""
            create function squeeze(text) returns text language sql immutable as $$select replace($1, ' ', '')$$;
            create function iban(text) returns text language plpgsql immutable as 'begin return upper({call}($1)); end';
            create table accounts (number text); create unique index on accounts (iban(number)); insert into \
accounts values ('de 12')""")
        check(cluster)


def silent_node():
    """The node that is comparing a table goes silent, and is evicted. A lock holds the comparison until then."""
    with Cluster(nodes=3, flags=["--threads", 1]) as cluster:
        client = cluster.connect()
        client.ok("create table t (id int primary key, v int unique)")
        client.ok("begin; alter table t add w int; prepare transaction 'a'")
        checking = subprocess.Popen(
            [TIDEPOOL, "check", "--dir", cluster.dir], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
        )
        try:
            time.sleep(2)
            node = client.one("select node from tidepool_activity where query like 'SELECT tidepool_check_table%'")
            client = cluster.connect((int(node[4]) + 1) % 3)
            cluster.pause(node[:5])
            time.sleep(5)
            client.ok("rollback prepared 'a'")
            said = checking.communicate(timeout=70)[0]
            expect(not checking.returncode, f"the check failed: {said}")
        except subprocess.TimeoutExpired:
            expect(False, "the check still waits, 70 s after the eviction")
        finally:
            checking.kill()


def control():
    index_function("public.squeeze")


main(index_function, silent_node, control)
