# Behind HAProxy, vanished clients kept their locks, and a demotion ended transactions

Area: stalls. Kind: promise. Outcome: fixed.

Found by the review of `69d893fa` (`stalls/vanished_client_keeps_its_locks_behind_haproxy.py`, `stalls/haproxy_ends_a_demoted_nodes_transactions.py`).
A row stayed locked for an hour, and a demoted node's transactions were cut off after 5 s.

**Cause.** The shipped configuration probed no client, and took a demoted node's 503 for a silent node.

**Fix.** It probes clients, and so needs no timeout of an hour, which would cut off listeners. It asks `/ready?draining=404`, and on 404 sends no new
clients but keeps the old. That also covers a long `--drain-seconds`.

**Test.** `a_client_that_vanishes_behind_haproxy_loses_its_locks` and `a_distant_coordinator_keeps_only_its_open_transactions_until_it_is_near_again`.

**Cost.** None.

**Not covered.** No probe goes while an answer is unacknowledged, and that wait is a quarter of an hour unless the balancer's machine has a lower
`tcp_retries2`. HAProxy's `tcp-ut` would end it, but also cuts off a live client that reads nothing for a minute.
