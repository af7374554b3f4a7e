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

## What is left

These still have their rows to themselves: an error that a handler or a savepoint catches, a row that is sought by another unique key and is missing, a commit after a guard has failed behind an earlier increment,
and a debit that is refused after the draw. In a chain, every failure still makes its followers run again.
