"""Two paired sites on one machine, and the steps of docs/standby.md."""

import time


def soon(seconds, holds):
    deadline = time.time() + seconds
    while not holds():
        if time.time() > deadline:
            return False
        time.sleep(0.1)
    return True
