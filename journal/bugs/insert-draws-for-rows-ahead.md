# An INSERT draws for its later rows before it waits for an earlier one

Area: fast-paths. Kind: promise. Outcome: left.

Newly found, as a sibling of `spare-values-outlive-a-freed-key.md`. `tests/known-issues/fast-paths/insert_draws_for_rows_ahead.py` shows it, and passes on PostgreSQL.

**Cause.** An INSERT whose only effects are draws makes up to 256 rows, and then locks all their keys in one request (`plan/effects.rs`).

**Why it is left.** Whether a key is held is known only after the rows are made, and they can't be made again. To make them one at a time would cost every
large INSERT with a serial column a round trip for each row. As in PostgreSQL, each row's own values are drawn before its own key is locked, and no value comes twice.
