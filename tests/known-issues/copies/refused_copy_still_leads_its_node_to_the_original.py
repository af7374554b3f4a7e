"""A node that is given only an address of a copy must never join the original.

All of the copy's processes list its store 0. Its stores rightly end with an error, since the original runs. But the
node
was started first, and is already asking when store 0 comes up for a moment.
"""

from _by_hand import within
from _copied import copied, rehearse
from harness import main


def drill_with(is_node_first):
    with copied() as (bank, drill):
        bank.start(init=False)
        drill.stores = drill.address(0)
        if is_node_first:
            drill.node(0)
        for _ in range(20):  # as a supervisor would
            for n in range(3):
                if f"store{n}" not in drill.running or drill.running[f"store{n}"].poll() is not None:
                    drill.store(n)
            if within(0.5, lambda: drill.is_ready("node0")):
                break
        if not is_node_first:
            drill.node(0)
        rehearse(bank, drill)


def node_first():
    drill_with(True)


def control():
    drill_with(False)


main(node_first, control)
