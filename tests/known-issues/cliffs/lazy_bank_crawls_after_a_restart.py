"""Under `increments = lazy`, clients that all come back to restarted nodes must soon have their rate. They get a
hundredth of it for about 10 s.

2,400 clients wait for the cluster, as pools do, and then send transfers a statement at a time. The more they are,
the longer it lasts. In `control` the same crowd begins as suddenly, but three clients have sent that transfer for a
second since the restart.

Cause (read). A thread lets a draw share its rows only after it has seen two such transactions commit (`TurnHabit`,
and `take_turns_to_draw` in txn/src/transaction/turns.rs). All that come to their draw before that ask for the hot
row to themselves, and are served one by one, at several round trips each. They don't change their request when the
habit is known, and all later sharers wait behind them.
"""

import time

from _merchant_bank import bank, send, usual
from _throng import Throng, each_second, own_network
from harness import PEER, expect, main


def work(client):
    return send(usual(client), True)


def starts(is_warm):
    with bank(work, True) as cluster:
        if not PEER:
            cluster.cli("down", check=True), cluster.up()
        if is_warm:
            with Throng(cluster, 3, work) as first:
                first.go(), time.sleep(1), first.stop()
        with Throng(cluster, 90 if PEER else 2400, work) as clients:
            clients.go()
            rates = each_second(clients, 12)
            while len(rates) < 70 and max(rates) < 500:
                rates += each_second(clients, 1)
            rates += each_second(clients, 2)
            print(f"  {rates} {clients.stop(60)}")
    early, best = sorted(rates[3:8])[2], sorted(rates)[-2]
    expect(5 * early > best, f"{early:.0f} transfers a second from 3 to 8 s after the start, and {best} later")


def after_a_restart():
    starts(False)


def control():
    starts(True)


own_network()
main(after_a_restart, control)
