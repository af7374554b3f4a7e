"""A standby shows only states that the first site had.

`tidepool standby` first reads the whole backup, which takes hours at the brief's size. Meanwhile the new cluster
takes writes,
and someone makes a role for monitoring there, or a few tables. The command must then refuse the cluster, as
`restore` does, or
the writes must be refused. (Here it is the link to the bucket that is slow.)
"""

import os
import time

from _bucket import Bucket
from _by_hand import sites, within
from harness import PORT, expect, main, same

STATE = """select rolname::text from pg_roles where oid >= 16384 union all
           select relname::text from pg_class where relkind = 'r' and relnamespace = 'public'::regnamespace \
order by 1"""


def run(meanwhile, command="standby"):
    with sites("first", "second") as (first, second), Bucket(PORT + 1500) as bucket:
        os.environ.update(bucket.env)
        first.start()
        second.start()
        client = first.connect()
        client.ok("""create role owners; create table payments (id int primary key, memo text); alter table \
payments owner to owners;
                     insert into payments select n, md5(n::text) from generate_series(1, 20000) n""")
        first.tool("backup", "--follow", "--to", "s3://bucket/ledger", says="is complete")
        bucket.bytes_per_second = 80_000
        second.spawn(command, command, "--from", "s3://bucket/ledger")
        time.sleep(2)
        print(second.connect().query(meanwhile)[-1])
        bucket.bytes_per_second = None
        assert within(60, lambda: "serves reads" in second.log(command) or second.running[command].poll() is not None)
        print(second.log(command), end="")
        if second.running[command].poll():
            return expect("has been used" in second.log(command) and meanwhile != "select", "it failed")
        client.ok("create table later (id int); insert into later values (1)")
        time.sleep(3)
        same("roles and tables", second.connect().ok(STATE), client.ok(STATE))


def roles():
    run("; ".join(f"create user setup{n} superuser password 'p'" for n in range(8)))


def restore_refuses():
    run("create user monitoring", "restore")


def control():
    run("select")


main(roles, restore_refuses, control)
