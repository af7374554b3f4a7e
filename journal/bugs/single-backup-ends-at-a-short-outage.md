# A single backup gave up when its bucket was busy for seconds

Area: backups. Kind: stop. Outcome: fixed.

A bucket answered 503 for a few seconds, as S3 does while it adapts to a new rate. A backup without `--follow` failed, and the next began from nothing.

**Cause.** Only `--follow` tried again. The library's own ten tries end within seconds.

**Fix.** Any backup tries again until 15 minutes after the last file that the place took. Before its first file it still fails at once, since a wrong address is then more likely.

**Test.** In `backup/src/archive.rs`.
