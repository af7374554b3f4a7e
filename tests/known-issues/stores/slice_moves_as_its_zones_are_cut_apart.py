"""If the links between two zones fail within about a second of a slice's move between them, the slice is left with
two working copies. If either then restarts, the slice is out of reach until the links are mended.

The script adds a store in a third zone, and cuts it off from the first as it gets its slices.

Cause: the new store is given its place in the slice because it has lately heard the others. To take it, it still
needs the former holder, or both of the others (journal/bugs/seat-given-across-a-cut.md).

Should: the former holder keeps the slice until the new one serves it.
"""

import os
import time

from _site import Site, at_rest, cut, headline, mend, own_namespaces, slices_of, wait
from harness import expect, main


def try_once():
    """Says whether the cut met a move."""
    with Site(3, 1, zones="aabc", store_flags=["--catch-up-mib", 4]) as site:
        site.fill(40)
        writers = site.write(1, 0.05)
        assert wait(lambda: at_rest(site), 30)
        site.store(3)
        assert wait(lambda: slices_of(site, 3) > 8, 60, 0.01)
        cut(site, ["s3"], ["s0", "s1"])
        time.sleep(3)
        if "may hold acknowledged writes" not in site.get("s3", "/ready")[1]:
            mend()
            return False
        site.kill("s2")
        site.store(2)
        expect(wait(lambda: site.ready("s2"), 30), "the restarted store did not serve for 30 s: " + headline(site))
        mend()
        assert wait(lambda: site.ready("s2"), 60), "mending the links did not help"
        writers.compare()
        return True


def cut_during_a_move():
    assert any(try_once() for _ in range(10)), "no cut met a move"


os.environ["GROUPS_FOR_CUTS"] = "1"
own_namespaces()
main(cut_during_a_move)
