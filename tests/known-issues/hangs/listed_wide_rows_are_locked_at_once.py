"""A statement locks its first 32 rows in one request. Each lock brings its whole row, and is spilled with it.

With rows of megabytes that takes a node past a tight --memory-mib, and the guard stops it. Should: need little memory for locks.
"""
import re
from harness import *

# The first 32 rows alone are more than the limit, so the outcome does not depend on timing.
LIMIT_MIB, ROWS, ROW_BYTES = 300, 40, 12_000_000


def listed_keys():
    with Cluster(nodes=1, cache_mib=64, flags=['--threads', 1]) as cluster:
        client = cluster.connect()
        client.ok('create table documents(id int primary key, body text)')
        for id in range(ROWS): client.ok(f"insert into documents values ({id}, repeat('x', {ROW_BYTES}))")
        cluster.cli('down', check=True)
        os.environ['TIDEPOOL_MEMORY_MIB'] = str(LIMIT_MIB)
        cluster.up()
        client = cluster.connect()
        client.ok('select id from documents where id = 0 for update')
        result = client.query(f"select id from documents where id in ({', '.join(map(str, range(ROWS)))}) for update")[-1]
        with open(f"/proc/{cluster.processes()['node0']['pid']}/status") as f: peak = int(re.search(r'VmHWM:\s*(\d+)', f.read())[1]) >> 10
        expect(not result.state and peak < 1.5 * LIMIT_MIB, f'{result.state}, and the node grew to {peak} MiB with --memory-mib {LIMIT_MIB}')


main(listed_keys)
