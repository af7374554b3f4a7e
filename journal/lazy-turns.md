# Lazy turns

**Problem.** A ledger that sends a statement at a time holds its hot rows across its client's round trips, so one row sets the rate of any number of nodes. `deferred` ends that, but breaks a mutex,
lets a commit pass an open writer, and makes two readers of their own increments deadlock. A DBA could not declare it without reading all the SQL.

**Chosen.** `increments = lazy`. An increment that meets another is *booked*, and takes its *turn* before its transaction can tell.

| Option | Verdict |
|---|---|
| A reservation that a holder may pass, and that its install dooms, as in [the model](models-of-the-fourth-design.md) | Every rule of the line would get a case more, and safety would rest on word of a doom arriving. Reasoned. |
| Turns strictly in the order of the bookings | Two transactions can be booked in opposite orders on two rows, though both name them in one order. Reasoned. |
| **A booking is no lock, and its turn is an ordinary reservation that is judged afresh** | Built. No argument about pages, snapshots or recovery changes. It costs a busy row's commit one round trip. |
| Book every increment | Quiet rows would pay that trip too. So whoever finds a row free has its turn at once, and others are booked beside it. |

## Where the code differs from the model

- No one is doomed by an install. A broken booking is found when it asks for its turn.
- A lock that has no booking waits for all bookings, as it would for their locks. So only a transaction that has incremented the row can break another's, and SKIP LOCKED needs no new rule.
- A reader too waits for the earlier bookings, and not only its COMMIT. So it seldom passes anyone, and its commit has nothing left to wait for.
- A booking stops keeping others waiting when its transaction *asks* for its turns, which it does on all its rows at once. That ends the common cycles with no search.
- An increment in doubt waits for the bookings to end, and takes no turns.

## Draws

A draw shares its booked rows, and gets a [rank](ranked-draws.md). The comparison at the coordinator keeps the order, so a hold may still end after 25 trips. Whoever is then overtaken gets 40001.
Ranks end with their epoch, and no one registers again, so a change of members costs those transactions a retry.

Two that have drawn under one row can't both go on to read it. So a draw shares only where its sequence has lately been followed by nothing but inserts, increments and the commit. Otherwise it takes the rows for itself.

## What failed

- **In a deadlock, a waiter passed all bookings.** The simulator's rule `open writer` found it passing an idle one that was no part of the cycle. Now the one booking goes to the end of the line.
- **A draw took its quiet rows for itself,** to spare the ranks' hash. If such a row had become busy, the drawer waited for a commit that the coordinator held for a third, which waited for the drawer's other booking. Only the limit of 25 trips ended that.
- **A drawer that waited for its shares kept its bookings open.** The holder in its way then came to commit on the same hot row, and all commits there stood still until the search for deadlocks came by.
