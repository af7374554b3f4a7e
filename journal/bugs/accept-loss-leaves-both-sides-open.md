# `go-back --accept-loss` left both sides open

Area: moving. Kind: promise. Outcome: fixed.

The review of `69d893fa` suspected it, and `tools_overlook_the_state_of_a_way_back.py` showed it: beside a live cluster, both databases took payments afterwards.

**Cause.** It took the operator's word that tidepool was down.

**Fix.** It closes a tidepool that answers at `--from`, and lets PostgreSQL catch up if it can. Otherwise it watches the subscription, and refuses if messages still arrive ([which was not enough](accept-loss-misjudged-the-cluster.md)).
A cluster that neither the command nor PostgreSQL can reach can't be told from a dead one.

**Cost.** Two seconds, and the time that it takes not to reach `--from`.

**Test.** `way_back::accepting_loss_leaves_no_live_cluster_open`.
