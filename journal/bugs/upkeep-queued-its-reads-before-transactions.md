# Upkeep queued its reads of pages before those of transactions

Area: hangs. Kind: promise. Outcome: fixed.

The simulator's seed 150 (`--stack full`) found it: each read of a page by a slow node took up to a second, where a round trip took 55 ms.

**Cause.** A shard handed up to 512 reads to the stores' client, which sends them in order. The retirement of many leaves had asked for a hundred, and that client's window held two.
Our first guesses were the depth of the tree, and then a long scan.

**Fix.** Reads for upkeep and for long scans wait in the shard, and fewer go at once when reads are slow (`compute/cache/src/read_queue.rs`).

**Test.** The seed, and that file's test. With both fixes, all 60 runs of `--like 150` pass.
