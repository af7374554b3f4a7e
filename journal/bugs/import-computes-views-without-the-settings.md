# Materialized views were computed without the database's settings

Area: moving. Kind: wrong. Outcome: fixed.

Found by the review of `69d893fa`: `moving/import_computes_views_without_the_settings.py`.
A view that read a setting was empty, and one that printed dates had another style.

**Cause.** Only TimeZone was applied to the import's session.

**Fix.** The styles of dates, intervals and floats, and the applications' own settings, are applied too.

**Test.** `cluster/import_proofs.rs::materialized_views_are_computed_with_the_databases_settings`.

**Cost.** None.
