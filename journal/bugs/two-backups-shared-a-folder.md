# Two backups overwrote each other in a bucket that ignores conditions

Area: backups. Kind: promise. Outcome: fixed.

The review of `69d893fa` found it, with `copies/two_backups_spoil_a_bucket_that_ignores_conditions.py`. The log had a segment that did not follow the one before.

**Cause.** A run went on in another's folder, and trusted the bucket to refuse one of the two.

**Fix.** It first stores the last segment again. Unless that is refused, it starts a folder of its own.

**Test.** `archive_losses::two_runs_share_no_folder_in_a_bucket_that_never_refuses_a_second_write`.

**Cost.** In such a bucket, each start of the backup reads all rows.
