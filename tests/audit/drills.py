"""Drills: what docs/operations.md and docs/guarantees.md tell an operator, tried one passage at a time, on small clusters."""
import argparse, contextlib, json, os, re, signal, subprocess, time
from concurrent.futures import ThreadPoolExecutor

from campaign import moments, prepare_directory, read_rows
from client import Conn, Connection, Lost, SqlError, url
from cluster import Breakdown, Cluster, wait_until
from faults import cut_power, fill_all_disks, others
from machines import Disk, Network, run
from record import PASSWORD
from workloads import payday

DRILLS = {}
# What a busy machine may add to a documented bound, in seconds.
SLACK = 3


def drill(steps):
    DRILLS[steps.__name__.replace('_', '-')] = steps
    return steps


def expect(holds, otherwise):
    if not holds: raise Breakdown(otherwise)


class Site(Cluster):
    def connect(self, number=0): return Connection(self.endpoint(self.nodes[number]))
    def books(self): return [read_rows(url(self.endpoint(self.nodes[0])), query) for query in payday.BOOKS.values()]
    def transfers(self): return int(self.connect().one('select count(*) from transfers'))
    def workload(self, verb): return ['workload', verb, '--endpoints', ','.join(self.endpoints().values())]
    def open_accounts(self, count=20000): self.tool(*self.workload('load'), '--accounts', count)

    def start(self, *arguments):
        return subprocess.Popen([self.options.program, *map(str, arguments)], env=self.environment(), text=True,
                                stdout=subprocess.PIPE, stderr=subprocess.PIPE)

    @contextlib.contextmanager
    def loaded(self, seconds):
        "Transfers go on during the block. Afterwards the books must have just those that were acknowledged."
        driver = self.start(*self.workload('run'), '--clients', 12, '--rate', 1000, '--seconds', seconds)
        time.sleep(2)
        try: yield
        except BaseException:
            driver.kill()
            raise
        errors = driver.communicate()[1]
        expect(not driver.returncode, f'the transfers failed: {errors[-600:]}')

    def metric(self, member, name):
        "The highest, if it has labels."
        return max(map(float, re.findall(rf'^{name}(?:{{.*}})? (\S+)', self.get(member, '/metrics') or '', re.M)), default=None)

    def wait_for_status(self, code, **wanted):
        def says():
            process = self.start('status', '--json')
            status = json.loads(process.communicate()[0] or '{}')
            return process.returncode == code and all(status.get(name) == value for name, value in wanted.items())
        wait_until(says, f'the status to end with {code} and say {wanted}', 20)

    def mend(self):
        self.network.heal()
        for disk in self.disks.values(): disk.free()
        self.signal(list(self.running), signal.SIGCONT)
        self.ended_by_themselves()
        self.start_missing()
        self.wait_until_ready()

    def restorable(self, archive, *flags):
        with contextlib.suppress(Breakdown): return max(moments(self.tool('restore', '--dry-run', '--from', archive, *flags)))
        return 0

    def wait_for_archive(self, *place):
        now = time.time()
        wait_until(lambda: self.restorable(*place) > now, 'the archive to reach the present')


@contextlib.contextmanager
def failing(cluster, names, calls):
    "From the third on, every such system call of these processes fails with EIO."
    pids = ','.join(str(cluster.running[name].pid) for name in names)
    tracer = subprocess.Popen(['strace', '-fqq', '-o', '/dev/null', '-p', pids, '-e', f'trace={calls}', '-e', f'inject={calls}:error=EIO:when=3+'])
    try: yield
    finally:
        tracer.terminate()
        tracer.wait()


@drill
def failing_disks(site):
    "A store whose disk returns errors counts for nothing, the others go on, and it returns with the disk."
    cluster = site(node_flags=['--cache-mib', 2])
    cluster.open_accounts(100000)
    for calls, count in ('fdatasync', 1), ('pwrite64', 1), ('pread64', 1), ('fdatasync', 2), ('fdatasync', 3):
        with cluster.loaded(10):
            with failing(cluster, cluster.stores[:count], calls):
                time.sleep(4)
                if count == 1: cluster.connect().ok('update accounts set balance = balance where id % 1000 = 0')
            cluster.mend()
    with cluster.loaded(10):
        cluster.disks[cluster.stores[0]].lose_power()
        wait_until(lambda: cluster.get(cluster.stores[0], '/ready') is None, 'a store without a disk to say so', 10)
        cut_power(cluster, cluster.stores[:1])
        cluster.mend()
    cluster.tool('check')


@drill
def passing_read_errors(site):
    "Reads of all disks fail for a few seconds, and change no byte. So nothing is lost."
    cluster = site(node_flags=['--cache-mib', 2])
    cluster.open_accounts(100000)
    with cluster.loaded(10):
        with failing(cluster, cluster.stores, 'pread64'): time.sleep(4)
        cluster.mend()


@drill
def archive_out_of_reach(site):
    "An encrypted archive whose disk hangs, fills up or loses power has every commit afterwards, in one folder."
    cluster = site()
    cluster.open_accounts()
    disk, key = Disk(cluster.data / 'archive.image', cluster.data / 'archive'), cluster.data / 'key'
    key.touch(0o600)
    key.write_text(os.urandom(32).hex())
    place = [disk.path / 'ledger', '--key-file', key]
    cluster.add_service('backup', 'backup', '--follow', '--every', '10s', '--keep', 2, '--to', *place)
    cluster.wait_for_archive(*place)
    for harm, mend in [(lambda: run('fsfreeze', '-f', disk.path), lambda: run('fsfreeze', '-u', disk.path)), (disk.fill, disk.free)]:
        with cluster.loaded(45):
            harm()
            time.sleep(20)
            cluster.kill(cluster.nodes[:1])
            time.sleep(20)
            mend()
            cluster.mend()
        cluster.wait_for_archive(*place)
    with cluster.loaded(10):
        promised = max(cluster.metric(store, 'tidepool_restorable_timestamp_seconds') for store in cluster.stores)
        cluster.disks['backup'] = disk
        cut_power(cluster, ['backup'])
        expect((reached := cluster.restorable(*place)) + 0.1 > promised, f'after a power cut the archive reaches {reached}, not {promised}')
        cluster.mend()
    cluster.wait_for_archive(*place)
    cluster.kill(['backup'])
    expect(not cluster.restorable(place[0]), 'the archive was read without its key')
    copy = site()
    copy.tool('restore', '--from', *place)
    expect(copy.books() == cluster.books(), 'the restored books differ')
    expect(len(os.listdir(place[0])) == 1, f'the archive has the folders {os.listdir(place[0])}')


@drill
def standby_loses_power(site):
    "A standby goes on after power cuts, never shows less than it has shown, and stays promoted."
    cluster, standby = site(), site()
    archive = cluster.data / 'archive'
    cluster.open_accounts(300000)
    cluster.add_service('archiver', 'backup', '--follow', '--percent', 100, '--to', archive)
    cluster.wait_for_archive(archive)
    with cluster.loaded(40):
        standby.add_service('follower', 'standby', '--from', archive)
        for pause in 0.5, 1, 2:
            time.sleep(pause)
            cut_power(standby, [*standby.members, 'follower'])
            standby.mend()
        wait_until(lambda: 'serves reads' in standby.log('follower').read_text(), 'the standby to serve reads')
        for victims in [*standby.members, 'follower'], standby.stores, standby.members, standby.zone(0):
            time.sleep(2)
            shown = standby.transfers()
            cut_power(standby, victims)
            standby.mend()
            expect(standby.transfers() >= shown, f'the standby no longer has its {shown} transfers')
            expect(standby.connect().query('delete from transfers')[-1].state == '25006', 'the standby took a write')
            standby.tool('workload', 'audit', '--endpoints', standby.endpoint(standby.nodes[0]))
    cluster.wait_for_archive(archive)
    standby.tool('promote', '--from', archive)
    cut_power(standby, standby.members)
    standby.mend()
    expect(standby.books() == cluster.books(), 'the promoted books differ')
    with standby.loaded(3): standby.tool('check')


@drill
def waits_are_bounded(site):
    "Only a wait for a lock has no bound, and a timeout ends any."
    cluster = site()
    cluster.connect().ok('create table t (id serial primary key, n int); insert into t (n) select 0 from generate_series(1, 100)')
    commits = ['insert into t (n) values (1)', 'update t set n = n + 1 where id = 1', 'create temporary table u (n int)', 'commit']
    statements = ['select sum(n) from t', "select nextval('t_id_seq')", 'select pg_advisory_lock(1)', 'select txid_current()', 'listen c', 'notify c',
                  'select count(*) from pg_stat_activity', 'select count(*) from pg_locks', "select pg_total_relation_size('t')",
                  'select * from tidepool_stores', *commits]
    harms = {'two stores are paused': lambda: cluster.signal(cluster.stores[:2], signal.SIGSTOP),
             'its node is cut off': lambda: cluster.network.cut(cluster.nodes[:1], others(cluster, cluster.nodes[:1])),
             'no disk syncs': lambda: [run('fsfreeze', '-f', disk.path) for disk in cluster.disks.values()]}
    late = []
    for name, harm in harms.items():
        waiters = [(cluster.connect(), sql, timeout) for sql in statements for timeout in (0, 1)]
        for connection, sql, timeout in waiters:
            connection.ok(f'set statement_timeout = {timeout * 1000}')
            if sql == 'commit': connection.ok('begin; insert into t (n) values (2)')

        def wait(connection, sql, timeout):
            began = time.time()
            connection.s.settimeout(30 + SLACK)
            with contextlib.closing(connection), contextlib.suppress(Lost): connection.query(sql)
            # A known issue, which has its own test: no timeout ends a commit's wait for the log.
            bound = 10 if name == 'no disk syncs' and sql in commits else timeout + 2 if timeout else 30
            if (took := time.time() - began) > bound + SLACK:
                late.append(f'`{sql}` with a timeout of {timeout} s took {took:.0f} s while {name}')
        harm()
        with ThreadPoolExecutor(len(waiters)) as pool: list(pool.map(lambda waiter: wait(*waiter), waiters))
        for disk in cluster.disks.values(): subprocess.run(['fsfreeze', '-u', disk.path], capture_output=True)
        cluster.mend()
    expect(not late, '; '.join(late))


@drill
def status_and_alerts(site):
    "The status, and the metrics behind the alerts, follow each failure and its repair."
    cluster = site()
    node = cluster.nodes[0]

    def shows(members, name, value):
        wait_until(lambda: value in [cluster.metric(member, name) for member in members], f'{name} to be {value}', 20)
    cluster.wait_for_status(0, spare_stores=1, spare_nodes=2)
    shows([node], 'tidepool_admits_cleartext', 1)
    cluster.kill([node])
    shows(cluster.stores, 'tidepool_dead_nodes', 1)
    cluster.kill([cluster.stores[cluster.leading_zone()]])
    cluster.wait_for_status(0, spare_stores=0, spare_nodes=1)
    shows(cluster.stores, 'tidepool_dead_nodes', 1)
    cluster.mend()
    cluster.wait_for_status(0, spare_stores=1, spare_nodes=2)
    cluster.signal(cluster.stores[1:], signal.SIGSTOP)
    cluster.wait_for_status(1, is_up=False)
    for member in cluster.nodes: shows([member], 'tidepool_ready', 0)
    cluster.mend()
    cluster.connect().ok('create table filler (text text)')
    fill_all_disks(cluster, None)
    cluster.wait_for_status(1, is_read_only=True)
    shows(cluster.stores, 'tidepool_store_full', 1)
    cluster.connect().ok('drop table filler')
    cluster.mend()
    cluster.wait_for_status(0, is_read_only=False)
    cluster.tool('drain', node)
    wait_until(lambda: cluster.running[node].poll() == 0, 'a drained node to exit', 20)
    cluster.wait_for_status(0, spare_nodes=1)
    expect(not any(cluster.metric(store, 'tidepool_dead_nodes') for store in cluster.stores), 'a drained node counts as dead')


@drill
def backlog_overflows(site):
    "A backup whose backlog overflows gives way, and not the commits. It starts a new folder, which has everything."
    cluster = site()
    cluster.open_accounts()
    disk = Disk(cluster.data / 'archive.image', cluster.data / 'archive')
    archive = disk.path / 'ledger'
    cluster.add_service('cramped-backup', 'backup', '--follow', '--backlog-mib', 1, '--to', archive)
    cluster.wait_for_archive(archive)
    run('fsfreeze', '-f', disk.path)
    try:
        with cluster.loaded(60): pass
    finally: run('fsfreeze', '-u', disk.path)
    cluster.wait_for_archive(archive)
    expect(len(os.listdir(archive)) > 1, 'the backlog did not overflow')
    copy = site()
    copy.tool('restore', '--from', archive)
    expect(copy.books() == cluster.books(), 'the restored books differ')


@drill
def certificates(site):
    "With an authority and its list of revocations, only a valid certificate of that user logs in, and nothing goes in the clear."
    cluster = site()
    cluster.connect().ok("create user ann password 'a'; create user bob password 'b'")
    files, address = cluster.data, cluster.network.addresses[cluster.nodes[0]]
    (files / 'index').touch()
    (files / 'ca.conf').write_text('[ca]\ndefault_ca=it\n[it]\ndatabase=index\ncrlnumber=number\ndefault_md=sha256\ndefault_crl_days=1\n')
    (files / 'number').write_text('01')

    def openssl(words): subprocess.run(['openssl', *words.split()], cwd=files, check=True, capture_output=True)
    request = 'req -x509 -nodes -newkey ec -pkeyopt ec_paramgen_curve:P-256'
    openssl(f'{request} -subj /CN=ca -keyout ca.key -out ca.pem')
    openssl(f'{request} -subj /CN=ann -keyout forged.key -out forged.pem -addext basicConstraints=CA:FALSE')
    for name in 'node', 'ann', 'bob':
        openssl(f'{request} -subj /CN={name} -keyout {name}.key -out {name}.pem -CA ca.pem -CAkey ca.key '
                f'-addext basicConstraints=CA:FALSE -addext subjectAltName=IP:{address}')
    for verb in '-revoke bob.pem', '-gencrl -out revoked.pem': openssl(f'ca -config ca.conf -cert ca.pem -keyfile ca.key {verb}')

    def logs_in(user, password, certificate, mode='verify-full'):
        shown = f'sslcert={files}/{certificate}.pem sslkey={files}/{certificate}.key' if certificate else ''
        target = f'host={address} dbname=tidepool user={user} password={password} sslmode={mode} sslrootcert={files}/ca.pem {shown}'
        return not subprocess.run(['psql', '-Xwc', 'select', target], capture_output=True).returncode
    command = cluster.commands[cluster.nodes[0]] + ['--tls-certificate', files / 'node.pem', '--tls-key', files / 'node.key',
                                                    '--tls-client-ca', files / 'ca.pem', '--tls-client-crl', files / 'revoked.pem']
    attempts = [('ann', 'a', 'ann'), ('ann', 'wrong', 'ann'), ('ann', 'a', None), ('ann', 'a', None, 'disable'),
                ('ann', 'wrong', 'forged'), ('bob', 'wrong', 'bob'), ('bob', 'b', 'bob'), ('tidepool', 'wrong', 'ann')]
    for rule, admitted in ('or-password', attempts[:3]), ('alone', attempts[:2]), ('and-password', attempts[:1]):
        cluster.kill(cluster.nodes[:1])
        cluster.commands[cluster.nodes[0]] = [*command, '--client-certificate', rule]
        cluster.mend()
        expect((found := [it for it in attempts if logs_in(*it)]) == admitted, f'{rule} admits {found}')


@drill
def roles_across_nodes(site):
    "Limits on connections, changes of roles and the rights of monitors hold on every node."
    cluster = site()
    admin = cluster.connect()
    admin.ok(f"""create table secret (n int); create user ann password '{PASSWORD}' connection limit 2;
                 create user monitor password '{PASSWORD}' in role pg_monitor, pg_signal_backend""")

    def log_in(user, number):
        with contextlib.suppress(Lost): return Conn(cluster.endpoint(cluster.nodes[number]), user, PASSWORD, 'tidepool')
    sessions, monitor = [log_in('ann', number) for number in range(3)], log_in('monitor', 2)
    expect(list(map(bool, sessions)) == [True, True, False], 'the limit on connections does not count all nodes')
    for sql in 'select * from secret', f"select pg_terminate_backend({admin.one('select pg_backend_pid()')})":
        expect(monitor.query(sql)[-1].state == '42501', f'a monitor may `{sql}`')
    monitor.ok('select * from tidepool_waits')
    sessions[0].start('select pg_sleep(60)')
    wait_until(lambda: monitor.ok("select pg_cancel_backend(pid) from pg_stat_activity where query like 'select pg_sleep%'"), 'the sleeper', 10)
    expect(sessions[0].collect()[-1].state == '57014', 'the sleeper was not cancelled')
    admin.ok("alter user monitor valid until '2001-01-01'")
    expect(not any(log_in('monitor', number) for number in range(3)), 'an expired password logs in')


@drill
def upgrade_from_a_crash(site):
    "The stores, the archive and the standby of an earlier release go on, though it was killed under load. It needs --earlier."
    cluster, standby = site(is_earlier=True), site(is_earlier=True)
    archive = cluster.data / 'archive'
    cluster.open_accounts()
    cluster.add_service('old-backup', 'backup', '--follow', '--to', archive)
    cluster.wait_for_archive(archive)
    standby.add_service('old-follower', 'standby', '--from', archive)
    wait_until(lambda: 'serves reads' in standby.log('old-follower').read_text(), 'the standby to serve reads')
    with cluster.loaded(25):
        for it in standby, cluster:
            time.sleep(5)
            cut_power(it, list(it.running))
            it.options = it.options.later
            it.mend()
    cluster.tool('check')
    cluster.wait_for_archive(archive)
    copy = site()
    copy.tool('restore', '--from', archive)
    expect(copy.books() == cluster.books(), 'the restored books differ')
    standby.tool('promote')
    with standby.loaded(3): standby.tool('check')


def all_pass(options):
    prepare_directory(options.dir)
    network, sites, failures = Network(), [], 0
    for name in options.drills or DRILLS:
        if name == 'upgrade-from-a-crash' and not options.earlier:
            print(f'not run {name}')
            continue

        def site(node_flags=('--cache-mib', 64), is_earlier=False):
            release = argparse.Namespace(**vars(options) | dict(program=options.earlier, later=options)) if is_earlier else options
            sites.append(Site(release, network, f'{name}{len(sites)}', 3, ['--threads', 1, *node_flags], real_disks=True))
            return sites[-1]
        try:
            DRILLS[name](site)
            print(f'kept   {name}', flush=True)
        except (Breakdown, Lost, SqlError) as error:
            failures += 1
            print(f'BROKEN {name}: {error}', flush=True)
        for cluster in sites: cluster.stop()
    return not failures
