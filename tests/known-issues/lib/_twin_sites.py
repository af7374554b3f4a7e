"""Two paired sites with one repository, and the commands that an operator gives them."""

import os
import subprocess
import time

from harness import TIDEPOOL, Cluster
from pgwire import Lost, SqlError

SMALL = ["--threads", 1]


def soon(seconds, holds):
    "Whether it comes to hold in that time. A lost connection or an error counts as not yet."
    deadline = time.time() + seconds
    while time.time() < deadline:
        try:
            if holds():
                return True
        except (Lost, SqlError):
            pass
        time.sleep(0.1)
    return False


def ask(site, sql, **how):
    client = site.connect(**how)
    try:
        return client.ok(sql)
    finally:
        client.close()


class Twins:
    "`with Twins(setup) as t:` has the primary t.a, its standby t.b, and the running command of each in t.tool."

    def __init__(s, setup="", nodes=2, paired=True, backup_flags=(), standby_flags=(), standby_nodes=None):
        s.a, s.b = (
            Cluster(nodes, SMALL, cache_mib=128),
            Cluster(standby_nodes or nodes, SMALL, offset=500, cache_mib=128),
        )
        s.a.name, s.b.name, s.setup, s.repository, s.tool, s.started = (
            "a",
            "b",
            setup,
            s.a.scratch + "/repository",
            {},
            [],
        )
        pair = ["--paired"] if paired else []
        s.command = {
            s.a: ["backup", "--follow", *pair, "--to", s.repository, *backup_flags],
            s.b: ["standby", *pair, "--from", s.repository, *standby_flags],
        }

    def __enter__(s):
        try:
            s.a.up(), s.b.up()
            if s.setup:
                ask(s.a, s.setup)
            for site in s.a, s.b:
                s.start(site)
                assert soon(60, lambda site=site: os.path.getsize(site.scratch + "/tool.out")), s.log(site)
        except BaseException:
            s.__exit__()
            raise
        return s

    def __exit__(s, *_):
        for it in s.started:
            it.kill(), it.wait()
        s.b.__exit__(), s.a.__exit__()

    def spawn(s, site, *args, name="tool"):
        with open(f"{site.scratch}/{name}.out", "a") as out, open(f"{site.scratch}/{name}.log", "a") as log:
            s.started.append(subprocess.Popen([TIDEPOOL, *map(str, args), "--dir", site.dir], stdout=out, stderr=log))
        return s.started[-1]

    def start(s, site):
        s.tool[site] = s.spawn(site, *s.command[site])

    def kill_tool(s, site):
        s.tool[site].kill(), s.tool[site].wait()

    def log(s, site, name="tool"):
        with open(f"{site.scratch}/{name}.log") as f:
            return f.read()

    def promote(s, site, *flags, check=True):
        return site.cli("promote", "--from", s.repository, *flags, check=check)

    def switch(s, old, new):
        old.cli("step-down", check=True)
        s.promote(new)

    def await_equal(s, sql, seconds=30):
        assert soon(seconds, lambda: ask(s.a, sql) == ask(s.b, sql)), f"the sites differ: {sql}"


def crash(site):
    for name in site.processes():
        site.kill(name)
