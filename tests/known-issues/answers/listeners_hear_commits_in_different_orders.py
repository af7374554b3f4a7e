"""Notifications come in the order in which their transactions committed, so all listeners hear one order, and agree
on the last."""

from concurrent.futures import ThreadPoolExecutor

from _extended import answers, query
from harness import Cluster, main, same


def check(senders):
    with Cluster(nodes=2) as cluster:
        listeners = [cluster.connect(node) for node in (0, 1)]
        for listener in listeners:
            listener.ok("listen rates")

        def send(number):
            client = cluster.connect(number % 2)
            for count in range(3200 // senders):
                client.ok(f"notify rates, '{number}.{count}'")

        with ThreadPoolExecutor(senders) as pool:
            list(pool.map(send, range(senders)))
        first, second = [
            [it for it in answers(listener, query("select")) if "notification" in it] for listener in listeners
        ]
        same("how many were heard", (len(first), len(second)), (3200, 3200))
        same(
            "the places at which the two listeners heard different ones",
            sum(a != b for a, b in zip(first, second, strict=False)),
            0,
        )


def eight_senders():
    check(8)


def control():
    check(1)


main(eight_senders, control)
