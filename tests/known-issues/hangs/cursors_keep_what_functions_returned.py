"""A cursor's size leaves out the rows that a set-returning function has made for it and that it has not yet given out.

So the connection seems within its share, and savepoints keep its cursors when the guard stops a statement.
Should: fail with 53200 while the node is near --memory-mib. (This stops at twice that.)
"""
from harness import *

LIMIT_MIB, CURSORS = 400, 1000
os.environ['TIDEPOOL_MEMORY_MIB'] = str(LIMIT_MIB)


def resident_mib(cluster):
    with open(f"/proc/{cluster.processes()['node0']['pid']}/statm") as f: return int(f.read().split()[1]) * os.sysconf('SC_PAGESIZE') >> 20


def unread_elements():
    with Cluster(nodes=1, cache_mib=128, flags=['--threads', 1]) as cluster:
        client = cluster.connect()
        query = "select length(it) from unnest(array['a', repeat('x', 16000000 + random()::int)]) it"
        client.ok('begin')
        for number in range(CURSORS):
            if client.query(f'savepoint s; declare c{number} no scroll cursor for {query}; move 1 in c{number}')[-1].state:
                # The guard may stop the rollback too.
                while client.query('rollback to s')[-1].state == '53200': pass
            size = resident_mib(cluster)
            if not expect(size < 2 * LIMIT_MIB, f'after {number} cursors the node has {size} MiB, with a limit of {LIMIT_MIB}'): break


main(unread_elements)
