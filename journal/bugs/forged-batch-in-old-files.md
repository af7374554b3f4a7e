# In files of format 3, a client's bytes could pass for a batch

Area: stores. Kind: loss. Outcome: fixed.

What was left of `stores/forged_batch.py`. Files of format 3 have no mark, and a forged batch that lies exactly at a segment's end can't be told from a real one.
The value must have been stored under that release, and only the first boot is exposed, since that records the lengths.

**Fix.** A store refuses such files, before it writes anything, where that could be so: the file is not encrypted, an earlier one has been removed and so may have become it,
and something other than a new file's zeros follows its last batch. It names the ways out: a restore, an empty directory, or `--trust-old-files`.

That is most stores of format 3 that have seen much load. We looked for a sharper rule, and found none. The checksum of the older payload around the end has always
been overwritten, and the older directory clears a batch only if it happens to span two old payloads. Every kind of record that ends a real segment would also do harm if forged.

What a search finds beyond a gap is still never replayed, and counts as damage.

Tests: `format_3.rs` in the store's tests. Only a boot on files of format 3 pays, by reading their headers once more.
