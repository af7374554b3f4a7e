# With one name server dead, no link could be made

Area: stores. Kind: stop. Outcome: fixed.

`stores/slow_lookup_prevents_every_link.py` showed it.

The lookup counted towards the 900 ms of a connection, and its late answer was thrown away.

A process now remembers each name's addresses, waits only 50 ms for fresher ones, and gives the first lookup all the time that it takes (`net/src/names.rs`). Remembering them for each link would not do: a node that rejoins makes new links, and would be evicted while it waited.

Test: in that file, with a slow lookup put in.

With the fix taken out again, a test named here was seen to fail.
