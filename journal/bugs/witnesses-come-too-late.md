# Six stores in zones started after two bad disks, without acknowledged commits

Area: stores. Kind: loss. Outcome: fixed.

`stores/witnesses_come_too_late.py`, from the review of `69d893fa`. The two stores that knew better started a few seconds after the rest. The status was clean, and commits were gone or there in part.

**Cause.** Any two of three witnesses would do, and with zones those could be the wiped peer and the one that had been down. The wiped store then copied from the old disk, and kept that result when the disk was found out.

**Fix.** All other stores are witnesses, and a boot beside a peer that is not whole waits for each that is not written off. Copies between two stores that booted together are taken back if both
disks prove bad, however late. A former holder that has restarted waits for witnesses and nodes as a holder does. [The options](../late-evidence.md).

**Why it can't happen now.** The wiped store can't finish without sweeping the old one. That is no source until it has chosen a boot, and chooses none until every store that was serving at the
power cut has told it its count. The first that knows more sets its doubts, which every later answer carries. No order of starting, and no delay, changes that.

Tests: the store's `late_evidence`, and the planted bug `late_count_ignored`.

**Cost.** Up to eleven small messages every 40 ms in each lane, where there were three, and three bytes in each batch. Two stores that restart together wait up to 5 s longer if a third has just fallen silent.
