"""While the stores' disks are full, LISTEN gets 53100, so a client that listens as it connects can't start.

Should: with full disks "reads go on" (guarantees.md), and LISTEN is allowed to a transaction that is READ ONLY.
Each store gets a small tmpfs, in a mount namespace of this script's own.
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


def first_listener():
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
            client = cluster.connect()
            client.ok('create table filler (text text)')
            for _ in range(10000):
                fill(disks)
                if client.query('insert into filler select md5(random()::text) from generate_series(1, 1000)')[-1].state == '53100': break
            for number in range(5000):
                fill(disks)
                if not same('the error of LISTEN on full disks', client.query(f'listen bell{number}')[-1].state, None): break
        finally:
            for name in cluster.processes(): cluster.kill(name)
            for disk in disks: subprocess.run(['umount', '-l', disk])


main(first_listener)
