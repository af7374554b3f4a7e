"""A node whose machine was paused with all its clocks, as a hypervisor may do, answers with an old balance when it
resumes. The pause is emulated, by SIGSTOP and lost_time.c.

Cause: only the lease vouches for a read. Until the time of day is set right, no clock shows that it is over.
journal/clocks-that-stop.md has the options.

Should: an error, or the new balance. That is so in the controls, where the time of day is right on resuming.
"""

import struct
import subprocess
import time
from contextlib import suppress
from functools import partial
from pathlib import Path

from _site import Site, wait
from harness import expect, main
from pgwire import Lost

READ = "select balance from account where id = 1"
COUNTED_NANOS = 30_000_000


def start_nodes(site: Site) -> Path:
    """The first serves timestamps, and loses as much time as the returned file says."""
    library, lost_time = Path(site.root, "lost_time.so"), Path(site.root, "lost_time")
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, Path(__file__).with_name("lost_time.c")], check=True)
    lost_time.write_bytes(bytes(16))
    for number, env in enumerate([site.env | {"LD_PRELOAD": str(library), "LOST_TIME": str(lost_time)}, site.env]):
        site.env = env
        site.node(number)
        assert wait(partial(site.ready, f"n{number}"), 60)
    return lost_time


def stale_answers(stops_uptime: bool, stops_day: bool) -> int:
    with Site(nodes=0) as site:
        lost_time = start_nodes(site)
        writer, readers = site.connect(1), [site.connect(0) for _ in range(4)]
        writer.ok("create table account (id int primary key, balance int); insert into account values (1, 0)")
        for reader in readers * 50:
            reader.ok(READ)
        paused = time.monotonic_ns()
        site.pause("n0")
        time.sleep(3)
        writer.ok("update account set balance = 1")
        for reader in readers:
            reader.start(READ)
        lost = time.monotonic_ns() - paused - COUNTED_NANOS
        with lost_time.open("r+b") as file:
            file.write(struct.pack("qq", lost * stops_uptime, lost * stops_day))
        site.resume("n0")
        stale = 0
        for reader in readers:
            with suppress(Lost):
                answer = reader.collect()[-1]
                stale += not answer.state and answer.rows == [("0",)]
        return stale


def run(stops_uptime: bool, stops_day: bool) -> None:
    # The reads race with the news of the eviction.
    is_stale = any(stale_answers(stops_uptime, stops_day) for _ in range(5))
    expect(not is_stale, "the balance was 0, after 1 was committed")


def paused() -> None:
    run(stops_uptime=True, stops_day=True)


def control() -> None:
    run(stops_uptime=False, stops_day=False)


def control_with_the_day_set_right() -> None:
    run(stops_uptime=True, stops_day=False)


main(paused, control, control_with_the_day_set_right)
