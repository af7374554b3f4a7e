# A role with CREATEDB could multiply the bound on definitions

Area: hangs. Kind: stop. Outcome: fixed.

The [bound](large-definitions-filled-every-thread.md) was for each database, and a thread keeps a copy of each that its clients use. Two siblings: what
CREATE DATABASE copies from a template was not weighed, and commits that ran at once did not count each other.

The bound is now on all databases together. A commit that adds something measures them all, under a table lock (`catalog/src/weight.rs`). Its thread may then add a 256th of the room
that it found before it measures again, so a cluster of over 256 threads could pass the bound by as much again.

A cluster with many large databases, which is over the bound already, can add no definition until it has a larger `--memory-mib`. The error says so.

Test: `definitions_are_bounded` in `cluster/shortages.rs`.
