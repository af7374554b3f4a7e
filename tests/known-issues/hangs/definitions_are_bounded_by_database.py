"""The bound on definitions is for each database, so a role with CREATEDB can make a thread keep any multiple of it."""
from harness import *

MEGABYTE = 'x' * (1 << 20)


def fill(client):
    "Defines a megabyte at a time until it is refused, and returns how many passed."
    for number in range(100):
        try: client.ok(f"create table t{number} (); comment on table t{number} is '{MEGABYTE}'")
        except SqlError as error:
            if error.state != '54000': raise
            return number
    raise RuntimeError('one database has no bound')


def bound_is_multiplied():
    with Cluster(nodes=1, cache_mib=64) as cluster:
        cluster.connect().ok(f"create role tenant login createdb password '{PASSWORD}'")
        cluster.kill('node0')
        argv = cluster.processes()['node0']['argv']
        if '--threads' in argv: del argv[argv.index('--threads'):argv.index('--threads') + 2]
        node = subprocess.Popen([*argv, '--threads', '16', '--memory-mib', '300'], stderr=subprocess.DEVNULL)
        try:
            tenant = log_in(cluster, 'tidepool')
            for name in 'first', 'second': tenant.ok(f'create database {name}')
            first, second = (fill(log_in(cluster, name)) for name in ('first', 'second'))
            expect(second == 0, f'{first} MB filled a thread\'s share, and {second} MB more passed in another database')
        finally:
            node.kill()
            node.wait()


def log_in(cluster, database):
    deadline = time.monotonic() + 120
    while True:
        try: return cluster.connect(user='tenant', db=database)
        except (OSError, Lost, SqlError):
            if time.monotonic() > deadline: raise
            time.sleep(0.1)


main(bound_is_multiplied)
