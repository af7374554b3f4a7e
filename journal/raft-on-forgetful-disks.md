# Raft on disks that may be wiped or rolled back

**Problem.** A store may return with an empty or older disk and can't tell. Raft then loses commits:
with an entry on A and B only, a wiped B and a lagging C elect a leader that lacks it.
`crates/storage/raft/tests/voters.rs` plays exactly that.

Options, reasoned and not all built:

1. **Remove the voter and add it again under a new id**, as openraft advises. It needs a working
   majority to do so, which a cold start doesn't have if no store trusts its disk.
2. **Run Raft, but drop vote requests until the log has caught up.** This is not enough. A voter
   that forgot its vote would also accept *appends* from a deposed leader and let it commit. And at
   a cold start nobody votes, so there is no leader to catch up from.
3. **Recover before Raft starts**: ask both peers for their vote and log, and adopt the highest of
   each, much as Viewstamped Replication recovers a replica without a disk.

I built 3. It is 40 lines, leaves openraft unmodified, and is the same at a cold start as after one
crash. It is affordable because the whole record is a few KiB.

The same smallness decided the disk format: each change rewrites the whole record into one of two
preallocated files, with one sync and no allocation on a full disk. A checksum failure needs no
repair code, since it only makes the disk look older.

**The price.** With one store down, a second that merely restarts can't vote until the first is
back or an operator gives it up. Its logs and pages have to wait for the same reason. That has
since been [mended](a-dead-store-and-a-restart.md).
