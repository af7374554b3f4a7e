"""A statement locks its first 32 rows in one request. Each lock brings its whole row, and is spilled with it.

With rows of megabytes that takes a node past a tight --memory-mib, and the guard stops it. Should: need little memory for locks.
"""
import re
from harness import *

LIMIT_MIB = 300


def lock(rows, row_bytes, is_loaded_without_limit):
    os.environ['TIDEPOOL_MEMORY_MIB'] = str(LIMIT_MIB)
    if is_loaded_without_limit: del os.environ['TIDEPOOL_MEMORY_MIB']
    with Cluster(nodes=1, cache_mib=64, flags=['--threads', 1]) as cluster:
        client = cluster.connect()
        client.ok('create table documents(id int primary key, body text)')
        for id in range(rows): client.ok(f"insert into documents values ({id}, repeat('x', {row_bytes}))")
        if is_loaded_without_limit:
            cluster.cli('down', check=True)
            os.environ['TIDEPOOL_MEMORY_MIB'] = str(LIMIT_MIB)
            cluster.up()
            client = cluster.connect()
            client.ok('select id from documents where id = 0 for update')
        result = client.query(f"select id from documents where id in ({', '.join(map(str, range(rows)))}) for update")[-1]
        with open(f"/proc/{cluster.processes()['node0']['pid']}/status") as f: peak = int(re.search(r'VmHWM:\s*(\d+)', f.read())[1]) >> 10
        expect(not result.state and peak < 1.5 * LIMIT_MIB, f'{result.state}, and the node grew to {peak} MiB with --memory-mib {LIMIT_MIB}')


# The first 32 rows alone are more than the limit, so the outcome does not depend on timing.
def listed_keys(): lock(40, 12_000_000, is_loaded_without_limit=True)
# Here it is their spilling that passes the limit, and only just.
def rows_of_2_mb(): lock(200, 2_000_000, is_loaded_without_limit=False)


main(listed_keys, rows_of_2_mb)
