"""One run: a cluster with a backup and a standby, under load, through a series of faults; and then the books of every copy."""
import contextlib, datetime, itertools, json, os, random, re, shutil, signal, subprocess, time
from concurrent.futures import ThreadPoolExecutor

from client import Connection, Lost, SqlError, url
from cluster import Breakdown, Cluster, wait_until
from faults import FAULTS, cut_power
from load import Load, Surge
from machines import NETWORKS, run
from record import PATIENCE, write
from workloads import WORKLOADS, standby

# A fault lasts at least this long, and then until some node has served, though no longer than the documents' longest wait.
SHORTEST_FAULT, LONGEST_FAULT = 4, 30
SURGE_SECONDS = 8


def prepare_directory(directory):
    (directory / 'memory').mkdir()
    run('mount', '-t', 'tmpfs', 'tmpfs', directory / 'memory')
    (directory / 'secret').touch(0o600)
    (directory / 'secret').write_text(os.urandom(32).hex())


def create_schema(endpoint, options):
    connection = Connection(endpoint)
    connection.ok('create table probes (id int primary key, n bigint); insert into probes select g, 0 from generate_series(0, 99) g')
    connection.ok('create table filler (text text)')
    for workload in WORKLOADS: connection.ok(workload.schema(options))


def read_rows(url, query, seconds=PATIENCE):
    "psql reads millions of rows much faster than the recording client does."
    done = subprocess.run(['timeout', str(seconds), 'psql', '-XAt', '-c', query, url], text=True, capture_output=True)
    if done.returncode: raise Breakdown(f'`{query}` ended with {done.returncode}: {done.stderr}')
    return sorted(json.loads('[[' + done.stdout.strip().replace('|', ',').replace('\n', '],[') + ']]')) if done.stdout else []


def read_books(endpoint):
    "Every table, while nothing writes."
    return {name: read_rows(url(endpoint), query) for workload in WORKLOADS for name, query in workload.BOOKS.items()}


def serves(endpoint, number, writes):
    "Whether a node reads every account and, if asked, commits."
    try:
        with contextlib.closing(Connection(endpoint, timeout=5)) as connection:
            connection.ok('select sum(balance) from accounts')
            if writes: connection.ok(f'update probes set n = n + 1 where id = {number}')
        return True
    except (Lost, SqlError): return False


def moments(text): return [datetime.datetime.fromisoformat(it).timestamp() for it in re.findall(r'\d{4}-\d\d-\d\dT[\d:.]+Z', text)]


def starvation():
    "The microseconds so far in which some process of this machine waited for a processor."
    try:
        with open('/proc/pressure/cpu') as pressure: return int(pressure.readline().rsplit('=', 1)[1])
    except OSError: return 0


class Campaign:
    BACKUP_FLAGS = ['--every', '60s', '--percent', 100]

    def __init__(self, options, file):
        self.options, self.file, self.random = options, file, random.Random(options.seed)
        self.archive, self.numbers, self.standby = options.dir / 'memory/archive', itertools.count(1), None
        self.began = time.time()

    def say(self, text): print(f'{time.time() - self.began:5.0f} s  {text}', flush=True)

    def broken(self, promise, evidence):
        self.say(f'{promise}: {evidence}')
        write(self.file, 'event', dict(promise=promise, evidence=f'at {time.time():.1f}: {evidence}'))

    @contextlib.contextmanager
    def promising(self, promise):
        try: yield
        except (Breakdown, Lost, SqlError) as error: self.broken(promise, str(error))

    def run(self):
        options = self.options
        prepare_directory(options.dir)
        self.network = NETWORKS[options.network]()
        self.cluster = cluster = Cluster(options, self.network, 'main', options.nodes, self.node_flags(), real_disks=True)
        self.open_the_bank()
        load = Load(options, cluster.endpoints(), 'clients')
        cluster.add_service('backup', 'backup', '--follow', *self.BACKUP_FLAGS, '--to', self.archive)
        with self.promising('Standby'): self.build_standby()
        with self.promising('Live'): self.inflict_all()
        self.mend()
        moment = self.choose_moment()
        if not load.stop(): self.broken('Live', "a client ended with the audit's own error")
        with self.promising('Live'): self.close_the_books(moment)
        for log in sorted(options.dir.glob('*.log')):
            for panic in re.findall(r'panicked at.*\n.*', log.read_text(errors='replace'))[:1]: self.broken('Live', f'{log.name}: {panic}')

    def node_flags(self):
        options = self.options
        return ['--threads', options.threads, '--cache-mib', options.cache_mib, '--placement', options.placement, '--relay', options.relay]

    def open_the_bank(self): create_schema(self.cluster.endpoint(self.cluster.nodes[0]), self.options)
    def read_books(self, endpoint): return read_books(endpoint)

    def choose_moment(self):
        "A moment under load, for a restore to aim at."
        with self.promising('Backup'): self.wait_for_archive(time.time())
        moment = time.time()
        time.sleep(2)
        return moment

    def inflict_all(self):
        options = self.options
        for number, name in enumerate(options.faults):
            if time.time() - self.began > options.seconds: return self.say(f'no time is left for {options.faults[number:]}')
            self.inflict(name, surging=options.surge_clients and (number - 1) % options.surge_every == 0)

    def inflict(self, name, surging):
        cluster, waited, start = self.cluster, starvation(), time.time()
        surge = surging and Surge(self.options, cluster.endpoints(), SURGE_SECONDS)
        time.sleep(SURGE_SECONDS / 2 if surging else 1.5)
        folders = self.folders()
        fault = dict(name=name, start=time.time(), disks_full=name.startswith('fill-all'))
        with self.promising('Live'): fault.update(FAULTS[name](cluster, self.random))
        fault['begin'] = time.time()
        self.shake_standby()
        if not fault.get('outage'):
            bystanders = [node for node in cluster.nodes if node not in fault.get('victims', ())]
            fault['served'] = False
            with contextlib.suppress(Breakdown):
                wait_until(lambda: any(self.probe(bystanders, writes=not fault.get('disks_full'))), 'a node to serve', LONGEST_FAULT)
                fault.update(served=True, served_after=round(time.time() - fault['begin'], 1))
        time.sleep(max(0, fault['begin'] + SHORTEST_FAULT - time.time()))
        fault.update(end=time.time(), starved=round((starvation() - waited) / 1e6 / (time.time() - start), 2))
        try:
            self.mend()
            cluster.wait_until_ready()
            wait_until(lambda: all(self.probe(cluster.nodes)), f'every node to commit after {name}')
        finally:
            fault['mended'] = time.time()
            write(self.file, 'fault', fault)
            runs = surge.runs() if surge else []
            for entry in runs: write(self.file, 'surge', entry)
        surged = sum(entry['acknowledged'] for entry in runs)
        self.say(f"{name}{f' in a surge of {surged:,}' if surge else ''}: served after {fault.get('served_after', '-')} s, "
                 f"whole {fault['mended'] - fault['end']:.1f} s after its end, starved {fault['starved']:.0%}")
        if fault.get('outage') and self.folders() == folders: time.sleep(3)
        if fault.get('gentle') and self.folders() != folders: self.broken('Backup', f'the archive started a new folder during {name}')
        if self.standby and self.folders() != self.followed_folders: self.replace_standby()

    def replace_standby(self):
        with self.promising('Standby'): self.promote_standby()
        with self.promising('Standby'): self.build_standby()

    def probe(self, nodes, writes=True):
        with ThreadPoolExecutor(len(nodes)) as pool:
            return list(pool.map(lambda node: serves(self.cluster.endpoint(node), self.cluster.nodes.index(node), writes), nodes))

    def mend(self):
        self.network.heal()
        for disk in self.cluster.disks.values(): disk.free()
        for cluster in filter(None, [self.cluster, self.standby]):
            cluster.signal(list(cluster.running), signal.SIGCONT)
            for name, status in cluster.ended_by_themselves():
                # A follower may stop when the archive starts a new folder.
                if name.endswith('follower') and self.folders() != self.followed_folders: continue
                self.broken('Live', f'{name} ended with {status}: {cluster.log(name).read_text(errors="replace")[-400:]}')
            cluster.start_missing()

    def folders(self): return sorted(os.listdir(self.archive)) if self.archive.exists() else []

    def new_cluster(self, purpose):
        return Cluster(self.options, self.network, f'{purpose}{next(self.numbers)}', 2, ['--threads', 1, '--cache-mib', 512])

    def discard(self, cluster):
        cluster.stop()
        shutil.rmtree(cluster.data)

    def wait_for_archive(self, moment):
        def reaches():
            with contextlib.suppress(Breakdown): return max(moments(self.cluster.tool('restore', '--dry-run', '--from', self.archive))) > moment
        wait_until(reaches, 'the archive to reach the present')

    def build_standby(self):
        self.wait_for_archive(time.time())
        self.followed_folders = self.folders()
        cluster = self.new_cluster('standby')
        follower = f'{cluster.name}-follower'
        cluster.add_service(follower, 'standby', '--from', self.archive)
        try: wait_until(lambda: 'serves reads' in cluster.log(follower).read_text(), f'{follower} to serve reads')
        except Breakdown:
            self.discard(cluster)
            raise
        self.standby = cluster
        self.standby_load = Load(self.options, cluster.endpoints(), cluster.name, standby.ROLES, 1000 * next(self.numbers))

    def shake_standby(self):
        if self.standby and self.random.random() < 0.3:
            self.standby.kill([self.random.choice([*self.standby.nodes, f'{self.standby.name}-follower'])])

    def promote_standby(self, lacks_nothing=False):
        cluster, self.standby = self.standby, None
        try:
            if not self.standby_load.stop(): self.broken('Live', "a client ended with the audit's own error")
            cluster.wait_until_ready()
            whole_until, nothing_after = moments(self.promote(cluster))[-2:]
            self.keep_books(cluster, cluster.name, 'Standby', lacks_nothing, whole_until=whole_until, nothing_after=nothing_after)
        finally: self.discard(cluster)

    def promote(self, cluster):
        "`--from` may be refused only for a later folder, and the standby must then take over without it."
        try: return cluster.tool('promote', '--from', self.archive)
        except Breakdown as error:
            if self.folders() == self.followed_folders or 'goes further than this standby' not in str(error): raise
        return cluster.tool('promote')

    def restore(self, moment=None):
        cluster = self.new_cluster('restored')
        try:
            at = ['--at', datetime.datetime.fromtimestamp(moment, datetime.UTC).isoformat()] if moment else []
            reached = moments(cluster.tool('restore', '--from', self.archive, *at))[-1]
            bounds = dict(whole_until=reached, nothing_after=moment) if moment else {}
            self.keep_books(cluster, cluster.name, 'Backup', not moment, **bounds)
        finally: self.discard(cluster)

    def keep_books(self, cluster, name, promise, is_copy, **bounds):
        "A copy of the final books is kept only if it differs. `promise` is what a mistake in these books breaks."
        tables = self.read_books(cluster.endpoint(cluster.nodes[-1]))
        if name == 'final': self.final = tables
        write(self.file, 'books', dict(name=name, promise=promise, is_copy=is_copy, **bounds,
                                       tables=None if is_copy and tables == self.final else tables))
        with self.promising('Consistent'): cluster.tool('check')
        self.say(f'read the books of {name}')

    def close_the_books(self, moment):
        cluster = self.cluster
        cluster.wait_until_ready()
        self.keep_books(cluster, 'final', None, False)
        with self.promising('Backup'): self.wait_for_archive(time.time())
        cluster.kill(['backup'])
        del cluster.commands['backup']
        if self.standby:
            with self.promising('Standby'): self.promote_standby(lacks_nothing=self.folders() == self.followed_folders)
        with self.promising('Backup'): self.restore()
        with self.promising('Backup'): self.restore(moment)
        cut_power(cluster, cluster.members)
        self.mend()
        cluster.wait_until_ready()
        self.keep_books(cluster, 'after a power cut', 'Durable', True)
        cluster.stop()
