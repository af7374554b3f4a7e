"""A statement that names its rows by a list of keys locks up to 255 of them in one request, and each lock brings its whole row.

With rows of megabytes that takes the node, and the rows' owners, far past --memory-mib before the guard can stop it.
A statement that finds its rows by a scan locks as many at once. Should: lock them a few at a time, as they are read.
"""
import re
from harness import *

LIMIT_MIB, ROWS = 300, 200
os.environ['TIDEPOOL_MEMORY_MIB'] = str(LIMIT_MIB)


def listed_keys():
    with Cluster(nodes=1, cache_mib=64, flags=['--threads', 1]) as cluster:
        client = cluster.connect()
        client.ok('create table documents(id int primary key, body text)')
        for id in range(ROWS): client.ok(f"insert into documents values ({id}, repeat('x', 2000000))")
        result = client.query(f"select id from documents where id in ({', '.join(map(str, range(ROWS)))}) for update")[-1]
        with open(f"/proc/{cluster.processes()['node0']['pid']}/status") as f: peak = int(re.search(r'VmHWM:\s*(\d+)', f.read())[1]) >> 10
        expect(not result.state and peak < 1.5 * LIMIT_MIB, f'{result.state}, and the node grew to {peak} MiB with --memory-mib {LIMIT_MIB}')


main(listed_keys)
