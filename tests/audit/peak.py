"""A campaign in which every fault strikes a cluster that posts payday as fast as it can, beside a few of the recording clients."""
import argparse, json, subprocess, threading, time

from campaign import Campaign, read_rows
from client import Connection, url
from cluster import Breakdown, wait_until
from load import Load
from record import PATIENCE, write
from workloads import payday

DATABASE = 'payday'
# A fault waits until the rate is back at this share of its best, though no longer than so many seconds.
NEAR_THE_PEAK, LONGEST_REST = 0.8, 6
# No fault begins in the last seconds of the load.
LAST_SECONDS = 12
# To check, restore or sum tens of millions of transfers.
TOOL_SECONDS = 600


class Peak(Campaign):
    BACKUP_FLAGS = ['--every', '60s']

    def __init__(self, options, file):
        options.tool_seconds = TOOL_SECONDS
        super().__init__(options, file)

    def node_flags(self): return [*super().node_flags(), '--core-share', f'{{number}}/{self.options.nodes}']

    def workload(self, verb):
        return ['workload', verb, '--database', DATABASE, '--endpoints', ','.join(self.cluster.endpoints().values())]

    def open_the_bank(self):
        super().open_the_bank()
        endpoint = self.cluster.endpoint(self.cluster.nodes[0])
        Connection(endpoint).ok(f'create database {DATABASE}')
        self.cluster.tool(*self.workload('load'), '--accounts', self.options.payday_accounts)
        Connection(endpoint, database=DATABASE).ok('alter sequence transfers_id_seq cache 1000')

    def read_books(self, endpoint):
        sums = {name: read_rows(url(endpoint, DATABASE), query, TOOL_SECONDS) for name, query in payday.BOOKS.items()}
        return super().read_books(endpoint) | sums

    def inflict_all(self):
        options = self.options
        readers = Load(argparse.Namespace(**vars(options) | dict(database=DATABASE, processes=1)), self.cluster.endpoints(),
                       DATABASE, payday.ROLES, 500)
        flags = ['--clients', options.payday_clients, '--seconds', options.seconds, '--timeout-seconds', PATIENCE, *options.payday_flags.split()]
        driver = subprocess.Popen([options.program, *self.workload('run'), *map(str, flags)], env=self.cluster.environment(),
                                  text=True, stdout=subprocess.PIPE, stderr=subprocess.PIPE)
        self.seconds, self.moment = [], None
        threading.Thread(target=self.follow, args=(driver.stderr,), daemon=True).start()
        with self.promising('Live'):
            wait_until(lambda: len(self.seconds) >= LONGEST_REST, 'payday to begin')
            for number, name in enumerate(options.faults):
                self.rest()
                if len(self.seconds) > options.seconds - LAST_SECONDS:
                    self.say(f'no time is left for {options.faults[number:]}')
                    break
                self.inflict(name, surging=False)
                self.moment = self.moment or time.time() - 2
        self.mend()
        summary = driver.stdout.read()
        if not readers.stop(): self.broken('Live', "a client ended with the audit's own error")
        if not summary: raise Breakdown(f'payday ended with {driver.wait()}, and without a summary')
        summary = json.loads(summary)
        for second, (ended, _) in zip(summary['timeline'], self.seconds, strict=True): second['ended'] = ended
        write(self.file, 'payday', summary)
        self.say('payday is over')

    def follow(self, lines):
        "Notes each second's transfers, with a time by which they had all been acknowledged."
        with open(self.options.dir / 'payday.log', 'w', buffering=1) as log:
            for line in lines:
                log.write(line)
                if len(fields := line.split()) == 10 and fields[1].isdigit(): self.seconds.append((time.time(), int(fields[1])))

    def rest(self):
        end = time.time() + LONGEST_REST
        while time.time() < end and self.seconds[-1][1] < NEAR_THE_PEAK * max(rate for _, rate in self.seconds): time.sleep(0.1)

    def choose_moment(self):
        "One at the peak, during the first fault, which must be gentle."
        return self.moment

    def replace_standby(self):
        "To build another would take the processors from the peak, so this one waits for the end."

    def promote(self, cluster):
        "A standby is slower than the peak, and `--from` would have it catch up first."
        return cluster.tool('promote')

    def promote_standby(self, lacks_nothing=False): super().promote_standby()
