"""A promoted cluster goes on calling itself a standby, and its alert for a missing backup can't fire.

What a user sees: one store of the second site is paused while `promote` runs, and then goes on. The promotion
succeeds, and the cluster takes writes.
But `tidepool status` and the console say "A standby, 15 s behind the first site", ever further behind, in place of
"No backup". That store
keeps `tidepool_standby_timestamp_seconds` above 0. In deploy/alerts.yml that silences TidepoolBackupBehind, and
sets off TidepoolStandbyBehind. So the
only site left runs with no backup, and nothing says so. It lasts until that store restarts, or `promote` is run
again.

Promise: O4, K11; docs/operations.md, "Alerts" (TidepoolBackupBehind: "or no backup has reported").

Cause (read): `take_over` in crates/app/tools/backup/src/standby.rs tells each store once to forget the milestone.
`tell_stores`
(server/src/operator.rs) waits 100 ms, and then the command exits. `age_of` (status.rs) and the alerts believe any
one store that still has it.

Should: once all stores answer again, neither the status nor any store's metrics say that this is a standby.
"""

import http.client
import time

from _sites import SMALL, lose, start, within
from harness import Cluster, expect, main


def metric(process, name):
    connection = http.client.HTTPConnection(process["http"], timeout=10)
    connection.request("GET", "/metrics")
    return sum(
        float(line.split()[1])
        for line in connection.getresponse().read().decode().splitlines()
        if line.startswith(name + " ")
    )


def attempt(pauses):
    with Cluster(nodes=1, flags=SMALL) as first, Cluster(nodes=1, flags=SMALL, offset=500) as second:
        archive, tools = first.scratch + "/archive", []
        first.connect().ok("create table payments (id int)")
        try:
            tools.append(start(first, "backup", "--follow", "--to", archive))
            tools.append(start(second, "standby", "--from", archive))
            time.sleep(1)
        finally:
            for tool in tools:
                tool.kill()
        lose(first)
        if pauses:
            second.pause("store2")
        done = second.cli("promote", "--from", archive)
        second.resume("store2")
        if done.returncode:
            second.cli("promote", "--from", archive, check=True)
        second.connect().ok("insert into payments values (1)")
        time.sleep(5)

        def signs():
            stores = [second.processes()[f"store{i}"] for i in range(3)]
            return [line for line in second.cli("status").stdout.splitlines() if line.startswith("A standby")] + [
                f"the metric of {it['name']}" for it in stores if metric(it, "tidepool_standby_timestamp_seconds")
            ]

        if not within(20, lambda: not signs()):
            expect(False, f"the cluster takes writes, and passes for a standby: {signs()}")


def store_is_paused():
    attempt(True)


def control():
    attempt(False)


main(store_is_paused, control)
