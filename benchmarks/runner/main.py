"""Runs cases on tidepool and on PostgreSQL, in turn, each on a new server, and audits them.

    benchmarks/run orm browse --on tidepool --on postgres --shape 24x1 --rounds 3
    benchmarks/run 'payday hot=100' --on old=/tmp/tidepool --on tidepool --with 'clients=48 seconds=5'
    benchmarks/run 'workload rate=20000 at=3:kill:node1,6:restart:node1' --verbose

It exits with 1 if a client or an audit fails. benchmarks/README.md has the settings and the method.
"""

import argparse
import os
import resource
import sys
from pathlib import Path

from . import cases, docs, faults, network, pictures, processes, results, servers, session, tables
from .cases import BenchmarkError
from .results import Result


def parse() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    add = parser.add_argument
    add("cases", nargs="*", metavar="CASE", help="a name, and then any NAME=VALUE for it, as one argument")
    add("--list", action="store_true", help="show the cases, or the settings of those named")
    add("--with", dest="shared", default="", metavar="'NAME=VALUE ...'", help="settings for all cases that have them")
    add = parser.add_argument_group("servers").add_argument
    add(
        "--on",
        action="append",
        metavar="[LABEL=]SERVER",
        help="tidepool (the release build, and the default), the path of another, postgres, postgres+STANDBYS, null, "
        "or HOST:FIRST-LAST,... of one that is running; may be repeated",
    )
    add("--shape", action="append", metavar="NODES[xTHREADS]", help="of each tidepool; may be repeated (default: 3)")
    add("--rounds", type=int, default=1, help="how often each case runs on each server")
    add("--reuse", action="store_true", help="run all cases on one server, with the data that the first one loads")
    add("--tls", action="store_true", help="clients use TLS, with every server; otherwise with none")
    add("--round-trip-us", type=int, default=0, metavar="N", help="add this to every round trip, clients' too")
    add("--generator", type=Path, help="the tidepool that loads and audits payday (default: the first one given)")
    add("--port", type=int, default=6433, help="the first of 500 that a new server may use")
    add("--dir", type=Path, default=Path("/var/tmp"), help="a directory on the disk to measure (default: /var/tmp)")
    add = parser.add_argument_group("output").add_argument
    add("--no-system-calls", dest="system_calls", action="store_false", help="spare the second that counts them")
    add("--instructions", action="store_true", help="count the nodes' with callgrind, which makes times meaningless")
    add("--verbose", action="store_true", help="print each second, and every counter for a transaction")
    add("--bursts", type=int, default=0, metavar="N", help="show what else happened in the N slowest seconds")
    add("--keep-logs", type=Path, metavar="DIR", help="copy the processes' logs here")
    add("--save", type=Path, metavar="FILE", help="append each result to this, as a line of JSON")
    add("--read", type=Path, action="append", default=[], metavar="FILE", help="report saved results too")
    add("--draw", nargs=2, metavar=("KIND", "FILE.svg"), help=f"draw the results: {', '.join(pictures.KINDS)}")
    add("--write-docs", action="store_true", help="put the results into docs/benchmarks.md and its picture")
    options = parser.parse_args()
    if options.draw and options.draw[0] not in pictures.KINDS:
        parser.error(f"--draw takes one of {', '.join(pictures.KINDS)}")
    if options.rounds < 1 or options.round_trip_us < 0 or options.bursts < 0:
        parser.error("--rounds must be 1 or more, and --round-trip-us and --bursts 0 or more")
    if not (options.cases or options.list or options.read):
        parser.error("name a case; --list shows them")
    return options


def list_cases(chosen: list[cases.Case]) -> None:
    for case in chosen:
        print(case.name, *(f"  {key} = {value}" for key, value in sorted(case.settings.items())), sep="\n")
    if not chosen:
        for name, settings in cases.read_catalog().items():
            print(f"{name:24} {settings['about']}")


def measure(chosen: list[cases.Case], options: argparse.Namespace) -> list[Result]:
    events = [event for case in chosen for event in faults.read_schedule(case)]
    rivals = servers.choose(options.on or ["tidepool"], options.shape or ["3"])
    programs = (server.program for server in rivals if isinstance(server, servers.Tidepool))
    options.generator = (options.generator or next(programs, servers.DEFAULT_PROGRAM)).absolute()
    harms_links = any(event.action in faults.OF_LINKS for event in events)
    if harms_links and os.geteuid() != 0:
        raise BenchmarkError(f"these events need root: {', '.join(faults.OF_LINKS)}")
    if options.instructions and (events or any(case.text("restart_cache_mib") for case in chosen)):
        raise BenchmarkError("--instructions takes no events and no restarts")
    if options.round_trip_us or harms_links:
        if any(type(server) is servers.Server for server in rivals):
            raise BenchmarkError("--round-trip-us and faults of links need servers that the runner starts")
        network.enter_namespace()
    for milliseconds in {int(event.argument) for event in events if event.action == "delay"}:
        network.prepare_delay(milliseconds)
    if options.round_trip_us:
        print(f"an idle round trip takes {network.add_round_trip(options.round_trip_us)} µs more", flush=True)
    _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    found = []
    for group in ([chosen] if options.reuse else [[case] for case in chosen]) * options.rounds:
        for server in rivals:
            for result in session.run(server, group, options):
                found.append(result)
                if options.save:
                    results.append(options.save, result)
    return found


def main() -> int:
    options = parse()
    processes.stop_politely()
    try:
        chosen = cases.choose(options.cases, options.shared)
        if options.list:
            list_cases(chosen)
            return 0
        found = [result for path in options.read for result in results.read(path)]
        found += measure(chosen, options) if chosen else []
        if not found:
            raise BenchmarkError("there are no results")
        print(f"\n{tables.summary(found)}")
        if options.draw:
            Path(options.draw[1]).write_text(pictures.KINDS[options.draw[0]](found).svg())
        if options.write_docs:
            docs.write(found)
    except (BenchmarkError, OSError) as error:
        print(f"benchmarks/run: {error}", file=sys.stderr)
        return 1
    except KeyboardInterrupt:
        return 130
    return 1 if tables.failures(found) else 0
