# An import went on over a gap in the source's changes

Area: moving. Kind: loss. Outcome: fixed.

Shown by `moving/import_resumes_over_a_gap.py`.

**Cause.** PostgreSQL starts a stream at its slot's position if that is later than the one asked for.

**Fix.** `Stream::open` waits until it has the slot, and requires the target's position to lie between the slot's and the end of the source's log. It must look before its first confirmation, which in PostgreSQL 15 can move a slot back.

**Test.** In `cluster/importing.rs`: `a_gap_in_the_changes_is_an_error`.
