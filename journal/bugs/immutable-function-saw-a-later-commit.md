# An IMMUTABLE function that reads a table saw a later commit

Area: statements. Kind: wrong. Outcome: fixed.

A known issue (`answers/immutable_function_sees_a_later_commit.py`). An UPDATE that had waited booked a fee which was committed meanwhile. A CHECK did the like.

**Cause.** No snapshot was taken ahead for such a function, [to save round trips](../other-banks.md).

**Fix.** It is treated as STABLE unless its words, and those of all that it may call, show that it reads nothing (`bind/readers.rs`).

**Test.** The scenario `together/immutable-readers.txt`.

**Cost.** A round trip or more for a statement whose IMMUTABLE function has a FROM or an EXECUTE, even one over `unnest`. Binding a call scans the bodies.
