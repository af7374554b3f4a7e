"""Runs the main job, and prints one table of where its time went.

    benchmarks/breakdown here --logs out --nodes 3 --accounts 100000 --run '--rate 2000 --seconds 5'
    benchmarks/breakdown part --logs out --dir DIR --me HOST --stores HOSTS --nodes HOSTS --loaders HOSTS
    benchmarks/breakdown table out

Run `part` on every machine at once, with the same flags but for --me and the variables that benchmarks/machine
needs. Then gather their --logs under one folder, for `table`. `here` does both, with processes for machines.
"""

import argparse
import os
import secrets
import subprocess
import sys
import tempfile
from contextlib import ExitStack
from pathlib import Path

from .. import processes
from ..cases import HERE, BenchmarkError
from ..servers import DEFAULT_PROGRAM
from . import record, table
from .part import Part

TARGET = "--rate 150000 --clients 5000 --seconds 60 --warmup-seconds 5"


def parse() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    commands = parser.add_subparsers(dest="command", required=True)
    here, part = commands.add_parser("here"), commands.add_parser("part")
    commands.add_parser("table").add_argument("logs", type=Path)
    for add in here.add_argument, part.add_argument:
        add("--logs", type=Path, required=True, help="where records and logs are left")
        add("--accounts", type=int, default=30_000_000)
        add("--run", action="append", metavar="'FLAGS'", help=f"of `workload run`; may be repeated (default: {TARGET})")
    here.add_argument("--nodes", type=int, default=3)
    part.add_argument("--dir", type=Path, required=True, help="an empty folder for the store's files")
    part.add_argument("--me", required=True, metavar="HOST")
    part.add_argument("--reach", type=int, help="each loader uses only so many nodes")
    for role in record.ROLES:
        part.add_argument(f"--{role}", type=lambda it: it.split(","), required=True, metavar="HOSTS")
    options = parser.parse_args()
    options.run = vars(options).get("run") or [TARGET]
    return options


def run_here(options: argparse.Namespace) -> None:
    """Each process gets an address of its own on loopback."""
    counts = dict(zip(record.ROLES, (3, options.nodes, 2), strict=True))
    hosts = {role: [f"127.0.{net}.{it + 1}" for it in range(counts[role])] for net, role in enumerate(counts, 1)}
    command = [str(HERE / "breakdown"), "part", f"--accounts={options.accounts}"]
    command += [f"--{role}={','.join(its)}" for role, its in hosts.items()] + [f"--run={it}" for it in options.run]
    with tempfile.TemporaryDirectory(prefix="tidepool-benchmark-", dir="/var/tmp") as scratch, ExitStack() as stack:
        (secret := Path(scratch, "secret")).touch(0o600)
        secret.write_text(secrets.token_hex(32))
        environment = {"TIDEPOOL": str(DEFAULT_PROGRAM), "TIDEPOOL_THREADS": "1", "TIDEPOOL_CACHE_MIB": "1024"}
        environment |= {**os.environ, "TIDEPOOL_SECRET_FILE": str(secret), "TIDEPOOL_PASSWORD": secrets.token_hex(12)}
        parts = []
        for host in (host for its in hosts.values() for host in its):
            own = [f"--me={host}", f"--dir={scratch}/{host}", f"--logs={options.logs / host}"]
            parts.append(stack.enter_context(subprocess.Popen(command + own, env=environment)))
            stack.callback(parts[-1].terminate)
        if any([part.wait() for part in parts]):
            raise BenchmarkError("a part failed")


def main() -> int:
    options = parse()
    processes.stop_politely()
    try:
        if options.command == "part":
            Part(options).play()
            return 0
        if options.command == "here":
            run_here(options)
        records = record.read_all(options.logs)
        print(table.markdown(records))
    except (BenchmarkError, OSError) as error:
        print(f"benchmarks/breakdown: {error}", file=sys.stderr)
        return 1
    except KeyboardInterrupt:
        return 130
    return 1 if any(phase.failure for it in records for phase in it.phases) else 0
