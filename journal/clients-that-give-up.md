# Clients that give up

**The problem.** Admission queued without a deadline, and never looked at a waiter's socket. With 10,000 connections on a thread and timeouts of 1 s, next to nothing was done in time. There were five causes, and each hid the next.

| Cause | Change | Needs `triage` |
|---|---|---|
| Transactions and logins began for clients that had hung up | A wait watches the socket | no |
| The door let through more logins than the threads could begin, and there they grew old | It waits while every thread has 16 | no |
| In order of arrival, the first in line has always used up its timeout | Those near a timeout are passed over | yes |
| A BEGIN swallowed the cancel request or the timeout, and its transaction then ran outside the limit | A lone BEGIN does not wait, and its first statement does | yes |
| A client that keeps its connection rolls back and asks again. That costs half a transaction, and at four failures for each success it fills the thread | Those errors are paced, for up to a second | yes |

The last three were behind the switch `triage`, until a second reader had probed them beside a flood. It is deleted, since without them a BEGIN swallowed a timeout.

**A light client** with a backlog stops pausing, and then can't be told from the flood by what it does. That was its wait of 25 s after a death. So an application with an eighth of the largest one's waiters has lanes of its own.
It is known by its startup packet. One with the flood's user, database and `application_name` still has only its pauses.

## Options

| | Verdict |
|---|---|
| Refuse what has queued for 100 ms | It refuses clients that would have waited, and a refusal costs as much as a timeout. Reasoned. |
| Last in, first out under overload | It needs no estimate. But it starves clients without a timeout, and makes all others time out, where only the excess must. Reasoned. |
| Take the deadline from `statement_timeout` | It covers one way of three. Reasoned. |
| **Note the waits after which clients have left** | Built. It covers all three, and several timeouts at once. |
| Hold errors back for as long as it takes | That alone could keep 90% of the capacity for clients that keep their connections. But a timeout would no longer bound a wait, which is promised. |

A client that sends and hangs up at once has not given up, and PostgreSQL would run its statement. So only a hang-up after 50 ms of waiting counts, by the kernel's times.

## Measured

One node of one thread on a core of its own, with its door on the stores' core, and 10,000 connections on two more. Single runs of 8 s on a machine at twice its load, in the quick profile. Every audit passed.
The figures are answers in time, as a share of what 128 connections got just before. In brackets is the share of commits that came too late for their clients.

| They give up by | Pipelined: before | With `triage` | A statement at a time: before | With `triage` |
|---|---|---|---|---|
| Closing | 55% (1%) | 103% (0%) | 8% (1%) | 58%, and 100% in its last seconds (0%) |
| A cancel request | 19% (30%) | 74% (2%) | 0% (100%) | 27% (6%) |
| `statement_timeout` | 24% (0%) | 54% (0%) | 45%, but after 4.8 s | 27% (0%) |

Without the pacing of errors, the last column's second and third rows were 1% and 5%.

**After a death.** Two nodes had 8,000 patient connections, and one was killed. The longest wait of 32 light clients of another database fell from 12.6 s to 0.22 s, in one run each.

**What is left.** Where the door shares the thread's core, clients that close and send a statement at a time got 30 to 40%. With nodes, stores and clients on the same four busy cores, they got next to nothing.
Nothing has run with 30,000 connections, or on a quiet machine.

Clients that keep their connections miss the goal of 90%. Each failure takes one to three exchanges on a connection whose memory is cold, about 150 µs on that machine, and 10,000 of them come round every 2 s.
The profile is flat, and two fifths of it are the kernel's.

**Wrong guesses.**

- That passing over would be enough. With a lone BEGIN answered at once, failures took the whole thread, and light clients waited for a second.
- The first runs measured the clients. They hashed their password 4,096 times for each login, searched for free ports, and all timed out in the same instant.
