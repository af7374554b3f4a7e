"""No one writes on a standby, and at a promotion "its sessions end, so that pools reconnect".

One node of the second site is silent just while the cluster becomes a standby, or is promoted. It then returns,
and an idle connection to it, such as a pool's, is used again.
"""

import contextlib
import signal
import time

from _by_hand import sites
from harness import expect, main, same
from pgwire import Lost


@contextlib.contextmanager
def two_sites():
    with sites("first", "second") as (first, second):
        first.start()
        second.start()
        first.connect().ok(
            "create table payments (id int primary key); insert into payments select generate_series(1, 100)"
        )
        first.tool("backup", "--follow", "--to", first.scratch + "/archive", says="is complete")
        yield second, first.scratch + "/archive"


@contextlib.contextmanager
def silence(site, is_silent):
    if is_silent:
        site.running["node1"].send_signal(signal.SIGSTOP)
        time.sleep(4)
    yield
    site.running["node1"].send_signal(signal.SIGCONT)
    time.sleep(1)
    site.wait("node1")


def ask(connection, sql):
    try:
        return connection.query(sql)[-1]
    except Lost:
        return None


def writes_on_the_standby(is_silent=True):
    with two_sites() as (second, archive):
        pooled = second.connect(1)
        with silence(second, is_silent):
            second.tool("standby", "--from", archive, says="serves reads")
        answer = ask(pooled, "delete from payments")
        expect(not answer or answer.state, f"the standby answered {answer}")
        second.cli("promote", "--from", archive, check=True)
        same("payments after the promotion", second.connect().one("select count(*) from payments"), "100")


def read_only_after_the_promotion(is_silent=True):
    with two_sites() as (second, archive):
        second.tool("standby", "--from", archive, says="serves reads")
        pooled = second.connect(1)
        with silence(second, is_silent):
            second.cli("promote", "--from", archive, check=True)
        answer = ask(pooled, "insert into payments values (101)")
        expect(
            not answer or answer.state != "25006", f"a session of the promoted cluster is still open, and gets {answer}"
        )


def control():
    writes_on_the_standby(False)
    read_only_after_the_promotion(False)


main(writes_on_the_standby, read_only_after_the_promotion, control)
