# A failover skipped a sequence past what its format takes

Area: backups. Kind: stop. Outcome: fixed.

Found by a tester. After a failover, every insert failed where a domain's default drew the id, or a default added a prefix or padding.

**Cause.** The skip knew only a column's own default, and took all of a text's length for digits.

**Fix.** `backup/src/columns.rs` finds the sequences behind each column's default, its domain's and its triggers, and heeds checks and the columns that refer to it. `formats.rs` works out the room that is left for digits, also through functions.
What it can't measure counts as empty, since too short a skip repeats ids, which is worse than an insert that fails.

**Still open.** A number that a client formats, or that passes through a variable.

**Cost.** Such a sequence skips less, and is named for that.

**Test.** `failovers::a_failover_leaves_room_for_what_defaults_and_triggers_make_of_a_number`.
