# An upgrade rebuilt a sound index without its clients' settings

Area: statements. Kind: wrong. Outcome: fixed.

Found by a test of [an earlier fix](upgrade-missed-indexes-of-mended-queries.md): `upgrade_spoils_a_sound_unique_index.py`. A unique index missed its rows and took duplicates.

**Cause.** Any SELECT put a PL/pgSQL function in doubt, and the rebuild had neither the time zone nor the custom settings that clients set for themselves.

**Fix.** A bare SELECT INTO no longer counts. An index that is in doubt only for its queries is not rebuilt if it shows a sign of the time zone, the role, `current_setting` or row security
(`may_follow_settings`). It still checks writes, no query reads it, and `tidepool check` names it.

That was too narrow a guess: see [the next fix](unverified-index-took-duplicates.md).

**Test.** `its_sound_indexes_are_not_rebuilt_without_their_clients_settings`.

**Cost.** Such an index needs a REINDEX by hand. Until then its queries scan, and if it really is stale it can take a duplicate.
