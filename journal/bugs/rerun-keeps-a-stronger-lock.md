# Transactions that locked their rows in one order could deadlock

Area: snapshots. Kind: wrong. Outcome: fixed.

Listed without a script, as the 40P01 that the simulator's `--sql` seed 483 once gave. That seed's course has changed, but `--like 483` gave
it again in 2 of 250 runs.

A transaction had checked a foreign key against two rows. It then assumed increments of both, got their locks in one request, met an intent,
and ran again from midway. That freed the keys which it had first asked for since, but left the stronger locks on the two that it had
required before. So it held the second while it waited for the first. Stronger locks were noted only under a savepoint, and only once their
answers had been recorded. They are now noted when they are asked for, under a rerun point too.

Test: `queueing/lock-order.txt`, which gets there by a wrong guess and needs no intent.
