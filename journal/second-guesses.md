# A second run guesses again

**Problem.** With a sixth of the accounts deleted, payday on busy payers did 653 transfers a second, against 5,848 ([the runs](where-the-time-goes.md#what-it-says-1)).
An overdraft, a duplicate key, a missing parent, any other error and a ROLLBACK did the same. There were five causes, and each made a few requests slow all others.

| Cause | Change | Switch |
|---|---|---|
| A thread's clients share their doubt of a statement. With more than one miss in 16, nearly all of them stopped assuming, and locked their rows. | A right guess clears the doubt, so only 8 misses in a row stop the guessing. | none |
| A debit that no credit in progress could fund waited for all the row's sharers to end, and the next sharers waited behind it. | The owner refuses it at once. | none |
| A missing parent made its statement search the child table for the row that it had just written. Without an index, that read the whole table. | It looks among its own writes first. | none |
| A second run assumed nothing. It had the payer to itself for six or seven round trips. | It assumes the opposite of the premise that was refused (`second_guess.rs`). | `second_guesses` |
| An error or a ROLLBACK with premises outstanding meant such a run. | It verifies them by sharing the rows, as a commit does. | `second_guesses` |

## The options

| Option | Verdict |
|---|---|
| The second run assumes again, and only locks the suspect row at its statement | The earlier rows then become locks or places in a chain, which sends all sharers to the chain. And a chain's follower runs again whenever its predecessor fails. Reasoned. |
| Check the suspect first, before any other row | Whoever holds the payer may insert the missing row, and the statement must then find it. Reasoned. |
| Treat the look as a read, and validate it as SERIALIZABLE does | A trip more, and a hot payer's row has always changed since. Reasoned. |
| **Assume the opposite** | Built. A missing row is one more claim of the commit. A failed guard is looked at again once the earlier rows are reserved. |

## What failed

The first version mended mishaps before the id's draw, but not after it: with a tenth rolling back, it did 555 a second. A run starts in chains, until its statements have earned the trust to rank.
Each rollback counted as a detour and took that trust away, so no one ever ranked. It now says nothing about the habit. So does a suspect after the draw, which is assumed missing without a look.
The rollback's releases also left a trace on the pages, which cost others their early timestamps. It now keeps its rank's privilege of leaving none (`Request::ForgoRank`).

Someone else then ran 40,000 racing cases, in which rows came, went and were funded under a mutex, and found no wrong answer. By reading they found one: two failed guards were looked at one after the other,
so a commit in between could move the money from the second row to the first. An attempt may now have only one.

## What it gains

The benchmark `mishaps`: 6x1, 400 clients, round trips of 10 ms, one run of 20 s each. Four such runs shared a quiet machine of 32 cores. The rates count only commits, and every audit passed.
The plain fixes are in both columns. Before them, the second row was 653 against 5,848, on another machine.

| A tenth of the transfers have | A second (p99 in ms) | With `second_guesses` off |
|---|---|---|
| No mishap | 4,830 (131) | |
| A sixth of the accounts is missing, so three tenths have that | 3,070 (216) | 1,708 (2,681) |
| A missing account | 3,384 (490) | |
| A missing branch | 4,112 (252) | |
| An overdraft | 3,907 (241) | 2,595 (707) |
| A duplicate key | 3,552 (212) | |
| A missing parent | 3,114 (221) | |
| Another error | 3,939 (211) | |
| A ROLLBACK | 4,275 (168) | 1,963 (1,012) |

The clients send as fast as they are answered, so a second run's own trips lower the rate too. But the median wait still rises from 80 ms to between 80 and 124, so **the others are not wholly spared.**
Another spelling costs a third, and does not collapse. With round trips of 30 ms on a busy machine, the rate fell from 2,534 to 1,749 when 1% read the payer's new balance, and to 1,695 with 10%.
All then go through chains, so there a few still slow the rest.

## What is left

These still have their rows to themselves: an error that a handler or a savepoint catches, a row that is sought by another unique key and is missing, a commit after a guard has failed behind an earlier increment,
and a debit that is refused after the draw. In a chain, every failure still makes its followers run again. [Most of that](neighbours.md) was mended later.

## Why it was off

It was on for a short while, and the cluster test `isolation::the_scripts_come_out_as_on_postgres` then failed each time, in one of two scripts. It passes with the switch off. The racing cases above had looked at answers, and not at the order of waiters.

- `racing/failed-guard-before-a-wait.txt`: a request whose first increment matches nothing, and whose second must wait, lost its place to a later request. By reading, its second run assumes the second row too, and is sent back from the wait.
  A second run that assumes nothing waits at its statement.
- `unlike/stricter.txt`: a debit failed at once on the committed row, though an open credit would have funded it. PostgreSQL does the same, but tidepool has always waited, and programs may count on that.

A second run should assume again only what it will not have to wait for, and a glance should see an open writer.

## Mended, and on

| Fault | Fix |
|---|---|
| The waiter lost its place. A run that is sent back says after how many keys it expects the wait, and a glance touches no key. So, by reading, the third run went ahead again. | A run with suspects that is sent back guesses no more. |
| The debit did not wait. | A statement that is about to fail on a row that it has only seen reserves the *opposite* increment: one that adds nothing, and fits only while the bound fails. The row's owner then waits for exactly those who could fund the debit. A guard in WHERE needs none, since PostgreSQL does not wait there either. |
| New, and a wrong answer: a run assumed that a row was missing, and then waited in plain sight for another row or a table. If the holder inserted the row, the third run found it. | A run with a finding asks for no lock from which it can't be sent back. It runs again at once, without premises. |
| By reading: a rollback with a finding from after a wait gave up its place if the finding was false. | It does not share its rows then. |

| Option that was not taken | Why |
|---|---|
| Name no suspect if any row of the request was busy | Each run that assumes nothing makes its rows busy, so the collapse would feed itself. Reasoned. |
| Peek at the debit's row in place of the glance | A busy payer always has a sharer, which a peek can't tell from an open writer. Reasoned. |

The benchmark `mishaps` again, with the dev profile on 3x1, 150 clients and round trips of 20 ms. Each figure is one run of 10 s on a crowded machine whose host kept 12 to 21%, so only the direction counts. Every audit passed.

| A tenth of the transfers have | A second (p99 in ms) | With `second_guesses` off |
|---|---|---|
| A missing account | 1,136 (566) | 801 (1,014) |
| An overdraft | 1,131 (399) | 871 (480) |
| A ROLLBACK | 1,270 (145) | 776 (1,114) |
