# Any recent moment could be imported as a snapshot

Area: snapshots. Kind: promise. Outcome: fixed.

Shown by `snapshots/snapshot_imported_without_its_exporter.py`. Nothing checked that a snapshot had been exported, or that its exporter was
open. The exporter now holds a lock that stands for the snapshot and its database, and an importer that finds it free gets 22023
(`catalog/src/exports.rs`).

Test: `cluster/snapshots.rs::a_snapshot_can_be_imported_only_while_its_exporter_is_open`.
