# A false premise was found out only after the wait for a later row

Area: locks. Kind: wrong. Outcome: fixed.

`locks/waiter_runs_as_if_it_came_later.py` showed that a request lost its place in a row's queue if an earlier increment of it matched nothing. The generated schedules then found that an
INSERT with DO NOTHING kept the row that it conflicted with locked while a later insert waited.

**Cause.** One request takes the locks for all premises. Those that bring their row were judged when the whole request was answered.

**Fix.** The node refuses rather than wait beyond an insert's key that is taken. A request with a guard before its last lock is only tried, and if a row is busy the guard is settled first (`waits.rs`).
Letting the second run inherit the locks was rejected: after a failed guard it may take another path, and so deadlock a program that locks in order.
Running again at once, whenever a row is busy, was tried. It worked, but threw away every run that meets a busy row.

**Left.** The queue of a crowded row is exempt, as before.

**Test.** The scenario `failed-guard-before-a-wait.txt`.

**Cost.** Up to four more round trips for such a request, if one of its rows is busy and not crowded. Not measured.
