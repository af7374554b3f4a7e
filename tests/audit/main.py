"""Audits a tidepool binary from outside, as a bank would use it. It ends with 1 if a promise was broken. See README.md."""
import argparse, gc, math, os, random, re, sys, time
from collections import defaultdict
from pathlib import Path

import checker, drills, lies
from campaign import Campaign, create_schema, read_books
from faults import FAULTS
from load import Load
from machines import NETWORKS
from peak import Peak
from record import PATIENCE, Record, write

SIZES = {
    'small': dict(nodes=3, clients=8, processes=2, accounts=2000, rows=1500, surge_clients=2, seconds=120,
                  faults='kill-node,medley,isolate-zone,stall-stores,power-cut-everywhere,leave'),
    'medium': dict(nodes=6, clients=16, processes=3, accounts=5000, rows=3000, surge_clients=4, seconds=420),
    'full': dict(nodes=24, clients=96, processes=8, accounts=50000, rows=5000, surge_clients=16, seconds=450),
    'peak': dict(nodes=24, clients=4, processes=3, accounts=2000, rows=1500, surge_clients=0, seconds=200, payday_clients=1440,
                 cache_mib=512, network='loopback', faults='calm,kill-node,isolate-node,medley,pause-nodes,kill-in-turn,leave,'
                 'cut-leaders-zone-from-another,power-cut-in-zone,stall-stores,power-cut-everywhere,replace-disk'),
}
OTHERWISE = dict(payday_clients=0, cache_mib=64, network='router')


def parse():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.set_defaults(database='tidepool', settings=[], tool_seconds=2 * PATIENCE)
    commands = parser.add_subparsers(dest='command', required=True)
    run = commands.add_parser('run', help='record a cluster through faults, and check the record; needs root')
    drill = commands.add_parser('drill', help='try what the documents tell an operator; needs root')
    for command in run, drill:
        command.add_argument('program', type=lambda path: Path(path).resolve(), help='the tidepool binary')
        command.add_argument('dir', type=lambda path: Path(path).resolve(), help='a new directory for the logs and the record')
    drill.add_argument('drills', nargs='*', metavar='DRILL', help=f"[default: all] {', '.join(drills.DRILLS)}")
    drill.add_argument('--earlier', type=lambda path: Path(path).resolve(), help='the binary of an earlier release, to upgrade from')
    run.add_argument('--size', choices=SIZES, default='full', help='gives the defaults of the options below')
    run.add_argument('--faults', help=f"[default: each once, shuffled] {', '.join(FAULTS)}")
    for name, meaning in dict(nodes='at least 3', clients='recording clients that transfer', processes='that the clients run in',
                              accounts='at least 60', rows='that a large transaction writes', surge_clients="pgbench's, at each node",
                              seconds='after which no further fault begins', cache_mib='of each node',
                              payday_clients='that post payday as fast as they can, from the first fault to the last').items():
        run.add_argument('--' + name.replace('_', '-'), type=int, help=meaning)
    for name, default in dict(seed=1, surge_every=5, threads=1, placement='adaptive', relay='auto',
                              payday_accounts=1_000_000, payday_flags='').items():
        run.add_argument('--' + name.replace('_', '-'), type=type(default), default=default, help=f'[default: {default}]')
    run.add_argument('--network', choices=NETWORKS)
    run.add_argument('--settings', nargs='+', default=[], metavar='NAME=VALUE', help='each connection of a client takes one of them, or none')
    run.add_argument('--without', nargs='+', default=[], metavar='TURN', help='clients to leave out, whose known bug hides others')
    run.set_defaults(turns=math.inf)
    sample = commands.add_parser('sample', help="record a few turns of each client on any server, such as PostgreSQL, and check them")
    sample.add_argument('endpoint', help='HOST:PORT, with a user and an empty database named tidepool')
    sample.add_argument('dir', type=Path)
    sample.add_argument('--turns', type=int, default=8)
    sample.set_defaults(clients=4, processes=2, accounts=60, rows=50, seed=1, without=[])
    commands.add_parser('check', help='check a record again').add_argument('record', type=Path)
    commands.add_parser('doctor', help='show that the checker catches each of a list of lies').add_argument(
        'record', type=Path, nargs='?', default=Path(__file__).with_name('sample.jsonl'))
    return parser.parse_args()


def run(options, file):
    for name, value in (OTHERWISE | SIZES[options.size]).items():
        if getattr(options, name) is None: setattr(options, name, value)
    options.faults = options.faults.split(',') if options.faults else random.Random(options.seed).sample(list(FAULTS), len(FAULTS))
    if unknown := set(options.faults) - set(FAULTS): sys.exit(f'there is no fault {unknown}')
    (Peak if options.payday_clients else Campaign)(options, file).run()


def sample(options, file):
    create_schema(options.endpoint, options)
    load = Load(options, {'server': options.endpoint}, 'clients')
    for process in load.processes: process.join()
    if not load.stop(): sys.exit("a client ended with the audit's own error")
    write(file, 'books', dict(name='final', promise=None, is_copy=False, tables=read_books(options.endpoint)))


def judge(path):
    with open(path) as file: record = Record(file)
    print(checker.figures(record))
    broken = checker.check(record)
    for promise, meaning in checker.PROMISES.items():
        print(f'BROKEN {promise}, {len(broken[promise])} times: {meaning}' if broken[promise] else f'kept   {promise}')
        # Evidence that differs only in its numbers is shown once, so that a common bug hides no rare one.
        alike = defaultdict(list)
        for evidence in broken[promise]: alike[re.sub(r'[-\d., ]+', ' ', evidence)].append(evidence)
        for group in list(alike.values())[:12]: print(f'    {len(group):5} x {group[0]:.500}')
    path.with_suffix('.broken').write_text(''.join(f'{promise} {it}\n' for promise in broken for it in broken[promise]))
    return not any(broken.values())


def main():
    # A record is millions of lists without cycles, which the collector would walk again and again.
    gc.set_threshold(200_000, 100, 100)
    options = parse()
    if options.command == 'doctor': return lies.all_are_caught(options.record.read_text().splitlines())
    if options.command == 'check': return judge(options.record)
    if options.command in ('run', 'drill') and os.getpid() != 1:
        # Whatever ends the audit also ends its processes, hosts and mounts.
        os.execvp('unshare', ['unshare', '--net', '--mount', '--pid', '--fork', '--kill-child', '--mount-proc', sys.executable, *sys.argv])
    options.dir.mkdir(parents=True)
    if options.command == 'drill': return drills.all_pass(options)
    path, began = options.dir / 'record', time.time()
    with open(path, 'w', buffering=1) as file:
        (run if options.command == 'run' else sample)(options, file)
        for part in options.dir.glob('*.jsonl'):
            file.write(part.read_text())
            part.unlink()
    is_kept = judge(path)
    print(f'{time.time() - began:.0f} s in all. The record is {path}, and all the evidence is beside it.')
    return is_kept


sys.exit(not main())
