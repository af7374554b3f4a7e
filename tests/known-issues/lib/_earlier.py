"""A cluster that the last release runs first. EARLIER names its program."""

import os
import subprocess

from harness import PASSWORD, TIDEPOOL, Cluster

EARLIER = os.environ.get("EARLIER")


class Upgraded(Cluster):
    """It starts on the earlier release. `upgrade` stops every process, and starts this release on the same
    stores."""

    binary = EARLIER

    def cli(s, *args, timeout=120, check=False, env=None):
        if env is None:
            env = {}
        if not s.binary:
            raise RuntimeError("set EARLIER to the program of the last release")
        env = dict(os.environ, TIDEPOOL_PASSWORD=PASSWORD, PGPASSWORD=PASSWORD, TIDEPOOL_DIR=s.dir, **env)
        done = subprocess.run([s.binary, *map(str, args)], env=env, capture_output=True, text=True, timeout=timeout)
        if check and done.returncode:
            raise RuntimeError(f"tidepool {args[0]}: {done.stderr}")
        return done

    def upgrade(s, by_force=False):
        if by_force:
            for name in s.processes():
                s.kill(name)
        else:
            s.cli("down", check=True)
        s.binary = TIDEPOOL
        s.up()
