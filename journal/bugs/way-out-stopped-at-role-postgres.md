# The manual's way out stopped at the role `postgres`

Area: moving. Kind: promise. Outcome: fixed.

Found by the review of `69d893fa`: `moving/way_out_stops_at_role_postgres.py`.

**Cause.** An import carries that role, and every new PostgreSQL has it.

**Fix.** The manual's line leaves out its creation and attributes. The script has a copy of the old line, so it still fails.

**Test.** `the_manuals_way_out_works_with_a_role_named_postgres`, in `cluster/ways_out.rs`, runs the manual's own lines.

**Cost.** None.
