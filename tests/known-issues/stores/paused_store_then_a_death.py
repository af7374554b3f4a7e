"""A store that was silent for five seconds does not serve again if another dies meanwhile, so two good stores serve
nothing (K28).

Store 2 is paused or cut off for seven seconds, and store 1 dies. Store 2 never restarted, and has all that it ever
had.
When it is back, it and store 0 wait for store 1, until that returns or an operator runs `accept-loss
--commits-may-be-lost`.

Promise: F13, "It serves with two stores and a node". S4 excuses only a store that *starts*.

Cause: after 5 s its peers write it off, and the dead one's disk says so. Only a store outside the slice could record
its return (journal/the-stores-register.md), and three stores have none.

Should: commits go on with stores 0 and 2.
"""

import time

from _site import Site, headline, own_namespaces
from harness import expect, main


def away_for(seconds):
    with Site(3, 2) as s:
        w = s.write(2, 0.01)
        s.pause("s2")
        time.sleep(seconds)
        s.kill("s1")
        s.resume("s2")
        time.sleep(1)
        if expect(w.commits_within(30), "no commit for 30 s: " + headline(s)):
            w.compare()


def seven_seconds():
    away_for(7)


def control():
    away_for(2)


own_namespaces()
main(seven_seconds, control)
