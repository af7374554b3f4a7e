"""A load that fills a network with deep queues delays the leases too, so nodes stop serving for a second or two.

Cause: leases have links of their own, but share the network's queue, and nothing paces bulk by their round trip
(journal/loads-on-slow-links.md).

Should: the nodes serve throughout.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor, wait

from _site import Site, own_namespaces, throttle
from harness import expect, main


def beside_copies_of(rows):
    with Site(3, 4, cache_mib=256) as site, ThreadPoolExecutor(12) as pool:
        site.connect().ok("create table t (id int primary key, pad text)")
        throttle("200mbit", "1s")
        began, end = [len(site.log(f"n{node}")) for node in range(4)], time.time() + 20

        def load(number):
            client, first = site.connect(number % 4), number * 10**8
            while time.time() < end:
                data = "".join(f"{first + it}\t{os.urandom(200).hex()}\n" for it in range(rows))
                client.query("copy t from stdin", [data.encode()])
                first += rows
                time.sleep(0.1)

        loads = [pool.submit(load, number) for number in range(12)]
        wait(loads)
        throttle(None, None)
        lines = [line for node in range(4) for line in site.log(f"n{node}")[began[node] :].splitlines()]
        lapses = [line for line in lines if "not serving" in line and "lease" in line]
        expect(not lapses, f"nodes stopped serving {len(lapses)} times: {lapses[:1]}")


def large():
    beside_copies_of(10000)


def control():
    beside_copies_of(10)


own_namespaces()
main(large, control)
