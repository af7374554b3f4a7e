"""With a long `--checkpoint-seconds`, a sound and idle cluster stops taking commits after 64 MiB of log. They wait
30 s and fail with 57P03.

The option takes any number up to 65535, and the manual names only its effect on recovery. But a full log is not
trimmed until an eighth of that time
has passed: 8 s at 60, and 75 s at 600. This repeats for every 64 MiB.

Breaks the promise that a cluster with two stores and a node serves (docs/guarantees.md). It needs the setting.

Cause (read). When a log is long, `Rota::begin_step` (compute/cache/src/rota.rs) brings the pages' turns forward
only by 7/8 of the lag. A log that is
full does not hurry them further.

Should: pages are written at once when commits wait for the log, or the option refuses such values.
"""

import os
import time

from harness import Cluster, expect, main


def fill_the_log(seconds):
    os.environ.update(TIDEPOOL_TOLERATED_SILENCE_MS="1500", TIDEPOOL_CHECKPOINT_SECONDS=str(seconds))
    cluster = Cluster(nodes=2, flags=["--threads", 1])
    try:
        cluster.__enter__()
    except RuntimeError as refusal:
        if "checkpoint-seconds" in str(refusal):
            return
        raise
    try:
        client = cluster.connect()
        client.ok("create table payments (id int primary key, slip text)")
        for id in range(3500):
            began, result = time.time(), client.query(f"insert into payments values ({id}, repeat('p', 30000))")[-1]
            if not expect(result.tag, f"payment {id}, after {time.time() - began:.0f} s: {result}"):
                break
    finally:
        cluster.__exit__()


def ten_minutes():
    fill_the_log(600)


def control():
    fill_the_log(4)


main(ten_minutes, control)
