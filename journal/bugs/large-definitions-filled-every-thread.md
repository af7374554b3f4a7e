# Large definitions took the memory of every thread, also after a restart

Area: hangs. Kind: stop. Outcome: fixed.

Shown by `hangs/large_definitions_poison_catalog.py`. Each thread has a copy of the catalog, and nothing bounded that.
A commit is now refused with 54000 if it makes one definition larger than 12 MiB, or a database's larger than the
committing node's threads can each hold (`catalog/src/weight.rs`). A change that makes nothing larger always passes.
The bound has [since](definitions-are-bounded-by-database.md) been put on all databases together.

Test: `cluster/shortages.rs::definitions_are_bounded`. It failed against `01ec486`.
