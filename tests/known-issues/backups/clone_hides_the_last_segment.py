"""A backup is killed just after it has archived the first commit since the cluster's disks were copied. A clone on those copies may then back up to its place.

A note, by which a fork shows, reaches the archive one segment after the commit. Should: the clone's backup or the restore refuses.
"""
from harness import *
import glob

STORES = ['store0', 'store1', 'store2']


def a_backup_that_dies_before_its_next_note():
    with Cluster(nodes=1) as original, Cluster(nodes=1, offset=500) as clone:
        archive, teller = original.scratch + '/archive', original.connect()
        teller.ok('create table payments (memo text)')
        backup = subprocess.Popen([TIDEPOOL, 'backup', '--follow', '--dir', original.dir, '--to', archive], stdout=subprocess.PIPE)
        try:
            backup.stdout.readline()
            time.sleep(3)
            for name in clone.processes(): clone.kill(name)
            for store in STORES: original.pause(store)
            for store in STORES:
                shutil.rmtree(f'{clone.dir}/{store}')
                subprocess.run(['cp', '-a', f'{original.dir}/{store}', clone.dir], check=True)
            for store in STORES: original.resume(store)
            # The payment makes its segment stand out.
            teller.ok("insert into payments select string_agg(md5(n::text), '') from generate_series(1, 5000) n")
            segments = lambda: sorted(glob.glob(f'{archive}/*/log/??????????'))
            while not (paid := [name for name in segments() if os.path.getsize(name) > 50_000]): time.sleep(0.01)
        finally:
            backup.kill()
            backup.wait()
        # As if it had died at once.
        for name in segments():
            if name > paid[0]: os.remove(name)

        clone.up()
        clone.cli('backup', '--to', archive)
        with Cluster(nodes=1, offset=1000) as heir:
            if heir.cli('restore', '--from', archive).returncode == 0:
                same('payments', heir.connect().one('select count(*) from payments'), '1')


main(a_backup_that_dies_before_its_next_note)
