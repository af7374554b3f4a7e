# `go-back` returned from a cluster that PostgreSQL did not follow

Area: moving. Kind: loss. Outcome: fixed.

Found by the review of `69d893fa`: `moving/go_back_trusts_any_cluster.py`.
With `--from` a restored copy it said "Went back", while the live cluster stayed open.

**Cause.** It compared positions without asking whose they were.

**Fix.** The slot has a random name, which `go-back` reads from the subscription and looks for before it changes anything. A copy of the disks has the slot too, and the slots of `69d893fa` are named for the database's oid.
So the slot must also be in use, and PostgreSQL must not be ahead of that cluster. No test reaches these two checks.

**Test.** `cluster/way_back.rs::no_one_goes_back_from_another_cluster`.

**Cost.** One more reading of the position for each wait, about 0.1 s.
