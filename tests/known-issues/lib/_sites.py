"""What the scripts about copies share: a first site with a running backup, and a second that is restored or
promoted."""

import contextlib
import subprocess
import time

from harness import TIDEPOOL, Cluster

SMALL = ["--threads", 1]


def start(cluster, *args, binary=TIDEPOOL):
    """Starts a command that goes on running, and waits for its first line."""
    process = subprocess.Popen([binary, *map(str, args), "--dir", cluster.dir], stdout=subprocess.PIPE, text=True)
    if not process.stdout.readline():
        raise RuntimeError(f"tidepool {args[0]} ended")
    return process


def lose(cluster):
    for name in cluster.processes():
        cluster.kill(name)


@contextlib.contextmanager
def second_site(how, setup, work):
    """Runs `setup(first)`, starts the backup, runs `work(first)`, loses the first site, and gives the cluster that
    takes over.

    `how` is 'promote', 'restore', or 'restart', which gives the first site after a crash of all its processes.
    """
    with Cluster(nodes=2, flags=SMALL) as first, Cluster(nodes=2, flags=SMALL, offset=500) as second:
        archive, tools = first.scratch + "/archive", []
        try:
            setup(first)
            tools.append(start(first, "backup", "--follow", "--to", archive))
            if how == "promote":
                tools.append(start(second, "standby", "--from", archive))
            work(first)
            tools[0].terminate()  # It archives one last segment.
            if tools[0].wait(60):
                raise RuntimeError("the backup failed")
            lose(first)
            if how == "restart":
                first.up()
            else:
                second.cli(how, "--dir", second.dir, "--from", archive, check=True)
        finally:
            for tool in tools:
                tool.kill()
        yield first if how == "restart" else second


def restored(archive, question, *flags):
    """The answer in a new cluster that is restored from the archive, or else why the restore was refused."""
    with Cluster(nodes=1, flags=SMALL, offset=500) as heir:
        done = heir.cli("restore", "--dir", heir.dir, "--from", archive, *flags)
        return done.stderr.strip() if done.returncode else heir.connect().ok(question)


def within(seconds, holds):
    """Whether it comes to hold in that time."""
    deadline = time.time() + seconds
    while not holds():
        if time.time() > deadline:
            return False
        time.sleep(0.1)
    return True
