"""With the shipped settings, a new store exits if any address in its `--stores` does not answer.

One of three stores is dead. The manual says: "With three, add a store and remove the dead one." The new machine has
deploy/tidepool.env ("The same on every machine") and deploy/tidepool-store.service, which listens on 0.0.0.0. Its
store
exits after 10 s with "none of the addresses in --stores leads there", at every start, so the cluster stays on two
copies.
It is the same while a removed store is still listed. An added store that has lost its disk can't return either,
which
after a power cut keeps the whole cluster down. The way out is in the message: `--advertise`, or another list.

Promise: S9, S6 and docs/operations.md: "Add a store by starting one on an empty directory, at any address", "In
`--stores`, any of the stores will do", "Keep a remaining store in every `--stores`".

Cause (read): `Arrival::find_self` in crates/app/server/src/store/lobby.rs takes its own route for its address only
if
`have_all_answered || is_member`. A store with an empty directory is no member yet, and a dead store never answers.

Should: it joins, as it does when all that are listed answer.
"""

from _site import Site, headline, own_namespaces, wait
from harness import PORT, expect, main


def as_the_unit_does(s, i):
    s.spawn(
        f"s{i}",
        "store",
        "--dir",
        s.dir(i),
        "--listen",
        f"0.0.0.0:{PORT + 100 + i}",
        "--http",
        f"127.0.0.1:{PORT + 200 + i}",
        "--stores",
        s.list(),
    )


def joins(s, i):
    as_the_unit_does(s, i)
    wait(lambda: s.ready(f"s{i}") or not s.alive(f"s{i}"), 40)
    return expect(s.ready(f"s{i}"), f"the store did not join: {s.log(f's{i}').strip().splitlines()[-1:]}")


def replacing_a_dead_store():
    with Site(3, 1) as s:
        s.kill("s2")
        joins(s, 3)


def lost_disk_after_a_power_cut():
    with Site(3, 1) as s:
        w = s.write(2, 0.01)
        assert joins(s, 3)
        assert s.cli("remove-store", s.address(2)).returncode == 0
        s.kill(*s.running)
        s.wipe(3)
        for i in (0, 1):
            s.store(i)
        s.node(0)
        joins(s, 3)
        if expect(w.commits_within(15), "the cluster stays down: " + headline(s)):
            w.compare()


def control():
    with Site(3, 1) as s:
        joins(s, 3)


own_namespaces()
main(replacing_a_dead_store, lost_disk_after_a_power_cut, control)
