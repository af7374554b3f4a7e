"""Draws transfers that differ from a tuned twin in a few ways, audits them, and reports the slowest first.

    benchmarks/neighbours --seed 7 --count 40 --on tidepool --on postgres+2
    benchmarks/neighbours --each pipeline
    benchmarks/neighbours function+two-hot+overdrafts pipeline/lazy+upsert --round-trip-us 4000

It exits with 1 if a client or an audit fails. benchmarks/README.md has the method.
"""

import argparse
import asyncio
import json
import sys
import tempfile
from collections.abc import Iterator
from dataclasses import asdict
from itertools import islice
from pathlib import Path

from .. import network, processes, servers
from ..cases import BenchmarkError, Case
from . import report, spelling
from .run import Outcome, Run, run
from .traits import STYLES, TRAITS

SPELLINGS_BETWEEN_TWINS = 15


def parse() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    add = parser.add_argument
    add("spellings", nargs="*", metavar="STYLE[+TRAIT...][/...]", help="a slash mixes spellings on the same rows")
    add("--seed", type=int, help="draw spellings from this")
    add("--count", type=int, default=20, help="how many to draw (default: 20)")
    add("--each", action="append", default=[], choices=sorted(STYLES), help="this style with each trait by itself")
    add("--list", action="store_true", help="show the styles and traits, or the SQL of the chosen spellings")
    add("--on", action="append", metavar="[LABEL=]SERVER", help="as for benchmarks/run; may be repeated")
    add("--shape", default="3x1", metavar="NODES[xTHREADS]", help="of each tidepool (default: 3x1)")
    add("--clients", type=int, default=60, help="each sends as fast as it is answered (default: 60)")
    add("--round-trip-us", type=int, default=20_000, metavar="N", help="clients' too (default: 20000)")
    add("--warmup", type=float, default=3, help="seconds from a cold start to the measurement (default: 3)")
    add("--gently", action="store_true", help="first each client pays once, alone; a twin's always do")
    add("--seconds", type=float, default=2, help="of each measurement (default: 2)")
    add("--port", type=int, default=6433, help="the first of 500 that a server may use")
    add("--dir", type=Path, default=Path("/var/tmp"), help="where the servers' data goes (default: /var/tmp)")
    add("--save", type=Path, metavar="FILE", help="append each result to this, as a line of JSON")
    add("--read", type=Path, action="append", default=[], metavar="FILE", help="report saved results too")
    options = parser.parse_args()
    if options.clients < 1 or options.seconds <= 0 or min(options.count, options.round_trip_us, options.warmup) < 0:
        parser.error("--clients and --seconds must be above 0, and the other numbers 0 or more")
    if not (options.spellings or options.seed is not None or options.each or options.list or options.read):
        parser.error("name a spelling, or give --seed or --each")
    return options


def with_twins(spellings: list[str]) -> list[str]:
    """A twin runs again now and then, since the machine's load may change."""
    found: list[str] = []
    for first in range(0, len(spellings), SPELLINGS_BETWEEN_TWINS):
        some = spellings[first : first + SPELLINGS_BETWEEN_TWINS]
        found += dict.fromkeys([*map(spelling.twin_of, some), *some])
    return found


def show(spellings: list[str], options: argparse.Namespace) -> None:
    if not spellings:
        print("Styles:", *sorted(STYLES), "\n\nTraits:", *TRAITS)
    for name in spellings:
        one = Run(name, servers.Server("", []), options)
        print(f"-- {name}\n{one.script()};")
        for speller in one.spellers:
            values = speller.design.draw(1)
            print("-- A client:", *(f"{it};" for it in speller.settings()), sep="\n")
            for request in speller.requests(values, speller.course(values)):
                print(*("{}; -- {}".format(*speller.text(step, values, "/* trace */")) for step in request), sep="\n")


def measure(spellings: list[str], options: argparse.Namespace) -> Iterator[Outcome]:
    rivals = servers.choose(options.on or ["tidepool"], [options.shape])
    if not all(isinstance(it, servers.Tidepool | servers.Postgres) for it in rivals):
        raise BenchmarkError("--on takes a tidepool's program, or postgres")
    if options.round_trip_us:
        network.enter_namespace()
        network.add_round_trip(options.round_trip_us)
    case = Case("neighbours", {"stores": 3, "cache_mib": 256, "relay": "auto", "max_connections": 10_000})
    for server in rivals:
        with tempfile.TemporaryDirectory(prefix="tidepool-neighbours-", dir=options.dir) as name:
            Path(name).chmod(0o755)  # PostgreSQL may run as another user
            try:
                with network.undelayed():
                    server.start(servers.Site(Path(name).absolute() / "data", options.port, False), case)
                    asyncio.run(Run("pipeline", server, options).sql("CREATE ROLE teller"))
                yield from (run(it, server, options) for it in with_twins(spellings))
            finally:
                with network.undelayed():
                    server.stop()


def main() -> int:
    options = parse()
    processes.stop_politely()
    try:
        chosen = options.spellings + [it for style in options.each for it in spelling.with_each_trait(style)]
        chosen += islice(spelling.drawn(options.seed), options.count) if options.seed is not None else []
        for name in chosen:
            spelling.designs(name)
        if options.list:
            show(chosen, options)
            return 0
        found = [Outcome(**json.loads(it)) for path in options.read for it in path.read_text().splitlines()]
        for outcome in measure(chosen, options) if chosen else []:
            found.append(outcome)
            print(report.line(outcome), flush=True)
            if options.save:
                with options.save.open("a") as file:
                    print(json.dumps(asdict(outcome)), file=file)
        if not found:
            raise BenchmarkError("there are no results")
        print(f"\n{report.table(found)}")
    except (BenchmarkError, OSError) as error:
        print(f"benchmarks/neighbours: {error}", file=sys.stderr)
        return 1
    except KeyboardInterrupt:
        return 130
    return 1 if any(it.wrong for it in found) else 0
