# Audit of shards, chains and big transactions

Made by someone who wrote none of the database, on commit `9864b15`, built without `--release`. It repeats
[the release audit](release.md) after shards, chains, ordered sequences, reads at a guess, spilling and
written-off stores came in.

**No run showed a lost commit, a wrong answer or a crash. [One run failed](#the-run-that-failed):** two of
three nodes stayed out of the cluster for as long as a cut lasted. [Much was not tested](#not-tested).

## The promises

[The first twelve](2027-01-01.md#the-promises) and [those of the release](release.md#the-promises) were checked
as before, but for the waits. `--journal-clients` adds a second ledger (`blackbox/src/journal.rs`). Each posting updates
three wallets RETURNING their versions and balances, and one of them is hot. It goes as a function call, a pipeline, a
script or a statement at a time. Some postings fail on purpose or time out, and increments go to the same rows.

| Promise | What is demanded |
|---|---|
| A chain loses no update, and its commits are durable in order | Every acknowledged posting is there, and no refused one. Versions have no gap, and each balance follows from the last. |
| No client sees a provisional row | Every row that was shown, even before an error, is in the books. A 23514 rests on a balance that the wallet had meanwhile. |
| A later `nextval` gives a later value | Ids rise with each wallet's versions, and with real time. |
| A read at a guess is never stale | Reads of two wallets, and of a wallet with its last entry, show all that was acknowledged or seen. |
| SKIP LOCKED gives a job to one taker | Each job is in the outbox or was taken once, by the client that was told so. |
| A big transaction is all or nothing | `--sweeps` updates all 3,000 wallets in 64 kB of memory. Every read, and the books, show it whole or not at all. |
| Writing off a store loses nothing | One store dies while another lags. Within 2.5 s the third returns empty or old, as all nodes die. |

**The checks can fail.** `doctored_journal.rs` has lies for them, and PostgreSQL itself passes them. Of four of the
simulator's bugs that were planted in a real binary, runs of five faults or fewer caught `guess-misses-newer-row` (`Fresh`, 78 times),
`sql-follower-draws-first` (`Ordered`, 450) and `chain-follower-reads` (the node's own assertion), but **missed**
`chain-any-offer-will-do`. So this adds to the simulator, and does not replace it.

## The runs

| Campaign | Nodes | Faults | Operations | Transfers | Postings | Rows followed | Result |
|---|---|---|---|---|---|---|---|
| Journal and sweeps, every fault but full disks | 4 | 51 | 850,734 | 18,409 | 23,777 | 7,594 | kept |
| Journal, the sequencer killed, paused and cut off | 3 | 14 | 3,269,995 | | | 51,974 | **failed** |
| The same, with the relays mended | 3 | 45 | 840,721 | 17,818 | 90,041 | 86,659 | kept |
| Journal and sweeps, stores written off | 3 | 24 | 427,485 | 5,686 | 5,143 | 628 | kept |
| Journal and sweeps, full and damaged disks | 4 | 18 | 75,364 | 12,745 | 13,368 | 2,541 | kept |
| `operations`, schema changes | 4 | 51 | 260,951 | 50,493 | | 787 | kept |
| `pages`, 1 MiB of cache | 4 | 51 | 226,534 | 40,233 | | 739 | kept |
| Fast path, relay always | 6 | 33 | 534,476 | 167,584 | | 716 | kept |
| Journal, fast path | 24 | 6 | 66,558 | 19,300 | 3,001 | 1,990 | kept |

Operations include those that a node refused at once. Thirteen campaigns on commits from `fd5306d` on all
passed, with 408 faults, 169,803 transfers and 110,475 postings.

**On separate machines** (`76293bc`: three nodes of three shards, three stores, a round trip of 2 ms or more), 172 s had 13 faults.
Power was cut to each node, to two stores in turn, and twice to everything, once on slow disks. There were five partitions
and a pause. Every promise was kept over 34,204 transfers and 10,582 postings, and `tidepool check` found no problem. None of
55,136 requests to a node that had lost its lease succeeded.

## The run that failed

The oldest node was cut from its two peers. At that moment one of them, which had started 0.8 s before, stopped
renewing its lease. That left one against one, so the younger was evicted. The oldest served alone, and the other two could
not join without reaching it. After 90 s the campaign gave up (`Live`), before it had read the books. Started again afterwards, its
stores had all 68,707 acknowledged transfers and postings and no refused one, and `tidepool check` found no problem.

The likely cause is the audit's own. During any cut its relays held every connection whose caller they had not yet looked
up, even to a store. Delaying that look-up by 2.5 s gave the same evictions, but the delay in the failed run was not measured. Now a cut
begins only once the callers are known, and holds nothing to a process that it does not concern. With that, the
delayed look-up passes, and someone who did not write the change has checked that it is as strict. The campaign was repeated with the
same seed, load and limits. It also passed with only the second half of the change, which the delayed look-up did not.
The other runs above had the old relays.

## Findings

1. **A node that is cut off from its peers can keep all of them out,** if it is the last member. Of two that can't hear each other
   the older stays, even if it is the isolated one. The run above shows it. No answer is wrong, but the cluster has one node until the cut heals or that node is stopped. Since fixed:
   [a member now gives way](../../journal/who-gives-way.md) to a larger number of nodes.
2. **SKIP LOCKED passes a spilled transaction's rows one at a time.** Skipping 4,500 took 7.7 s, against 0.02 s when
   they had not spilled. Not fixed. Twenty other races with a spilled transaction (keys, foreign keys, ON CONFLICT, DDL, isolation) came out right.
3. **Postings that need three contended rows waited up to 8 s with no fault,** at about 300 postings a second on a crowded
   machine, and at 250 on separate ones. PostgreSQL on the crowded machine made 3,000 a second, and waited up to 2.7 s. These are not
   benchmarks, but they hid the waits that faults cause, so the 3 s target was not checked.

Two seeds of the SQL simulator, 700866 and 701134, were reported to fail on liveness at `76293bc`. This audit did not look into them.

## Changes to other fault tests

| Change | Was the old test wrong? | As strict? |
|---|---|---|
| The oracle lets a later SET hide earlier edits of its column | Yes: it expected the older value | Yes |
| The simulator accepts 53100 | Yes: the error is documented | Nearly. It needs two full disks of a group within 2 s, but not at one instant. |
| The ideal stack's schema versions go on rising | Yes: the model was unlike a real node | Yes; no check changed |
| Stores and voters are paused or silenced before they are killed | Yes: a dead one is now written off | Yes. Every assertion stands, and new tests have the old order. |
| An image may have 768 KiB, not 640 | The test is new, and 640 was never committed | It allows half more than the 512 KiB of old versions that are documented. |

No other limit, wait or seed was loosened in the checkers and the fault tests that were read. The simulator's clients
and hosts were not read. Its seeds have shifted, so one in `failed-seeds.txt` need not replay the run that once failed.

## Not tested

- A release build, peak load, or long chains at thousands of postings a second.
- Upgrades of the format, encrypted stores, backups and standbys, partitioned tables and LISTEN through faults.
- A spill of more than a few megabytes, or one that inserts or deletes, through faults. That SKIP LOCKED finds a job whenever one is free.
- The release audit's other campaigns of 24 nodes, and all that [it left out](release.md#not-tested).

## After the last fix

`c528bc0` changed how pages move to a new group of stores. Someone else who had not written it ran four short campaigns on that commit
(35 faults, 317,041 operations), and every promise was kept. The campaigns can't add stores, so none exercised the fix itself.
