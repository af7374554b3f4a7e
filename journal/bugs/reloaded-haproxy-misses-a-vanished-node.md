# After a reload, HAProxy never found a node that had vanished

Area: clients. Kind: promise. Outcome: fixed.

A test of the shipped configuration found it: `reloaded_haproxy_never_finds_a_vanished_node.py`. A listener stayed connected, and heard nothing.

**Cause.** The old process keeps its connections but stops its checks, and it sent keepalives only to clients.

**Fix.** It sends them to nodes too.

**Cost.** A packet every 30 s on an idle connection. After a reload it takes a minute to notice, where the checks take five seconds.

**Test.** `operating::haproxy_finds_a_vanished_node_without_its_checks`.
