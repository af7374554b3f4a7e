# A client's bytes were replayed as a store's own records

Area: stores. Kind: loss. Outcome: fixed.

`stores/forged_batch.py` showed it: any role's `bytea` dropped another owner's table at the next restart.

Segments are used again unerased, and a boot searched the rest of each file for headers. Nothing in a header was secret.

Each header now has a random 64-bit mark, which a boot takes from the start of a segment, where no payload has ever been. Closed segments are
read only up to their recorded lengths. Raft's files and archives are read by lengths from their start, so they had no such hole.

Test: `forgery.rs` in the store's tests, seen to fail first, and the planted bug `stale-bytes-replayed`. It costs 8 bytes a batch. For older files, see
[the next one](forged-batch-in-old-files.md).
