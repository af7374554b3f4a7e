# With one store full and another dead, commits spent the reserve, and DROP hung

Area: stores. Kind: stop. Outcome: fixed.

Newly found, as a sibling of `stores/full_disks_reserve.py`. Nodes refused commits only once two stores had said that they were full, and a dead one says nothing. So ordinary commits went on into the
full store's reserve until one got 08007, and then no table could be dropped.

A store that its peers have written off now counts as having no space, if another of its group is full. That takes a moment if its port is closed, and 30 s if it is silent. Within those 30 s, or while it
catches up after its return, [the reserve can still be spent](one-full-store-and-one-silent.md).

The simulator allowed 53100 only with two full disks in a group. It now allows it too with one full disk and one store that has crashed and does not yet serve.

Test: `one_full_disk_beside_a_dead_store_refuses_commits_and_keeps_its_reserve_for_a_drop` in `cluster/full_disks.rs`.
