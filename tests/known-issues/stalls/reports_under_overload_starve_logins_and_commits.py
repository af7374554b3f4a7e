"""On an overloaded node, a few hundred long queries keep every login out, and an open transaction's COMMIT queues
behind them.

What a user sees: a node's thread is saturated by short queries, and some connections run reports. New short
transactions are still
answered in a fraction of a second. But a login, a superuser's too, takes 30 to 70 s.
An open transaction that once computed for 10 ms gets no answer to its COMMIT for tens of seconds.
A report's `statement_timeout` may come 10 s late. There is no fault.

Promise: N2 (overload refuses no one; open transactions don't queue; no login is delayed by more than 8 s;
docs/connections.md: "A pool of any size is safe"), N3 (a timeout stops computing within about 1 s).

Cause (read; the control has the same overload from as many connections, with short queries only):
`Seat::begin_step` in
crates/app/server/src/node/admission/mod.rs puts each step of a login, and each step of a transaction that has
`worked` for 10 ms, at the back of one queue, `background`. That gets one slice in each round. So each message of a
login, and
each wakeup of a commit, waits for as many rounds as there are long queries. Nothing bounds that, and no interrupt
ends the wait.

Should: the login takes 8 s at most, and the COMMIT is answered about as soon as a new transaction is.
"""

import functools
import hashlib
import multiprocessing
import resource
import selectors
import threading
import time

from harness import Cluster, expect, main
from pgwire import Lost

resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
hashlib.pbkdf2_hmac = functools.cache(hashlib.pbkdf2_hmac)
SHORT, REPORT = (f"select count(*) from generate_series(1, {rows})" for rows in (3_000, 3_000_000))
BUSY, OTHERS = 200, 300


def keep_sending(work):
    selector = selectors.DefaultSelector()
    for connection, sql in work:
        selector.register(connection.s, selectors.EVENT_READ, (connection, sql))
        connection.start(sql)
    while True:
        for key, _ in selector.select():
            connection, sql = key.data
            connection.collect()
            connection.start(sql)


def attempt(others_send):
    with Cluster(nodes=1, flags=["--threads", 1]) as cluster:
        newcomer, payer, analyst = (cluster.connect(timeout=50) for _ in range(3))
        analyst.ok("set statement_timeout = '1s'")
        payer.ok("create table accounts (id int primary key, n int); insert into accounts values (1, 0), (2, 0)")
        work = [(cluster.connect(), sql) for sql in [SHORT] * BUSY + [others_send] * OTHERS]
        payer.ok("begin; select count(*) from generate_series(1, 500000); update accounts set n = 1 where id = 1")
        load = multiprocessing.get_context("fork").Process(target=keep_sending, args=(work,), daemon=True)
        load.start()
        time.sleep(10)
        took = {}

        def measure(what, action):
            began = time.time()
            try:
                action()
                took[what] = time.time() - began
            except Lost:
                took[what] = float("inf")

        actions = {
            "a login": lambda: cluster.connect(timeout=50),
            "the COMMIT": lambda: payer.ok("commit"),
            "a timeout of 1 s": lambda: analyst.query("select count(*) from generate_series(1, 1000000000)"),
            "a new transaction": lambda: newcomer.ok("update accounts set n = 1 where id = 2"),
        }
        threads = [threading.Thread(target=measure, args=it, daemon=True) for it in actions.items()]
        for it in threads:
            it.start()
        end = time.time() + 40
        for it in threads:
            it.join(max(0, end - time.time()))
        load.kill()
        took = {what: took.get(what, float("inf")) for what in actions}
        print(", ".join(f"{what}: {seconds:.1f} s" for what, seconds in took.items()))
        assert took["a new transaction"] < 3, "this machine is too busy"
        expect(took["a login"] < 10, "a login took over 10 s")
        expect(took["the COMMIT"] < 5, "the COMMIT of an open transaction took over 5 s")
        expect(took["a timeout of 1 s"] < 4, "a timeout of 1 s took over 4 s")


def beside_reports():
    attempt(REPORT)


def control():
    attempt(SHORT)


main(beside_reports, control)
