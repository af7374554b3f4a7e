"""A tool that is given only a copy's stores must not reach the original's nodes.

The disks are copied after a power cut, and the original is started again. The copy has the whole of its own list.
Its operator gives up a node that the copy will never have, with a `drain` that is repeated until it succeeds.
"""

import signal
import time

from _by_hand import within
from _copied import copied
from harness import expect, main


def drill_after(how):
    with copied(how) as (bank, drill):
        bank.start(init=False)
        for n in range(3):
            drill.store(n)
        within(6, lambda: drill.cli("drain", "bank1").returncode == 0)
        time.sleep(2)
        expect(bank.is_ready("node1"), "`drain` with the stores of the copy has stopped the original's node")


def after_a_power_cut():
    drill_after(signal.SIGKILL)


def control():
    drill_after(signal.SIGTERM)


main(after_a_power_cut, control)
