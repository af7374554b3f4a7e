"""One leaf of an index is damaged on all three stores, and an INSERT that needs it is acknowledged. After that the
whole cluster stops (K23, which had no test).

While the index is in use, such an INSERT fails, and all else goes on. If no one has read the index for a second,
the INSERT commits, and its entry can never be installed. Then:
- every query by that index waits and fails, even for keys on sound leaves, since the recall of the waiver waits for
  that install;
- no log is trimmed, so commits to all tables stop once a log has 64 MiB;
- when any node dies, the replay never ends, and no node serves any table. A restart does not help, so the index
  can't be dropped either.

The known issue names only the logs. Breaks B8 (recovery takes seconds). Three damaged copies are outside promise 6,
but here they cost every
table, and not one leaf of an index that could be built again.

Cause (read; `control` bears it out). `waive_claims` (compute/node/src/transactions/waiving.rs) lets a commit be
logged though no one has seen its leaf.
`Replay::finish` (recovery/replay.rs) waits for every install.

Should: either the INSERT fails, or its entry holds up nothing else. Other tables are served.
"""

import glob
import hashlib
import os
import subprocess
import time

from harness import Cluster, expect, main
from pgwire import Lost

os.environ.update(TIDEPOOL_TOLERATED_SILENCE_MS="1500", TIDEPOOL_CHECKPOINT_SECONDS="1")
SCRAMBLE = (
    "int4send(id) || sha512(int4send(id)) || "
    "sha512(int4send(-id))"
)  # So leaves are not compressed, and only the index has these bytes.
SOUND, DAMAGED = 10, 2000


def damage(cluster):
    bytes = hashlib.sha512(DAMAGED.to_bytes(4, "big")).digest()
    mark, found = max(bytes.split(b"\0"), key=len)[2:14], 0
    for name, process in cluster.processes().items():
        for path in glob.glob(process["dir"] + "/**", recursive=True) if name.startswith("store") else []:
            if not os.path.isfile(path):
                continue
            with open(path, "r+b") as file:
                data, at = file.read(), -1
                while (at := data.find(mark, at + 1)) >= 0:
                    file.seek(at)
                    file.write(b"damage")
                    found += 1
    assert found >= 3


def attempt(connection, sql):
    try:
        return connection.query(sql)[-1]
    except Lost as error:
        return error


def run(is_read, then):
    with Cluster(nodes=3, flags=["--threads", 1]) as cluster:
        client = cluster.connect()
        client.ok(f"""create table other (id int primary key, slip text); insert into other values (0);
                      create table events (id int primary key); insert into events select generate_series(0, \
4000, 2); create index on events (({SCRAMBLE}))""")
        time.sleep(4)
        for node in range(3):
            cluster.kill(f"node{node}")
        cluster.up()
        time.sleep(4)
        damage(cluster)
        client, reader = cluster.connect(), cluster.connect(1, timeout=45)
        reader.ok("set enable_seqscan = off")
        lookup = f"select count(*) from events where {SCRAMBLE} = " + SCRAMBLE.replace("id", str(SOUND))
        for id in range(10_000, 10_200):
            client.ok(f"insert into events values ({id})")
            if is_read:
                reader.ok(lookup)
            time.sleep(0.01)
        client.ok("set statement_timeout = '2s'")
        print("the INSERT:", attempt(client, f"insert into events values ({DAMAGED + 1})"))
        then(cluster, reader, lookup)


def read_a_sound_leaf(cluster, reader, lookup):
    result = attempt(reader, lookup)
    expect(getattr(result, "rows", None) == [("1",)], f"a lookup on a sound leaf: {result}")


def write_another_table(cluster, reader, lookup):
    for id in range(1, 4000):
        result = attempt(reader, f"insert into other values ({id}, repeat('p', 30000))")
        if not expect(getattr(result, "tag", None), f"insert {id} into another table: {result}"):
            break


def lose_a_node(cluster, reader, lookup):
    cluster.kill("node2")
    until = time.time() + 30
    while time.time() < until:
        try:
            result = attempt(cluster.connect(1, timeout=15), "select count(*) from other where id = 0")
        except Lost as error:
            result = error
        if getattr(result, "rows", None) == [("1",)]:
            return
        time.sleep(0.5)
    expect(False, f"30 s after a node's death, a read of another table: {result}")


def restart_the_nodes(cluster, reader, lookup):
    for node in range(3):
        cluster.kill(f"node{node}")
    try:
        cluster.up(check=False, timeout=20)
    except subprocess.TimeoutExpired:
        pass
    lose_a_node(cluster, reader, lookup)


def sound_leaf():
    run(False, read_a_sound_leaf)


def other_commits():
    run(False, write_another_table)


def recovery():
    run(False, lose_a_node)


def restart():
    run(False, restart_the_nodes)


def control():
    run(True, lambda *given: [step(*given) for step in (read_a_sound_leaf, write_another_table, lose_a_node)])


main(sound_leaf, other_commits, recovery, restart, control)
