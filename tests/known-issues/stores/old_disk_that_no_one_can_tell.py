"""Two bad disks in a group lose commits without a word, if no survivor has heard from the old one since it was copied.

Store 2 is paused, and store 1's volume has a snapshot taken. Commits go to stores 0 and 1. Then every process dies, store 0 loses its disk, and
store 1's is rolled back. What is left is just what a power cut at the moment of the snapshot, and one lost disk, would have left.

It is outside promise 6. The cluster should wait for an operator all the same, which would take a witness outside it.
"""
import glob
from harness import *


def snapshot_and_lost_disk():
    with Cluster(nodes=1, flags=['--threads', 1]) as cluster:
        client, disk = cluster.connect(), cluster.processes()['store1']['dir']
        client.ok('create table t(id int primary key)')
        cluster.pause('store2')
        time.sleep(2)
        cluster.pause('store1')
        shutil.copytree(disk, cluster.scratch + '/snapshot')
        cluster.resume('store1')
        for _ in range(50):
            try:
                if not cluster.connect().query('insert into t values (1) on conflict do nothing')[-1].state: break
            except (Lost, SqlError): time.sleep(0.2)
        else: raise RuntimeError('no commit')

        for name in ('node0', 'store2', 'store0', 'store1'): cluster.kill(name)
        shutil.rmtree(cluster.processes()['store0']['dir'])
        for lane in ('logs', 'pages', 'control'):
            for path in glob.glob(f'{disk}/{lane}/*'): os.remove(path)
            for path in glob.glob(f'{cluster.scratch}/snapshot/{lane}/*'): shutil.copy(path, f'{disk}/{lane}')
        try: cluster.up(check=False, timeout=30)
        except subprocess.TimeoutExpired: return
        same('acknowledged rows', cluster.connect().one('select count(*) from t'), '1')


main(snapshot_and_lost_disk)
