# One line for each row

**Problem.** Eight interactive clients joined 200 pipelined ones at one row. They held it for two fifths of the time, and the others lost over two thirds of their rate.

Counting hops showed why. The two kinds of increment waited for each other's timestamps, so each change of kind left the row idle for five round trips. To make
changes rare, the queue kept each kind in runs. So the interactive clients came as one convoy, and a pipelined client got one commit for each convoy.

## What was built

The owner had four kinds of turn, three ways to ask, two messages and two answers for this. It now has an effect and a state for each entry, and one table of who needs what (`cache/src/line.rs`).
A commit that keeps meeting busy rows no longer takes its increments exclusively. With `early_entry`, the table has two more cases.

- **A sharer enters behind a holder whose commit has begun.** It makes its other claims meanwhile, and waits before its timestamp.
- **A holder enters behind sharers at once.** It asks whether they are stamped only if it goes on to learn something. A blind COMMIT passes them.

A change of kind then costs a blind holder nothing. So in a long queue all sharers go in between one holder and the next.

Six nodes on four busy cores, a debug build, round trips of 20.7 ms, and one run of 5 s each. `first` goes on to insert under the row, and `last` commits.

| Pipelined; interactive, a second | Alone | Beside 1 × `last` | 8 × `last` | 8 × `first` |
|---|---|---|---|---|
| Off | 1,410 to 1,730 | 1,065; 3 | 453; 17 | 200; 7 |
| Early entry, with the queue's runs | 1,570 to 1,620 | 1,360; 4 | 501; 17 | |
| And sharers go first | 1,750 to 1,840 | 1,395; 4 | 847; 23 | 362; 6 |

Beside eight, they lose 53%. The row is held for 48% of the time if a hold is one round trip, and 57% at the 1.2 that it takes when holders are alone.

At 5 ms, with the switch taking turns within one run of `one-row-mixed`, the pipelined rate was 1.26 times as high beside one interactive client (quartiles 1.19 to 1.38), and 1.39 beside eight (1.29 to 1.56).
It was 1.01 alone, 1.00 in `payday-interactive hot=50` and 0.93 in `payday hot=50`. Turns without a change gave 0.84 to 1.07.

**What shows.** An independent test saw a second connection find the row changed while an answered UPDATE held it, in 1 look of 182. A handover always allowed that, for a shorter time.
It also used the row as a mutex beside 40 pipelined writers, with kills, and lost no update.

**The passing was taken back.** A blind COMMIT that passed a sharer had cost the guarantees a sentence: "the second commits after the first". Now the holder asks about the sharers as soon as it has entered,
and its COMMIT waits for the answer like any other request. The table above is from before that. Afterwards, at 20 ms and in one run each, 200 pipelined clients did 1,179 a second beside one interactive client and 723 beside eight.
With the switch off they did 1,023 and 481. The interactive ones did 3 and 14 either way.

**Interactive clients alone,** 24 at 5 ms, had the last release's rate with the switch on or off, for an increment first or last, in a trigger, or with RETURNING. FOR UPDATE and a read of the row fell from 23 a second to 19, also
either way. Each has one statement that is answered from memory, which now waits for [a confirmation](clocks-that-stop.md). We take that to be the cause, but did not show it.

**Wrong guess.** That the idle trips were the loss. Taking them out gained a tenth, and the rest was the convoy.

## What was not built

| Option | Why not |
|---|---|
| The owner tells each entry when its turn has come | It is a second answer, which can overtake the first when a page moves. Asking costs no more, since the holder has entered sooner. |
| No nomination, so that sharers could go in after every holder | It saves one hop in four. It is now only left out while sharers wait. |
| No cohorts | They give 8 to 20% on a quick network, in 12 lines. |
| Chains as entries of the same list | They have the table's rule. But a follower that fails takes all behind it along, which no increment does, so their order stays in `chain.rs`. |
| No `habit.rs` or `reserved.rs` | To read a row that was only added to takes its predecessors' installs. Without the habit that is a round trip more for each holder. |

So of the modes that the design meant to replace, only their bookkeeping has gone.

## Lazy turns

They were [built later](lazy-turns.md), in another way. An entry can now be admitted before it has its turn, and its node holds back the requests that need that. Still missing are an entry that does not block a reader,
dooming it when that reader writes, numbers for the order after an eviction, and a COMMIT that waits for earlier reservers.
A transfer with a `bigserial` would gain little until an open transaction can draw under rows that it only shares.
