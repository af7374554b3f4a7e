"""While the stores' disks are full, `SELECT pg_current_snapshot()` gets 53100, so the reader of an outbox stops.

It happens once a transaction that had an id has rolled back: the function records that by a commit of its own, and passes on its failure.

Should: with full disks "reads go on" (guarantees.md). Each store gets a small tmpfs, in a mount namespace of this script's own.
"""
import os, sys
if not os.environ.get('OWN_MOUNTS'):
    os.execvpe('unshare', ['unshare', '-m' if os.getuid() == 0 else '-rm', sys.executable, *sys.argv], dict(os.environ, OWN_MOUNTS='1'))
from contextlib import suppress
from harness import *


def fill(disks):
    for disk in disks:
        with open(disk + '/ballast', 'ab', buffering=0) as file, suppress(OSError):
            while file.write(b'x' * 65536): pass


def after_a_rollback():
    with Cluster(nodes=1, flags=['--threads', 1]) as cluster:
        disks = [cluster.processes()[f'store{number}']['dir'] for number in range(3)]
        cluster.cli('down', check=True)
        try:
            for disk in disks:
                os.rename(disk, disk + '.old')
                os.mkdir(disk)
                subprocess.run(['mount', '-t', 'tmpfs', '-o', 'size=200m', 'tmpfs', disk], check=True)
                shutil.copytree(disk + '.old', disk, dirs_exist_ok=True)
            cluster.up()
            client, quitter = cluster.connect(), cluster.connect()
            client.ok('create table filler (text text); select pg_current_xact_id()')
            quitter.ok('begin; select pg_current_xact_id()')
            client.ok('select pg_current_xact_id(); select pg_current_snapshot()')
            for _ in range(10000):
                fill(disks)
                if client.query('insert into filler select md5(random()::text) from generate_series(1, 1000)')[-1].state == '53100': break
            quitter.ok('rollback')
            for _ in range(20):
                fill(disks)
                if not same('the error of a read on full disks', client.query('select pg_current_snapshot()')[-1].state, None): break
                time.sleep(0.1)
        finally:
            for name in cluster.processes(): cluster.kill(name)
            for disk in disks: subprocess.run(['umount', '-l', disk])


main(after_a_rollback)
