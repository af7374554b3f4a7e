# A purge by ctid deleted a row that an update had just rescued

Area: statements. Kind: loss. Outcome: fixed.

Shown by `statements/ctid_survives_an_update.py`. Two workers also both claimed one job.

`ctid` is the row's key, so a statement that had waited for an updater checked its condition again and found
it true. In PostgreSQL the new version has another `ctid`. `lock.rs::recheck` now gives a changed row a `ctid`
that no statement can have read, for UPDATE, DELETE, FOR UPDATE and MERGE. Where the condition can't be
checked again, as in an outer join, the statement gets 40001.

Test: `crates/sql/pgwire/tests/scenarios/together/row-versions.txt`. It was played against `01ec486`, and
failed there.
