"""What the scripts about `import --follow` and the way back share."""

from _postgres import command

SMALL = dict(nodes=1, flags=["--threads", 2], cache_mib=128)


def show(done):
    said = done.stdout + done.stderr
    print("".join("  | " + line + "\n" for line in said.splitlines()), end="")
    return said


def cut_over(cluster, *flags):
    done = cluster.cli(*command(cluster, "--follow", "--cut-over", *flags))
    return done.returncode, show(done)
