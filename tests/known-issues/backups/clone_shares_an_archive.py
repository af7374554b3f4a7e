"""A cluster that was started on copies of another's disks has its id, so it may back up to the other's place.

A restore then takes the series of whichever has the later timestamps, without a word. Should: the backup or the restore refuses.
"""
from harness import *


def stop(cluster):
    for name in cluster.processes(): cluster.kill(name)


def a_drill_on_copied_disks():
    with Cluster(nodes=1) as cluster:
        archive, copy = cluster.scratch + '/archive', cluster.scratch + '/copy'
        cluster.connect().ok('create table payments (memo text)')
        stop(cluster)
        subprocess.run(['cp', '-a', cluster.dir, copy], check=True)
        cluster.up()
        cluster.connect().ok("insert into payments values ('real money')")
        cluster.cli('backup', '--to', archive, check=True)
        stop(cluster)

        # The clone takes the original's paths and ports. Restarts put its timestamps ahead.
        shutil.rmtree(cluster.dir)
        os.rename(copy, cluster.dir)
        for _ in range(3):
            stop(cluster)
            cluster.up()
            cluster.connect().ok("insert into payments values ('a test')")
        cluster.cli('backup', '--to', archive)

        with Cluster(nodes=1, offset=500) as heir:
            if heir.cli('restore', '--from', archive).returncode == 0:
                same('payments', heir.connect().ok('table payments'), [('real money',)])


main(a_drill_on_copied_disks)
