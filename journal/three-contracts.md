# Three contracts in place of one format

**The problem.** One number covered all messages and all disks, and every link checked it. Postcard names no field, so the only lawful change was a new variant.
Four releases in a row therefore raised the oldest format instead, and each needed a full stop with no way back. The test of a rolling upgrade ran one binary that posed as two,
so it passed throughout. To keep it alive, a pair of formats that gated only a list of dead nodes was renumbered five times.

The rules are in `common/base/src/format.rs`. This is why they are as they are.

## Between nodes

| What must be equal | |
|---|---|
| A number that is raised by hand | It is forgotten, and nothing notices. |
| A digest of the messages' types | A small fix could roll node by node. But nodes must also agree on a page's home, on opaque bytes, and on what a function computes at another node. A mistake there is a wrong answer. |
| **A digest of the source** | Safe by construction. The price is that every fix replaces all nodes at once. |

The digest is checked in one place, where the control plane admits a node, and not on each link: links are made only between members. The check is in the replicated state, since two proposals for two builds can be in flight together.

**Who may start an empty cluster?** If the control plane named the only build, a power cut after a package's upgrade would need an operator. If the first to apply won, one stray node could lock out all others after an outage.
So any build may, but only after half a second in which the last one was not heard.

## Stores, leases and the status

We meant to give these named fields, as CBOR has. It would make each renewal and each map of the stores several times as large, and proved needless: postcard's reader already ignores what follows a message.
So a message may gain a field at its end, and only the release that adds one needs code for it.

## What CI notices

Recordings noticed a value that had changed its meaning, but not a new variant, which is what ends a way back. The check now raises each byte of each recorded value by one, and fails if that
finds an unknown name while the format is the same. Recording closes the set under that step, so an unchanged type finds none. A recording of a stored form could also be renewed whenever the oldest format rose; it now only grows.

It can't see whether a new variant is made before `tidepool upgrade`. Only a real earlier build can, so `scripts/try-upgrade` is a step of each release.

Making release 0.6 showed two holes. The spool, the feed's rows, the archive's files and the answers to a backup had no recordings, so only a fixture would have noticed a change, and none a new variant.
And the command that renews recordings missed the prepared transactions' test by its name. Theirs were still of format 11, and a recording of an older format is not searched for new variants.
Random bytes never make a valid time of day, so the recordings of the archive's manifests and segments began from one value each, which was encoded for the purpose. Their optional parts that hold a time have no line.

## What stays of the old formats

A voter replays its log from its own snapshot, and leases compare revisions. So an old log must change the state exactly as it once did, and the list of the dead stays optional in the stored state.

The feed's `capture/unrecorded` and the guard for old prepared transactions stay too. The first is itself the migration of a slot's backlog. The second could become a lock on the whole table, but that would stop updates which it lets through today.
