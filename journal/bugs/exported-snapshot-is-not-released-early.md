# An exported snapshot seemed to be released by a later statement

Area: snapshots. Kind: promise. Outcome: no bug.

Under READ COMMITTED no view holds an exported snapshot. A later statement may get the same timestamp, and releases that when it ends.
It looked as if the export went with it, so that an importer would get 40001.

But a node keeps one entry for each snapshot that a transaction has asked for, and a release removes only one. The export's own entry
stays until the transaction ends. Only the engine in memory, which tests use, removes all equal ones.

Test: `snapshots::an_exported_snapshot_outlives_the_statements_that_share_its_timestamp`. It has never failed.
