"""An address in `--stores` where no store runs hides the store whose number is that position, for good.

The nodes list five addresses, since two more stores were planned. The two are started at other addresses instead.
They join, and get their shares. The nodes go on calling the listed addresses, so they have no quorum for the slices
that both new stores hold. Every process runs and no link is cut, yet all nodes turn `/ready` to 503 and the status
says DOWN.
Restarting them doesn't help, until they get another list.
The same befalls a store that is started with its directory at a new address. The map has that address, but all who
still list the old one never call it. It stays "not ready", and is not healed away either, since it is heard.

Promise: S9, "Add a store by starting one on an empty directory, at any address. It takes its share of logs and
pages,
and nothing else restarts", and "In `--stores`, any of the stores will do" (docs/operations.md). Also F13.

Cause (read): `choose_addresses` in crates/app/server/src/book.rs. A listed address that the map doesn't have, and
where
no one has answered, "goes by its position", and is preferred to the store's own address in the map. `hear` also
keeps
`found` after the store has left that address. The map's address is never tried, however long the other is refused.

Should: every process reaches a member at the address that the map has for it, when the listed one does not answer.
"""

import time

from _site import Site, headline, own_namespaces, slices_of, wait
from harness import expect, main


def two_join(nodes_list):
    with Site(3, 2) as s:
        for i in range(2):
            s.stop(f"n{i}")
            s.node(i, listed=nodes_list)
            assert wait(lambda i=i: s.ready(f"n{i}"), 30)
        w = s.write(2, 0.01)
        for i in (7, 8):
            s.store(i)
        assert wait(lambda: slices_of(s, 7) and slices_of(s, 8), 30), "they did not join"
        time.sleep(10)
        expect(
            wait(lambda: s.ready("n0") and s.ready("n1"), 20),
            "the nodes are not ready, with nothing down: " + headline(s),
        )
        s.kill("n0", "n1")
        for i in range(2):
            s.node(i, listed=nodes_list)
        if expect(w.commits_within(30), "no commit for 30 s after the nodes restarted: " + headline(s)):
            w.compare()


def stores_join_at_other_addresses():
    two_join([0, 1, 2, 3, 4])


def control():
    two_join([0, 1, 2])


def store_moves_to_another_address():
    with Site(3, 2) as s:
        _w = s.write(2, 0.01)
        s.stop("s2")
        s.store(7, listed=[0, 1, 7], dir=s.dir(2))
        expect(wait(lambda: s.ready("s7"), 30), "the store is not ready after 30 s: " + headline(s, [0, 1, 7]))


own_namespaces()
main(stores_join_at_other_addresses, store_moves_to_another_address, control)
