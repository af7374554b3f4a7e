# No premise after a wait

A second run is harmless while the first has only gone ahead: it is as if the request had come a little later. That ends once the first has stood in a row's queue,
since others have seen it there and acted ([the bug](bugs/second-run-forgets-the-wait.md)).

| Option | Verdict |
|---|---|
| Carry the note of the wait into the second run. | It would turn a replaced row into 40001, but neither keep the place nor leave out rows that were inserted meanwhile. |
| Let the second run inherit the locks, as after DDL. | That keeps the place, but each statement would need its old snapshot too, and nothing says which statement of a function is which. |
| Stop assuming only after a long wait. | Cheaper for hot rows, but it only makes the wrong answer rarer. |
| Stop assuming after any wait. | Chosen. There is then nothing to carry over. |

A waiter that has learnt only from its locks [now does inherit them](no-slow-mode.md).

None was measured. Chains are exempt, since a follower that asked for each lock would have to wait for its predecessor's sync.

**Wrong guess.** That `Cost::contended_locks` counts waits, as its comment said. It counts grants on rows that are in demand, and misses a plain lock that has queued.
Nor can the asking node tell, since a request that may wait is often granted at once. So the owner says it: `Answer::has_queued`.
