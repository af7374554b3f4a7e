"""A node that is given only addresses of a copy must never join the original. (Refusing to start is right too.)

The original is stopped and copied. The copy is started, and then the original. "In `--stores`, any of the stores
will do."
"""

import time

from _copied import copied, rehearse
from harness import main


def drill_with(listed):
    with copied() as (bank, drill):
        drill.stores = ",".join(map(drill.address, listed))
        for n in range(3):
            drill.store(n)
        time.sleep(2)
        bank.start(init=False)
        drill.node(0)
        rehearse(bank, drill)


def one_store_listed():
    drill_with([0])


def two_stores_listed():
    drill_with([0, 1])


def control():
    drill_with([0, 1, 2])


main(one_store_listed, two_stores_listed, control)
