# Doomed waiters leave at once

**Problem.** Under REPEATABLE READ, and with a version column, a hot row got slower with more clients. Each waiter that had lost the race was granted the row in turn, and only its own node
found that out. A client with a fresh snapshot queued behind them all, and was stale by the time that its turn came.

**Above READ COMMITTED** a lock now names its snapshot. The owner refuses it when it arrives, or at the install, if the row is newer. PostgreSQL gives its 40001 as early.

**A version column** is harder. PostgreSQL keeps a row locked that no longer matches after the wait, so it serves such waiters one at a time too.

| Option | Verdict |
|---|---|
| The owner tests the condition | It knows no SQL, and guards can't compare numbers for equality. |
| Every waiter with a condition leaves at the install | A client could tell with two sessions: the row is not left locked. |
| **They leave if four or more wait** | Chosen. Each runs as if it had come then, which the manual already allows in a crowd. One that still matches queues again, and then stays. |

Six nodes on four busy cores, a debug build, round trips of 5.3 ms, and one run of 5 s each.

| Updates a second, `early_refusals` off and on | 8 clients | 24 |
|---|---|---|
| REPEATABLE READ | 10; 16 | 4; 18 |
| A version column | 15; 17 | 2; 14 |

A winner must read after the last commit, and its transaction takes about ten round trips, which allows 18.

Someone else then put six waiters behind one holder, in 169 pairs of spellings. All heard the same with the switch on and off.

**Later.** An optimized build gave 23 with a version column and 20 under REPEATABLE READ, with 24 clients on busy cores. With 8, 96 and 600 clients the first gave 20, 14 and 12, and the second 19, 16 and 16.
We took that for a convoy, in which all losers start again together and no one reads the new row for five trips. But at 15 ms, 8 and 96 clients both gave 8 a second in either spelling, which is the winner's own eight trips.
So the loss is the losers' work on four busy cores, and we added no backing off.

FOR UPDATE takes 7.2 trips for each holder, one more than in 0.5: its UPDATE is answered from memory, and so waits for [a confirmation](clocks-that-stop.md). At 5 ms it gave 20 a second against 25.
An increment that is then read lost the same trip. It now follows its predecessor as FOR UPDATE does, and gives 22 against 26.
