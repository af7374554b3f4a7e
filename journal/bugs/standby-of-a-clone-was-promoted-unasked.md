# A standby that had followed a clone was promoted unasked

Area: backups. Kind: loss. Outcome: fixed.

Found by a review. A clone under the original's addresses backed up first, and a standby followed it. The original was refused and left its claim, but `promote` without `--from` never saw that.

**Fix.** A running standby looks for claims every 2 s, and keeps the answer in its cluster. `promote` without `--from` then needs `--accept-loss`.

**What is left.** The clone still gets the repository if it comes first, and nothing knows until the original tries. These were weighed against that:

- *The machine's id in each store's fingerprint.* A clone on the same machine, or of a whole VM, has the same. And a cluster whose volumes were attached to new machines, as the manual allows, would be refused.
- *Consent after every full stop.* It would end "the archive stays unbroken through an outage of the whole cluster".
- *A lease in the repository.* It stops a clone only while the original's backup runs, and then the pledge already does.

A copy that has the same disks, addresses and repository differs from a restarted original only in that the original exists elsewhere.

Test: `spool::a_clone_that_has_gone_on_in_the_series_is_not_mixed_with_the_original`. Cost: one listing of the repository's top every 2 s.
