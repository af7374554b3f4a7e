# DDL on any table could still cost a waiter its place in the queue

Area: fast-paths. Kind: promise. Outcome: fixed.

`together/row-identity.txt` hung once, beside the other scripts' DDL: a later client got the row first. Beside a loop of DDL it did so in
about 20 of 78 runs. It was never released.

**Cause.** The second run after DDL kept no locks under `tidepool.increments = deferred`, even with no increment. Nor did a third run,
since the second had not waited long.

**Fix.** Only a transaction with a deferred increment lets go, and a run that has inherited locks hands them on. Then 2 of 129 runs hung, with a
player that only slept to let a statement queue. With one that asks the server, as the tests' does, none of 120 did.

**Test.** `queueing/ddl-costs-no-place-if-deferred.txt`. The third run has none, since nothing can place DDL within the second.
