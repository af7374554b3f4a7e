# During a long statement, a join or a restart of the stores evicted healthy nodes

Area: stores. Kind: promise. Outcome: fixed.

`stores/busy_thread_makes_no_links.py` showed it.

Only a shard's own thread made and accepted its links. Now the main thread does, and registers each with that thread's event loop and with the watchdog, so nothing changes for a link in use.

Test: the first of the cluster tests in `links.rs`. On `01ec486` it fails, because nodes are evicted.
