"""At a standby, a query on a partitioned table loses rows when the first site adds a partition and later moves rows into it.

At the first site these are separate commits. The standby applies a second's commits as one turn, and does
not hold up the parent's readers. So a statement can list the partitions before the turn, and take its snapshot after it.

Should: clients "always see a state that the first site had" (operations.md). A 40001 would be right too.
"""
import threading
from harness import *

COINS = 40


def start(cluster, *args):
    process = subprocess.Popen([TIDEPOOL, *args, '--dir', cluster.dir], stdout=subprocess.PIPE, text=True)
    if not process.stdout.readline(): raise RuntimeError(f'tidepool {args[0]} ended')
    return process


def partition_is_added():
    with Cluster(nodes=1) as first, Cluster(nodes=2, offset=500, flags=['--threads', 1]) as second:
        archive, teller, tools, wrong = first.scratch + '/archive', first.connect(), [], []
        teller.ok(f'''create table coins (shelf int, id int, primary key (shelf, id)) partition by list (shelf);
                      create table shelf_0 partition of coins for values in (0);
                      insert into coins select 0, g from generate_series(1, {COINS}) g''')
        deadline = time.time() + 60
        def goes_on(): return not wrong and time.time() < deadline

        def count(reader):
            while goes_on():
                answer = reader.query('select count(*) from coins')[-1]
                if answer.state != '40001' and answer.rows != [(str(COINS),)]: wrong.append(answer)
                time.sleep(0.003)
        try:
            tools.append(start(first, 'backup', '--follow', '--to', archive))
            tools.append(start(second, 'standby', '--from', archive))
            readers = [threading.Thread(target=count, args=(second.connect(number % 2),)) for number in range(6)]
            for reader in readers: reader.start()
            shelf = 0
            while goes_on():
                shelf += 1
                teller.ok(f'create table shelf_{shelf} partition of coins for values in ({shelf})')
                teller.ok(f'update coins set shelf = {shelf} where id % 4 = {shelf % 4}')
                time.sleep(0.4)
            for reader in readers: reader.join()
            expect(not wrong, f'there were always {COINS} coins, but the standby answered {wrong}')
        finally:
            for tool in tools: tool.kill()


main(partition_is_added)
