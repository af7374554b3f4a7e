# A few waiters made a convoy at a busy payer's row

Area: stalls. Kind: stop. Outcome: fixed.

Found by measuring what the fixes cost: `benchmarks/run payday --shape 24x1 --with 'clients=1080 accounts=100000'` fell from 119,000 transfers a second to 79,000,
and its longest wait rose from 40 ms to 2 s, with no fault. It was a regression of [assuming nothing after a wait](second-run-forgets-the-wait.md). Earlier measurements had 96 clients, who seldom meet.

**Cause.** A waiter locks its new key after it has drawn the id. That taught the statement's shared habit that the draw is not its last request, so the next 255 transactions
made no promise to their followers. With one waiter in thirty that never ended. Each follower on the busiest payer's row then drew only after its predecessor's commit, and held its other row meanwhile, which made more waiters.

**Fix.** A transaction that has waited leaves the habit (`Draws::leave_habit`).

| Tried, on a build without link-time optimization | A second | Longest wait |
|---|---|---|
| No change | 68,900 | 1.6 s |
| A new rerun point after the statement that waited. We guessed that its exclusive increment of a fee account was the cause, but the convoy also came with no fees | 63,900 | 1.3 s |
| An insert's lock does not count as a look at its page. Early timestamps came back, and the convoy stayed | 63,900 to 70,100 | 1.3 to 1.5 s |
| The fix | 79,300 to 84,800 | 58 to 73 ms |
| The last two together. Not kept: 3% is not worth a change to the rule for timestamps | 82,700 to 87,600 | 60 to 76 ms |
| Assuming after a wait, as `69d893fa` did, wrongly | 87,900 | 47 ms |

**Cost.** None beyond that of the earlier fix.

**Test.** `a_waiter_does_not_keep_later_transactions_from_promising_their_last_draw`, in `txn/tests/transaction.rs`.
